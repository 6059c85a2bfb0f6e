//! Late binding: a long read waits at several replicas, and runs on the first to have a core free.
//!
//! Nothing that a caller knows can say which that will be. But a request's bytes stay at their
//! sender until they are granted, so waiting in a second queue costs only an announcement. Once a
//! long read's attempt has not started at once, its caller announces *standbys* at other replicas.
//! The first grant gets the bytes, and every other announcement is cancelled. So the replicas work
//! as if they had one queue, whatever their speeds, and however many callers there are.
//!
//! A standby is never probed or hedged. Its loss costs only the chance of an earlier start.

use super::call::OpenCall;
use super::origin::Estimate;
use super::{Call, Caller};
use crate::Time;
use crate::tuning::{COST_A_STANDBY, CREDIT_MAX};
use crate::wire::Frame;

/// A session that has this many open gets no more standbys. Its server has no core to spare.
const OPEN_ATTEMPTS_MAX: usize = CREDIT_MAX as usize;

impl Call {
    /// Whether it is a long read that could run elsewhere, by this `estimate` of its method.
    #[inline]
    pub(super) fn may_bind_late(&self, estimate: &Estimate) -> bool {
        !estimate.cost().is_zero()
            && !self.is_write
            && self.may_retry
            && self.replicas.routes.len() > 1
    }
}

impl<T> Caller<T> {
    /// Announces a call at as many other replicas as its cost is worth. If it cannot have them all
    /// now, it tries again once it has waited twice as long.
    pub(super) fn open_standbys(&mut self, now: Time, key: usize) {
        let OpenCall { call, attempts, standbys, refused, .. } = &self.calls[key];
        let cost = call.replicas.origin.estimate(call.method).cost();
        let asked = attempts.iter().chain(standbys).map(|&it| self.attempts[it].replica);
        let mut left_out = asked.fold(*refused, |all, replica| all | 1 << replica);
        let others = call.replicas.routes.len() - left_out.count_ones() as usize;
        let worth = cost.div_duration_f32(COST_A_STANDBY) as usize;
        let mut wanted = worth.saturating_sub(standbys.len()).min(others);
        let again_at = now + cost.max(now - call.started_at);
        // An attempt that has not left this host waits for no core.
        let is_waiting = attempts.iter().any(|&it| self.attempts[it].was_announced);
        while is_waiting
            && wanted > 0
            && let Some(replica) = self.untried_replica(now, key, left_out)
        {
            left_out |= 1 << replica;
            let call = &self.calls[key].call;
            let session =
                self.sessions.of_route(&call.replicas.routes[replica], call.method.service);
            if session.is_none_or(|it| self.sessions[it].attempts.len() < OPEN_ATTEMPTS_MAX) {
                self.open_standby(now, key, replica);
                wanted -= 1;
            }
        }
        self.calls[key].standby_at = if wanted > 0 { again_at } else { Time::NEVER };
        self.set_timer(key);
    }

    /// Says whether the standby has become its call's attempt, which should now take the `frame`.
    pub(super) fn on_standby_frame(&mut self, now: Time, key: usize, frame: Frame) -> bool {
        if !matches!(frame, Frame::Grant { .. }) || !self.attempts[key].was_announced {
            self.abandon_attempt(key, false);
            return false;
        }
        // Its bytes leave before the cancels do.
        self.send(key);
        let attempt = &mut self.attempts[key];
        attempt.is_standby = false;
        let (call, open) = (attempt.call, &mut self.calls[attempt.call]);
        open.standbys.retain(|other| *other != key);
        (open.tried, open.retry_at) = (open.tried | 1 << attempt.replica, Time::NEVER);
        while let Some(&other) = self.calls[call].attempts.last() {
            self.abandon_attempt(other, false);
        }
        self.calls[call].attempts.push(key);
        self.note_progress(now, key);
        self.set_timer(call);
        self.counters.standbys_granted += 1;
        true
    }

    /// For a call that has found a core, or has ended.
    pub(super) fn close_standbys(&mut self, key: usize) {
        self.calls[key].standby_at = Time::NEVER;
        while let Some(&standby) = self.calls[key].standbys.last() {
            self.abandon_attempt(standby, false);
        }
    }
}
