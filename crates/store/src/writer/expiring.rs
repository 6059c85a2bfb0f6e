//! Which waiting writes must not have their wait taken from their time to live.
//!
//! A late value normally expires when its caller meant. But a later write to its key, such as a
//! touch, may have been sent while it lived, and must then find it. Such a value gets all its time,
//! so that the two end as they would if both had been sent when they are saved.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Time, Write};

/// Set once a later write relies on the value of the write that holds this.
#[derive(Debug)]
pub(super) struct Reliance(Arc<AtomicBool>);

impl Reliance {
    pub(super) fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// By the hash of its key, the latest patient write that gives a time to live, and when that ends.
#[derive(Debug, Default)]
pub(super) struct Expiring(FxHashMap<u64, (Time, Weak<AtomicBool>)>);

impl Expiring {
    /// Takes a write that was sent no earlier than `sent_at`.
    pub(super) fn note_follower(&mut self, write: &Write, sent_at: Time) {
        if !self.0.is_empty()
            && write.depends_on_old_value()
            && let Some((expires_at, reliance)) = self.0.remove(&xxh3_64(&write.key))
            && let Some(reliance) = reliance.upgrade()
        {
            reliance.store(sent_at < expires_at, Relaxed);
        }
    }

    /// Takes a write that gives `key` an expiry. At most `open_max` writes have not ended.
    pub(super) fn watch(&mut self, key: &[u8], expires_at: Time, open_max: usize) -> Reliance {
        if self.0.len() > 2 * open_max {
            self.0.retain(|_, (_, reliance)| reliance.strong_count() > 0);
            self.0.shrink_to(2 * open_max);
        }
        let reliance = Arc::default();
        self.0.insert(xxh3_64(key), (expires_at, Arc::downgrade(&reliance)));
        Reliance(reliance)
    }
}
