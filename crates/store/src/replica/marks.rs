//! Telling an old disk by what the other replicas remember of it.
//!
//! A log never loses an entry that is both committed and flushed. The leader notes how far that
//! holds for each rank. The marks go on every envelope, and to disk with whatever is saved next. A
//! log that ends before its mark has been set back, and counts as a lost disk. No promise rests on
//! this: it only stops a shard that has had two bad disks at once.

use super::message::Standing;
use super::recovery_election::Attendance;
use super::{Disk, Replica};
use crate::REPLICAS_MAX;

/// By rank, the highest committed index that it is known to have flushed, in this epoch.
pub(super) type Marks = [u64; REPLICAS_MAX];

impl Replica {
    pub(super) fn mark_progress(&mut self) {
        if !self.leads() {
            return;
        }
        for rank in 0..self.settings.replicas {
            let index = self.progress_of(rank).matched.min(self.node.raft.raft_log.committed);
            self.promises.marks[rank] = self.promises.marks[rank].max(index);
        }
    }

    pub(super) fn merge_marks(&mut self, sender: &Standing) {
        if sender.epoch == self.promises.epoch {
            let marks = self.promises.marks.iter_mut().zip(sender.marks);
            marks.for_each(|(own, theirs)| *own = theirs.max(*own));
        }
    }

    /// Whether a saved write may have been only on disks that are known to be lost.
    pub(super) fn has_lost_majority(&self, attendance: &Attendance) -> bool {
        self.lost_disks(attendance).len() >= self.majority()
    }

    /// The ranks whose disks are known to be empty, damaged or old.
    pub(super) fn lost_disks(&self, attendance: &Attendance) -> Vec<usize> {
        let is_lost = |(rank, standing): &&(usize, Standing)| {
            standing.disk != Disk::Whole || standing.log_end.index < self.promises.marks[*rank]
        };
        attendance.iter().filter(is_lost).map(|(rank, _)| *rank).collect()
    }
}
