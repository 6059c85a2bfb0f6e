//! What becomes of a request that cannot go on promptly.
//!
//! Its bytes are dropped, and only its announcement is kept. It then waits at its sender until a
//! core is free, unless another replica would do better, its deadline cannot be met, it is under
//! its service's cutoff, or no cutoff can make room for it. A response that waits long for the
//! outgoing link gets the same verdicts.

use std::time::Duration;

use super::outbox::Urgency;
use super::request::Stage;
use super::{Commitment, Server, Target};
use crate::Time;
use crate::credit::{Class, Clearance, Event};
use crate::tuning::{REFUSAL_MARGIN_PARTS, TEND_EVERY};
use crate::wire::{Announce, Reason};

impl Server {
    /// Drops a request's bytes, and has it wait for its turn if it should.
    pub(super) fn defer(&mut self, now: Time, key: usize) {
        self.hold_bytes(key, 0);
        self.start_afresh(key);
        let wait = self.predict_wait(now, key, Commitment::Deferred);
        self.requests[key].wait = wait;
        // One that has been let in before keeps its place, so the line says nothing of its start.
        let is_new = !self.requests[key].was_let_in;
        let soonest_start = if is_new { self.first_forecast(now, key) } else { now };
        if self.refuses(now, key, (wait, soonest_start)) {
            return;
        }
        self.give_notice(now, key, self.requests[key].granted_by());
        if !self.is_brief(key) && wait > self.settings.queue_target() {
            self.send_soon(now, key);
        }
        self.counters.deferred += 1;
        self.join_line(now, key, Class::Deferred, self.requests[key].announced_at);
    }

    /// Turns down a request that should not wait here, given the `wait` that is predicted for it
    /// and the soonest that it could start. Returns whether it did.
    fn refuses(&mut self, now: Time, key: usize, (wait, soonest_start): (Duration, Time)) -> bool {
        let (announce, target) = (self.requests[key].announce, self.requests[key].target());
        let reason = if self.is_excluded(now, key) {
            self.shedder.note_shed(now, target, announce.priority, self.is_brief(key));
            Reason::Overloaded
        } else if self.should_move(now, key, wait) {
            Reason::Deflected
        } else if soonest_start >= self.latest_start(key) || !self.settings.grants.waits_for_cores()
        {
            self.count_as_lost(now, key);
            self.shedder.count(target, Event::Lost, self.requests[key].followers.waiting());
            Reason::Busy
        } else {
            return false;
        };
        self.discard(key, reason);
        self.tell(now, key);
        self.set_timer(key, self.latest_start(key).min(now + TEND_EVERY));
        true
    }

    fn count_as_lost(&mut self, now: Time, key: usize) {
        if !std::mem::replace(&mut self.requests[key].is_lost, true) {
            self.shedder.note_loss(
                now,
                self.requests[key].target(),
                self.requests[key].announce.timeout,
            );
        }
    }

    /// The soonest that a request which is being deferred could start. A mean cost says little of a
    /// method that has two. So outside an overload it only warns the controller, and a request is
    /// hopeless only if its line would be too long even at the least cost.
    fn first_forecast(&mut self, now: Time, key: usize) -> Time {
        let (target, time_left) =
            (self.requests[key].target(), self.latest_start_at(key, 1.0) - now);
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

    /// Whether another replica is the better bet for a read that has this `wait` for a core.
    /// Sending a read on takes a send, so it frees a core only if the read would take well over
    /// that.
    pub(super) fn should_move(&self, now: Time, key: usize, wait: Duration) -> bool {
        let request = &self.requests[key];
        let (target, is_answered) = (request.target(), matches!(request.stage, Stage::Answered(_)));
        let moves_after = request.moves_after(&self.settings, &*self.workers);
        match is_answered {
            true => moves_after.is_some_and(|it| wait + self.uplink_wait(now, target) > it),
            false => self.is_better_elsewhere(now, (target, &request.announce), wait),
        }
    }

    /// The same for one that has not run, and need not have a record.
    pub(super) fn is_better_elsewhere(
        &self,
        now: Time,
        (target, announce): (Target, &Announce),
        wait: Duration,
    ) -> bool {
        announce.moves_after(target, &self.settings, &*self.workers).is_some_and(|moves_after| {
            let wait = if self.workers.is_brief(target) { Duration::ZERO } else { wait };
            wait + self.uplink_wait(now, target) > moves_after
        })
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

    /// A later start would leave no time for the answer, or for a refusal, to reach the caller. The
    /// margin is for the queues that a refusal may meet, so an idle host keeps next to none.
    pub(super) fn latest_start(&self, key: usize) -> Time {
        let request = &self.requests[key];
        let Some(target) = request.target else { return request.deadline() };
        let overload = &self.link.service(target).overload;
        let load = if overload.is_present() { 1.0 } else { overload.meter.load().powi(2) };
        self.latest_start_at(key, load)
    }

    /// The same with this share of the margin.
    fn latest_start_at(&self, key: usize, load: f32) -> Time {
        let (request, target) = (&self.requests[key], self.requests[key].target());
        let (mut cost, half) = (self.workers.cost(target), request.announce.timeout / 2);
        // A cost is learned only from runs, so one that kept requests from a free core would stay.
        if cost > half && self.workers.start_in(target, Commitment::Committed).is_zero() {
            cost = half;
        }
        request.deadline()
            - request.announce.round_trip()
            - (request.announce.timeout / REFUSAL_MARGIN_PARTS).mul_f32(load)
            - cost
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
        // for good. So a lane that has emptied its socket has time for a recall now and then.
        let has_acted = match self.backlog.is_over(now, target) {
            false => self.recall(now) || self.outbox.hurry_next(),
            true if self.backlog.is_present(now) || self.outbox.unspared_for(now) < target => false,
            true => self.recall(now),
        };
        self.outbox.end_spare_time(now, has_acted, self.grant_queue.has_deferred());
    }

    /// Sets the time at which a request that is waiting is next judged.
    pub(super) fn review_in(&mut self, now: Time, key: usize, time: Duration) {
        // The margin grows with the load, which shows a stall only some time after it. So a request
        // is judged from when the whole margin is left, each time at half of what then remains.
        let first = self.latest_start_at(key, 1.0);
        let latest = if first > now { first } else { now + (self.latest_start(key) - now) / 2 };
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
        let waited = now - self.requests[key].announced_at;
        if !self.refuses(now, key, (waited, now)) && !self.hurry(now, key) {
            // The gaps between reviews double, so that a long line costs little to keep.
            self.review_in(now, key, waited.max(self.settings.queue_target()).min(TEND_EVERY));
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
