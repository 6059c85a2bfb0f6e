//! What a caller sends unasked is limited by what comes back.
//!
//! Each session has *credit*. An attempt or a probe spends one. A refusal or a notice returns
//! one, and a response or word that it is running two, so a burst doubles with each round trip. A
//! silence halves what is left. Attempts without credit wait here, and only pings go to a silent
//! server, so no load can multiply, whatever is lost.

use std::time::Duration;

use super::Caller;
use crate::Time;
use crate::tuning::{CREDIT_MAX, PING_EVERY};

pub(super) struct Credit {
    balance: u32,
    spent_at: Time,
    halved_at: Time,
}

impl Default for Credit {
    fn default() -> Self {
        Self { balance: CREDIT_MAX, spent_at: Time::ZERO, halved_at: Time::ZERO }
    }
}

impl Credit {
    /// Time refills a trickle, or a session whose calls had all timed out would never send again. A
    /// server that `is_silent` is pinged instead.
    pub(super) fn spend(&mut self, now: Time, is_silent: bool) -> bool {
        let may_send = self.balance > 0 || !is_silent && now - self.spent_at >= PING_EVERY;
        if may_send {
            (self.balance, self.spent_at) = (self.balance.saturating_sub(1), now);
        }
        may_send
    }

    pub(super) fn earn(&mut self, credit: u32) {
        self.balance = CREDIT_MAX.min(self.balance + credit);
    }

    /// The attempts that fall overdue within one `timeout` have met the same silence.
    pub(super) fn note_silence(&mut self, now: Time, timeout: Duration) {
        if now - self.halved_at >= timeout {
            (self.balance, self.halved_at) = (self.balance / 2, now);
        }
    }
}

impl<T> Caller<T> {
    /// Sends a new attempt, now or once its session has credit.
    pub(super) fn send_or_throttle(&mut self, now: Time, key: usize) {
        let attempt = &mut self.attempts[key];
        let session = &mut self.sessions[attempt.session];
        if session.throttled.len() == 0 && session.spend_credit(now) {
            return self.send(key);
        }
        attempt.is_throttled = true;
        session.throttled.insert(attempt.number, key);
        self.counters.throttled += 1;
    }

    pub(super) fn release_throttled(&mut self, now: Time, session: usize) {
        while let Some((number, key)) = self.sessions[session].throttled.oldest()
            && self.sessions[session].spend_credit(now)
        {
            self.sessions[session].throttled.remove(number);
            // Its wait here says nothing of its server, so it starts afresh.
            (self.attempts[key].is_throttled, self.attempts[key].rounds) = (false, 0);
            self.note_progress(now, key);
            self.send(key);
        }
    }
}
