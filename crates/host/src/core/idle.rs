//! What a core does after a turn that found nothing.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::Time;
use oncue_sched::tuning::TAKE_OVER_AFTER;

use super::{Core, Shared};
use crate::{Cores, os};

/// Some core looks round this often, in case the one that was woken for a datagram or a timer
/// has stalled. They take it in turn, so the cost does not grow with their number.
const WATCH_EVERY: Duration = Duration::from_millis(5);

/// The same, on a host that has nothing due and makes no calls. Whoever waits for it probes, and
/// that wakes another core.
const REST_WATCH_EVERY: Duration = Duration::from_millis(25);

/// Waking can take a millisecond, so a poller that is due within this keeps pinned cores awake.
const POLLER_HORIZON: Duration = Duration::from_millis(50);

/// Work that a turn leaves in a queue has mostly just come, or is about to be taken.
const VAIN_TURNS_MAX: u64 = 2;

impl Shared {
    /// When some core should be awake. To spin at a lock might keep its holder from a CPU.
    fn wake_at(&self, now: Time) -> Time {
        let lane_at = |lane: usize| {
            let is_stuck =
                self.lanes[lane].server.was_stuck() || self.dialer.callers[lane].was_stuck();
            self.lane_due_at(lane).max(if is_stuck { now + TAKE_OVER_AFTER } else { now })
        };
        let others_at = self.long_queues_due_at().min(self.overdue.wake_at());
        (0..self.lanes.len()).map(lane_at).fold(others_at, Time::min)
    }
}

impl Core<'_> {
    pub(super) fn note_calling(&self) {
        if !self.shared.has_called.load(Relaxed) {
            self.shared.has_called.store(true, Relaxed);
        }
    }

    pub(super) fn should_poll(&self) -> bool {
        let now = self.meter.now();
        matches!(self.shared.config.cores, Cores::Pinned(_))
            && (self.shared.review.is_loaded(now) || self.pollers_due_at < now + POLLER_HORIZON)
    }

    pub(super) fn idle(&mut self) {
        if self.should_poll() || self.urgent_lanes != 0 {
            return;
        }
        let (shared, now) = (self.shared, self.meter.now());
        let (own_at, index) = (self.pollers_due_at.min(self.guests_due_at()), self.index);
        let alarm = Cell::new(None);
        let timeout = || {
            let due_at = shared.wake_at(now);
            if due_at <= now || shared.has_queued_work() || shared.dialer.is_stopped() {
                return Duration::ZERO;
            }
            let is_at_rest = due_at > now + REST_WATCH_EVERY && !shared.has_called.load(Relaxed);
            let every = if is_at_rest { REST_WATCH_EVERY } else { WATCH_EVERY };
            let own_at = own_at.min(next_watch(now, every, (index, shared.presences.len())));
            let keeps_alarm = due_at < own_at && shared.dialer.sleep.take_alarm(now, due_at);
            alarm.set(keeps_alarm.then_some(due_at));
            alarm.get().unwrap_or(own_at) - now
        };
        self.vain_turns = if shared.has_queued_work() { self.vain_turns + 1 } else { 0 };
        if self.vain_turns > VAIN_TURNS_MAX {
            // It is another core's, by fixed pools, or in a stripe whose holder needs a CPU.
            shared.dialer.sleep.wake_one();
            oncue_sync::give_way();
        }
        let sleep = || shared.dialer.sleep.sleep(shared.sources(), timeout);
        // It takes four system calls, and helps only where cores share handlers.
        let is_serving = !shared.tasks.is_empty() && shared.review.is_loaded(now);
        self.urgent_lanes = self.meter.asleep(|| match shared.config.cores {
            Cores::Floating(cores @ 2..) if is_serving => os::wake_apart((index, cores), sleep),
            _ => sleep(),
        });
        alarm.get().into_iter().for_each(|at| shared.dialer.sleep.end_alarm(at));
        self.port.note_woken();
        let now = self.meter.now();
        for lane in (0..shared.lanes.len()).filter(|&lane| shared.lane_due_at(lane) <= now) {
            self.urgent_lanes |= 1 << lane;
        }
    }
}

fn next_watch(now: Time, every: Duration, (core, cores): (usize, usize)) -> Time {
    let every_ns = every.as_nanos() as u64;
    let round_ns = every_ns * cores as u64;
    let into_round_ns = (now.as_nanos() + every_ns * core as u64) % round_ns;
    now + Duration::from_nanos(round_ns - into_round_ns)
}
