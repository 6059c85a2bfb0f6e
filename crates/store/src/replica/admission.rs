//! Which replicas may vote. `docs/store.md` explains the rule, and `tests/restart_model` checks it.
//!
//! Raft assumes that a disk remembers every vote and acknowledgement. So the log names the disks
//! that it relies on, and a disk keeps its name across a restart only if the host can prove that it
//! has forgotten nothing. Such a replica resumes as in plain Raft. Any other draws a new name, and
//! is a *suspect*: it does not vote or campaign, and nobody counts it, until the other two have
//! committed an entry that *admits* the new name.

use serde::{Deserialize, Serialize};

use super::Replica;
use super::recovery::Disk;
use super::saving::AfterFlush;
use super::settings::PRESENCE;
use crate::REPLICAS_MAX;
use crate::state::Action;

/// One life of a replica. Both parts are random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    /// Stays the same for as long as the disk is proved to have forgotten nothing.
    pub(super) disk_id: u64,
    /// New at every start.
    pub(super) start_id: u64,
}

/// By rank, the incarnation that is admitted, if any.
pub(crate) type Admissions = [Option<Incarnation>; REPLICAS_MAX];

/// How far this life of the replica has come.
pub(super) struct Life {
    pub(super) incarnation: Incarnation,
    /// Its disk is admitted, so it votes and may lead.
    pub(super) trusted: bool,
    /// This very start is admitted, so it has every write that was saved before, and answers reads.
    pub(super) caught_up: bool,
    /// Its admission is applied, and the flush that makes it count is under way or done.
    admitted: bool,
}

impl Life {
    pub(super) fn new(incarnation: Incarnation, admitted: Option<Incarnation>) -> Self {
        let trusted = admitted.is_some_and(|admitted| admitted.disk_id == incarnation.disk_id);
        Self { incarnation, trusted, caught_up: false, admitted: false }
    }
}

/// What the whole log says of admissions, the entries that are not yet applied included.
#[derive(Clone, Copy, Default)]
pub(super) struct LoggedAdmissions {
    last: Admissions,
    /// By rank, the index of the last entry that puts another disk in the place of the one before.
    replaced_at: [u64; REPLICAS_MAX],
}

impl LoggedAdmissions {
    fn add(&mut self, index: u64, admissions: Admissions) {
        for (rank, next) in admissions.into_iter().enumerate() {
            let Some(next) = next else { continue };
            if self.last[rank].replace(next).is_none_or(|last| last.disk_id != next.disk_id) {
                self.replaced_at[rank] = index;
            }
        }
    }
}

impl Replica {
    pub(super) fn admissions_in_log(&self) -> LoggedAdmissions {
        let last = self.state.summary.admitted;
        let mut logged = LoggedAdmissions { last, ..LoggedAdmissions::default() };
        for (index, action) in self.unapplied_actions() {
            if let Action::Admit(admissions) = action {
                logged.add(index, admissions);
            }
        }
        logged
    }

    /// Whether the peer runs on the disk that the log has admitted for its rank. A disk stops
    /// counting as soon as its successor is in the log, so the other two commit that entry between
    /// themselves. Otherwise the former disk could come back, with a proof that holds only for its
    /// own machine, and help to elect a leader that lacks what its successor has saved.
    pub(super) fn is_admitted(&self, rank: usize, logged: &LoggedAdmissions) -> bool {
        let both = logged.last[rank].zip(self.peers[rank].incarnation());
        logged.replaced_at[rank] <= self.state.summary.index
            && both.is_some_and(|(admitted, running)| admitted.disk_id == running.disk_id)
    }

    /// Whether a leader may send to this peer and count its acknowledgements.
    pub(super) fn counts(&self, rank: usize) -> bool {
        let peer = &self.peers[rank];
        peer.standing.is_some_and(|standing| standing.epoch == self.promises.epoch)
            && !self.is_leaving(rank)
            && (self.is_admitted(rank, &self.logged_admissions)
                || peer.recovery_vote_term == Some(self.term()))
    }

    /// As leader, proposes to admit every new incarnation, and every suspect. They share one entry,
    /// so that no voter of a recovery election is trusted without knowing of the others.
    pub(super) fn admit_newcomers(&mut self) {
        if !self.leads() {
            return;
        }
        let admissions = std::array::from_fn(|rank| self.incarnation_to_admit(rank));
        if admissions.iter().any(Option::is_some)
            && self.propose(Action::Admit(admissions)).is_some()
        {
            self.logged_admissions.add(self.log_end().index, admissions);
            for rank in (0..REPLICAS_MAX).filter(|&rank| admissions[rank].is_some()) {
                self.peers[rank].admission_term = Some(self.term());
            }
        }
    }

    fn incarnation_to_admit(&self, rank: usize) -> Option<Incarnation> {
        let (peer, last) = (&self.peers[rank], self.logged_admissions.last[rank]);
        let (running, is_trusted) = match peer.standing {
            _ if rank == self.settings.rank => (self.life.incarnation, self.life.trusted),
            Some(it) if it.epoch == self.promises.epoch => (it.incarnation, it.trusted),
            _ => return None,
        };
        let is_due =
            last != Some(running) || !is_trusted && peer.admission_term != Some(self.term());
        let is_same_disk = last.is_some_and(|last| last.disk_id == running.disk_id);
        // A late message may be from a life that is over. Proposing it would shut out the living
        // one until the entry is committed, so the leader waits until that could happen at once.
        let is_helper = |other: usize| {
            other != rank
                && self.counts(other)
                && self.peers[other].followed_within(PRESENCE, self.now)
        };
        let may_propose = is_same_disk || !self.life.trusted || self.peer_ranks().any(is_helper);
        (is_due && may_propose).then_some(running)
    }

    /// Called whenever the applied state changes.
    pub(super) fn notice_admission(&mut self) {
        let roster = self.state.summary.roster;
        self.adopt(roster);
        if self.promises.applied_roster_version != roster.version {
            self.promises.applied_roster_version = roster.version;
            self.save_promises();
        }
        let admitted = self.promises.admitted(&self.state, self.settings.rank);
        if admitted == Some(self.life.incarnation) && !self.life.admitted {
            self.life.admitted = true;
            self.recovery_election.forced_quorum = None;
            self.promises.disk = Disk::Whole;
            self.save_then(AfterFlush::BecomeTrusted);
        }
    }

    pub(super) fn become_trusted(&mut self) {
        if self.life.admitted && self.is_member() && self.is_in_current_epoch() {
            (self.life.trusted, self.life.caught_up) = (true, true);
            self.postpone_election();
        }
    }

    /// Is a suspect until it is admitted in a later term than its present one.
    pub(super) fn become_suspect(&mut self) {
        self.life = Life::new(self.life.incarnation, None);
        self.promises.admission_term_min = self.term() + 1;
        self.save_promises();
        self.node.raft.become_follower(self.term(), raft::INVALID_ID);
        self.serving.stop_reads();
    }
}
