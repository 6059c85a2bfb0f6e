//! Whether a map makes sense.

use std::fmt::Display;
use std::hash::Hash;

use oncue_store::REPLICAS_MAX;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::copies::is_record_of_cells;
use super::{COPIES_MAX, CacheEntry, MoveEntry, ServerEntry, ShardMap};
use crate::Error;
use crate::wire::STORE_SERVICE;

impl ShardMap {
    /// Fails, and says what to change, if a server or a client would refuse the map.
    pub fn check(&self) -> Result<(), Error> {
        self.check_since(None)
    }

    /// The same, but it skips what is as in `sound`, a map that has passed.
    pub(crate) fn check_since(&self, sound: Option<&Self>) -> Result<(), Error> {
        let check = || {
            if !sound.is_some_and(|sound| sound.keeps_servers_of(self)) {
                distinct("server name", self.servers.iter().map(|server| &server.name))?;
                distinct("hash of a server name", self.servers.iter().map(ServerEntry::id))?;
                distinct("address", self.servers.iter().map(|server| server.address))?;
            }
            self.check_recorders()?;
            if !self.cells.values().all(|record| is_record_of_cells(record)) {
                return Err("the `cells` are wrong; undo your edit of them".into());
            }
            distinct("cache name", self.caches.iter().map(|cache| &cache.name))?;
            // A row that has not changed may name a server or a shard that is no longer there.
            let sound = sound.filter(|sound| sound.servers.len() <= self.servers.len());
            self.caches.iter().try_for_each(|cache| {
                let sound = sound.and_then(|sound| sound.cache(&cache.name).ok());
                self.check_cache(cache, sound.filter(|it| it.shards.len() == cache.shards.len()))
            })
        };
        check().map_err(|problem| Error::Invalid(format!("in the shard map, {problem}")))
    }

    fn check_recorders(&self) -> Result<(), String> {
        for (index, server) in self.servers.iter().enumerate().filter(|it| it.1.recorder_only) {
            let name = &server.name;
            if !self.has_format_13() {
                return Err(format!(
                    "{name} is only a recorder, which format {} lacks; run `oncue cluster upgrade` \
                     first",
                    self.format()
                ));
            }
            if self.has_replicas(index) {
                return Err(format!(
                    "{name} has shards, so it cannot be only a recorder; drain it"
                ));
            }
        }
        Ok(())
    }

    fn check_cache(&self, cache: &CacheEntry, sound: Option<&CacheEntry>) -> Result<(), String> {
        let CacheEntry { name, shards, rosters, moves, .. } = cache;
        if name.is_empty() || name == STORE_SERVICE {
            return Err(format!("a cache cannot be called {name:?}; rename it"));
        }
        if shards.is_empty() {
            return Err(format!("{name} has no shards; give it at least one"));
        }
        if self.services().all(|service| service != cache.service()) {
            return Err(format!(
                "{name} is `served_by` no cache that has a service; name one that has"
            ));
        }
        if !(REPLICAS_MAX..=COPIES_MAX).contains(&cache.copies()) {
            return Err(format!(
                "{name} has {} copies; give it {REPLICAS_MAX} to {COPIES_MAX}",
                cache.copies()
            ));
        }
        if cache.copies.is_some() && !self.has_format_13() {
            return Err(format!(
                "{name} has read copies, which format {} lacks; run `oncue cluster upgrade` first",
                self.format()
            ));
        }
        let servers = self.servers.len();
        let wrong_moves =
            || Err(format!("the rosters or moves of {name} are wrong; undo your edit of them"));
        let (sound_shards, sound_rosters) =
            sound.map(|it| (it.shards.clone(), it.rosters.clone())).unwrap_or_default();
        for shard in shards.differences(&sound_shards) {
            let replicas = &shards[shard][..];
            let is_valid =
                |(rank, it): (_, &usize)| *it < servers && !replicas[..rank].contains(it);
            if !(1..=REPLICAS_MAX).contains(&replicas.len())
                || !replicas.iter().enumerate().all(is_valid)
            {
                return Err(format!(
                    "shard {shard} of {name} is on {replicas:?}; \
                     give 1 to {REPLICAS_MAX} different server indices under {servers}"
                ));
            }
            if replicas.len() < REPLICAS_MAX && rosters.get(&shard).is_some() {
                return wrong_moves();
            }
        }
        let is_full = |shard: usize| shards.get(shard).is_some_and(|it| it.len() == REPLICAS_MAX);
        let is_sound = |(&shard, &MoveEntry { rank, to, .. }): (&usize, &MoveEntry)| {
            is_full(shard) && rank < REPLICAS_MAX && to < servers && !shards[shard].contains(&to)
        };
        let mut recorded = rosters.differences(&sound_rosters).into_iter();
        if !recorded.all(|it| is_full(it) || rosters.get(&it).is_none())
            || !moves.iter().all(is_sound)
        {
            return wrong_moves();
        }
        Ok(())
    }
}

fn distinct<T: Eq + Hash + Display>(
    what: &str,
    mut values: impl ExactSizeIterator<Item = T>,
) -> Result<(), String> {
    let mut seen = FxHashSet::with_capacity_and_hasher(values.len(), FxBuildHasher);
    match values.find_map(|value| seen.replace(value)) {
        Some(value) => Err(format!("the {what} {value} is used twice; change one")),
        None => Ok(()),
    }
}
