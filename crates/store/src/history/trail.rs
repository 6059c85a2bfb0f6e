//! A few bits of a log's hash at each of many places.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

const BLOCK_PLACES: u64 = 256;
/// The last so many places are remembered, and as many earlier ones that are pinned. That is 64 KiB
/// of each.
pub(crate) const PLACES_KEPT: u64 = 1 << 15;
const BLOCKS_KEPT: u64 = PLACES_KEPT / BLOCK_PLACES;

/// Never zero, which is for a place that it has not come to.
pub(super) fn print_of(hash: u64) -> u16 {
    (hash as u16).max(1)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Written", into = "Written")]
struct Block {
    number: u64,
    is_pinned: bool,
    prints: Arc<[u16; BLOCK_PLACES as usize]>,
}

/// A block without the zeros at its end.
type Written = (u64, bool, Vec<u16>);

/// Copies share all but the block that is being filled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Block>", into = "Vec<Block>")]
pub(super) struct Trail {
    /// Oldest first.
    full: Arc<[Block]>,
    last: Option<Block>,
}

impl Trail {
    /// Takes the hash at a later place than any before.
    pub(super) fn push(&mut self, place: u64, hash: u64) {
        let number = place / BLOCK_PLACES;
        if let Some(full) = self.last.take_if(|last| last.number != number) {
            let mut blocks: Vec<_> = self.full.iter().cloned().chain([full]).collect();
            let is_recent = |block: &Block| block.number + BLOCKS_KEPT >= number;
            blocks.retain(|block| block.is_pinned || is_recent(block));
            let old = blocks.partition_point(|block| !is_recent(block));
            self.full = blocks.drain(old.saturating_sub(BLOCKS_KEPT as usize)..).collect();
        }
        let last = self.last.get_or_insert_with(|| (number, false, Vec::new()).into());
        Arc::make_mut(&mut last.prints)[(place % BLOCK_PLACES) as usize] = print_of(hash);
    }

    /// Keeps what it has from `first` on, until later pins take the room.
    pub(super) fn pin(&mut self, first: u64) {
        let blocks = Arc::make_mut(&mut self.full).iter_mut().chain(&mut self.last);
        blocks.for_each(|block| block.is_pinned |= block.number >= first / BLOCK_PLACES);
    }

    #[inline]
    pub(super) fn prefetch(&self, place: u64) {
        let print = self.last.as_ref().map(|last| &last.prints[(place % BLOCK_PLACES) as usize]);
        print.into_iter().for_each(oncue_sync::prefetch);
    }

    #[inline]
    pub(super) fn get(&self, place: u64) -> Option<u16> {
        let number = place / BLOCK_PLACES;
        let block = self.last.as_ref().filter(|last| last.number == number).or_else(|| {
            self.full.get(self.full.binary_search_by_key(&number, |block| block.number).ok()?)
        })?;
        Some(block.prints[(place % BLOCK_PLACES) as usize]).filter(|&print| print != 0)
    }
}

impl From<Written> for Block {
    fn from((number, is_pinned, prints): Written) -> Self {
        let prints = Arc::new(std::array::from_fn(|at| prints.get(at).copied().unwrap_or(0)));
        Self { number, is_pinned, prints }
    }
}

impl From<Block> for Written {
    fn from(Block { number, is_pinned, prints }: Block) -> Self {
        let count = prints.iter().rposition(|&print| print != 0).map_or(0, |last| last + 1);
        (number, is_pinned, prints[..count].into())
    }
}

impl From<Vec<Block>> for Trail {
    fn from(mut blocks: Vec<Block>) -> Self {
        Self { last: blocks.pop(), full: blocks.into() }
    }
}

impl From<Trail> for Vec<Block> {
    fn from(Trail { full, last }: Trail) -> Self {
        full.iter().cloned().chain(last).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn it_keeps_the_last_places_and_the_last_pinned_and_no_more() {
        let (mut trail, end) = (Trail::default(), 10 * PLACES_KEPT + 7);
        for place in 1..=end {
            trail.push(place, place);
            if place % (4 * BLOCK_PLACES) == 0 {
                trail.pin(place);
            }
        }
        let trail: Trail = decode(&encode(&trail)).unwrap();
        let kept: Vec<_> = (0..end + 300).filter(|&place| trail.get(place).is_some()).collect();
        assert!(kept.iter().all(|&place| trail.get(place) == Some(print_of(place))));
        let pinned =
            (5 * PLACES_KEPT..9 * PLACES_KEPT).filter(|it| (it / BLOCK_PLACES).is_multiple_of(4));
        assert!(kept.into_iter().eq(pinned.chain(9 * PLACES_KEPT..=end)));
    }
}
