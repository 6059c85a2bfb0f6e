//! Reads a whole response as a stock client would: its status, and its message.

use std::io::Read;

use bytes::{Buf, Bytes};
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use http::{HeaderMap, HeaderValue};
use oncue::MESSAGE_BYTES_MAX;
use tonic::{Code, Status};

use crate::WholeBody;

/// The fields that have a response's status. Those are its headers only if it has nothing else.
fn with_status<'a>(headers: &'a HeaderMap, trailers: &'a HeaderMap) -> &'a HeaderMap {
    if trailers.contains_key(Status::GRPC_STATUS) { trailers } else { headers }
}

/// The code of a response's status, if it has one.
pub fn code_in(headers: &HeaderMap, trailers: &HeaderMap) -> Option<Code> {
    let code = with_status(headers, trailers).get(Status::GRPC_STATUS)?;
    Some(Code::from_bytes(code.as_bytes()))
}

/// The text of a response's status. gRPC forbids losing one that is badly encoded.
pub fn text_in(headers: &HeaderMap, trailers: &HeaderMap) -> String {
    let text = with_status(headers, trailers).get(Status::GRPC_MESSAGE);
    let text = percent_encoding::percent_decode(text.map_or(&[], HeaderValue::as_bytes));
    text.decode_utf8_lossy().into()
}

impl WholeBody {
    /// Its one message, inflated as its `headers` say. Some servers compress unasked.
    pub fn message(&self, headers: &HeaderMap) -> Result<Bytes, Status> {
        let unreadable =
            |why: &str| Status::internal(format!("the call has run, and its response {why}"));
        if !self.is_one_message() {
            return Err(unreadable("is not one message"));
        }
        let mut data = self.data.clone();
        let (is_compressed, _length) = (data.get_u8(), data.get_u32());
        let encoding = headers.get("grpc-encoding").map(HeaderValue::as_bytes);
        let decoder: Box<dyn Read> = match (is_compressed, encoding) {
            (0, _) => return Ok(data),
            (1, Some(b"gzip")) => Box::new(MultiGzDecoder::new(&data[..])),
            (1, Some(b"deflate")) => Box::new(ZlibDecoder::new(&data[..])),
            _ => return Err(unreadable("is compressed with neither gzip nor deflate")),
        };
        let mut message = Vec::new();
        match decoder.take(MESSAGE_BYTES_MAX as u64 + 1).read_to_end(&mut message) {
            Ok(..=MESSAGE_BYTES_MAX) => Ok(message.into()),
            Ok(_) => Err(Status::resource_exhausted(format!(
                "the call has run, and its response inflates to over {MESSAGE_BYTES_MAX} bytes; \
                 send it in parts"
            ))),
            Err(error) => Err(unreadable(&format!("cannot be inflated ({error})"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::read::{GzEncoder, ZlibEncoder};

    use super::*;

    fn field(name: &'static str, value: &'static str) -> HeaderMap {
        HeaderMap::from_iter([(name.parse().unwrap(), HeaderValue::from_static(value))])
    }

    fn inflate(encoding: &'static str, mut compressed: impl Read) -> Result<Bytes, Code> {
        let mut message = Vec::new();
        compressed.read_to_end(&mut message).unwrap();
        let data = [&[1][..], &(message.len() as u32).to_be_bytes(), &message].concat().into();
        let body = WholeBody { data, ..WholeBody::default() };
        body.message(&field("grpc-encoding", encoding)).map_err(|it| it.code())
    }

    #[test]
    fn a_compressed_message_is_read_whole_and_within_the_limit_or_not_at_all() {
        let gzip = |message| GzEncoder::new(message, Compression::fast());
        assert_eq!(inflate("gzip", gzip(&b"note"[..])).unwrap(), "note");
        let deflated = || ZlibEncoder::new(&b"note"[..], Compression::fast());
        assert_eq!(inflate("deflate", deflated()).unwrap(), "note");
        assert_eq!(inflate("deflate", deflated().take(5)), Err(Code::Internal));
        assert_eq!(inflate("gzip", gzip(b"note").take(14)), Err(Code::Internal));
        assert_eq!(inflate("snappy", gzip(b"note")), Err(Code::Internal));
        let large = vec![0; MESSAGE_BYTES_MAX + 1];
        assert_eq!(inflate("gzip", gzip(&large)), Err(Code::ResourceExhausted));
    }

    #[test]
    fn a_text_that_is_badly_encoded_is_kept() {
        let text = text_in(&field("grpc-message", "caf%E9 at 100%, %C3%A9"), &HeaderMap::new());
        assert_eq!(text, "caf\u{fffd} at 100%, é");
    }
}
