//! One core's turn at some brief reads of one caller: which may run, and what each has cost.
//!
//! They pass the core's queue, so they hold no claim. They are charged like any other turn, and
//! once anything is kept waiting, a service that has had more than its share queues like the rest.

use std::time::Duration;

use oncue_proto::{BriefRead, Target, Time};

use crate::tuning::{BUSY_TAKE_OVER_AFTER, CONTENDED_AFTER, SHARE_QUEUE_AFTER};
use crate::{Course, Lanes, Planner, Scheduler};

/// What a core does with a brief read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It runs now.
    Run,
    /// It goes back to its server, to be queued.
    Queue,
    /// It has waited too long to be started, and goes back too.
    Late,
}

/// The accounts of the turn, which stay on the core until its answers are sent.
#[derive(Default)]
pub(crate) struct BriefTurn {
    began_at: Time,
    runs: Vec<(Target, Duration, Course)>,
}

impl Planner {
    /// Says that the core has taken some brief reads.
    #[inline]
    pub fn begin_brief_turn(&mut self, now: Time) {
        self.brief.began_at = now;
    }

    /// Judges the next of them.
    #[inline]
    pub fn judge(
        &self,
        now: Time,
        read: &BriefRead,
        scheduler: &Scheduler,
        lanes: &impl Lanes,
    ) -> Verdict {
        let queued_since = || lanes.shared_at(self.home) - SHARE_QUEUE_AFTER;
        let is_contended = || now - read.arrived_at.min(queued_since()) > CONTENDED_AFTER;
        if now >= read.deadline.min(read.arrived_at + scheduler.wait_max) {
            Verdict::Late
        } else if now - self.brief.began_at > BUSY_TAKE_OVER_AFTER {
            // One of them was slow, and the rest may be too.
            Verdict::Queue
        } else if is_contended() && self.picker.is_over_its_share(read.target.service) {
            Verdict::Queue
        } else {
            Verdict::Run
        }
    }

    /// Says that a handler `took` so long. Returns whether the core had changed service for it.
    #[inline]
    pub fn note_brief_run(&mut self, target: Target, took: Duration, course: Course) -> bool {
        self.brief.runs.push((target, took, course));
        self.change_service(target.service)
    }

    /// Charges for the turn. Its reads share the time that it took `to_send` their answers.
    #[inline]
    pub fn end_brief_turn(&mut self, to_send: Duration, scheduler: &Scheduler) {
        let share = to_send.checked_div(self.brief.runs.len() as u32).unwrap_or_default();
        for (target, took, course) in self.brief.runs.drain(..) {
            self.picker.charge(target.service, took + share);
            scheduler.note_turn(self.home, target, took + share, course);
        }
    }
}
