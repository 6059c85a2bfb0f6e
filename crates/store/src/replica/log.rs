//! The recent end of the log, in memory. The disk keeps more, but is read only at a start.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::learner::LEARNER;
use super::message::LogEnd;
use super::{WRITE_WEIGHT_BYTES, raft_id};
use crate::REPLICAS_MAX;
use crate::history::{Hashes, hash_after};

/// Roughly what an entry costs beyond its data, in memory or in the log store's index.
const ENTRY_OVERHEAD_BYTES: u64 = 128;
/// The log shrinks by at most this much at a time, because freeing a long one stalls the replica.
const SHRINK_BYTES_MAX: u64 = 8 << 20;
/// For each replica that is left behind. They take 16 bytes each.
pub(super) const HASHES_KEPT_MAX: u64 = 16 << 10;

pub(crate) fn entry_bytes(entry: &Entry) -> u64 {
    entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES
}

fn is_wanted(floor: u64, index: u64) -> bool {
    floor < index && index - floor <= HASHES_KEPT_MAX
}

/// What the Raft library reads as its storage.
pub(super) struct Log {
    /// What the library reads when it starts.
    pub(super) hard_state: HardState,
    /// The last entry applied, which is where a snapshot taken now would be.
    pub(super) applied: LogEnd,
    members: ConfState,
    /// The entry just before `entries`.
    trimmed: LogEnd,
    /// Each with the offset at which it starts, in a count of bytes that trimming does not change.
    entries: VecDeque<(u64, Entry)>,
    /// Of the log up to `trimmed`, and up to each of `entries`.
    hashes: VecDeque<u64>,
    /// By rank, how far a replica is known to have come, and the trimmed indices just after that,
    /// with their hashes. It may have applied any of those, and must be told from a fork.
    kept: [(u64, VecDeque<(u64, u64)>); REPLICAS_MAX],
    end_offset: u64,
    bytes_after_last_trim: u64,
}

impl Log {
    pub(super) fn new(replicas: usize, after: LogEnd, hash: u64) -> Self {
        let members = ConfState::from((1..=replicas as u64, [raft_id(LEARNER)]));
        let hard_state = HardState::default();
        Self {
            hard_state,
            applied: after,
            members,
            trimmed: after,
            entries: VecDeque::new(),
            hashes: [hash].into(),
            kept: std::array::from_fn(|_| (u64::MAX, VecDeque::new())),
            end_offset: 0,
            bytes_after_last_trim: 0,
        }
    }

    pub(super) fn last(&self) -> u64 {
        self.trimmed.index + self.entries.len() as u64
    }

    pub(super) fn last_hash(&self) -> u64 {
        self.hashes[self.entries.len()]
    }

    pub(super) fn entry(&self, index: u64) -> Entry {
        self.entries[self.slot(index).expect("entries are kept until they are applied")].1.clone()
    }

    /// The hash of the log up to `index`, if that is still known.
    pub(super) fn hash_at(&self, index: u64) -> Option<u64> {
        let Some(slot) = index.checked_sub(self.trimmed.index) else {
            return self.kept.iter().find_map(|(_, kept)| {
                Some(kept[kept.binary_search_by_key(&index, |(index, _)| *index).ok()?].1)
            });
        };
        self.hashes.get(slot as usize).copied()
    }

    /// Takes how far the replica of this rank is known to have come.
    pub(super) fn keep_hashes_after(&mut self, rank: usize, index: u64) {
        let (floor, kept) = &mut self.kept[rank];
        *floor = index;
        kept.drain(..kept.partition_point(|(at, _)| *at <= index));
        if kept.is_empty() {
            kept.shrink_to_fit();
        }
    }

    /// Takes the hash at an index before the log's start, and after those that it has had.
    pub(super) fn keep_hash(&mut self, index: u64, hash: u64) {
        for (floor, kept) in &mut self.kept {
            if is_wanted(*floor, index) {
                kept.push_back((index, hash));
            }
        }
    }

    /// Those that it would keep if all that is applied were trimmed, as it is in a snapshot.
    pub(super) fn hashes_to_keep(&self) -> Hashes {
        let mut hashes = Hashes::new();
        for (floor, kept) in &self.kept {
            let first = floor.saturating_add(1).max(self.trimmed.index);
            let held = (first..self.applied.index).take_while(|&index| is_wanted(*floor, index));
            hashes.extend(kept);
            hashes.extend(held.filter_map(|index| Some((index, self.hash_at(index)?))));
        }
        hashes.sort_by_key(|(index, _)| *index);
        hashes.dedup();
        hashes
    }

    pub(super) fn end_offset(&self) -> u64 {
        self.end_offset
    }

    pub(super) fn held_bytes(&self) -> u64 {
        self.entries.front().map_or(0, |(offset, _)| self.end_offset - offset)
    }

    /// The offset at which the entries after `index` start, unless some of them are trimmed.
    pub(super) fn offset_after(&self, index: u64) -> Option<u64> {
        let next = self.entries.get(index.checked_sub(self.trimmed.index)? as usize);
        Some(next.map_or(self.end_offset, |(offset, _)| *offset))
    }

    /// Adds an entry, in place of any at or after its index.
    pub(super) fn append(&mut self, entry: Entry) {
        assert!(
            self.applied.index < entry.index && entry.index <= self.last() + 1,
            "the log has no holes"
        );
        while let Some((offset, _)) = self.entries.pop_back_if(|last| last.1.index >= entry.index) {
            self.end_offset = offset;
            self.hashes.pop_back();
        }
        self.hashes.push_back(hash_after(self.hashes[self.entries.len()], &entry));
        let offset = self.end_offset;
        self.end_offset += entry_bytes(&entry);
        self.entries.push_back((offset, entry));
    }

    /// Drops entries up to `index_max` while more than `bytes_max` are held.
    pub(super) fn trim(&mut self, index_max: u64, bytes_max: u64) {
        let index_max = index_max.min(self.applied.index);
        while let Some((_, entry)) = self.entries.pop_front_if(|(offset, first)| {
            first.index <= index_max && self.end_offset - *offset > bytes_max
        }) {
            let (index, hash) = (self.trimmed.index, self.hashes.pop_front().expect("it has one"));
            self.keep_hash(index, hash);
            self.trimmed = LogEnd { term: entry.term, index: entry.index };
        }
    }

    /// Does [`Log::trim`] with each pair, but if there is much to free, leaves some for later.
    pub(super) fn trim_gradually(&mut self, bounds: [(u64, u64); 3]) {
        let bytes_min = self.bytes_after_last_trim.saturating_sub(SHRINK_BYTES_MAX);
        for (index_max, bytes_max) in bounds {
            self.trim(index_max, bytes_max.max(bytes_min));
        }
        self.bytes_after_last_trim = self.held_bytes();
        if self.entries.capacity() > 8 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
            self.hashes.shrink_to(2 * self.hashes.len());
        }
    }

    /// Tells the library of a snapshot at `end`. The data travels apart; see `incoming`.
    pub(super) fn describe_snapshot(&self, end: LogEnd) -> Snapshot {
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (end.index, end.term);
        metadata.set_conf_state(self.members.clone());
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
        Ok(RaftState::new(self.hard_state.clone(), self.members.clone()))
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
        let fitting = wanted.map(|(_, entry)| entry).take_while(|entry| {
            // By bytes alone, a follower that catches up could be sent so many small entries at
            // once that applying them would hold up its server's other shards.
            bytes += (entry.data.len() + WRITE_WEIGHT_BYTES) as u64;
            entry.index == low || bytes <= bytes_max
        });
        Ok(fitting.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(if index == self.trimmed.index {
            self.trimmed.term
        } else {
            self.entries[self.slot(index)?].1.term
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
