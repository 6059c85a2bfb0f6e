//! The methods of a server. The layout of their messages is in [`oncue_store::wire`].

use std::collections::BTreeSet;
use std::net::SocketAddr;

use oncue::{Buffer, CallError, ErrorKind, MESSAGE_BYTES_MAX, Method, RawMethod};
use oncue_store::wire::PART_BYTES_MAX;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{CacheEntry, ShardMap};

/// The service that carries replication and the operator's calls. Put every method that is not for
/// clients in it: attached services cannot reach it.
pub(crate) const STORE_SERVICE: &str = oncue::STORE_SERVICE;
/// A write, so that no recording of one ever runs: even a greeting can make a replica start over.
pub(crate) const REPLICATE: RawMethod = Method::raw_write(STORE_SERVICE, "replicate");
/// These two are for [read copies](oncue_store::copy), which no map has before format 13.
/// A holder of read copies asks a voter for its latest entries.
pub const PULL: RawMethod = Method::raw_read(STORE_SERVICE, "pull");
pub(crate) const FILL: RawMethod = Method::raw_read(STORE_SERVICE, "fill");
/// Nothing; a `ReadCopyStatus` for each copy, [compressed](compress).
pub(crate) const READ_COPIES: RawMethod = Method::raw_read(STORE_SERVICE, "read-copies");
/// Its answer is [compressed](compress).
pub(crate) const STATUS: RawMethod = Method::raw_read(STORE_SERVICE, "status");
pub(crate) const SLOW_DISK: RawMethod = Method::raw_read(STORE_SERVICE, "slow-disk");
pub(crate) const WARRANTORS: RawMethod = Method::raw_read(STORE_SERVICE, "warrantors");
pub(crate) const CHECK_ADMIN: RawMethod = Method::raw_read(STORE_SERVICE, "check-admin");
/// A write too, since a roster or an epoch can put a replica out for good.
pub(crate) const COMPARE: RawMethod = Method::raw_write(STORE_SERVICE, "compare");
/// The asker's id and an exchange; its answer, and a verdict for each shard.
pub(crate) const WARRANT: RawMethod = Method::raw_write(STORE_SERVICE, "warrant");
/// Shards' ids and epochs; whether its addressee has saved those.
pub(crate) const HAND_EPOCHS: RawMethod = Method::raw_write(STORE_SERVICE, "hand-epochs");
pub(crate) const REACH: RawMethod = Method::raw_read(STORE_SERVICE, "reach");
/// A [`ScanRequest`]; maybe a `ScanPart`.
pub(crate) const SCAN: RawMethod = Method::raw_read(STORE_SERVICE, "scan");
/// Nothing; a number of bytes.
pub(crate) const DISK_ROOM: RawMethod = Method::raw_read(STORE_SERVICE, "disk-room");
/// The same.
pub(crate) const RESTORE_EXCESS: RawMethod = Method::raw_read(STORE_SERVICE, "restore-excess");
/// Shards' ids; a `SetAside` for each that has a copy.
pub(crate) const SET_ASIDE: RawMethod = Method::raw_read(STORE_SERVICE, "set-aside");
/// Nothing but its addressee; whether that has saved the news.
pub(crate) const NOTE_NEW: RawMethod = Method::raw_write(STORE_SERVICE, "note-new");
pub(crate) const RESERVE: RawMethod = Method::raw_write(STORE_SERVICE, "reserve");
pub(crate) const BEGIN_EPOCH: RawMethod = Method::raw_write(STORE_SERVICE, "begin-epoch");

const _: () = assert!(PART_BYTES_MAX + 1024 <= MESSAGE_BYTES_MAX);

/// The methods of one cache's service.
#[derive(Clone, Copy)]
pub(crate) struct Methods {
    pub(crate) service: &'static str,
    /// `GetRequest` and a key; `GetResponse`.
    pub(crate) get: RawMethod,
    /// The same for many keys, as [`oncue_store::batch`] lays them out.
    pub(crate) get_batch: RawMethod,
    /// The same for values of which that gave only the size. It is a method of its own, since the
    /// transport expects each response to be like its method's last ones.
    pub(crate) get_large: RawMethod,
    /// `Addressed` and a `WriteRequest`; an `Answer`, and maybe [`Whereabouts`].
    pub(crate) write: RawMethod,
    /// `Addressed` and the end of a request that is too large for `write` alone; nothing.
    pub(crate) stage: RawMethod,
    /// `Addressed`; an `Answer`, and maybe [`Whereabouts`].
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
            get_batch: Method::raw_read(service, "get-batch"),
            get_large: Method::raw_read(service, "get-large"),
            write: Method::raw_write(service, "write"),
            stage: Method::raw_read(service, "stage"),
            barrier: Method::raw_read(service, "barrier"),
        }
    }
}

/// Asks for the next part of a [`Scan`](crate::Scan).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ScanRequest {
    pub(crate) shard_id: u64,
    /// Random.
    pub(crate) scan_id: u64,
    /// The position and the fingerprint that its view must have reached.
    pub(crate) seen: (u64, u64),
    pub(crate) cursor: oncue_store::ScanCursor,
}

/// Where a shard is. Once it has moved, every response that sends the caller elsewhere says so, and
/// a caller with an old map needs no other source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

#[inline]
pub(crate) fn join(parts: &[&[u8]]) -> Buffer {
    let mut buffer = Buffer::with_capacity(parts.iter().map(|part| part.len()).sum());
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    buffer
}

/// A steward fetches every server's status each second, and its replicas say much the same.
pub(crate) fn compress(message: &[u8]) -> Buffer {
    lz4_flex::block::compress_prepend_size(message).into()
}

pub(crate) fn decompress(message: &[u8]) -> Result<Vec<u8>, CallError> {
    let sized = lz4_flex::block::uncompressed_size(message).ok();
    let (bytes, block) = sized.filter(|it| it.0 <= MESSAGE_BYTES_MAX).ok_or_else(undecodable)?;
    lz4_flex::block::decompress(block, bytes).map_err(|_| undecodable())
}

pub(crate) fn call_error(kind: ErrorKind, message: impl ToString) -> CallError {
    CallError { kind, message: message.to_string() }
}

pub(crate) fn undecodable() -> CallError {
    call_error(ErrorKind::Undecodable, oncue_store::Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compressed_message_comes_back_whole_unless_it_is_cut_or_too_large() {
        let message = b"it is catching up".repeat(100);
        let compressed = compress(&message);
        assert_eq!(decompress(&compressed).unwrap(), message);
        assert!(decompress(&compressed[..compressed.len() - 1]).is_err());
        assert!(decompress(&compress(&vec![0; MESSAGE_BYTES_MAX + 1])).is_err());
    }
}
