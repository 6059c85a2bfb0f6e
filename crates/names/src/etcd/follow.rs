//! Keeping up with a service's keys.

use std::net::SocketAddr;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use oncue_etcd::api::{Event, KeyValue, Keys};

use super::Registry;
use super::clock::Clock;
use super::heard::Heard;
use super::record::{self, Agreed, KEY, NEW_KEY, RETURN_TIME, is_named};
use super::told::Told;
use super::watcher::{Listener, Subscription};
use crate::hosts::Feed;
use crate::{Error, Shards};

/// In case etcd fails while the key that new callers wait for is there.
const WAIT_MAX: Duration = RETURN_TIME.saturating_mul(2);

impl Registry {
    /// Lists the keys before it returns, and then watches them for as long as `feed` is wanted.
    pub(crate) fn follow(&self, service: &str, feed: Feed) -> Result<(), Error> {
        let (clock, heard, told) = Default::default();
        let (waiter, wait) = mpsc::sync_channel(0);
        let follower = Follower {
            feed,
            clock,
            heard,
            told,
            found: None,
            published: None,
            is_new: false,
            first_listed_at: None,
            waiter: Some(waiter),
        };
        let mut subscription = Subscription::new(Keys::under(&self.folder(service)), follower);
        subscription.list(&self.watcher.etcd);
        self.watcher.add(subscription)?;
        let _ = wait.recv_timeout(WAIT_MAX);
        Ok(())
    }
}

struct Follower {
    feed: Feed,
    clock: Clock,
    heard: Heard,
    told: Told,
    /// The division that etcd has now.
    found: Option<Agreed>,
    /// What the feed made of the keys, unless they have changed since.
    published: Option<Result<(), String>>,
    /// Whether etcd has the [`NEW_KEY`].
    is_new: bool,
    first_listed_at: Option<Instant>,
    /// [`Registry::follow`] returns when this is dropped.
    waiter: Option<SyncSender<()>>,
}

impl Follower {
    /// Whether etcd may just have lost a division that other callers use, and this has not seen.
    fn must_wait(&self) -> bool {
        self.is_new
            && self.told.agreed.is_none()
            && self.found.is_some_and(|it| it.changes == 0)
            && self.first_listed_at.is_some_and(|at| at.elapsed() < WAIT_MAX)
    }

    fn take(&mut self, Event { is_deletion, pair }: &Event) -> Option<()> {
        if is_named(pair, KEY) {
            self.found = record::agreed(pair);
        } else if is_named(pair, NEW_KEY) {
            self.is_new = !is_deletion;
        } else if *is_deletion {
            self.heard.lapse(self.clock.tick(Instant::now()), host(pair)?);
        } else {
            self.heard.announce(host(pair)?, shards(pair)?);
        }
        Some(())
    }
}

impl Listener for Follower {
    fn is_wanted(&self) -> bool {
        self.feed.is_wanted()
    }

    fn replace(&mut self, pairs: &[KeyValue]) {
        let hosts = pairs.iter().filter_map(|it| Some((host(it)?, shards(it)?)));
        self.heard.replace(self.clock.tick(Instant::now()), hosts.collect());
        self.found = pairs.iter().find_map(record::agreed);
        self.is_new = pairs.iter().any(|it| is_named(it, NEW_KEY));
        self.first_listed_at.get_or_insert_with(Instant::now);
        self.published = None;
    }

    fn change(&mut self, event: &Event) {
        self.take(event);
        self.published = None;
    }

    fn conclude(&mut self, result: Result<(), &oncue_etcd::Error>) {
        if result.is_ok() && self.must_wait() {
            return;
        }
        self.waiter = None;
        if let Err(error) = result {
            self.clock.stop();
            return self.feed.report(Err(format!("cannot use etcd: {error}")));
        }
        let now = self.clock.tick(Instant::now());
        // What etcd no longer has is given up only as time passes.
        if self.heard.has_any_lapsed() || self.told.agreed != self.found {
            self.published = None;
        }
        let result = self.published.get_or_insert_with(|| {
            let listing = self.heard.listing(now);
            self.told.hear(now, (&listing, self.found));
            let agreed = self.told.agreed.map(|it| (it.count, it.changes));
            self.feed.update(listing, agreed)
        });
        self.feed.report(result.clone());
    }
}

pub(super) fn host(pair: &KeyValue) -> Option<SocketAddr> {
    str::from_utf8(&pair.key).ok()?.rsplit('/').next()?.parse().ok()
}

/// A value that no host wrote is passed over, so that one bad key cannot hide the others.
pub(super) fn shards(pair: &KeyValue) -> Option<Shards> {
    toml::from_slice(&pair.value).ok().filter(|shards: &Shards| shards.check().is_ok())
}
