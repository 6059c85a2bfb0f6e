//! The queue for a host's outgoing link, reckoned from what the host sends.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_sync::atomic::AtomicU64;

use crossbeam_utils::CachePadded;

use crate::Time;
use crate::support::Dated;
use crate::tuning::{LEASE_MARGIN, UPLINK_LEAD};

/// A lane books small sends in lumps of this much, to spare them a write that all cores share.
const UNBOOKED_BYTES_MAX: usize = 8 << 10;

/// A host's outgoing link. No receiver can pace it, since each sees only its own part.
#[derive(Default)]
pub(crate) struct Uplink {
    /// When the link will have carried all that the kernel has been given.
    drained_at_ns: CachePadded<AtomicU64>,
    /// `drained_at_ns`, as of the last time that it was beyond the lead. So while all is well,
    /// every core has the answer cached.
    noticed_ns: CachePadded<AtomicU64>,
    backlog_until_ns: AtomicU64,
    /// The most that a message's age has lately added to the queue, in seconds, and whose it was.
    aging: CachePadded<(Dated, AtomicU64)>,
}

impl Uplink {
    /// Says that the kernel has been given `time` more to send.
    pub(crate) fn note_sent(&self, now: Time, time: Duration) {
        let end = super::book(&self.drained_at_ns, now, time);
        if end - now > UPLINK_LEAD {
            self.noticed_ns.fetch_max(end.as_nanos(), Relaxed);
        }
    }

    /// Says that the kernel's queue is long, whatever we had reckoned.
    pub(crate) fn note_backlog(&self, now: Time) {
        self.backlog_until_ns.store((now + LEASE_MARGIN).as_nanos(), Relaxed);
    }

    /// Says that a message of `service` has joined a queue that only its age allowed it to.
    pub(super) fn note_aging(&self, now: Time, service: Option<u32>, aging: Duration) {
        if aging > self.recent_aging(now) {
            self.aging.0.set(now, aging.as_secs_f32());
            self.aging.1.store(service.map_or(u64::MAX, u64::from), Relaxed);
        }
    }

    /// How much of the queue is there because the messages of another service have grown old.
    pub(super) fn aging_of_others(&self, now: Time, service: Option<u32>) -> Duration {
        let is_own = self.aging.1.load(Relaxed) == service.map_or(u64::MAX, u64::from);
        if is_own { Duration::ZERO } else { self.recent_aging(now) }
    }

    fn recent_aging(&self, now: Time) -> Duration {
        let (seconds, age) = self.aging.0.get(now);
        if age < LEASE_MARGIN { Duration::from_secs_f32(seconds) } else { Duration::ZERO }
    }

    /// The wait to tell callers of. A backlog holds no response back, since that would turn one
    /// packet into two, and packets may be what the link is short of.
    pub(crate) fn wait_to_report(&self, now: Time) -> Duration {
        let has_backlog = now.as_nanos() < self.backlog_until_ns.load(Relaxed);
        self.wait(now).max(if has_backlog { LEASE_MARGIN } else { Duration::ZERO })
    }

    /// How long the kernel's queue is, by our own reckoning.
    pub(crate) fn wait(&self, now: Time) -> Duration {
        Time::from_nanos(self.noticed_ns.load(Relaxed)) - now
    }
}

/// The bytes that one lane has put on a link, or taken off it, and not yet booked.
#[derive(Default)]
pub(crate) struct Unbooked(usize);

impl Unbooked {
    /// Returns a lump to book, when there is one.
    pub(crate) fn add(&mut self, bytes: usize) -> Option<u32> {
        self.0 += bytes;
        (self.0 >= UNBOOKED_BYTES_MAX).then(|| std::mem::take(&mut self.0) as u32)
    }
}
