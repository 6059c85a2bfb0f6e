//! The rest of a batch waits behind its first read that needs a grant, and has no records.
//!
//! A page can bring one server far more work than it could start within the limit. Once a read of
//! it must wait, the like ones that follow must too. So they are only counted: they share that
//! *leader's* record, claim, place in line and notice. Their attempts are over. Each time that the
//! leader is due, as many of them as the cores and the link have room for are *recalled*, and their
//! caller sends them as new attempts. The leader keeps their place, so it is granted last.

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
pub(super) struct Followers {
    /// They are the next this many attempts.
    pub(super) count: u8,
    /// The first this many have been asked for.
    recalled: u8,
    /// Of the others, while their leader waits.
    sizes: VecDeque<u32>,
}

impl Followers {
    pub(super) fn waiting(&self) -> u32 {
        self.sizes.len() as u32
    }

    pub(super) fn frame(&self, attempt: u64) -> Option<Frame> {
        (self.count > 0).then_some(Frame::Followers {
            attempt,
            count: self.count,
            recalled: self.recalled,
        })
    }
}

/// The followers of a session that are expected again.
#[derive(Default)]
pub(super) struct Recalled {
    announced_at: Time,
    count: u16,
}

impl Server {
    /// Puts a new read behind the one before it, if that has just joined the line. Says whether the
    /// read has been dealt with.
    pub(super) fn follow(&mut self, now: Time, read: &Read) -> bool {
        let Some(leader) = self.leader_for(read) else { return false };
        if !self.ignores((now, read.announced_at), read.target, &read.announce) {
            self.close_without_record(now, read);
            self.add_follower(now, leader, read);
        }
        true
    }

    /// The same for one that was admitted, and could not start after all.
    pub(super) fn follow_again(&mut self, now: Time, read: &Read) -> bool {
        let Some(leader) = self.leader_for(read) else { return false };
        self.add_follower(now, leader, read);
        self.fit_claims();
        true
    }

    fn leader_for(&self, read: &Read) -> Option<usize> {
        let (new, session) = (&read.announce, read.session);
        let key = self.is_batched(new).then(|| self.leader_of(session, new.attempt))??;
        let leader @ Request { announce, followers, .. } = &self.requests[key];
        let is_next = announce.attempt + u64::from(followers.count) + 1 == new.attempt
            && followers.count < u8::MAX
            && (announce.method, announce.priority) == (new.method, new.priority)
            && self.is_batched(announce);
        // Once its caller has been told of the wait, whatever comes is of another batch.
        let has_just_joined = first_class(leader).is_some()
            && (leader.told_at, followers.recalled) == (Time::ZERO, 0)
            && self.settings.grants.waits_for_cores();
        // They get their leader's verdicts, which must be about right for them too.
        let are_few = || {
            let work = self.workers.interval(read.target) * followers.waiting();
            work <= announce.timeout / REFUSAL_MARGIN_PARTS
        };
        // Each counts as a record, or one caller could claim the workers' time without end.
        let has_room = || self.sessions.peers.has_room(leader.account, Table::Records, 1);
        // Under heavy loss the watermark might pass a lost attempt.
        let is_safe = !self.sessions[session].gaps.are_many();
        (is_next && has_just_joined && is_safe && are_few() && has_room()).then_some(key)
    }

    fn add_follower(&mut self, now: Time, key: usize, read: &Read) {
        let leader = &mut self.requests[key];
        self.sessions.peers.charge(leader.account, Table::Records, 0, 1);
        leader.followers.count += 1;
        leader.followers.sizes.push_back(read.announce.size);
        self.counters.deferred += u64::from(leader.is_deferred());
        if self.last_leader != Some(key) {
            self.fit_claims();
            self.last_leader = Some(key);
            self.send_soon(now, key);
        }
    }

    /// Makes the claim of a request that is in line cover its followers too.
    pub(super) fn fit_claim(&mut self, key: usize) {
        let request = &mut self.requests[key];
        if request.followers.count > 0 {
            let calls = 1 + request.followers.waiting();
            request.arriving().claim.iter_mut().for_each(|it| self.workers.resize(it, calls));
        }
    }

    /// The record that is nearest before an attempt which has none.
    fn leader_of(&self, session: usize, attempt: u64) -> Option<usize> {
        let key = self.sessions[session].requests.last_up_to(attempt)?;
        (self.requests[key].announce.attempt < attempt).then_some(key)
    }

    /// Tells a caller again that an attempt follows another, if it does.
    pub(super) fn remind_of_follower(&mut self, session: usize, attempt: u64) -> bool {
        let follows = |&key: &usize| {
            let leader = &self.requests[key];
            attempt - leader.announce.attempt <= leader.followers.count.into()
                && matches!(leader.stage, Stage::Arriving(_))
        };
        self.leader_of(session, attempt)
            .filter(follows)
            .inspect(|&key| self.send(key, Urgency::Now))
            .is_some()
    }

    /// Recalls the next followers of a request that is due. Returns whether that has used up its
    /// turn, so that it is not to be granted itself.
    pub(super) fn recall_followers(&mut self, now: Time, key: usize) -> bool {
        let request @ &Request { session, announce, announced_at, account, .. } =
            &self.requests[key];
        let waiting = request.followers.waiting();
        if waiting == 0 {
            return false;
        }
        if self.sessions.peer(session).probation.is_on(now) {
            self.counters.refused_on_probation += 1;
            self.turn_down(key, Reason::Declined);
            return true;
        }
        let request = &self.requests[key];
        let (target, tail) = (request.target(), &request.followers.sizes);
        let class = first_class(request).unwrap_or(Class::Continuing);
        let Verdict::Grant { count: room } = self.decide(now, key, State::Chosen { class, tail })
        else {
            unreachable!("only the count is still open")
        };
        let (followers, calls) = (&mut self.requests[key].followers, room.min(waiting));
        let bytes = followers.sizes.drain(..calls as usize).sum();
        followers.recalled += calls as u8;
        self.sessions.peers.charge(account, Table::Records, calls as usize, 0);
        self.fit_claim(key);

        let mut claim = self.workers.claim(self.lane, target, Commitment::Granted);
        self.workers.resize(&mut claim, calls);
        self.link.book(now, bytes);
        self.link.exchange(0, bytes);
        self.link.service(target).note_recall(now + self.settings.core_wait_max);
        self.link.service(target).note_grant(
            now,
            announced_at,
            self.workers.interval(target) * calls,
        );
        let ends_at = now + 2 * announce.round_trip() + LEASE_MARGIN;
        self.grant_queue.lease(session, calls, Credit { claim, bytes, granted_at: now }, ends_at);
        let recalled = &mut self.sessions[session].recalled;
        *recalled = Recalled { announced_at, count: recalled.count.saturating_add(calls as u16) };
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

    /// Gives back what the followers of a request that has ended hold.
    pub(super) fn dismiss_followers(&mut self, key: usize) {
        let Request { account, followers, .. } = &mut self.requests[key];
        if followers.waiting() > 0 {
            self.sessions.peers.charge(*account, Table::Records, followers.sizes.len(), 0);
            followers.sizes.clear();
        }
    }

    /// If a new attempt is a follower that has come again, says how long ago it first came.
    pub(super) fn take_recalled(
        &mut self,
        at: Time,
        session: usize,
        new: &Announce,
    ) -> Option<Duration> {
        if new.kind != Kind::Again {
            return None;
        }
        let recalled = &mut self.sessions[session].recalled;
        recalled.count = recalled.count.checked_sub(1)?;
        let age = at - recalled.announced_at;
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

/// Its place in line, if it waits for its first grant.
fn first_class(request: &Request) -> Option<Class> {
    match request.stage {
        Stage::Arriving(Arriving { place: Some((class, _)), .. }) => {
            Some(class).filter(|&class| class != Class::Continuing)
        }
        _ => None,
    }
}
