//! Finding the sound batches that lie after damage, where the framing cannot be followed.
//!
//! Any byte may begin one, and a client's value can be a row of headers that each claim megabytes.
//! So a candidate's checksum is worked out from those of the file's prefixes, in a time that does
//! not grow with its length.

use std::ops::Range;
use std::sync::LazyLock;

use crc32fast::Hasher;

use super::batches::{self, Batch};
use super::filler::{self, Filler};
use super::runs;
use super::tally::Tally;

const STRIDE_BYTES: usize = 64;
/// A checksum is a polynomial modulo this one, with its lowest power in its highest bit.
const POLYNOMIAL: u32 = 0xedb8_8320;
const ONE: u32 = 1 << 31;

/// Whether the last file of copies, which is sound up to `end`, may just have been torn there.
///
/// A purge deletes nothing until its copies are flushed. If it is rot after all, then some shard's
/// entries or promises are found missing.
pub(super) fn is_torn_copy(file: &[u8], file_number: u64, end: usize) -> bool {
    batches_from(file, end, file_number, None).next().is_none()
}

/// The sound batches from `from` on, each with where it ends. A value may look like a batch, but it
/// cannot have a log's tally, so with a `log_id` only those count that do.
pub(super) fn batches_from(
    file: &[u8],
    from: usize,
    file_number: u64,
    log_id: Option<u64>,
) -> impl Iterator<Item = (Batch<'_>, usize)> {
    let rest = file.get(from..).unwrap_or_default();
    let tallies = log_id.map(|log_id| {
        let ours = Tally::locate_all(rest).filter(|(_, tally)| tally.log_id == log_id);
        Vec::from_iter(ours.map(|(place, _)| place))
    });
    let has_tally = move |index: &Range<usize>| {
        tallies.as_ref().is_none_or(|tallies| {
            let first = tallies.get(tallies.partition_point(|it| it.start < index.start));
            first.is_some_and(|tally| tally.end <= index.end)
        })
    };
    let (mut prefixes, mut next) = (Prefixes { bytes: rest, checksums: vec![0] }, 0);
    std::iter::from_fn(move || {
        let batch;
        (batch, next) = (next..rest.len()).find_map(|at| {
            let frame = batches::frame(rest, at).filter(|(_, index)| has_tally(index))?;
            let end = frame.1.end;
            Some((
                Batch::checked(rest, frame, file_number as u32, |it| prefixes.checksum(it))?,
                end,
            ))
        })?;
        Some((batch, from + next))
    })
}

/// Those of [`batches_from`] that seem to be no client's value, each with whether that is proved.
/// The framing breaks at `from`. A purge's copies have no tallies, but their entries may be marked.
pub(super) fn true_batches_from(
    file: &[u8],
    from: usize,
    (file_number, has_tallies): (u64, bool),
    log_id: Option<u64>,
) -> Vec<(Batch<'_>, bool)> {
    let found = batches_from(file, from, file_number, log_id.filter(|_| has_tallies));
    if has_tallies && log_id.is_some() {
        return found.map(|(batch, _)| (batch, true)).collect();
    }
    let finds = Vec::from_iter(found.map(|(batch, end)| (batch, end - batch.len()..end)));
    // A file that is cut short ends inside a value.
    let values_end = batches::claimed_frame(file, from).map_or(from, |(entries, _)| entries.end);
    let later = &finds[finds.partition_point(|(_, place)| place.end <= values_end)..];
    let mark = log_id.map(Tally::entry_mark);
    let has_mark = |bytes| mark.is_some_and(|mark| memchr::memmem::find(bytes, &mark).is_some());
    let needs_guesses = !has_mark(file);
    let believed = runs::believed(later, |(batch, place)| {
        let filler =
            Tally::find_all(batch.index).last().map(|it| Filler::new(it.log_id, file_number));
        needs_guesses && filler::is_room(file, place.end, filler)
    });
    let (mut judged, mut proved_end) = (Vec::new(), None);
    for (batch, place) in finds {
        if proved_end == Some(place.start) || has_mark(batch.entries) {
            proved_end = Some(place.end);
            judged.push((batch, true));
        } else if believed.binary_search_by_key(&place.end, |it| it.1.end).is_ok() {
            judged.push((batch, false));
        }
    }
    judged
}

struct Prefixes<'a> {
    bytes: &'a [u8],
    /// Of each whole number of strides, as far as any was needed.
    checksums: Vec<u32>,
}

impl Prefixes<'_> {
    fn checksum(&mut self, place: Range<usize>) -> u32 {
        // What the bytes before it add to a longer prefix's checksum is theirs, shifted along.
        shift(self.checksum_to(place.start), place.len()) ^ self.checksum_to(place.end)
    }

    fn checksum_to(&mut self, end: usize) -> u32 {
        let strides = end / STRIDE_BYTES;
        for known in self.checksums.len() - 1..strides {
            self.checksums.push(self.go_on(known, (known + 1) * STRIDE_BYTES));
        }
        self.go_on(strides, end)
    }

    fn go_on(&self, strides: usize, end: usize) -> u32 {
        let mut checksum = Hasher::new_with_initial(self.checksums[strides]);
        checksum.update(&self.bytes[strides * STRIDE_BYTES..end]);
        checksum.finalize()
    }
}

/// Multiplies a checksum by x to the power of the bits in so many bytes. `Hasher::combine` takes a
/// multiplication for each bit of that number, and this takes one for each digit.
fn shift(checksum: u32, bytes: usize) -> u32 {
    const BASE: usize = 1 << 11;
    static POWERS: LazyLock<[Vec<u32>; 3]> = LazyLock::new(|| {
        let mut step = ONE >> 8;
        [(); 3].map(|()| {
            let powers = std::iter::successors(Some(ONE), |&power| Some(multiply(power, step)));
            let powers = Vec::from_iter(powers.take(BASE + 1));
            step = powers[BASE];
            powers
        })
    });
    let digits = [bytes, bytes / BASE, bytes / BASE / BASE].map(|it| it % BASE);
    let factors = POWERS.iter().zip(digits).filter(|&(_, digit)| digit > 0);
    factors.fold(checksum, |product, (powers, digit)| multiply(product, powers[digit]))
}

fn multiply(left: u32, mut right: u32) -> u32 {
    (0..32).fold(0, |product, power| {
        let term = right * u32::from(left & ONE >> power != 0);
        right = right >> 1 ^ (POLYNOMIAL * (right & 1));
        product ^ term
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_checksum_of_any_part_follows_from_those_of_the_prefixes() {
        let mut bytes = vec![0; 9 << 20];
        rand::fill(&mut bytes[..]);
        let mut prefixes = Prefixes { bytes: &bytes, checksums: vec![0] };
        let short = (1..=300).flat_map(|end| (0..end).map(move |start| (start, end)));
        for (start, end) in short.chain((0..100).map(|it| (it, bytes.len() - it * 90_001))) {
            assert_eq!(prefixes.checksum(start..end), crc32fast::hash(&bytes[start..end]));
        }
    }
}
