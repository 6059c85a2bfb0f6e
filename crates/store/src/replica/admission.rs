//! Which replicas may vote. `docs/recovery.md` explains the rule, and `lab/model` checks it.
//!
//! Raft assumes that a disk remembers every vote and acknowledgement. So the log names the disks
//! that it relies on, and a disk keeps its name across a restart only if the host can prove that it
//! has forgotten nothing. Such a replica resumes as in plain Raft. Any other draws a new name, and
//! is a *suspect*: it does not vote or campaign, and nobody counts it, until the other two have
//! committed an entry that *admits* the new name. A replica that `marks` show to be old does the
//! same while it runs, whatever its proof said.

use serde::{Deserialize, Serialize};

use super::Replica;
use super::recovery::Disk;
use super::saving::AfterFlush;
use crate::state::Action;
use crate::{Member, REPLICAS_MAX};

/// One life of a replica. Both parts are random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    /// Stays the same for as long as the disk is proved to have forgotten nothing.
    pub(super) disk_id: u64,
    /// New at every start.
    pub(super) start_id: u64,
}

impl Incarnation {
    /// For a replica that starts over while it runs, and so has no random number to draw.
    pub(super) fn next_start_id(self) -> u64 {
        self.start_id.wrapping_add(1)
    }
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
    /// Until then, how far its log has been found to agree with a leader's; see `tail`.
    pub(super) compared_index: u64,
}

impl Life {
    pub(super) fn new(incarnation: Incarnation, admitted: Option<Incarnation>) -> Self {
        let trusted = admitted.is_some_and(|admitted| admitted.disk_id == incarnation.disk_id);
        Self { incarnation, trusted, caught_up: false, admitted: false, compared_index: 0 }
    }

    /// Whether it is trusted, or will be once a flush has ended.
    pub(super) fn holds_admission(&self) -> bool {
        self.trusted || self.admitted
    }
}

/// The disk with which a newcomer took its rank. It counts before it is admitted; see `joint`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seated {
    pub(super) rank: usize,
    pub(super) member: Member,
    pub(super) disk_id: u64,
}

/// What a log's admissions amount to.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Admitted {
    pub(super) last: Admissions,
    /// By rank, the index of the last entry that puts another disk in the place of the one before.
    pub(super) replaced_at: [u64; REPLICAS_MAX],
    /// By rank, the name of the disk before.
    pub(super) former: [Option<u64>; REPLICAS_MAX],
    /// That of the last move, until another disk is admitted for its rank.
    pub(super) seated: Option<Seated>,
}

impl Admitted {
    pub(crate) fn add(&mut self, index: u64, admissions: Admissions) {
        for (rank, next) in admissions.into_iter().enumerate() {
            let Some(next) = next else { continue };
            let former = self.last[rank].replace(next).map(|last| last.disk_id);
            if former != Some(next.disk_id) {
                (self.replaced_at[rank], self.former[rank]) = (index, former);
                self.seated.take_if(|it| it.rank == rank && it.disk_id != next.disk_id);
            }
        }
    }

    /// A move that is called off seats nobody.
    pub(crate) fn seat(&mut self, seated: Option<Seated>) {
        self.seated = seated.or(self.seated);
    }
}

impl Replica {
    /// The entries that are not yet applied are included.
    pub(super) fn admissions_in_log(&self) -> Admitted {
        let mut logged = self.state.summary.admitted;
        for (index, action) in self.unapplied_actions() {
            match action {
                Action::Admit(admissions) => logged.add(index, admissions),
                Action::Seat(_, seated) => logged.seat(seated),
                _ => {}
            }
        }
        logged
    }

    /// Whether the peer runs on the disk that the log has admitted for its rank. A disk stops
    /// counting as soon as its successor is in the log, so the other two commit that entry between
    /// themselves. Otherwise the former disk could come back, with a proof that holds only for its
    /// own machine, and help to elect a leader that lacks what its successor has saved.
    pub(super) fn is_admitted(&self, rank: usize, logged: &Admitted) -> bool {
        if self.is_seated(rank, logged) {
            return true;
        }
        let both = logged.last[rank].zip(self.peers[rank].incarnation());
        logged.replaced_at[rank] <= self.state.summary.index
            && both.is_some_and(|(admitted, running)| admitted.disk_id == running.disk_id)
    }

    /// Whether a leader may send to this peer and count its acknowledgements.
    pub(super) fn counts(&self, rank: usize) -> bool {
        let peer = &self.peers[rank];
        peer.standing.is_some_and(|standing| standing.epoch == self.promises.epoch)
            && (!self.is_leaving(rank) || self.has_stand_in())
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
        if admissions.iter().any(Option::is_some) && self.propose(Action::Admit(admissions)) {
            self.logged_admissions.add(self.log_end().index, admissions);
            for rank in (0..REPLICAS_MAX).filter(|&rank| admissions[rank].is_some()) {
                self.peers[rank].admission_term = Some(self.term());
            }
        }
    }

    fn incarnation_to_admit(&mut self, rank: usize) -> Option<Incarnation> {
        let (peer, last) = (&self.peers[rank], self.logged_admissions.last[rank]);
        let (running, is_trusted) = match peer.standing {
            _ if rank == self.settings.rank => (self.life.incarnation, self.life.trusted),
            Some(it) if self.is_replaced(rank, &it) => return None,
            Some(it) if it.epoch == self.promises.epoch => (it.incarnation, it.trusted),
            _ => return None,
        };
        let is_due =
            last != Some(running) || !is_trusted && peer.admission_term != Some(self.term());
        let is_same_disk = last.is_some_and(|last| last.disk_id == running.disk_id);
        let has_recovered = !self.life.trusted && !self.stands_in();
        // It counts already, so it helps to commit this, and nobody is shut out.
        let is_seated = self.is_seated(rank, &self.logged_admissions);
        (is_due && (is_same_disk || is_seated || has_recovered || self.can_replace_disk_of(rank)))
            .then_some(running)
    }

    /// Proposing another disk shuts out the one before until the entry is committed. So the leader
    /// waits until the other two can commit it at once, and until the new one has answered. A bare
    /// greeting may be late, or from a former machine that nobody sends to any more.
    ///
    /// Safety needs this too. A replaced pair can admit no disk without having heard the third
    /// replica's marks, which stop it.
    fn can_replace_disk_of(&mut self, rank: usize) -> bool {
        self.peers[rank].has_answered(self.now)
            && self.own_room().disk
            && self.peer_ranks().any(|other| other != rank && self.is_in_step(other))
    }

    /// Called whenever the applied state changes.
    pub(super) fn notice_admission(&mut self) {
        self.adopt(self.state.summary.roster);
        let admitted = self.promises.admitted(&self.state, self.settings.rank);
        if admitted == Some(self.life.incarnation) && !self.life.admitted {
            self.life.admitted = true;
            self.recovery_election.forced_quorum = None;
            (self.promises.disk, self.promises.voted_out) = (Disk::Whole, Default::default());
            self.save_then(AfterFlush::BecomeTrusted);
        }
    }

    pub(super) fn become_trusted(&mut self) {
        self.stop_if_old();
        if self.life.admitted && self.is_member() && self.is_in_current_epoch() {
            (self.life.trusted, self.life.caught_up) = (true, true);
            self.postpone_election();
        }
    }

    /// Is a suspect until it is admitted in a later term than its present one.
    pub(super) fn become_suspect(&mut self) {
        self.promises.admission_term_min = self.term() + 1;
        self.stand_down(self.life.incarnation);
    }

    /// Does what a restart on a disk that is known to be old would do. The data stays as it is.
    pub(super) fn disown_disk(&mut self) {
        self.promises.disk = Disk::Damaged;
        self.rename_disk();
    }

    /// Does what a restart with no proof would do.
    pub(super) fn rename_disk(&mut self) {
        let start_id = self.life.incarnation.next_start_id();
        self.promises.disk_id = Some(start_id);
        self.confirmation.note_new_disk();
        self.stand_down(Incarnation { disk_id: start_id, start_id });
    }

    fn stand_down(&mut self, incarnation: Incarnation) {
        self.life = Life::new(incarnation, None);
        self.node.raft.become_follower(self.term(), raft::INVALID_ID);
        self.serving.stop_reads();
    }
}
