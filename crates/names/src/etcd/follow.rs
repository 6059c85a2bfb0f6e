//! Keeping up with a service's keys.

use std::time::Instant;

use oncue_etcd::api::{Event, KeyValue, Keys};

use super::Registry;
use super::clock::Clock;
use super::heard::Heard;
use super::keys::{HostValue, Stored, host, is_record};
use super::record::{Record, Setting};
use super::watcher::{Listener, Subscription};
use crate::Error;
use crate::hosts::{Feed, Outlook};
use crate::table::Listing;

impl Registry {
    /// Lists the keys before it returns, and then watches them for as long as `feed` is wanted.
    pub(crate) fn follow(&self, service: &str, feed: Feed) -> Result<(), Error> {
        let (clock, heard, found, known) = Default::default();
        let follower = Follower { feed, clock, heard, found, known, published: None };
        let mut subscription = Subscription::new(Keys::under(&self.folder(service)), follower);
        subscription.list(&self.watcher.etcd);
        self.watcher.add(subscription)
    }
}

struct Follower {
    feed: Feed,
    clock: Clock,
    heard: Heard,
    /// What etcd has now.
    found: Record,
    /// The highest setting that has been in use.
    known: Setting,
    /// What the feed made of the keys, unless they have changed since.
    published: Option<Result<(), String>>,
}

impl Follower {
    fn take(&mut self, Event { is_deletion, pair }: &Event) -> Option<()> {
        if is_record(pair) {
            self.find(Record::decode(&pair.value));
        } else if *is_deletion {
            self.heard.lapse(self.clock.tick(Instant::now()), host(pair)?);
        } else {
            self.heard.announce(host(pair)?, HostValue::of(pair)?.shards);
        }
        Some(())
    }

    fn find(&mut self, record: Record) {
        (self.found, self.known) = (record, self.known.max(record.in_use));
    }

    fn publish(&mut self, listing: Listing) -> Result<(), String> {
        let (count, rank) = (self.known.count(), self.known.rank());
        let serving = || listing.values().filter(|it| !it.served.is_empty()).map(|it| it.count);
        let other = serving().find(|&it| it != count);
        let outlook = match (self.found.next, other) {
            (Some(next), _) if next > self.known => Outlook::Changing,
            (_, Some(_)) => Outlook::MayChange,
            _ => Outlook::Steady,
        };
        let is_waiting = self.known == Setting::default() && serving().all(|it| it != count);
        if let Some(other) = other.filter(|_| is_waiting) {
            return Err(format!(
                "its hosts have {other} shards, but etcd has no shard count for it; run `oncue \
                 names set-shard-count`"
            ));
        }
        self.feed.update(listing, Some((count, rank)), outlook)?;
        let generations = [self.found.in_use, self.known].map(Setting::generation);
        match generations {
            [found, known] if (1..known).contains(&found) && self.found.in_use.count() != count => {
                Err(format!(
                    "etcd has gone back from generation {known} of its shard count to {found}; if \
                     that lasts, run `oncue names set-shard-count` with a higher one"
                ))
            }
            _ => Ok(()),
        }
    }
}

impl Listener for Follower {
    fn is_wanted(&self) -> bool {
        self.feed.is_wanted()
    }

    fn replace(&mut self, pairs: &[KeyValue]) {
        let hosts = pairs.iter().filter_map(|it| Some((host(it)?, HostValue::of(it)?.shards)));
        self.heard.replace(self.clock.tick(Instant::now()), hosts.collect());
        self.find(Stored::among(pairs).record());
        self.published = None;
    }

    fn change(&mut self, event: &Event) {
        self.take(event);
        self.published = None;
    }

    fn conclude(&mut self, result: Result<(), &oncue_etcd::Error>) {
        if let Err(error) = result {
            self.clock.stop();
            return self.feed.report(Err(format!("cannot use etcd: {error}")));
        }
        let now = self.clock.tick(Instant::now());
        // What etcd no longer has is given up only as time passes.
        let result = self.published.take().filter(|_| !self.heard.has_any_lapsed());
        let result = result.unwrap_or_else(|| {
            let listing = self.heard.listing(now);
            self.publish(listing)
        });
        self.feed.report(self.published.insert(result).clone());
    }
}
