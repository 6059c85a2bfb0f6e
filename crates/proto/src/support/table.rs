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
        self.get_own(key).unwrap_or(&self.values[key as usize % SLOTS])
    }

    /// The key's value, unless it would have to share one.
    pub(crate) fn get_own(&self, key: u32) -> Option<&T> {
        // Zero marks a free slot.
        let key = key.max(1);
        let is_ours = |&slot: &usize| match self.keys[slot].load(Relaxed) {
            0 => self.keys[slot].compare_exchange(0, key, Relaxed, Relaxed).is_ok(),
            other => other == key,
        };
        Self::slots(key).find(is_ours).map(|slot| &self.values[slot])
    }

    /// The key's value, if it has been given one.
    pub(crate) fn find(&self, key: u32) -> Option<&T> {
        let keys = Self::slots(key.max(1)).map(|slot| (slot, self.keys[slot].load(Relaxed)));
        let (slot, _) = keys.take_while(|it| it.1 != 0).find(|it| it.1 == key.max(1))?;
        Some(&self.values[slot])
    }

    /// Starts to fetch the place where the key most likely is.
    pub(crate) fn prefetch(&self, key: u32) {
        oncue_sync::prefetch(&self.keys[key as usize % SLOTS]);
        oncue_sync::prefetch(&self.values[key as usize % SLOTS]);
    }

    fn slots(key: u32) -> impl Iterator<Item = usize> {
        (key as usize % SLOTS..SLOTS).chain(0..key as usize % SLOTS)
    }
}
