//! Gives memory back to the allocator when the sizes of values change.
//!
//! An allocator keeps each size on pages of its own, and one item that lives on keeps its page from
//! every other size. So a table counts the *holes* that its items leave, until others of their size
//! fill them. Once those are many, it copies the items that lie between them, which then lie close
//! together. Readers cannot tell, so replicas need not agree. See `journal/memory.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::{Item, Table};

/// A larger item has pages to itself.
const SIZE_BITS: u32 = 19;
/// Four for each doubling, as in mimalloc and jemalloc.
const CLASSES: usize = 4 * SIZE_BITS as usize;
/// A pass begins once the holes are this part of the table, and this large.
const HOLES_RATIO: u64 = 4;
const HOLE_BYTES_MIN: u64 = 256 << 10;
/// One step stops after this much, so that it takes about as long as a request may.
const STEP_BYTES: u64 = 256 << 10;
const WRITES_A_LEAF: usize = 4;

/// By class. A table's clones share them, so that a view costs no copy. Only one thread writes.
pub(super) struct Holes([AtomicU64; CLASSES]);

impl Default for Holes {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; CLASSES])
    }
}

/// A walk through the table that copies the items of some classes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Compaction {
    /// A bit for each, and none between passes.
    classes: u128,
    hash: u64,
    /// Of the items in the leaf at `hash`.
    copied: usize,
}

fn class_of(item: &Item) -> Option<usize> {
    let last = item.allocated_bytes() - 1;
    let bits = last.ilog2();
    (bits < SIZE_BITS).then(|| 4 * bits as usize + (last >> (bits - 2)) % 4)
}

impl Table {
    /// Puts `new` under `key`, or removes the key, and returns what was there.
    pub(super) fn set(&mut self, key: &[u8], new: Option<&Item>) -> Option<Item> {
        let old = self.trie.set(key, new.cloned());
        self.keys = self.keys + u64::from(new.is_some()) - u64::from(old.is_some());
        old.iter().for_each(|old| self.count_hole(old, u64::saturating_add));
        new.iter().for_each(|new| self.count_hole(new, u64::saturating_sub));
        old
    }

    fn count_hole(&mut self, item: &Item, change: fn(u64, u64) -> u64) {
        let Some(holes) = class_of(item).map(|class| &self.holes.0[class]) else { return };
        let before = holes.load(Relaxed);
        let after = change(before, item.memory_bytes());
        holes.store(after, Relaxed);
        self.hole_bytes = (self.hole_bytes + after).saturating_sub(before);
    }

    /// Does the part of a pass that so many `writes` pay for, if one is due.
    pub(crate) fn compact(&mut self, pass: &mut Compaction, writes: usize) {
        let allowed_bytes = HOLE_BYTES_MIN.max(self.memory_bytes() / HOLES_RATIO);
        if pass.classes == 0 && self.hole_bytes > allowed_bytes {
            let least_bytes = std::mem::take(&mut self.hole_bytes) / CLASSES as u64;
            for (class, holes) in self.holes.0.iter().enumerate() {
                pass.classes |= u128::from(holes.swap(0, Relaxed) >= least_bytes) << class;
            }
        }
        let mut bytes = 0;
        for _ in 0..writes.div_ceil(WRITES_A_LEAF) {
            let Compaction { classes: classes @ 1.., hash, copied } = *pass else { return };
            let (items, last_hash) = self.trie.leaf_at(hash);
            let is_due = |it: &&Item| class_of(it).is_some_and(|class| classes >> class & 1 == 1);
            for item in Vec::from_iter(items.filter(is_due).skip(copied).cloned()) {
                if bytes >= STEP_BYTES {
                    return;
                }
                let copy = item.with_header(item.header());
                copy.note().store(item.note().load(Relaxed), Relaxed);
                self.trie.set(item.key(), Some(copy));
                (bytes, pass.copied) = (bytes + item.memory_bytes(), pass.copied + 1);
            }
            let next = last_hash.checked_add(1).map(|hash| Compaction { classes, hash, copied: 0 });
            *pass = next.unwrap_or_default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ItemRef;

    fn write(table: &mut Table, pass: &mut Compaction, key: u32, bytes: usize) {
        let value = ItemRef { value: &vec![key as u8; bytes], flags: key, cas: key.into() };
        table.write(&Item::new(&key.to_le_bytes(), value, 1 + u64::from(key)), 0);
        table.compact(pass, 1);
    }

    #[test]
    fn items_are_copied_unchanged_once_the_others_of_their_size_have_gone_and_not_before() {
        let (mut table, mut pass) = (Table::new(1), Compaction::default());
        (0..20_000).for_each(|key| write(&mut table, &mut pass, key % 10_000, 1_000));
        let before = table.clone();
        for (bytes, are_copied) in [(1_000, false), (2_000, true)] {
            let others = (0..10_000).filter(|key| key % 20 != 0);
            others.for_each(|key| write(&mut table, &mut pass, key, bytes));
            for key in (0..10_000u32).step_by(20).map(u32::to_le_bytes) {
                let [old, new] = [&before, &table].map(|it| it.get(&key, 0).unwrap());
                let [was, is] = [old, new]
                    .map(|it| (it.as_ref(), it.header().expires_ms, it.note().load(Relaxed)));
                assert_eq!(was, is);
                assert_eq!(old.body().as_ptr() != new.body().as_ptr(), are_copied);
            }
            assert_eq!(table.keys(), 10_000);
            assert_eq!(
                table.memory_bytes(),
                table.items().map(|it| it.memory_bytes()).sum::<u64>()
            );
        }
    }
}
