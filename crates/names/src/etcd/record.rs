//! The shard count of a service, as etcd's key `shards` has it, and what hosts make of that.
//! Nothing here does I/O.
//!
//! An operator changes the count in two writes. The first names the [next](Record::next) count,
//! and every host then declines callers and acknowledges. The second puts that
//! count in use, and callers follow. So listed hosts never admit calls of two counts at once.
//!
//! etcd can lose the key or go back in time. Settings are ordered, so everybody keeps the highest
//! that it has seen, and hosts write that back.

use serde::{Deserialize, Serialize};

use crate::SHARDS_MAX;

/// The highest generation that an operator can give.
pub const GENERATION_MAX: u32 = 1_000_000_000;

/// Hosts of `0d5881fc` chose the count themselves, and ranked it by a Unix time. An operator's
/// generations rank above those, so programs of both releases follow the one key.
const GENERATION_ZERO: u32 = 3_000_000_000;

/// A shard count, and its rank among those that a service has had. Two counts of one rank come
/// only from a generation that was used twice, and are ordered so that all still agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setting {
    #[serde(rename = "changes")]
    rank: u32,
    count: usize,
}

/// A service has one shard until somebody says otherwise. It is the lowest setting.
impl Default for Setting {
    fn default() -> Self {
        Self { rank: 0, count: 1 }
    }
}

impl Setting {
    /// `None` if either is out of range.
    pub(super) fn new(count: usize, generation: u32) -> Option<Self> {
        let is_valid = (1..=GENERATION_MAX).contains(&generation);
        is_valid.then(|| Self { rank: GENERATION_ZERO + generation, count }).filter(Self::is_valid)
    }

    /// How many shards the service has.
    pub fn count(self) -> usize {
        self.count
    }

    /// The number that the operator gave with the count, or 0 if no operator has set it.
    pub fn generation(self) -> u32 {
        self.rank.saturating_sub(GENERATION_ZERO)
    }

    /// What a caller's calls [carry](oncue::Part::after_changes).
    pub(super) fn rank(self) -> u32 {
        self.rank
    }

    fn is_valid(&self) -> bool {
        (1..=SHARDS_MAX).contains(&self.count)
    }
}

/// The key's value, in TOML. The default stands for no key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    /// What callers use.
    #[serde(flatten)]
    pub(super) in_use: Setting,
    /// A higher setting, which comes into use once every listed host has acknowledged it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) next: Option<Setting>,
}

impl Record {
    /// A value that is no record counts as no key, so that hosts replace it.
    pub(super) fn decode(value: &[u8]) -> Self {
        let is_valid = |it: &Self| it.in_use.is_valid() && it.next.iter().all(Setting::is_valid);
        Self::default().merge(toml::from_slice(value).ok().filter(is_valid).unwrap_or_default())
    }

    pub(super) fn encode(self) -> String {
        toml::to_string(&self).expect("it is plain numbers")
    }

    pub(super) fn is_unset(self) -> bool {
        self == Self::default()
    }

    pub(super) fn latest(self) -> Setting {
        self.next.unwrap_or(self.in_use)
    }

    /// All that either knows. The order in which records are merged makes no difference.
    pub(super) fn merge(self, other: Self) -> Self {
        let in_use = self.in_use.max(other.in_use);
        Self { in_use, next: self.next.max(other.next).filter(|&next| next > in_use) }
    }

    /// The lowest rank of a caller that a host of `count` shards answers, once it knows this. A
    /// caller that knows of a later setting is always believed, so a switch need not reach hosts
    /// before callers.
    pub(super) fn rank_min(self, count: usize) -> u32 {
        match self.latest() {
            latest if latest.count != count => latest.rank.saturating_add(1),
            // Even if this count seems to be in use: etcd may have lost one that came between.
            latest if self.next.is_some() => latest.rank,
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_that_hosts_of_0d5881fc_chose_is_kept_until_an_operator_sets_one() {
        let on_trial = Record::decode(b"count = 4\nchanges = 0\ntrial_ms = 1799534499000");
        let dated = Record::decode(b"count = 4\nchanges = 1799534519\nis_roll_call = true");
        let set = Record { in_use: Setting::new(2, 1).unwrap(), next: None };
        for earlier in [on_trial, dated] {
            assert_eq!((earlier.in_use.count(), earlier.in_use.generation()), (4, 0));
            assert_eq!([earlier.merge(Record::default()), earlier.merge(set)], [earlier, set]);
        }
    }

    #[test]
    fn the_count_in_use_is_written_where_0d5881fc_reads_it() {
        let record = Record { in_use: Setting::new(2, 1).unwrap(), next: Setting::new(4, 7) };
        let text = "changes = 3000000001\ncount = 2\n\n[next]\nchanges = 3000000007\ncount = 4\n";
        assert_eq!((&*record.encode(), Record::decode(text.as_bytes())), (text, record));
    }

    #[test]
    fn a_value_that_is_no_record_counts_as_no_key() {
        for value in ["", "32", "count = 0\nchanges = 5", "count = 70000\nchanges = 5"] {
            assert!(Record::decode(value.as_bytes()).is_unset(), "{value}");
        }
    }
}
