//! The keys in which a service's hosts keep their [`division`](super::division), and how to read
//! them.

use std::time::{Duration, UNIX_EPOCH};

use oncue_etcd::api::KeyValue;
use serde::{Deserialize, Serialize};

use super::follow::{host, shards};
use crate::SHARDS_MAX;
use crate::table::Listing;

pub(super) const KEY: &str = "shards";

/// This one is made beside it, and lasts for [`RETURN_TIME`]. New callers wait until it has gone.
pub(super) const NEW_KEY: &str = "new";
/// Hosts that can reach an emptied etcd are back by then.
pub(super) const RETURN_TIME: Duration = Duration::from_secs(5);
/// This one has the number of a division that was put back, while its hosts have time to return.
pub(super) const LOST_KEY: &str = "lost";
/// A count of changes from here on is a date.
pub(super) const DATE_MIN: u32 = 1_000_000_000;

pub(super) fn is_named(pair: &KeyValue, name: &str) -> bool {
    str::from_utf8(&pair.key).is_ok_and(|key| key.rsplit('/').next() == Some(name))
}

/// The key's value, in TOML.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    #[serde(flatten)]
    pub(super) agreed: Agreed,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_roll_call: bool,
    /// When its trial began, as a Unix time. An earlier release leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) trial_ms: Option<u64>,
}

pub(super) fn record(pair: &KeyValue) -> Option<Record> {
    let record = is_named(pair, KEY).then(|| toml::from_slice(&pair.value).ok())?;
    record.filter(|it: &Record| (1..=SHARDS_MAX).contains(&it.agreed.count))
}

/// The revision of the roll call that `pair` makes, if any.
pub(super) fn roll_call(pair: &KeyValue) -> Option<i64> {
    record(pair)?.is_roll_call.then_some(pair.mod_revision)
}

/// The hosts whose keys were written after that revision.
pub(super) fn listed_after(pairs: &[KeyValue], revision: i64) -> Listing {
    let later = pairs.iter().filter(|it| it.mod_revision > revision);
    later.filter_map(|it| Some((host(it)?, shards(it)?))).collect()
}

/// The number of shards that was put back, while its hosts have time to return.
pub(super) fn lost(pairs: &[KeyValue]) -> Option<usize> {
    let pair = pairs.iter().find(|it| is_named(it, LOST_KEY))?;
    str::from_utf8(&pair.value).ok()?.parse().ok()
}

/// A division that has passed its trial must count more changes than one that etcd has lost, and
/// nobody knows how many that had. So it goes on from the date. A wrong clock can let a host that
/// returns too late take all callers back to the older one, even if that has a gap.
pub(super) fn changes_after_trial() -> u32 {
    let seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    u32::try_from(seconds).unwrap_or(0).max(DATE_MIN)
}

/// The division in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Agreed {
    pub(super) count: usize,
    /// How often it has changed, so that a host which has missed a change cannot undo it.
    /// It is zero on trial.
    pub(super) changes: u32,
}

impl Agreed {
    /// Whether etcd can have come from this to what is `found` only by losing something.
    pub(super) fn contradicts(self, found: Option<Self>) -> bool {
        found.is_none_or(|found| found != self && found.changes <= self.changes)
    }
}

/// What `pair` says, if that is the key.
pub(super) fn agreed(pair: &KeyValue) -> Option<Agreed> {
    Some(record(pair)?.agreed)
}
