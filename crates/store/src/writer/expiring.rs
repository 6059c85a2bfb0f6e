//! Which waiting writes must not have their wait taken from their time to live.
//!
//! A late value normally expires when its caller meant. But a later write to its key, such as a
//! touch, may have been sent while it lived, and must then find it. Such a value keeps enough of
//! its time that the two end as they would if both had been sent when they are saved. A date
//! would be the same even then, so that is put off only for a write that gives another expiry.
//!
//! Likewise a later flush may have been sent in time to replace a delayed one, which must then
//! erase nothing.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::backlog::is_flush;
use crate::{Time, Write};

/// Set once a later write relies on the value of the write that holds this, or replaces
/// its flush.
#[derive(Debug)]
pub(super) struct Reliance(Arc<Watched>);

impl Reliance {
    pub(super) fn is_set(&self) -> bool {
        self.0.is_relied_on.load(Relaxed)
    }
}

/// By the hash of its key, the latest patient write that gives a time to live.
#[derive(Debug, Default)]
pub(super) struct Expiring(FxHashMap<u64, Weak<Watched>>);

#[derive(Debug)]
struct Watched {
    expires_at: Time,
    is_date: bool,
    is_relied_on: AtomicBool,
    /// The write whose value the key may still have after this one, as it does after an add.
    earlier: Weak<Watched>,
}

impl Expiring {
    /// Takes a write that was sent no earlier than `sent_at`.
    pub(super) fn note_follower(&mut self, write: &Write, sent_at: Time, is_patient: bool) {
        // A write that is not patient may well be refused, and then replaces nothing.
        let matters = |earlier: &Watched| match earlier.is_date {
            _ if is_flush(write) => is_patient,
            true => is_patient && write.replaces_expiry(),
            false => write.outlasts_old_value(),
        };
        if !self.0.is_empty()
            && let Some(latest) = self.0.get_mut(&hash_of(write))
        {
            while let Some(watched) = latest.upgrade().filter(|it| matters(it)) {
                watched.is_relied_on.store(sent_at < watched.expires_at, Relaxed);
                *latest = watched.earlier.clone();
            }
        }
    }

    /// Takes a write that has an expiry or a delay. At most `open_max` writes have not ended.
    pub(super) fn watch(
        &mut self,
        write: &Write,
        (expires_at, is_date): (Time, bool),
        open_max: usize,
    ) -> Reliance {
        if self.0.len() > 2 * open_max {
            self.0.retain(|_, watched| watched.strong_count() > 0);
            self.0.shrink_to(2 * open_max);
        }
        let latest = self.0.entry(hash_of(write)).or_default();
        let earlier = if write.outlasts_old_value() { latest.clone() } else { Weak::new() };
        let watched =
            Arc::new(Watched { expires_at, is_date, is_relied_on: false.into(), earlier });
        *latest = Arc::downgrade(&watched);
        Reliance(watched)
    }
}

/// Flushes go by the empty key, which no value has.
fn hash_of(write: &Write) -> u64 {
    xxh3_64(if is_flush(write) { &[] } else { &write.key })
}
