//! Grants for responses. A page's responses are an incast too, so they share the link's budget.

use super::Caller;
use crate::Time;
use crate::credit::RECONSIDER_AFTER;

/// Attempts whose responses want a grant, first come first served.
pub(super) struct Line {
    pub(super) keys: Vec<usize>,
    pub(super) reconsider_at: Time,
}

impl Default for Line {
    fn default() -> Self {
        Self { keys: Vec::new(), reconsider_at: Time::NEVER }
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

    pub(super) fn grant(&mut self, now: Time) {
        if now < self.line.reconsider_at {
            return;
        }
        let mut keys = std::mem::take(&mut self.line.keys);
        keys.retain(|&key| !self.try_grant(now, key));
        self.line.reconsider_at =
            if keys.is_empty() { Time::NEVER } else { now + RECONSIDER_AFTER };
        self.line.keys = keys;
    }

    fn try_grant(&mut self, now: Time, key: usize) -> bool {
        let attempt = &mut self.attempts[key];
        let link = &self.calls[attempt.call].call.replicas.origin.link;
        let (_, inbound) = attempt.response.as_mut().expect("only responses are in line");
        if !inbound.holds_credit() {
            // The wait is ours, so it is no reason to probe or hedge.
            attempt.probe_at = attempt.probe_at.max(now + attempt.patience);
        }
        if !link.has_room(now, inbound.credit_wanted(link)) {
            return false;
        }
        inbound.grant(now, link);
        attempt.is_in_line = false;
        self.counters.grants += 1;
        self.send(key);
        true
    }
}
