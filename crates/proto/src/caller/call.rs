//! A call's life: when it probes, hedges, tries again or ends.
//!
//! A write has one attempt open at a time, and gets another only after a definite refusal. That,
//! and a server running each attempt at most once, is all there is to at-most-once.

use std::time::Duration;

use arrayvec::ArrayVec;
use rand::Rng;

use super::attempt::Attempt;
use super::{Call, Caller, Ending};
use crate::wire::Reason;
use crate::{MESSAGE_BYTES_MAX, Time};

const CALLS_MAX: usize = 1 << 16;
const OPEN_ATTEMPTS_MAX: usize = 3;
const ATTEMPTS_MAX: u32 = 6;

/// A second copy of a larger request costs the link more than waiting costs the call.
const HEDGED_BYTES_MAX: usize = 128 << 10;

/// By the round after these, about 5 ms by default, even an overloaded server would have refused.
const BUDGETED_ROUNDS: u32 = 2;

const RETRY_AFTER_MIN: Duration = Duration::from_micros(50);

/// A call that has not ended, and its attempts that are open.
pub(super) struct OpenCall<T> {
    pub(super) call: Call,
    token: T,
    pub(super) attempts: ArrayVec<usize, OPEN_ATTEMPTS_MAX>,
    pub(super) attempts_made: u32,
    /// One bit for each replica.
    pub(super) tried: u8,
    pub(super) started_at: Time,
    retry_at: Time,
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
            return self.endings.push_back((token, Ending::Busy));
        }
        if call.replicas.origin.sheds(now, call.method, call.priority) {
            self.counters.shed += 1;
            return self.endings.push_back((token, Ending::Busy));
        }
        self.ping_silent_replicas(now, &call);
        call.replicas.origin.extras(call.method).earn(now);
        if call.replicas.routes.len() > 1 {
            call.replicas.origin.moves(call.method).earn(now);
        }
        let cancel_id = call.cancel_id;
        let (attempts, started_at, retry_at) = (ArrayVec::new(), now, Time::NEVER);
        let open =
            OpenCall { call, token, attempts, attempts_made: 0, tried: 0, started_at, retry_at };
        let key = self.calls.insert(open);
        if let Some(cancel_id) = cancel_id {
            self.key_of_cancel_id.insert(cancel_id, key);
        }
        self.open_or_hold(now, key);
    }

    fn ping_silent_replicas(&mut self, now: Time, call: &Call) {
        let from = (call.replicas.origin.source, self.lane);
        for route in call.replicas.routes.iter().filter(|route| route.take_ping(now)) {
            let session = self.sessions.find_or_open(now, (route, 0), from, &mut self.random);
            self.sessions[session].owes_ping = true;
            self.sessions.ready.join(session);
        }
    }

    pub(super) fn end(&mut self, key: usize, ending: Ending) {
        while let Some(&attempt) = self.calls[key].attempts.last() {
            self.abandon_attempt(attempt);
        }
        if self.calls[key].attempts_made == 0 {
            self.stop_holding(key);
        }
        self.timers.cancel(key);
        let open = self.calls.remove(key);
        if let Some(cancel_id) = open.call.cancel_id {
            self.key_of_cancel_id.remove(&cancel_id);
        }
        self.endings.push_back((open.token, ending));
    }

    pub(super) fn set_timer(&mut self, key: usize) {
        let open = &self.calls[key];
        let probes = open.attempts.iter().map(|&attempt| self.overdue_at(attempt));
        self.timers.set(key, probes.fold(open.call.deadline.min(open.retry_at), Time::min));
    }

    fn overdue_at(&self, attempt: usize) -> Time {
        self.attempts[attempt].probe_at + self.lag.waited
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
        for attempt in open.attempts.clone() {
            if self.overdue_at(attempt) <= now {
                self.on_overdue(now, key, attempt);
            }
        }
        self.set_timer(key);
    }

    /// A server that is heard from, and yet does not answer in time, is behind a congested path.
    /// Its reports are too late to say so.
    fn time_out(&mut self, now: Time, key: usize) {
        let OpenCall { call, attempts, .. } = &self.calls[key];
        let Some(&attempt) = attempts.last() else { return self.end(key, Ending::Busy) };
        if self.sessions[self.attempts[attempt].session].backoff.is_congested(now) {
            call.replicas.origin.note_report(now, call.method, None);
        }
        self.end(key, Ending::Timeout);
    }

    /// An attempt has made no progress for too long. The likeliest cause is an overloaded server,
    /// to which more datagrams are fuel, so one that has heard nothing leaves the probing to a
    /// newer one if it can, and at first it spends budget.
    fn on_overdue(&mut self, now: Time, key: usize, attempt: usize) {
        if self.attempts[attempt].is_paced {
            // The wait is ours, so it is no reason to probe or hedge.
            return self.attempts[attempt].note_progress(now);
        }
        let rounds = self.note_overdue(now, attempt);
        let is_long_overdue = rounds > BUDGETED_ROUNDS;
        self.hedge(now, key, attempt, is_long_overdue);
        let (this, newest) = (&self.attempts[attempt], self.calls[key].attempts.last());
        let is_superseded = newest.is_some_and(|&newest| {
            newest != attempt && (!is_long_overdue || self.attempts[newest].replica == this.replica)
        });
        let is_wanted = this.has_progressed || !is_superseded;
        let session = this.session;
        let may_probe = match is_long_overdue {
            _ if !is_wanted => false,
            true => self.sessions[session].backoff.take(now),
            false => this.has_progressed || !self.is_overloaded(now, this) && self.take_extra(key),
        };
        if may_probe {
            self.probe(now, attempt);
        }
    }

    /// Whether there are signs that an attempt is late because of a queue.
    fn is_overloaded(&self, now: Time, attempt: &Attempt) -> bool {
        let call = &self.calls[attempt.call].call;
        self.sessions[attempt.session].backoff.is_congested(now)
            || call.replicas.origin.is_strained(now, call.method)
    }

    /// Starts a read again beside its `slow` attempt. A probe repairs losses, but it cannot help
    /// a request that is in the hands of a stalled core or a dead server.
    fn hedge(&mut self, now: Time, key: usize, slow: usize, is_long_overdue: bool) {
        let open = &self.calls[key];
        let is_useful = !open.call.is_write
            && open.call.may_hedge
            && open.attempts.last() == Some(&slow)
            && !open.attempts.is_full()
            && (open.call.payload.len() <= HEDGED_BYTES_MAX || is_long_overdue);
        if !is_useful {
            return;
        }
        let replica = self.next_replica(now, key);
        let (open, slow) = (&self.calls[key], &self.attempts[slow]);
        // Leaving a dead server moves load and adds none. Only the rounds' backoff limits that.
        let is_failover = is_long_overdue
            && replica != slow.replica
            && open.call.replicas.routes[slow.replica].is_silent();
        let is_fuel = replica == slow.replica && self.is_overloaded(now, slow);
        if is_failover || (!is_fuel && open.attempts_made < ATTEMPTS_MAX && self.take_extra(key)) {
            self.counters.hedges += 1;
            self.open_attempt(now, key, replica);
        }
    }

    pub(super) fn on_refusal(&mut self, now: Time, attempt: usize, why: Reason, after: Duration) {
        let key = self.close_attempt(attempt).call;
        let open = &self.calls[key];
        if open.call.is_write && why == Reason::Forgotten {
            return self.end(key, Ending::Timeout);
        }
        let replica = self.next_replica(now, key);
        let open = &self.calls[key];
        let is_untried = open.tried & (1 << replica) == 0;
        // A hedge that is deflected goes on, since the attempt beside it is still stuck.
        let is_sent_on = why == Reason::Deflected && is_untried && open.call.may_retry;
        if !(open.attempts.is_empty() || is_sent_on && open.attempts_made < ATTEMPTS_MAX) {
            return;
        }
        let retry_at = if is_untried {
            now
        } else {
            // Callers that were refused together must not come back together.
            let wait =
                after.max(RETRY_AFTER_MIN * (1 << (open.attempts_made.min(ATTEMPTS_MAX) - 1)));
            now + wait.mul_f32(self.random.random_range(0.5..1.5))
        };
        let is_useful = open.call.may_retry
            && retry_at < open.call.deadline
            && open.attempts_made < ATTEMPTS_MAX;
        // A handler that declines is not overloaded, and may do so for as long as it catches up.
        let moves = open.call.replicas.origin.moves(open.call.method);
        let may_move =
            || is_untried && (why == Reason::Declined || moves.take(why == Reason::Deflected));
        if !(is_useful && (may_move() || self.take_extra(key))) {
            return self.end(key, Ending::Busy);
        }
        self.counters.retries += 1;
        if retry_at == now {
            self.open_attempt(now, key, replica);
        } else {
            self.calls[key].retry_at = retry_at;
            self.set_timer(key);
        }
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

    fn take_extra(&self, key: usize) -> bool {
        let call = &self.calls[key].call;
        call.replicas.origin.extras(call.method).take()
    }

    fn next_replica(&mut self, now: Time, key: usize) -> usize {
        let OpenCall { call, tried, .. } = &self.calls[key];
        call.replicas.choose_untried(now, call.method.service, self.random.random(), *tried)
    }
}
