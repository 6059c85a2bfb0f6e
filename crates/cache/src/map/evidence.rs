//! A copy of the map as evidence of where the shards are. Every server saves one, so most servers
//! can speak for a few that are absent.

use oncue_store::{LARGE_CLUSTER, encode};
use xxhash_rust::xxh3::xxh3_64;

use super::{CacheEntry, ServerEntry, ShardMap};
use crate::Error;

/// One server in this many may be passed over.
const ABSENCE_RATIO: usize = 10;

impl ShardMap {
    /// A hash of every shard's roster, move and epoch. Two copies with the same one have no news
    /// of a shard for each other. A version does not show that, since a restored etcd reuses them.
    pub fn digest(&self) -> u64 {
        let shards = |cache: &CacheEntry| {
            (0..cache.shards.len()).fold(0, |digest, shard| digest ^ shard_digest(cache, shard))
        };
        self.caches.iter().fold(0, |digest, cache| digest ^ shards(cache))
    }

    /// The same, from the `digest` of the map `before`. It reads only the shards that have changed.
    pub(crate) fn digest_since(&self, before: &Self, mut digest: u64) -> u64 {
        let outline = |cache: &CacheEntry| (cache.name.clone(), cache.shards.len());
        if self.caches.iter().map(outline).ne(before.caches.iter().map(outline)) {
            return self.digest();
        }
        for (now, then) in self.caches.iter().zip(&before.caches) {
            for shard in self.changed_shards(now, before) {
                digest ^= shard_digest(now, shard) ^ shard_digest(then, shard);
            }
        }
        digest
    }

    /// Whether it names an epoch of any shard.
    pub(crate) fn is_founded(&self) -> bool {
        self.caches.iter().flat_map(|cache| &cache.epochs).any(|epoch| epoch.number > 0)
    }

    /// Fails if this is a later version of the map `before`, and has lost the founding of a shard.
    /// Its replicas would stop, and no copy of the map would show that they are not new.
    pub(crate) fn check_keeps_foundings(&self, before: &Self) -> Result<(), Error> {
        let has_lost = |theirs: &&CacheEntry| {
            self.cache(&theirs.name).is_ok_and(|ours| {
                let mut changed = ours.epochs.differences(&theirs.epochs);
                changed.any(|it| ours.epoch(it).number == 0 && theirs.epoch(it).number > 0)
            })
        };
        let is_later = self.cluster == before.cluster && self.version >= before.version;
        let Some(cache) = before.caches.iter().find(has_lost).filter(|_| is_later) else {
            return Ok(());
        };
        Err(Error::Invalid(format!(
            "this map lacks the `epochs` of {}, as a copy from before its founding does; edit the \
             latest `last.toml` from the servers' data folders, and give it version {}",
            cache.name,
            self.version.saturating_add(1)
        )))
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

    /// Whether a server speaks for the absent although its machine has rebooted. Its disk may then
    /// be an old copy, but among so many, most would have to be.
    pub(crate) fn believes_rebooted_servers(&self) -> bool {
        self.has_format_13() && self.active_holders().count() >= LARGE_CLUSTER
    }

    /// Whether `other` has a later roster or epoch of any shard, whatever their versions say.
    pub fn is_behind(&self, other: &Self) -> bool {
        let progress = |cache: &CacheEntry, shard| {
            (cache.rosters.get(&shard).map_or(0, |roster| roster.version), cache.epoch(shard))
        };
        other.shards_unlike(self).any(|(cache, shard)| {
            let own = self.cache(&cache.name).map(|it| progress(it, shard)).unwrap_or_default();
            let (version, epoch) = progress(cache, shard);
            version > own.0 || epoch > own.1
        })
    }

    fn shards_unlike(&self, other: &Self) -> impl Iterator<Item = (&CacheEntry, usize)> {
        self.caches.iter().flat_map(move |cache| {
            self.changed_shards(cache, other).into_iter().map(move |shard| (cache, shard))
        })
    }
}

fn shard_digest(cache: &CacheEntry, shard: usize) -> u64 {
    let (roster, entry) = (cache.rosters.get(&shard), cache.moves.get(&shard));
    xxh3_64(&encode(&(&cache.name, shard, roster, entry, cache.epoch(shard))))
}

#[cfg(test)]
mod tests {
    use oncue_store::Epoch;

    use super::*;
    use crate::MoveEntry;

    #[test]
    fn a_digest_follows_each_change_and_only_rosters_and_epochs_put_a_map_ahead() {
        let entry = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
        let mut map = ShardMap::spread((0..5).map(entry).collect(), &["a", "b"], 500);
        let mut check = |is_progress: bool, change: fn(&mut ShardMap)| {
            let before = map.clone();
            change(&mut map);
            assert_ne!(map.digest(), before.digest());
            assert_eq!(map.digest_since(&before, before.digest()), map.digest());
            assert_eq!(before.digest_since(&map, map.digest()), before.digest());
            assert_eq!((before.is_behind(&map), map.is_behind(&before)), (is_progress, false));
        };
        check(true, |map| map.caches[1].epochs.resize(500, Epoch::FIRST));
        check(false, |map| {
            map.caches[0].moves.insert(0, MoveEntry { rank: 0, to: 3, is_called_off: false });
        });
        check(true, |map| map.caches[0].rosters.entry(300).or_default().version = 1);
        check(true, |map| {
            map.caches.push(CacheEntry { name: "c".into(), ..map.caches[1].clone() })
        });
    }
}
