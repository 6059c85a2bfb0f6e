//! Knowing a gRPC request, so that no native handler takes one for its own.
//!
//! Both kinds of method have the same name on the wire, and no release marks its gRPC requests. But
//! each begins with its own method's path and its headers, as `oncue-tonic`'s `envelope` lays out.

use oncue_proto::{Answer, MethodId, Status};
use prost::decode_length_delimiter;

pub(crate) const REFUSAL: &str = "the method is a native one, which gRPC cannot call; call it with \
    an oncue `Client`, or serve it with oncue-tonic";

const END: u8 = 0;
const LITERAL: u8 = 1;
/// The fields that take one byte.
const FIRST_COMMON: u8 = 2;
/// The last of those. After the headers it says that the request is whole.
const WHOLE: u8 = 4;

/// The answer of the native `method`, if `request` is a gRPC request for it.
#[inline]
pub(crate) fn refusal(request: &[u8], method: MethodId) -> Option<Answer> {
    let mut rest = request;
    let path = take_text(&mut rest)?.strip_prefix(b"/")?;
    let (service, name) = str::from_utf8(path).ok()?.split_once('/')?;
    (MethodId::new(service, name) == method && has_headers(rest)?)
        .then(|| Answer::Response(Status::UnknownMethod, REFUSAL.as_bytes().into()))
}

/// A lone call has at least its content type, and a page's is whole.
fn has_headers(mut rest: &[u8]) -> Option<bool> {
    let has_any = rest.first() != Some(&END);
    loop {
        match *rest.split_off_first()? {
            END => break,
            LITERAL => _ = (take_text(&mut rest)?, take_text(&mut rest)?),
            FIRST_COMMON..=WHOLE => {}
            _ => return None,
        }
    }
    Some(rest.starts_with(&[WHOLE, END]) || has_any && rest.starts_with(&[END]))
}

#[inline]
fn take_text<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = decode_length_delimiter(&mut *rest).ok()?;
    rest.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_native_request_may_begin_with_a_path() {
        let is_refused = |request: &[u8]| refusal(request, MethodId::new("a", "b")).is_some();
        for after in [&b"\x02\x03\x00\x00"[..], b"\x00\x04\x00body", b"\x01\x01k\x01v\x00\x04\x00"]
        {
            assert!(is_refused(&[b"\x04/a/b", after].concat()));
            assert!(!is_refused(&[b"\x04/a/c", after].concat()));
        }
        for after in [&b""[..], b"\x00\x00", b"\x04text", b"\x01\x09k"] {
            assert!(!is_refused(&[b"\x04/a/b", after].concat()));
        }
    }
}
