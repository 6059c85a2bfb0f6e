//! What names a log's contents, and not only its length.
//!
//! A log is a row of *spans*; `replica::spans` says where one begins. A span is named by the hash
//! of the whole log up to its first entry, and one life of one leader writes it. So two logs that
//! have the same span at an index are the same up to there.

use std::sync::Arc;

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// 64 KiB at most. A new leader takes two.
pub(crate) const SPANS_MAX: usize = 4096;

/// The hashes of a log up to some of its indices, in order.
pub(crate) type Hashes = Vec<(u64, u64)>;

/// How far somebody has seen a shard come, and in which log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seen {
    /// See [`Epoch::position`](crate::Epoch::position).
    pub position: u64,
    /// The name of the span that this is in. Zero fits any log.
    pub span: u64,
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

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    first_index: u64,
    name: u64,
}

/// The latest spans of a log, oldest first. A copy shares them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Span>", into = "Vec<Span>")]
pub(crate) struct Spans(Arc<[Span]>);

/// The hash of a log that ends with `entry`, given that of the log before it.
pub(crate) fn hash_after(hash: u64, entry: &Entry) -> u64 {
    xxh3_64_with_seed(&entry.data, xxh3_64_with_seed(&entry.term.to_le_bytes(), hash))
}

impl Spans {
    pub(crate) fn open(&mut self, first_index: u64, hash: u64) {
        let kept = &self.0[(self.0.len() + 1).saturating_sub(SPANS_MAX)..];
        self.0 = kept.iter().copied().chain([Span { first_index, name: hash | 1 }]).collect();
    }

    /// The name of the last, or zero.
    #[inline]
    pub(crate) fn last(&self) -> u64 {
        self.0.last().map_or(0, |span| span.name)
    }

    /// Whether the log, which ends at `last_index`, has the span of this `name` at `index`.
    #[inline]
    pub(crate) fn holds(&self, last_index: u64, index: u64, name: u64) -> Holds {
        if name == 0 || name == self.last() {
            return if index <= last_index { Holds::Yes } else { Holds::NotYet };
        }
        if index > last_index {
            let has_ended = self.0.iter().any(|span| span.name == name);
            return if has_ended { Holds::Never } else { Holds::NotYet };
        }
        match self.0[..self.0.partition_point(|span| span.first_index <= index)].last() {
            Some(span) if span.name == name => Holds::Yes,
            None if self.0.len() == SPANS_MAX => Holds::Forgotten,
            _ => Holds::Never,
        }
    }

    /// The same for a position, in a log that ends at `end`.
    #[inline]
    pub(crate) fn holds_seen(&self, end: u64, Seen { position, span }: Seen) -> Holds {
        let (epoch, start) = (crate::Epoch::of_position(position), crate::Epoch::of_position(end));
        match epoch.number.cmp(&start.number) {
            std::cmp::Ordering::Less => Holds::Yes,
            std::cmp::Ordering::Greater => Holds::NotYet,
            std::cmp::Ordering::Equal => {
                self.holds(end - epoch.position(0), position - epoch.position(0), span)
            }
        }
    }
}

impl From<Vec<Span>> for Spans {
    fn from(spans: Vec<Span>) -> Self {
        Self(spans.into())
    }
}

impl From<Spans> for Vec<Span> {
    fn from(spans: Spans) -> Self {
        spans.0.to_vec()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_held_only_in_its_own_span() {
        let mut spans = Spans::default();
        [(1, 11), (10, 21), (20, 31)].into_iter().for_each(|(at, name)| spans.open(at, name));
        let holds = |index, name| spans.holds(25, index, name);
        assert_eq!([holds(9, 11), holds(10, 21), holds(25, 31), holds(9, 0)], [Holds::Yes; 4]);
        assert_eq!([holds(26, 31), holds(26, 41), holds(26, 0)], [Holds::NotYet; 3]);
        assert_eq!([holds(10, 11), holds(25, 41), holds(26, 21)], [Holds::Never; 3]);
    }

    #[test]
    fn what_is_too_old_to_check_is_not_believed() {
        let (mut spans, end) = (Spans::default(), SPANS_MAX as u64 + 1);
        (1..=end).for_each(|index| spans.open(index, 2 * index + 1));
        assert_eq!(spans.0.len(), SPANS_MAX);
        assert_eq!(
            [spans.holds(end, 1, 3), spans.holds(end, 2, 5)],
            [Holds::Forgotten, Holds::Yes]
        );
    }
}
