//! The number of shards that all of a service's callers use, while its hosts differ on that.
//!
//! Which division is in use depends on the past, which a new caller has not seen. So the hosts
//! keep it in the key `shards`, beside their own. A service whose hosts never differ has none.

use std::time::Instant;

use oncue_etcd::api::{Client, Compare, KeyValue, Keys, Status, Step, Txn};
use serde::{Deserialize, Serialize};

use super::follow::{host, shards};
use super::{LEASE_TIME, listing_delay};
use crate::SHARDS_MAX;
use crate::table::{Listing, best_count};

pub(super) const KEY: &str = "shards";

pub(super) fn is_key(pair: &KeyValue) -> bool {
    str::from_utf8(&pair.key).is_ok_and(|key| key.rsplit('/').next() == Some(KEY))
}

/// The key's value, in TOML.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Agreed {
    pub(super) count: usize,
    /// How often it has changed, so that a host which has missed a change cannot undo it.
    pub(super) changes: u32,
}

/// What `pair` says, if that is the key.
pub(super) fn agreed(pair: &KeyValue) -> Option<Agreed> {
    let agreed = is_key(pair).then(|| toml::from_slice(&pair.value).ok())?;
    agreed.filter(|it: &Agreed| (1..=SHARDS_MAX).contains(&it.count))
}

/// What the hosts have told a caller to use.
#[derive(Default)]
pub(super) struct Told {
    pub(super) agreed: Option<Agreed>,
    /// Since when etcd has said something older, or nothing.
    doubted_since: Option<Instant>,
}

impl Told {
    /// If etcd has lost a change, the hosts that know of it get time to put it back.
    pub(super) fn hear(&mut self, now: Instant, found: Option<Agreed>) {
        let is_older = found.map(|it| it.changes) < self.agreed.map(|it| it.changes);
        if !is_older || now >= *self.doubted_since.get_or_insert(now) + LEASE_TIME {
            *self = Self { agreed: found, doubted_since: None };
        }
    }
}

/// Why a host looks at the key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    /// Its own key is in place.
    Routine,
    /// It has found its own key gone. Those of others may be, too.
    Returning,
    /// It is coming or going on purpose.
    Change,
}

/// One host's part in keeping the key.
#[derive(Clone, Copy, Default)]
pub(super) struct Division {
    /// What the key last said, to put back if etcd loses it or goes back in time.
    agreed: Option<Agreed>,
    /// Since when that division has had more gaps than another.
    behind_since: Option<Instant>,
    /// When to look whether the hosts in use have died, if this one is waiting to be used.
    look_at: Option<Instant>,
}

impl Division {
    pub(super) fn needs_look(self, now: Instant) -> bool {
        self.look_at.is_some_and(|look_at| look_at <= now)
    }

    /// The fewest changes that a caller must have heard of to be right in using this number of
    /// shards. Callers hear of a change before hosts do, so one that knows more is believed.
    pub(super) fn changes_needed(self, count: usize) -> u32 {
        self.agreed.filter(|it| it.count != count).map_or(0, |it| it.changes.saturating_add(1))
    }

    /// Makes or changes the key if it should be. `own` is this host's number of shards.
    pub(super) async fn settle(
        &mut self,
        client: &Client,
        (folder, own): (&str, usize),
        occasion: Occasion,
    ) -> Result<(), Status> {
        let key = format!("{folder}/{KEY}");
        // Only the hosts that are waiting to be used list all the keys as a routine.
        if occasion == Occasion::Routine {
            let found = client.get(Keys::one(&key)).await?.pairs.iter().find_map(agreed);
            if found == self.agreed && found.is_none_or(|it| it.count == own) {
                (self.behind_since, self.look_at) = (None, None);
                return Ok(());
            }
        }
        loop {
            let pairs = client.get(Keys::under(folder)).await?.pairs;
            let listing = pairs.iter().filter_map(|it| Some((host(it)?, shards(it)?))).collect();
            let found = pairs.iter().find_map(agreed);
            let next = self.next(Instant::now(), (&listing, found), own, occasion);
            let is_waiting = next.or(self.agreed).is_some_and(|it| it.count != own);
            self.look_at = is_waiting.then(|| Instant::now() + listing_delay(pairs.len()));
            let Some(next) = next else { return Ok(()) };
            let revision = pairs.iter().find(|it| is_key(it)).map_or(0, |it| it.mod_revision);
            let unchanged = Compare::written_at(&key, revision);
            let write = Step::put(&key, toml::to_string(&next).expect("it is plain numbers"), None);
            if client.txn(Txn::new([unchanged], [write])).await?.has_succeeded {
                (self.agreed, self.behind_since) = (Some(next), None);
                return Ok(());
            }
        }
    }

    /// What to write, if anything.
    fn next(
        &mut self,
        now: Instant,
        (listing, found): (&Listing, Option<Agreed>),
        own: usize,
        occasion: Occasion,
    ) -> Option<Agreed> {
        if self.agreed.map(|it| it.changes) > found.map(|it| it.changes) {
            return self.agreed;
        }
        let Some(Agreed { count, changes }) = found else {
            let is_contested = listing.values().any(|shards| shards.count != own);
            let count = best_count(listing, 0).filter(|_| is_contested)?;
            return Some(Agreed { count, changes: 0 });
        };
        self.agreed = found;
        let serving = listing.iter().filter(|(_, shards)| !shards.served.is_empty());
        let serving: Listing = serving.map(|(&host, shards)| (host, shards.clone())).collect();
        let better = best_count(&serving, count).filter(|&best| best != count);
        self.behind_since = better.and(self.behind_since.or(Some(now)));
        // A key that has vanished may only have lost its lease, so its host gets time to return.
        let has_lasted = now >= self.behind_since? + LEASE_TIME;
        let count = better.filter(|_| occasion == Occasion::Change || has_lasted)?;
        Some(Agreed { count, changes: changes.saturating_add(1) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shards;

    #[test]
    fn a_caller_keeps_a_change_that_etcd_has_lost_until_no_host_has_put_it_back() {
        let [first, second] =
            [(2, 0), (4, 1)].map(|(count, changes)| Some(Agreed { count, changes }));
        let (mut told, start) = (Told::default(), Instant::now());
        let mut hear = |leases: u32, found| {
            told.hear(start + leases * LEASE_TIME, found);
            told.agreed
        };
        assert_eq!([hear(0, first), hear(0, second)], [first, second]);
        assert_eq!([hear(5, None), hear(5, first), hear(5, second)], [second; 3]);
        assert_eq!([hear(9, first), hear(10, first)], [second, first]);
        assert_eq!([hear(10, None), hear(11, None)], [first, None]);
    }

    #[test]
    fn the_division_outlasts_etcds_data_and_gives_its_hosts_time_to_return() {
        let whole =
            |count: u16| (([10, 0, 0, 1], count).into(), Shards::of(count.into(), 0..count.into()));
        let (mut division, start) = (Division::default(), Instant::now());
        let mut next = |leases: u32, counts: &[u16], agreed| {
            let listing = counts.iter().copied().map(whole).collect();
            division.next(start + leases * LEASE_TIME, (&listing, agreed), 4, Occasion::Returning)
        };
        let [first, second] =
            [(2, 0), (4, 1)].map(|(count, changes)| Some(Agreed { count, changes }));
        assert_eq!(next(0, &[4], None), None);
        assert_eq!(next(0, &[2], None), first);
        assert_eq!(next(0, &[2, 4], first), None);
        assert_eq!(next(5, &[4], None), first);
        assert_eq!(next(5, &[4], first), None);
        assert_eq!(next(6, &[2, 4], first), None);
        assert_eq!(next(7, &[4], first), None);
        assert_eq!(next(8, &[4], first), second);
        assert_eq!(next(20, &[2, 4], second), None);
        assert_eq!(next(20, &[2, 4], first), second);
    }
}
