//! One turn of a core, at a job or at one caller's brief reads: which requests may start, and what
//! each has cost.
//!
//! Brief reads pass the core's queue, so they hold no claim. They are charged like any other turn,
//! and once anything is kept waiting, a service that has had more than its share queues too.
//!
//! But a read that is queued apart from its caller's others needs a send of its own, which costs
//! several reads. A host that fell behind would then have more to do, and so would stay behind. So
//! a few may ride with a send that is made anyway. `journal/spells.md` has the measurements.

use std::time::Duration;

use oncue_proto::{Claim, Ready, Target, Time, Workers};

use crate::planner::Room;
use crate::queue::too_late_at;
use crate::tuning::{
    BUSY_TAKE_OVER_AFTER, CONTENDED_AFTER, MERGE_WINDOW, SEND, SENDS_A_TURN_MAX, SHARE_QUEUE_AFTER,
};
use crate::{Course, Lanes, Planner, Presence, Scheduler};

/// What a core does with the next request of its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It runs now.
    Run {
        /// From when it would be too late.
        by: Time,
    },
    /// It goes back to its server, to be queued.
    Queue,
    /// It has waited too long, or it is long and there is no room. It goes back to its sender.
    Late,
}

/// The accounts of the turn, which stay on the core until its answers are sent.
#[derive(Default)]
pub(crate) struct Turn {
    began_at: Time,
    /// If it lasts beyond this, one of its requests was slow, and the rest may be too.
    overruns_at: Time,
    /// For how long each service's reads may run in it, although they are over their share. It is
    /// `None` for a job, which was picked by its share.
    ride: Option<Duration>,
    lacks_room: bool,
    runs: Vec<(Target, Duration, Course)>,
    last_service: Option<usize>,
}

impl Planner {
    /// Says that the core starts a turn of `claim`, which it has just picked.
    #[inline]
    pub fn begin_turn(
        &mut self,
        now: Time,
        claim: &Claim,
        scheduler: &Scheduler,
        presence: &Presence,
    ) {
        presence.expect_back_at(now + 2 * scheduler.cost(claim.target));
        presence.note_running(Some(claim));
        self.turn.begin(now, Duration::from_nanos(claim.cost_ns), None);
        self.turn.lacks_room = self.room == Room::Lacking;
    }

    /// Says that the core has taken these brief `reads` of one caller.
    #[inline]
    pub fn begin_brief_turn(&mut self, now: Time, reads: &[Ready]) {
        let is_fair = |read: &Ready| !self.picker.is_over_its_share(read.target.service);
        let ride = if reads.len() > 1 && reads.iter().any(is_fair) { SEND } else { Duration::ZERO };
        self.turn.begin(now, Duration::ZERO, Some(ride));
    }

    /// Judges the next request of the turn.
    #[inline]
    pub fn judge(
        &self,
        now: Time,
        request: &Ready,
        scheduler: &Scheduler,
        lanes: &impl Lanes,
    ) -> Verdict {
        let queued_since = || lanes.shared_at(self.home) - SHARE_QUEUE_AFTER;
        let is_unfair = |ride| {
            now - request.arrived_at.min(queued_since()) > CONTENDED_AFTER
                && self.picker.is_over_its_share(request.target.service)
                && self.turn.time_of(request.target.service) >= ride
        };
        let by = too_late_at(request, scheduler.wait_max);
        if now >= by || self.turn.lacks_room {
            Verdict::Late
        } else if now > self.turn.overruns_at || self.turn.ride.is_some_and(is_unfair) {
            Verdict::Queue
        } else {
            Verdict::Run { by }
        }
    }

    /// Says that a handler `took` so long. Returns whether the core had changed service for it.
    #[inline]
    pub fn note_run(&mut self, target: Target, took: Duration, course: Course) -> bool {
        self.turn.runs.push((target, took, course));
        self.turn.last_service.replace(target.service).is_some_and(|last| last != target.service)
    }

    /// Ends the turn of a job, whose answers have been sent or are held.
    #[inline]
    pub fn end_turn(
        &mut self,
        now: Time,
        claim: Claim,
        scheduler: &Scheduler,
        presence: &Presence,
    ) {
        presence.note_running(None);
        if std::mem::take(&mut self.room) == Room::Held {
            scheduler.long_turns.end(claim.target.service);
        }
        let took = now - self.turn.began_at;
        self.was_away = took > MERGE_WINDOW;
        if self.turn.runs.is_empty() {
            self.picker.charge(claim.target.service, took);
        }
        self.charge(now, claim.lane, scheduler);
        scheduler.release(claim);
    }

    /// The same for brief reads.
    #[inline]
    pub fn end_brief_turn(&mut self, now: Time, scheduler: &Scheduler) {
        self.charge(now, self.home, scheduler);
    }

    /// The handlers that ran share the rest of the turn, which is mostly the send. A stall there
    /// says nothing of them, and would make every method of a caller's reads look slow at once.
    #[inline]
    fn charge(&mut self, now: Time, lane: usize, scheduler: &Scheduler) {
        let Turn { began_at, runs, .. } = &mut self.turn;
        let rest = now - runs.iter().fold(*began_at, |at, &(_, took, _)| at + took);
        let share = rest.min(SENDS_A_TURN_MAX).checked_div(runs.len() as u32).unwrap_or_default();
        for (target, took, course) in runs.drain(..) {
            self.picker.charge(target.service, took + share);
            scheduler.note_turn(lane, target, took + share, course);
        }
    }
}

impl Turn {
    #[inline]
    fn begin(&mut self, now: Time, expected: Duration, ride: Option<Duration>) {
        (self.began_at, self.overruns_at) = (now, now + expected + BUSY_TAKE_OVER_AFTER);
        (self.ride, self.lacks_room) = (ride, false);
    }

    /// What the handlers of `service` have taken of it.
    fn time_of(&self, service: usize) -> Duration {
        self.runs.iter().filter(|(target, ..)| target.service == service).map(|it| it.1).sum()
    }
}
