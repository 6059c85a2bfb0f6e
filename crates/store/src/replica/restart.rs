//! The restart rule. `docs/store.md` explains it, and `tests/restart_model` checks it.
//!
//! A replica cannot tell an old disk from the one that it left, so it starts *suspect*: it does not
//! vote, campaign or answer, and no leader counts its acknowledgements. It becomes *trusted* once
//! it has flushed and applied an entry that admits its own incarnation. There are two ways for such
//! an entry to be committed.
//!
//! - **Admission.** A leader and the other replica commit it between themselves.
//! - **Reform.** If no majority is trusted, *all* replicas elect the one with the most advanced
//!   log, in a term that is new to each. Having voted, they count for that term.

use std::time::Duration;

use raft::StateRole;

use super::marks::Marks;
use super::message::{Body, LogEnd, Standing};
use super::saving::AfterFlush;
use super::settings::PRESENCE;
use super::{Disk, Promises, Recovery, Replica, raft_id};
use crate::Time;
use crate::state::Action;

/// The wait before another reform. It doubles up to the maximum, so that one succeeds however slow
/// the disks are.
const REFORM_WAIT_MIN: Duration = Duration::from_millis(200);
const REFORM_WAIT_MAX: Duration = Duration::from_millis(3_200);

/// How far this life of the replica has come from suspect to trusted.
pub(super) struct Restart {
    pub(super) incarnation: u128,
    pub(super) trusted: bool,
    pub(super) history_is_saved: bool,
    /// Its admission is applied, and the flush that makes it trusted is under way or done.
    admitted: bool,
    /// An operator chose this replica, so a majority is enough for its reform.
    chosen: bool,
    reform_after: Time,
    reform_wait: Duration,
}

impl Restart {
    pub(super) fn new(incarnation: u128) -> Self {
        Self {
            incarnation,
            trusted: false,
            history_is_saved: true,
            admitted: false,
            chosen: false,
            reform_after: Time::ZERO,
            reform_wait: REFORM_WAIT_MIN,
        }
    }
}

/// Why a replica declined to be the one to trust.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrustError {
    /// Nothing is wrong that the replicas cannot mend without loss.
    #[error(
        "the shard can go on by itself, and nothing was changed; wait, and look at its status again"
    )]
    NotStuck,
    /// It could not save anything, and cannot know that the others are not working without it.
    #[error(
        "this replica hears no other; start one more of the shard's servers, \
         with an empty disk if need be"
    )]
    Alone,
    /// It, or a replica that it hears, may be a former member that has forgotten a move.
    #[error(
        "the shard may have moved away, since its servers have not confirmed their map, \
         and nothing was changed; \
         its status says what they wait for"
    )]
    MapInDoubt,
}

/// Whether any of these replicas cannot tell that the shard is still theirs.
pub(super) fn is_in_doubt(attendance: &[(usize, Standing)]) -> bool {
    attendance.iter().any(|(_, standing)| standing.doubts_roster)
}

/// How many times an operator has chosen. The low half of a history is random, to tell two choices
/// apart.
pub(super) fn history_number(history: u64) -> u64 {
    history >> 32
}

impl Replica {
    /// Whether a leader may send to this peer and count its acknowledgements.
    pub(super) fn counts(&self, rank: usize) -> bool {
        let peer = &self.peers[rank];
        peer.standing.filter(|_| !self.is_leaving(rank)).is_some_and(|standing| {
            let admitted = self.state.summary.admitted[rank] == Some(standing.incarnation);
            standing.history == self.promises.history
                && (standing.trusted || admitted || peer.reform_term == Some(self.term()))
        })
    }

    /// As leader, proposes to admit every suspect, itself included.
    pub(super) fn admit_suspects(&mut self) {
        if !self.leads() {
            return;
        }
        for replica in 0..self.settings.replicas {
            let own = (replica == self.settings.rank).then(|| self.standing());
            let Some(standing) = own.or(self.peers[replica].standing) else { continue };
            let Standing { incarnation, trusted, history, .. } = standing;
            let proposed = self.peers[replica].admission_term == Some(self.term());
            if !trusted && !proposed && history == self.promises.history {
                let accepted = self.propose(Action::Admit { replica, incarnation }).is_some();
                self.peers[replica].admission_term = accepted.then_some(self.term());
            }
        }
    }

    /// Called whenever the applied state changes.
    pub(super) fn notice_admission(&mut self) {
        self.adopt(self.state.summary.roster);
        let admitted =
            self.state.summary.admitted[self.settings.rank] == Some(self.restart.incarnation);
        if admitted && !self.restart.admitted {
            self.restart.admitted = true;
            self.restart.chosen = false;
            self.promises.disk = Disk::Whole;
            self.save_then(AfterFlush::BecomeTrusted);
        }
    }

    pub(super) fn become_trusted(&mut self) {
        // An operator's choice during the flush made a new incarnation, which is not the one
        // admitted.
        self.restart.trusted = self.restart.admitted && self.is_member();
        self.postpone_election();
    }

    /// The standings of this replica and of the peers that are here, by rank.
    pub(super) fn attendance(&self) -> Vec<(usize, Standing)> {
        let here =
            |rank: usize| self.peers[rank].present(self.now).map(|standing| (rank, *standing));
        let peers = self
            .peer_ranks()
            .filter_map(here)
            .filter(|(_, peer)| peer.history == self.promises.history);
        peers.chain([(self.settings.rank, self.standing())]).collect()
    }

    /// Whether a majority is trusted, or is being caught up by a leader. One that may be leaving is
    /// of no help.
    pub(super) fn has_healthy_majority(&self, attendance: &[(usize, Standing)]) -> bool {
        let is_spurned = |rank| attendance.iter().any(|(_, other)| other.spurns == Some(rank));
        let healthy = attendance.iter().filter(|(_, standing)| standing.trusted || standing.led);
        healthy.filter(|(rank, _)| !is_spurned(*rank)).count() >= self.majority()
    }

    /// Whether a saved write may have been only on disks that are known to be lost.
    pub(super) fn has_lost_majority(&self, attendance: &[(usize, Standing)]) -> bool {
        let lost = self.lost_disks(attendance).len();
        let used = attendance
            .iter()
            .any(|(_, standing)| standing.log_end.index > 0 || standing.disk == Disk::Damaged);
        let is_marked = self.promises.marks.iter().any(|&mark| mark > 0);
        (used || is_marked || self.roster().version > 0) && lost >= self.majority()
    }

    pub(super) fn reform_if_needed(&mut self) {
        let attendance = self.attendance();
        if self.has_healthy_majority(&attendance) {
            self.restart.reform_wait = REFORM_WAIT_MIN;
            return;
        }
        let best = attendance
            .iter()
            .max_by_key(|(rank, standing)| (standing.log_end, std::cmp::Reverse(*rank)));
        if self.now < self.restart.reform_after
            || !self.is_member()
            || !self.is_flushed()
            || attendance.len() < self.reform_votes_needed()
            || best.is_some_and(|(rank, _)| *rank != self.settings.rank) && !self.restart.chosen
            || (self.has_lost_majority(&attendance) || is_in_doubt(&attendance))
                && !self.restart.chosen
        {
            return;
        }
        let term = attendance.iter().map(|(_, standing)| standing.term).fold(0, u64::max) + 1;
        self.node.raft.become_follower(term - 1, raft::INVALID_ID);
        self.node.raft.become_candidate();
        self.notice_new_shard(self.log_end());
        self.restart.reform_after = self.now + self.restart.reform_wait;
        self.restart.reform_wait = REFORM_WAIT_MAX.min(self.restart.reform_wait * 2);
        // Only the incarnations that are here now are asked, and only once. One that starts later
        // may have led a higher term since the first vote was cast, and forgotten it.
        for (rank, _) in attendance {
            let request =
                Body::Reform { term, log_end: self.log_end(), is_chosen: self.restart.chosen };
            let own = rank == self.settings.rank;
            self.save_then(if own {
                AfterFlush::OwnVote(term)
            } else {
                AfterFlush::Post(self.letter(rank, request))
            });
        }
    }

    /// If the best log is empty, an empty disk lacks nothing. Otherwise a crash just after a
    /// shard's first entry would look like the loss of two disks.
    fn notice_new_shard(&mut self, best: LogEnd) {
        if best.index == 0 && self.promises.disk == Disk::Empty {
            self.promises.disk = Disk::Whole;
        }
    }

    fn reform_votes_needed(&self) -> usize {
        if self.restart.chosen { self.majority() } else { self.settings.replicas }
    }

    pub(super) fn handle_reform(&mut self, from: usize, term: u64, log_end: LogEnd) {
        // Not even a repeat gets a second vote: the candidate may have led this very term in a life
        // that it forgot.
        if term <= self.term() || log_end < self.log_end() {
            return;
        }
        self.node.raft.become_follower(term, raft::INVALID_ID);
        self.node.raft.vote = raft_id(from);
        self.restart.reform_after = self.now + REFORM_WAIT_MIN;
        self.postpone_election();
        self.notice_new_shard(log_end);
        self.save_then(AfterFlush::Post(self.letter(from, Body::ReformVote { term })));
    }

    /// Counts a vote; our own, too, once it is flushed.
    pub(super) fn handle_reform_vote(&mut self, from: usize, term: u64) {
        if term != self.term() {
            return;
        }
        self.peers[from].reform_term = Some(term);
        let votes = self.peers.iter().filter(|peer| peer.reform_term == Some(term)).count();
        if self.node.raft.state == StateRole::Candidate && votes >= self.reform_votes_needed() {
            self.node.raft.become_leader();
            self.node.raft.bcast_append();
            self.restart.reform_after = self.restart.reform_after.max(self.now + REFORM_WAIT_MIN);
        }
    }

    /// Whether a reform of ours is still collecting votes.
    pub(super) fn is_reforming(&self) -> bool {
        self.now < self.restart.reform_after && !self.is_led_within(PRESENCE)
    }

    /// The operator's choice: this replica's log becomes the truth, and the others discard theirs.
    /// Writes that were saved only on the others are lost.
    pub fn trust(&mut self, now: Time) -> Result<(), TrustError> {
        self.now = now;
        let attendance = self.attendance();
        if is_in_doubt(&attendance) && !self.has_healthy_majority(&attendance) {
            return Err(TrustError::MapInDoubt);
        }
        self.trust_despite_map(now)
    }

    /// The same, even if the shard may have moved away. If it has, this makes a second one, whose
    /// writes are all lost.
    pub fn trust_despite_map(&mut self, now: Time) -> Result<(), TrustError> {
        self.now = now;
        let attendance = self.attendance();
        let (all_are_here, has_lost) =
            (attendance.len() == self.settings.replicas, self.has_lost_majority(&attendance));
        let can_reform = all_are_here && !has_lost && !is_in_doubt(&attendance);
        // A late heartbeat is no sign of a leader if all are seen to be stuck.
        let may_be_led =
            attendance.iter().any(|(_, standing)| standing.led) && !(all_are_here && has_lost);
        if can_reform || may_be_led || !self.is_member() || self.has_healthy_majority(&attendance) {
            return Err(TrustError::NotStuck);
        }
        let heard = self.peers.iter().filter_map(|peer| peer.present(now));
        let history = heard.map(|standing| standing.history).fold(self.promises.history, u64::max);
        if !self.majority_with(|peer| peer.present(now).is_some()) {
            return Err(TrustError::Alone);
        }
        // Starting over would let a script that repeats its command keep the shard stopped.
        if self.restart.chosen && history == self.promises.history {
            return Ok(());
        }
        self.promises.history =
            (history_number(history) + 1) << 32 | u64::from(self.restart.incarnation as u32);
        (self.promises.disk, self.promises.marks) = (Disk::Whole, Marks::default());
        self.node.raft.become_follower(self.term(), raft::INVALID_ID);
        self.restart = Restart {
            chosen: true,
            history_is_saved: false,
            ..Restart::new(self.next_incarnation())
        };
        self.adopt_move_in_log();
        self.peers = Default::default();
        self.serving.stop_reads();
        self.save_then(AfterFlush::AnnounceHistory);
        Ok(())
    }

    /// Starts over with nothing, because an operator has chosen another replica.
    pub(super) fn discard_for(&mut self, history: u64) {
        self.abandon_waiting();
        let (term, vote) = (self.term(), self.node.raft.vote);
        let (discarded_for, disk, roster) = (history, Disk::Empty, self.roster());
        let promises =
            Promises { term, vote, history, discarded_for, disk, roster, ..Promises::default() };
        let recovery = Recovery::new(self.settings.clone(), Some(promises), None);
        let old = std::mem::replace(self, Self::new(recovery, self.next_incarnation(), self.now));
        self.saving = old.saving.start_over();
        (self.outputs, self.room, self.moving) = (old.outputs, old.room, old.moving);
        self.let_go(old.state.table);
    }

    fn next_incarnation(&self) -> u128 {
        self.restart.incarnation.wrapping_add(1)
    }
}
