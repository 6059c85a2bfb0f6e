//! Fills a move's newcomer while the replica that it will replace still counts.
//!
//! Until the roster lists it, the newcomer is a learner: it takes snapshots and entries from the
//! leader, but nothing that it says counts towards a commit or an election before that roster is
//! proposed. See `joint` for what follows.

use super::Replica;
use super::message::{Body, Kind};
use super::peer::Peer;
use super::settings::GIVE_UP_AFTER;
use crate::{Member, REPLICAS_MAX};

/// The learner's index among the peers, since the leaver still has the rank that they share. To the
/// learner, it is the leaver's.
pub(super) const LEARNER: usize = REPLICAS_MAX;

/// Whether this may pass between a learner and a member.
pub(super) fn concerns_learners(body: &Body) -> bool {
    !matches!(body, Body::Raft(it) if it.kind == Kind::TimeoutNow)
}

impl Replica {
    /// Whether this replica is a newcomer whose move is not settled.
    pub(super) fn is_learner(&self) -> bool {
        !self.is_member() && !self.roster().rules_out(self.settings.member)
    }

    /// The other members, and the learner if one has been heard.
    pub(super) fn followers(&self) -> impl Iterator<Item = usize> + use<> {
        self.peer_ranks().chain(self.peers[LEARNER].standing.map(|_| LEARNER))
    }

    /// Who the peer of this index is.
    pub(super) fn member_at(&self, index: usize) -> Option<Member> {
        let learner = || self.peers[LEARNER].standing.map(|standing| standing.member);
        self.roster().members.get(index).copied().or_else(learner)
    }

    /// Whether a leader sends to this peer, and takes its acknowledgements.
    pub(super) fn feeds(&self, index: usize) -> bool {
        match index {
            // The library counts what it acknowledges.
            LEARNER if self.is_joint() => self.is_seated(LEARNER, &self.logged_admissions),
            LEARNER => self.peers[LEARNER].standing.is_some(),
            _ => self.counts(index),
        }
    }

    /// Whether, as leader, it is bringing up to date a learner that answers and can save.
    pub(super) fn is_filling(&self) -> bool {
        let learner = &self.peers[LEARNER];
        self.leads()
            && !learner.has_caught_up
            && learner.followed_within(GIVE_UP_AFTER, self.now)
            && learner.standing.is_some_and(|standing| standing.room.disk)
    }

    /// Called with a new roster, once the leaver is forgotten. A fill that is under way goes on,
    /// but the library forgets what the learner acknowledged, because from now on that would count.
    pub(super) fn promote_learner(&mut self) {
        let (learner, members) = (self.member_at(LEARNER), self.roster().members);
        let rank = members.iter().position(|&member| Some(member) == learner);
        if let Some(rank) = rank.filter(|_| self.leads()) {
            let held = self.last_held_by(LEARNER);
            let Peer { standing, heard_at, transfer, mut catch_up, turn, .. } =
                std::mem::take(&mut self.peers[LEARNER]);
            catch_up.iter_mut().for_each(|catch_up| catch_up.held_index = held);
            if transfer.is_some() {
                self.progress_of(rank).become_snapshot(held);
            }
            self.peers[rank] =
                Peer { standing, heard_at, transfer, catch_up, turn, ..Peer::default() };
        }
        self.forget(LEARNER);
    }
}
