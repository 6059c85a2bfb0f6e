//! Replacing a leader at once when its server falls silent.
//!
//! Both followers then ask for pre-votes, and each grants one only if it has found the silence too.
//! The one with the better log, or else the next in rank after the leader, ignores the other's
//! request and repeats its own. So the vote cannot split, and nothing waits for a timer.
//!
//! This only brings an election forward. No rule of safety rests on when one is held.

use super::message::LogEnd;
use super::settings::BEAT;
use super::{Replica, raft_id};
use crate::Time;

/// A leader whose server has been found silent.
#[derive(Clone, Copy)]
pub(super) struct LostLeader {
    term: u64,
    /// The rank after its own.
    successor: usize,
    found_at: Time,
    pub(super) is_election_due: bool,
}

impl Replica {
    /// Takes the news that a server has just been found silent, which may be wrong.
    pub fn handle_silence(&mut self, server: u32, now: Time) {
        self.now = now;
        let members = self.roster().members;
        let Some(rank) = self.peer_ranks().find(|&it| members[it].server == server) else { return };
        self.peers[rank].is_silent = true;
        if self.follows(rank) {
            let (term, successor) = (self.term(), (rank + 1) % self.settings.replicas);
            let lost = LostLeader { term, successor, found_at: now, is_election_due: true };
            self.leading.lost_leader = Some(lost);
        }
    }

    /// Whether it should campaign as soon as it can. A later term has the usual timers.
    pub(super) fn is_hurried(&self) -> bool {
        self.leading.lost_leader.is_some_and(|it| it.is_election_due && it.term == self.term())
    }

    /// If the chosen one has not won within a beat, the usual timers take over.
    fn just_lost_leader(&self) -> Option<LostLeader> {
        self.leading.lost_leader.filter(|lost| self.now < lost.found_at + BEAT + self.distance())
    }

    /// Takes the other follower's request for a pre-vote in `term`. Returns whether this replica
    /// should lead instead, in which case it asks again: its rival may not have been ready before.
    pub(super) fn overtakes_rival(&mut self, term: u64, rivals_end: LogEnd) -> bool {
        let overtakes = self.just_lost_leader().is_some_and(|lost| {
            let is_successor = lost.successor == self.settings.rank;
            [self.term(), term - 1] == [lost.term; 2]
                && (self.log_end(), is_successor) > (rivals_end, false)
                && self.may_campaign()
        });
        self.leading.lost_leader.iter_mut().for_each(|lost| lost.is_election_due |= overtakes);
        overtakes
    }

    /// The rank that a client should ask: the leader's, or that of the one which is about to be.
    pub(super) fn next_leader(&self) -> Option<usize> {
        let Some(lost) = self.just_lost_leader() else { return self.leader() };
        let is_chosen =
            |&rank: &usize| self.term() > lost.term && self.node.raft.vote == raft_id(rank);
        (0..self.settings.replicas).find(is_chosen).or(Some(lost.successor))
    }
}
