//! The line of requests that want a grant, and the leases of those that have one.

use std::time::Duration;

use super::request::{Arriving, Request, Stage};
use super::{Commitment, Server, Target};
use crate::Time;
use crate::credit::{Candidate, Outlook, RECONSIDER_AFTER, Rank};
use crate::settings::HELD_WAIT_SHARE;

/// Each grant looks at the whole line, so it is kept short.
const LINE_MAX: usize = 1024;

/// A grant is given this much before it is needed: a late one idles a core, and an early one
/// costs only memory.
const EARLY_BY: Duration = Duration::from_micros(50);

/// Requests that need no grant pass those that are held. A read that can move was let in only
/// because its wait is short, so it comes earlier and takes its place in the queue. So does one
/// that has moved as far as it can, which would otherwise wait for all of those.
const MOVABLE_EARLY_BY: Duration = Duration::from_micros(250);

/// A read that can move is deflected once it has been held this much longer than it was to wait.
const MOVE_SLACK: Duration = Duration::from_micros(200);

const LEASE_MIN: Duration = Duration::from_micros(500);

/// New bytes renew a grant's lease this often at most, so that a trickle cannot keep its credit.
const LEASES_A_GRANT_MAX: u32 = 8;

/// The slab keys of the requests that wait for a grant. The policy ranks them afresh each time.
pub(super) struct Line {
    keys: Vec<usize>,
    reconsider_at: Time,
    /// The smoothed time from a grant to the first byte that it brings.
    round_trip: Duration,
}

impl Default for Line {
    fn default() -> Self {
        Self { keys: Vec::new(), reconsider_at: Time::NEVER, round_trip: Duration::from_micros(50) }
    }
}

impl Line {
    pub(super) fn reconsider_at(&self) -> Time {
        self.reconsider_at
    }

    pub(super) fn leave(&mut self, key: usize) {
        let position = self.keys.iter().position(|&other| other == key);
        self.keys.swap_remove(position.expect("is_in_line is true only of those in it"));
    }

    fn lease(&self) -> Duration {
        LEASE_MIN.max(4 * self.round_trip)
    }

    fn measure(&mut self, sample: Duration) {
        // A sender that stalled says little about the network.
        self.round_trip = (self.round_trip * 15 + sample.min(self.lease())) / 16;
    }
}

impl Server {
    pub(super) fn join_line(&mut self, now: Time, key: usize) {
        let Request { session, forget_at, moves_after, .. } = self.requests[key];
        if self.requests[key].arriving().is_in_line {
            return;
        }
        if self.requests[key].arriving().claim.is_none() && !self.may_claim(now, session) {
            return self.refuse(key);
        }
        let arriving = self.requests[key].arriving();
        if self.line.keys.len() >= LINE_MAX {
            self.counters.turned_away += 1;
            return self.refuse(key);
        }
        arriving.is_in_line = true;
        if arriving.claim.is_none() {
            self.sessions.peer(session).claims += 1;
            arriving.claim =
                Some(self.workers.claim(self.lane, arriving.target, Commitment::Announced));
        }
        if !is_committed(arriving) {
            // An announcement is held only briefly, or the line would be a hidden backlog. So is a
            // request that has lost its lease, whose sender may be dead by now.
            let longest = self.settings.core_wait_max.mul_f32(HELD_WAIT_SHARE);
            let held = moves_after.map_or(longest, |wait| wait + MOVE_SLACK);
            self.timers.set(key, forget_at.min(now + held));
        }
        self.line.keys.push(key);
        self.line.reconsider_at = now;
    }

    pub(super) fn may_claim(&mut self, now: Time, session: usize) -> bool {
        let may_claim = self.sessions.peer(session).may_claim(now);
        self.counters.refused_on_probation += u64::from(!may_claim);
        may_claim
    }

    /// Grants the best requests in line, for as long as the policy and the link allow.
    pub(super) fn grant(&mut self, now: Time) {
        if now < self.line.reconsider_at {
            return;
        }
        loop {
            let Some((rank, key)) = self.best_in_line(now) else {
                break self.link.withdraw(self.lane);
            };
            let wanted = self.requests[key].arriving().inbound.credit_wanted(&self.link);
            if !self.link.bid(now, self.lane, rank, wanted) {
                break;
            }
            self.give_grant(now, key);
        }
        let is_empty = self.line.keys.is_empty();
        self.line.reconsider_at = if is_empty { Time::NEVER } else { now + RECONSIDER_AFTER };
    }

    fn best_in_line(&self, now: Time) -> Option<(Rank, usize)> {
        // A long line is mostly of one or two methods, and each prediction reads shared memory.
        let mut known: [Option<(Target, Outlook)>; 4] = Default::default();
        let predict = |target| Outlook {
            soonest: self.workers.start_in(target, Commitment::Committed),
            latest: self.workers.start_in(target, Commitment::Announced),
            shared: match self.floods.has_any(now) {
                true => Duration::ZERO,
                false => self.workers.shared_start_in(target),
            },
        };
        let mut outlook = |target: Target| match &mut known[target.method % 4] {
            Some((other, outlook)) if *other == target => *outlook,
            slot => slot.insert((target, predict(target))).1,
        };
        let rank = |&key: &usize| {
            let Stage::Arriving(arriving) = &self.requests[key].stage else { return None };
            let outlook =
                if is_committed(arriving) { Outlook::default() } else { outlook(arriving.target) };
            Some((self.rank(now, arriving, outlook)?, key))
        };
        self.line.keys.iter().filter_map(rank).min()
    }

    fn rank(&self, now: Time, arriving: &Arriving, outlook: Outlook) -> Option<Rank> {
        let missing_bytes = arriving.inbound.missing_bytes();
        let early_by = if arriving.is_granted_early { MOVABLE_EARLY_BY } else { EARLY_BY };
        let whole_in = self.line.round_trip + self.settings.transfer_time(missing_bytes) + early_by;
        let announced_at = arriving.announced_at;
        let candidate = Candidate { announced_at, missing_bytes, outlook, whole_in };
        self.settings.grants.policy().rank(now, &candidate)
    }

    /// A grant is in both currencies: the link's bytes and the workers' time.
    fn give_grant(&mut self, now: Time, key: usize) {
        self.line.leave(key);
        let arriving = self.requests[key].arriving();
        (arriving.is_in_line, arriving.granted_at) = (false, now);
        arriving.inbound.grant(now, &self.link);
        if !std::mem::replace(&mut arriving.was_granted, true) {
            (arriving.timed_grant, arriving.held) = (Some(now), now - arriving.announced_at);
        }
        if !is_committed(arriving) {
            let committed = self.workers.claim(self.lane, arriving.target, Commitment::Committed);
            let announced = arriving.claim.replace(committed);
            self.workers.release(announced.expect("a request in line has a claim"));
        }
        self.counters.grants += 1;
        self.tallies.count(self.requests[key].target, |tally| tally.grants += 1);
        self.renew_lease(now, key);
        self.send(key);
    }

    /// New bytes have come: renews the lease, and asks for the next window if it is time.
    pub(super) fn note_progress(&mut self, now: Time, key: usize) {
        let arriving = self.requests[key].arriving();
        if let Some(granted_at) = arriving.timed_grant.take() {
            self.line.measure(now - granted_at);
        }
        if !arriving.was_granted {
            return;
        }
        if arriving.inbound.is_whole() {
            let peer = self.sessions.peer(self.requests[key].session);
            return peer.probation.note_granted_message_whole();
        }
        let inbound = &arriving.inbound;
        let wants_more = !inbound.is_all_granted() && inbound.credit_wanted(&self.link) > 0;
        self.renew_lease(now, key);
        if wants_more {
            self.join_line(now, key);
        }
    }

    fn renew_lease(&mut self, now: Time, key: usize) {
        let (request, lease) = (&mut self.requests[key], self.line.lease());
        if request.arriving().is_in_line && !is_committed(request.arriving()) {
            // It has no lease, and the limit on holding it stands.
            return;
        }
        let latest = request.arriving().granted_at + LEASES_A_GRANT_MAX * lease;
        self.timers.set(key, request.forget_at.min(latest).min(now + lease));
    }

    /// An announcement has been held too long, or a lease has run out.
    pub(super) fn stop_waiting(&mut self, now: Time, key: usize) {
        let Request { session, forget_at, moves_after, .. } = self.requests[key];
        self.timers.set(key, forget_at);
        let arriving = self.requests[key].arriving();
        if !arriving.was_granted && moves_after.is_some() {
            let held = now - arriving.announced_at;
            return self.deflect(key, held);
        }
        if !arriving.was_granted {
            let service = arriving.target.service;
            self.counters.refused_early += 1;
            self.floods.note_refused(now, service);
            return self.refuse(key);
        }
        if arriving.inbound.holds_credit() {
            self.counters.leases_expired += 1;
            self.sessions.peer(session).probation.note_wasted_grant(now);
        }
        arriving.inbound.release(&self.link);
        if arriving.is_in_line && !is_committed(arriving) {
            // It keeps the bytes that it has, and a probe brings it back.
            arriving.is_in_line = false;
            self.line.leave(key);
        }
        // If it is still in line then it waits for our link, and not for its sender.
        if let Some(claim) = arriving.claim.take_if(|_| !arriving.is_in_line) {
            self.release_claim(key, claim);
        }
    }
}

fn is_committed(arriving: &Arriving) -> bool {
    arriving.claim.as_ref().is_some_and(|claim| claim.commitment == Commitment::Committed)
}
