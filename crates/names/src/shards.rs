//! How a service's keys are divided, and which parts one host serves.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Error;

/// The most shards that a service can have.
pub const SHARDS_MAX: usize = 1 << 16;

/// The shard, out of `shard_count`, that holds `key`. It is the same on every machine and in every
/// release, and the same as the store's.
pub fn shard_of(key: impl AsRef<[u8]>, shard_count: usize) -> usize {
    shard_at(hash(key.as_ref()), shard_count)
}

pub(crate) fn hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

pub(crate) fn shard_at(hash: u64, shard_count: usize) -> usize {
    ((u128::from(hash) * shard_count as u128) >> 64) as usize
}

/// The shards of a service that one host serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shards {
    pub(crate) count: usize,
    pub(crate) served: BTreeSet<usize>,
}

impl Shards {
    /// The host can answer any call. A stateless service is one that has a single shard.
    pub fn stateless() -> Self {
        Self::of(1, [0])
    }

    /// The service has `count` shards, numbered from 0, and the host has those in `served`.
    pub fn of(count: usize, served: impl IntoIterator<Item = usize>) -> Self {
        Self { count, served: served.into_iter().collect() }
    }

    /// How many shards the service has.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Those that the host has, in order.
    pub fn served(&self) -> impl Iterator<Item = usize> {
        self.served.iter().copied()
    }

    /// Whether `key` belongs to one of them.
    pub fn holds(&self, key: impl AsRef<[u8]>) -> bool {
        self.served.contains(&shard_of(key, self.count))
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let count = self.count;
        let problem = match self.served.last() {
            _ if !(1..=SHARDS_MAX).contains(&count) => {
                format!("a service has {count} shards; give it 1 to {SHARDS_MAX}")
            }
            Some(&last) if last >= count => {
                format!("a service of {count} shards has no shard {last}; number them from 0")
            }
            _ => return Ok(()),
        };
        Err(Error::Invalid(problem))
    }
}
