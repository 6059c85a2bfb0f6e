//! The recent end of the log, in memory. The disk keeps more, but is read only at a start.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::message::LogEnd;

/// Roughly what an entry costs beyond its data, in memory or in the log store's index.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

pub(super) fn entry_bytes(entry: &Entry) -> u64 {
    entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES
}

/// What the Raft library reads as its storage.
pub(super) struct Log {
    /// What the library reads when it starts.
    pub(super) hard_state: HardState,
    /// The last entry applied, which is where a snapshot taken now would be.
    pub(super) applied: LogEnd,
    voters: ConfState,
    /// The entry just before `entries`.
    trimmed: LogEnd,
    entries: VecDeque<Entry>,
    bytes: u64,
}

impl Log {
    pub(super) fn new(replicas: usize, after: LogEnd) -> Self {
        let voters = ConfState::from((1..=replicas as u64, []));
        let hard_state = HardState::default();
        Self {
            hard_state,
            applied: after,
            voters,
            trimmed: after,
            entries: VecDeque::new(),
            bytes: 0,
        }
    }

    pub(super) fn last(&self) -> u64 {
        self.trimmed.index + self.entries.len() as u64
    }

    pub(super) fn entry(&self, index: u64) -> Entry {
        self.entries[self.slot(index).expect("entries are kept until they are applied")].clone()
    }

    /// Adds an entry, in place of any at or after its index.
    pub(super) fn append(&mut self, entry: Entry) {
        assert!(
            self.applied.index < entry.index && entry.index <= self.last() + 1,
            "the log has no holes"
        );
        while let Some(replaced) = self.entries.pop_back_if(|last| last.index >= entry.index) {
            self.bytes -= entry_bytes(&replaced);
        }
        self.bytes += entry_bytes(&entry);
        self.entries.push_back(entry);
    }

    /// Drops entries up to `index_max` while more than `bytes_max` are held.
    pub(super) fn trim(&mut self, index_max: u64, bytes_max: u64) {
        let index_max = index_max.min(self.applied.index);
        while let Some(entry) =
            self.entries.pop_front_if(|first| first.index <= index_max && self.bytes > bytes_max)
        {
            self.bytes -= entry_bytes(&entry);
            self.trimmed = LogEnd { term: entry.term, index: entry.index };
        }
    }

    /// Tells the library of a snapshot at `end`. The data travels apart; see `transfer`.
    pub(super) fn describe_snapshot(&self, end: LogEnd) -> Snapshot {
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (end.index, end.term);
        metadata.set_conf_state(self.voters.clone());
        snapshot
    }

    fn slot(&self, index: u64) -> Result<usize, StorageError> {
        match index.checked_sub(self.trimmed.index + 1) {
            None => Err(StorageError::Compacted),
            Some(_) if index > self.last() => Err(StorageError::Unavailable),
            Some(slot) => Ok(slot as usize),
        }
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.hard_state.clone(), self.voters.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let bytes_max = bytes_max.into().unwrap_or(u64::MAX);
        let mut bytes = 0;
        let wanted = self.entries.range(self.slot(low)?..).take((high - low) as usize);
        let fitting = wanted.take_while(|entry| {
            bytes += entry.data.len() as u64;
            entry.index == low || bytes <= bytes_max
        });
        Ok(fitting.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(if index == self.trimmed.index {
            self.trimmed.term
        } else {
            self.entries[self.slot(index)?].term
        })
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.trimmed.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        if self.applied.index == 0 {
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        Ok(self.describe_snapshot(self.applied))
    }
}
