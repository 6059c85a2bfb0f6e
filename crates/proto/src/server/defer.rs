//! What becomes of a request that cannot go on promptly.
//!
//! Its bytes are dropped, and only its announcement is kept. It then waits at its sender until a
//! core is free, unless another replica would do better, its deadline cannot be met, or the overload
//! is lasting. A response that waits long for the outgoing link gets the same verdicts.

use std::time::Duration;

use super::request::{Arriving, Stage};
use super::{Commitment, Server};
use crate::Time;
use crate::credit::{Class, Clearance};
use crate::message::Inbound;
use crate::tuning::{LOAD_REFUSING, REFUSAL_MARGIN_PARTS};
use crate::wire::{Kind, Reason};

impl Server {
    /// Drops a request's bytes, and has it wait for its turn if it should.
    pub(super) fn defer(&mut self, now: Time, key: usize) {
        let request = &self.requests[key];
        let sent_bytes = match &request.stage {
            Stage::Arriving(arriving) => arriving.inbound.sent_bytes(),
            _ => request.announce.size,
        };
        let window_bytes = self.link.window_bytes_at(request.announce.round_trip());
        let inbound = Inbound::new(request.announce.size, (0, sent_bytes), window_bytes);
        self.hold_bytes(key, 0);
        self.enter(key, Stage::Arriving(Arriving::new(inbound)));
        let wait = self.predict_wait(now, key, Commitment::Deferred);
        let start_at = self.requests[key].announced_at + wait;
        self.requests[key].wait = wait;
        // A lane that is behind catches up only if it sends nothing but answers.
        let is_behind = self.backlog.is_present(now);
        // Grants are paced, so the round trip that the prediction leaves out may be spent in line.
        let granted_by = start_at + self.requests[key].announce.round_trip();
        match self.verdict(now, key, start_at) {
            Some(reason) if !is_behind => return self.turn_down(key, reason),
            // The caller will not have probed by then.
            _ if is_behind || granted_by < now + self.settings.queue_target() => {}
            _ => self.give_notice(now, key, granted_by),
        }
        self.counters.deferred += 1;
        self.join_line(now, key, Class::Deferred, self.requests[key].announced_at);
    }

    /// Why a request that would start at `start_at` should not wait here, if it should not.
    fn verdict(&self, now: Time, key: usize, start_at: Time) -> Option<Reason> {
        let request = &self.requests[key];
        if self.should_move(now, key, start_at - request.announced_at) {
            return Some(Reason::Deflected);
        }
        let is_refused = start_at >= self.latest_start(key)
            || self.link.service(request.target()).load(now) > LOAD_REFUSING
            || request.announce.kind == Kind::Hedge
            || !self.settings.grants.waits_for_cores();
        is_refused.then_some(Reason::Busy)
    }

    /// Whether another replica is the better bet for a read that has this `wait` for a core.
    pub(super) fn should_move(&self, now: Time, key: usize, wait: Duration) -> bool {
        let request = &self.requests[key];
        let is_longer = |after| wait + self.uplink_wait(now, request.target()) > after;
        request.moves_after(&self.settings).is_some_and(is_longer)
    }

    /// A later start would leave no time for the answer, or for a refusal, to reach the caller.
    fn latest_start(&self, key: usize) -> Time {
        let request = &self.requests[key];
        let margin = request.announce.timeout / REFUSAL_MARGIN_PARTS;
        request.deadline()
            - request.announce.round_trip()
            - margin
            - self.workers.cost(request.target())
    }

    /// Tells the caller not to probe for a while. Prompt requests may pass this one, so that is for
    /// several times as long as it is predicted to wait, or has waited.
    pub(super) fn give_notice(&mut self, now: Time, key: usize, start_at: Time) {
        let request = &mut self.requests[key];
        request.notice_of_delay = Some(4 * (start_at - now).max(now - request.announced_at));
        self.send(key);
    }

    /// Sets the time at which a request that is waiting is next judged.
    pub(super) fn review_in(&mut self, now: Time, key: usize, time: Duration) {
        let latest = self.latest_start(key).max(now + self.settings.queue_target());
        self.timers.set(key, self.requests[key].forget_at.min(latest).min(now + time));
    }

    /// Judges a deferred request again, or a response that waits for the link.
    pub(super) fn review(&mut self, now: Time, key: usize) {
        if now >= self.requests[key].deadline() {
            // Its caller has stopped waiting, and needs no word.
            return self.discard(key, Reason::Forgotten);
        }
        if self.backlog.is_present(now) {
            return self.review_in(now, key, self.settings.queue_target());
        }
        if let Some(reason) = self.verdict(now, key, now) {
            return self.turn_down(key, reason);
        }
        if self.requests[key].told_at == Time::ZERO {
            self.give_notice(now, key, now + self.settings.core_wait_max);
        }
        self.review_in(now, key, self.settings.core_wait_max);
    }

    /// A read changed nothing, so until its first byte has left it can still be turned down.
    pub(super) fn review_response(&mut self, now: Time, key: usize) {
        let request = &mut self.requests[key];
        let Stage::Answered(answered) = &mut request.stage else { return };
        if answered.clearance != Clearance::Waiting {
            return;
        }
        if answered.outbound.has_begun() || request.target.is_none_or(|target| target.is_write) {
            self.send_queue.leave(key);
            return self.clear_response(key);
        }
        self.review(now, key);
    }

    pub(super) fn clear_response(&mut self, key: usize) {
        if let Stage::Answered(answered) = &mut self.requests[key].stage {
            answered.clearance = Clearance::Given;
        }
        self.send(key);
    }
}
