//! One number for all that a run has sent, which shows whether a change has altered behaviour.

use std::fmt;

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

/// A hash of datagrams: the time, source, destination and bytes of each, in the order sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest(u64);

impl Digest {
    pub(crate) fn add(&mut self, sent_ns: u64, [from, to]: [usize; 2], datagram: &[u8]) {
        let envelope = [sent_ns, from as u64, to as u64];
        self.0 = xxh3_64_with_seed(datagram, xxh3_64_with_seed(envelope.as_bytes(), self.0));
    }
}

/// Joins those of several hosts or runs, in any order.
impl std::iter::Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        Self(all.fold(0, |sum, it| sum.wrapping_add(it.0)))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_of_a_datagram_counts_and_so_does_their_order() {
        let of = |datagrams: &[(u64, [usize; 2], &[u8])]| {
            let mut digest = Digest::default();
            datagrams.iter().for_each(|&(at, ends, bytes)| digest.add(at, ends, bytes));
            digest.0
        };
        let (first, second) = ((5, [1, 2], &b"ab"[..]), (5, [1, 2], &b"c"[..]));
        let digests = std::collections::BTreeSet::from([
            of(&[first, second]),
            of(&[second, first]),
            of(&[(6, [1, 2], b"ab"), second]),
            of(&[(5, [0, 2], b"ab"), second]),
            of(&[(5, [1, 0], b"ab"), second]),
            of(&[(5, [1, 2], b"ax"), second]),
            of(&[(5, [1, 2], b"a"), (5, [1, 2], b"bc")]),
        ]);
        assert_eq!(digests.len(), 7);
    }
}
