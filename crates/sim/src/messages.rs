//! What a cache's clients and servers say. Each header is as long as the real one.

use oncue_proto::Buffer;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct ReadRequest {
    pub(crate) key: U64,
    /// The replica must have come this far.
    pub(crate) position: U64,
    pub(crate) work_ns: U32,
    pub(crate) padding: [u8; 25],
}

/// The value follows, unless the client must ask elsewhere.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct ReadResponse {
    pub(crate) position: U64,
    pub(crate) version: U64,
    pub(crate) write_id: U32,
    /// Not zero if this replica is suspect, or behind the client.
    pub(crate) ask_elsewhere: u8,
    pub(crate) rank: u8,
    /// Its leader's rank, or else its own.
    pub(crate) leader: u8,
    pub(crate) padding: [u8; 2],
}

/// The store's own request follows.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct WriteHeader {
    pub(crate) shard_id: U32,
    /// Unique in the run, so that a call that runs twice shows.
    pub(crate) call_number: U32,
    pub(crate) padding: [u8; 8],
}

/// `header`, then `body_bytes` that `fill` writes.
pub(crate) fn compose(header: &[u8], body_bytes: usize, fill: impl FnOnce(&mut [u8])) -> Buffer {
    let mut message = Buffer::with_capacity(header.len() + body_bytes);
    message.extend_from_slice(header);
    message.resize(header.len() + body_bytes, 0);
    fill(&mut message[header.len()..]);
    message
}
