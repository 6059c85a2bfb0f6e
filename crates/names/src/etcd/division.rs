//! The number of shards that all of a service's callers use, while its hosts differ on that.
//!
//! Which division is in use depends on the past, which a new caller has not seen. So the hosts
//! keep it in the key `shards`, beside their own. The first host writes it, since it may be unable
//! to reach etcd by the time that another differs.
//!
//! Two things that etcd says cannot be taken at their word. It may have lost the key, so one that
//! is made anew is *on trial*, and gives way to any that a host remembers as whole. Of two trials,
//! the earlier stands, since etcd may also have been restored. And a host's key outlives it, so a
//! change begins with a *roll call*, which the waiting hosts answer by writing their keys again.
//!
//! These rules hold throughout:
//!
//! 1. Absent hosts are waited for by the [`Clock`]. Only an answer's age is in real time.
//! 2. A host that withdraws decides nothing. It may put back what it knows, and call the roll.
//! 3. No withdrawal cuts short the time of vanished hosts that could make their division whole.
//! 4. However a division came into use, it gets a date once it has been whole for a trial's time.
//!    Until then one that etcd has lost outranks it, and afterwards none does.

use std::time::{Duration, Instant, UNIX_EPOCH};

use oncue_etcd::api::{Client, Compare, KeyValue, Keys, Status, Step, Txn};
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::follow::{host, shards};
use super::heard::Heard;
use super::{LEASE_TIME, listing_delay};
use crate::table::{Listing, best_count, whole_counts};
use crate::{SHARDS_MAX, Shards};

pub(super) const KEY: &str = "shards";

/// This one is made beside it, and lasts for [`RETURN_TIME`]. New callers wait until it has gone.
pub(super) const NEW_KEY: &str = "new";
/// Hosts that can reach an emptied etcd are back by then.
pub(super) const RETURN_TIME: Duration = Duration::from_secs(5);
/// This one has the number of a division that was put back, while its hosts have time to return.
const LOST_KEY: &str = "lost";
/// A count of changes from here on is a date.
const DATE_MIN: u32 = 1_000_000_000;
/// An answer outlives its host too, so the roll is called again if one may be older than this.
const ANSWER_TIME: Duration = Duration::from_secs(1);

pub(super) fn is_named(pair: &KeyValue, name: &str) -> bool {
    str::from_utf8(&pair.key).is_ok_and(|key| key.rsplit('/').next() == Some(name))
}

/// The key's value, in TOML.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Record {
    #[serde(flatten)]
    agreed: Agreed,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_roll_call: bool,
    /// When its trial began, as a Unix time. An earlier release leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    trial_ms: Option<u64>,
}

fn record(pair: &KeyValue) -> Option<Record> {
    let record = is_named(pair, KEY).then(|| toml::from_slice(&pair.value).ok())?;
    record.filter(|it: &Record| (1..=SHARDS_MAX).contains(&it.agreed.count))
}

/// The revision of the roll call that `pair` makes, if any.
pub(super) fn roll_call(pair: &KeyValue) -> Option<i64> {
    record(pair)?.is_roll_call.then_some(pair.mod_revision)
}

/// The hosts whose keys were written after that revision.
fn listed_after(pairs: &[KeyValue], revision: i64) -> Listing {
    let later = pairs.iter().filter(|it| it.mod_revision > revision);
    later.filter_map(|it| Some((host(it)?, shards(it)?))).collect()
}

/// The number of shards that was put back, while its hosts have time to return.
fn lost(pairs: &[KeyValue]) -> Option<usize> {
    let pair = pairs.iter().find(|it| is_named(it, LOST_KEY))?;
    str::from_utf8(&pair.value).ok()?.parse().ok()
}

/// Whether a whole division is waiting to replace `own`, but may be held back by [`LOST_KEY`].
pub(super) async fn is_change_held(
    client: &Client,
    (folder, own): (&str, usize),
    was_held: bool,
) -> Result<bool, Status> {
    let found = client.get(Keys::one(format!("{folder}/{LOST_KEY}"))).await?;
    let is_lost = lost(&found.pairs) == Some(own);
    // A fleet that waits must not list all the keys at every look.
    if was_held || !is_lost {
        return Ok(is_lost);
    }
    let pairs = client.get(Keys::under(folder)).await?.pairs;
    let is_in_use = pairs.iter().find_map(agreed).is_some_and(|it| it.count == own);
    Ok(is_in_use && whole_counts(&listed_after(&pairs, 0)).iter().any(|&it| it != own))
}

/// A division that has passed its trial must count more changes than one that etcd has lost, and
/// nobody knows how many that had. So it goes on from the date. A wrong clock can let a host that
/// returns too late take all callers back to the older one, even if that has a gap.
fn changes_after_trial() -> u32 {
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
    fn contradicts(self, found: Option<Self>) -> bool {
        found.is_none_or(|found| found != self && found.changes <= self.changes)
    }
}

/// What `pair` says, if that is the key.
pub(super) fn agreed(pair: &KeyValue) -> Option<Agreed> {
    Some(record(pair)?.agreed)
}

/// What the hosts have told a caller to use.
#[derive(Default)]
pub(super) struct Told {
    pub(super) agreed: Option<Agreed>,
    /// Since when etcd has contradicted that.
    doubted_since: Option<Instant>,
    /// Since when it has named another division that is whole, but on trial.
    on_trial_since: Option<Instant>,
}

impl Told {
    /// If etcd has lost a change, the hosts that know of it get time to put it back. They may be
    /// unable to reach it, so even then the caller leaves them only for a whole division.
    pub(super) fn hear(&mut self, now: Instant, (listing, found): (&Listing, Option<Agreed>)) {
        if let Some(known) = self.agreed.filter(|known| known.contradicts(found)) {
            let whole = whole_counts(listing);
            let is_usable = match found {
                Some(Agreed { count, .. }) => count == known.count || whole.contains(&count),
                None => !whole.is_empty() && !whole.contains(&known.count),
            };
            let mut has_lasted = now >= *self.doubted_since.get_or_insert(now) + LEASE_TIME;
            // Its hosts say when a trial is over, unless they are of a release that has none.
            let passed = if known.changes < DATE_MIN { 1 } else { DATE_MIN };
            let is_on_trial =
                found.is_some_and(|it| it.changes < passed && it.count != known.count);
            self.on_trial_since =
                (is_on_trial && is_usable).then(|| self.on_trial_since.unwrap_or(now));
            has_lasted &= self.on_trial_since.is_none_or(|since| now >= since + 2 * LEASE_TIME);
            if !(has_lasted && is_usable) {
                return;
            }
        }
        *self = Self { agreed: found, ..Self::default() };
    }
}

/// Why a host looks at the key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    /// Its own key is in place.
    Routine,
    /// It has found its own key gone. Those of others may be, too.
    Returning,
    /// It has just come. `replaced` is the number of shards that its address had before.
    Change { replaced: Option<usize> },
    /// It has withdrawn.
    Leaving,
}

/// One host's part in keeping the key.
#[derive(Clone, Default)]
pub(super) struct Division {
    /// What the key last said, to put back if etcd loses it or goes back in time.
    agreed: Option<Agreed>,
    /// When that division's trial began, as this host first heard.
    trial_ms: Option<u64>,
    /// That division is on trial, and this host has never seen it whole.
    is_unfinished: bool,
    /// Since when that division has had a gap while another was whole.
    behind_since: Option<Instant>,
    /// When this host last saw a sign that the gap was left on purpose. Keys that show it may be
    /// overwritten before another division is whole.
    given_up_at: Option<Instant>,
    /// The hosts that this one has seen while it was waiting to be used.
    heard: Heard,
    /// The division that it last saw in use with no [`LOST_KEY`], and whose hosts it thus knows.
    watched: Option<usize>,
    /// Hosts that have vanished, and still have time, may close the gap.
    may_be_whole: bool,
    /// When to look whether the hosts in use have died, if this one is waiting to be used, or
    /// whether an unfinished division has become whole.
    look_at: Option<Instant>,
    /// Since when this host's division has been whole, while it has no date.
    whole_since: Option<Instant>,
    /// The revision of the roll call that was open at the last look.
    pub(super) roll_call: Option<i64>,
    /// The last look that found no answer to that roll call. All are thus younger.
    answered_after: Option<Instant>,
    looked_at: Option<Instant>,
    /// How often this host has made it again. Each doubles its time, so that a slow one ends.
    repeats: u32,
    clock: Clock,
}

impl Division {
    pub(super) fn note_contact(&mut self, now: Instant) {
        self.clock.tick(now);
    }

    pub(super) fn needs_look(&self, now: Instant) -> bool {
        self.look_at.is_some_and(|look_at| look_at <= now) || self.has_passed_trial()
    }

    /// The hosts of any other division have then had their time to return.
    fn has_passed_trial(&self) -> bool {
        self.whole_since.is_some_and(|since| self.clock.time >= Some(since + LEASE_TIME))
    }

    /// The roll call that a host with this number of shards should answer.
    pub(super) fn to_answer(&self, count: usize) -> Option<i64> {
        self.roll_call.filter(|_| self.is_other_than(count) && !self.may_be_whole)
    }

    pub(super) fn is_other_than(&self, count: usize) -> bool {
        self.agreed.is_some_and(|it| it.count != count)
    }

    /// The fewest changes that a caller must have heard of to be right in using this number of
    /// shards. Callers hear of a change before hosts do, so one that knows more is believed.
    pub(super) fn changes_needed(&self, count: usize) -> u32 {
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
        // Only the hosts that are waiting for others list all the keys as a routine.
        if occasion == Occasion::Routine
            && !self.is_other_than(own)
            && !self.is_unfinished
            && !self.has_passed_trial()
        {
            let found = client.get(Keys::one(&key)).await?.pairs.iter().find_map(agreed);
            if found == self.agreed && found.is_some_and(|it| it.count == own) {
                (self.behind_since, self.look_at, self.roll_call) = (None, None, None);
                return Ok(());
            }
        }
        loop {
            let pairs = client.get(Keys::under(folder)).await?.pairs;
            let next = self.plan(Instant::now(), &pairs, own, occasion);
            let is_waiting = self.is_other_than(own) || self.is_unfinished;
            self.look_at = is_waiting.then(|| Instant::now() + listing_delay(pairs.len()));
            let Some(mut next) = next else { return Ok(()) };
            if self.agreed.is_none() {
                next.trial_ms = Some(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
            }
            let revision =
                pairs.iter().find(|it| is_named(it, KEY)).map_or(0, |it| it.mod_revision);
            let unchanged = Compare::written_at(&key, revision);
            let value = toml::to_string(&next).expect("it is plain numbers");
            let mut writes = vec![Step::put(&key, value, None)];
            // Most services are stateless for life, and their first callers need not wait.
            if self.agreed.is_none() && next.agreed.count > 1 {
                let lease = client.grant_lease(None, RETURN_TIME).await?;
                writes.push(Step::put(&format!("{folder}/{NEW_KEY}"), "", Some(lease)));
            } else if self.agreed.is_some_and(|it| it.contradicts(pairs.iter().find_map(agreed))) {
                let lease = client.grant_lease(None, LEASE_TIME).await?;
                let count = next.agreed.count.to_string();
                writes.push(Step::put(&format!("{folder}/{LOST_KEY}"), count, Some(lease)));
            }
            if client.txn(Txn::new([unchanged], writes)).await?.has_succeeded {
                self.is_unfinished |= self.agreed.is_none();
                (self.agreed, self.trial_ms) = (Some(next.agreed), next.trial_ms);
                (self.behind_since, self.given_up_at) = (None, None);
            }
        }
    }

    fn note_roll_call(&mut self, now: Instant, pairs: &[KeyValue]) {
        let roll_call = pairs.iter().find_map(roll_call);
        let written = listed_after(pairs, roll_call.unwrap_or(i64::MAX));
        if written.values().all(|it| it.served.is_empty()) {
            self.answered_after = Some(now);
        } else if roll_call != self.roll_call {
            self.answered_after = self.looked_at;
        }
        if roll_call.is_none() {
            self.repeats = 0;
        }
        (self.roll_call, self.looked_at) = (roll_call, Some(now));
    }

    /// Only a waiting host looks often enough to know who has vanished, and when.
    fn note_hosts(&mut self, now: Instant, pairs: &[KeyValue], listing: &Listing, own: usize) {
        if !self.is_other_than(own) {
            self.heard = Heard::default();
        }
        self.heard.replace(now, listing.clone());
        let count = pairs.iter().find_map(agreed).map(|it| it.count);
        if count.is_some() && count != lost(pairs) {
            self.watched = count;
        }
        let whole = whole_counts(&self.heard.listing(now));
        self.may_be_whole = count != self.watched || count.is_some_and(|it| whole.contains(&it));
    }

    /// What to write, if anything.
    fn plan(
        &mut self,
        real_now: Instant,
        pairs: &[KeyValue],
        own: usize,
        mut occasion: Occasion,
    ) -> Option<Record> {
        let (listing, found) = (listed_after(pairs, 0), pairs.iter().find_map(agreed));
        let (now, is_leaving) = (self.clock.tick(real_now), occasion == Occasion::Leaving);
        self.note_roll_call(real_now, pairs);
        self.note_hosts(now, pairs, &listing, own);
        if self.roll_call.is_some() {
            // Whoever made it has found the old division given up, or its time over.
            occasion = Occasion::Change { replaced: found.map(|it| it.count) };
        }
        let trial_ms = pairs.iter().find_map(record).and_then(|it| it.trial_ms);
        let are_rival_trials = found
            .zip(self.agreed)
            .is_some_and(|(it, known)| it != known && it.changes == 0 && known.changes == 0);
        // No newcomer has made an earlier key, so etcd is restored. One without a date may be
        // either, so it takes nobody from a whole division to part of one.
        let is_whole = found.is_some_and(|it| whole_counts(&listing).contains(&it.count));
        let has_claim = trial_ms.is_some() || is_whole || self.is_unfinished;
        if are_rival_trials && trial_ms < self.trial_ms && has_claim {
            self.agreed = None;
        }
        let known = self.agreed;
        let next = self.next(now, (&listing, found), own, occasion);
        if self.agreed != known {
            self.trial_ms = trial_ms;
        }
        let trusted = found.filter(|_| found == self.agreed);
        let needs_date = trusted.is_some_and(|it| it.count == own && it.changes < DATE_MIN);
        self.whole_since = (needs_date && !is_leaving && whole_counts(&listing).contains(&own))
            .then(|| self.whole_since.unwrap_or(now));
        let agreed = match (next, trusted, self.roll_call) {
            (Some(_), Some(agreed), None) => return Some(self.record_of(agreed, true)),
            (Some(next), Some(agreed), Some(_)) => {
                // A key that is put back passes for an answer, so only a waiting host judges.
                let revision = self.to_answer(own)?;
                let count = *whole_counts(&listed_after(pairs, revision)).last()?;
                let time = ANSWER_TIME * 2_u32.saturating_pow(self.repeats);
                if self.answered_after.is_none_or(|after| real_now - after > time) {
                    self.repeats += 1;
                    return Some(self.record_of(agreed, true));
                }
                Agreed { count, ..next }
            }
            // The gap has closed, and an old answer must not count at the next.
            (None, Some(agreed), Some(_)) if self.behind_since.is_none() => agreed,
            _ if self.has_passed_trial() => Agreed { count: own, changes: changes_after_trial() },
            _ => next?,
        };
        let is_known = self.agreed.is_some_and(|it| it.count == agreed.count);
        (is_known || !is_leaving).then(|| self.record_of(agreed, false))
    }

    fn record_of(&self, agreed: Agreed, is_roll_call: bool) -> Record {
        Record { agreed, is_roll_call, trial_ms: self.trial_ms.filter(|_| agreed.changes == 0) }
    }

    /// What the key should say instead, if every host that is listed lives.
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
        // This host may be the newcomer, and etcd restored. It counts no change, so that a host
        // which knows better can still overrule the key.
        let gives_way = self.is_unfinished && whole.contains(&count);
        // etcd lost the key, and a host that had never seen it made another. Callers may have heard
        // either, so it takes a change to bring them together. One on trial has no claim.
        if let Some(known) = self.agreed.filter(|known| known.contradicts(found) && !gives_way) {
            let has_claim = found.is_some_and(|it| it.changes > 0) && whole.contains(&count);
            let count = if has_claim { count } else { known.count };
            return Some(Agreed { count, changes });
        }
        self.is_unfinished = (self.is_unfinished || self.agreed != found)
            && found.is_some_and(|it| it.changes == 0)
            && !whole.contains(&count);
        let is_withdrawn = |shards: &Shards| shards.count == count && shards.served.is_empty();
        let is_given_up = match occasion {
            Occasion::Change { replaced } if replaced == Some(count) => true,
            Occasion::Change { .. } | Occasion::Leaving => listing.values().any(is_withdrawn),
            Occasion::Routine | Occasion::Returning => false,
        };
        let earlier = self.given_up_at.filter(|&at| self.agreed == found && now < at + LEASE_TIME);
        self.given_up_at =
            is_given_up.then_some(now).or(earlier).filter(|_| !whole.contains(&count));
        self.agreed = found;
        let better = whole.last().copied().filter(|_| !whole.contains(&count));
        self.behind_since = better.and(self.behind_since.or(Some(now)));
        // A key that has vanished may only have lost its lease, so its host gets time to return.
        let has_lasted = now >= self.behind_since? + LEASE_TIME;
        let is_given_up = self.given_up_at.is_some() && !self.may_be_whole;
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
            [(2, 1), (4, 2)].map(|(count, changes)| Some(Agreed { count, changes }));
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
        assert_eq!([next(1), next(4)], [agreed(2, 1); 2]);
    }

    #[test]
    fn a_running_caller_waits_out_the_trial_of_a_whole_division() {
        let (start, known) = (Instant::now(), agreed(2, 9));
        let mut told = Told { agreed: known, ..Told::default() };
        let mut hear = |leases: u32, listed: &[_], found| {
            told.hear(start + leases * LEASE_TIME, (&hosts(listed), found));
            told.agreed
        };
        assert_eq!(hear(0, &[(2, 2)], None), known);
        let heard = [5, 6, 7].map(|leases| hear(leases, &[(4, 4)], agreed(4, 0)));
        assert_eq!(heard, [known, known, agreed(4, 0)]);
    }

    /// The keys of a service. A host is its number of shards, those that it serves, and a revision.
    fn keys(record: Option<Record>, revision: i64, hosts: &[Host]) -> Vec<KeyValue> {
        let pair = |name: &str, value: String, mod_revision| KeyValue {
            key: format!("a/{name}").into(),
            value: value.into(),
            mod_revision,
            ..KeyValue::default()
        };
        let hosts = hosts.iter().enumerate().map(|(port, (count, served, revision))| {
            let value = toml::to_string(&Shards::of(*count, served.clone())).unwrap();
            pair(&format!("10.0.0.1:{port}"), value, *revision)
        });
        hosts.chain(record.map(|it| pair(KEY, toml::to_string(&it).unwrap(), revision))).collect()
    }

    type Host = (usize, std::ops::Range<usize>, i64);

    fn settled(count: usize, changes: u32) -> Option<Record> {
        Some(Record { agreed: Agreed { count, changes }, is_roll_call: false, trial_ms: None })
    }

    #[test]
    fn a_trial_that_was_never_whole_overrules_no_restored_division() {
        let after_restore = |served: usize| {
            let (mut host, now) = (Division::default(), Instant::now());
            for served in [served, 1] {
                host.plan(now, &keys(settled(4, 0), 1, &[(4, 0..served, 2)]), 4, Occasion::Routine);
            }
            let restored = keys(settled(2, 0), 1, &[(2, 0..2, 2)]);
            (host.plan(now, &restored, 4, Occasion::Returning), host.agreed)
        };
        assert_eq!(after_restore(1), (None, agreed(2, 0)));
        assert_eq!(after_restore(4).0, settled(4, 1));
    }

    /// What a host writes, and which number it uses, if it remembers a trial of 4 shards and finds
    /// one of 2. Each is its date, and how many of its shards were served.
    fn meet(known: (u64, usize), found: (Option<u64>, usize)) -> (Option<Record>, Option<Agreed>) {
        let trial = |count, trial_ms| settled(count, 0).map(|it| Record { trial_ms, ..it });
        let (mut host, now, own) = (Division::default(), Instant::now(), trial(4, Some(known.0)));
        host.plan(now, &keys(own, 1, &[(4, 0..known.1, 2)]), 4, Occasion::Routine);
        assert_eq!(host.plan(now, &[], 4, Occasion::Returning), own, "it puts its date back");
        let pairs = keys(trial(2, found.0), 1, &[(2, 0..found.1, 2), (4, 0..1, 3)]);
        (host.plan(now, &pairs, 4, Occasion::Returning), host.agreed)
    }

    #[test]
    fn a_trial_without_a_date_takes_nobody_from_a_whole_division_to_part_of_one() {
        assert_eq!(meet((5, 4), (None, 1)).0, settled(4, 1));
        for (known, found) in [(1, 1), (4, 2)] {
            assert_eq!(meet((5, known), (None, found)), (None, agreed(2, 0)));
        }
    }

    /// The test above demands the opposite of the same keys, for an etcd that was restored.
    #[test]
    #[ignore = "known bug: an-undated-division-beats-a-trial"]
    fn a_whole_newcomer_of_an_earlier_release_overrules_no_whole_trial() {
        assert_eq!(meet((5, 4), (None, 2)).0, settled(4, 1));
    }

    #[test]
    fn of_two_trials_the_earlier_stands() {
        for (known, found) in [(1, 1), (4, 1), (4, 2)] {
            assert_eq!(meet((5, known), (Some(4), found)), (None, agreed(2, 0)));
            assert_eq!(meet((5, known), (Some(6), found)).0, settled(4, 1));
        }
    }

    #[test]
    #[ignore = "known bug: a-wrong-clock-revives-an-old-division"]
    fn a_trial_whose_clock_was_behind_overrules_no_restored_one() {
        assert_eq!(meet((3, 4), (Some(4), 2)).0, None);
    }

    #[test]
    fn an_outage_of_etcd_does_not_use_up_the_old_hosts_time_to_return() {
        let start = Instant::now();
        // etcd answers once, and then every second from the hundredth.
        let seconds_until = |has_moved: &mut dyn FnMut(Instant) -> bool| {
            (0..1).chain(100..200).find(|&it| has_moved(start + Duration::from_secs(it)))
        };
        for record in [settled(4, 0), settled(2, 9)] {
            let (mut host, pairs) = (Division::default(), keys(record, 1, &[(4, 0..4, 2)]));
            let seconds = seconds_until(&mut |now| {
                host.note_contact(now);
                host.plan(now, &pairs, 4, Occasion::Routine).is_some()
            });
            assert_eq!(seconds, Some(118));
            // No renewal comes before a withdrawal's look.
            let mut host = Division::default();
            let seconds =
                seconds_until(&mut |now| host.plan(now, &pairs, 4, Occasion::Routine).is_some());
            assert_eq!(seconds, Some(118));
        }
        let mut told = Told { agreed: agreed(2, 9), ..Told::default() };
        let mut clock = Clock::default();
        let seconds = seconds_until(&mut |now| {
            told.hear(clock.tick(now), (&hosts(&[(4, 4)]), agreed(4, 0)));
            told.agreed == agreed(4, 0)
        });
        assert_eq!(seconds, Some(138));
    }

    fn calling(count: usize, changes: u32) -> Option<Record> {
        settled(count, changes).map(|it| Record { is_roll_call: true, ..it })
    }

    #[test]
    fn a_roll_call_that_was_just_seen_unanswered_is_not_made_again() {
        let (mut host, start) = (Division::default(), Instant::now());
        let mut plan = |seconds, record, revision, answered| {
            let pairs = keys(record, revision, &[(4, 0..0, 5), (2, 0..2, answered)]);
            host.plan(start + Duration::from_secs(seconds), &pairs, 2, Occasion::Routine)
        };
        assert_eq!(plan(0, settled(4, 9), 1, 2), None);
        assert_eq!(plan(2, calling(4, 9), 4, 2), None);
        assert_eq!(plan(2, calling(4, 9), 4, 6), settled(2, 10));
    }

    /// A host of 4 shards looks once a second. This is when it first writes, and what.
    fn first_write(
        host: &mut Division,
        start: Instant,
        pairs: &[KeyValue],
    ) -> Option<(u64, Record)> {
        (0..100).find_map(|it| {
            Some((it, host.plan(start + Duration::from_secs(it), pairs, 4, Occasion::Routine)?))
        })
    }

    #[test]
    fn a_spare_that_withdraws_takes_no_time_from_hosts_that_have_vanished() {
        let seconds_until_change = |other_serves| {
            let (mut host, start) = (Division::default(), Instant::now());
            let before = [(4, 0..4, 2), (2, 0..1, 2), (2, other_serves, 2)];
            host.plan(start, &keys(settled(2, 9), 1, &before), 4, Occasion::Routine);
            let after = keys(calling(2, 9), 4, &[(4, 0..4, 5), (2, 0..0, 3)]);
            first_write(&mut host, start, &after).unwrap().0
        };
        assert_eq!([0..2, 1..2].map(seconds_until_change), [20, 0]);
    }

    /// A live replica of 2 shards has lapsed just before the new host's first look.
    #[test]
    #[ignore = "known bug: a-spare-gives-up-its-division"]
    fn a_spare_that_withdraws_takes_no_time_from_a_host_that_no_new_one_has_seen() {
        let pairs = keys(calling(2, 9), 4, &[(4, 0..4, 5), (2, 0..0, 3)]);
        assert_eq!(first_write(&mut Division::default(), Instant::now(), &pairs).unwrap().0, 20);
    }

    #[test]
    #[ignore = "known bug: a-reshard-waits-after-a-loss"]
    fn hosts_that_start_after_a_loss_and_a_drain_get_callers_at_once() {
        let mut pairs = keys(calling(2, 9), 4, &[(4, 0..4, 5), (2, 0..0, 3)]);
        let key = format!("a/{LOST_KEY}").into();
        pairs.push(KeyValue { key, value: "2".into(), ..KeyValue::default() });
        let written = first_write(&mut Division::default(), Instant::now(), &pairs);
        assert_eq!(written.map(|it| it.0), Some(0));
    }

    #[test]
    fn a_host_that_withdraws_neither_begins_nor_ends_a_trial() {
        let (mut host, start) = (Division::default(), Instant::now());
        assert_eq!(host.plan(start, &[], 4, Occasion::Leaving), None);
        let pairs = keys(settled(4, 0), 1, &[(4, 0..4, 2)]);
        let (seconds, _) = first_write(&mut host, start, &pairs).unwrap();
        let end = start + Duration::from_secs(seconds);
        assert_eq!(host.plan(end, &pairs, 4, Occasion::Leaving), None);
    }

    #[test]
    fn a_division_that_replaced_one_on_trial_is_on_trial_until_it_gets_its_date() {
        let (start, pairs) = (Instant::now(), keys(settled(4, 1), 1, &[(4, 0..4, 2)]));
        let lost = agreed(2, changes_after_trial() - 60);
        let (seconds, dated) = first_write(&mut Division::default(), start, &pairs).unwrap();
        assert_eq!((seconds, dated.agreed.count), (20, 4));
        assert!(!lost.unwrap().contradicts(Some(dated.agreed)));

        let mut told = Told { agreed: lost, ..Told::default() };
        told.hear(start, (&hosts(&[]), None));
        told.hear(start + LEASE_TIME, (&hosts(&[(4, 4)]), agreed(4, 1)));
        assert_eq!(told.agreed, lost);
    }

    #[test]
    fn a_division_stays_given_up_when_new_hosts_take_its_addresses() {
        let (mut host, start) = (Division::default(), Instant::now());
        let pairs = |served| keys(settled(2, 9), 1, &[(4, 0..served, 2)]);
        host.plan(start, &pairs(1), 4, Occasion::Change { replaced: Some(2) });
        assert_eq!(first_write(&mut host, start, &pairs(4)), Some(0).zip(calling(2, 9)));
    }

    #[test]
    fn a_roll_call_that_may_be_old_is_made_again() {
        let (mut host, start) = (Division::default(), Instant::now());
        let mut plan = |seconds, record, revision, [other, own]: [i64; 2]| {
            let pairs = keys(record, revision, &[(2, 0..1, other), (2, 1..2, own)]);
            host.plan(start + Duration::from_secs(seconds), &pairs, 2, Occasion::Routine)
        };
        assert_eq!(plan(0, settled(4, 9), 1, [2, 3]), None);
        assert_eq!(plan(3, calling(4, 9), 4, [5, 3]), None);
        assert_eq!(plan(3, calling(4, 9), 4, [5, 6]), calling(4, 9));
        assert_eq!(plan(3, calling(4, 9), 7, [5, 8]), None);
        // Hosts that always take this long get their callers in the end.
        assert_eq!(plan(6, calling(4, 9), 7, [9, 8]), calling(4, 9));
        assert_eq!(plan(9, calling(4, 9), 10, [11, 12]), settled(2, 10));
    }

    #[test]
    #[ignore = "known bug: a-wrong-clock-revives-an-old-division"]
    fn a_late_host_whose_clock_was_ahead_takes_nobody_to_part_of_a_division() {
        let (today, day) = (changes_after_trial(), 86_400);
        let mut late = Division { agreed: agreed(2, today + day), ..Division::default() };
        let pairs = keys(settled(4, today), 1, &[(4, 0..4, 2), (2, 1..2, 3)]);
        let written = late.plan(Instant::now(), &pairs, 2, Occasion::Returning);
        assert!(written.is_none_or(|it| it.agreed.count == 4), "{written:?}");
    }
}
