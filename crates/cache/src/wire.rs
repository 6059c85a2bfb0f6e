//! The methods of a server, and the layout of their messages.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use oncue::{Buffer, CallError, ErrorKind, MESSAGE_BYTES_MAX, Method, RawMethod};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{CacheEntry, ShardMap};

/// The service that carries replication and the operator's calls.
pub(crate) const STORE_SERVICE: &str = "store";
/// A write, so that no recording of one ever runs: even a greeting can make a replica start over.
pub(crate) const REPLICATE: RawMethod = Method::raw_write(STORE_SERVICE, "replicate");
pub(crate) const STATUS: RawMethod = Method::raw_read(STORE_SERVICE, "status");
/// A write too, since a roster can put a replica out for good.
pub(crate) const COMPARE: RawMethod = Method::raw_write(STORE_SERVICE, "compare");
pub(crate) const BEGIN_EPOCH: RawMethod = Method::raw_write(STORE_SERVICE, "begin-epoch");

/// The most of a value or a request in one message. The largest are a little more, and take two.
pub(crate) const PART_BYTES_MAX: usize = MESSAGE_BYTES_MAX - 1024;

/// The methods of one cache's service.
#[derive(Clone, Copy)]
pub(crate) struct Methods {
    pub(crate) service: &'static str,
    /// [`GetRequest`] and a key; [`GetResponse`].
    pub(crate) get: RawMethod,
    /// [`Addressed`] and a `WriteRequest`; an `Answer`, and maybe [`Whereabouts`].
    pub(crate) write: RawMethod,
    /// [`Addressed`] and the end of a request that is too large for `write` alone; nothing.
    pub(crate) stage: RawMethod,
    /// [`Addressed`]; an `Answer`, and maybe [`Whereabouts`].
    pub(crate) barrier: RawMethod,
}

impl Methods {
    pub(crate) fn of(cache: &str) -> Self {
        // A service's name lives for ever, so each is leaked, once.
        static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
        let mut names = NAMES.lock();
        let service = names.get(cache).copied().unwrap_or_else(|| cache.to_owned().leak());
        names.insert(service);
        Self {
            service,
            get: Method::raw_read(service, "get"),
            write: Method::raw_write(service, "write"),
            stage: Method::raw_read(service, "stage"),
            barrier: Method::raw_read(service, "barrier"),
        }
    }
}

/// The start of a read. The key follows.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct GetRequest {
    pub(crate) shard_id: U64,
    /// The replica must have come this far.
    pub(crate) position: U64,
    /// For the server's read hook.
    pub(crate) work: U64,
    /// Comes back in the response, so that the caller need remember nothing.
    pub(crate) shard: U32,
    /// On the caller's clock. It comes back too, so that further calls get only the time that is
    /// left.
    pub(crate) deadline_ns: U64,
    /// Asks for what did not fit in [`FOUND_START`].
    pub(crate) wants_rest: u8,
}

/// What follows it depends on `verdict`.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct GetResponse {
    pub(crate) position: U64,
    pub(crate) cas: U64,
    pub(crate) flags: U32,
    pub(crate) shard: U32,
    pub(crate) verdict: u8,
}

/// There is no such key.
pub(crate) const MISSING: u8 = 0;
/// The whole value follows.
pub(crate) const FOUND: u8 = 1;
/// The first [`PART_BYTES_MAX`] of the value, after an [`Again`].
pub(crate) const FOUND_START: u8 = 2;
/// The rest of such a value, after an [`Again`].
pub(crate) const FOUND_REST: u8 = 3;
/// This replica is suspect, behind the caller, or gone. An [`Again`] follows, and maybe
/// [`Whereabouts`].
pub(crate) const ELSEWHERE: u8 = 4;

/// What a caller needs in order to ask again. The key follows.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct Again {
    pub(crate) request: GetRequest,
    /// The rank of the replica that answers, or [`NO_RANK`].
    pub(crate) rank: u8,
    /// The rank of its leader, or [`NO_RANK`].
    pub(crate) leader: u8,
    pub(crate) key_bytes: u8,
}

/// In place of a rank, for no replica.
pub(crate) const NO_RANK: u8 = u8::MAX;

/// Where a shard is. Once it has moved, every response that sends the caller elsewhere says so, and
/// a caller with an old map needs no other source.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Whereabouts {
    /// That of its roster.
    pub(crate) version: u32,
    /// By rank.
    pub(crate) addresses: Vec<SocketAddr>,
}

impl Whereabouts {
    pub(crate) fn of(map: &ShardMap, cache: &CacheEntry, shard: usize) -> Self {
        let addresses = cache.shards[shard].iter().map(|&server| map.servers[server].address);
        let version = cache.rosters.get(&shard).map_or(0, |roster| roster.version);
        Self { version, addresses: addresses.collect() }
    }
}

/// The start of every request for the engine.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct Addressed {
    pub(crate) shard_id: U64,
    /// Random, and the same in a `stage` and its `write`. Zero if nothing is staged.
    pub(crate) staged: U64,
}

pub(crate) fn join(parts: &[&[u8]]) -> Buffer {
    let mut buffer = Buffer::with_capacity(parts.iter().map(|part| part.len()).sum());
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    buffer
}

pub(crate) fn call_error(kind: ErrorKind, message: impl ToString) -> CallError {
    CallError { kind, message: message.to_string() }
}

pub(crate) fn undecodable() -> CallError {
    call_error(ErrorKind::Undecodable, oncue_store::Malformed)
}
