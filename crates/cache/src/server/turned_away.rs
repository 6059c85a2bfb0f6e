//! How much each of a server's bounds has turned away.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// In the order of `NAMES`.
#[derive(Clone, Copy)]
pub(super) enum Bound {
    /// Writes and frames that found the engine's inbox full.
    Inbox,
    /// Large writes whose other part had been pushed out, or never came.
    Staged,
    /// Attempts that a replica could not take now, as with too many waiting or too many clients.
    Waiting,
    /// Attempts that found the memory or the disk full.
    Room,
    /// Envelopes for another server that found its queue full, or that waited until it was given
    /// up.
    Link,
    /// Old views that the engine had to free itself.
    Retired,
    /// Attempts that could not have been saved before their deadline.
    Late,
    /// Attempts for which a lasting overload left no room in a round.
    Shed,
    /// Attempts that had waited for the engine for longer than any request may wait for a core.
    Engine,
}

const NAMES: [&str; 9] =
    ["inbox", "staged", "waiting", "room", "link", "retired", "late", "shed", "engine"];

#[derive(Default)]
pub(super) struct TurnedAway([AtomicU64; NAMES.len()]);

impl TurnedAway {
    pub(super) fn add(&self, bound: Bound, count: u64) {
        if count > 0 {
            crate::tr::ev(crate::tr::name(format!("T{}", NAMES[bound as usize])), 0, 0, 0);
            self.0[bound as usize].fetch_add(count, Relaxed);
        }
    }

    pub(super) fn count(&self, bound: Bound) -> u64 {
        self.0[bound as usize].load(Relaxed)
    }

    pub(super) fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        NAMES.into_iter().zip(self.0.iter().map(|count| count.load(Relaxed)))
    }
}
