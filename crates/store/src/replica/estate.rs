//! What a replica has in memory when it gives up its data.
//!
//! Its host copies the disk, which may have rotted since the last scrub. This can mend that copy.

use std::fmt;

use raft::eraftpb::Entry;

use super::Replica;
use crate::Snapshot;

/// A replica's state, and the entries that it had yet to apply. Taking one copies no keys.
#[derive(Clone)]
pub struct Estate {
    applied: Snapshot,
    /// The committed ones.
    entries: Vec<Entry>,
    unconfirmed: Vec<Entry>,
}

impl Estate {
    /// Whether it reaches further than this snapshot, which may be a leader's that was saved and
    /// not installed.
    pub fn is_ahead_of(&self, other: &Snapshot) -> bool {
        let end = self.applied.state.summary.index + self.entries.len() as u64;
        (self.applied.epoch, end) > (other.epoch, other.state.summary.index)
    }

    /// The term and the index of its last committed entry.
    pub fn end(&self) -> (u64, u64) {
        let summary = &self.applied.state.summary;
        self.entries.last().map_or((summary.term, summary.index), |last| (last.term, last.index))
    }

    /// The entries after that. Their writes may have been acknowledged, or may never be saved.
    pub fn unconfirmed(&self) -> &[Entry] {
        &self.unconfirmed
    }

    /// Applies the committed entries. No replica may be started from the result.
    pub fn into_snapshot(self) -> Snapshot {
        let Self { mut applied, entries, .. } = self;
        // One that is malformed stays in the copy's log, where an export reports it.
        let _ = entries.iter().try_for_each(|entry| applied.state.apply(entry).map(drop));
        applied
    }
}

impl fmt::Debug for Estate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Estate").finish_non_exhaustive()
    }
}

impl Replica {
    /// `None` if it has nothing that belongs on a disk.
    pub fn estate(&self) -> Option<Box<Estate>> {
        (!self.is_volatile() && self.node.store().last() > 0).then(|| {
            // In a snapshot, the others would pass for saved.
            let is_committed = |entry: &Entry| entry.index <= self.node.raft.raft_log.committed;
            let (entries, unconfirmed) = self.unapplied().into_iter().partition(is_committed);
            Box::new(Estate { applied: self.snapshot(), entries, unconfirmed })
        })
    }

    pub(super) fn unapplied(&self) -> Vec<Entry> {
        let log = self.node.store();
        (self.state.summary.index + 1..=log.last()).map(|index| log.entry(index)).collect()
    }
}
