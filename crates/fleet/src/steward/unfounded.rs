//! Caches whose adding was left half done. Their shards have no leader that could agree to a move.

use oncue_cache::{CacheEntry, Epoch, REPLICAS_MAX, ReplicaStatus, ShardMap};

use super::placing::clashes;
use super::plan::Deed;
use super::survey::Survey;

/// Whether a cache was added to a running cluster, and most servers of each of its shards show
/// that it has never served a client. The map alone cannot, since it may be an old copy.
pub fn has_never_served(map: &ShardMap, survey: &Survey, cache: &CacheEntry) -> bool {
    let mut all = survey.servers.values().flatten().filter(|it| it.cache == cache.name);
    (0..cache.shards.len()).all(|shard| is_unused(map, survey, (cache, shard)))
        && !all.any(may_have_served)
}

/// The same of one shard, by its own servers.
pub(super) fn is_unused(
    map: &ShardMap,
    survey: &Survey,
    (cache, shard): (&CacheEntry, usize),
) -> bool {
    let servers = &cache.shards[shard];
    let replica = |&it: &usize| survey.replica(&map.servers[it].name, &cache.name, shard);
    let mut heard = servers.iter().filter_map(replica);
    cache.served_by.is_some()
        && cache.epoch(shard).number == 0
        && heard.clone().count() > servers.len() / 2
        && !heard.any(may_have_served)
}

/// An imported shard serves although no map names its epoch.
pub(crate) fn may_have_served(replica: &ReplicaStatus) -> bool {
    replica.is_map_founded || replica.latest_epoch == Epoch::FIRST || replica.keys > 0
}

/// Takes the shards of such caches off the servers that are drained, replaced or gone.
pub(super) fn place_again(map: &mut ShardMap, survey: &Survey, deeds: &mut Vec<Deed>) {
    for index in 0..map.caches.len() {
        if !has_never_served(map, survey, &map.caches[index]) {
            continue;
        }
        let (name, mut counts) = (map.caches[index].name.clone(), map.replica_counts());
        for shard in 0..map.caches[index].shards.len() {
            let servers = &map.caches[index].shards[shard];
            let takes_shards = |it: &usize| map.servers[*it].takes_replicas();
            let rank = servers.iter().position(|it| !takes_shards(it));
            let Some(rank) = rank.filter(|_| servers.len() == REPLICAS_MAX) else { continue };
            let can_hold = |it: &usize| survey.can_hold(&map.servers[*it].name, &name);
            let stayers = servers.iter().copied().filter(takes_shards);
            let others = (0..counts.len()).filter(|it| takes_shards(it) && !servers.contains(it));
            let cost = |&it: &usize| (clashes(map, it, stayers.clone()), counts[it]);
            let Some(heir) = others.filter(can_hold).min_by_key(cost) else { continue };
            // All three are new members, so that each gives up what a founding may have begun.
            let mut roster = map.roster(&map.caches[index], shard);
            roster.version += 1;
            roster.members[rank].server = map.servers[heir].id();
            roster.members.iter_mut().for_each(|member| member.since = roster.version);
            map.record(index, shard, roster);
            counts[heir] += 1;
            deeds
                .push(Deed::Routine(format!("{name}/{shard} is not founded, and is placed again")));
        }
    }
}
