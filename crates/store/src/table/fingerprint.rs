//! Twelve bytes by which one replica asks another whether it has an item.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::item::{Header, Item};
use super::trie::place_of;

/// Stands for an item's key, value and header, to a table of one seed. Clients do not know the
/// seed, so they cannot make two items alike.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    /// Where the table would keep it.
    #[serde(with = "postcard::fixint::le")]
    pub(super) place: u32,
    #[serde(with = "postcard::fixint::le")]
    hash: u64,
}

impl Fingerprint {
    pub(crate) fn of(item: &Item, seed: u64) -> Self {
        // The version already tells a lease from a value, and not every release has that bit.
        let Header { cas, expires_ms, flags, key_bytes, marks, is_no_lease: _ } = item.header();
        let rest = u64::from(flags) << 16 | u64::from(key_bytes) << 8 | u64::from(marks.to_bits());
        let header = [cas, expires_ms, rest].map(u64::to_le_bytes);
        let hash = xxh3_64_with_seed(item.body(), xxh3_64_with_seed(header.as_flattened(), seed));
        Self { place: place_of(item.key(), seed), hash }
    }
}
