//! The keys of one shard: what was preloaded, and the changes since.
//!
//! Every replica can rebuild the preloaded part by itself, so snapshots carry only the changes.

mod item;
mod preloaded;
mod trie;

use std::sync::Arc;

pub use item::ItemRef;
pub(crate) use item::{Header, Item, NEVER_MS};
use preloaded::Preloaded;
pub(crate) use trie::Items;
use trie::Trie;

use crate::{InvalidWrite, VALUE_BYTES_MAX, check_key};

/// The version of every preloaded value.
pub(crate) const PRELOADED_CAS: u64 = 1;

/// The keys of one shard. A clone is cheap, and later changes do not reach it.
#[derive(Clone)]
pub struct Table {
    preloaded: Arc<Preloaded>,
    changes: Trie,
    /// A flush has hidden everything that was preloaded.
    flushed: bool,
    keys: u64,
}

/// Makes the table that a shard starts with. Every replica must put in the same keys and values, at
/// every start.
pub struct TableBuilder(Preloaded);

impl TableBuilder {
    /// `seed` should be random, so that clients cannot choose keys that collide. Replicas need not
    /// agree on it.
    pub fn new(seed: u64) -> Self {
        Self(Preloaded::new(seed))
    }

    /// Preloads one key.
    pub fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), InvalidWrite> {
        check_key(key)?;
        if value.len() > VALUE_BYTES_MAX {
            return Err(InvalidWrite::Value(value.len()));
        }
        self.0.put(Item::new(key, ItemRef { value, flags: 0, cas: PRELOADED_CAS }, NEVER_MS));
        Ok(())
    }

    /// The table.
    pub fn build(self) -> Table {
        let (changes, keys) = (Trie::new(self.0.seed), self.0.keys());
        Table { preloaded: Arc::new(self.0), changes, flushed: false, keys }
    }
}

impl Table {
    /// The item under `key`, unless it has expired by `time_ms`.
    pub(crate) fn get(&self, key: &[u8], time_ms: u64) -> Option<&Item> {
        self.find(key).filter(|item| item.header().expires_ms > time_ms)
    }

    fn find(&self, key: &[u8]) -> Option<&Item> {
        self.changes
            .get(key)
            .or_else(|| self.find_preloaded(key))
            .filter(|item| !item.header().deleted)
    }

    fn find_preloaded(&self, key: &[u8]) -> Option<&Item> {
        if self.flushed { None } else { self.preloaded.get(key) }
    }

    /// Stores an item or a tombstone.
    pub(crate) fn put(&mut self, item: &Item) {
        self.keys += u64::from(!item.header().deleted);
        self.keys -= u64::from(self.find(item.key()).is_some());
        let needed = !item.header().deleted || self.find_preloaded(item.key()).is_some();
        self.changes.set(item.key(), needed.then(|| item.clone()));
    }

    pub(crate) fn remove(&mut self, key: &[u8]) {
        self.put(&Item::tombstone(key));
    }

    pub(crate) fn flush(&mut self) {
        self.changes.clear();
        self.flushed = true;
        self.keys = 0;
    }

    /// Frees up to `items_max` expired items. Readers cannot tell which, so replicas need not
    /// agree.
    pub(crate) fn sweep(&mut self, time_ms: u64, items_max: usize) {
        for _ in 0..items_max {
            let Some(item) = self.changes.find_expired(time_ms).cloned() else { return };
            self.remove(item.key());
        }
    }

    pub(crate) fn earliest_expiry_ms(&self) -> u64 {
        self.changes.earliest_expiry_ms()
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.flushed
    }

    pub(crate) fn changes(&self) -> Items {
        self.changes.items()
    }

    pub(crate) fn changed_bytes(&self) -> u64 {
        self.changes.memory_bytes()
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.preloaded.memory_bytes() + self.changes.memory_bytes()
    }

    pub(crate) fn keys(&self) -> u64 {
        self.keys
    }
}
