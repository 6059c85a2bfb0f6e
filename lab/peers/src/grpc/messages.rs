//! The Protocol Buffers messages, and the server code that `build.rs` generates for them.

#![allow(unreachable_pub, clippy::too_many_lines, reason = "the generated code needs it")]

use bytes::Bytes;
use prost::{Message, Oneof};

include!(concat!(env!("OUT_DIR"), "/bench.Shard.rs"));

#[derive(Message)]
pub struct ComputeRequest {
    #[prost(bytes = "bytes", tag = 1)]
    pub(super) payload: Bytes,
}

#[derive(Message)]
pub struct ComputeReply {
    #[prost(bytes = "bytes", tag = 1)]
    pub(super) payload: Bytes,
}

#[derive(Message)]
pub struct GetRequest {
    #[prost(bytes = "bytes", tag = 1)]
    pub(super) key: Bytes,
    #[prost(uint32, tag = 2)]
    pub(super) work_ns: u32,
}

#[derive(Clone, Message)]
pub struct GetReply {
    #[prost(bytes = "bytes", tag = 1)]
    pub(super) value: Bytes,
    #[prost(uint32, tag = 2)]
    pub(super) flags: u32,
    #[prost(uint64, tag = 3)]
    pub(super) version: u64,
}

#[derive(Message)]
pub struct SetRequest {
    #[prost(bytes = "bytes", tag = 1)]
    pub(super) key: Bytes,
    /// Copied out, since a stored slice would hold on to the whole buffer that it came in.
    #[prost(bytes = "vec", tag = 2)]
    pub(super) value: Vec<u8>,
    #[prost(uint32, tag = 3)]
    pub(super) flags: u32,
}

#[derive(Message)]
pub struct SetReply {
    #[prost(uint64, tag = 1)]
    pub(super) version: u64,
}

#[derive(Message)]
pub struct BatchRequest {
    #[prost(message, repeated, tag = 1)]
    pub(super) entries: Vec<RequestEntry>,
}

/// Its entries are in the order of the request's.
#[derive(Message)]
pub struct BatchReply {
    #[prost(message, repeated, tag = 1)]
    pub(super) entries: Vec<ReplyEntry>,
}

#[derive(Message)]
pub(super) struct RequestEntry {
    #[prost(oneof = "AnyRequest", tags = "1, 2, 3")]
    pub(super) request: Option<AnyRequest>,
}

#[derive(Message)]
pub(super) struct ReplyEntry {
    #[prost(oneof = "AnyReply", tags = "1, 2, 3")]
    pub(super) reply: Option<AnyReply>,
}

#[derive(Oneof)]
pub(super) enum AnyRequest {
    #[prost(message, tag = 1)]
    Compute(ComputeRequest),
    #[prost(message, tag = 2)]
    Get(GetRequest),
    #[prost(message, tag = 3)]
    Set(SetRequest),
}

#[derive(Oneof)]
pub(super) enum AnyReply {
    #[prost(message, tag = 1)]
    Compute(ComputeReply),
    #[prost(message, tag = 2)]
    Get(GetReply),
    #[prost(message, tag = 3)]
    Set(SetReply),
}
