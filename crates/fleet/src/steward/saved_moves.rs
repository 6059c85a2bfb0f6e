//! Which shards' last moves the servers have saved, in their copies of the map.
//!
//! After two moves a shard can go on without its former replicas. If those come back with old disks
//! and an old map, somebody must tell them, even though a few servers are absent. So a shard's next
//! move waits until all but a few have saved its last.

use std::collections::{BTreeMap, VecDeque};

use oncue_cache::{CacheEntry, ShardMap};

use super::placing::has_work;
use super::survey::Survey;

/// How many of the steward's recent maps it recognizes in a server's report.
const DIGESTS_MAX: usize = 256;

/// A line for an operator, if replicas are to move, none does, and too few servers have saved the
/// map for that.
pub fn unsaved_map(map: &ShardMap, survey: &Survey) -> Option<String> {
    let is_stalled = has_work(map)
        && map.caches.iter().all(|cache| cache.moves.is_empty())
        && map.caches.iter().any(|cache| !cache.rosters.is_empty());
    let digest = Some(map.digest());
    let names = map.active_holders().map(|server| server.name.as_str());
    let lacking = Vec::from_iter(names.filter(|name| saved_digest(survey, name) != digest));
    (is_stalled && lacking.len() > map.absences_max()).then(|| {
        format!(
            "shards that have moved may not move again until more servers have saved the map; \
             start these, see their logs, or drain them: {}",
            lacking.join(", ")
        )
    })
}

fn saved_digest(survey: &Survey, server: &str) -> Option<u64> {
    survey.capacities.get(server)?.saved_map_digest
}

/// The steward numbers the maps that it sees, from 1.
#[derive(Default)]
pub(super) struct SavedMoves {
    /// The recent maps' digests and numbers, the latest first.
    maps: VecDeque<(u64, u64)>,
    /// By cache and shard, the roster's version, and the map since which it has had that.
    rosters: BTreeMap<String, BTreeMap<usize, (u32, u64)>>,
    /// The latest map that each active holder was seen to have saved.
    servers: BTreeMap<String, u64>,
    /// All but a few have saved this map or a later one.
    widely_saved: u64,
}

impl SavedMoves {
    pub(super) fn update(&mut self, map: &ShardMap, survey: &Survey) {
        self.number(map);
        let saved_by = |name: &String| {
            let digest = saved_digest(survey, name);
            let reported = self.maps.iter().find(|it| Some(it.0) == digest).map(|it| it.1);
            reported.or(self.servers.get(name).copied()).unwrap_or(0)
        };
        let holders = map.active_holders();
        self.servers = holders.map(|it| (it.name.clone(), saved_by(&it.name))).collect();
        let mut numbers = Vec::from_iter(self.servers.values().copied());
        numbers.sort_unstable();
        let number = numbers.get(map.absences_max()).copied().unwrap_or(self.maps[0].1);
        self.widely_saved = self.widely_saved.max(number);
    }

    fn number(&mut self, map: &ShardMap) {
        let (digest, last) = (map.digest(), self.maps.front().copied());
        if last.is_some_and(|last| last.0 == digest) {
            return;
        }
        let number = last.map_or(0, |last| last.1) + 1;
        self.maps.truncate(DIGESTS_MAX - 1);
        self.maps.push_front((digest, number));
        let rosters = |cache: &CacheEntry| {
            let all = cache.rosters.iter().map(|(&shard, roster)| {
                (shard, (roster.version, self.recorded_since(cache, shard).unwrap_or(number)))
            });
            (cache.name.clone(), all.collect())
        };
        self.rosters = map.caches.iter().map(rosters).collect();
    }

    /// The first map with the shard's present roster. It is 0 for a shard that has never moved.
    fn recorded_since(&self, cache: &CacheEntry, shard: usize) -> Option<u64> {
        let Some(roster) = cache.rosters.get(&shard) else { return Some(0) };
        let &(version, since) = self.rosters.get(&cache.name)?.get(&shard)?;
        (version == roster.version).then_some(since)
    }

    pub(super) fn may_move(&self, cache: &CacheEntry, shard: usize) -> bool {
        self.recorded_since(cache, shard).is_some_and(|since| since <= self.widely_saved)
    }
}
