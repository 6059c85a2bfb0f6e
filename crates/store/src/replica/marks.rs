//! Telling an old disk by what the other replicas remember of its rank.
//!
//! A proof says only that a disk is what its own machine last wrote. The server may have run on
//! another machine since, or the machine may be a restored image. So the replicas remember how far
//! each rank has come. These *marks* go on every envelope, and to disk with whatever is saved next.
//! They cover only committed entries, which no log ever loses, so they never accuse a sound disk.

use serde::{Deserialize, Serialize};

use super::message::Standing;
use super::recovery_election::Attendance;
use super::{Admitted, Disk, Replica};
use crate::REPLICAS_MAX;

/// How far one rank is known to have come, as indices of this epoch's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    /// The highest committed entry that it has flushed.
    flushed: u64,
    /// The entry that admitted its latest disk. Two replaced disks that run by themselves for a
    /// moment can outgrow `flushed`, but not this.
    replaced_at: u64,
}

pub(super) type Marks = [Mark; REPLICAS_MAX];

impl Mark {
    fn raise(&mut self, other: Self) {
        self.flushed = self.flushed.max(other.flushed);
        self.replaced_at = self.replaced_at.max(other.replaced_at);
    }
}

impl Replica {
    pub(super) fn mark_progress(&mut self) {
        for rank in 0..self.settings.replicas {
            let matched = if self.leads() { self.progress_of(rank).matched } else { 0 };
            let flushed = matched.min(self.node.raft.raft_log.committed);
            let replaced_at = self.state.summary.admitted.replaced_at[rank];
            self.promises.marks[rank].raise(Mark { flushed, replaced_at });
        }
    }

    /// Takes a peer's marks, and stops if they show that the shard went on without this disk.
    pub(super) fn merge_marks(&mut self, sender: &Standing) {
        // The marks of another log would accuse sound disks.
        if !self.shares_log_with(sender) {
            return;
        }
        let marks = self.promises.marks.iter_mut().zip(sender.marks);
        marks.for_each(|(own, theirs)| own.raise(theirs));
        self.stop_if_old();
    }

    /// Whether the sender is of this epoch, and is not known to have run as a second shard.
    pub(super) fn shares_log_with(&self, sender: &Standing) -> bool {
        sender.epoch == self.promises.epoch
            && !self.is_divergent(sender.applied, sender.replaced_at)
    }

    pub(super) fn stop_if_old(&mut self) {
        let rank = self.settings.rank;
        let Mark { flushed, replaced_at } = self.promises.marks[rank];
        let is_old = self.log_end().index < flushed
            || self.state.summary.admitted.replaced_at[rank] < replaced_at;
        if is_old && self.life.holds_admission()
            || self.promises.disk == Disk::Whole && self.has_diverged()
        {
            self.disown_disk();
        }
    }

    /// Whether its log lacks an admission that is known to be committed. Such a log is never the
    /// most advanced, even if a replaced pair has given it the latest term.
    pub(super) fn lacks_admission(&self) -> bool {
        let is_behind = |admitted: Admitted| {
            let mut pairs = self.promises.marks.iter().zip(admitted.replaced_at);
            pairs.any(|(mark, at)| at < mark.replaced_at)
        };
        // The first test spares it the search of its log.
        is_behind(self.state.summary.admitted) && is_behind(self.admissions_in_log())
    }

    pub(super) fn has_diverged(&self) -> bool {
        let summary = &self.state.summary;
        self.is_divergent(summary.index, summary.admitted.replaced_at)
    }

    /// Whether a replica has applied something else where the shard has an admission. It then ran
    /// as one of a replaced pair. Raft cannot take back what is applied, so only an operator can
    /// mend that.
    fn is_divergent(&self, applied: u64, replaced_at: [u64; REPLICAS_MAX]) -> bool {
        let mut pairs = self.promises.marks.iter().zip(replaced_at);
        pairs.any(|(mark, at)| at < mark.replaced_at && mark.replaced_at <= applied)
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
        };
        attendance.iter().filter(is_lost).map(|(rank, _)| *rank).collect()
    }
}
