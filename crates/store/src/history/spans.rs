//! Where each span of a log began.
//!
//! This grows with elections, and not with writes, so a great many can be kept.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Holds;

/// The most spans in a row that are sure to have different names.
pub const SPANS_MAX: usize = 4096;
/// How many a replica remembers. That is 4 MiB at most, and a new leader takes two.
const SPANS_KEPT: usize = 1 << 18;
const BLOCK_SPANS: usize = 1024;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    first_index: u64,
    name: u32,
}

/// The spans of a log. A copy shares them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Span>", into = "Vec<Span>")]
pub(super) struct Spans {
    /// Oldest first. All but the last are full, and none is empty.
    blocks: Arc<[Arc<[Span]>]>,
    /// The name of the last span, or zero.
    last: u32,
}

impl Spans {
    /// No two recent ones have the same name, or a replica that is behind would take a span for an
    /// ended one.
    pub(super) fn open(&mut self, first_index: u64, mut name: u32) {
        while name == 0 || self.is_recent(name) {
            name = name.wrapping_add(1);
        }
        let mut blocks = self.blocks.to_vec();
        let open = blocks.pop_if(|last| last.len() < BLOCK_SPANS).unwrap_or_default();
        let forgotten = blocks.len().saturating_sub(SPANS_KEPT / BLOCK_SPANS);
        blocks.push(open.iter().copied().chain([Span { first_index, name }]).collect());
        *self = Self { blocks: blocks.drain(forgotten..).collect(), last: name };
    }

    /// The name of the last, or zero.
    #[inline]
    pub(super) fn last(&self) -> u32 {
        self.last
    }

    /// Whether the log, which ends at `last_index`, has the span of this `name` at `index`.
    #[inline]
    pub(super) fn holds(&self, last_index: u64, index: u64, name: u32) -> Holds {
        if name == 0 || name == self.last {
            return if index <= last_index { Holds::Yes } else { Holds::NotYet };
        }
        if index > last_index {
            return if self.is_recent(name) { Holds::Never } else { Holds::NotYet };
        }
        match self.at(index) {
            Some(span) if span.name == name => Holds::Yes,
            // Disk format 11 kept no more than this.
            None if self.blocks.len() >= SPANS_MAX / BLOCK_SPANS => Holds::Forgotten,
            _ => Holds::Never,
        }
    }

    fn at(&self, index: u64) -> Option<&Span> {
        let has_begun = |span: &Span| span.first_index <= index;
        let block = self.blocks[..self.blocks.partition_point(|it| has_begun(&it[0]))].last()?;
        block[..block.partition_point(has_begun)].last()
    }

    fn is_recent(&self, name: u32) -> bool {
        self.iter().rev().take(SPANS_MAX).any(|span| span.name == name)
    }

    fn iter(&self) -> impl DoubleEndedIterator<Item = &Span> {
        self.blocks.iter().flat_map(|block| block.iter())
    }
}

impl From<Vec<Span>> for Spans {
    fn from(spans: Vec<Span>) -> Self {
        let last = spans.last().map_or(0, |span| span.name);
        Self { blocks: spans.chunks(BLOCK_SPANS).map(Arc::from).collect(), last }
    }
}

impl From<Spans> for Vec<Span> {
    fn from(spans: Spans) -> Self {
        spans.iter().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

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
        let span = |at: usize| Span { first_index: at as u64, name: 2 * at as u32 + 1 };
        let mut spans = Spans::from(Vec::from_iter((1..SPANS_KEPT).map(span)));
        let end = SPANS_KEPT + BLOCK_SPANS + 1;
        (SPANS_KEPT..=end).map(span).for_each(|it| spans.open(it.first_index, it.name));
        let spans: Spans = decode(&encode(&spans)).unwrap();
        assert_eq!(spans.iter().count(), SPANS_KEPT + 1);
        for Span { first_index, name } in (1..=end).map(span) {
            let holds = [name, name - 1].map(|name| spans.holds(end as u64, first_index, name));
            let is_kept = first_index > BLOCK_SPANS as u64;
            assert_eq!(
                holds,
                if is_kept { [Holds::Yes, Holds::Never] } else { [Holds::Forgotten; 2] }
            );
        }
    }

    #[test]
    fn a_new_span_whose_hash_is_an_old_ones_is_not_taken_for_it() {
        let mut behind = Spans::default();
        [(1, 11), (10, 21)].into_iter().for_each(|(at, name)| behind.open(at, name));
        let mut ahead = behind.clone();
        ahead.open(20, 11);
        assert_eq!(behind.holds(15, 20, ahead.last()), Holds::NotYet);
    }

    #[test]
    fn replicas_that_remember_more_or_fewer_spans_give_a_new_one_the_same_name() {
        let all = Vec::from_iter((1..9_000).map(|at| Span { first_index: at.into(), name: at }));
        let oldest_recent = 9_000 - SPANS_MAX as u32;
        for (name, given) in [(oldest_recent - 1, oldest_recent - 1), (oldest_recent, 9_000)] {
            for kept in [SPANS_MAX, all.len()] {
                let mut spans = Spans::from(all[all.len() - kept..].to_vec());
                spans.open(9_000, name);
                assert_eq!(spans.last(), given);
            }
        }
    }
}
