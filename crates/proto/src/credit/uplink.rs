//! The queue for a host's outgoing link, reckoned from what the host sends.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;

use crate::Time;

/// A lane books small sends in lumps of this much, to spare them a write that all cores share.
const UNBOOKED_BYTES_MAX: usize = 8 << 10;

/// The queue that keeps the link busy until some core looks again. A shorter one is not published,
/// so that while all is well every core has the answer cached.
pub(crate) const UPLINK_LEAD: Duration = Duration::from_micros(40);

/// How long a backlog in the kernel is believed for, and the wait that it counts as.
const BACKLOG_WAIT: Duration = Duration::from_micros(600);

/// Large responses that must wait are a crowd while they ask for over one part in this many.
const CROWD_AT_ONE_IN: u32 = 3;

/// How far ahead of that they must be to count as a crowd, and the most that is remembered.
const CROWD_LEAD: Duration = Duration::from_micros(300);
const CROWD_LEAD_MAX: Duration = Duration::from_micros(500);

/// A crowd has passed once there has been no sign of it for the first of these. By the second,
/// none of its responses still waits.
const CROWD_PASSED: Range<Duration> = Duration::from_micros(300)..Duration::from_millis(5);

/// A host's outgoing link. No receiver can pace it, since each sees only its own part.
#[derive(Default)]
pub(crate) struct Uplink {
    /// When the link will have carried all that the kernel has been given.
    drained_at_ns: CachePadded<AtomicU64>,
    /// `drained_at_ns`, as of the last time that it was far off.
    noticed_ns: AtomicU64,
    backlog_until_ns: AtomicU64,
    crowd: CachePadded<Crowd>,
}

/// The large responses that have had to wait, on all lanes. One lane sees too few to judge by.
#[derive(Default)]
struct Crowd {
    /// When their part of the link would have carried them.
    carried_at_ns: AtomicU64,
    seen_at_ns: AtomicU64,
}

impl Uplink {
    /// Says that the kernel has been given `time` more to send.
    pub(crate) fn note_sent(&self, now: Time, time: Duration) {
        let end = book(&self.drained_at_ns, now, time) + time;
        if end - now > UPLINK_LEAD {
            self.noticed_ns.fetch_max(end.as_nanos(), Relaxed);
        }
    }

    /// Says that the kernel's queue is long, whatever we had reckoned.
    pub(crate) fn note_backlog(&self, now: Time) {
        self.backlog_until_ns.store((now + BACKLOG_WAIT).as_nanos(), Relaxed);
    }

    /// Says that a large response, which takes `time` on the link, has begun to wait.
    pub(crate) fn note_large_waiter(&self, now: Time, time: Duration) {
        // Racing updates lose a response, which is harmless.
        let from = now.max(Time::from_nanos(self.crowd.carried_at_ns.load(Relaxed)));
        let lead = CROWD_LEAD_MAX.min(from + CROWD_AT_ONE_IN * time - now);
        self.crowd.carried_at_ns.store((now + lead).as_nanos(), Relaxed);
        if lead > CROWD_LEAD {
            self.crowd.seen_at_ns.store(now.as_nanos(), Relaxed);
        }
    }

    /// Whether large responses crowded the link a moment ago, and have stopped coming.
    pub(crate) fn has_crowd_passed(&self, now: Time) -> bool {
        let seen_at_ns = self.crowd.seen_at_ns.load(Relaxed);
        seen_at_ns > 0 && CROWD_PASSED.contains(&(now - Time::from_nanos(seen_at_ns)))
    }

    /// The wait to tell callers of. A backlog holds no response back, since that would turn one
    /// packet into two, and packets may be what the link is short of.
    pub(crate) fn wait_to_report(&self, now: Time) -> Duration {
        let has_backlog = now.as_nanos() < self.backlog_until_ns.load(Relaxed);
        self.wait(now).max(if has_backlog { BACKLOG_WAIT } else { Duration::ZERO })
    }

    /// How long the kernel's queue is, by our own reckoning.
    pub(crate) fn wait(&self, now: Time) -> Duration {
        Time::from_nanos(self.noticed_ns.load(Relaxed)) - now
    }
}

/// Adds `time` to a clock that says when the link is next free. Returns when that time starts.
fn book(free_at_ns: &AtomicU64, now: Time, time: Duration) -> Time {
    let start = |at| now.max(Time::from_nanos(at));
    let extend = |at| Some((start(at) + time).as_nanos());
    let (Ok(before) | Err(before)) = free_at_ns.fetch_update(Relaxed, Relaxed, extend);
    start(before)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_has_passed_only_just_after_large_responses_stop_coming() {
        let at = |micros: u64| Time::ZERO + Duration::from_micros(1000 + micros);
        // For 4 ms, one response of 20 µs comes every `gap_us`.
        let has_passed = |gap_us| {
            let uplink = Uplink::default();
            for micros in (0..=4000).step_by(gap_us) {
                assert!(!uplink.has_crowd_passed(at(micros)));
                uplink.note_large_waiter(at(micros), Duration::from_micros(20));
            }
            [4200, 4400, 8000, 9100].map(|micros| uplink.has_crowd_passed(at(micros)))
        };
        assert_eq!(has_passed(40), [false, true, true, false]);
        assert_eq!(has_passed(100), [false; 4]);
    }
}
