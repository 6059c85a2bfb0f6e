//! What a caller sends unasked is limited by what comes back.
//!
//! Each session has *credit*. An attempt or a probe spends one. A refusal or a notice returns one,
//! and a response or word that it is running two, so a burst doubles with each round trip. A
//! silence halves what is left. Attempts without credit wait here while a ping asks for more, which
//! only a server that is keeping up answers in time. So no load can multiply, whatever is lost.

use std::time::Duration;

use super::Caller;
use crate::Time;
use crate::tuning::{CREDIT_MAX, LOAD_MEMORY, PING_EVERY};

pub(super) struct Credit {
    balance: u32,
    /// When a ping last asked for more, unless that has been answered.
    asked_at: Time,
    halved_at: Time,
}

impl Default for Credit {
    fn default() -> Self {
        Self { balance: CREDIT_MAX, asked_at: Time::ZERO, halved_at: Time::ZERO }
    }
}

impl Credit {
    pub(super) fn spend(&mut self) -> bool {
        self.balance.checked_sub(1).inspect(|&left| self.balance = left).is_some()
    }

    /// Handlers may take far longer to answer than their server takes to receive, so a prompt pong
    /// returns all the credit. A late one returns one, to start again with.
    pub(super) fn note_pong(&mut self, after: Duration) {
        if after <= PING_EVERY {
            (self.balance, self.asked_at) = (CREDIT_MAX, Time::ZERO);
        }
        self.earn(1);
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
        if session.throttled.len() == 0 && session.credit.spend() {
            return self.send(key);
        }
        attempt.is_throttled = true;
        session.throttled.insert(attempt.number, key);
        self.counters.throttled += 1;
        self.ask_for_credit(now, self.attempts[key].session);
    }

    pub(super) fn release_throttled(&mut self, now: Time, session: usize) {
        while let Some((number, key)) = self.sessions[session].throttled.oldest() {
            if !self.sessions[session].credit.spend() {
                return self.ask_for_credit(now, session);
            }
            self.sessions[session].throttled.remove(number);
            // Its wait here says nothing of its server, so it starts afresh.
            (self.attempts[key].is_throttled, self.attempts[key].rounds) = (false, 0);
            self.note_progress(now, key);
            self.send(key);
        }
        // Their timers have backed off, and would find the credit gone again.
        while let Some((_, key)) = self.sessions[session].unprobed.oldest() {
            if self.sessions[session].credit.balance == 0 {
                return self.ask_for_credit(now, session);
            }
            self.probe(now, key);
        }
    }

    /// A probe of a silent server is likely lost, and the next may be a second off.
    pub(super) fn probe_again_once_heard(&mut self, now: Time, key: usize) {
        let attempt = &self.attempts[key];
        let session = &mut self.sessions[attempt.session];
        if attempt.probe_at - now > attempt.timeout.max(LOAD_MEMORY)
            && session.route.is_away(now)
            && session.unprobed.get(attempt.number).is_none()
        {
            session.unprobed.insert(attempt.number, key);
        }
    }

    /// A silent server has pings of its own, at gaps that grow.
    pub(super) fn ask_for_credit(&mut self, now: Time, key: usize) {
        let session = &mut self.sessions[key];
        let is_due = match session.route.is_silent() {
            true => session.route.take_ping(now),
            false => now - session.credit.asked_at > PING_EVERY,
        };
        if is_due {
            session.credit.asked_at = now;
            session.owes_ping = true;
            self.sessions.ready.join(key);
        }
    }
}
