//! What a core does after a turn that found nothing.

use std::time::Duration;

use oncue_proto::Time;

use super::Core;
use crate::Cores;

/// Some core looks round this often, in case the one that was woken for a datagram or a timer
/// has stalled. They take it in turn, so the cost does not grow with their number.
const WATCH_EVERY: Duration = Duration::from_millis(5);

/// Waking can take a millisecond, so a poller that is due within this keeps pinned cores awake.
const POLLER_HORIZON: Duration = Duration::from_millis(50);

impl Core<'_> {
    pub(super) fn should_poll(&self) -> bool {
        let now = self.meter.now();
        matches!(self.shared.config.cores, Cores::Pinned(_))
            && (self.shared.review.is_loaded(now) || self.pollers_due_at < now + POLLER_HORIZON)
    }

    pub(super) fn idle(&mut self) {
        if self.should_poll() || self.urgent_lanes != 0 {
 (0..oncue_sync::knob!("PAUSE")).for_each(|_| std::hint::spin_loop());
            return;
        }
        let (shared, now) = (self.shared, self.meter.now());
        let wake_at = self.pollers_due_at.min(self.next_watch(now)).min(self.guests_due_at());
        let timeout = || {
            if shared.has_queued_work() || shared.dialer.is_stopped() {
                return Duration::ZERO;
            }
            let wake_at = wake_at.min(shared.long_queues_due_at()).min(shared.overdue.wake_at());
            (0..shared.lanes.len()).map(|lane| shared.lane_due_at(lane)).fold(wake_at, Time::min)
                - now
        };
        if shared.has_queued_work() {
            // It is another core's, by fixed pools, or in a stripe whose holder needs a CPU.
            shared.dialer.sleep.wake_one();
            std::thread::yield_now();
        }
        self.urgent_lanes =
            self.meter.asleep(|| shared.dialer.sleep.sleep(shared.sources(), timeout));
        self.port.note_woken();
        let now = self.meter.now();
        for lane in (0..shared.lanes.len()).filter(|&lane| shared.lane_due_at(lane) <= now) {
            self.urgent_lanes |= 1 << lane;
        }
    }

    fn next_watch(&self, now: Time) -> Time {
        let every_ns = WATCH_EVERY.as_nanos() as u64;
        let round_ns = every_ns * self.shared.presences.len() as u64;
        let into_round_ns = (now.as_nanos() + every_ns * self.index as u64) % round_ns;
        now + Duration::from_nanos(round_ns - into_round_ns)
    }
}
