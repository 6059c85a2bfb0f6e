//! Decodes a page one entry at a time.
//!
//! Two bytes can stand for an entry that takes a hundred in memory, so entries are counted before
//! they are decoded. And one that cannot be decoded then fails only itself.

use bytes::Bytes;
use http::HeaderMap;
use oncue_tonic::WholeBody;
use prost::Message;
use prost::encoding::{self, DecodeContext, WireType};
use tonic::Status;

use super::metadata::FIELDS_MAX;
use crate::connection::STREAMS_MAX;
use crate::messages::{Call, Page, Read};

/// As many as a connection may make alone.
const ENTRIES_MAX: usize = STREAMS_MAX as usize;
/// The numbers of the repeated fields, in `Page` and in `Call`.
const CALLS: u32 = 1;
const READS: u32 = 2;
const METADATA: u32 = 5;

/// A page whose entries are yet to be decoded.
#[derive(Default)]
pub(super) struct Asked {
    /// Its other fields.
    pub(super) terms: Page,
    pub(super) calls: Vec<Bytes>,
    pub(super) reads: Vec<Bytes>,
}

impl Asked {
    pub(super) fn decode(body: &WholeBody) -> Result<Self, Status> {
        if body.data.first().is_some_and(|&is_compressed| is_compressed != 0) {
            return Err(Status::unimplemented("the page is compressed; send it uncompressed"));
        }
        let mut rest =
            body.message(&HeaderMap::new()).map_err(|_| malformed("it is not one message"))?;
        let mut asked = Self::default();
        while !rest.is_empty() {
            let (number, kind) = encoding::decode_key(&mut rest).map_err(malformed)?;
            let context = DecodeContext::default();
            let entries = match number {
                CALLS => &mut asked.calls,
                READS => &mut asked.reads,
                _ => {
                    asked.terms.merge_field(number, kind, &mut rest, context).map_err(malformed)?;
                    continue;
                }
            };
            encoding::bytes::merge_repeated(kind, entries, &mut rest, context)
                .map_err(malformed)?;
            if asked.entries() > ENTRIES_MAX {
                return Err(Status::invalid_argument(format!(
                    "the page has over {ENTRIES_MAX} calls and reads; send it in parts"
                )));
            }
        }
        Ok(asked)
    }

    pub(super) fn entries(&self) -> usize {
        self.calls.len() + self.reads.len()
    }
}

/// A message as gRPC frames it. `write` adds its `bytes`.
pub(super) fn framed(bytes: usize, write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut frame = Vec::with_capacity(1 + size_of::<u32>() + bytes);
    frame.push(0);
    frame.extend((bytes as u32).to_be_bytes());
    write(&mut frame);
    frame.into()
}

pub(super) fn decode_call(entry: Bytes) -> Result<Call, Status> {
    let (mut rest, mut fields) = (&entry[..], 0);
    while !rest.is_empty() {
        let (number, kind) = encoding::decode_key(&mut rest).map_err(malformed)?;
        fields += usize::from(number == METADATA && kind == WireType::LengthDelimited);
        encoding::skip_field(kind, number, &mut rest, DecodeContext::default())
            .map_err(malformed)?;
    }
    if fields > FIELDS_MAX {
        return Err(super::metadata::too_large());
    }
    Call::decode(entry).map_err(malformed)
}

pub(super) fn decode_read(entry: Bytes) -> Result<Read, Status> {
    Read::decode(entry).map_err(malformed)
}

fn malformed(error: impl std::fmt::Display) -> Status {
    Status::invalid_argument(format!("cannot decode this as oncue_page.proto has it: {error}"))
}
