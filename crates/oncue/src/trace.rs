//! W3C trace context, and how it rides at the end of a request.

use std::fmt;
use std::str::FromStr;

use crate::trailer::AFTER_TRACE_BYTES_MAX;
use crate::{Buffer, Error, MESSAGE_BYTES_MAX};

/// The standard asks that this much be passed on.
const STATE_BYTES_MAX: usize = 512;
const SAMPLED: u8 = 1;

/// A call's place in a distributed trace: the W3C `traceparent` and `tracestate`.
///
/// Parse it from a `traceparent` header, and display it to get one.
///
/// ```
/// let header = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
/// let trace: oncue::Trace = header.parse()?;
/// assert!(trace.is_sampled());
/// assert_eq!(trace.with_state("vendor=7").to_string(), header);
/// # Ok::<(), oncue::Error>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    /// The whole trace.
    pub trace_id: u128,
    /// The span that made the call. Change it to make calls from a span of your own.
    pub parent_id: u64,
    /// The standard's flags.
    pub flags: u8,
    state: String,
}

impl Trace {
    /// A context with no `tracestate`.
    pub fn new(trace_id: u128, parent_id: u64, flags: u8) -> Self {
        Self { trace_id, parent_id, flags, state: String::new() }
    }

    /// Sets `tracestate`. Entries that would take it over 512 bytes are left off its end.
    #[must_use]
    pub fn with_state(self, mut state: &str) -> Self {
        while state.len() > STATE_BYTES_MAX {
            state = state.rsplit_once(',').map_or("", |(kept, _)| kept);
        }
        Self { state: state.into(), ..self }
    }

    /// The `tracestate` header, which may be empty.
    pub fn state(&self) -> &str {
        &self.state
    }

    /// Whether the caller may be recording this trace.
    pub fn is_sampled(&self) -> bool {
        self.flags & SAMPLED != 0
    }

    /// Says whether it fitted. Tracing must not make a call fail, so it gives way to the request.
    pub(crate) fn append_to(&self, request: &mut Buffer) -> bool {
        let (trace_id, parent_id) = (self.trace_id.to_be_bytes(), self.parent_id.to_be_bytes());
        let parts = [&trace_id[..], &parent_id, &[self.flags], self.state.as_bytes()];
        let bytes: usize = parts.iter().map(|part| part.len()).sum();
        let fits =
            request.len() + bytes + size_of::<u16>() + AFTER_TRACE_BYTES_MAX <= MESSAGE_BYTES_MAX;
        if fits {
            parts.iter().for_each(|part| request.extend_from_slice(part));
            request.extend_from_slice(&(bytes as u16).to_le_bytes());
        }
        fits
    }

    /// Takes the context off the end of a request. `None` if it is malformed.
    pub(crate) fn split_from(request: &mut Buffer) -> Option<Self> {
        let (rest, bytes) = request.split_last_chunk()?;
        let start = rest.len().checked_sub(u16::from_le_bytes(*bytes).into())?;
        let (trace_id, rest) = rest[start..].split_first_chunk()?;
        let (parent_id, rest) = rest.split_first_chunk()?;
        let (flags, state) = rest.split_first()?;
        let trace =
            Self::new(u128::from_be_bytes(*trace_id), u64::from_be_bytes(*parent_id), *flags)
                .with_state(str::from_utf8(state).ok()?);
        request.truncate(start);
        Some(trace)
    }
}

impl fmt::Display for Trace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "00-{:032x}-{:016x}-{:02x}", self.trace_id, self.parent_id, self.flags)
    }
}

impl FromStr for Trace {
    type Err = Error;

    fn from_str(header: &str) -> Result<Self, Error> {
        parse(header).ok_or_else(|| {
            let example = Self::new(0x4bf9_2f35, 0xf067, SAMPLED);
            Error::Invalid(format!("{header:?} is not a traceparent; give one like {example}"))
        })
    }
}

fn parse(header: &str) -> Option<Trace> {
    let mut fields = header.split('-');
    let mut hex = |digits| {
        let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
        let field = fields.next().filter(|it| it.len() == digits && it.bytes().all(is_digit))?;
        u128::from_str_radix(field, 16).ok()
    };
    let (version, trace_id, parent_id, flags) = (hex(2)?, hex(32)?, hex(16)?, hex(2)?);
    // A later version may add fields, which are to be passed over.
    let is_whole = version != 0 || fields.next().is_none();
    (is_whole && version != 0xff && trace_id != 0 && parent_id != 0)
        .then(|| Trace::new(trace_id, parent_id as u64, flags as u8))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_are_read_as_the_standard_says() {
        let (trace_id, parent_id) = ("4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7");
        assert!(parse(&format!("01-{trace_id}-{parent_id}-00-more")).is_some());
        for header in [
            format!("00-{trace_id}-{parent_id}-00-more"),
            format!("ff-{trace_id}-{parent_id}-00"),
            format!("00-{}-{parent_id}-00", trace_id.to_uppercase()),
            format!("00-{trace_id}-0000000000000000-00"),
            format!("00-{trace_id}-{parent_id}"),
        ] {
            assert_eq!(parse(&header), None, "{header}");
        }
    }

    #[test]
    fn a_context_comes_off_a_request_whole_and_a_cut_one_does_not_panic() {
        let trace = Trace::new(1, 2, 3).with_state(&format!("a=1,b={}", "x".repeat(600)));
        assert_eq!(trace.state(), "a=1");
        let mut request = Buffer::from(&b"body"[..]);
        assert!(trace.append_to(&mut request));
        for start in 5..request.len() {
            assert_eq!(Trace::split_from(&mut request[start..].into()), None);
        }
        assert_eq!((Trace::split_from(&mut request), &request[..]), (Some(trace), &b"body"[..]));
    }
}
