//! When a writer makes its next attempt, and what that holds.

use std::time::Duration;

use super::flight::Flight;
use super::pending::Due;
use super::{ATTEMPT_TIME, ATTEMPT_TIME_MIN, Attempt, Phase, RETRY_TIME, Step, Writer, size_time};
use crate::gate::Verdict;
use crate::origins::HeardStamp;
use crate::{Delays, Stamp, Time, WriteRequest};

/// A patient request that has had so many is waiting out an outage, and leaves longer pauses.
const ATTEMPTS_WITH_SHORT_PAUSE: u32 = 32;
/// Its attempts stop growing here, or one at a dead server would hide that the shard is back.
const PATIENT_EXTENSIONS_MAX: u32 = 15;
/// A probe is answered without a flush, and giving up on it costs nothing.
const PROBE_TIME: Duration = Duration::from_millis(5);
/// An expiry counted from a log time older than this may be too near for the leader to accept.
const LOG_TIME_AGE_MAX: Duration = Duration::from_millis(1_200);
/// A writer makes up for this much more age without a probe. A client of a large fleet writes to
/// each shard only every few seconds, so nearly every write would otherwise need one. A shared
/// writer takes it from the [`RETRY_TIME`] that its requests live longer, so it must be well under.
const AGE_MADE_UP_MAX: Duration = Duration::from_secs(RETRY_TIME.as_secs() / 2);

impl<Tag> Writer<Tag> {
    /// Says what to do next. Call it after each of the other calls, then [`Writer::take_ended`].
    pub fn poll(&mut self, now: Time) -> Step<'_> {
        self.poll_through(now, |_, _, _| Some(Verdict::UNHINDERED))
    }

    /// The same, but each attempt must pass a gate, which is told its replica, its deadline and the
    /// least time that it needs for its size. If the gate has no verdict yet, nothing is sent until
    /// [`Writer::handle_verdict`].
    pub fn poll_through(
        &mut self,
        now: Time,
        mut gate: impl FnMut(usize, Time, Duration) -> Option<Verdict>,
    ) -> Step<'_> {
        self.polled_at = now;
        self.date_news(now);
        if let Some(flush) = self.delayed_flushes.back_mut().filter(|it| now < it.due_at) {
            flush.last_number = self.writes_taken;
        }
        let by = now + ATTEMPT_TIME_MIN - Duration::from_nanos(1);
        let due = Due { by, patient_by: by };
        let mut verdict = match self.phase {
            Phase::Sent | Phase::Paused | Phase::AtGate => {
                if self.review_at().is_some_and(|at| at <= now) {
                    self.time_out_sent(now);
                    self.waiting.end_due(due, &mut self.ended);
                }
                return Step::Wait;
            }
            Phase::Admitted(verdict) => {
                // One write with little time would give the whole attempt as little.
                if let Verdict::Go { needed, .. } = verdict {
                    let admitted = self.phase_ends_at.saturating_sub(Duration::from_nanos(1));
                    let due = Due::unless_patient(admitted.min(now + needed));
                    self.waiting.end_due(due, &mut self.ended);
                }
                self.phase = Phase::Ready;
                Some(verdict)
            }
            Phase::Ready | Phase::MustPause => None,
        };
        self.end_due(due);
        self.put_off_due_flushes(now);
        if self.flight.is_none() && self.is_held {
            self.phase = Phase::Ready;
            return Step::Wait;
        } else if self.flight.is_none() {
            self.waiting.refill(now);
        }
        let is_resting = self.flight.as_ref().is_some_and(|flight| now < flight.held_until);
        let mut must_pause = self.phase == Phase::MustPause || is_resting;
        while !must_pause && let Some((deadline, bytes)) = self.first() {
            match verdict.take().or_else(|| gate(self.leader, deadline, size_time(bytes))) {
                Some(Verdict::Go { patience, places, is_busy, .. }) => {
                    self.is_busy = is_busy;
                    self.shed_oldest_if_crowded();
                    if self.first().is_none() {
                        break;
                    }
                    return Step::Send(self.send(patience, places, now));
                }
                Some(Verdict::Refuse { until }) => {
                    let ended = self.ended.len();
                    self.take_refusal(until.max(deadline));
                    must_pause = self.ended.len() == ended;
                }
                None => {
                    (self.phase, self.phase_ends_at) = (Phase::AtGate, deadline);
                    return Step::Wait;
                }
            }
        }
        if must_pause || self.waiting.len() > 0 {
            self.phase = Phase::Paused;
            return Step::Pause;
        }
        Step::Wait
    }

    /// Notes that the stamps and positions of its last answers had come by `now`.
    fn date_news(&mut self, now: Time) {
        if let Some((time_ms, asked_at)) = self.new_stamp.take() {
            self.stamp = Some(Stamp { time_ms, asked_at, heard_at: now });
        }
        if let Some((stamp, asked_at)) = self.new_term_stamp.take() {
            self.term_stamps =
                [Some(HeardStamp { stamp, asked_at, heard_at: now }), self.term_stamps[0]];
        }
        if let Some(trail) = &mut self.trail {
            trail.note(self.sighted.max(self.known.position), now);
        }
    }

    /// A delayed flush that falls due while it waits will run at once. So it must now follow the
    /// writes that were sent within its delay. No attempt is under way.
    fn put_off_due_flushes(&mut self, now: Time) {
        while let Some(&flush) = self.delayed_flushes.front().filter(|it| it.due_at <= now) {
            if let Some(flight) = &mut self.flight
                && flight.callers.iter().any(|callers| callers.number == flush.number)
            {
                if flight.unknown > 0 {
                    // An empty request settles whether it has run.
                    return flight.withhold_after(0);
                }
                self.waiting.put_back(flight.split_off(0));
                self.flight = None;
            }
            self.waiting.put_off_flush(flush);
            self.delayed_flushes.pop_front();
        }
    }

    /// Takes the verdict for which it has waited at a gate. If the next step is not to send, a
    /// place that this gave it is not used.
    pub fn handle_verdict(&mut self, verdict: Verdict) {
        assert_eq!(self.phase, Phase::AtGate);
        self.phase = Phase::Ready;
        match verdict {
            Verdict::Go { .. } => self.phase = Phase::Admitted(verdict),
            Verdict::Refuse { until } => self.take_refusal(until),
        }
    }

    fn take_refusal(&mut self, until: Time) {
        self.is_crowded = true;
        self.end_due(Due::unless_patient(until));
    }

    /// The deadline and the size of the flight, or else of what would start the next.
    fn first(&self) -> Option<(Time, usize)> {
        let flight = self.flight.as_ref().map(|flight| (flight.deadline, flight.bytes));
        flight.or_else(|| self.waiting.first().filter(|_| !self.is_held))
    }

    fn send(&mut self, patience: Duration, places: u16, now: Time) -> Attempt<'_> {
        if self.flight.is_none() {
            self.flight = Some(self.next_flight(now));
        }
        let flight = self.flight.as_mut().expect("a write waits");
        self.phase = Phase::Sent;
        flight.attempts += 1;
        flight.note_sent(now);
        if flight.is_patient {
            flight.extensions = flight.extensions.min(PATIENT_EXTENSIONS_MAX);
            if flight.attempts > ATTEMPTS_WITH_SHORT_PAUSE {
                flight.held_until = now + ATTEMPT_TIME + size_time(flight.bytes);
            }
        }
        flight.update(now);
        let delays = Delays {
            writes: flight.waits(self.stamp, now),
            origins: flight.origins(self.term_stamps, self.trail.as_ref(), now),
            flush: flight.flush_wait(),
        };
        let (request, time, size_time) = match &flight.probe {
            Some(probe) => (probe, PROBE_TIME, Duration::ZERO),
            None => (&flight.request, ATTEMPT_TIME, size_time(flight.bytes)),
        };
        let ends_at = now + (time + size_time) * (1 + flight.extensions) + patience;
        let deadline = ends_at.min(flight.awaited_until());
        let spare = deadline.saturating_sub(flight.deadline);
        flight.is_last_attempt = flight.deadline <= ends_at;
        self.phase_ends_at = deadline;
        let is_out_of_touch = self.time_heard_at.is_none_or(|at| at + LOG_TIME_AGE_MAX < now);
        let replica = self.leader;
        Attempt { replica, request, delays, deadline, spare, size_time, places, is_out_of_touch }
    }

    /// Ends a [`Step::Pause`].
    pub fn resume(&mut self) {
        assert_eq!(self.phase, Phase::Paused);
        self.phase = Phase::Ready;
    }

    fn next_flight(&mut self, now: Time) -> Flight<Tag> {
        self.sequence += 1;
        let age = self.time_heard_at.map_or(Duration::MAX, |at| now.saturating_sub(at));
        let excess_age = age.saturating_sub(LOG_TIME_AGE_MAX);
        // Request time runs no faster than our clock. If it has stood still, the shard only keeps
        // the result for longer, and `doubt_ms` holds the later requests' expiries up to this one.
        // In an outage a probe is better, since it leaves no write in doubt.
        let counts_on = !(self.is_shared || self.is_volatile)
            && self.unanswered_at < self.time_heard_at
            && excess_age <= AGE_MADE_UP_MAX;
        let time_ms =
            self.known.time_ms + if counts_on { excess_age.as_millis() as u64 } else { 0 };
        let expires_ms = self.doubt_ms.max(time_ms + self.request_life_ms());
        let request = WriteRequest {
            client: self.client,
            sequence: self.sequence,
            expires_ms,
            writes: Vec::new(),
        };
        let mut flight = Flight::new(request, now);
        flight.take_from(&mut self.waiting);
        // A request with no patient write needs little of the life that it is given for those.
        let has_life_to_spare = counts_on || self.is_shared && flight.is_brief();
        if excess_age > if has_life_to_spare { AGE_MADE_UP_MAX } else { Duration::ZERO } {
            flight.probe =
                Some(WriteRequest { expires_ms: 0, writes: Vec::new(), ..flight.request });
        }
        flight
    }
}
