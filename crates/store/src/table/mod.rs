//! The keys of one shard.

mod block;
mod fingerprint;
mod holes;
mod item;
mod trie;
mod usage;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub(crate) use fingerprint::Fingerprint;
use holes::Sizes;
pub(crate) use holes::{Holes, Pass, STEP_BYTES};
pub(crate) use item::{Header, Item, NEVER_MS};
pub use item::{ItemRef, KEY_OVERHEAD_BYTES_MAX, key_overhead_bytes};
use trie::Trie;
pub(crate) use trie::{Items, Part};
pub(crate) use usage::{Age, Hand, Hits};

use crate::{InvalidWrite, VALUE_BYTES_MAX, check_key};

/// The version of every value that a shard had before its first write.
pub const FIRST_CAS: u64 = 1;

/// The keys of one shard. A clone is cheap, and later changes do not reach it.
#[derive(Clone)]
pub struct Table {
    trie: Trie,
    keys: u64,
    /// Shared by all that were cloned from one new table.
    origin: Arc<()>,
    sizes: Arc<Sizes>,
    /// Of all the items that were ever put in.
    written_bytes: u64,
    /// The same, when that was last taken.
    taken_bytes: u64,
    /// How many items it has copied to close holes.
    copies: u64,
}

/// How a table stood when a clone of it was taken. It holds none of the items.
pub(crate) struct Mark {
    origin: Arc<()>,
    pub(crate) size_bytes: u64,
    written_bytes: u64,
}

impl Table {
    /// An empty one. `seed` should be random, so that clients cannot choose keys that collide.
    /// Replicas need not agree on it.
    pub fn new(seed: u64) -> Self {
        let (keys, origin, sizes, written_bytes, taken_bytes, copies) = Default::default();
        Self { trie: Trie::new(seed), keys, origin, sizes, written_bytes, taken_bytes, copies }
    }

    /// What it was made with.
    pub fn seed(&self) -> u64 {
        self.trie.seed()
    }

    /// Adds a key for a shard to begin with. It has no flags and no expiry.
    pub fn insert(&mut self, key: &[u8], value: &[u8]) -> Result<(), InvalidWrite> {
        check_key(key)?;
        if value.len() > VALUE_BYTES_MAX {
            return Err(InvalidWrite::Value(value.len()));
        }
        self.put(&Item::new(key, ItemRef { value, flags: 0, cas: FIRST_CAS }, NEVER_MS));
        Ok(())
    }

    /// The item under `key`, unless it has expired by `time_ms`.
    #[inline]
    pub(crate) fn get(&self, key: &[u8], time_ms: u64) -> Option<&Item> {
        self.trie.get(key).filter(|item| item.header().expires_ms > time_ms)
    }

    /// The item that has this fingerprint, which was made for this table's seed.
    pub(crate) fn find(&self, fingerprint: Fingerprint) -> Option<&Item> {
        let mut candidates = self.trie.items_at(fingerprint.place);
        candidates.find(|item| Fingerprint::of(item, self.seed()) == fingerprint)
    }

    pub(crate) fn has_origin_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.origin, &other.origin)
    }

    /// Brings into the processor's cache what writing to these keys will touch.
    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        self.trie.prefetch(keys);
    }

    /// The same for reading this `part` of some items, each in its own table.
    pub(crate) fn prefetch_reads<'a>(keys: impl Iterator<Item = (&'a Self, &'a [u8])>, part: Part) {
        Trie::prefetch_reads(keys.map(|(table, key)| (&table.trie, key)), part);
    }

    pub(crate) fn put(&mut self, item: &Item) {
        self.set(item.key(), Some(item));
    }

    /// The same for a write. One that replaces a value counts as a use of its key.
    pub(crate) fn write(&mut self, item: &Item, age: Age) {
        self.written_bytes += item.memory_bytes();
        let Some(old) = self.set(item.key(), Some(item)) else { return };
        item.note().store(old.note().load(Relaxed), Relaxed);
        item.warm(age);
    }

    pub(crate) fn remove(&mut self, key: &[u8]) {
        self.set(key, None);
    }

    pub(crate) fn flush(&mut self) {
        *self = Self::new(self.seed());
    }

    /// The same, but for the items with a later version than `cas`. It looks at every item.
    pub(crate) fn flush_up_to(&mut self, cas: u64) {
        let spared = self.items().filter(|item| item.header().cas > cas);
        self.flush();
        spared.for_each(|item| self.put(&item));
    }

    /// Frees up to `items_max` expired items. Readers cannot tell which, so replicas need not
    /// agree.
    pub(crate) fn sweep(&mut self, time_ms: u64, items_max: usize) {
        for _ in 0..items_max {
            let Some(item) = self.trie.find_expired(time_ms).cloned() else { return };
            self.remove(item.key());
        }
    }

    pub(crate) fn earliest_expiry_ms(&self) -> u64 {
        self.trie.earliest_expiry_ms()
    }

    pub(crate) fn items(&self) -> Items {
        self.trie.items()
    }

    /// The few items whose hashes are near this one, and the last hash that they stand for.
    pub(crate) fn leaf_at(&self, hash: u64) -> (impl Iterator<Item = &Item>, u64) {
        self.trie.leaf_at(hash)
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.trie.memory_bytes()
    }

    pub(crate) fn mark(&self) -> Mark {
        let (origin, written_bytes) = (Arc::clone(&self.origin), self.written_bytes);
        Mark { origin, size_bytes: self.memory_bytes(), written_bytes }
    }

    /// At most how much of what it had at `mark` is gone, and so takes memory for the clone alone.
    pub(crate) fn bytes_gone_since(&self, mark: &Mark) -> u64 {
        if !Arc::ptr_eq(&self.origin, &mark.origin) {
            return mark.size_bytes;
        }
        let added_bytes = self.written_bytes.saturating_sub(mark.written_bytes);
        (mark.size_bytes + added_bytes).saturating_sub(self.memory_bytes()).min(mark.size_bytes)
    }

    pub(crate) fn take_written_bytes(&mut self) -> u64 {
        self.written_bytes - std::mem::replace(&mut self.taken_bytes, self.written_bytes)
    }

    pub(crate) fn copies(&self) -> u64 {
        self.copies
    }

    pub(crate) fn keys(&self) -> u64 {
        self.keys
    }
}
