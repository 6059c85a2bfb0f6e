//! Telling a shard's entries from old copies that only look like them.
//!
//! The library keeps a copy of an entry for as long as its file lasts, and forgets that the entry
//! was replaced or compacted once the file that says so is purged. So at a start, entries that a
//! later leader had overwritten can be back. A shard's floor is the index below which nothing
//! counts. It is a pair, and the library never forgets one of those.

use oncue_store::{Promises, Save, decode};

pub(super) const FLOOR: &[u8] = b"floor";
/// The floor of an empty log. The library can forget an erasure too, if a purge meets a full disk.
pub(super) const ABOVE_ALL: u64 = u64::MAX;

pub(super) fn read(bytes: Option<&[u8]>) -> u64 {
    bytes.and_then(|bytes| decode(bytes).ok()).unwrap_or(0)
}

/// A shard's floor, through the saves of one batch.
pub(super) struct Floor {
    saved: u64,
    index: u64,
}

impl Floor {
    /// An empty log may go on from anywhere, as after a crash that left only a leader's snapshot.
    pub(super) fn new(saved: u64, is_empty: bool) -> Self {
        Self { saved, index: if is_empty { ABOVE_ALL } else { saved } }
    }

    /// Returns the floor after a save, if that must be written. It can also fall, since a replica
    /// that has lost its snapshot may be sent entries that it had compacted.
    pub(super) fn after(&mut self, save: &Save) -> Option<u64> {
        let before = if save.clear { ABOVE_ALL } else { self.index };
        let first = save.entries.first().map_or(ABOVE_ALL, |entry| entry.index);
        self.index = before.min(first).max(save.compact_before.unwrap_or(0));
        let has_moved = std::mem::replace(&mut self.saved, self.index) != self.index;
        (has_moved || save.clear).then_some(self.index)
    }
}

/// The index before which all that is found of a shard is dead.
///
/// The writing of a live entry ends the copies from there on, at each start. If there is none, they
/// can reach past the floor.
pub(super) fn first_live(floor: u64, promises: Option<Promises>, last_found: u64) -> u64 {
    let is_empty = promises.is_some_and(|promises| promises.last_index() < floor);
    if is_empty { last_found + 1 } else { floor.min(last_found + 1) }
}
