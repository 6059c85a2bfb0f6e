//! How a volatile shard begins again, empty, where a durable one would wait for an operator.
//!
//! A lone survivor may lack a delete, so nothing is kept. A replica makes up the next epoch, and
//! any that hears of it drops its keys and joins. An epoch serves only while a majority have been
//! in it since they last started. So at most one does, and one that has stopped never serves again.
//! In a move, that must be a majority of both rosters. `lab/model` checks the rule.

use std::time::Duration;

use super::settings::{BEAT, STALENESS_MAX};
use super::{Disk, Problem, Replica};
use crate::wire::Known;
use crate::{Epoch, Time};

/// For so long a majority must have heard each other, and had no leader. A third replica that has
/// only stalled is back by then, and saves the keys.
const WAIT: Duration = Duration::from_millis(1_500);
/// The same, while a server that might know of a move has not answered.
const WAIT_FOR_WITNESSES: Duration = Duration::from_secs(5);
/// By then no replica answers on the word of a process's last life, even if its clock runs 6% slow.
const FIRST_VOTE_WAIT: Duration =
    Duration::from_millis((BEAT.as_millis() + STALENESS_MAX.as_millis()) as u64 * 16 / 15);
/// Each later rank waits this much longer, so that one usually acts alone.
const STAGGER: Duration = Duration::from_millis(200);
/// The wait doubles so often if renewals come to nothing.
const DOUBLINGS_MAX: u32 = 3;
/// The first renewal after the map's epoch skips up to so many numbers.
const FIRST_SKIP_MAX: u64 = 1 << 13;
/// Later ones skip up to so many, while the number is below `SKIPS_END`.
const SKIP_MAX: u64 = 192;
const SKIPS_END: u32 = 3 << 13;

#[derive(Default)]
pub(super) struct Renewal {
    is_map_a_copy: bool,
    /// In which epoch the shard has been stuck, and since when.
    stuck: Option<(Epoch, Time)>,
    /// Its own, since it was last trusted.
    attempts: u32,
    started_at: Time,
}

impl Renewal {
    pub(super) fn new(started_at: Time) -> Self {
        Self { started_at, ..Self::default() }
    }
}

impl Replica {
    /// Tells the replica whether its map has yet to be read where it lives. A volatile replica
    /// forgets the moves in its log, so until then it cannot know that a majority is one.
    pub fn set_map_is_a_copy(&mut self, is_a_copy: bool) {
        self.volatile.iter_mut().for_each(|it| it.renewal.is_map_a_copy = is_a_copy);
    }

    /// Only an operator founds a shard.
    fn is_renewable(&self) -> bool {
        self.is_volatile() && self.epoch_in_map.number > 0 && !self.has_foreign_map()
    }

    /// Whether it may renew the shard together with this rank. A move may have been committed, so
    /// the leaver does not count: the other stayer could go on with the newcomer.
    fn may_renew_with(&self, rank: usize) -> bool {
        self.volatile.as_ref().is_some_and(|it| !it.renewal.is_map_a_copy)
            && self.is_member()
            && ![rank, self.settings.rank].into_iter().any(|rank| self.may_have_left(rank))
    }

    pub(super) fn declines_renewal(&self, candidate: usize) -> bool {
        self.is_renewable() && (!self.may_renew_with(candidate) || self.may_have_readers())
    }

    /// Whether a replica may still answer in an epoch that this one's last life was part of. If the
    /// disk has forgotten that epoch, a new one may have a lower number, and its clients would take
    /// those answers for later ones. No epoch comes before the first.
    fn may_have_readers(&self) -> bool {
        self.promises.epoch.number > Epoch::FIRST.number
            && self.volatile.iter().any(|it| self.now < it.renewal.started_at + FIRST_VOTE_WAIT)
    }

    fn is_stuck(&self) -> bool {
        if !self.is_renewable() || !self.may_renew_with(self.settings.rank) {
            return false;
        }
        let latest = self.latest_epoch();
        let mut peers = self.peer_ranks().filter_map(|rank| self.peers[rank].present(self.now));
        let goes_on = self.is_in_current_epoch() && (self.leads() || self.is_following())
            || peers.any(|peer| peer.epoch == latest && peer.led)
            || self.is_in_current_epoch()
                && self.has_healthy_majority(&self.attendance())
                && !self.do_all_lack_record();
        let helps = |&it: &usize| self.peers[it].has_answered(self.now) && self.may_renew_with(it);
        let is_used_up = self.is_in_current_epoch() && latest.is_used_up_at(self.log_end().index);
        (!goes_on || self.has_diverged() || is_used_up)
            && 1 + self.peer_ranks().filter(helps).count() >= self.majority()
    }

    pub(super) fn renew_if_due(&mut self) {
        if !self.is_renewable() {
            return;
        }
        // Once it has led, the others may have gone on without it. It gets no second log.
        let is_fresh = self.log_end().index == 0 && self.is_in_current_epoch();
        self.recovery_election.forced_quorum.take_if(|_| !is_fresh);
        let is_stuck = self.recovery_election.forced_quorum.is_none() && self.is_stuck();
        let (latest, now) = (self.latest_epoch(), self.now);
        let wait = if self.doubts_roster() { WAIT_FOR_WITNESSES } else { WAIT };
        let is_flushed = self.is_flushed();
        let Some(renewal) = self.volatile.as_mut().map(|it| &mut it.renewal) else { return };
        if self.life.trusted {
            renewal.attempts = 0;
        }
        renewal.stuck.take_if(|(epoch, _)| *epoch != latest || !is_stuck);
        if !is_stuck || !is_flushed {
            return;
        }
        let (_, since) = *renewal.stuck.get_or_insert((latest, now));
        let wait = wait.max(WAIT * (1 << renewal.attempts.min(DOUBLINGS_MAX)));
        if now >= since + wait + STAGGER * self.settings.rank as u32 {
            renewal.attempts += 1;
            self.own_next_epoch().into_iter().for_each(|epoch| self.begin_empty(epoch));
        }
    }

    /// Each rank has numbers of its own, since a client's position has no room for the nonce.
    /// The disks may all be new, or old copies, so chance keeps them from numbers that were used.
    fn own_next_epoch(&self) -> Option<Epoch> {
        let next = |epoch: &Epoch| epoch.next(self.life.incarnation.start_id as u32);
        let is_own = |it: &Epoch| it.number as usize % self.settings.replicas == self.settings.rank;
        let mut last = self.latest_epoch();
        if last == self.epoch_in_map || last.number < SKIPS_END {
            let skip_max = if last == self.epoch_in_map { FIRST_SKIP_MAX } else { SKIP_MAX };
            let skipped = (self.life.incarnation.start_id >> u32::BITS) % skip_max;
            last.number += skipped as u32;
        }
        std::iter::successors(next(&last), next).find(is_own)
    }

    /// Takes the epoch that servers have named to a client that writes. If it is later, or is
    /// another with the same number, all who knew of it may have lost their disks. That client
    /// could never be served without a later one still.
    pub fn hear_writer(&mut self, known: Known) {
        let (number, latest) = (u32::from(known.epoch.get()), self.latest_epoch());
        let is_twin = number == latest.number
            && latest.nonce != 0
            && ![0, latest.nonce].contains(&known.nonce.get());
        let number = number + u32::from(is_twin);
        if latest.number < number && self.is_renewable() && known.founding == latest.founding {
            self.hear_of_epoch(Epoch { number, nonce: 0, ..latest });
        }
    }

    /// Drops its keys, and stands as the first leader of `epoch`.
    pub(super) fn begin_empty(&mut self, epoch: Epoch) {
        let next_beat = self.next_beat;
        self.start_over_in(epoch, None);
        (self.promises.disk, self.next_beat) = (Disk::Whole, next_beat);
        self.recovery_election.forced_quorum = Some(self.majority());
        self.confirm_for_good();
    }

    pub(super) fn unless_renewed(&self, problem: Problem) -> Problem {
        let is_stopped = problem.needs_operator() || problem == Problem::Chosen;
        let can_renew = self.is_renewable() && self.own_next_epoch().is_some();
        if is_stopped && can_renew { Problem::AwaitingRenewal } else { problem }
    }
}
