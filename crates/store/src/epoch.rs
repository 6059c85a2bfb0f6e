//! The name of one unbroken history of a shard.

use serde::{Deserialize, Serialize};

const INDEX_BITS: u32 = 48;
/// An epoch has room for ten elections a second for thirteen years.
const TERM_BITS: u32 = 32;

/// Names one log, from the moment that an operator founded the shard or forced it to go on. The
/// shard map hands epochs out, each later than the last. The default is no epoch at all, which is
/// what an empty disk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Parts", into = "Parts")]
pub struct Epoch {
    /// Counts from 1.
    pub number: u16,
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
        Some(Self { number: self.number.checked_add(1)?, nonce, founding })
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
    pub(crate) fn number_of_term(term: u64) -> u16 {
        ((term >> TERM_BITS) as u16).saturating_add(1)
    }

    /// Places an index of this epoch's log after every index of the epochs before it. So a client
    /// that has seen writes that were later given up can still go on.
    pub fn position(self, index: u64) -> u64 {
        u64::from(self.number) << INDEX_BITS | index
    }

    /// The earliest epoch that a position can be of. Positions have no room for the nonce.
    pub fn of_position(position: u64) -> Self {
        Self { number: (position >> INDEX_BITS) as u16, ..Self::default() }
    }
}

/// An epoch as it is written.
#[derive(Serialize, Deserialize)]
#[serde(expecting = "three numbers. With two, this map is of an earlier release, whose data this \
                     one cannot read; run that release, or make a new map and cluster")]
struct Parts(u16, u32, u32);

impl From<Parts> for Epoch {
    fn from(Parts(number, nonce, founding): Parts) -> Self {
        Self { number, nonce, founding }
    }
}

impl From<Epoch> for Parts {
    fn from(epoch: Epoch) -> Self {
        Self(epoch.number, epoch.nonce, epoch.founding)
    }
}
