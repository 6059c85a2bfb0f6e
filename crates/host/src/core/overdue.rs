//! Ends the calls that their lane should have ended, and has not, since a core has stalled.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_proto::Time;

use super::Core;

/// A lane knows more of how a call has ended, so it has this many looks after the deadline to tell.
/// They are counted, and not timed, since a stall of the whole host gives the lane no chance.
const SLACK_LOOKS: usize = 3;
const LOOK_GAP_MIN: Duration = Duration::from_millis(1);
/// A call that starts after one look is seldom overdue before the next.
const LOOK_GAP_MAX: Duration = Duration::from_millis(5);

/// When some core should next look.
#[derive(Default)]
pub(super) struct Overdue {
    look_at_ns: CachePadded<AtomicU64>,
    /// When the first call that the last look saw will be due. Only this wakes a core.
    wake_at_ns: AtomicU64,
    /// When the last looks were, the latest first.
    looked_at_ns: [AtomicU64; SLACK_LOOKS],
}

impl Overdue {
    pub(super) fn wake_at(&self) -> Time {
        Time::from_nanos(self.wake_at_ns.load(Relaxed).max(self.look_at_ns.load(Relaxed)))
    }
}

impl Core<'_> {
    pub(super) fn end_overdue_calls(&mut self) {
        let (shared, now) = (self.shared, self.meter.now());
        // If this core stalls in its look, another then takes the next.
        let claim = |at| (at <= now.as_nanos()).then(|| (now + LOOK_GAP_MIN).as_nanos());
        if shared.overdue.look_at_ns.fetch_update(Relaxed, Relaxed, claim).is_err() {
            return;
        }
        let shift = |later_ns, look: &AtomicU64| look.swap(later_ns, Relaxed);
        let due_by =
            Time::from_nanos(shared.overdue.looked_at_ns.iter().fold(now.as_nanos(), shift));
        let mut wake_at = Time::NEVER;
        for (lane, duties) in shared.dialer.duties.iter().enumerate() {
            let due_at = duties.due_at();
            if due_at <= due_by {
                shared.overdue.wake_at_ns.store(0, Relaxed);
                // The lane may only have been left, and be free.
                self.attend(lane);
                duties.end_overdue(due_by);
            }
            wake_at = wake_at.min(due_at);
        }
        shared.overdue.wake_at_ns.store(wake_at.as_nanos(), Relaxed);
        let look_at = wake_at.clamp(now + LOOK_GAP_MIN, now + LOOK_GAP_MAX);
        shared.overdue.look_at_ns.store(look_at.as_nanos(), Relaxed);
    }
}
