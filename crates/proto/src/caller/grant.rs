//! Grants for responses. A page's responses are an incast too, so they share the link's budget.

use std::time::Duration;

use super::Caller;
use crate::Time;
use crate::tuning::{RECONSIDER_AFTER, RESPONSE_LEASE};

/// What waits for room on the link, first come first served.
pub(super) struct GrantQueue {
    /// Attempts whose responses want a grant.
    pub(super) keys: Vec<usize>,
    pub(super) reconsider_at: Time,
}

impl Default for GrantQueue {
    fn default() -> Self {
        Self { keys: Vec::new(), reconsider_at: Time::NEVER }
    }
}

impl<T> Caller<T> {
    pub(super) fn enqueue(&mut self, now: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        if !std::mem::replace(&mut attempt.is_queued, true) {
            self.grant_queue.keys.push(key);
            self.grant_queue.reconsider_at = now;
        }
    }

    /// How long answers wait in this lane's socket or for a grant, or requests for the link.
    pub(super) fn own_wait(&self, now: Time) -> Duration {
        let eldest = self.grant_queue.keys.first().map(|&key| self.attempts[key].replied_at);
        let answers = self.backlog.wait(now).max(eldest.map_or(Duration::ZERO, |at| now - at));
        answers.max(self.send_queue.longest_wait(now))
    }

    pub(super) fn grant(&mut self, now: Time) {
        if now < self.grant_queue.reconsider_at {
            return;
        }
        let mut keys = std::mem::take(&mut self.grant_queue.keys);
        keys.retain(|&key| !self.try_grant(now, key));
        self.grant_queue.keys = keys;
        let is_empty = self.grant_queue.keys.is_empty();
        self.grant_queue.reconsider_at =
            if is_empty { Time::NEVER } else { now + RECONSIDER_AFTER };
    }

    /// A slow method is probed only after long, so its response's credit has a time of its own.
    pub(super) fn renew_lease(&mut self, now: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        let at = now + attempt.terms.path + RESPONSE_LEASE;
        let holds_credit = attempt.response.as_ref().is_some_and(|(_, it)| it.holds_credit());
        let at = if holds_credit { at } else { Time::NEVER };
        if at < std::mem::replace(&mut attempt.lease_ends_at, at) {
            self.set_timer(self.attempts[key].call);
        }
    }

    /// Nor does a slow method explain a silence while its request is being granted.
    pub(super) fn expect_word_of_request(&mut self, now: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        let time = attempt.short_timeout();
        if attempt.response.is_none() && time < attempt.terms.timeout {
            attempt.lease_ends_at = now + time;
            self.set_timer(self.attempts[key].call);
        }
    }

    /// A request may well be whole and running, so it is only asked about, and is not overdue.
    pub(super) fn on_lease_timer(&mut self, now: Time, key: usize) {
        self.end_lease(now, key);
        let attempt = &self.attempts[key];
        let is_waiting = attempt.request.ready_bytes() > 0 || attempt.bar.is_down();
        if attempt.response.is_none() && attempt.was_announced && !is_waiting {
            self.probe(now, key);
        }
    }

    /// Takes back the credit of a response. Bytes that were granted are still taken if they come.
    pub(super) fn end_lease(&mut self, now: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        attempt.lease_ends_at = Time::NEVER;
        if let Some((_, inbound)) = attempt.response.as_mut().filter(|(_, it)| it.holds_credit()) {
            self.counters.leases_expired += 1;
            self.sessions[attempt.terms.session]
                .probation
                .note_wasted_grant(now, inbound.credit_bytes());
            inbound.release(&self.calls[attempt.call].call.replicas.origin.link);
        }
    }

    /// The session's server has been heard from, so its responses may have the link again.
    pub(super) fn release_parked(&mut self, now: Time, session: usize) {
        while let Some((number, key)) = self.sessions[session].parked.oldest() {
            self.sessions[session].parked.remove(number);
            self.attempts[key].replied_at = now;
            self.note_progress(now, key);
            self.enqueue(now, key);
        }
    }

    /// Returns whether the response leaves the queue.
    fn try_grant(&mut self, now: Time, key: usize) -> bool {
        let attempt = &mut self.attempts[key];
        let session = &mut self.sessions[attempt.terms.session];
        if now - session.unanswered_grant_at >= attempt.terms.path + RESPONSE_LEASE {
            // A dead server's responses would take turns to hold the link. A ping takes none of it.
            if session.parked.get(attempt.terms.number).is_none() {
                session.parked.insert(attempt.terms.number, key);
            }
            (attempt.is_queued, session.owes_ping) = (false, true);
            self.sessions.ready.join(attempt.terms.session);
            return true;
        }
        let link = &self.calls[attempt.call].call.replicas.origin.link;
        let (_, inbound) =
            attempt.response.as_mut().expect("only responses are in the grant queue");
        if !inbound.holds_credit() {
            // The wait is ours, so it is no reason to probe or hedge.
            attempt.probe_at = attempt.probe_at.max(now + attempt.terms.timeout);
        }
        if !link.has_room(now, inbound.credit_wanted(link)) {
            return false;
        }
        if !inbound.holds_credit() {
            // A server on probation gets one grant at a time: the last has had its lease.
            let lease = attempt.terms.timeout.min(attempt.terms.path + RESPONSE_LEASE);
            if session.probation.is_on(now) && now < session.granted_at + lease {
                return false;
            }
            session.granted_at = now;
        }
        session.unanswered_grant_at = session.unanswered_grant_at.min(now);
        inbound.grant(now, link);
        link.note_round_trip(self.sessions.round_trip(attempt.terms.session));
        attempt.is_queued = inbound.wants_grant(link);
        let is_done = !attempt.is_queued;
        self.counters.grants += 1;
        self.send(key);
        self.renew_lease(now, key);
        is_done
    }
}
