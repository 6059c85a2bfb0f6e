//! What lies ahead of the log's last batch, and how it tells a tear from damage.
//!
//! A power cut leaves each sector old or new. So a batch that was torn while it was being written
//! over flushed filler still has a *hole*: a sector that is as it was. A batch that was flushed has
//! none, and neither rot, zeros nor a cut file makes one.
//!
//! Such a batch is written with an *end mark* after it, which the next batch overwrites. So its
//! last sector always differs from the filler, and its end shows even if its length has rotted.
//!
//! | after the last sound batch there is | so |
//! |---|---|
//! | an end mark or filler | the log ends there |
//! | the start of a batch, a hole inside it, and no end mark before the hole | it was torn |
//! | anything else | flushed batches may be lost |

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::batches::{self, BATCH_HEADER_BYTES};

/// The least that a device writes whole or not at all.
pub(super) const SECTOR_BYTES: usize = 512;
pub(super) const MARK_BYTES: usize = BATCH_HEADER_BYTES;

/// A batch begins with zeros, and with these set no flipped bit turns one into filler or a mark.
const SET_BITS: u8 = 0x81;
/// So many bytes in a row that match the filler or a mark are no chance.
const MATCH_BYTES: usize = 8;

/// The filler of one file. It differs for each log, file and place, so neither a client's value
/// nor a block that has strayed from elsewhere passes for it.
#[derive(Clone, Copy)]
pub(super) struct Filler {
    key: u64,
}

impl Filler {
    /// `log_id` is the secret in the log's [tallies](super::tally::Tally).
    pub(super) fn new(log_id: u64, file_number: u64) -> Self {
        let name = [*b"filler  ", file_number.to_le_bytes()];
        Self { key: xxh3_64_with_seed(name.as_flattened(), log_id) }
    }

    fn word(self, number: usize) -> [u8; 8] {
        let hash = xxh3_64_with_seed(&(number as u64).to_le_bytes(), self.key);
        (hash | u64::from_le_bytes([SET_BITS; 8])).to_le_bytes()
    }

    fn byte(self, at: usize) -> u8 {
        self.word(at / 8)[at % 8]
    }

    fn mark_byte(self, at: usize) -> u8 {
        self.byte(at) ^ !SET_BITS
    }

    pub(super) fn bytes(self, place: Range<usize>) -> Vec<u8> {
        let words =
            Vec::from_iter((place.start / 8..place.end.div_ceil(8)).map(|it| self.word(it)));
        let mut bytes = words.into_flattened();
        bytes.drain(..place.start % 8);
        bytes.truncate(place.len());
        bytes
    }

    /// For a batch that ends at `end`.
    pub(super) fn mark(self, end: usize) -> [u8; MARK_BYTES] {
        std::array::from_fn(|offset| self.mark_byte(end + offset))
    }

    /// Whether a byte is as it was when the batch that ends at `end` was flushed.
    fn is_untouched(self, file: &[u8], end: usize, at: usize) -> bool {
        file[at] == self.byte(at) || at < end + MARK_BYTES && file[at] == self.mark_byte(at)
    }

    /// Whether it is certain that no batch was flushed after the sound one that ends at `end`.
    pub(super) fn shows_end(self, file: &[u8], end: usize) -> bool {
        let is_hole = |mut place: Range<usize>| {
            place.end <= file.len() && place.all(|at| self.is_untouched(file, end, at))
        };
        let (header_end, next_sector) =
            (end + BATCH_HEADER_BYTES, (end + 1).next_multiple_of(SECTOR_BYTES));
        if is_hole(end..header_end.min(next_sector)) {
            return true;
        }
        let mut sectors = (next_sector..file.len()).step_by(SECTOR_BYTES);
        let Some(hole) = sectors.find(|&at| is_hole(at..at + SECTOR_BYTES)) else { return false };
        if hole < header_end {
            return true;
        }
        // No checksum covers a batch's length, so one that has grown must not reach the filler.
        let mut matched = 0;
        let has_ended = (header_end..hole).any(|at| {
            let matches = [self.byte(at), self.mark_byte(at)].contains(&file[at]);
            matched = if matches { matched + 1 } else { 0 };
            matched == MATCH_BYTES
        });
        !has_ended && batches::frame(file, end).is_some_and(|(_, index)| index.end > hole)
    }
}

/// Whether a file has nothing after `end` but the room that was made for further batches. Zeros are
/// that too: format 11 has them, and a crash can leave them in place of filler.
pub(super) fn is_room(file: &[u8], end: usize, filler: Option<Filler>) -> bool {
    (end..file.len())
        .all(|at| file[at] == 0 || filler.is_some_and(|it| it.is_untouched(file, end, at)))
}
