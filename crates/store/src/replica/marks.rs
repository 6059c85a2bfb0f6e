//! Telling an old disk by what the other replicas remember of its rank.
//!
//! A proof says only that a disk is what its own machine last wrote. The server may have run on
//! another machine since, or the machine may be a restored image. So the replicas remember how far
//! each rank has come. These *marks* go on every envelope, and to disk with whatever is saved next.
//! They cover only committed entries, which no log ever loses, so they never accuse a sound disk.

use serde::{Deserialize, Serialize};

use super::admission::Incarnation;
use super::forks::Verdict;
use super::log::{HASHES_KEPT_MAX, Log};
use super::message::Standing;
use super::recovery_election::Attendance;
use super::{Admitted, Disk, Replica, Settings};
use crate::REPLICAS_MAX;

/// How far one rank is known to have come, as indices of this epoch's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    /// The highest committed entry that it has flushed.
    pub(super) flushed: u64,
    /// The entry that admitted its latest disk. Two replaced disks that run by themselves for a
    /// moment can outgrow `flushed`, but not this.
    replaced_at: u64,
    /// Where a leader's log ended as it was about to send that to it from far behind; see `offers`.
    pub(super) offered: u64,
}

pub(super) type Marks = [Mark; REPLICAS_MAX];

impl Mark {
    fn raise(&mut self, other: Self) {
        self.flushed = self.flushed.max(other.flushed);
        self.replaced_at = self.replaced_at.max(other.replaced_at);
        self.offered = self.offered.max(other.offered);
    }

    pub(super) fn furthest(self) -> u64 {
        self.flushed.max(self.offered)
    }

    /// The last entry that it may be sent.
    pub(super) fn reach(self) -> u64 {
        self.furthest() + HASHES_KEPT_MAX
    }

    fn forget_progress(&mut self) {
        (self.flushed, self.offered) = (0, 0);
    }
}

/// Whether a log with these admissions has all that the marks know of.
pub(super) fn has_admissions(replaced_at: [u64; REPLICAS_MAX], marks: &Marks) -> bool {
    marks.iter().zip(replaced_at).all(|(mark, at)| mark.replaced_at <= at)
}

/// Whether a replica has applied something else where the shard has an admission. It then ran as
/// one of a replaced pair. Raft cannot take back what is applied, so only an operator mends that.
pub(super) fn is_divergent(marks: &Marks, applied: u64, replaced_at: [u64; REPLICAS_MAX]) -> bool {
    let mut pairs = marks.iter().zip(replaced_at);
    pairs.any(|(mark, at)| at < mark.replaced_at && mark.replaced_at <= applied)
}

/// Has `log` keep what it needs to judge the other replicas when they are back.
pub(super) fn keep_hashes(log: &mut Log, marks: &Marks, settings: &Settings) {
    for rank in (0..settings.replicas).filter(|&rank| rank != settings.rank) {
        log.keep_hashes_after(rank, marks[rank].flushed);
    }
}

impl Replica {
    /// How much of this replica's log the one of that rank is known to have had.
    pub(super) fn flushed_by(&self, rank: usize) -> u64 {
        self.promises.marks[rank].flushed
    }

    pub(super) fn mark_progress(&mut self) {
        for rank in 0..self.settings.replicas {
            let matched = if self.leads() { self.progress_of(rank).matched } else { 0 };
            let flushed = matched.min(self.node.raft.raft_log.committed);
            let replaced_at = self.state.summary.admitted.replaced_at[rank];
            self.promises.marks[rank].raise(Mark { flushed, replaced_at, offered: 0 });
        }
        // A leader applies what its own disk has yet to flush. Its appends tell the others.
        if self.leads() {
            self.raise_offer(self.settings.rank);
        }
    }

    /// Takes a peer's marks, and stops if they show that the shard went on without this disk.
    pub(super) fn merge_marks(&mut self, rank: usize, sender: &Standing, verdict: Verdict) {
        // The marks of another log would accuse sound disks.
        if !self.shares_log_with(sender) {
            return;
        }
        let mut theirs = sender.marks;
        let own_rank = self.settings.rank;
        // A leaver stops anyway, and its rank's mark is its successor's now.
        if sender.roster.rules_out(self.settings.member) {
            theirs[own_rank] = Mark::default();
        }
        let is_lost = self.promises.disk != Disk::Whole
            || self.log_end().index < self.flushed_by(own_rank).max(theirs[own_rank].flushed);
        match verdict {
            // Or its own word would come to vouch for its log.
            Verdict::CannotTell(_) => theirs[rank].forget_progress(),
            // A lost disk may be part of two logs, and would pass that word on to the other.
            Verdict::Pending if is_lost => theirs[rank].forget_progress(),
            Verdict::Differs => theirs.iter_mut().for_each(Mark::forget_progress),
            Verdict::Pending | Verdict::Agrees(_) => {}
        }
        // A disk that has gone back may have the third's mark from another log, which would then
        // vouch for this one. A mark beyond this log's end vouches for nothing.
        if sender.log_end.index < self.flushed_by(rank) {
            for third in (0..REPLICAS_MAX).filter(|&it| it != rank && it != own_rank) {
                theirs[third].offered = 0;
                if theirs[third].flushed <= self.log_end().index {
                    theirs[third].flushed = theirs[third].flushed.min(sender.applied);
                }
            }
        }
        // An export of this disk then knows that it is old.
        if (self.flushed_by(own_rank)..theirs[own_rank].flushed).contains(&self.log_end().index) {
            self.save_promises();
        }
        let marks = self.promises.marks.iter_mut().zip(theirs);
        marks.for_each(|(own, theirs)| own.raise(theirs));
        self.stop_if_old();
    }

    /// Whether the sender is of this epoch, and is not known to have run as a second shard.
    pub(super) fn shares_log_with(&self, sender: &Standing) -> bool {
        sender.epoch == self.promises.epoch
            && !is_divergent(&self.promises.marks, sender.applied, sender.replaced_at)
    }

    pub(super) fn stop_if_old(&mut self) {
        let rank = self.settings.rank;
        let Mark { flushed, replaced_at, .. } = self.promises.marks[rank];
        let is_short = self.log_end().index < flushed;
        let is_replaced = self.state.summary.admitted.replaced_at[rank] < replaced_at;
        // Only an image of memory goes back while it runs, and it may have saved writes since.
        if self.life.caught_up && is_short && !is_replaced {
            self.set_aside();
        }
        if (is_short || is_replaced) && self.life.holds_admission()
            || self.promises.disk == Disk::Whole && self.has_diverged()
        {
            self.disown_disk();
        }
    }

    /// Whether it is a restored image of a newcomer, from before it knew of its admission. A sound
    /// newcomer may be short of the leaver's mark, but not of one that follows its own admission.
    pub(super) fn is_old_newcomer(&self) -> bool {
        let (rank, admitted) = (self.settings.rank, &self.state.summary.admitted);
        let Mark { flushed, replaced_at, .. } = self.promises.marks[rank];
        let is_own = |it: Incarnation| it.disk_id == self.life.incarnation.disk_id;
        let may_be_own =
            admitted.replaced_at[rank] < replaced_at || admitted.last[rank].is_some_and(is_own);
        may_be_own && replaced_at <= flushed && self.log_end().index < flushed
    }

    /// Whether its log lacks an admission that is known to be committed. Such a log is never the
    /// most advanced, even if a replaced pair has given it the latest term.
    pub(super) fn lacks_admission(&self) -> bool {
        let is_behind = |it: Admitted| !has_admissions(it.replaced_at, &self.promises.marks);
        // The first test spares it the search of its log.
        is_behind(self.state.summary.admitted) && is_behind(self.admissions_in_log())
    }

    pub(super) fn has_diverged(&self) -> bool {
        let summary = &self.state.summary;
        self.promises.has_forked
            || is_divergent(&self.promises.marks, summary.index, summary.admitted.replaced_at)
    }

    /// Whether the sender still acts on a disk that has been replaced.
    pub(super) fn is_replaced(&self, rank: usize, sender: &Standing) -> bool {
        sender.epoch == self.promises.epoch
            && sender.trusted
            && sender.replaced_at[rank] < self.promises.marks[rank].replaced_at
    }

    /// Whether a saved write may have been only on disks that are known to be lost.
    pub(super) fn has_lost_majority(&self, attendance: &Attendance) -> bool {
        self.lost_disks(attendance).len() >= self.majority()
    }

    /// The ranks whose disks are known to be empty, damaged or old.
    pub(super) fn lost_disks(&self, attendance: &Attendance) -> Vec<usize> {
        let is_lost = |(rank, standing): &&(usize, Standing)| {
            standing.disk != Disk::Whole
                || standing.log_end.index < self.promises.marks[*rank].flushed
                || attendance.iter().any(|(_, witness)| standing.is_succeeded(*rank, witness))
                || attendance.iter().any(|(_, witness)| standing.has_forgotten_vote(witness))
        };
        let written_off = self.peer_ranks().filter(|&rank| self.does_without(rank));
        attendance.iter().filter(is_lost).map(|(rank, _)| *rank).chain(written_off).collect()
    }
}
