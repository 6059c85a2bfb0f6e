//! The number that each batch of the log carries, in a form that can be found without the framing.
//!
//! Each batch is flushed before the next is written. So a number that lies after damage shows that
//! the damage is in a flushed batch, and is no write that a power cut tore.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: &[u8] = b"oncue tally";

/// Which flush of which log wrote a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Tally {
    /// Random, and never sent anywhere, so that no client's value passes for a tally.
    pub(super) log_id: u64,
    pub(super) flushes: u64,
}

impl Tally {
    pub(super) fn to_bytes(self) -> Vec<u8> {
        let checksum = xxh3_64_with_seed(&self.flushes.to_le_bytes(), self.log_id);
        [MAGIC, [self.log_id, self.flushes, checksum].map(u64::to_le_bytes).as_flattened()].concat()
    }

    /// What each entry of the log has on the disk from format 13 on, since a purge copies entries
    /// into batches that have no tally.
    pub(super) fn entry_mark(log_id: u64) -> [u8; 8] {
        xxh3_64_with_seed(b"entry", log_id).to_le_bytes()
    }

    /// Every whole one in `bytes`.
    pub(super) fn find_all(bytes: &[u8]) -> impl Iterator<Item = Self> {
        Self::locate_all(bytes).map(|(_, tally)| tally)
    }

    /// The same, each with its place.
    pub(super) fn locate_all(bytes: &[u8]) -> impl Iterator<Item = (Range<usize>, Self)> {
        let starts = (0..bytes.len()).filter(|&at| bytes[at] == MAGIC[0]);
        starts.filter_map(|at| {
            let (words, _) = bytes[at..].strip_prefix(MAGIC)?.as_chunks();
            let [log_id, flushes, _] = words.first_chunk()?.map(u64::from_le_bytes);
            let tally = Self { log_id, flushes };
            let whole = tally.to_bytes();
            bytes[at..].starts_with(&whole).then_some((at..at + whole.len(), tally))
        })
    }
}
