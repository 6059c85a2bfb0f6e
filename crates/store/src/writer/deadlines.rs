//! When a writer gives up its writes for want of time.

use std::time::Duration;

use super::pending::Due;
use super::{ATTEMPT_TIME, ATTEMPT_TIME_MIN, Phase, Writer};
use crate::{PAUSE, Time};

impl<Tag> Writer<Tag> {
    /// When to poll again, if a write falls due before the attempt or the gate that holds it up is
    /// done. Such polls may be kept a [`PAUSE`] apart.
    pub fn review_at(&self) -> Option<Time> {
        if !matches!(self.phase, Phase::Sent | Phase::AtGate) {
            return (self.is_held && self.phase == Phase::Ready).then_some(Time::ZERO);
        }
        let is_sooner = |&deadline: &Time| deadline < self.phase_ends_at.saturating_sub(PAUSE);
        let waiting = self.waiting.next_deadline().filter(is_sooner);
        let sent = self.flight.as_ref().filter(|_| self.phase == Phase::Sent);
        let sent = sent.map(|flight| flight.deadline).filter(|&it| it < self.phase_ends_at);
        waiting.map(|it| it.saturating_sub(ATTEMPT_TIME_MIN)).into_iter().chain(sent).min()
    }

    /// In an overload a gate prefers the writers with the most time left, since the others are
    /// likely to time out. A shared writer has to make that choice among its own writes.
    pub(super) fn shed_oldest_if_crowded(&mut self) {
        if std::mem::take(&mut self.is_crowded)
            && self.is_shared
            && let Some((first, _)) = self.waiting.first()
            && first + 2 * ATTEMPT_TIME_MIN < self.latest_deadline
        {
            let by = first + ATTEMPT_TIME.min((self.latest_deadline - first) / 2);
            self.waiting.end_due(Due::unless_patient(by), &mut self.ended);
        }
    }

    /// Ends the writes that cannot wait for the attempt that is under way, which goes on.
    pub(super) fn time_out_sent(&mut self, now: Time) {
        if let Some(flight) = self.flight.as_mut().filter(|_| self.phase == Phase::Sent) {
            let by = now.min(self.phase_ends_at - Duration::from_nanos(1));
            flight.end_callers(Due::unless_patient(by), true, &mut self.ended);
        }
    }

    /// Gives up the writes that are `due`. No attempt is under way.
    pub(super) fn end_due(&mut self, due: Due) {
        if self.flight.as_ref().is_some_and(|flight| flight.deadline <= due.by) {
            self.run_out(due);
        }
        self.waiting.end_due(due, &mut self.ended);
    }

    /// Gives up the writes of a request that are `due`, or must end too soon after the first for
    /// another attempt. The others keep their own deadlines.
    pub(super) fn run_out(&mut self, due: Due) {
        let flight = self.flight.as_mut().expect("only a flight can run out");
        // A shared request has many deadlines, and one that is being saved needs little more time.
        let needed =
            if self.is_shared && flight.unknown > 0 { ATTEMPT_TIME_MIN } else { ATTEMPT_TIME };
        let due = Due { by: due.by.max(flight.deadline + needed), ..due };
        if !flight.end_due(due, &mut self.ended) {
            self.waiting.put_back(flight.split_off(0));
            (self.flight, self.phase) = (None, Phase::Ready);
        }
    }
}
