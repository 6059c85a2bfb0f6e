//! Whether a cluster can hold what a restore would write, asked before any key is deleted.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use oncue::Client;
use oncue_cache::{CacheEntry, ReplicaStatus, ServerState, ShardMap, admin, lent_ceiling_bytes};
use oncue_fleet::steward::{Footprint, Survey};
use pollster::block_on;

use super::reader::CALL_TIME;

/// A server with a full memory has its shards' writes refused. So nothing is known of the room
/// until each one that will hold the cache has said what it holds.
pub(super) fn check_known(map: &ShardMap, survey: &Survey, cache: &CacheEntry) -> Result<()> {
    ensure!(
        survey.latest_version() <= map.version,
        "a server has a later map than this one, so the cache's servers and their room are \
         unknown; run this again with the latest, such as that server's `last.toml`"
    );
    for name in cache.shards.iter().flatten().map(|&server| &map.servers[server].name) {
        ensure!(
            survey.hears(name),
            "{name} does not answer, so its room is unknown; start it, with an empty folder if \
             need be, or replace it"
        );
    }
    let mut servers = map.servers.iter().zip(map.replica_counts());
    ensure!(
        map.caches.iter().all(|cache| cache.moves.is_empty())
            && servers.all(|(server, count)| match server.state {
                ServerState::Active => true,
                ServerState::Filling => false,
                _ => count == 0,
            }),
        "shards are moving, so their room is unknown; start any server that was added, and wait \
         until `oncue cluster status` shows that none is being filled or emptied"
    );
    Ok(())
}

/// By how much restored keys may pass the memory limit, whichever of the cache's servers leads. One
/// that does not say grants nothing.
pub(super) fn granted_excess_bytes(map: &ShardMap, client: &Client, cache: &CacheEntry) -> u64 {
    if cache.is_volatile() {
        return 0;
    }
    let client = client.with_timeout(CALL_TIME);
    let granted = |&server: &usize| {
        let address = map.servers[server].address;
        let ask = || block_on(admin::restore_excess_bytes(&client, address)).into_result();
        ask().or_else(|_| ask()).unwrap_or(0)
    };
    BTreeSet::from_iter(cache.shards.iter().flatten()).into_iter().map(granted).min().unwrap_or(0)
}

fn quota_bytes(map: &ShardMap, replica: &ReplicaStatus) -> u64 {
    map.cache(&replica.cache).map_or(u64::MAX, CacheEntry::shard_quota_bytes)
}

/// By cache and shard, the memory that the restored keys take. Caches share their servers.
pub(super) struct Needs<'a>(pub(super) BTreeMap<(&'a str, usize), u64>);

impl Needs<'_> {
    fn of(&self, replica: &ReplicaStatus) -> Option<u64> {
        self.0.get(&(replica.cache.as_str(), replica.shard)).copied()
    }

    /// Its size after the restore.
    fn after(&self, replica: &ReplicaStatus) -> u64 {
        self.of(replica).unwrap_or(replica.memory_bytes)
    }

    /// What its server must allow a volatile replica, for that to evict no restored key.
    fn allowance_bytes(&self, replica: &ReplicaStatus) -> u64 {
        self.of(replica).unwrap_or(0)
    }

    /// What a server allows each volatile replica beside the restored durable keys, while those
    /// replicas have these sizes.
    fn ceiling_bytes(
        &self,
        (map, survey): (&ShardMap, &Survey),
        server: &str,
        size: impl Fn(&ReplicaStatus) -> u64,
    ) -> u64 {
        let held = survey.servers[server].iter();
        let durable_bytes =
            held.clone().filter(|it| !it.is_volatile).map(|it| self.after(it)).sum();
        let volatile = held.filter(|it| it.is_volatile);
        let replicas = Vec::from_iter(volatile.map(|it| (quota_bytes(map, it), size(it))));
        lent_ceiling_bytes(survey.capacities[server].memory_limit_bytes, durable_bytes, &replicas)
    }

    /// Whether the servers allow the volatile replicas that much by now, but for what they lend
    /// only as a replica grows.
    pub(super) fn are_allowed(&self, map: &ShardMap, survey: &Survey) -> bool {
        survey.capacities.keys().all(|server| {
            let ceiling = self.ceiling_bytes((map, survey), server, |it| it.memory_bytes);
            let mut volatile = survey.servers[server].iter().filter(|it| it.is_volatile);
            volatile.all(|it| {
                it.quota_bytes.is_none_or(|now| self.allowance_bytes(it).min(ceiling) <= now)
            })
        })
    }

    pub(super) fn check_memory(
        &self,
        (map, survey): (&ShardMap, &Survey),
        cache: &CacheEntry,
        old_quota_mib: Option<NonZeroU32>,
        granted_excess_bytes: impl Fn() -> u64,
    ) -> Result<()> {
        let (name, shards) = (cache.name.as_str(), cache.shards.len());
        let fullest = (0..shards).map(|shard| self.0[&(name, shard)]).fold(0, u64::max);
        let needed_mib = (fullest * shards as u64).div_ceil(1 << 20);
        // A full cache has more than its quota, and must still take its own backup. A durable one
        // lets restored keys pass its quota, but a volatile one would evict them.
        let old_quota_mib = old_quota_mib.filter(|_| !cache.is_volatile());
        let suffices = |mib: NonZeroU32| {
            needed_mib <= mib.get().into() || old_quota_mib.is_some_and(|old| old <= mib)
        };
        ensure!(
            cache.quota_mib.is_none_or(suffices),
            "{name} needs up to {needed_mib} MiB; raise its quota with `oncue cache quota`"
        );
        let granted_bytes = LazyCell::new(granted_excess_bytes);
        for (server, capacity) in &survey.capacities {
            let held = survey.servers[server].iter();
            let durable = held.clone().filter(|it| !it.is_volatile);
            // The check of a durable cache judges the same sum, and knows what excess is granted.
            let is_judged_elsewhere =
                cache.is_volatile() && durable.clone().any(|it| self.of(it).is_some());
            let mut bytes: u64 = durable.map(|it| self.after(it)).sum();
            let volatile = held.filter(|it| it.is_volatile);
            // Their present allowances go by the durable keys that are about to be replaced.
            let ceiling = self.ceiling_bytes((map, survey), server, |it| self.after(it));
            for replica in volatile {
                bytes += self.of(replica).unwrap_or(0);
                ensure!(
                    replica.cache != name || self.allowance_bytes(replica) <= ceiling,
                    "{server} would evict keys of {name}; raise its memory limit, or add servers"
                );
            }
            // A full server is over its limit by the writes that were under way as it filled.
            let excess_bytes = bytes.saturating_sub(capacity.memory_limit_bytes);
            let excess_bytes_max = || u64::min(*granted_bytes, capacity.memory_limit_bytes / 8);
            ensure!(
                excess_bytes == 0 || is_judged_elsewhere || excess_bytes <= excess_bytes_max(),
                "{server} would need up to {} MiB; raise its memory limit, or add servers",
                bytes.div_ceil(1 << 20)
            );
        }
        Ok(())
    }

    /// A full disk still takes the flush, but then no key.
    pub(super) fn check_disks(
        &self,
        survey: &Survey,
        cache: &CacheEntry,
        map: &ShardMap,
    ) -> Result<()> {
        let mut roomy = BTreeSet::new();
        for (server, capacity) in &survey.capacities {
            let held = survey.servers[server].iter().filter(|it| !it.is_volatile);
            let written: u64 = held.clone().filter_map(|it| self.of(it)).sum();
            let sizes = held.map(|it| self.after(it));
            // A disk that is full now may be full of the keys to be replaced, or of that log.
            let written = if capacity.has_disk_room { written } else { u64::MAX };
            let need = Footprint::from_iter(sizes).disk_bytes(written);
            let index = map.server_index(server)?;
            let fits = matches!(survey.disks.get(server), Some(&Some(usable)) if need <= usable);
            roomy.extend(fits.then_some(index));
        }
        for (shard, servers) in cache.shards.iter().enumerate() {
            let others = servers.iter().filter(|it| !roomy.contains(*it));
            let others = Vec::from_iter(others.map(|&it| map.servers[it].name.as_str()));
            ensure!(
                2 * others.len() < servers.len(),
                "{}/{shard} has too few servers that answer and have room on disk; start or free \
                 space on {}",
                cache.name,
                others.join(", ")
            );
        }
        Ok(())
    }
}
