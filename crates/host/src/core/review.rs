//! The host's look at itself, taken by whichever core finds it due: how many cores it really
//! has, what each service can count on, and whether there is enough load to poll for.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_proto::Time;
use oncue_sched::tuning::REVIEW_EVERY;
use oncue_sched::{Reviewer, Scheduler};
use parking_lot::Mutex;

use super::Core;
use crate::advice;
use crate::stats::Figure;

/// A host polls from 5,000 calls a second, which is above a quiet fleet's heartbeats, and goes on
/// for a while after.
const LOAD_WINDOW: Duration = Duration::from_millis(20);
const LOADED_CALLS_A_SECOND: f64 = 5_000.0;
const LOADED_FOR: Duration = Duration::from_millis(200);

/// What one core tells the reviewer.
#[derive(Default)]
pub(super) struct Presence {
    pub(super) time: oncue_sched::Presence,
    /// Requests started and calls ended.
    pub(super) calls: Figure,
}

struct Desk {
    reviewer: Reviewer,
    counted_at: Time,
    counted_calls: u64,
}

/// When the next look is due, and what is kept from one to the next.
pub(super) struct Review {
    due_at_ns: CachePadded<AtomicU64>,
    loaded_until_ns: CachePadded<AtomicU64>,
    /// Two, so that a core that stalls at one does not end the reviews.
    desks: [Mutex<Desk>; 2],
}

impl Review {
    pub(super) fn new(scheduler: &Scheduler) -> Self {
        let desk = |_| {
            let reviewer = Reviewer::new(scheduler);
            Mutex::new(Desk { reviewer, counted_at: Time::ZERO, counted_calls: 0 })
        };
        let (due_at_ns, loaded_until_ns) = Default::default();
        Self { due_at_ns, loaded_until_ns, desks: std::array::from_fn(desk) }
    }

    pub(super) fn is_loaded(&self, now: Time) -> bool {
        now.as_nanos() < self.loaded_until_ns.load(Relaxed)
    }
}

impl Core<'_> {
    pub(super) fn review(&mut self) {
        self.meter.sample();
        let (shared, now) = (self.shared, self.meter.now());
        let claim = |at| (at <= now.as_nanos()).then(|| (now + REVIEW_EVERY).as_nanos());
        if shared.review.due_at_ns.fetch_update(Relaxed, Relaxed, claim).is_err() {
            return;
        }
        if let Some(mut desk) = shared.review.desks.iter().find_map(Mutex::try_lock) {
            let desk = &mut *desk;
            let presences = shared.presences.iter().map(|presence| &presence.time);
            desk.reviewer.review(now, &shared.scheduler, presences);
            shared.dialer.link.note_busy_cores(shared.scheduler.busy_cores());
            self.count_load(now, desk);
        }
        if advice::IS_UNOPTIMISED && shared.lanes.iter().any(|it| it.server.counters().refused > 0)
        {
            advice::on_failed_call();
        }
        if self.should_poll() {
            shared.dialer.sleep.wake_one();
            shared.dialer.sleep.stop_watching(shared.sources());
        }
    }

    fn count_load(&self, now: Time, desk: &mut Desk) {
        let elapsed = now - desk.counted_at;
        if elapsed < LOAD_WINDOW {
            return;
        }
        let calls: u64 = self.shared.presences.iter().map(|presence| presence.calls.get()).sum();
        if (calls - desk.counted_calls) as f64 >= LOADED_CALLS_A_SECOND * elapsed.as_secs_f64() {
            self.shared.review.loaded_until_ns.store((now + LOADED_FOR).as_nanos(), Relaxed);
            self.shared.dialer.awake.note_load(now + LOADED_FOR);
        }
        (desk.counted_at, desk.counted_calls) = (now, calls);
    }
}
