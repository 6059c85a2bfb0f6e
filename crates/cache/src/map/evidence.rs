//! A copy of the map as evidence of where the shards are. Every server saves one, so the servers
//! that come back from a power cut can speak for a few that do not.

use oncue_store::encode;
use xxhash_rust::xxh3::xxh3_64;

use super::{CacheEntry, ServerEntry, ShardMap};

/// One server in this many may be passed over.
const ABSENCE_RATIO: usize = 10;

impl ShardMap {
    /// A hash of every shard's roster, move and epoch. Two copies with the same one have no news
    /// of a shard for each other. A version does not show that, since a restored etcd reuses them.
    pub fn digest(&self) -> u64 {
        let caches = self.caches.iter().map(|it| (&it.name, &it.rosters, &it.moves, &it.epochs));
        xxh3_64(&encode(&Vec::from_iter(caches)))
    }

    /// The servers that hold replicas and are to keep them.
    pub fn active_holders(&self) -> impl Iterator<Item = &ServerEntry> {
        let all = self.servers.iter().zip(self.replica_counts());
        all.filter(|(server, count)| *count > 0 && server.state.takes_shards()).map(|it| it.0)
    }

    /// How many of the [active holders](Self::active_holders) may lack a shard's last move when its
    /// next is asked for, and how many servers a start may do without. The two together must leave
    /// some server that knows of the move and is heard.
    pub fn absences_max(&self) -> usize {
        (self.active_holders().count() / ABSENCE_RATIO).max(1)
    }

    /// Whether `other` has a later roster or epoch of any shard, whatever their versions say.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        let is_ahead = |theirs: &CacheEntry| {
            let own = self.cache(&theirs.name).ok();
            let version = |shard| own.and_then(|it| it.rosters.get(shard)).map(|it| it.version);
            let epoch = |shard| own.map(|it| it.epoch(shard)).unwrap_or_default();
            theirs.rosters.iter().any(|(shard, it)| it.version > version(shard).unwrap_or(0))
                || theirs.epochs.iter().enumerate().any(|(shard, it)| *it > epoch(shard))
        };
        other.caches.iter().any(is_ahead)
    }
}
