//! The number of shards that all of a service's callers use, while its hosts differ on that.
//!
//! Which division is in use depends on the past, which a new caller has not seen. So the hosts
//! keep it in the key `shards`, beside their own. The first host writes it, since it may be unable
//! to reach etcd by the time that another differs.

use std::time::Instant;

use oncue_etcd::api::{Client, Compare, KeyValue, Keys, Status, Step, Txn};
use serde::{Deserialize, Serialize};

use super::follow::{host, shards};
use super::{LEASE_TIME, listing_delay};
use crate::table::{Listing, best_count, whole_counts};
use crate::{SHARDS_MAX, Shards};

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

impl Agreed {
    /// Whether etcd can have come from this to what is `found` only by losing something.
    fn contradicts(self, found: Option<Self>) -> bool {
        found.is_none_or(|found| found != self && found.changes <= self.changes)
    }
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
    /// Since when etcd has contradicted that.
    doubted_since: Option<Instant>,
}

impl Told {
    /// If etcd has lost a change, the hosts that know of it get time to put it back. They may be
    /// unable to reach it, so even then the caller leaves them only for a whole division.
    pub(super) fn hear(&mut self, now: Instant, (listing, found): (&Listing, Option<Agreed>)) {
        if let Some(known) = self.agreed.filter(|known| known.contradicts(found)) {
            let has_lasted = now >= *self.doubted_since.get_or_insert(now) + LEASE_TIME;
            let whole = whole_counts(listing);
            let is_usable = match found {
                Some(Agreed { count, .. }) => count == known.count || whole.contains(&count),
                None => !whole.is_empty() && !whole.contains(&known.count),
            };
            if !(has_lasted && is_usable) {
                return;
            }
        }
        *self = Self { agreed: found, doubted_since: None };
    }
}

/// Why a host looks at the key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    /// Its own key is in place.
    Routine,
    /// It has found its own key gone. Those of others may be, too.
    Returning,
    /// It is coming or going on purpose. `replaced` is the number of shards that it has left.
    Change { replaced: Option<usize> },
}

/// One host's part in keeping the key.
#[derive(Clone, Copy, Default)]
pub(super) struct Division {
    /// What the key last said, to put back if etcd loses it or goes back in time.
    agreed: Option<Agreed>,
    /// Since when that division has had a gap while another was whole.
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
            if found == self.agreed && found.is_some_and(|it| it.count == own) {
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
            let mut serving = listing.clone();
            serving.retain(|_, shards| !shards.served.is_empty());
            return Some(Agreed { count: best_count(&serving, 0).unwrap_or(own), changes: 0 });
        };
        let (whole, changes) = (whole_counts(listing), changes.saturating_add(1));
        // etcd lost the key, and a host that had never seen it made another. Callers may have heard
        // either, so it takes a change to bring them together.
        if let Some(known) = self.agreed.filter(|known| known.contradicts(found)) {
            let count = if whole.contains(&count) { count } else { known.count };
            return Some(Agreed { count, changes });
        }
        self.agreed = found;
        let better = whole.last().copied().filter(|_| !whole.contains(&count));
        self.behind_since = better.and(self.behind_since.or(Some(now)));
        // A key that has vanished may only have lost its lease, so its host gets time to return.
        let has_lasted = now >= self.behind_since? + LEASE_TIME;
        let is_withdrawn = |shards: &Shards| shards.count == count && shards.served.is_empty();
        let is_given_up = matches!(occasion, Occasion::Change { replaced }
            if replaced == Some(count) || listing.values().any(is_withdrawn));
        Some(Agreed { count: better.filter(|_| is_given_up || has_lasted)?, changes })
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
            told.hear(start + leases * LEASE_TIME, (&hosts(&[(2, 2), (4, 4)]), found));
            told.agreed
        };
        assert_eq!([hear(0, first), hear(0, second)], [first, second]);
        assert_eq!([hear(5, None), hear(5, first), hear(5, second)], [second; 3]);
        assert_eq!([hear(9, first), hear(10, first)], [second, first]);
        assert_eq!([hear(10, None), hear(11, None)], [first; 2]);
        told.hear(start + 11 * LEASE_TIME, (&hosts(&[(4, 4)]), None));
        assert_eq!(told.agreed, None);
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
        assert_eq!(next(0, &[4], None), agreed(4, 0));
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

    fn agreed(count: usize, changes: u32) -> Option<Agreed> {
        Some(Agreed { count, changes })
    }

    /// Each host is its number of shards, and how many of them it serves.
    fn hosts(hosts: &[(u16, usize)]) -> Listing {
        let host = |&(count, served): &(u16, usize)| {
            (([10, 0, 0, 1], count).into(), Shards::of(count.into(), 0..served))
        };
        hosts.iter().map(host).collect()
    }

    #[test]
    fn only_a_whole_division_is_taken_up_and_at_once_only_if_the_old_was_given_up() {
        let start = Instant::now();
        let now_and_later = |listed: &[_], replaced| {
            let (mut division, occasion) = (Division::default(), Occasion::Change { replaced });
            [start, start + LEASE_TIME]
                .map(|now| division.next(now, (&hosts(listed), agreed(2, 0)), 4, occasion))
        };
        assert_eq!(now_and_later(&[(4, 3)], None), [None; 2]);
        assert_eq!(now_and_later(&[(2, 0), (4, 3)], None), [None; 2]);
        assert_eq!(now_and_later(&[(4, 4)], None), [None, agreed(4, 1)]);
        assert_eq!(now_and_later(&[(2, 0), (4, 4)], None), [agreed(4, 1); 2]);
        assert_eq!(now_and_later(&[(4, 4)], Some(2)), [agreed(4, 1); 2]);
    }

    #[test]
    fn a_new_host_that_is_first_at_an_emptied_etcd_takes_nobody_to_part_of_a_division() {
        let (start, known, found) = (Instant::now(), agreed(2, 0), agreed(4, 0));
        let mut told = Told { agreed: known, ..Told::default() };
        for now in [start, start + 2 * LEASE_TIME] {
            told.hear(now, (&hosts(&[(4, 1)]), found));
            assert_eq!(told.agreed, known);
        }
        let mut old = Division { agreed: known, ..Division::default() };
        let mut next = |it| old.next(start, (&hosts(&[(4, it)]), found), 2, Occasion::Returning);
        assert_eq!([next(1), next(4)], [agreed(2, 1), agreed(4, 1)]);
    }
}
