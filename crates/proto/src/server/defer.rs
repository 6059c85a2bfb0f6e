//! What becomes of a request that cannot go on promptly.
//!
//! Its bytes are dropped, and only its announcement is kept. It then waits at its sender until a
//! core is free, unless another replica would do better, its deadline cannot be met, it is under
//! its service's cutoff, or no cutoff can make room for it. A response that waits long for the
//! outgoing link gets the same verdicts.

use std::time::Duration;

use super::admission::{State, Verdict, Wait, predict_wait};
use super::outbox::Urgency;
use super::request::{Request, Stage};
use super::{Commitment, Server};
use crate::Time;
use crate::credit::{Class, Clearance, Event};
use crate::tuning::{REFUSAL_MARGIN_PARTS, TEND_EVERY};
use crate::wire::Reason;

impl Server {
    /// Drops a request's bytes, and has it wait for its turn if it should.
    pub(super) fn defer(&mut self, now: Time, key: usize) {
        self.hold_bytes(key, 0);
        self.start_afresh(key);
        let request @ &Request { ref announce, announced_at, .. } = &self.requests[key];
        let forecast = self.forecast(now, request.target());
        let wait = predict_wait(&forecast, announce, announced_at, Commitment::Deferred);
        self.requests[key].wait = wait;
        // One that has been let in before keeps its place, so the queue says nothing of its start.
        let is_new = !self.requests[key].was_let_in;
        let soonest_start = if is_new { self.first_forecast(now, key) } else { now };
        let verdict = self.decide(now, key, State::Late { wait, soonest_start });
        if self.turn_down_on(now, key, verdict) {
            return;
        }
        self.give_notice(now, key, self.requests[key].granted_by());
        if !self.is_brief(key) && wait > self.settings.queue_target() {
            self.send_soon(now, key);
        }
        self.counters.deferred += 1;
        self.enqueue(now, key, Class::Deferred, self.requests[key].announced_at);
    }

    /// Carries out a verdict that a request should not wait here. Returns whether it was one.
    fn turn_down_on(&mut self, now: Time, key: usize, verdict: Verdict) -> bool {
        let (priority, target) =
            (self.requests[key].announce.priority, self.requests[key].target());
        let reason = match verdict {
            Verdict::Refuse(_) if self.requests[key].announce.is_standby() => {
                self.discard(key, Reason::Forgotten);
                return true;
            }
            Verdict::Redirect { .. } => Reason::Deflected,
            Verdict::Refuse(Reason::Overloaded) => {
                self.shedder.note_shed(now, target, priority, self.is_brief(key));
                Reason::Overloaded
            }
            Verdict::Refuse(reason) => {
                self.count_as_lost(now, key);
                self.shedder.count(target, Event::Lost, self.requests[key].tail.waiting());
                reason
            }
            _ => return false,
        };
        self.discard(key, reason);
        self.tell(now, key);
        self.set_timer(key, self.latest_start(now, key).min(now + TEND_EVERY));
        true
    }

    fn count_as_lost(&mut self, now: Time, key: usize) {
        let request = &mut self.requests[key];
        if !request.announce.is_standby() && !std::mem::replace(&mut request.is_lost, true) {
            self.shedder.note_loss(
                now,
                self.requests[key].target(),
                self.requests[key].announce.timeout,
            );
        }
    }

    /// The soonest that a request which is being deferred could start. A mean cost says little of a
    /// method that has two. So outside an overload it only warns the controller, and a request is
    /// hopeless only if its queue would be too long even at the least cost.
    fn first_forecast(&mut self, now: Time, key: usize) -> Time {
        let (target, time_left) =
            (self.requests[key].target(), self.latest_start_at(now, key, 1.0) - now);
        let wait = self.workers.soonest_start_in(target);
        if wait > time_left {
            self.count_as_lost(now, key);
        }
        if self.link.service(target).overload.is_present() {
            now + wait
        } else if self.workers.least_wait(target) > time_left {
            Time::NEVER
        } else {
            now
        }
    }

    /// A refusal that has found no spare time is about to become a timeout, unless its caller has
    /// been told of a bar.
    pub(super) fn press_refusal(&mut self, now: Time, key: usize) {
        let request = &self.requests[key];
        if request.is_sending && !request.bar.is_down() && now < request.deadline() {
            self.send(key, Urgency::Now);
        }
    }

    /// Sends word of a request that is not being answered. That waits for spare time if it costs as
    /// much as an answer, or if it would keep other requests in the socket.
    pub(super) fn tell(&mut self, now: Time, key: usize) {
        let may_wait = self.is_brief(key) || self.backlog.is_present(now);
        self.send(key, if may_wait { Urgency::InSpareTime(now) } else { Urgency::Now });
    }

    /// Whether a request costs little more to answer than to write to its caller about.
    pub(super) fn is_brief(&self, key: usize) -> bool {
        self.requests[key].target.is_none_or(|target| self.workers.is_brief(target))
    }

    /// Tells the caller not to probe for a while, if anything else is sent to it. A notice of its
    /// own would cost a send, and a probe costs a fifth of that to read. Prompt requests may pass
    /// this one, so the notice is for twice as long as it is predicted to wait, or has waited.
    pub(super) fn give_notice(&mut self, now: Time, key: usize, start_at: Time) {
        let request = &mut self.requests[key];
        request.notice_of_delay = Some(now + 2 * (start_at - now).max(now - request.announced_at));
        self.send(key, Urgency::WithNext);
    }

    /// Does one thing for the requests that wait, if the lane has no answer to send and is keeping
    /// up with its socket. A grant or a notice costs as much as a cache's answer, so a lane that
    /// sent hundreds at once would have to defer all that came meanwhile.
    pub(super) fn use_spare_time(&mut self, now: Time) {
        if !self.outbox.wants_spare_time(now) {
            return;
        }
        let target = self.settings.queue_target();
        // Datagrams also wait while their core runs handlers, and a few callers can keep that up
        // for good. So a lane that has emptied its socket has time for a grant now and then.
        let has_acted = match self.backlog.is_over(now, target) {
            false => self.grant_deferred(now) || self.outbox.hurry_next(),
            true if self.backlog.is_present(now) || self.outbox.unspared_for(now) < target => false,
            true => self.grant_deferred(now),
        };
        self.outbox.end_spare_time(now, has_acted, self.grant_queue.has_deferred());
    }

    /// Sets the time at which a request that is waiting is next judged.
    pub(super) fn review_in(&mut self, now: Time, key: usize, time: Duration) {
        // The margin grows with the load, which shows a stall only some time after it. So a request
        // is judged from when the whole margin is left, each time at half of what then remains.
        let first = self.latest_start_at(now, key, 1.0);
        let latest =
            if first > now { first } else { now + (self.latest_start(now, key) - now) / 2 };
        let latest = latest.max(now + self.settings.queue_target());
        self.set_timer(key, latest.min(now + time));
    }

    /// Judges a deferred request again, or a response that waits for the link.
    pub(super) fn review(&mut self, now: Time, key: usize) {
        if now >= self.requests[key].deadline() {
            // Its caller has stopped waiting, and needs no word.
            self.count_as_lost(now, key);
            return self.discard(key, Reason::Forgotten);
        }
        let state = match &self.requests[key].stage {
            Stage::Arriving(it) => State::Deferred { missing_bytes: it.inbound.missing_bytes() },
            _ => State::Answered,
        };
        let (waited, target) =
            (now - self.requests[key].announced_at, self.settings.queue_target());
        match (self.decide(now, key, state), state) {
            (Verdict::Grant { .. }, _) => self.give_grant(now, key),
            // It is urgent.
            (Verdict::Wait(Wait::Link), State::Deferred { .. }) => self.review_in(now, key, target),
            // The gaps between reviews double, so that a long queue costs little to keep.
            (Verdict::Wait(_), _) => self.review_in(now, key, waited.max(target).min(TEND_EVERY)),
            (verdict, _) => _ = self.turn_down_on(now, key, verdict),
        }
    }

    /// The answer to a request that met a queue waits about as long again for its caller's others.
    /// In a burst a send for each would take a good part of the cores, and it is the last that
    /// counts.
    pub(super) fn send_response(&mut self, now: Time, key: usize) {
        let request = &self.requests[key];
        self.watch(now, request.target(), &request.announce);
        if self.sessions[request.session].running == 0 {
            return self.send(key, Urgency::Now);
        }
        let longest = self.settings.queue_target();
        let delay =
            request.wait.min(longest).min((request.deadline() - now) / REFUSAL_MARGIN_PARTS);
        self.set_timer(key, now + delay);
        self.send(key, Urgency::WithNext);
    }

    /// A read changed nothing, so until its first byte has left it can still be turned down.
    pub(super) fn review_response(&mut self, now: Time, key: usize) {
        let request = &mut self.requests[key];
        let Stage::Answered(answered) = &mut request.stage else { return };
        if answered.clearance != Clearance::Waiting {
            if request.is_sending {
                // No other send has taken it along.
                self.send(key, Urgency::Now);
            }
            return;
        }
        if answered.outbound.has_begun() || request.target.is_none_or(|target| target.is_write) {
            self.send_queue.leave(key);
            return self.clear_response(key);
        }
        self.review(now, key);
    }

    pub(super) fn release_responses(&mut self, now: Time) {
        let mut ahead = Duration::ZERO;
        while let Some(key) = self.send_queue.release(now, &mut ahead, |_| &self.link.uplink) {
            self.clear_response(key);
        }
    }

    fn clear_response(&mut self, key: usize) {
        if let Stage::Answered(answered) = &mut self.requests[key].stage {
            answered.clearance = Clearance::Given;
        }
        self.send(key, Urgency::Now);
    }
}
