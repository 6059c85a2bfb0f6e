//! Checks a log file without changing it, which the library cannot do itself.
//!
//! After its header, a file is a row of batches. Each has two big-endian words: its length shifted
//! by a byte, and where its index starts. Then come its entries, if any, and its index, each with a
//! checksum after it. The index's is mixed with the file's number.

use std::ops::Range;
use std::path::Path;

use super::headers::{ALIGNMENT, VERSION};

const MAGIC: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
pub(super) const BATCH_HEADER_BYTES: usize = 16;

/// The places of a batch's entries and of its index.
pub(super) type Frame = (Range<usize>, Range<usize>);

pub(super) fn file_number(path: &Path) -> u64 {
    path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()).unwrap_or(0)
}

/// The two parts of a batch that passes its checksums.
#[derive(Clone, Copy)]
pub(super) struct Batch<'a> {
    pub(super) entries: &'a [u8],
    pub(super) index: &'a [u8],
}

impl<'a> Batch<'a> {
    /// The one that `bytes` start with, if it is sound.
    pub(super) fn at(bytes: &'a [u8], signature: u32) -> Option<Self> {
        Self::checked(bytes, frame(bytes, 0)?, signature, |part| crc32fast::hash(&bytes[part]))
    }

    /// The one in a [`frame`], if it is sound. `checksum` gives the CRC of any part of `bytes`.
    pub(super) fn checked(
        bytes: &'a [u8],
        (entries, index): Frame,
        signature: u32,
        mut checksum: impl FnMut(Range<usize>) -> u32,
    ) -> Option<Self> {
        let mut passes = |part: &Range<usize>, signature: u32| {
            bytes[part.clone()].split_last_chunk().is_some_and(|(content, &saved)| {
                checksum(part.start..part.start + content.len()) ^ signature
                    == u32::from_le_bytes(saved)
            })
        };
        let is_sound = passes(&index, signature) && (entries.is_empty() || passes(&entries, 0));
        is_sound.then(|| Self { entries: &bytes[entries], index: &bytes[index] })
    }

    pub(super) fn len(&self) -> usize {
        BATCH_HEADER_BYTES + self.entries.len() + self.index.len()
    }
}

/// How much of the file, from its start, is a header and whole batches that pass their checksums.
pub(super) fn sound_bytes(file: &[u8], file_number: u64) -> usize {
    walk(file, file_number, drop)
}

/// The same, and hands over each of those batches.
pub(super) fn walk<'a>(file: &'a [u8], file_number: u64, take: impl FnMut(Batch<'a>)) -> usize {
    let version = file.get(VERSION).filter(|_| file.starts_with(MAGIC)).and_then(word);
    match (version, file.get(ALIGNMENT).and_then(word)) {
        (Some(1), _) => walk_from(file, VERSION.end, 0, take),
        (Some(2), Some(0)) => walk_from(file, ALIGNMENT.end, file_number as u32, take),
        _ => 0,
    }
}

/// Hands over the sound batches that follow one another from `end`, and returns where they stop.
pub(super) fn walk_from<'a>(
    file: &'a [u8],
    mut end: usize,
    signature: u32,
    mut take: impl FnMut(Batch<'a>),
) -> usize {
    while let Some(batch) = file.get(end..).and_then(|rest| Batch::at(rest, signature)) {
        end += batch.len();
        take(batch);
    }
    end
}

/// Where the entries and the index are, by the header at `at`, if they fit in `bytes`.
pub(super) fn frame(bytes: &[u8], at: usize) -> Option<Frame> {
    claimed_frame(bytes, at).filter(|(_, index)| index.end <= bytes.len())
}

/// The same, whether they fit or not.
pub(super) fn claimed_frame(bytes: &[u8], at: usize) -> Option<Frame> {
    let rest = bytes.get(at..)?;
    // The low byte says how the batch is compressed, and ours are not.
    let length = (word(rest).filter(|word| word & 0xff == 0)? >> 8) as usize;
    let index_at = word(rest.get(8..)?)? as usize;
    (BATCH_HEADER_BYTES..length)
        .contains(&index_at)
        .then(|| (at + BATCH_HEADER_BYTES..at + index_at, at + index_at..at + length))
}

fn word(bytes: &[u8]) -> Option<u64> {
    bytes.first_chunk().copied().map(u64::from_be_bytes)
}

#[cfg(test)]
mod tests {
    use oncue_store::{Entry, Promises, Save};

    use super::super::Log;
    use super::super::search::is_torn_copy;
    use super::*;

    #[test]
    fn the_search_after_damage_is_as_quick_on_values_that_look_like_batches() {
        let time = |header: [u64; 2]| {
            let file = header.map(u64::to_be_bytes).concat().repeat(1 << 16);
            // The least of several, since any one may have waited for a CPU.
            let times = (0..20).map(|_| {
                let started = std::time::Instant::now();
                assert!(is_torn_copy(&file, 1, 0));
                started.elapsed()
            });
            times.min().unwrap()
        };
        let (plain, crafted) = (time([0, 0]), time([500_000 << 8, 16]));
        println!("{crafted:?} against {plain:?}");
        assert!(crafted < 10 * plain, "{crafted:?} against {plain:?}");
    }

    /// This also fails if a new release of the library changes its format.
    #[test]
    fn what_the_library_writes_is_sound_until_any_bit_flips() {
        let folder = tempfile::tempdir().unwrap();
        let log = Log::open(folder.path()).unwrap();
        let entries = vec![Entry { index: 1, data: vec![7; 50].into(), ..Entry::default() }];
        let promises = Promises::default();
        let save = Save {
            number: 1,
            sets_aside: false,
            stamping: oncue_store::Stamping::Now,
            estate: None,
            clear: false,
            entries,
            compact_before: None,
            promises,
        };
        log.write([(1, &save)].into_iter()).and_then(|()| log.sync()).unwrap();
        drop(log);
        let sound = std::fs::read(folder.path().join("0000000000000001.raftlog")).unwrap();
        assert_eq!(sound_bytes(&sound, 1), sound.len());
        assert_eq!(sound_bytes(&sound, 2), ALIGNMENT.end);
        for bit in 0..8 * sound.len() {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(sound_bytes(&flipped, 1) < sound.len(), "bit {bit} went unnoticed");
        }
    }
}
