//! The difference between two versions of the map.

use std::collections::{BTreeMap, BTreeSet};

use oncue_store::Epoch;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::tables::differences;
use super::{CacheEntry, MoveEntry, Replicas, RosterEntry, ServerEntry, ShardMap, ShardTable};
use crate::Error;

/// What turns one version of a map into another. Its size grows with what has changed, and not with
/// the map.
#[derive(Debug, Serialize, Deserialize)]
pub struct MapChange {
    /// The later map without its servers, their cells and the rows of its shards. So a field that
    /// is added to the map or to a cache needs no code here.
    outline: ShardMap,
    /// The indices of the servers that leave. This comes first, and renumbers the others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    removed: Vec<usize>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    servers: BTreeMap<usize, ServerEntry>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    caches: BTreeMap<String, CacheChange>,
    /// By number of copies.
    #[serde(default, skip_serializing_if = "Rows::is_empty")]
    cells: Rows<String>,
}

/// By shard, its new row, or `None` if it loses its row.
type Rows<Row> = BTreeMap<usize, Option<Row>>;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct CacheChange {
    #[serde(skip_serializing_if = "Rows::is_empty")]
    shards: Rows<Replicas>,
    #[serde(skip_serializing_if = "Rows::is_empty")]
    epochs: Rows<Epoch>,
    #[serde(skip_serializing_if = "Rows::is_empty")]
    rosters: Rows<RosterEntry>,
    #[serde(skip_serializing_if = "Rows::is_empty")]
    moves: Rows<MoveEntry>,
}

impl MapChange {
    /// What turns `before` into `after`. Both must have passed [`ShardMap::check`].
    pub fn between(before: &ShardMap, after: &ShardMap) -> Self {
        let names = FxHashSet::from_iter(after.servers.iter().map(|server| &server.name));
        let is_removed = |&index: &usize| !names.contains(&before.servers[index].name);
        let removed = Vec::from_iter((0..before.servers.len()).filter(is_removed));
        let mut before = before.clone();
        before.remove_servers(&removed);

        let mut outline = ShardMap { etcd: None, cells: BTreeMap::new(), ..after.clone() };
        let cells = differences(&after.cells, &before.cells, String::eq);
        let cells = cells.map(|copies| (copies, after.cells.get(&copies).cloned())).collect();
        let servers = std::mem::take(&mut outline.servers).into_iter().enumerate();
        let servers =
            servers.filter(|(index, it)| before.servers.get(*index) != Some(it)).collect();
        let mut caches = BTreeMap::new();
        for (bare, cache) in outline.caches.iter_mut().zip(&after.caches) {
            (bare.shards, bare.epochs, bare.rosters, bare.moves) = Default::default();
            let change = CacheChange::between(before.cache(&cache.name).unwrap_or(bare), cache);
            caches.extend((change != CacheChange::default()).then(|| (cache.name.clone(), change)));
        }
        Self { outline, removed, servers, caches, cells }
    }

    /// Makes the later map from the earlier one, and checks it. The `etcd` table stays as it was.
    pub fn apply(mut self, before: &ShardMap) -> Result<ShardMap, Error> {
        let mut earlier = before.clone();
        earlier.remove_servers(&self.removed);
        let ShardMap { etcd, servers, cells, .. } = earlier;
        let mut map = ShardMap { etcd, servers, cells, ..self.outline };
        put_entries(&mut map.cells, self.cells);
        for (index, server) in self.servers {
            match map.servers.get_mut(index) {
                Some(entry) => *entry = server,
                None => map.servers.push(server),
            }
        }
        for cache in &mut map.caches {
            if let Some(it) = earlier.caches.extract_if(.., |it| it.name == cache.name).next() {
                (cache.shards, cache.epochs) = (it.shards, it.epochs);
                (cache.rosters, cache.moves) = (it.rosters, it.moves);
            }
            self.caches.remove(&cache.name).unwrap_or_default().apply(cache);
        }
        map.check_since(Some(before)).map(|()| map)
    }
}

impl CacheChange {
    fn between(before: &CacheEntry, after: &CacheEntry) -> Self {
        fn rows<'a, Row: Clone + 'a>(
            shards: impl IntoIterator<Item = usize>,
            row: impl Fn(usize) -> Option<&'a Row>,
        ) -> Rows<Row> {
            shards.into_iter().map(|shard| (shard, row(shard).cloned())).collect()
        }
        let CacheEntry { shards, epochs, rosters, moves, .. } = after;
        Self {
            shards: rows(shards.differences(&before.shards), |it| shards.get(it)),
            epochs: rows(epochs.differences(&before.epochs), |it| epochs.get(it)),
            rosters: rows(rosters.differences(&before.rosters), |it| rosters.get(&it)),
            moves: rows(differences(moves, &before.moves, MoveEntry::eq), |it| moves.get(&it)),
        }
    }

    fn apply(self, cache: &mut CacheEntry) {
        put_rows(&mut cache.shards, self.shards);
        put_rows(&mut cache.epochs, self.epochs);
        for (shard, row) in self.rosters {
            match row {
                Some(row) => cache.rosters.insert(shard, row),
                None => cache.rosters.remove(&shard),
            };
        }
        put_entries(&mut cache.moves, self.moves);
    }
}

fn put_entries<Row>(table: &mut BTreeMap<usize, Row>, rows: Rows<Row>) {
    for (key, row) in rows {
        match row {
            Some(row) => table.insert(key, row),
            None => table.remove(&key),
        };
    }
}

fn put_rows<Row: Clone + Default + Eq>(table: &mut ShardTable<Row>, rows: Rows<Row>) {
    for (shard, row) in rows {
        match row {
            Some(row) if shard < table.len() => table[shard] = row,
            Some(row) => table.push(row),
            None => table.resize(shard.min(table.len()), Row::default()),
        }
    }
}

impl ShardMap {
    /// Whether each server of `other` is here too, with the same index and address.
    pub(super) fn keeps_servers_of(&self, other: &Self) -> bool {
        let mut pairs = self.servers.iter().zip(&other.servers);
        other.servers.len() <= self.servers.len() && pairs.all(|(a, b)| a.place() == b.place())
    }

    /// The shards of `cache` that have another epoch, roster, move, server or address than they had
    /// in `before`. Both maps must have passed [`ShardMap::check`].
    pub(crate) fn changed_shards(&self, cache: &CacheEntry, before: &Self) -> BTreeSet<usize> {
        let earlier = before.cache(&cache.name).ok();
        let Some(earlier) = earlier.filter(|it| it.shards.len() == cache.shards.len()) else {
            return (0..cache.shards.len()).collect();
        };
        let epochs = cache.epochs.differences(&earlier.epochs);
        let mut changed = BTreeSet::from_iter(epochs.filter(|&shard| shard < cache.shards.len()));
        changed.extend(cache.rosters.differences(&earlier.rosters));
        if self.keeps_servers_of(before) {
            changed.extend(cache.shards.differences(&earlier.shards));
            changed.extend(differences(&cache.moves, &earlier.moves, MoveEntry::eq));
            return changed;
        }
        // An index may now mean another server or address, so every row is read.
        let indices = FxHashMap::from_iter(self.servers.iter().map(ServerEntry::place).zip(0..));
        let new_index = Vec::from_iter(before.servers.iter().map(|it| indices.get(&it.place())));
        for (shard, (now, then)) in cache.shards.iter().zip(&earlier.shards).enumerate() {
            if !now.iter().map(Some).eq(then.iter().map(|&server| new_index[server])) {
                changed.insert(shard);
            }
        }
        changed.extend(cache.moves.keys().chain(earlier.moves.keys()));
        changed
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn server(number: u16) -> ServerEntry {
        ServerEntry::new(format!("s{number}"), ([10, 0, 0, 1], number).into())
    }

    /// Anything that a steward, a command or an editor might do, sound or not.
    fn edit(map: &mut ShardMap, random: &mut StdRng) {
        let (servers, number) = (map.servers.len(), random.random_range(0..map.caches.len()));
        let [one, other] = [(); 2].map(|()| random.random_range(0..servers));
        let shard = random.random_range(0..map.caches[number].shards.len());
        let cache = &mut map.caches[number];
        match random.random_range(0..19) {
            0 => map.servers.push(server(random.random_range(0..99))),
            1 => map.servers.swap(one, other),
            2 => map.servers[one].address.set_port(random.random_range(0..99)),
            3 => map.servers[one].domain = Some(other.to_string()),
            4 if servers > 9 => drop(map.servers.pop()),
            5 => cache.shards[shard][0] = one,
            6 => cache.shards[shard].truncate(2),
            7 => cache.shards.resize(random.random_range(1..200), [0, 1, 2].into()),
            8 => cache.epochs.resize(random.random_range(0..200), Epoch::FIRST),
            9 => cache.epochs.get_mut(shard).into_iter().for_each(|it| it.number += 1),
            10 => cache.rosters.entry(shard).or_default().version += 1,
            11 => (cache.rosters, cache.moves) = Default::default(),
            12 => {
                _ = cache.moves.insert(shard, MoveEntry { rank: 0, to: one, is_called_off: false })
            }
            13 => cache.name = one.to_string(),
            14 => map.caches.reverse(),
            15 if servers > 9 && map.check().is_ok() => drop(map.remove_server(one)),
            16 => map.caches[number].copies = Some(random.random_range(3..7)),
            17 if map.check().is_ok() => map.record_cells(),
            _ => map.repair_after_seconds = Some(random.random()),
        }
    }

    #[test]
    fn differences_agree_with_reading_both_maps_whole() {
        let mut sound_count = 0;
        for seed in 0..40 {
            let random = &mut StdRng::seed_from_u64(seed);
            let shards = [5, 150][seed as usize % 2];
            let mut before = ShardMap::spread((0..20).map(server).collect(), &["a", "b"], shards);
            for _ in 0..100 {
                let (text, mut after) = (before.to_toml().unwrap(), before.clone());
                (0..random.random_range(1..4)).for_each(|_| edit(&mut after, random));
                assert_eq!(before.to_toml().unwrap(), text, "a clone changed its original");
                assert_eq!(after.check_since(Some(&before)).is_ok(), after.check().is_ok());
                let Ok(text) = after.to_toml() else { continue };
                let applied = MapChange::between(&before, &after).apply(&before).unwrap();
                assert_eq!((applied.to_toml().unwrap(), &applied), (text, &after));
                for cache in &applied.caches {
                    let describe = |map: &ShardMap, shard| {
                        let cache = map.cache(&cache.name).ok()?;
                        let servers = cache.shards.get(shard)?.iter();
                        let addresses = Vec::from_iter(servers.map(|&it| map.servers[it].address));
                        Some((addresses, map.latest(cache, shard), map.wish(cache, shard)))
                    };
                    let changed = applied.changed_shards(cache, &before);
                    for shard in (0..cache.shards.len()).filter(|it| !changed.contains(it)) {
                        assert_eq!(describe(&before, shard), describe(&after, shard), "{seed}");
                    }
                }
                (before, sound_count) = (applied, sound_count + 1);
            }
        }
        assert!((2000..3900).contains(&sound_count), "{sound_count}");
    }

    #[test]
    fn removing_a_server_changes_no_shard() {
        let mut before = ShardMap::spread((0..20).map(server).collect(), &["a"], 10);
        before.caches[0].shards.iter_mut().flatten().for_each(|server| *server += 1);
        let mut after = before.clone();
        after.remove_server(0).unwrap();
        let change = MapChange::between(&before, &after);
        assert!(change.servers.is_empty() && change.caches.is_empty());
        assert!(after.changed_shards(&after.caches[0], &before).is_empty());
    }
}
