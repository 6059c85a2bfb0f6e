//! Going on without a server that an operator has *written off* as dead.
//!
//! It counts as a stand-in with an empty disk would: it has answered every start, votes for the
//! best log, and is the shard's one lost disk. So the others go on only if theirs seem whole. If
//! they are whole, this is an ordinary majority of Raft, and the server may even still be running.
//!
//! A server that is heard counts as itself.

use super::Replica;
use super::learner::LEARNER;
use super::recovery_election::Attendance;
use crate::REPLICAS_MAX;

impl Replica {
    /// Takes the server that the map has written off, among the shard's members and its newcomer.
    pub fn set_written_off(&mut self, server: Option<u32>) {
        let can_spare_one = self.settings.replicas == REPLICAS_MAX && !self.is_volatile();
        self.moving.written_off = server.filter(|_| can_spare_one);
    }

    /// Whether this peer is written off, and is not here.
    pub(super) fn does_without(&self, rank: usize) -> bool {
        self.moving.written_off == Some(self.roster().members[rank].server)
            && self.peers[rank].present(self.now).is_none()
            && (self.may_have_left(rank) || !self.is_anyone_joint())
    }

    /// A new roster that is not yet committed needs a stayer's acknowledgement, or that of a
    /// newcomer which has not voted in a recovery election. So the winner of one could commit
    /// nothing without a dead stayer, and the shard must ask for an operator instead.
    fn is_anyone_joint(&self) -> bool {
        let mut peers = self.peer_ranks().filter_map(|rank| self.peers[rank].present(self.now));
        self.is_joint() || peers.any(|it| it.is_joint)
    }

    /// The peers that it does not do without.
    pub(super) fn awaited_ranks(&self) -> impl Iterator<Item = usize> {
        self.peer_ranks().filter(|&rank| !self.does_without(rank))
    }

    /// Whether a recovery election of so many members does without one, and has no warrant. That
    /// server may have returned, and an operator may have trusted it since.
    pub(super) fn is_unwarranted_pair(&self, members: usize) -> bool {
        members < self.settings.replicas && self.lacks_warrant()
    }

    /// Whether a recovery election may do without the newcomer that it would wait for.
    pub(super) fn does_without_newcomer(&self, attendance: &Attendance) -> bool {
        self.moving.written_off.is_some_and(|it| self.awaited_newcomer() == Some(it))
            && self.peers[LEARNER].present(self.now).is_none()
            && self.lost_disks(attendance).is_empty()
    }
}
