//! How many keys of large `get`s are being read at once, by all the connections together.
//!
//! Servers refuse what cannot start within a millisecond, and one refused key fails its whole
//! `get`. A few large ones at once would each lose some keys, and all fail. So they wait here, in
//! order, which costs the servers nothing.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A `get` of so few keys is no burst, and should not wait behind those that are.
const UNGATED_KEYS_MAX: usize = 16;

/// A fair queue, with one place for each key that may be in flight.
pub(crate) struct Gate {
    places: Arc<Semaphore>,
    keys_max: usize,
}

impl Gate {
    pub(crate) fn new(keys_max: usize) -> Self {
        Self { places: Arc::new(Semaphore::new(keys_max)), keys_max }
    }

    /// A `get` that is larger than the gate goes through alone.
    fn places_for(&self, keys: usize) -> u32 {
        if keys <= UNGATED_KEYS_MAX { 0 } else { keys.min(self.keys_max) as u32 }
    }

    pub(crate) fn try_enter(&self, keys: usize) -> Option<Pass> {
        let places = Arc::clone(&self.places).try_acquire_many_owned(self.places_for(keys));
        places.ok().map(|places| Pass::new(places, keys))
    }

    pub(crate) async fn enter_by(&self, keys: usize, deadline: Instant) -> Option<Pass> {
        let places = Arc::clone(&self.places).acquire_many_owned(self.places_for(keys));
        let places = tokio::time::timeout_at(deadline.into(), places).await.ok()?;
        places.ok().map(|places| Pass::new(places, keys))
    }
}

/// A `get`'s places in the gate.
pub(crate) struct Pass(Mutex<Held>);

struct Held {
    places: OwnedSemaphorePermit,
    keys_unread: usize,
}

impl Pass {
    fn new(places: OwnedSemaphorePermit, keys_unread: usize) -> Self {
        Self(Mutex::new(Held { places, keys_unread }))
    }

    /// Places come back key by key, so that a shard that is slow holds only its own.
    pub(crate) fn note_read(&self) {
        let Held { places, keys_unread } = &mut *self.0.lock();
        *keys_unread = keys_unread.saturating_sub(1);
        if places.num_permits() > *keys_unread {
            drop(places.split(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_gets_take_turns_and_small_ones_never_wait() {
        let gate = Gate::new(100);
        let first = gate.try_enter(150).unwrap();
        assert!(gate.try_enter(UNGATED_KEYS_MAX).is_some());
        (0..89).for_each(|_| first.note_read());
        assert!(gate.try_enter(40).is_none());
        first.note_read();
        assert!(gate.try_enter(40).is_some());
        drop(first);
        assert!(gate.try_enter(100).is_some());
    }
}
