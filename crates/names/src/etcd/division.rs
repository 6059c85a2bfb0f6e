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

use super::clock::Clock;
use super::heard::Heard;
use super::record::{
    Agreed, DATE_MIN, KEY, LOST_KEY, NEW_KEY, RETURN_TIME, Record, agreed, changes_after_trial,
    is_named, listed_after, lost, record, roll_call,
};
use super::{LEASE_TIME, listing_delay};
use crate::Shards;
use crate::table::{Listing, best_count, whole_counts};

/// An answer outlives its host too, so the roll is called again if one may be older than this.
const ANSWER_TIME: Duration = Duration::from_secs(1);

/// Whether a whole division is waiting to replace `own`, but may be held back by [`LOST_KEY`].
pub(super) async fn is_change_held(
    client: &Client,
    (folder, own): (&str, usize),
    known: Option<Agreed>,
    was_held: bool,
) -> Result<bool, Status> {
    let found = client.get(Keys::one(format!("{folder}/{LOST_KEY}"))).await?;
    let is_lost = lost(&found.pairs) == Some(own);
    // A fleet that waits must not list all the keys at every look.
    if was_held == is_lost {
        return Ok(is_lost);
    }
    let pairs = client.get(Keys::under(folder)).await?.pairs;
    let found = pairs.iter().find_map(agreed);
    if was_held {
        // If etcd has lost the division again, the key comes back with that.
        let is_lost_again = known.is_some_and(|it| it.count == own && it.contradicts(found));
        return Ok(is_lost_again || lost(&pairs) == Some(own));
    }
    let is_in_use = found.is_some_and(|it| it.count == own);
    Ok(is_in_use && whole_counts(&listed_after(&pairs, 0)).iter().any(|&it| it != own))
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
    pub(super) agreed: Option<Agreed>,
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
mod tests;
