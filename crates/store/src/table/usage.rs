//! How much each key of a volatile shard is used, and which are worth the least.
//!
//! A use keeps a key *warm* for one more period, up to [`WARMTH_MAX`]. Periods pass only while
//! eviction finds too few cold keys. So a scan, whose keys are all cold, cools nothing else.
//!
//! An item's note holds the period in which it turns cold. A read writes to it only if it is not
//! yet as warm as it can be, so the busiest keys are written to once a period. Replicas need not
//! agree on any of this, since only the leader's choice enters the log.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use super::trie::place_of;
use super::{Item, Table};

const WARMTH_MAX: u8 = 3;
/// In a note, this bit says that the others are a period.
const IS_USED: u8 = 0x80;
/// The hand takes at least this many keys at a time.
const SAMPLE_ITEMS: usize = 64;
/// Time passes in a sample unless one key in so many is cold. That part of the memory is where new
/// keys wait for their first use.
const COLD_RATIO: usize = 3;
/// A follower empties them 25 times a second.
const REPORTED_MAX: usize = 2048;

/// How many periods have passed, in 256ths. It wraps.
pub(crate) type Age = u16;

impl Item {
    /// Each item has its own phase, so that they do not all cool at once.
    #[inline]
    fn period(&self, age: Age) -> u8 {
        (age.wrapping_add(Age::from(self.header().cas as u8)) >> u8::BITS) as u8
    }

    #[inline]
    fn warmth(&self, age: Age) -> u8 {
        let note = self.note().load(Relaxed);
        let left = note.wrapping_sub(self.period(age)) & !IS_USED;
        if note & IS_USED != 0 && left <= WARMTH_MAX { left } else { 0 }
    }

    /// Counts a use, and says whether that made it warmer.
    #[inline]
    pub(crate) fn warm(&self, age: Age) -> bool {
        let warmth = self.warmth(age);
        if warmth < WARMTH_MAX {
            self.note().store(IS_USED | self.period(age).wrapping_add(warmth + 1), Relaxed);
        }
        warmth < WARMTH_MAX
    }
}

/// The keys that reads have made warmer, for a follower to tell its leader. A key's hash picks its
/// cell, so readers share no counter, and one now and then takes another's place.
pub(crate) struct Hits([AtomicU32; REPORTED_MAX]);

impl Default for Hits {
    fn default() -> Self {
        Self([const { AtomicU32::new(0) }; REPORTED_MAX])
    }
}

impl Hits {
    pub(crate) fn add(&self, table: &Table, key: &[u8]) {
        self.add_place(place_of(key, table.seed()));
    }

    /// Takes one that [`Hits::take`] gave, of a table with the same seed.
    pub(crate) fn add_place(&self, place: u32) {
        self.0[place as usize % REPORTED_MAX].store(place, Relaxed);
    }

    pub(crate) fn take(&self) -> Vec<u32> {
        let full = self.0.iter().filter(|cell| cell.load(Relaxed) != 0);
        full.map(|cell| cell.swap(0, Relaxed)).collect()
    }
}

/// Goes round a table in the order of its hashes, which is as good as drawing keys at random.
#[derive(Default)]
pub(crate) struct Hand {
    hash: u64,
    /// How far it has come while cold keys were scarce, and has not yet counted. A turn is a
    /// period.
    cooling: u128,
}

impl Table {
    /// Takes the [`Hits`] of a table that has the same seed.
    pub(crate) fn warm(&self, places: &[u32], age: Age) {
        for places in places.chunks(32).take(REPORTED_MAX / 32) {
            let items = || places.iter().flat_map(|&place| self.trie.items_at(place));
            items().for_each(|item| item.prefetch(1));
            items().for_each(|item| _ = item.warm(age));
        }
    }

    /// Chooses items that take about `bytes`, or about `items_max` of them, and says how much the
    /// table should age.
    pub(crate) fn choose_victims(
        &self,
        (hand, age): (&mut Hand, Age),
        (mut bytes, items_max): (u64, usize),
    ) -> (Vec<&Item>, Age) {
        let (mut victims, mut sample, mut left) = (Vec::new(), Vec::new(), self.keys as usize);
        while bytes > 0 && victims.len() < items_max && left > 0 {
            let mut distance = 0;
            while sample.len() < SAMPLE_ITEMS.min(left) {
                let (items, last) = self.trie.leaf_at(hand.hash);
                sample.extend(items.inspect(|item| item.prefetch(1)).map(|item| ((0, 0), item)));
                distance += u128::from(last - hand.hash) + 1;
                hand.hash = last.wrapping_add(1);
            }
            left = left.saturating_sub(sample.len());
            // Versions rise, so among equals the one that was stored first goes first.
            sample.iter_mut().for_each(|(rank, it)| *rank = (it.warmth(age), it.header().cas));
            sample.sort_unstable_by_key(|&(rank, _)| rank);
            let cold = sample.partition_point(|&((warmth, _), _)| warmth == 0);
            if cold * COLD_RATIO < sample.len() {
                hand.cooling += distance;
            }
            for (_, item) in sample.drain(..).take((cold / 2).max(1)) {
                victims.extend((bytes > 0).then_some(item));
                bytes = bytes.saturating_sub(item.memory_bytes());
            }
        }
        let step = 1 << (u64::BITS - u8::BITS);
        let aged = (hand.cooling / step) as Age;
        hand.cooling %= step;
        (victims, aged)
    }
}
