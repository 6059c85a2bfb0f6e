//! Gives memory back to the allocator when the sizes of values change.
//!
//! An allocator keeps each size on pages of its own, and one item that lives on keeps its page from
//! every other size. So the *holes* that items leave are counted, until others of their size fill
//! them. Once those are many, the items that lie between them are copied, and then lie close
//! together. Tables share pages, so the holes of one are the concern of all. Readers cannot tell,
//! so replicas need not agree. See `journal/memory.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{Item, Table};

/// A larger item has pages to itself.
const SIZE_BITS: u32 = 19;
/// Four for each doubling, as in mimalloc and jemalloc.
const CLASSES: usize = 4 * SIZE_BITS as usize;
/// A pass begins once the holes are this part of the items, and this large.
const HOLES_RATIO: u64 = 4;
const HOLE_BYTES_MIN: u64 = 4 << 20;
/// A step copies about this much, and looks at about so many items, which takes no longer than a
/// request may.
pub(crate) const STEP_BYTES: u64 = 256 << 10;
const STEP_ITEMS: usize = 256;

/// The bytes of some items, by class.
#[derive(Clone)]
pub(crate) struct Sizes([u64; CLASSES]);

impl Default for Sizes {
    fn default() -> Self {
        Self([0; CLASSES])
    }
}

/// The holes that the items of some tables have left.
#[derive(Default)]
pub(crate) struct Holes {
    /// The most that each class has had since it was last copied.
    peaks: Sizes,
    sizes: Sizes,
}

/// A walk through a table that copies the items of some classes.
#[derive(Clone, Copy)]
pub(crate) struct Pass {
    /// A bit for each.
    classes: u128,
    hash: u64,
    /// Of the items in the leaf at `hash`.
    copied: usize,
}

impl Pass {
    pub(crate) fn rewind(&mut self) {
        (self.hash, self.copied) = (0, 0);
    }
}

impl Holes {
    /// Call it each time that a small part of the tables has changed.
    pub(crate) fn count<'a>(&mut self, tables: impl Iterator<Item = &'a Table>) {
        self.sizes = Sizes::default();
        for table in tables {
            self.sizes.0.iter_mut().zip(&table.sizes.0).for_each(|(sum, bytes)| *sum += bytes);
        }
        self.peaks.0.iter_mut().zip(self.sizes.0).for_each(|(peak, now)| *peak = now.max(*peak));
    }

    /// A pass for each of those tables, if they have too many holes for their `memory_bytes`.
    pub(crate) fn begin_pass(&mut self, memory_bytes: u64) -> Option<Pass> {
        let holes: [u64; CLASSES] = std::array::from_fn(|it| self.peaks.0[it] - self.sizes.0[it]);
        let hole_bytes: u64 = holes.iter().sum();
        if hole_bytes <= HOLE_BYTES_MIN.max(memory_bytes / HOLES_RATIO) {
            return None;
        }
        let mut classes = 0;
        for class in (0..CLASSES).filter(|&it| holes[it] >= hole_bytes / CLASSES as u64) {
            self.peaks.0[class] = self.sizes.0[class];
            classes |= 1 << class;
        }
        Some(Pass { classes, hash: 0, copied: 0 })
    }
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
        new.iter().for_each(|new| self.count_size(new, u64::saturating_add));
        old.iter().for_each(|old| self.count_size(old, u64::saturating_sub));
        old
    }

    fn count_size(&mut self, item: &Item, change: fn(u64, u64) -> u64) {
        let Some(class) = class_of(item) else { return };
        let bytes = &mut Arc::make_mut(&mut self.sizes).0[class];
        *bytes = change(*bytes, item.memory_bytes());
    }

    /// Takes one step. Returns whether that was the last, after which `pass` is fit for another
    /// table.
    pub(crate) fn compact(&mut self, pass: &mut Pass) -> bool {
        let (mut bytes, mut seen) = (0, 0);
        while seen < STEP_ITEMS {
            let Pass { classes, hash, copied } = *pass;
            let (items, last_hash) = self.trie.leaf_at(hash);
            let is_due = |it: &&Item| class_of(it).is_some_and(|class| classes >> class & 1 == 1);
            let due = items.inspect(|_| seen += 1).filter(is_due).skip(copied);
            for item in Vec::from_iter(due.cloned()) {
                if bytes >= STEP_BYTES {
                    return false;
                }
                let copy = item.with_header(item.header());
                copy.note().store(item.note().load(Relaxed), Relaxed);
                self.trie.set(item.key(), Some(copy));
                (bytes, pass.copied) = (bytes + item.memory_bytes(), pass.copied + 1);
                self.copies += 1;
            }
            *pass = Pass { classes, hash: last_hash.wrapping_add(1), copied: 0 };
            if last_hash == u64::MAX {
                return true;
            }
            seen += 1;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ItemRef;

    fn write(table: &mut Table, holes: &mut Holes, key: u32, bytes: usize) {
        let value = ItemRef { value: &vec![key as u8; bytes], flags: key, cas: key.into() };
        table.write(&Item::new(&key.to_le_bytes(), value, 1 + u64::from(key)), 0);
        holes.count([&*table].into_iter());
        if let Some(mut pass) = holes.begin_pass(table.memory_bytes()) {
            while !table.compact(&mut pass) {}
        }
    }

    #[test]
    fn items_are_copied_unchanged_once_the_others_of_their_size_have_gone_and_not_before() {
        let (mut table, mut holes) = (Table::new(1), Holes::default());
        (0..20_000).for_each(|key| write(&mut table, &mut holes, key % 10_000, 1_000));
        let before = table.clone();
        for (bytes, are_copied) in [(1_000, false), (2_000, true)] {
            let others = (0..10_000).filter(|key| key % 20 != 0);
            others.for_each(|key| write(&mut table, &mut holes, key, bytes));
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
