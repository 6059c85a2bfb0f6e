//! Finding a shard's slot. The server keeps slots only for the shards that it holds.
//!
//! Every shard of the caches that the server can hold has an index, which never changes. So an
//! input that waits for the engine while replicas come and go cannot reach another shard's replica.

use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption, Guard};
use itertools::Itertools;
use oncue_store::View;
use rustc_hash::FxHashMap;

use super::slot::Slot;
use crate::wire::Methods;
use crate::{CacheEntry, ShardMap};

pub(super) struct Slots {
    /// The last that the server has followed.
    map: Arc<ArcSwap<ShardMap>>,
    /// The server's.
    name: String,
    /// Those that it started with.
    services: Vec<String>,
    known: ArcSwap<Known>,
    kept: ArcSwap<Kept>,
}

#[derive(Clone, Default)]
struct Known {
    /// For each cache, the index of its first shard, its name, and the first map that had it.
    caches: Vec<(usize, &'static str, Arc<ShardMap>)>,
    /// By the shard's id, which is a hash, and is all that a call or a peer names it by.
    indices: FxHashMap<u64, usize>,
}

#[derive(Default)]
struct Kept {
    by_index: FxHashMap<usize, Arc<Slot>>,
    by_id: FxHashMap<u64, Arc<Slot>>,
}

/// Where the voters' views are published. That a view is there does not mean that it may be read.
pub(super) struct Views(Guard<Arc<Kept>>);

impl Views {
    pub(super) fn of(&self, shard_id: u64) -> Option<&ArcSwapOption<View>> {
        self.0.by_id.get(&shard_id).map(|slot| &slot.view)
    }
}

impl Slots {
    pub(super) fn new(map: Arc<ArcSwap<ShardMap>>, name: &str) -> Self {
        let (first, (known, kept)) = (map.load_full(), Default::default());
        let services = first.services().map(String::from).collect();
        let slots = Self { map, name: name.into(), services, known, kept };
        slots.learn_caches(&first);
        slots
    }

    /// Gives indices to the shards of each new cache that one of the server's services can serve.
    /// One thread at a time may call it.
    pub(super) fn learn_caches(&self, map: &Arc<ShardMap>) {
        let before = self.known.load_full();
        let is_new = |cache: &&CacheEntry| {
            self.services.iter().any(|service| service == cache.service())
                && before.caches.iter().all(|(_, name, _)| *name != cache.name)
        };
        let mut after = None;
        for cache in map.caches.iter().filter(is_new) {
            let Known { caches, indices } = after.get_or_insert_with(|| Known::clone(&before));
            let ids = (0..cache.shards.len()).map(|shard| map.shard_id(cache, shard));
            caches.push((indices.len(), Methods::of(&cache.name).service, Arc::clone(map)));
            indices.extend(ids.zip(indices.len()..));
        }
        after.into_iter().for_each(|after| self.known.store(Arc::new(after)));
    }

    /// The index of a shard.
    pub(super) fn find(&self, shard_id: u64) -> Option<usize> {
        self.known.load().indices.get(&shard_id).copied()
    }

    /// For each cache that the server can hold, the index of its first shard, and its name.
    pub(super) fn caches(&self) -> Vec<(usize, &'static str)> {
        self.known.load().caches.iter().map(|&(first, name, _)| (first, name)).collect()
    }

    /// The slot of any shard. If the server does not hold the shard, one is made from the map for
    /// this caller alone, so nothing that is stored in it lasts.
    pub(super) fn slot(&self, index: usize) -> Arc<Slot> {
        let kept = self.kept.load().by_index.get(&index).cloned();
        kept.unwrap_or_else(|| self.slot_apart(index))
    }

    /// One that is made for this caller alone, and so never shows a replica.
    pub(super) fn slot_apart(&self, index: usize) -> Arc<Slot> {
        self.make_slot(index).expect("a shard has this index")
    }

    /// As [`Self::slot`], for the path of a call, since it writes to no memory that cores share. It
    /// returns `None` if no shard has this index.
    #[inline]
    pub(super) fn with_slot<T>(&self, index: usize, work: impl FnOnce(&Slot) -> T) -> Option<T> {
        let kept = self.kept.load();
        let made;
        Some(work(match kept.by_index.get(&index) {
            Some(slot) => slot,
            None => {
                made = self.make_slot(index)?;
                &made
            }
        }))
    }

    /// The same, by the shard's id.
    #[inline]
    pub(super) fn with_shard<T>(&self, id: u64, work: impl FnOnce(&Slot) -> T) -> Option<T> {
        let kept = self.kept.load();
        let made;
        Some(work(match kept.by_id.get(&id) {
            Some(slot) => slot,
            None => {
                made = self.make_slot(self.find(id)?)?;
                &made
            }
        }))
    }

    pub(super) fn views(&self) -> Views {
        Views(self.kept.load())
    }

    /// The slot of the shard with this id, if it has a replica here.
    pub(super) fn held(&self, id: u64) -> Option<Arc<Slot>> {
        self.kept.load().by_id.get(&id).filter(|slot| slot.is_held()).cloned()
    }

    /// In the map's order.
    pub(super) fn held_slots(&self) -> impl Iterator<Item = Arc<Slot>> + use<> {
        let kept = self.kept.load();
        kept.by_index
            .values()
            .filter(|slot| slot.is_held())
            .cloned()
            .sorted_by_key(|slot| slot.index)
    }

    /// Keeps the slots with these indices and no others, and gives each what the map now says.
    pub(super) fn keep_slots(&self, indices: impl Iterator<Item = usize>) {
        let map = self.map.load();
        let keep = |index| {
            let slot = self.slot(index);
            slot.follow(&map);
            (index, slot)
        };
        let by_index = FxHashMap::from_iter(indices.map(keep));
        let by_id = by_index.values().map(|slot| (slot.id, Arc::clone(slot))).collect();
        self.kept.store(Arc::new(Kept { by_index, by_id }));
    }

    #[cold]
    fn make_slot(&self, index: usize) -> Option<Arc<Slot>> {
        let known = self.known.load();
        let &(first, name, ref first_map) = known.caches.iter().rfind(|it| it.0 <= index)?;
        let cache = first_map.cache(name).ok()?;
        let shard = Some(index - first).filter(|&shard| shard < cache.shards.len())?;
        let slot = Slot::new(index, first_map, (cache, name), shard, &self.name);
        slot.follow(&self.map.load());
        Some(Arc::new(slot))
    }
}

#[cfg(test)]
mod tests {
    use oncue::{Config, Host};
    use oncue_testing::wait_until;

    use super::*;
    use crate::{MoveEntry, Server, ServerConfig, ServerEntry};

    #[test]
    fn a_server_keeps_slots_only_for_its_own_shards_and_still_knows_of_the_others() {
        let (folder, memory) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let hosts = [(); 6].map(|()| Host::bind(Config::new(([127, 0, 0, 1], 0).into())).unwrap());
        let entry = |number: usize| ServerEntry::new(format!("s{number}"), hosts[number].address());
        let mut map = ShardMap::spread((0..6).map(entry).collect(), &["a", "b"], 6);
        let config = ServerConfig::new(map.clone(), "s0", folder.path().join("s0"));
        let config = ServerConfig { memory_dir: memory.path().into(), ..config };
        let [own, ..] = hosts;
        let host = own.start().unwrap();
        let server = Server::start(config, host.client()).unwrap();
        let kept =
            || Vec::from_iter(server.shared.slots.kept.load().by_index.keys().copied().sorted());
        assert_eq!(kept(), [0, 4, 5, 6, 10, 11]);

        map.caches[1].moves.insert(1, MoveEntry { rank: 0, to: 0, is_called_off: false });
        let mut roster = map.roster(&map.caches[0], 0);
        roster.version = 1;
        (roster.members[0].server, roster.members[0].since) = (map.servers[3].id(), 1);
        map.record(0, 0, roster);
        server.follow(&map).unwrap();
        assert_eq!(kept(), [4, 5, 6, 7, 10, 11]);
        wait_until("it runs those", || server.shared.held_slots().map(|it| it.index).eq(kept()));

        map.caches[1].rosters.entry(2).or_default().version = 7;
        server.follow(&map).unwrap();
        let roster_of = |cache: usize, shard| {
            let index = server.shared.find(map.shard_id(&map.caches[cache], shard));
            server.shared.slot(index.unwrap()).roster()
        };
        assert_eq!((roster_of(0, 0), roster_of(1, 2).version), (roster, 7));
        assert!(server.shared.with_slot(12, |_| ()).is_none());
    }
}
