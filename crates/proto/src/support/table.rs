//! A tiny map that lanes share without a lock.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// Holds estimates, by a hash. Keys beyond `SLOTS` share a slot, which only blurs the estimates.
pub(crate) struct Table<T, const SLOTS: usize> {
    keys: [AtomicU32; SLOTS],
    values: [T; SLOTS],
}

impl<T: Default, const SLOTS: usize> Default for Table<T, SLOTS> {
    fn default() -> Self {
        let keys = std::array::from_fn(|_| AtomicU32::new(0));
        Self { keys, values: std::array::from_fn(|_| T::default()) }
    }
}

impl<T, const SLOTS: usize> Table<T, SLOTS> {
    pub(crate) fn get(&self, key: u32) -> &T {
        // Zero marks a free slot.
        let key = key.max(1);
        let home = key as usize % SLOTS;
        let is_ours = |&slot: &usize| match self.keys[slot].load(Relaxed) {
            0 => self.keys[slot].compare_exchange(0, key, Relaxed, Relaxed).is_ok(),
            other => other == key,
        };
        &self.values[(home..SLOTS).chain(0..home).find(is_ours).unwrap_or(home)]
    }
}
