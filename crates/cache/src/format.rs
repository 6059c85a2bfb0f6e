//! The number of the store's format: of its log's entries, its snapshots and its data folders.
//!
//! A release reads every format up to its own, and writes the one that the map names. So servers
//! can be upgraded one at a time, and taken back, until an operator raises that. A release that
//! adds to the format, or to the map, must keep each addition back until [`ShardMap::format`]
//! allows it.
//!
//! [`ShardMap::format`]: crate::ShardMap::format

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// That of a map which names none. The release before it could not be upgraded gradually.
pub(crate) const FIRST_IN_MAPS: u32 = 12;
/// Raise it whenever the last release would misread what this one can write.
const OWN: u32 = 14;

static NEWEST: AtomicU32 = AtomicU32::new(OWN);

/// The newest format that this release reads and writes.
pub fn newest_format() -> u32 {
    NEWEST.load(Relaxed)
}

/// Has this process claim one format more, so that an upgrade can be rehearsed.
#[doc(hidden)]
pub fn act_as_next_release() {
    NEWEST.store(OWN + 1, Relaxed);
}
