//! Telling a shard's entries from old copies that only look like them.
//!
//! The library keeps a copy of an entry for as long as its file lasts, and forgets that the entry
//! was replaced or compacted once the file that says so is purged. So at a start, entries that a
//! later leader had overwritten can be back. A shard's floor is the index below which nothing
//! counts. It is a pair, and the library never forgets one of those.

use oncue_store::{Promises, Save, decode};

pub(super) const FLOOR: &[u8] = b"floor";
/// The floor of a log that was just emptied. The library can forget that too, if a purge meets a
/// full disk.
pub(super) const ABOVE_ALL: u64 = u64::MAX;

pub(super) fn read(bytes: Option<&[u8]>) -> u64 {
    bytes.and_then(|bytes| decode(bytes).ok()).unwrap_or(0)
}

/// The floor after a save, if that changes it. A replica that has lost its snapshot may be sent
/// entries that it had compacted.
pub(super) fn moved_by(save: &Save, floor: u64) -> Option<u64> {
    let first = save.entries.first().map_or(ABOVE_ALL, |entry| entry.index);
    save.compact_before.or((save.clear || first < floor).then_some(first))
}

/// The index before which all that is found of a shard is dead.
///
/// The writing of a live entry ends the copies from there on, at each start. If there is none, they
/// can reach past the floor.
pub(super) fn first_live(floor: u64, promises: Option<Promises>, last_found: u64) -> u64 {
    let is_empty = promises.is_some_and(|promises| promises.last_index() < floor);
    if is_empty { last_found + 1 } else { floor.min(last_found + 1) }
}
