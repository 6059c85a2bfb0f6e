//! The rest of a batch waits behind its first deferred read, and has no records of its own.
//!
//! A page can bring one server far more work than it could start within the limit. Once a read of
//! it is deferred, the like ones that follow would be too. So they are only counted: they share that
//! read's record, place in line, notice and grant. Their attempts are over, and when the grant comes
//! their caller sends them as new ones. A long batch makes several such groups, each of as much work
//! as one grant may bring.

use super::peers::Table;
use super::request::{Request, Stage};
use super::{Claim, Commitment, Server};
use crate::Time;
use crate::wire::{Announce, Kind};

/// A page with fewer other calls to the service here would gain less than the notice costs.
const SIBLINGS_MIN: u8 = 8;

/// All of them come for one grant, and land on a queue of about the target. So their work may be
/// only this many halves of that, which leaves room under the limit for an error.
const WORK_HALVES_MAX: u32 = 3;
const FOLLOWERS_MAX: u8 = 63;

/// The reads that wait behind one.
#[derive(Default)]
pub(super) struct Followers {
    /// They are the next this many attempts.
    pub(super) count: u8,
    /// One for each, for as long as their leader has its own.
    claims: Vec<Claim>,
}

/// The followers of a session that are expected again.
#[derive(Default)]
pub(super) struct Recalled {
    announced_at: Time,
    count: u8,
}

impl Server {
    /// Puts a new read behind the one before it, if that has just been deferred. Says whether the
    /// read has been dealt with.
    pub(super) fn follow(
        &mut self,
        (now, at): (Time, Time),
        session: usize,
        new: &Announce,
    ) -> bool {
        let may_follow = new.siblings >= SIBLINGS_MIN
            && matches!(new.kind, Kind::Read | Kind::Again)
            && new.size == new.prefix
            && new.size as usize <= self.settings.tiny_bytes()
            && new.attempt < u64::MAX;
        let Some(key) = may_follow.then(|| self.leader_of(session, new.attempt)).flatten() else {
            return false;
        };
        let leader @ Request { announce, followers, .. } = &self.requests[key];
        // Until its caller is told of the wait, the bar is up.
        let is_waiting = leader.is_deferred() && !leader.bar.is_down();
        let is_next = announce.attempt + u64::from(followers.count) + 1 == new.attempt
            && followers.count < FOLLOWERS_MAX
            && announce.size as usize <= self.settings.tiny_bytes()
            && (announce.method, announce.priority) == (new.method, new.priority)
            && !self.sessions[session].has_forgotten(new.attempt)
            // Under heavy loss the watermark might pass a lost attempt.
            && !self.sessions[session].gaps.are_many();
        let fits = || {
            let work = self.workers.interval(leader.target()) * (u32::from(followers.count) + 2);
            2 * work <= WORK_HALVES_MAX * self.settings.queue_target()
        };
        // Each counts as a record, or one caller could claim the workers' time without end.
        let (account, peers) = (leader.account, &self.sessions.peers);
        if !(is_waiting && is_next && fits() && peers.has_room(account, Table::Records, 1)) {
            return false;
        }
        let target = leader.target();
        if self.ignores((now, at), target, new) {
            return true;
        }
        self.sessions[session].close_without_record(new.attempt);
        self.sessions.peers.charge(account, Table::Records, 0, 1);
        let followers = &mut self.requests[key].followers;
        followers.count += 1;
        followers.claims.push(self.workers.claim(self.lane, target, Commitment::Deferred));
        self.counters.deferred += 1;
        self.send(key);
        true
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
        self.leader_of(session, attempt).filter(follows).inspect(|&key| self.send(key)).is_some()
    }

    /// Notes that a request's followers will come again, since it has been granted.
    pub(super) fn recall_followers(&mut self, key: usize) {
        let Request { session, announced_at, followers, .. } = &mut self.requests[key];
        if !followers.claims.is_empty() {
            for claim in &mut followers.claims {
                let granted = self.workers.claim(claim.lane, claim.target, Commitment::Granted);
                self.workers.release(std::mem::replace(claim, granted));
            }
            let recalled = &mut self.sessions[*session].recalled;
            let count = recalled.count.saturating_add(followers.count);
            *recalled = Recalled { announced_at: *announced_at, count };
        }
    }

    /// Gives back what a request's followers hold.
    pub(super) fn release_followers(&mut self, key: usize) {
        let Request { account, followers, .. } = &mut self.requests[key];
        if !followers.claims.is_empty() {
            self.sessions.peers.charge(*account, Table::Records, followers.claims.len(), 0);
            std::mem::take(&mut followers.claims)
                .into_iter()
                .for_each(|it| self.workers.release(it));
        }
    }

    /// Opens a follower that has come again as the granted request that it is, dated from when it
    /// first came. Its deadline and the echo of its caller's clock stay as they are. Says whether it
    /// was one.
    pub(super) fn open_recalled(
        &mut self,
        (now, at): (Time, Time),
        session: usize,
        new: &Announce,
    ) -> bool {
        let recalled = &mut self.sessions[session].recalled;
        // An empty request would be admitted at once, by that earlier time.
        if new.kind != Kind::Again || new.size == 0 || recalled.count == 0 {
            return false;
        }
        recalled.count -= 1;
        let age = at - recalled.announced_at;
        let sent_at = new.sent_at.wrapping_sub((Time::ZERO + age).stamp());
        let announce = Announce { timeout: new.timeout + age, sent_at, ..*new };
        self.open(now, at - age, session, &announce, new.is_traced);
        if let Some(key) = self.sessions[session].requests.get(new.attempt) {
            let request = &mut self.requests[key];
            (request.was_granted, request.was_let_in, request.wait) = (true, true, age);
        }
        true
    }
}
