//! Heartbeats, elections, and handing over the lead.

use std::time::Duration;

use raft::StateRole;

use super::failover::LostLeader;
use super::laggard::Laggard;
use super::learner::LEARNER;
use super::peer::Peer;
use super::settings::{
    ABDICATION, BEAT, ELECTION, ELECTION_STAGGER, FLUSH_STALL, FRESHNESS, IDLE_ANSWER_INTERVAL,
    LOYALTY, PRESENCE, next_multiple,
};
use super::{Replica, raft_id};
use crate::state::Action;
use crate::{ROUND_TRIP_MAX, Time};

/// Disks that take longer to commit an entry would stop reads for seconds, if they had to elect.
const DISK_TRIAL_MAX: Duration = Duration::from_secs(1);
/// Writes are refused during a handover, so one that is not over in this time is called off.
const HANDOVER_TIME_MAX: Duration = Duration::from_millis(50);
/// The least time from taking the lead, or from a failed handover, to a handover.
const HANDOVER_INTERVAL: Duration = Duration::from_millis(500);
/// Behind answers that take so long, no replica can tell that it is up to date.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(800);
/// If every link is that slow, no leader does better, so each stays for at least this long.
const SLOW_TENURE_MIN: Duration = Duration::from_secs(5);
/// An election that is lost doubles the wait, this many times at most, so that one succeeds on slow
/// disks too.
const ELECTION_DOUBLINGS_MAX: u32 = 5;
/// What a replica with a far peer adds to its wait for an election, and to the stagger. Neither
/// follows the measured distance, since two that measured it differently could stand together.
const FAR_ELECTION: Duration = ROUND_TRIP_MAX.saturating_mul(3);
const FAR_STAGGER: Duration = ROUND_TRIP_MAX.saturating_mul(2);
/// A follower that lacks more committed entries than this is not in step.
const IN_STEP_LAG_MAX: u64 = 16;

/// The timers of elections and of the lead. They start afresh whenever the lead is won or lost.
#[derive(Default)]
pub(super) struct Leading {
    leader_heard_at: Option<Time>,
    /// Its server has been found silent since.
    pub(super) lost_leader: Option<LostLeader>,
    /// When the wait for the next election began.
    quiet_since: Time,
    idle_answer_at: Time,
    elections_lost: u32,
    /// The term that this replica leads, and since when.
    tenure: Option<(u64, Time)>,
    handover_at: Time,
    /// An entry that tries the other disks while its own is stalled, and when that is due.
    disk_trial: Option<(u64, Time)>,
    /// A commit index of the leader's, and when it was heard, or earlier if its echo was old.
    /// Applying it shows that we were up to date then.
    target: Option<(u64, Time)>,
    pub(super) laggard: Laggard,
}

impl Leading {
    /// A replica that resumes waits like any follower, so that it does not unseat a leader.
    pub(super) fn new(now: Time) -> Self {
        Self { quiet_since: now, handover_at: now, ..Self::default() }
    }
}

impl Replica {
    /// That of its furthest peer, which each of its waits for the others allows for.
    pub(super) fn distance(&self) -> Duration {
        self.peers.iter().map(Peer::distance).max().unwrap_or_default()
    }

    /// Whether it leads, or heard from a leader within `span`.
    pub(super) fn is_led_within(&self, span: Duration) -> bool {
        let span = span + self.distance() / 2;
        self.leads()
            || self.leading.leader_heard_at.is_some_and(|heard_at| self.now <= heard_at + span)
    }

    pub(super) fn is_following(&self) -> bool {
        !self.leads() && self.is_led_within(PRESENCE)
    }

    pub(super) fn follows(&self, rank: usize) -> bool {
        self.is_following() && self.node.raft.leader_id == raft_id(rank)
    }

    /// The rank of the leader, if it was heard from just now.
    pub fn leader(&self) -> Option<usize> {
        let index = (self.node.raft.leader_id as usize).checked_sub(1);
        index.filter(|&index| index != LEARNER && self.is_loyal())
    }

    /// Whether it has a leader that it would help nobody to replace.
    pub(super) fn is_loyal(&self) -> bool {
        self.is_led_within(LOYALTY) && self.leading.lost_leader.is_none()
    }

    pub(super) fn hear_leader(&mut self, commit: u64, date: Time) {
        self.leading.leader_heard_at = Some(self.now);
        (self.leading.elections_lost, self.leading.lost_leader) = (0, None);
        self.recovery_election.forced_quorum = None;
        self.postpone_election();
        if self.leading.target.is_none_or(|(_, heard_at)| heard_at + FRESHNESS < self.now) {
            self.leading.target = Some((commit, date));
        }
    }

    /// Only some idle heartbeats are answered; the same ones for all shards, so that they share a
    /// call.
    pub(super) fn owes_idle_answer(&mut self) -> bool {
        let owed = self.now >= self.leading.idle_answer_at;
        self.leading.idle_answer_at = next_multiple(self.now, IDLE_ANSWER_INTERVAL);
        owed
    }

    pub(super) fn postpone_election(&mut self) {
        self.leading.quiet_since = self.now;
        self.leading.lost_leader.iter_mut().for_each(|lost| lost.is_election_due = false);
    }

    pub(super) fn may_campaign(&self) -> bool {
        // The library looks through its unapplied entries first, and panics if a snapshot is
        // replacing them.
        (self.life.trusted || self.may_campaign_as_newcomer())
            && self.confirmation.is_given
            && self.may_support(self.log_end())
            && !self.leads()
            && !self.is_waking()
            && !self.ends_before_record()
            && self.node.raft.raft_log.applied == self.state.summary.index
    }

    pub(super) fn election_due_at(&self) -> Option<Time> {
        let (wait, far_wait) = match self.node.raft.state {
            // Asking again disturbs nobody.
            StateRole::PreCandidate => (BEAT / 2, Duration::ZERO),
            _ => (ELECTION, FAR_ELECTION),
        };
        let rank = self.settings.rank as u32;
        let wait = (wait + ELECTION_STAGGER * rank) * (1 << self.leading.elections_lost)
            + (far_wait + FAR_STAGGER * rank) * u32::from(!self.distance().is_zero());
        let able = self.may_campaign() && self.is_log_flushed();
        let wait = if self.is_hurried() { Duration::ZERO } else { wait };
        able.then(|| self.leading.quiet_since + wait)
    }

    pub(super) fn campaign_if_due(&mut self) {
        if self.election_due_at().is_some_and(|due_at| due_at <= self.now) {
            if self.node.raft.state == StateRole::Candidate {
                self.leading.elections_lost =
                    ELECTION_DOUBLINGS_MAX.min(self.leading.elections_lost + 1);
            }
            self.postpone_election();
            self.look_for_move();
            self.enter_terms_of_epoch();
            self.node.campaign().expect("campaigning cannot fail");
        }
    }

    /// Otherwise one lost message costs a whole election. To the voter this is only a duplicate.
    pub(super) fn ask_again_for_votes(&mut self) {
        for rank in self.followers() {
            if let Some((term, letter)) = self.peers[rank].vote_request.take()
                && term == self.term()
                && self.node.raft.state == StateRole::Candidate
            {
                self.post(letter);
            }
        }
    }

    /// Notices that the lead was won or lost.
    pub(super) fn notice_role(&mut self) {
        let term = self.leads().then(|| self.term());
        if term != self.leading.tenure.map(|(term, _)| term) {
            let tenure = term.map(|term| (term, self.now));
            self.leading = Leading { tenure, ..Leading::new(self.now) };
            self.abandon_waiting();
            if self.leads() {
                self.look_through_log();
                self.start_clock();
            }
            for peer in &mut self.peers {
                (peer.followed_at, peer.catch_up) = (None, None);
                // Another leader may have admitted the successor of a disk that answered before.
                peer.sent_before = self.envelopes_sent;
            }
        }
    }

    /// Whether, as leader, it has heard from a majority within `span`, or is too new to know.
    pub(super) fn is_followed_within(&self, span: Duration) -> bool {
        self.leading.tenure.is_none_or(|(_, since)| self.now <= since + span + self.distance())
            || self.majority_with(|peer| peer.followed_within(span, self.now))
    }

    /// Whether, as leader, it has gone for all of `span` without an answer from this peer.
    pub(super) fn is_unanswered_by(&self, rank: usize, span: Duration) -> bool {
        self.has_led_for(span) && !self.peers[rank].followed_within(span, self.now)
    }

    pub(super) fn has_led_for(&self, span: Duration) -> bool {
        self.leading.tenure.is_some_and(|(_, since)| since + span < self.now)
    }

    /// A leader's work at each beat.
    pub(super) fn lead(&mut self) {
        if !self.is_followed_within(ABDICATION) || self.lacks_warrant() {
            return self.node.raft.become_follower(self.term(), raft::INVALID_ID);
        }
        for rank in self.followers() {
            self.tend_catch_up(rank);
            if self.peers[rank].present(self.now).is_none() {
                self.node.report_unreachable(raft_id(rank));
                self.progress_of(rank).recent_active = false;
            }
        }
        self.take_over_catch_ups();
        self.name_log_to_keep();
        self.node.ping();
        if self.now >= self.leading.handover_at + HANDOVER_TIME_MAX + 5 * self.distance() {
            self.node.raft.abort_leader_transfer();
        }
        if (self.stopping || self.can_disks_elect())
            && self.now >= self.leading.handover_at + HANDOVER_INTERVAL + 10 * self.distance()
            && let Some(rank) = self.peer_ranks().find(|&rank| self.should_hand_over_to(rank))
        {
            self.leading.handover_at = self.now;
            if self.is_only_reached_at(rank) {
                self.abstain();
            }
            self.node.transfer_leader(raft_id(rank));
        }
    }

    /// Whether a majority could flush its votes promptly. If not, no leader could save a write, and
    /// only this one can keep reads going. A slow disk seems well between its flushes, so the
    /// others must have committed an entry in time.
    fn can_disks_elect(&mut self) -> bool {
        let Some(stalled_index) = self.stalled_index() else {
            self.leading.disk_trial = None;
            return true;
        };
        let (index, due_at) = *self.leading.disk_trial.get_or_insert((stalled_index, self.now));
        if self.node.raft.raft_log.committed < index || !self.is_majority_flushing() {
            return false;
        }
        if self.now <= due_at {
            self.leading.disk_trial = None;
        } else if self.propose(Action::Tick) {
            // A slow pair's election stops reads, so its own disk must be far worse.
            let allowed = (self.flush_wait() / 8).clamp(FLUSH_STALL, DISK_TRIAL_MAX);
            self.leading.disk_trial = Some((self.log_end().index, self.now + allowed));
        }
        self.now <= due_at
    }

    /// The map spreads leaders by making each shard's first replica lead. And a leader needs a disk
    /// that works.
    fn should_hand_over_to(&mut self, rank: usize) -> bool {
        let can_wait = self.are_snapshots_behind() || self.own_room().disk;
        let is_behind_a_queue = self.has_led_for(SLOW_TENURE_MIN)
            && self.peer_ranks().all(|rank| {
                let peer = &self.peers[rank];
                peer.followed_within(PRESENCE, self.now) && peer.round_trip() > ANSWER_TIME_MAX
            });
        let must_go = !can_wait
            || is_behind_a_queue
            || self.stopping
            || self.is_only_reached_at(rank)
            || self.is_due_to_leave(self.settings.rank);
        // Another leader would not know how far to slow the writes for it.
        let is_catching_up = self.peers.iter().any(|peer| peer.catch_up.is_some());
        let peer = &self.peers[rank];
        let is_preferred = rank == 0
            && peer.round_trip() <= ANSWER_TIME_MAX / 2
            && peer.standing.is_some_and(|it| !it.is_better_led_elsewhere);
        let had_better_go = (is_preferred || !self.own_room().disk) && !is_catching_up;
        let is_able = !peer.is_silent && !self.is_due_to_leave(rank);
        (must_go || had_better_go) && is_able && self.is_in_step(rank)
    }

    /// As leader, whether this peer follows closely, and can save what comes next.
    pub(super) fn is_in_step(&mut self, rank: usize) -> bool {
        // A far peer always lacks what the other two have committed within its last round trip.
        self.follows_closely(rank, !self.peers[rank].distance().is_zero())
    }

    /// The same, but it may lack as many entries as are written during one short round.
    pub(super) fn keeps_up(&mut self, rank: usize) -> bool {
        self.follows_closely(rank, true)
    }

    fn follows_closely(&mut self, rank: usize, may_lack_a_round: bool) -> bool {
        let peer = &self.peers[rank];
        let able = peer.followed_within(PRESENCE, self.now)
            && peer.standing.is_some_and(|standing| {
                standing.trusted && standing.room.disk && !standing.stopping
            });
        let near = peer.has_caught_up && may_lack_a_round
            || self.progress_of(rank).matched + IN_STEP_LAG_MAX
                >= self.node.raft.raft_log.committed;
        // The library probes a peer that was away until it acknowledges an entry, and on an idle
        // shard one that has them all never does.
        let has_all = self.progress_of(rank).matched == self.log_end().index;
        able && near && self.counts(rank) && (has_all || self.is_replicating_to(rank))
    }

    /// Extends the time for which reads are answered, if the replica has just shown itself to be up
    /// to date.
    pub(super) fn refresh(&mut self) {
        let applied = &self.state.summary;
        // Until a leader has committed in its own term, its commit index may lack saved writes.
        if applied.term != self.term() {
            return;
        }
        let current_at = if !self.leads() {
            self.leading
                .target
                .take_if(|(commit, _)| *commit <= applied.index)
                .map(|(_, heard_at)| heard_at)
        } else {
            self.last_sure_of_lead()
        };
        if let Some(current_at) = current_at.filter(|_| self.life.caught_up) {
            self.serving.allow_reads_until(current_at + FRESHNESS);
        }
    }

    /// As leader, if a majority has just answered: now, or earlier if their echoes were old.
    fn last_sure_of_lead(&self) -> Option<Time> {
        let is_followed_at = |&at: &Time| {
            self.majority_with(|peer| {
                peer.followed_at.is_some()
                    && self.now <= peer.answer_arrived_at + PRESENCE
                    && at <= peer.answers_hold_until
            })
        };
        let earlier = self.peers.iter().map(|peer| peer.answers_hold_until.min(self.now));
        Some(self.now).filter(is_followed_at).or_else(|| earlier.filter(is_followed_at).max())
    }
}
