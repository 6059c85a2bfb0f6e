//! The store's outcomes, in memcached's words.

pub(crate) mod binary;
mod meta;

use std::borrow::Cow;

use bytes::Bytes;
use oncue_cache::{Reply, Write};

use crate::Shared;
use crate::look::Look;
use crate::parser::{Command, Echo, Keys, Rejection, Topic};
use crate::step::{Action, Answer, Failure};

/// Clients choose commands by this number. The tests compare with that release of memcached.
pub(crate) const VERSION: &str = concat!("1.6.18-oncue-", env!("CARGO_PKG_VERSION"));

/// What a value takes in a reply beside its key and itself, at most.
const VALUE_FRAME_BYTES_MAX: usize = 56;

const PREFETCH_AHEAD: usize = 4;
/// The CPU itself fetches the rest of a longer value.
const PREFETCH_BYTES_MAX: usize = 1024;

/// What is kept of a request to word its reply.
pub(crate) enum Form {
    /// `keys` are those whose values are yet to be put.
    Values {
        keys: Keys,
        with_cas: bool,
    },
    Written,
    Meta(Echo),
    Stats(Topic),
    Rejected(Rejection),
    Version,
    NoOp,
    Line(&'static str),
    Nothing,
}

/// What is to be done to which keys. A flush has none.
pub(crate) struct Work {
    pub(crate) action: Action,
    /// It may hold any bytes.
    pub(crate) key: Option<Bytes>,
    pub(crate) keys: Keys,
}

impl Form {
    /// Parts a command into its form, and what is to be done to which keys.
    pub(crate) fn split(command: Command) -> (Self, Option<Work>) {
        let one = |key, action| Some(Work { action, key, keys: Keys::default() });
        let writing =
            |Write { key, change }| one(Some(key.into()), Action::Write(Some(change.into())));
        match command {
            Command::Get { keys, with_cas, touch } => {
                let touching =
                    |ttl| Action::Look(Look { touch: Some(ttl), ..Look::default() }.into());
                let action = touch.map_or(Action::Read, touching);
                let work = Work { action, key: None, keys: keys.clone() };
                (Self::Values { keys, with_cas }, Some(work))
            }
            Command::Write(write) => (Self::Written, writing(write)),
            Command::MetaGet { key, look, echo } => {
                (Self::Meta(echo), one(Some(key), Action::Look(look.into())))
            }
            Command::MetaWrite { write, echo } => (Self::Meta(echo), writing(write)),
            Command::FlushAll(delay) => (Self::Written, one(None, Action::Flush(delay))),
            Command::Stats(topic) => (Self::Stats(topic), None),
            Command::Version => (Self::Version, None),
            Command::Verbosity => (Self::Line("OK"), None),
            Command::NoOp => (Self::NoOp, None),
            Command::Rejected(why) => (Self::Rejected(why), None),
            Command::Oversized(key) => {
                (Self::Rejected(Rejection::TooLarge), writing(Write::delete(key)))
            }
            Command::Quit => (Self::Nothing, None),
        }
    }

    /// Puts all of a reply but the values of a `get`. `answer` is that of its first step.
    pub(crate) fn put_end(&self, output: &mut Vec<u8>, answer: Option<&Answer>, shared: &Shared) {
        match (self, answer) {
            (Self::Values { .. }, _) => put_line(output, "END"),
            (Self::Written, Some(&Answer::Written(reply))) => put_written(output, reply),
            (Self::Meta(echo), Some(answer)) => meta::put(output, echo, answer),
            (&Self::Stats(topic), _) => {
                for (name, value) in topic.ask(shared) {
                    put_line(output, format!("STAT {name} {value}"));
                }
                put_line(output, "END");
            }
            (&Self::Rejected(why), _) => put_line(output, &*rejection(why)),
            (Self::Version, _) => put_line(output, format!("VERSION {VERSION}")),
            (Self::NoOp, _) => put_line(output, "MN"),
            (Self::Line(line), _) => put_line(output, line),
            (Self::Nothing, _) => {}
            (Self::Written | Self::Meta(_), _) => unreachable!("each has a step of its own kind"),
        }
    }
}

pub(crate) fn failure(failure: &Failure) -> Cow<'static, str> {
    match failure {
        Failure::Busy => "SERVER_ERROR busy".into(),
        Failure::Timeout => "SERVER_ERROR timeout".into(),
        Failure::OutOfMemory => rejection(Rejection::NoRoomForKeys),
        Failure::CacheFull => rejection(Rejection::NoRoomForValue),
        Failure::Error(message) => {
            format!("SERVER_ERROR {}", message.replace(['\r', '\n'], " ")).into()
        }
    }
}

pub(crate) fn rejection(rejection: Rejection) -> Cow<'static, str> {
    Cow::Borrowed(match rejection {
        Rejection::Unknown | Rejection::NoSuchStats => "ERROR",
        Rejection::BadFormat => "CLIENT_ERROR bad command line format",
        Rejection::BadDelta => "CLIENT_ERROR invalid numeric delta argument",
        Rejection::BadExpiry => "CLIENT_ERROR invalid exptime argument",
        Rejection::BadHoldTime => {
            "CLIENT_ERROR bad command line format.  Usage: delete <key> [noreply]"
        }
        Rejection::BadChunk => "CLIENT_ERROR bad data chunk",
        Rejection::LineTooLong(bytes) => {
            return format!("CLIENT_ERROR line too long; the limit is {bytes} bytes").into();
        }
        Rejection::NoRoomForLine => {
            "SERVER_ERROR out of memory reading request; raise --buffers-mib"
        }
        Rejection::NoRoomForValue => "SERVER_ERROR out of memory storing object",
        Rejection::NoRoomForKeys => {
            "SERVER_ERROR out of memory writing get response; raise --buffers-mib"
        }
        Rejection::TooManyKeys(keys) => {
            let advice = "split them, or raise --timeout-ms";
            return format!("SERVER_ERROR too many keys; the limit is {keys}, so {advice}").into();
        }
        Rejection::OtherShardCount => {
            "CLIENT_ERROR the key's writer chose its shard; use a cache with as many shards as H has"
        }
        Rejection::BadBase64 => "CLIENT_ERROR error decoding key",
        Rejection::UnknownFlag => "CLIENT_ERROR invalid flag",
        Rejection::RepeatedFlag => "CLIENT_ERROR duplicate flag",
        Rejection::BadFlags => "CLIENT_ERROR invalid or duplicate flag",
        Rejection::BadToken => "CLIENT_ERROR bad token in command line format",
        Rejection::LongOpaque => "CLIENT_ERROR opaque token too long",
        Rejection::LongMode => "CLIENT_ERROR incorrect length for M token",
        Rejection::BadSetMode => "CLIENT_ERROR invalid mode for ms M token",
        Rejection::BadCountMode => "CLIENT_ERROR invalid mode for ma M token",
        Rejection::TooLarge => "SERVER_ERROR object too large for cache",
        Rejection::FlushDisabled => "CLIENT_ERROR flush_all not allowed",
    })
}

fn put_written(output: &mut Vec<u8>, reply: Reply) {
    let word = match reply {
        Reply::Stored { .. } => "STORED",
        Reply::NotStored => "NOT_STORED",
        Reply::Exists => "EXISTS",
        Reply::NotFound => "NOT_FOUND",
        Reply::Deleted => "DELETED",
        Reply::Touched | Reply::Visited { .. } => "TOUCHED",
        Reply::Flushed => "OK",
        Reply::Number(number) | Reply::Counted { number, .. } => &number.to_string(),
        Reply::NotANumber => "CLIENT_ERROR cannot increment or decrement non-numeric value",
        Reply::TooLarge => &rejection(Rejection::TooLarge),
    };
    put_line(output, word);
}

pub(crate) fn put_line(output: &mut Vec<u8>, line: impl AsRef<[u8]>) {
    // Growing twice would double what a large value takes.
    output.reserve(line.as_ref().len() + 2);
    output.extend_from_slice(line.as_ref());
    output.extend_from_slice(b"\r\n");
}

fn put_number(output: &mut Vec<u8>, prefix: &str, number: u64) {
    output.extend_from_slice(prefix.as_bytes());
    output.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

/// Puts the values of the first `keys` and drops those, until the output holds `bytes_max`.
pub(crate) fn put_values(
    output: &mut Vec<u8>,
    bytes_max: usize,
    (keys, answers): (&mut Keys, &[Answer]),
    with_cas: bool,
) {
    let (mut count, mut bytes, mut key_bytes) = (0, output.len(), 0);
    let frame_bytes = VALUE_FRAME_BYTES_MAX + keys.bytes() / keys.count().max(1);
    while count < answers.len() && bytes < bytes_max {
        if let Answer::Found(hit) = &answers[count] {
            bytes += frame_bytes + hit.entry.value.len();
        }
        count += 1;
    }
    output.reserve(bytes - output.len());
    for (index, (answer, key)) in answers[..count].iter().zip(keys.iter()).enumerate() {
        // Another core wrote the values, and they are not put in the order in which they lie.
        if let Some(Answer::Found(soon)) = answers.get(index + PREFETCH_AHEAD) {
            let value = &soon.entry.value;
            oncue_sync::prefetch(&value[..value.len().min(PREFETCH_BYTES_MAX)]);
        }
        key_bytes += key.len();
        let Answer::Found(hit) = answer else { continue };
        output.extend_from_slice(b"VALUE ");
        output.extend_from_slice(key);
        put_number(output, " ", hit.entry.flags.into());
        put_number(output, " ", hit.entry.value.len() as u64);
        if with_cas {
            put_number(output, " ", hit.entry.cas);
        }
        put_line(output, "");
        put_line(output, &hit.entry.value);
    }
    keys.advance(count, key_bytes);
}

#[cfg(test)]
mod tests {
    use oncue::Outcome;

    use super::*;
    use crate::step::result_of;

    #[test]
    fn each_failure_is_one_line() {
        let line = |outcome: Outcome<()>| failure(&result_of(outcome).unwrap_err());
        assert_eq!(line(Outcome::Busy(oncue::Refusal::Overloaded)), "SERVER_ERROR busy");
        assert_eq!(line(Outcome::Timeout), "SERVER_ERROR timeout");
        assert_eq!(failure(&Failure::Error("no\nEND".into())), "SERVER_ERROR no END");
    }
}
