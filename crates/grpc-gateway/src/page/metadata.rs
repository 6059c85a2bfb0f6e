//! Metadata, between a page's messages and HTTP's fields. It is held to what HTTP/2 would let a
//! lone call send.

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use http::{HeaderMap, HeaderName, HeaderValue};
use tonic::Status;
use tonic::metadata::BinaryMetadataValue;

use crate::connection::METADATA_BYTES_MAX;
use crate::messages::Metadata;

/// What HTTP/2 counts for a field, beside its name and its value.
const FIELD_BYTES: usize = 32;
pub(super) const FIELDS_MAX: usize = METADATA_BYTES_MAX as usize / FIELD_BYTES;

/// gRPC lets a binary value have padding or none.
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

const FORWARDED_FOR: HeaderName = HeaderName::from_static("x-forwarded-for");
/// They describe the page's own stream.
const NOT_INHERITED: [&str; 4] =
    ["content-length", "grpc-accept-encoding", "grpc-encoding", "grpc-timeout"];
/// A server could take these for a fault of the connection, which other clients' calls share.
const OF_HTTP: [&str; 9] = [
    "connection",
    "content-length",
    "content-type",
    "host",
    "keep-alive",
    "proxy-connection",
    "te",
    "transfer-encoding",
    "upgrade",
];

/// The metadata of a page's stream, which each of its calls has too.
pub(super) struct Inherited<'a> {
    headers: HeaderMap,
    bytes: usize,
    address: &'a HeaderValue,
}

impl<'a> Inherited<'a> {
    pub(super) fn new(mut headers: HeaderMap, address: &'a HeaderValue) -> Self {
        NOT_INHERITED.into_iter().for_each(|name| _ = headers.remove(name));
        Self { bytes: bytes_of(&headers), headers, address }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The fields of a call of `path` that has this metadata of its `own`.
    pub(super) fn with(&self, path: &str, own: &[Metadata]) -> Result<HeaderMap, Status> {
        let mut headers = self.headers.clone();
        own.iter().for_each(|field| _ = headers.remove(&field.name));
        for field in own {
            let (name, value) = field_of(field)?;
            headers.append(name, value);
        }
        let bytes = if own.is_empty() { self.bytes } else { bytes_of(&headers) };
        if path.len() + bytes > METADATA_BYTES_MAX as usize {
            return Err(too_large());
        }
        headers.append(FORWARDED_FOR, self.address.clone());
        Ok(headers)
    }
}

fn bytes_of(fields: &HeaderMap) -> usize {
    fields.iter().map(|(name, value)| FIELD_BYTES + name.as_str().len() + value.len()).sum()
}

pub(super) fn too_large() -> Status {
    Status::resource_exhausted(format!(
        "the call's method and metadata are over {METADATA_BYTES_MAX} bytes; shorten them"
    ))
}

fn is_reserved(name: &str) -> bool {
    name.starts_with("grpc-") && !name.ends_with("-bin") || OF_HTTP.contains(&name)
}

fn field_of(Metadata { name, value }: &Metadata) -> Result<(HeaderName, HeaderValue), Status> {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
    let is_free = name.bytes().all(is_allowed) && !is_reserved(name);
    let name = HeaderName::try_from(name).ok().filter(|_| is_free).ok_or_else(|| {
        Status::invalid_argument(format!(
            "a metadata name must be of a-z, 0-9 and -_. and not HTTP's or gRPC's own: {name:.80}"
        ))
    })?;
    let value = if name.as_str().ends_with("-bin") {
        HeaderValue::from_bytes(BinaryMetadataValue::from_bytes(value).as_encoded_bytes()).ok()
    } else {
        let is_text = value.iter().all(|byte| (b' '..=b'~').contains(byte));
        HeaderValue::from_bytes(value.trim_ascii()).ok().filter(|_| is_text)
    };
    let advice = || format!("give printable ASCII, or end the name with -bin: {name:.80}");
    let value = value.ok_or_else(|| Status::invalid_argument(advice()))?;
    Ok((name, value))
}

/// What a stock client would show of a response's fields.
pub(super) fn of_response(fields: HeaderMap, metadata: &mut Vec<Metadata>) {
    for (name, value) in fields.iter().filter(|(name, _)| !is_reserved(name.as_str())) {
        let mut add = |value| metadata.push(Metadata { name: name.as_str().into(), value });
        if name.as_str().ends_with("-bin") {
            // A proxy may have joined several values.
            let values = value.as_bytes().split(|&it| it == b',');
            let values = values.filter_map(|it| BASE64.decode(it.trim_ascii()).ok());
            values.take(FIELDS_MAX).for_each(|it| add(it.into()));
        } else {
            add(value.as_bytes().to_vec().into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn binary_values_that_are_joined_by_commas_are_split() {
        let field = (HeaderName::from_static("a-bin"), HeaderValue::from_static("YQ==, Yg"));
        let mut metadata = Vec::new();
        of_response(HeaderMap::from_iter([field]), &mut metadata);
        assert_eq!(Vec::from_iter(metadata.iter().map(|it| &it.value)), ["a", "b"]);
    }
}
