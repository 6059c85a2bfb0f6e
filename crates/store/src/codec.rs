//! The one encoding of everything that the store sends or saves.

use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

/// Bytes that are not what they should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed store data; check that every server and client runs the same release")]
pub struct Malformed;

/// Encodes one of the store's types.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    // Counting first costs less than growing a buffer, which would copy each value several times.
    postcard::serialize_with_flavor(value, Size::default())
        .and_then(|bytes| postcard::to_extend(value, Vec::with_capacity(bytes)))
        .expect("the store's types have known lengths, so they always encode")
}

/// Decodes what [`encode`] made. It never panics, whatever the bytes.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}
