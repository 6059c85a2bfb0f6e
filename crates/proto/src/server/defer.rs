//! What becomes of a request that cannot go on promptly.
//!
//! Its bytes are dropped, and only its announcement is kept. It then waits at its sender until a
//! core is free, unless another replica would do better, its deadline cannot be met, or the
//! overload is lasting. A response that waits long for the outgoing link gets the same verdicts.

use std::time::Duration;

use super::request::{Arriving, Request, Stage};
use super::{Commitment, RequestHandle, Server};
use crate::Time;
use crate::credit::{Class, Clearance};
use crate::message::Inbound;
use crate::tuning::{LOAD_REFUSING, RECONSIDER_AFTER, REFUSAL_MARGIN_PARTS};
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
        let slowdown = self.link.service(self.requests[key].target()).slowdown(now);
        let start_at = now + (self.requests[key].announced_at + wait - now).mul_f32(slowdown);
        self.requests[key].wait = wait;
        // Grants are paced, so the round trip that the prediction leaves out may be spent in line.
        let granted_by = start_at + self.requests[key].announce.round_trip();
        match self.verdict(now, key, start_at) {
            // Another replica can still be prompt, unless this lane has been away.
            Some(Reason::Deflected) if self.backlog.is_present(now) => {
                self.discard(key, Reason::Deflected);
                return self.send_later(now, key);
            }
            // An overloaded lane has no time to spare, and silence would draw probes.
            Some(reason) => return self.turn_down(key, reason),
            None if granted_by > now + self.settings.queue_target() => {
                self.give_notice(now, key, granted_by)
            }
            None => {}
        }
        self.counters.deferred += 1;
        self.join_line(now, key, Class::Deferred, self.requests[key].announced_at);
    }

    /// A probe brings a small request's bytes with it. If there is room for them now, taking them
    /// saves the grant, which costs as much as a cache's answer. Returns whether they are expected.
    pub(super) fn take_again(&mut self, now: Time, arrived_at: Time, key: usize) -> bool {
        let Request { session, announce, ref stage, .. } = self.requests[key];
        let Stage::Arriving(Arriving { place: Some((Class::Deferred, _)), .. }) = stage else {
            return false;
        };
        let start_in = self.workers.start_in(self.requests[key].target(), Commitment::Granted);
        let probe_bytes = announce.prefix.min(self.settings.packet_prefix_bytes());
        let is_taken = (1..=probe_bytes).contains(&announce.size)
            && (now - arrived_at) + start_in <= 2 * self.settings.queue_target()
            && self.has_room_for(session, announce.size as usize);
        if is_taken {
            let window_bytes = self.link.window_bytes_at(announce.round_trip());
            let inbound = Inbound::new(announce.size, (announce.size, announce.size), window_bytes);
            self.hold_bytes(key, announce.size as usize);
            self.enter(key, Stage::Arriving(Arriving::new(inbound)));
        }
        is_taken
    }

    /// Why a request that would start at `start_at` should not wait here, if it should not.
    fn verdict(&self, now: Time, key: usize, start_at: Time) -> Option<Reason> {
        let request = &self.requests[key];
        if self.should_move(now, key, start_at - request.announced_at) {
            return Some(Reason::Deflected);
        }
        // After a stall the first cores back predict as if the others would never return. So a
        // request that has already been kept waiting is refused only once its time has run out.
        let was_kept_waiting = now - request.announced_at > self.settings.core_wait_max / 2;
        let earliest_start = if was_kept_waiting { now } else { start_at };
        let is_refused = earliest_start >= self.latest_start(key)
            || self.link.service(request.target()).load(now) > LOAD_REFUSING
            || !self.settings.grants.waits_for_cores();
        // A hedge does not wait. It may be its call's last attempt by now, so the call must go on.
        let is_hedge = request.announce.kind == Kind::Hedge;
        is_refused.then_some(Reason::Busy).or(is_hedge.then_some(Reason::Declined))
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
        self.send_later(now, key);
    }

    fn send_later(&mut self, now: Time, key: usize) {
        let request = &mut self.requests[key];
        if !std::mem::replace(&mut request.is_owed_news, true) {
            self.owed_news.push_back(RequestHandle { key, serial: request.serial });
        }
        if self.owed_news.len() > 2 * self.requests.len() {
            // A lane may never have time to spare, and its requests are forgotten all the same.
            self.owed_news.retain(|news| {
                self.requests.get(news.key).is_some_and(|it| it.serial == news.serial)
            });
        }
        self.spare_time_at = now;
    }

    /// Does one thing for the requests that wait, if the lane has no answer to send and is keeping
    /// up with its socket. A grant or a notice costs as much as a cache's answer, so a lane that
    /// sent hundreds at once would have to defer all that came meanwhile.
    pub(super) fn use_spare_time(&mut self, now: Time) {
        if now < self.spare_time_at {
            return;
        }
        let has_acted = !self.backlog.is_over(now, self.settings.queue_target())
            && (self.recall(now) || self.send_owed_news());
        self.spare_time_at = match self.owed_news.is_empty() && self.line.has_no_deferred() {
            true => Time::NEVER,
            false if has_acted => now,
            false => now + RECONSIDER_AFTER,
        };
    }

    /// Sends the oldest news, with any more for the same caller that follows it.
    fn send_owed_news(&mut self) -> bool {
        let mut session = None;
        while let Some(&RequestHandle { key, serial }) = self.owed_news.front() {
            if let Some(request) = self.requests.get_mut(key).filter(|it| it.serial == serial) {
                let is_news = request.notice_of_delay.is_some()
                    || matches!(request.stage, Stage::Refused(reason) if reason != Reason::Forgotten);
                if is_news && *session.get_or_insert(request.session) != request.session {
                    break;
                }
                request.is_owed_news = false;
                if is_news {
                    self.send(key);
                }
            }
            self.owed_news.pop_front();
        }
        session.is_some()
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
        // The gaps between reviews double, so that a long line costs little to keep.
        let waited = (now - self.requests[key].announced_at).max(self.settings.queue_target());
        if self.backlog.is_present(now) {
            return self.review_in(now, key, waited);
        }
        if let Some(reason) = self.verdict(now, key, now) {
            if now >= self.latest_start(key) {
                // It would have waited longer still.
                self.note_deferred_wait(now, key, 2 * waited);
            }
            self.discard(key, reason);
            return self.send_later(now, key);
        }
        if self.requests[key].told_at == Time::ZERO {
            self.give_notice(now, key, self.requests[key].announced_at + self.requests[key].wait);
        }
        self.review_in(now, key, waited);
    }

    /// Learns how much longer than predicted a deferred request has waited.
    pub(super) fn note_deferred_wait(&self, now: Time, key: usize, waited: Duration) {
        let request = &self.requests[key];
        let ratio = waited.div_duration_f32(request.wait.max(self.settings.core_wait_max));
        self.link.service(request.target()).note_slowdown(now, ratio);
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
