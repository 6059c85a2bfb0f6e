//! Grants for responses. A page's responses are an incast too, so they share the link's budget.

use std::collections::VecDeque;
use std::time::Duration;

use super::Caller;
use crate::Time;
use crate::tuning::RECONSIDER_AFTER;

/// What waits for room on the link, first come first served.
pub(super) struct Line {
    /// Attempts whose responses want a grant.
    pub(super) keys: Vec<usize>,
    /// Calls that have not been sent.
    pub(super) held: VecDeque<usize>,
    pub(super) reconsider_at: Time,
}

impl Default for Line {
    fn default() -> Self {
        Self { keys: Vec::new(), held: VecDeque::new(), reconsider_at: Time::NEVER }
    }
}

impl<T> Caller<T> {
    pub(super) fn join_line(&mut self, now: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        if !std::mem::replace(&mut attempt.is_in_line, true) {
            self.line.keys.push(key);
            self.line.reconsider_at = now;
        }
    }

    /// How long answers are waiting at this host: unread in its socket, or for a grant.
    pub(super) fn answers_wait(&self, now: Time) -> Duration {
        let eldest = self.line.keys.first().map(|&key| self.attempts[key].replied_at);
        self.backlog.wait(now).max(eldest.map_or(Duration::ZERO, |at| now - at))
    }

    pub(super) fn grant(&mut self, now: Time) {
        if now < self.line.reconsider_at {
            return;
        }
        let mut keys = std::mem::take(&mut self.line.keys);
        keys.retain(|&key| !self.try_grant(now, key));
        self.line.keys = keys;
        self.open_held(now);
        let is_empty = self.line.keys.is_empty() && self.line.held.is_empty();
        self.line.reconsider_at = if is_empty { Time::NEVER } else { now + RECONSIDER_AFTER };
    }

    /// Returns whether the response has all the credit that it wants.
    fn try_grant(&mut self, now: Time, key: usize) -> bool {
        let attempt = &mut self.attempts[key];
        let link = &self.calls[attempt.call].call.replicas.origin.link;
        let (_, inbound) = attempt.response.as_mut().expect("only responses are in line");
        if !inbound.holds_credit() {
            // The wait is ours, so it is no reason to probe or hedge.
            attempt.probe_at = attempt.probe_at.max(now + attempt.timeout);
        }
        if !link.has_room(now, inbound.credit_wanted(link)) {
            return false;
        }
        if !inbound.holds_credit() {
            // A server on probation gets one grant at a time: the last has had its lease.
            let session = &mut self.sessions[attempt.session];
            if session.probation.is_on(now) && now < session.granted_at + attempt.timeout {
                return false;
            }
            session.granted_at = now;
        }
        inbound.grant(now, link);
        link.note_round_trip(self.sessions.round_trip(attempt.session));
        attempt.is_in_line = inbound.wants_grant(link);
        let is_done = !attempt.is_in_line;
        self.counters.grants += 1;
        self.send(key);
        is_done
    }
}
