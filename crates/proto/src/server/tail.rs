//! A batch's *tail* waits behind its *head*, the first of its reads that needs a grant, and has no
//! records.
//!
//! A page can bring one server far more work than it could start within the limit. Once a read of
//! it must wait, the like ones that follow must too. So they are only counted: they share the
//! head's record, claim, place in the grant queue and notice. Their attempts are over. Each time
//! that the head is due, as many of them as the cores and the link have room for are granted, and
//! their caller sends them as new attempts. The head keeps their place, so it is granted last.

use std::collections::VecDeque;
use std::time::Duration;

use super::admission::{State, Verdict};
use super::grant_queue::{Credit, Redeemed};
use super::outbox::Urgency;
use super::peers::Table;
use super::reads::Read;
use super::request::{Arriving, Request, Stage};
use super::{Commitment, Server};
use crate::Time;
use crate::credit::Class;
use crate::tuning::{LEASE_MARGIN, REFUSAL_MARGIN_PARTS};
use crate::wire::{Announce, Frame, Kind, Reason};

/// The reads that wait behind one.
#[derive(Default)]
pub(super) struct Tail {
    /// They are the next this many attempts.
    pub(super) count: u8,
    /// The first this many have been asked for.
    granted: u8,
    /// Of the others, while their head waits.
    sizes: VecDeque<u32>,
}

impl Tail {
    pub(super) fn waiting(&self) -> u32 {
        self.sizes.len() as u32
    }

    pub(super) fn frame(&self, attempt: u64) -> Option<Frame> {
        (self.count > 0).then_some(Frame::Followers {
            attempt,
            count: self.count,
            recalled: self.granted,
        })
    }
}

/// The calls of a session's tails that have been granted, and are expected again.
#[derive(Default)]
pub(super) struct GrantedTail {
    announced_at: Time,
    count: u16,
}

impl Server {
    /// Puts a new read behind the one before it, if that has just joined the queue. Says whether
    /// the read has been dealt with.
    pub(super) fn join_tail(&mut self, now: Time, read: &Read) -> bool {
        let Some(head) = self.head_for(read) else { return false };
        if !self.ignores((now, read.announced_at), read.target, &read.announce) {
            self.close_without_record(now, read);
            self.add_to_tail(now, head, read);
        }
        true
    }

    /// The same for one that was admitted, and could not start after all.
    pub(super) fn rejoin_tail(&mut self, now: Time, read: &Read) -> bool {
        let Some(head) = self.head_for(read) else { return false };
        self.add_to_tail(now, head, read);
        self.fit_claims();
        true
    }

    fn head_for(&self, read: &Read) -> Option<usize> {
        let (new, session) = (&read.announce, read.session);
        let key = self.is_batched(new).then(|| self.head_of(session, new.attempt))??;
        let head @ Request { announce, tail, .. } = &self.requests[key];
        let is_next = announce.attempt + u64::from(tail.count) + 1 == new.attempt
            && tail.count < u8::MAX
            && (announce.method, announce.priority) == (new.method, new.priority)
            && self.is_batched(announce);
        // Once its caller has been told of the wait, whatever comes is of another batch.
        let has_just_joined = first_class(head).is_some()
            && (head.told_at, tail.granted) == (Time::ZERO, 0)
            && self.settings.grants.waits_for_cores();
        // They get their head's verdicts, which must be about right for them too.
        let are_few = || {
            let work = self.workers.interval(read.target) * tail.waiting();
            work <= announce.timeout / REFUSAL_MARGIN_PARTS
        };
        // Each counts as a record, or one caller could claim the workers' time without end.
        let has_room = || self.sessions.peers.has_room(head.account, Table::Records, 1);
        // Under heavy loss the watermark might pass a lost attempt.
        let is_safe = !self.sessions[session].gaps.are_many();
        (is_next && has_just_joined && is_safe && are_few() && has_room()).then_some(key)
    }

    fn add_to_tail(&mut self, now: Time, key: usize, read: &Read) {
        let head = &mut self.requests[key];
        self.sessions.peers.charge(head.account, Table::Records, 0, 1);
        head.tail.count += 1;
        head.tail.sizes.push_back(read.announce.size);
        self.counters.deferred += u64::from(head.is_deferred());
        if self.last_head != Some(key) {
            self.fit_claims();
            self.last_head = Some(key);
            self.send_soon(now, key);
        }
    }

    /// Makes the claim of a request that is in the grant queue cover its tail too.
    pub(super) fn fit_claim(&mut self, key: usize) {
        let request = &mut self.requests[key];
        if request.tail.count > 0 {
            let calls = 1 + request.tail.waiting();
            request.arriving().claim.iter_mut().for_each(|it| self.workers.resize(it, calls));
        }
    }

    /// The record that is nearest before an attempt which has none.
    fn head_of(&self, session: usize, attempt: u64) -> Option<usize> {
        let key = self.sessions[session].requests.last_up_to(attempt)?;
        (self.requests[key].announce.attempt < attempt).then_some(key)
    }

    /// Tells a caller again that an attempt is in another's tail, if it is.
    pub(super) fn remind_of_tail(&mut self, session: usize, attempt: u64) -> bool {
        let follows = |&key: &usize| {
            let head = &self.requests[key];
            attempt - head.announce.attempt <= head.tail.count.into()
                && matches!(head.stage, Stage::Arriving(_))
        };
        self.head_of(session, attempt)
            .filter(follows)
            .inspect(|&key| self.send(key, Urgency::Now))
            .is_some()
    }

    /// Grants the next calls of the tail of a request that is due. Returns whether that has used up
    /// its turn, so that it is not to be granted itself.
    pub(super) fn grant_tail(&mut self, now: Time, key: usize) -> bool {
        let request @ &Request { session, announce, announced_at, account, .. } =
            &self.requests[key];
        let waiting = request.tail.waiting();
        if waiting == 0 {
            return false;
        }
        if self.sessions.peer(session).probation.is_on(now) {
            self.counters.refused_on_probation += 1;
            self.turn_down(key, Reason::Declined);
            return true;
        }
        let request = &self.requests[key];
        let (target, tail) = (request.target(), &request.tail.sizes);
        let class = first_class(request).unwrap_or(Class::Continuing);
        let Verdict::Grant { count: room } = self.decide(now, key, State::Chosen { class, tail })
        else {
            unreachable!("only the count is still open")
        };
        let (tail, calls) = (&mut self.requests[key].tail, room.min(waiting));
        let bytes = tail.sizes.drain(..calls as usize).sum();
        tail.granted += calls as u8;
        self.sessions.peers.charge(account, Table::Records, calls as usize, 0);
        self.fit_claim(key);

        let mut claim = self.workers.claim(self.lane, target, Commitment::Granted);
        self.workers.resize(&mut claim, calls);
        self.link.book(now, bytes);
        self.link.exchange(0, bytes);
        self.link.service(target).note_granted_tail(now + self.settings.core_wait_max);
        self.link.service(target).note_grant(now, self.workers.interval(target) * calls);
        let ends_at = now + 2 * announce.round_trip() + LEASE_MARGIN;
        self.grant_queue.lease(session, calls, Credit { claim, bytes, granted_at: now }, ends_at);
        let expected = &mut self.sessions[session].granted_tail;
        *expected =
            GrantedTail { announced_at, count: expected.count.saturating_add(calls as u16) };
        if room > waiting {
            return false;
        }
        self.counters.grants += 1;
        self.tallies.count(Some(target), |tally| tally.grants += 1);
        self.requests[key].notice_of_delay = Some(now + self.settings.core_wait_max);
        if self.requests[key].is_deferred() {
            self.review_in(now, key, self.settings.core_wait_max);
        }
        self.send(key, Urgency::Now);
        true
    }

    /// Gives back what the tail of a request that has ended holds.
    pub(super) fn dismiss_tail(&mut self, key: usize) {
        let Request { account, tail, .. } = &mut self.requests[key];
        if tail.waiting() > 0 {
            self.sessions.peers.charge(*account, Table::Records, tail.sizes.len(), 0);
            tail.sizes.clear();
        }
    }

    /// If a new attempt is of a tail that was granted, says how long ago it first came.
    pub(super) fn take_granted_tail(
        &mut self,
        at: Time,
        session: usize,
        new: &Announce,
    ) -> Option<Duration> {
        if new.kind != Kind::Again {
            return None;
        }
        let expected = &mut self.sessions[session].granted_tail;
        expected.count = expected.count.checked_sub(1)?;
        let age = at - expected.announced_at;
        match self.grant_queue.redeem(session) {
            Redeemed::First(Credit { claim, bytes, granted_at }) => {
                self.workers.release(claim);
                self.link.exchange(bytes, 0);
                let peer = self.sessions.peer(session);
                peer.note_round_trip(at - granted_at);
                peer.probation.note_delivery();
            }
            Redeemed::Further => {}
            // A sender that is only slow misses every lease.
            Redeemed::Late => self.sessions.peer(session).probation.note_delivery(),
        }
        Some(age)
    }

    pub(super) fn end_leases(&mut self, now: Time) {
        for (session, Credit { claim, bytes, .. }) in self.grant_queue.expire(now) {
            self.workers.release(claim);
            self.link.exchange(bytes, 0);
            self.counters.leases_expired += 1;
            self.sessions.peer(session).probation.note_wasted_grant(now, bytes.max(1));
        }
    }
}

/// Its place in the grant queue, if it waits for its first grant.
fn first_class(request: &Request) -> Option<Class> {
    match request.stage {
        Stage::Arriving(Arriving { place: Some((class, _)), .. }) => {
            Some(class).filter(|&class| class != Class::Continuing)
        }
        _ => None,
    }
}
