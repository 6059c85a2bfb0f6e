//! The one encoding of everything that the store sends or saves.
//!
//! The encoding has no field names, and saved bytes are read as they are by every later release.
//! So a saved type may change in only two ways:
//!
//! - An enum may gain variants at its end.
//! - A *record* may gain fields at its end, each with `#[serde(default)]`. A record is a struct
//!   whose end is known, and which is read by [`decode_record`].
//!
//! A saved entry must also keep its effect, since each replica replays its log from another index.

use std::fmt;
use std::marker::PhantomData;

use postcard::ser_flavors::{Flavor, Size};
use serde::de::value::SeqAccessDeserializer;
use serde::de::{DeserializeSeed, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

const ALWAYS_ENCODES: &str = "the store's types have known lengths, so they always encode";

/// Bytes that are not what they should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed store data; check that every server and client runs the same release")]
pub struct Malformed;

/// Encodes one of the store's types.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    // Counting first costs less than growing a buffer, which would copy each value several times.
    let size = postcard::serialize_with_flavor(value, Size::default()).expect(ALWAYS_ENCODES);
    let mut bytes = Vec::with_capacity(size);
    encode_onto(value, &mut bytes);
    bytes
}

/// The same, at the end of `bytes`.
pub(crate) fn encode_onto(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(bytes)).expect(ALWAYS_ENCODES);
}

/// Most numbers take one byte, and the library's own outputs call `memcpy` for each.
struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Decodes a value from the start of `bytes`, and leaves the rest there.
pub(crate) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
    Ok(value)
}

/// Decodes what [`encode`] made. It never panics, whatever the bytes.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}

/// Decodes a struct that an earlier release may have saved. If the bytes end between two fields,
/// the remaining fields take their `#[serde(default)]`, and it is an error if one has none.
pub fn decode_record<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    T::deserialize(SeqAccessDeserializer::new(Fields(bytes))).map_err(|_| Malformed)
}

/// The fields of a record that are still to be read.
struct Fields<'a>(&'a [u8]);

impl<'a> SeqAccess<'a> for Fields<'a> {
    type Error = postcard::Error;

    fn next_element_seed<S: DeserializeSeed<'a>>(
        &mut self,
        seed: S,
    ) -> postcard::Result<Option<S::Value>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let mut deserializer = postcard::Deserializer::from_bytes(self.0);
        let field = seed.deserialize(&mut deserializer)?;
        self.0 = deserializer.finalize()?;
        Ok(Some(field))
    }
}

/// Reads a record that was saved without its length, at a time when it had `COUNT` fields.
pub(crate) fn first_fields<'a, const COUNT: usize, T: Deserialize<'a>, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<T, D::Error> {
    struct Record<T>(PhantomData<T>);

    impl<'a, T: Deserialize<'a>> Visitor<'a> for Record<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("the first fields of a record")
        }

        fn visit_seq<A: SeqAccess<'a>>(self, fields: A) -> Result<T, A::Error> {
            T::deserialize(SeqAccessDeserializer::new(fields))
        }
    }

    deserializer.deserialize_tuple(COUNT, Record(PhantomData))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown {
        term: u64,
        name: String,
        #[serde(default)]
        added: Option<(u64, u64)>,
    }

    #[test]
    fn a_record_may_lack_only_whole_fields_that_were_added() {
        let grown = |added| Grown { term: 300, name: "s0".into(), added };
        let (old, new) = (encode(&(300u64, "s0")), encode(&grown(Some((1, 1000)))));
        assert_eq!(decode_record(&old), Ok(grown(None)));
        assert_eq!(decode_record(&new), Ok(grown(Some((1, 1000)))));
        for length in (0..new.len()).filter(|&length| length != old.len()) {
            assert_eq!(decode_record::<Grown>(&new[..length]), Err(Malformed), "{length}");
        }
    }
}
