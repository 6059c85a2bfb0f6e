//! How a gRPC request or response is laid out in one oncue message.
//!
//! It is the headers, then the trailers, then the body as gRPC frames it, so any codec and any
//! compression pass through untouched. Each list of fields ends with [`END`]. A field is one byte
//! if it is among the [`COMMON`] ones. Any other is [`LITERAL`], and then its name and its value,
//! each after its length as a protobuf varint.
//!
//! A request begins with its path, after its length too. The transport finds a method by a short
//! hash, and other names with that hash are easily made. In place of trailers it has [`WHOLE`], if
//! its caller is known to send no further message.

use bytes::{Buf, Bytes};
use http::header::{CONTENT_TYPE, TE};
use http::{HeaderMap, HeaderName, HeaderValue};
use oncue::{Buffer, Failure};
use tonic::Status;

pub(crate) const FOREIGN: &str =
    "the message is not gRPC's; use oncue-tonic on both sides, or call through a gRPC gateway";

const END: u8 = 0;
const LITERAL: u8 = 1;
const FIRST_COMMON: u8 = 2;
/// It is the field `grpc-status: 0`, so a server that does not look for it reads past it.
const WHOLE: u8 = FIRST_COMMON + 2;

/// Nearly every call has these, so they are worth neither the bytes nor the parsing.
static COMMON: [(HeaderName, HeaderValue); 3] = [
    (CONTENT_TYPE, HeaderValue::from_static("application/grpc")),
    (TE, HeaderValue::from_static("trailers")),
    (HeaderName::from_static("grpc-status"), HeaderValue::from_static("0")),
];

/// A request or a response. A request has no trailers.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Envelope {
    pub(crate) headers: HeaderMap,
    pub(crate) trailers: HeaderMap,
    pub(crate) body: Bytes,
}

impl Envelope {
    pub(crate) fn encode(&self) -> Buffer {
        self.encode_after(Buffer::new(), &[END])
    }

    pub(crate) fn encode_request(&self, path: &str, is_whole: bool) -> Buffer {
        let mut buffer = Buffer::new();
        put_text(&mut buffer, path.as_bytes());
        self.encode_after(buffer, if is_whole { &[END, WHOLE] } else { &[END] })
    }

    fn encode_after(&self, mut buffer: Buffer, after_headers: &[u8]) -> Buffer {
        self.headers.iter().for_each(|field| put_field(&mut buffer, field));
        buffer.extend_from_slice(after_headers);
        self.trailers.iter().for_each(|field| put_field(&mut buffer, field));
        buffer.extend_from_slice(&[END]);
        buffer.extend_from_slice(&self.body);
        buffer
    }

    pub(crate) fn decode(buffer: Buffer) -> Result<Self, Status> {
        let mut body = Bytes::from_owner(buffer);
        let mut fields = || take_fields(&mut body).ok_or_else(|| Status::internal(FOREIGN));
        Ok(Self { headers: fields()?, trailers: fields()?, body })
    }
}

/// A request, as its handler finds it.
pub(crate) struct Received {
    pub(crate) path: Bytes,
    pub(crate) headers: HeaderMap,
    pub(crate) body: Bytes,
    /// If not, it may be only the first message of a stream.
    pub(crate) is_whole: bool,
}

impl Received {
    /// It fails unless the request's path `is_served`. Its sender may not speak gRPC at all, and
    /// would take a response that holds a status for a success. So these errors are the
    /// transport's.
    pub(crate) fn decode(
        buffer: Buffer,
        is_served: impl FnOnce(&[u8]) -> bool,
    ) -> Result<Self, Failure> {
        let mut body = Bytes::from_owner(buffer);
        let foreign = || Failure::Error(FOREIGN.into());
        let path = take_text(&mut body).filter(|it| it.starts_with(b"/")).ok_or_else(foreign)?;
        if !is_served(&path) {
            let text = "the service's host has no such method; check its name";
            return Err(Failure::NotHere(text.into()));
        }
        let headers = take_fields(&mut body).ok_or_else(foreign)?;
        let is_whole = body.first() == Some(&WHOLE);
        body.advance(is_whole.into());
        take_fields(&mut body).ok_or_else(foreign)?;
        Ok(Self { path, headers, body, is_whole })
    }
}

/// One list of fields, by itself.
pub(crate) fn encode_fields(fields: &HeaderMap) -> Buffer {
    let mut buffer = Buffer::new();
    fields.iter().for_each(|field| put_field(&mut buffer, field));
    buffer.extend_from_slice(&[END]);
    buffer
}

pub(crate) fn decode_fields(mut bytes: Bytes) -> Option<HeaderMap> {
    take_fields(&mut bytes)
}

fn put_field(buffer: &mut Buffer, (name, value): (&HeaderName, &HeaderValue)) {
    if let Some(index) = COMMON.iter().position(|it| it.0 == name && it.1 == value) {
        return buffer.extend_from_slice(&[FIRST_COMMON + index as u8]);
    }
    buffer.extend_from_slice(&[LITERAL]);
    put_text(buffer, name.as_ref());
    put_text(buffer, value.as_bytes());
}

fn put_text(buffer: &mut Buffer, text: &[u8]) {
    let start = buffer.len();
    buffer.resize(start + prost::length_delimiter_len(text.len()), 0);
    prost::encode_length_delimiter(text.len(), &mut &mut buffer[start..])
        .expect("room was made for the length");
    buffer.extend_from_slice(text);
}

fn take_fields(rest: &mut Bytes) -> Option<HeaderMap> {
    let mut fields = HeaderMap::new();
    loop {
        let (name, value) = match rest.try_get_u8().ok()? {
            END => return Some(fields),
            LITERAL => (
                HeaderName::from_bytes(&take_text(rest)?).ok()?,
                // A copy, or metadata that is kept would keep the whole message.
                HeaderValue::from_bytes(&take_text(rest)?).ok()?,
            ),
            common => COMMON.get(usize::from(common - FIRST_COMMON))?.clone(),
        };
        fields.try_append(name, value).ok()?;
    }
}

fn take_text(rest: &mut Bytes) -> Option<Bytes> {
    let len = prost::decode_length_delimiter(&mut *rest).ok()?;
    (len <= rest.len()).then(|| rest.split_to(len))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn fields() -> impl Strategy<Value = HeaderMap> {
        let literal = ("te|[a-c]{1,2}", "[ -~]{0,200}")
            .prop_map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        let common = (0..COMMON.len()).prop_map(|index| COMMON[index].clone());
        vec(prop_oneof![literal, common], 0..8).prop_map(HeaderMap::from_iter)
    }

    proptest! {
        #[test]
        fn an_envelope_comes_back_whole(headers in fields(), trailers in fields(), body: Vec<u8>) {
            let envelope = Envelope { headers, trailers, body: body.into() };
            prop_assert_eq!(Envelope::decode(envelope.encode()).unwrap(), envelope);
        }

        #[test]
        fn no_bytes_make_it_panic(bytes in vec(prop_oneof![0..6u8, any::<u8>()], 0..40)) {
            let _ = Received::decode(bytes.clone().into(), |_| true);
            let _ = Envelope::decode(bytes.into());
        }
    }
}
