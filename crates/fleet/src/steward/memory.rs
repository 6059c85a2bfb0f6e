//! How much memory and disk each server has, and has promised to replicas that are on their way.

use std::collections::BTreeMap;

use oncue_cache::{CacheEntry, ShardMap};

use super::disk::Footprint;
use super::survey::Survey;

/// What a replica of this size counts against a server's limit, wherever it is or may go. A
/// volatile cache may fill all that is free, and makes room by itself.
pub(super) fn charge(cache: &CacheEntry, bytes: u64) -> u64 {
    if cache.is_volatile() { 0 } else { bytes }
}

/// Servers and caches are indices into the map.
pub(super) struct Memory {
    /// By cache and shard: what its largest replica takes, since the others will catch up to that.
    shard_bytes: Vec<Vec<u64>>,
    /// A replica that is moving counts at both ends, since the leaver keeps its copy to the last.
    used: Vec<Footprint>,
    /// `None` for a server that is silent.
    limit_bytes: Vec<Option<u64>>,
    /// `None` for a server that has not said.
    usable_disk_bytes: Vec<Option<u64>>,
}

impl Memory {
    pub(super) fn new(map: &ShardMap, survey: &Survey) -> Self {
        let mut largest = BTreeMap::new();
        // What each server holds, even if the map has just moved it away, and what it will hold.
        let mut holdings = vec![Vec::new(); map.servers.len()];
        for (server, held) in map.servers.iter().zip(&mut holdings) {
            for replica in survey.servers.get(&server.name).into_iter().flatten() {
                let shard = (replica.cache.as_str(), replica.shard);
                let bytes = largest.entry(shard).or_default();
                *bytes = replica.memory_bytes.max(*bytes);
                held.push(shard);
            }
        }
        let bytes = |shard: &(&str, usize)| largest.get(shard).copied().unwrap_or(0);
        let mut shard_bytes = Vec::new();
        for cache in &map.caches {
            for (shard, servers) in cache.shards.iter().enumerate() {
                let newcomer = cache.moves.get(&shard).map(|entry| &entry.to);
                for &server in servers.iter().chain(newcomer) {
                    holdings[server].push((&cache.name, shard));
                }
            }
            shard_bytes.push((0..cache.shards.len()).map(|it| bytes(&(&cache.name, it))).collect());
        }
        let total = |mut held: Vec<(&str, usize)>| {
            held.sort_unstable();
            held.dedup();
            let charged = |it: &(&str, usize)| {
                map.cache(it.0).map_or(bytes(it), |cache| charge(cache, bytes(it)))
            };
            held.iter().map(charged).collect()
        };
        let limit = |name| survey.capacities.get(name).map(|it| it.memory_limit_bytes);
        let disk = |name| survey.disks.get(name).copied().flatten();
        Self {
            shard_bytes,
            used: holdings.into_iter().map(total).collect(),
            limit_bytes: map.servers.iter().map(|server| limit(&server.name)).collect(),
            usable_disk_bytes: map.servers.iter().map(|server| disk(&server.name)).collect(),
        }
    }

    pub(super) fn shard_bytes(&self, cache: usize, shard: usize) -> u64 {
        self.shard_bytes[cache][shard]
    }

    /// Whether a server is known to reach its limit, or to fill its disk, with `bytes` more.
    pub(super) fn would_overfill(&self, server: usize, bytes: u64) -> bool {
        self.limit_bytes[server].is_some_and(|limit| self.used[server].total_bytes + bytes >= limit)
            || self.missing_disk_bytes(server, bytes) > 0
    }

    /// What a server's disk is known to lack for one more replica, which is charged `bytes`.
    pub(super) fn missing_disk_bytes(&self, server: usize, bytes: u64) -> u64 {
        let need = if bytes == 0 { 0 } else { self.used[server].with(bytes).disk_bytes(bytes) };
        self.usable_disk_bytes[server].map_or(0, |usable| need.saturating_sub(usable))
    }

    /// Whether a server's disk is known to be too small for what it has and is being sent. This
    /// asks for less than a move's start did, so that the log's coming and going calls none off.
    pub(super) fn is_disk_overbooked(&self, server: usize) -> bool {
        self.usable_disk_bytes[server].is_some_and(|it| it < self.used[server].disk_bytes(0))
    }

    /// How full a server would be with `bytes` more, in whole tenths of its limit. It is coarse so
    /// that servers that are about equally full get equal numbers of replicas, and so of calls.
    pub(super) fn tenths_with(&self, server: usize, bytes: u64) -> u64 {
        let used_bytes = self.used[server].total_bytes + bytes;
        self.limit_bytes[server].map_or(u64::MAX, |limit| used_bytes * 10 / limit.max(1))
    }

    pub(super) fn reserve(&mut self, server: usize, bytes: u64) {
        self.used[server] = self.used[server].with(bytes);
    }
}
