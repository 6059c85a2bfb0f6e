//! The part of a server's link that its voters may use to feed copies.
//!
//! Each write is sent again for each copy, which can take several times what the write did. A copy
//! that falls behind only passes its reads on, so it waits rather than crowd out writes and reads.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::Means;
use crate::Time;

/// The share of this much idle time is saved up. It outlasts the usual time between two pulls.
const SAVED_MAX: Duration = Duration::from_millis(8);

/// What all of one server's voters may send to copies. Any thread may use it, and two that do so
/// at once may both spend the same bytes, which are then owed.
pub struct Ration {
    means: Means,
    /// By when all that was given would have been sent, at the share's pace.
    paid_at_ns: AtomicU64,
    /// From when fills have had less than half of the share.
    fill_due_at_ns: AtomicU64,
}

impl Ration {
    /// That of a server with these `means`.
    pub fn new(means: Means) -> Self {
        Self { means, paid_at_ns: AtomicU64::new(0), fill_due_at_ns: AtomicU64::new(0) }
    }

    fn saved(&self, now: Time) -> Duration {
        now.saturating_sub(Time::from_nanos(self.paid_at_ns.load(Relaxed))).min(SAVED_MAX)
    }

    /// What one answer to a pull may have, but for its last entry.
    pub(super) fn room_bytes(&self, now: Time) -> u64 {
        (self.saved(now).as_secs_f64() * self.means.copy_bytes_per_s()) as u64
    }

    /// Fills get what pulls leave, and at least half. One that crawls is swamped by the writes that
    /// come meanwhile, and begins again.
    pub(super) fn has_room_for_fill(&self, now: Time) -> bool {
        self.saved(now) > SAVED_MAX / 2 || self.fill_due_at() <= now
    }

    fn fill_due_at(&self) -> Time {
        Time::from_nanos(self.fill_due_at_ns.load(Relaxed))
    }

    pub(super) fn spend_on_fill(&self, bytes: u64, now: Time) {
        self.spend(bytes, now);
        let from = self.fill_due_at().clamp(now.saturating_sub(SAVED_MAX), now);
        let due_at = from + 2 * self.means.time_for(bytes);
        self.fill_due_at_ns.store(due_at.as_nanos() as u64, Relaxed);
    }

    pub(super) fn spend(&self, bytes: u64, now: Time) {
        let [earliest_ns, cost_ns] = [now.saturating_sub(SAVED_MAX), self.means.time_for(bytes)]
            .map(|it| it.as_nanos() as u64);
        if bytes > 0 {
            let pay = |paid_at_ns: u64| Some(paid_at_ns.max(earliest_ns) + cost_ns);
            _ = self.paid_at_ns.fetch_update(Relaxed, Relaxed, pay);
        }
    }
}
