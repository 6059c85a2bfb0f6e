//! Evictions, which go through the log, or `add`, `cas` and `incr` would differ between replicas.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::State;
use crate::table::{Age, Hand};

/// About as much work as the largest request.
const VICTIMS_MAX: usize = 128;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Eviction {
    /// Each key with its version, so that a value which is stored meanwhile stays.
    victims: Vec<(ByteBuf, u64)>,
    pub(crate) aged: Age,
}

impl State {
    /// An eviction that frees about `bytes`, or as much as one may, and what it frees.
    ///
    /// `ageing` is that of the evictions under way. Were it left out, each would cool the table
    /// for the same lack of cold keys, and together they would leave none warm.
    pub(crate) fn plan_eviction(
        &self,
        (hand, ageing): (&mut Hand, Age),
        bytes: u64,
    ) -> (Eviction, u64) {
        let age = self.summary.age.wrapping_add(ageing);
        let (items, aged) = self.table.choose_victims((hand, age), (bytes, VICTIMS_MAX));
        let victims = items.iter().map(|it| (ByteBuf::from(it.key()), it.header().cas)).collect();
        (Eviction { victims, aged }, items.iter().map(|item| item.memory_bytes()).sum())
    }

    pub(super) fn evict(&mut self, Eviction { victims, aged }: Eviction) {
        self.summary.age = self.summary.age.wrapping_add(aged);
        for victims in victims.chunks(32) {
            self.table.prefetch(victims.iter().map(|(key, _)| &key[..]));
            for (key, cas) in victims {
                if self.table.get(key, 0).is_some_and(|item| item.header().cas == *cas) {
                    self.table.remove(key);
                    self.summary.evictions += 1;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;
    use rand_distr::Zipf;

    use super::*;
    use crate::{Table, Write};

    const READS: u64 = 1_200_000;
    const KEYS_HELD: u64 = 20_000;

    /// The share of the later reads that `is_hit`, which stores what it misses.
    fn hit_ratio(keys: &[u64], mut is_hit: impl FnMut(u64) -> bool) -> f64 {
        let hits = keys.iter().map(|&key| is_hit(key)).collect::<Vec<_>>();
        let counted = &hits[hits.len() / 4..];
        counted.iter().filter(|&&it| it).count() as f64 / counted.len() as f64
    }

    fn ours(keys: &[u64]) -> f64 {
        let (mut state, mut hand) = (State::new(Table::new(1)), Hand::default());
        hit_ratio(keys, |key| {
            let found = state.table.get(&key.to_le_bytes(), 0).map(|it| it.warm(state.summary.age));
            if found.is_none() {
                if state.table.keys() == KEYS_HELD {
                    let bytes = state.table.memory_bytes() / 256;
                    state.evict(state.plan_eviction((&mut hand, 0), bytes).0);
                }
                state.run(&Write::set(key.to_le_bytes(), ""));
            }
            found.is_some()
        })
    }

    /// Segmented LRU, as in memcached: a hit moves a key to a part that new keys cannot displace.
    fn segmented(keys: &[u64], protected_max: u64) -> f64 {
        let (mut places, mut lines) = (BTreeMap::new(), [BTreeMap::new(), BTreeMap::new()]);
        let mut clock = 0u64;
        hit_ratio(keys, |key| {
            clock += 1;
            let found = places.get(&key).map(|&(line, at): &(usize, u64)| lines[line].remove(&at));
            let line = usize::from(found.is_some());
            lines[line].insert(clock, key);
            places.insert(key, (line, clock));
            if lines[1].len() as u64 > protected_max {
                let (_, key) = lines[1].pop_first().unwrap();
                lines[0].insert(clock, key);
                places.insert(key, (0, clock));
            }
            if places.len() as u64 > KEYS_HELD {
                places.remove(&lines[0].pop_first().unwrap().1);
            }
            found.is_some()
        })
    }

    #[test]
    fn it_keeps_the_keys_that_are_read_through_scans_and_changes_of_fashion() {
        type Traffic = fn(u64, u64) -> u64;
        let scans = |read, key| if read % 200_000 < 40_000 { 1 << 32 | read } else { key };
        let kinds: [(&str, f64, Traffic, f64); 7] = [
            ("steady", 0.99, |_, key| key, 0.0),
            ("flat", 0.7, |_, key| key, 0.0),
            ("steep", 1.2, |_, key| key, 0.0),
            ("scans", 0.99, scans, 0.0),
            ("flat scans", 0.7, scans, 0.0),
            ("all new, six times", 0.99, |read, key| (read / 200_000) << 32 | key, 0.03),
            ("the newest are read most", 0.99, |read, key| (1 << 32) + read / 10 - key, 0.0),
        ];
        for (name, skew, traffic, allowance) in kinds {
            let (zipf, mut random) = (Zipf::new(1e6, skew).unwrap(), StdRng::seed_from_u64(1));
            let keys = Vec::from_iter((0..READS).map(|it| traffic(it, random.sample(zipf) as u64)));
            let [lru, theirs] = [0, KEYS_HELD * 2 / 5].map(|it| segmented(&keys, it));
            let ours = ours(&keys);
            println!("{name}: {ours:.4}, segmented LRU {theirs:.4}, LRU {lru:.4}");
            assert!(ours + allowance >= theirs.max(lru), "{name}");
        }
    }
}
