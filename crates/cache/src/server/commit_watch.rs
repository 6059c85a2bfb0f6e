//! Notices a shard whose log has entries that do not get committed.
//!
//! Its replicas may still hear each other and answer reads, so nothing else shows that it takes no
//! writes. This is left out of the reports that stewards act on, since the fault is mostly another
//! server's or the network's, and moving replicas off this server would not mend it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_store::{Status, Time};

/// Longer than an election, and than the second after which a slow log counts as blocked.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// One replica's. The engine writes it, and any thread reads it.
#[derive(Default)]
pub(super) struct CommitWatch {
    applied: AtomicU64,
    /// Zero while no entry waits.
    stalled_at_ns: AtomicU64,
}

impl CommitWatch {
    pub(super) fn note(&self, status: &Status, now: Time) {
        let has_advanced = self.applied.swap(status.applied, Relaxed) != status.applied;
        if status.last_index <= status.applied {
            self.stalled_at_ns.store(0, Relaxed);
        } else if has_advanced || self.stalled_at_ns.load(Relaxed) == 0 {
            self.stalled_at_ns.store((now + STALLED_AFTER).as_nanos() as u64, Relaxed);
        }
    }

    pub(super) fn is_stalled(&self) -> bool {
        (1..=oncue::now().as_nanos()).contains(&self.stalled_at_ns.load(Relaxed))
    }
}
