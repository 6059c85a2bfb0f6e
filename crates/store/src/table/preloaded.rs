//! The keys that a shard starts with. They never change, so a flat table will do.

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Item;

pub(super) struct Preloaded {
    pub(super) seed: u64,
    items: HashTable<Item>,
    memory_bytes: u64,
}

impl Preloaded {
    pub(super) fn new(seed: u64) -> Self {
        Self { seed, items: HashTable::new(), memory_bytes: 0 }
    }

    pub(super) fn put(&mut self, item: Item) {
        let hash = |item: &Item| xxh3_64_with_seed(item.key(), self.seed);
        self.memory_bytes += item.memory_bytes();
        if let Ok(old) = self.items.find_entry(hash(&item), |old| old.key() == item.key()) {
            self.memory_bytes -= old.remove().0.memory_bytes();
        }
        self.items.insert_unique(hash(&item), item, hash);
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<&Item> {
        self.items.find(xxh3_64_with_seed(key, self.seed), |item| item.key() == key)
    }

    pub(super) fn keys(&self) -> u64 {
        self.items.len() as u64
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }
}
