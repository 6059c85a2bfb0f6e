//! The store's outcomes, in memcached's words.

use oncue::Outcome;
use oncue_cache::{Item, Reply};

use crate::parser::Rejection;

/// Clients choose commands by this number, and 1.4 is the protocol that the gateway speaks.
pub(crate) const VERSION: &str = concat!("1.4.39-oncue-", env!("CARGO_PKG_VERSION"));

/// A value's first line, and the line ends after it.
const VALUE_LINE_BYTES_MAX: usize = 320;

/// A call that brought no answer.
#[derive(Debug, PartialEq)]
pub(crate) enum Failure {
    Busy,
    Timeout,
    /// The gateway has no room for the keys or the values of a `get`.
    OutOfMemory,
    Error(String),
}

pub(crate) fn answer<T>(outcome: Outcome<T>) -> Result<T, Failure> {
    match outcome {
        Outcome::Response(result) => result.map_err(|error| Failure::Error(error.message)),
        Outcome::Busy(_) => Err(Failure::Busy),
        Outcome::Timeout => Err(Failure::Timeout),
    }
}

pub(crate) fn failure(failure: &Failure) -> String {
    let reason = match failure {
        Failure::Busy => "busy",
        Failure::Timeout => "timeout",
        Failure::OutOfMemory => "out of memory writing get response",
        Failure::Error(message) => &message.replace(['\r', '\n'], " "),
    };
    format!("SERVER_ERROR {reason}")
}

pub(crate) fn rejection(rejection: Rejection) -> &'static str {
    match rejection {
        Rejection::Unknown => "ERROR",
        Rejection::BadFormat => "CLIENT_ERROR bad command line format",
        Rejection::BadDelta => "CLIENT_ERROR invalid numeric delta argument",
        Rejection::BadExpiry => "CLIENT_ERROR invalid exptime argument",
        Rejection::BadHoldTime => {
            "CLIENT_ERROR bad command line format.  Usage: delete <key> [noreply]"
        }
        Rejection::BadChunk => "CLIENT_ERROR bad data chunk",
        Rejection::LineTooLong => "CLIENT_ERROR bad command line format",
        Rejection::NoRoomForLine => "SERVER_ERROR out of memory reading request",
        Rejection::NoRoomForValue => "SERVER_ERROR out of memory storing object",
        Rejection::TooLarge => "SERVER_ERROR object too large for cache",
    }
}

pub(crate) fn written(reply: Reply) -> String {
    let word = match reply {
        Reply::Stored { .. } => "STORED",
        Reply::NotStored => "NOT_STORED",
        Reply::Exists => "EXISTS",
        Reply::NotFound => "NOT_FOUND",
        Reply::Deleted => "DELETED",
        Reply::Touched => "TOUCHED",
        Reply::Flushed => "OK",
        Reply::Number(number) => return number.to_string(),
        Reply::NotANumber => "CLIENT_ERROR cannot increment or decrement non-numeric value",
        Reply::TooLarge => rejection(Rejection::TooLarge),
    };
    word.into()
}

pub(crate) fn put_line(output: &mut Vec<u8>, line: impl AsRef<[u8]>) {
    output.extend_from_slice(line.as_ref());
    output.extend_from_slice(b"\r\n");
}

pub(crate) fn put_value(output: &mut Vec<u8>, key: &[u8], item: &Item, with_cas: bool) {
    // Growing by halves would double what a large value takes.
    output.reserve(VALUE_LINE_BYTES_MAX + item.value.len());
    output.extend_from_slice(b"VALUE ");
    output.extend_from_slice(key);
    let (flags, length, cas) = (item.flags, item.value.len(), item.cas);
    let rest =
        if with_cas { format!(" {flags} {length} {cas}") } else { format!(" {flags} {length}") };
    put_line(output, rest);
    put_line(output, &item.value);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_failure_is_one_line() {
        let line = |outcome: Outcome<()>| failure(&answer(outcome).unwrap_err());
        assert_eq!(line(Outcome::Busy(oncue::Refusal::Overloaded)), "SERVER_ERROR busy");
        assert_eq!(line(Outcome::Timeout), "SERVER_ERROR timeout");
        assert_eq!(failure(&Failure::Error("no\nEND".into())), "SERVER_ERROR no END");
    }
}
