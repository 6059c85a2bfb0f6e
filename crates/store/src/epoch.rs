//! The name of one unbroken history of a shard.

use serde::{Deserialize, Serialize};

const INDEX_BITS: u32 = 48;
/// Only a volatile shard comes this far. It can begin again when its log is used up, so the last
/// quarter of the positions is divided into many short epochs.
const FIRST_SHORT: u32 = 3 << 14;
const SHORT_INDEX_BITS: u32 = 38;
const NUMBER_MAX: u32 = Epoch::of_position(u64::MAX).number;
/// An epoch has room for ten elections a second for thirteen years.
const TERM_BITS: u32 = 32;
/// A log skips this many versions for each number by which its epoch rises.
pub(crate) const EPOCH_VERSIONS: u64 = 1 << 26;
/// More versions than a log uses between its last record and the end of its warrant.
pub const UNRECORDED_VERSIONS: u64 = EPOCH_VERSIONS / 2;
/// Numbers are skipped no further, so that a durable shard keeps as many long epochs again. That is
/// enough for a loss of a trillion writes.
const SKIPPED_NUMBER_MAX: u32 = FIRST_SHORT / 2;

/// Names one log, from the moment that an operator founded the shard or forced it to go on. The
/// shard map hands epochs out, each later than the last. The default is no epoch at all, which is
/// what an empty disk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Parts", into = "Parts")]
pub struct Epoch {
    /// Counts from 1.
    pub number: u32,
    /// Random, since a map that was restored from a backup can hand out a number twice.
    pub nonce: u32,
    /// The nonce of the shard's first epoch. It tells a cluster from an earlier one that was
    /// founded from the same map, and so has the same identity, names and addresses.
    pub founding: u32,
}

impl Epoch {
    /// For a shard that is imported without a change to its map, or has no map.
    pub const FIRST: Self = Self { number: 1, nonce: 0, founding: 0 };

    /// An epoch that is later than this one, unless the numbers are used up.
    pub fn next(self, nonce: u32) -> Option<Self> {
        let founding = if self.number == 0 { nonce } else { self.founding };
        (self.number < NUMBER_MAX).then(|| Self { number: self.number + 1, nonce, founding })
    }

    /// This epoch, with a number so high that its versions begin well above one that a lost log has
    /// `used`. It is to go on from a log of the epoch `from`, whose `last` version is given.
    pub fn past_version(self, used: u64, (from, last): (Self, u64)) -> Self {
        let skips = used.saturating_add(UNRECORDED_VERSIONS).saturating_sub(last);
        let number = u64::from(from.max(Self::FIRST).number) + skips.div_ceil(EPOCH_VERSIONS);
        Self { number: self.number.max(number.min(SKIPPED_NUMBER_MAX.into()) as u32), ..self }
    }

    /// The first epoch of a founding.
    pub(crate) fn first_of(founding: u32) -> Self {
        Self { number: 1, nonce: founding, founding }
    }

    /// Whether the two are of different foundings. Then neither is the later, and nothing that
    /// comes with one of them says anything of the other's shard.
    pub fn is_foreign_to(self, other: Self) -> bool {
        self.number > 0 && other.number > 0 && self.founding != other.founding
    }

    /// The Raft term from which this epoch counts its elections.
    pub fn first_term(self) -> u64 {
        u64::from(self.number.saturating_sub(1)) << TERM_BITS
    }

    /// The number of the epoch to whose range `term` belongs.
    pub(crate) fn number_of_term(term: u64) -> u32 {
        ((term >> TERM_BITS) as u32).saturating_add(1)
    }

    /// Places an index of this epoch's log after every index of the epochs before it. So a client
    /// that has seen writes that were later given up can still go on.
    #[inline]
    pub fn position(self, index: u64) -> u64 {
        let long = self.number.min(FIRST_SHORT);
        u64::from(long) << INDEX_BITS | u64::from(self.number - long) << SHORT_INDEX_BITS | index
    }

    /// Whether a log that has come this far will soon have no more positions.
    pub(crate) fn is_used_up_at(self, index: u64) -> bool {
        let bits = if self.number < FIRST_SHORT { INDEX_BITS } else { SHORT_INDEX_BITS };
        index >= (1 << bits) / 8 * 7
    }

    /// The earliest epoch that a position can be of. Positions have no room for the nonce.
    #[inline]
    pub const fn of_position(position: u64) -> Self {
        let number = match position.checked_sub((FIRST_SHORT as u64) << INDEX_BITS) {
            None => (position >> INDEX_BITS) as u32,
            Some(rest) => FIRST_SHORT + (rest >> SHORT_INDEX_BITS) as u32,
        };
        Self { number, nonce: 0, founding: 0 }
    }
}

/// An epoch as it is written.
#[derive(Serialize, Deserialize)]
#[serde(expecting = "three numbers. With two, this map is of an earlier release, whose data this \
                     one cannot read; run that release, or make a new map and cluster")]
struct Parts(u32, u32, u32);

impl TryFrom<Parts> for Epoch {
    type Error = &'static str;

    fn try_from(Parts(number, nonce, founding): Parts) -> Result<Self, Self::Error> {
        let epoch = (number <= NUMBER_MAX).then_some(Self { number, nonce, founding });
        epoch.ok_or("an epoch's number is too large")
    }
}

impl From<Epoch> for Parts {
    fn from(epoch: Epoch) -> Self {
        Self(epoch.number, epoch.nonce, epoch.founding)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn each_epoch_has_positions_of_its_own_for_as_long_as_it_lasts() {
        let numbers = (1..100_000).chain(NUMBER_MAX - 9..NUMBER_MAX);
        for epoch in numbers.map(|number| Epoch { number, ..Epoch::FIRST }) {
            let room = epoch.next(0).unwrap().position(0) - epoch.position(0);
            assert_eq!([0, room - 1].map(|it| Epoch::of_position(epoch.position(it))), [epoch; 2]);
            assert!(!epoch.is_used_up_at(room / 2) && epoch.is_used_up_at(room - (1 << 30)));
        }
        assert_eq!(Epoch::of_position(u64::MAX).next(0), None);
        assert!(decode::<Epoch>(&encode(&(NUMBER_MAX + 1, 0u32, 0u32))).is_err());
    }

    #[test]
    fn epochs_and_positions_that_were_saved_with_16_bits_mean_the_same() {
        for number in [1u16, 127, 128, 20_000, 49_152] {
            let epoch: Epoch = decode(&encode(&(number, 2u32, 3u32))).unwrap();
            assert_eq!(epoch, Epoch { number: number.into(), nonce: 2, founding: 3 });
            assert_eq!(epoch.position(7), u64::from(number) << 48 | 7);
        }
    }
}
