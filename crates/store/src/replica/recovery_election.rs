//! How a shard goes on when no two of its replicas are trusted, as after a power cut.
//!
//! *All* the replicas elect the one with the most advanced log, in a term that is new to each. A
//! saved write was on two disks and at most one is bad, so the winner has it. Having voted, the
//! replicas count for that term, which lets them commit their own admission.

use std::cmp::Reverse;
use std::time::Duration;

use raft::StateRole;

use super::learner::LEARNER;
use super::message::{Body, LogEnd, Standing};
use super::saving::AfterFlush;
use super::successors::Formers;
use super::{Disk, Replica, raft_id};
use crate::{REPLICAS_MAX, Time};

/// The wait before another attempt. It doubles up to the maximum, so that one succeeds however slow
/// the disks are.
const WAIT_MIN: Duration = Duration::from_millis(200);
const WAIT_MAX: Duration = Duration::from_millis(3_200);

/// The standings of a replica and of the peers that it hears in its epoch, with their ranks.
pub(super) type Attendance = [(usize, Standing)];

pub(super) struct RecoveryElection {
    /// Set if an operator began this epoch with this replica, which then stands whatever the others
    /// have lost, and needs this many votes.
    pub(super) forced_quorum: Option<usize>,
    /// Its present election needs the vote of an invited newcomer too.
    asks_newcomer: bool,
    /// How many members that election needs.
    votes_needed: usize,
    next_at: Time,
    wait: Duration,
}

impl Default for RecoveryElection {
    fn default() -> Self {
        Self {
            forced_quorum: None,
            asks_newcomer: false,
            votes_needed: REPLICAS_MAX,
            next_at: Time::ZERO,
            wait: WAIT_MIN,
        }
    }
}

/// Whether any of these replicas cannot tell that the shard is still theirs.
pub(super) fn is_in_doubt(attendance: &Attendance) -> bool {
    attendance.iter().any(|(_, standing)| standing.doubts_roster)
}

impl Replica {
    pub(super) fn attendance(&self) -> Vec<(usize, Standing)> {
        let here = |rank: usize| Some((rank, *self.peers[rank].present(self.now)?));
        let peers = self.peer_ranks().filter_map(here);
        let peers = peers.filter(|(_, peer)| peer.epoch == self.promises.epoch);
        peers.chain([(self.settings.rank, self.standing())]).collect()
    }

    /// Whether a majority are trusted or have a leader, and count each other. If so, Raft and
    /// admissions mend the rest.
    pub(super) fn has_healthy_majority(&self, attendance: &Attendance) -> bool {
        let healthy = attendance.iter().filter(|(_, standing)| standing.trusted || standing.led);
        healthy.clone().any(|(rank, one)| {
            let agreeing =
                healthy.clone().filter(|(other, it)| !one.spurns[*other] && !it.spurns[*rank]);
            agreeing.count() >= self.majority()
        })
    }

    pub(super) fn hold_recovery_election_if_needed(&mut self) {
        let attendance = self.attendance();
        if self.has_healthy_majority(&attendance) {
            self.recovery_election.wait = WAIT_MIN;
            return;
        }
        let is_forced = self.recovery_election.forced_quorum.is_some();
        self.look_for_move();
        // A bare greeting may be from a life that is over, and the vote would name its successor as
        // a former disk.
        let are_alive = self.awaited_ranks().all(|rank| self.peers[rank].has_answered(self.now));
        let everyone = 1 + self.awaited_ranks().count();
        let is_safe = are_alive
            && !self.is_unwarranted_pair(attendance.len())
            && (self.awaited_newcomer().is_none() || self.does_without_newcomer(&attendance))
            && !self.has_lost_majority(&attendance)
            && !is_in_doubt(&attendance);
        if self.now < self.recovery_election.next_at
            || !self.is_member()
            || !self.is_in_current_epoch()
            || self.lacks_admission()
            || self.has_diverged()
            || self.ends_before_record()
            || attendance.len() < self.recovery_election.forced_quorum.unwrap_or(everyone)
            || !(is_safe || is_forced)
        {
            return;
        }
        let fit = attendance.iter().filter(|(_, standing)| !standing.lacks_admission);
        let best = fit.max_by_key(|(rank, it)| (it.log_end, Reverse(*rank)));
        if (is_forced || best.is_some_and(|(rank, _)| *rank == self.settings.rank))
            && self.is_flushed()
        {
            self.stand_for_recovery(&attendance);
        }
    }

    fn stand_for_recovery(&mut self, attendance: &Attendance) {
        let terms = attendance.iter().map(|(_, standing)| standing.term);
        // A peer with as good a log may stand beside the chosen replica, and then again after the
        // same wait. In one term they would refuse each other for ever.
        let outbids = self.recovery_election.forced_quorum.is_some()
            && self.node.raft.state == StateRole::Candidate;
        let term = terms.fold(self.promises.epoch.first_term(), u64::max) + 1 + u64::from(outbids);
        let formers = self.formers_of(attendance, term);
        let asks_newcomer =
            self.open_invitation().is_some() && !self.does_without_newcomer(attendance);
        self.prepare_recovery_vote(term, self.log_end(), formers);
        self.node.raft.become_candidate();
        let election = &mut self.recovery_election;
        (election.next_at, election.wait) =
            (self.now + election.wait, WAIT_MAX.min(election.wait * 2));
        let (is_forced, log_end) = (election.forced_quorum.is_some(), self.log_end());
        self.recovery_election.asks_newcomer = !is_forced && asks_newcomer;
        self.recovery_election.votes_needed =
            if is_forced { self.settings.replicas } else { attendance.len() };
        let newcomer = self.recovery_election.asks_newcomer.then_some(LEARNER);
        // Only the incarnations that are here now are asked, and only once. One that starts later
        // may have led a higher term since the first vote was cast, and forgotten it.
        for rank in attendance.iter().map(|(rank, _)| *rank).chain(newcomer) {
            let request = Body::RecoveryVoteRequest { term, log_end, formers, is_forced };
            self.save_then(match rank == self.settings.rank {
                true => AfterFlush::OwnVote(term),
                false => AfterFlush::Post(self.letter(rank, request)),
            });
        }
    }

    /// Comes before a vote in `term`, for a candidate whose log ends at `best`.
    fn prepare_recovery_vote(&mut self, term: u64, best: LogEnd, formers: Formers) {
        // A voter may never learn how the election ended. If it stayed trusted, it could later
        // elect a leader together with a disk that this election has replaced.
        self.node.raft.become_follower(term - 1, raft::INVALID_ID);
        self.become_suspect();
        self.promises.voted_out = formers;
        // The candidate has heard all three, or the operator.
        self.confirm_for_good();
        self.promises.log_end_min = None;
        // If the best log is empty, an empty disk lacks nothing. Otherwise a crash just after a
        // shard's first entry would look like the loss of two disks.
        if best.index == 0 && self.promises.disk == Disk::Empty {
            self.promises.disk = Disk::Whole;
        }
    }

    fn recovery_votes_needed(&self) -> usize {
        self.recovery_election.forced_quorum.unwrap_or(self.recovery_election.votes_needed)
    }

    pub(super) fn handle_recovery_vote_request(
        &mut self,
        from: usize,
        term: u64,
        log_end: LogEnd,
        formers: Formers,
    ) {
        // Not even a repeat gets a second vote: the candidate may have led this very term in a life
        // that it forgot.
        if term <= self.term() {
            return;
        }
        // An admission that this log lacks is on the other two disks. The good one of those has all
        // that was saved before it too, and does compare.
        // A learner has helped to save nothing, unless it has the new roster.
        self.look_for_move();
        let compares = (self.is_member() || self.is_joint()) && !self.lacks_admission();
        if compares && log_end < self.log_end() {
            return;
        }
        self.prepare_recovery_vote(term, log_end, formers);
        self.node.raft.become_follower(term, raft::INVALID_ID);
        self.node.raft.vote = raft_id(from);
        self.recovery_election.next_at = self.now + WAIT_MIN;
        self.recovery_election.forced_quorum = None;
        self.save_then(AfterFlush::Post(self.letter(from, Body::RecoveryVote { term })));
    }

    /// Counts a vote; our own, too, once it is flushed.
    pub(super) fn handle_recovery_vote(&mut self, from: usize, term: u64) {
        // Votes can be late, as behind a slow flush.
        if term != self.term()
            || self.node.raft.state != StateRole::Candidate
            || self.is_unwarranted_pair(self.recovery_election.votes_needed)
        {
            return;
        }
        self.peers[from].recovery_vote_term = Some(term);
        let votes = self.peers.iter().filter(|peer| peer.recovery_vote_term == Some(term)).count();
        if votes >= self.recovery_votes_needed() + usize::from(self.recovery_election.asks_newcomer)
        {
            self.node.raft.become_leader();
            self.node.raft.bcast_append();
            let election = &mut self.recovery_election;
            election.next_at = election.next_at.max(self.now + WAIT_MIN);
        }
    }
}
