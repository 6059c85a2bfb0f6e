//! What names a log's contents, and not only its length.
//!
//! A log is a row of *spans*; `replica::spans` says where one begins. A span is named by the hash
//! of the whole log up to its first entry, and one life of one leader writes it. But an image of
//! that leader's memory goes on in the same span. So a place's *fingerprint* has three parts:
//!
//! | part | bits | tells a log that forked before | is remembered for |
//! |---|---|---|---|
//! | its span's name | 32 | the span began | 262,144 spans |
//! | the hash at the last multiple of [`STRIDE`] | 16 | that | [`PLACES_KEPT`] strides |
//! | the hash at the entry itself | 16 | the entry | [`PLACES_KEPT`] entries, or while pinned |
//!
//! No memory could hold something of every entry for good. So those are *pinned* at which a fork
//! is likely to be asked about: the last that an absent replica can have had.

mod spans;
mod trail;

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
pub use spans::SPANS_MAX;
use spans::Spans;
pub(crate) use trail::PLACES_KEPT;
use trail::{Trail, print_of};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Epoch;

const STRIDE: u64 = 1024;

/// The hashes of a log up to some of its indices, in order.
pub(crate) type Hashes = Vec<(u64, u64)>;

/// How far somebody has seen a shard come, and in which log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seen {
    /// See [`Epoch::position`].
    pub position: u64,
    /// Of the log up to there. Zero fits any log.
    pub fingerprint: u64,
}

impl Seen {
    /// The name of the span that it is in.
    pub fn span(self) -> u32 {
        parts(self.fingerprint).0
    }
}

/// The span's name, and the prints at the stride and at the entry.
#[inline]
fn parts(fingerprint: u64) -> (u32, u16, u16) {
    ((fingerprint >> 32) as u32, (fingerprint >> 16) as u16, fingerprint as u16)
}

/// Whether a log has what somebody has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holds {
    /// It has, or its epoch has given that up.
    Yes,
    /// It is too short, and may yet come to have it.
    NotYet,
    /// It has something else in that place.
    Never,
    /// It no longer remembers what it has in that place.
    Forgotten,
}

/// What is remembered of a log's entries. Copies are cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    spans: Spans,
    strides: Trail,
    entries: Trail,
    /// Of the last entry.
    fingerprint: u64,
}

/// The hash of a log that ends with `entry`, given that of the log before it.
pub(crate) fn hash_after(hash: u64, entry: &Entry) -> u64 {
    xxh3_64_with_seed(&entry.data, xxh3_64_with_seed(&entry.term.to_le_bytes(), hash))
}

impl History {
    /// Takes the next entry, by the hash of the log up to it.
    pub(crate) fn push(&mut self, index: u64, hash: u64, opens_span: bool) {
        if opens_span {
            self.spans.open(index, (hash >> 32) as u32);
        }
        if index.is_multiple_of(STRIDE) {
            self.strides.push(index / STRIDE, hash);
        }
        self.entries.push(index, hash);
        let (name, stride) = (self.spans.last(), self.strides.get(index / STRIDE).unwrap_or(0));
        self.fingerprint =
            u64::from(name) << 32 | u64::from(stride) << 16 | u64::from(print_of(hash));
    }

    /// Goes on remembering the entries from `first_index` to the last.
    pub(crate) fn pin(&mut self, first_index: u64) {
        self.entries.pin(first_index);
    }

    /// Of the last entry, or zero.
    #[inline]
    pub(crate) fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// Whether the log, which ends at `last_index`, has this `fingerprint` at `index`.
    #[inline]
    pub(crate) fn holds(&self, last_index: u64, index: u64, fingerprint: u64) -> Holds {
        let (name, stride, entry) = parts(fingerprint);
        let differs = |own: Option<u16>, theirs| own.is_some_and(|own| own != theirs);
        match self.spans.holds(last_index, index, name) {
            holds if name == 0 => holds,
            _ if differs(self.strides.get(index / STRIDE), stride) => Holds::Never,
            _ if differs(self.entries.get(index), entry) => Holds::Never,
            holds => holds,
        }
    }

    /// The same for a position, in a log that ends at `end`.
    #[inline]
    pub(crate) fn holds_seen(&self, end: u64, Seen { position, fingerprint }: Seen) -> Holds {
        let (epoch, start) = (Epoch::of_position(position), Epoch::of_position(end));
        match epoch.number.cmp(&start.number) {
            std::cmp::Ordering::Less => Holds::Yes,
            std::cmp::Ordering::Greater => Holds::NotYet,
            std::cmp::Ordering::Equal => {
                self.holds(end - epoch.position(0), position - epoch.position(0), fingerprint)
            }
        }
    }

    /// Starts to fetch what [`Self::holds_seen`] will read, if the position is recent.
    #[inline]
    pub(crate) fn prefetch(&self, Seen { position, .. }: Seen) {
        // Only its low bits matter, which are those of its index.
        self.strides.prefetch(position / STRIDE);
        self.entries.prefetch(position);
    }

    /// Whether [`Self::holds_seen`] goes by the very entry.
    pub(crate) fn remembers(&self, end: u64, seen: Seen) -> bool {
        let epoch = Epoch::of_position(end);
        seen.span() != 0
            && Epoch::of_position(seen.position) == epoch
            && self.remembers_entry(seen.position - epoch.position(0))
    }

    pub(crate) fn remembers_entry(&self, index: u64) -> bool {
        self.entries.get(index).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_without_a_fingerprint_is_only_too_early_for_a_replica_that_is_behind() {
        let (mut history, end) = (History::default(), STRIDE + 5);
        (1..=end).for_each(|index| history.push(index, index, index == 1));
        assert_eq!([end, end + 1].map(|at| history.holds(end, at, 0)), [Holds::Yes, Holds::NotYet]);
    }

    #[test]
    fn a_sound_position_is_held_however_many_spans_have_followed() {
        let (mut history, end) = (History::default(), SPANS_MAX as u64 + 1);
        history.push(1, 1 << 32, true);
        let fingerprint = history.fingerprint();
        (2..=end).for_each(|index| history.push(index, index << 32, true));
        assert_eq!(history.holds(end, 1, fingerprint), Holds::Yes);
    }
}
