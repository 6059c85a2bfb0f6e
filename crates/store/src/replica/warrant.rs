//! How long a pair may serve without its third replica.
//!
//! An operator may trust that third while the pair is frozen or cut off. Whoever would know of that
//! can give the pair a *warrant*: the third itself, or outsiders that the host asks. It counts
//! from when the question was sent. The operator tells them all first, and then waits
//! [`WARRANT_WAIT`], so the pair has stopped before the new epoch begins.
//!
//! Only the lead needs a warrant, since a follower answers for under a second without a leader.

use std::time::Duration;

use super::Replica;
use super::message::Standing;
use super::recovery_election::Attendance;
use super::settings::{BEAT, STALENESS_MAX};
use crate::{REPLICAS_MAX, Time};

const WARRANT: Duration = Duration::from_secs(3);
/// By then no replica answers on an earlier warrant, even if its clock runs 6% slow.
pub const WARRANT_WAIT: Duration = Duration::from_millis(
    (WARRANT.as_millis() + BEAT.as_millis() + STALENESS_MAX.as_millis()) as u64 * 16 / 15,
);
/// The ages at which a follower asks the other follower, and any replica an outsider.
const GREETING_AGE: Duration = Duration::from_millis(800);
const RENEWAL_AGE: Duration = Duration::from_millis(1_200);

/// When a replica needs a warrant. That depends on how many outsiders there are to give one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WarrantNeed {
    /// There is nobody outside the shard to ask.
    #[default]
    Never,
    /// Once, after a pause that has outlasted a warrant.
    AfterPauses,
    /// At all times.
    Always,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Warrants {
    need: WarrantNeed,
    /// By rank, when it last knew of no later epoch. That outlasts its incarnation.
    from_peers: [Option<Time>; REPLICAS_MAX],
    from_outside: Option<Time>,
    woke_at: Option<Time>,
}

impl Replica {
    /// A host that sets any but the default must serve [`Status::wants_warrant`](super::Status).
    pub fn set_warrant_need(&mut self, need: WarrantNeed) {
        let had_warrant = !self.lacks_warrant();
        let before = std::mem::replace(&mut self.warrants.need, need);
        if had_warrant && (before, need) == (WarrantNeed::AfterPauses, WarrantNeed::Always) {
            // Without this map it would have served on, so it may while it first asks.
            self.take_warrant(self.now);
        }
    }

    /// Takes the word of enough outsiders, who were asked at this time. Their news must come first.
    pub fn take_warrant(&mut self, asked_at: Time) {
        self.warrants.from_outside = self.warrants.from_outside.max(Some(asked_at));
    }

    /// Takes the standing of a peer of this epoch. One that awaits a later one is not confirmed.
    ///
    /// One whose disk misses saved writes is no witness of them, so recorders must stand in for it.
    pub(super) fn take_warrant_of(&mut self, rank: usize, sender: &Standing, echo: u64) {
        let misses_writes = self.has_format_13()
            && self.warrants.need == WarrantNeed::Always
            && sender.space.is_stuck()
            && sender.applied < self.node.raft.raft_log.committed;
        let counts = sender.confirmed && !misses_writes;
        if let Some(last) = self.warrants.from_peers.get_mut(rank).filter(|_| counts) {
            *last = self.send_times.sent_at(echo).max(*last);
        }
    }

    pub(super) fn void_warrant_after_pause(&mut self) {
        if self.warrants.need != WarrantNeed::Never && self.now >= self.next_beat + WARRANT {
            self.warrants.woke_at = Some(self.now);
        }
    }

    fn warranted_at(&self) -> Option<Time> {
        let by_all = self.peer_ranks().map(|rank| self.warrants.from_peers[rank]).min();
        by_all.unwrap_or(Some(self.now)).max(self.warrants.from_outside)
    }

    fn needs_warrant_within(&self, age: Duration) -> bool {
        match self.warrants.need {
            WarrantNeed::Never => false,
            WarrantNeed::AfterPauses => self.warranted_at() < self.warrants.woke_at,
            WarrantNeed::Always => self.warranted_at().is_none_or(|at| at + age <= self.now),
        }
    }

    /// While it does, it gives up the lead and counts no vote.
    pub(super) fn lacks_warrant(&self) -> bool {
        self.needs_warrant_within(WARRANT)
    }

    /// If it lacks a warrant, the peers that are absent, and those whose disks are stuck.
    pub(super) fn ranks_that_give_no_warrant(&self, attendance: &Attendance) -> Vec<usize> {
        let saves = |rank| attendance.iter().any(|it| it.0 == rank && !it.1.space.is_stuck());
        self.peer_ranks().filter(|&rank| self.lacks_warrant() && !saves(rank)).collect()
    }

    /// One that is waking goes on without an answer, but asks first.
    pub(super) fn wants_warrant(&self) -> bool {
        let asks_first = self.warrants.need != WarrantNeed::Never && self.is_waking();
        self.founding().is_some() && (asks_first || self.needs_warrant_within(RENEWAL_AGE))
    }

    /// Followers say nothing else to each other, and either may be handed the lead at any moment.
    /// If the leader does not hear the other follower, an outsider is asked instead.
    pub(super) fn wants_warrant_of(&self, rank: usize) -> bool {
        (!self.is_following() || self.promises.only_peer.is_none())
            && self.needs_warrant_within(GREETING_AGE)
            && self.warrants.from_peers[rank].is_none_or(|at| at + GREETING_AGE <= self.now)
    }
}
