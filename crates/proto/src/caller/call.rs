//! A call's life: when it probes, hedges, tries again or ends.
//!
//! A write has one attempt open at a time, and gets another only after a definite refusal. That,
//! and a server running each attempt at most once, is all there is to at-most-once.

use arrayvec::ArrayVec;
use rand::Rng;

use super::attempt::Attempt;
use super::{Call, Caller, Ending, Refusal};
use crate::credit::Clearance;
use crate::tuning::RECONSIDER_AFTER;
use crate::wire::Reason;
use crate::{MESSAGE_BYTES_MAX, Time};

const CALLS_MAX: usize = 1 << 16;
const OPEN_ATTEMPTS_MAX: usize = 3;
const ATTEMPTS_MAX: u32 = 6;

/// A call that has not ended, and its attempts that are open.
pub(super) struct OpenCall<T> {
    pub(super) call: Call,
    pub(super) token: T,
    pub(super) attempts: ArrayVec<usize, OPEN_ATTEMPTS_MAX>,
    pub(super) attempts_made: u32,
    /// One bit for each replica.
    pub(super) tried: u8,
    pub(super) started_at: Time,
    retry_at: Time,
}

impl<T> OpenCall<T> {
    pub(super) fn is_half_over(&self, now: Time) -> bool {
        now - self.started_at > self.call.deadline - now
    }
}

impl<T> Caller<T> {
    /// Starts a call. `token` comes back exactly once, from [`poll_ending`](Self::poll_ending).
    pub fn start(&mut self, now: Time, call: Call, token: T) {
        assert!(call.payload.len() <= MESSAGE_BYTES_MAX);
        if call.deadline <= now {
            return self.endings.push_back((token, Ending::Timeout));
        }
        if self.calls.len() >= CALLS_MAX {
            self.counters.turned_away += 1;
            return self.endings.push_back((token, Ending::Busy(Refusal::CallerOverloaded)));
        }
        if call.replicas.origin.sheds(now, call.method, call.priority) {
            self.counters.shed += 1;
            return self.endings.push_back((token, Ending::Busy(Refusal::Overloaded)));
        }
        self.ping_silent_replicas(now, &call);
        let (attempts, started_at, retry_at) = (ArrayVec::new(), now, Time::NEVER);
        let open =
            OpenCall { call, token, attempts, attempts_made: 0, tried: 0, started_at, retry_at };
        let key = self.calls.insert(open);
        self.open_or_hold(now, key);
    }

    fn ping_silent_replicas(&mut self, now: Time, call: &Call) {
        let from = (call.replicas.origin.source, self.lane);
        for route in call.replicas.routes.iter().filter(|route| route.take_ping(now)) {
            let session = self.sessions.find_or_open(now, route, from, &mut self.random);
            self.sessions[session].owes_ping = true;
            self.sessions.ready.join(session);
        }
    }

    pub(super) fn end(&mut self, key: usize, ending: Ending) {
        while let Some(&attempt) = self.calls[key].attempts.last() {
            self.abandon_attempt(attempt, false);
        }
        if self.calls[key].attempts_made == 0 {
            self.stop_holding(key);
        }
        self.timers.cancel(key);
        let open = self.calls.remove(key);
        self.endings.push_back((open.token, ending));
    }

    /// Refuses a call that has used half its time and has not left this host. A host that sent all
    /// it was given, however late, would have every answer come just after its deadline.
    pub(super) fn shed(&mut self, key: usize) {
        self.counters.shed += 1;
        self.end(key, Ending::Busy(Refusal::CallerOverloaded));
    }

    pub(super) fn set_timer(&mut self, key: usize) {
        let open = &self.calls[key];
        let probes = open.attempts.iter().map(|&attempt| self.attempts[attempt].probe_at);
        self.timers.set(key, probes.fold(open.call.deadline.min(open.retry_at), Time::min));
    }

    pub(super) fn on_call_timer(&mut self, now: Time, key: usize) {
        let open = &mut self.calls[key];
        if open.call.deadline <= now {
            return self.time_out(now, key);
        }
        if open.retry_at <= now {
            open.retry_at = Time::NEVER;
            let replica = self.next_replica(now, key);
            return self.open_attempt(now, key, replica);
        }
        let is_unsent = |&attempt: &usize| {
            self.attempts[attempt].is_sending && !self.attempts[attempt].was_announced
        };
        if open.attempts_made == 1 && open.attempts.iter().all(is_unsent) && open.is_half_over(now)
        {
            return self.shed(key);
        }
        for attempt in open.attempts.clone() {
            if self.attempts[attempt].probe_at <= now {
                self.on_overdue(now, key, attempt);
            }
        }
        self.set_timer(key);
    }

    fn time_out(&mut self, now: Time, key: usize) {
        let open = &self.calls[key];
        let Some(&last) = open.attempts.last() else { return self.shed(key) };
        // Behind a congested path the server's own reports say nothing of the overload.
        if 2 * self.sessions.round_trip(self.attempts[last].session) > now - open.started_at {
            open.call.replicas.origin.note_load(now, open.call.method, 1.0);
        }
        while let Some(&attempt) = self.calls[key].attempts.last() {
            self.abandon_attempt(attempt, true);
        }
        self.end(key, Ending::Timeout);
    }

    /// An attempt has made no progress for too long. It may be lost, which a probe repairs, or in
    /// the hands of a stalled core or a dead server, which only another replica gets past.
    fn on_overdue(&mut self, now: Time, key: usize, attempt: usize) {
        let this = &mut self.attempts[attempt];
        if this.clearance == Clearance::Waiting || this.is_sending || self.backlog.is_present(now) {
            // The delay is ours, and the answer may be waiting unread.
            return this.probe_at = now + this.timeout / 4 + RECONSIDER_AFTER;
        }
        let rounds = self.note_overdue(now, attempt);
        let open = &self.calls[key];
        let is_heard = |&other: &usize| {
            other != attempt && !open.call.replicas.routes[self.attempts[other].replica].is_silent()
        };
        // Leaving a dead server moves load and adds none, so that needs no spare capacity.
        self.attempts[attempt].is_hedge &= open.attempts.iter().any(is_heard);
        let is_wanted = !self.hedge(now, key, attempt, rounds) || rounds > 1;
        if is_wanted && self.sessions[self.attempts[attempt].session].may_probe(now) {
            self.probe(now, attempt);
        }
    }

    /// Starts a read again on another replica, beside its `slow` attempt. Says whether it did.
    fn hedge(&mut self, now: Time, key: usize, slow: usize, rounds: u32) -> bool {
        let OpenCall { call, attempts, tried, .. } = &self.calls[key];
        // A second copy of a long request costs the link more than a first probe costs the call.
        let is_cheap = call.payload.len() <= call.replicas.origin.link.window_bytes() as usize;
        let has_spare_room =
            call.replicas.origin.estimate(call.method).shedding.has_spare_room(now);
        let is_useful = !call.is_write
            && call.may_hedge
            && attempts.last() == Some(&slow)
            && !attempts.is_full()
            && call.replicas.has_untried(*tried)
            && (is_cheap && has_spare_room || rounds > 1);
        if is_useful {
            self.counters.hedges += 1;
            let replica = self.next_replica(now, key);
            self.open_attempt(now, key, replica);
        }
        is_useful
    }

    pub(super) fn on_refusal(&mut self, now: Time, attempt: usize, why: Reason) {
        let Attempt { call: key, timeout, .. } = self.close_attempt(attempt);
        let OpenCall { call, attempts, attempts_made, tried, .. } = &self.calls[key];
        if call.is_write && why == Reason::Forgotten {
            return self.end(key, Ending::Timeout);
        }
        let may_retry = call.may_retry && *attempts_made < ATTEMPTS_MAX;
        let has_spare_room =
            call.replicas.origin.estimate(call.method).shedding.has_spare_room(now);
        let may_move = match why {
            // A hedge that is deflected goes on, since the attempt beside it is still stuck.
            Reason::Deflected => true,
            Reason::Busy => {
                attempts.is_empty() && has_spare_room && !self.calls[key].is_half_over(now)
            }
            Reason::Declined | Reason::Forgotten => attempts.is_empty(),
        };
        if may_retry && may_move && call.replicas.has_untried(*tried) {
            self.counters.retries += 1;
            let replica = self.next_replica(now, key);
            return self.open_attempt(now, key, replica);
        }
        if let Some(&other) = attempts.first() {
            // A hedge that was ignored is the call's only hope now.
            if std::mem::take(&mut self.attempts[other].is_hedge) {
                self.probe(now, other);
            }
            return;
        }
        // A server says `Busy` only if waiting would not help. Any other refusal may soon pass.
        let retry_at = now + (timeout * *attempts_made).mul_f32(self.random.random_range(0.0..1.0));
        if !may_retry || why == Reason::Busy || retry_at >= call.deadline {
            let why = if why == Reason::Busy { Refusal::Deadline } else { Refusal::Declined };
            return self.end(key, Ending::Busy(why));
        }
        self.counters.retries += 1;
        self.calls[key].retry_at = retry_at;
        self.set_timer(key);
    }

    /// The server is not the incarnation that `session` was with, so nothing sent on it will be
    /// answered. A write that was sent may have run in the last one, and must not be sent again.
    pub(super) fn on_reset(&mut self, now: Time, session: usize) {
        self.counters.resets += 1;
        let keys: Vec<_> = self.sessions[session].attempts.keys().collect();
        let closed: Vec<_> = keys.into_iter().map(|key| self.close_attempt(key)).collect();
        self.sessions.close(session);
        for attempt in closed {
            // A shard that names one server twice can have two attempts of a call on one session.
            let Some(open) = self.calls.get(attempt.call) else { continue };
            let may_have_run = open.call.is_write && attempt.was_announced;
            if !may_have_run && open.attempts_made < ATTEMPTS_MAX {
                self.open_attempt(now, attempt.call, attempt.replica);
            } else if open.attempts.is_empty() {
                self.end(attempt.call, Ending::Timeout);
            }
        }
    }

    fn next_replica(&mut self, now: Time, key: usize) -> usize {
        let OpenCall { call, tried, .. } = &self.calls[key];
        call.replicas.choose_untried(now, call.method.service, self.random.random(), *tried)
    }
}
