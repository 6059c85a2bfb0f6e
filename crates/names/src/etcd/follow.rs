//! Keeping up with a service's keys.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use oncue_etcd::api::{Event, EventType, GetOptions, KeyValue, WatchOptions};

use super::Registry;
use super::division::{self, Told};
use super::heard::Heard;
use crate::hosts::Feed;
use crate::{Error, Shards};

/// On average. It varies, so that a fleet does not return to etcd all at once.
const RETRY_WAIT: Duration = Duration::from_secs(1);
/// A silent member must be noticed before a rollout has drained every host that is known.
const QUIET_TIME: Duration = Duration::from_secs(2);

impl Registry {
    /// Lists the keys before it returns, and then watches them for as long as `feed` is wanted.
    pub(crate) fn follow(&self, service: &str, feed: Feed) -> Result<(), Error> {
        let (registry, prefix) = (self.clone(), self.prefix(service));
        let mut follower =
            Follower { registry, prefix, feed, heard: Heard::default(), told: Told::default() };
        let mut revision = follower.list();
        crate::spawn("oncue-names", move || {
            while follower.feed.is_wanted() {
                if revision.is_none_or(|revision| follower.watch(revision).is_err()) {
                    std::thread::sleep(RETRY_WAIT.mul_f64(rand::random_range(0.5..1.5)));
                }
                // Listing anew after each watch also notices an etcd that has gone back in time.
                revision = follower.list();
            }
        })
    }
}

struct Follower {
    registry: Registry,
    prefix: String,
    feed: Feed,
    heard: Heard,
    told: Told,
}

impl Follower {
    /// Returns the revision that it saw, if etcd answered.
    fn list(&mut self) -> Option<i64> {
        let options = Some(GetOptions::new().with_prefix());
        let answer = (self.registry.0)
            .call(async |mut client| client.get(&*self.prefix, options.clone()).await)
            .map_err(|error| self.feed.report(Err(format!("cannot use etcd: {error}"))))
            .ok()?;
        let hosts = answer.kvs().iter().filter_map(|it| Some((host(it)?, shards(it)?)));
        self.heard.replace(Instant::now(), hosts.collect());
        self.told.hear(Instant::now(), answer.kvs().iter().find_map(division::agreed));
        self.publish();
        Some(answer.header().map_or(0, |header| header.revision()))
    }

    fn watch(&mut self, revision: i64) -> Result<(), oncue_etcd::Error> {
        let options = WatchOptions::new().with_prefix().with_start_revision(revision + 1);
        self.registry.clone().0.watch(&self.prefix.clone(), &options, Some(QUIET_TIME), |events| {
            for event in events {
                self.take(event);
            }
            self.publish();
            self.feed.is_wanted()
        })
    }

    fn take(&mut self, event: &Event) -> Option<()> {
        let pair = event.kv()?;
        match event.event_type() {
            _ if division::is_key(pair) => self.told.hear(Instant::now(), division::agreed(pair)),
            EventType::Put => self.heard.announce(host(pair)?, shards(pair)?),
            EventType::Delete => self.heard.lapse(Instant::now(), host(pair)?),
        }
        Some(())
    }

    fn publish(&mut self) {
        let agreed = self.told.agreed.map(|it| (it.count, it.changes));
        let result = self.feed.update(self.heard.listing(Instant::now()), agreed);
        self.feed.report(result);
    }
}

pub(super) fn host(pair: &KeyValue) -> Option<SocketAddr> {
    pair.key_str().ok()?.rsplit('/').next()?.parse().ok()
}

/// A value that no host wrote is passed over, so that one bad key cannot hide the others.
pub(super) fn shards(pair: &KeyValue) -> Option<Shards> {
    toml::from_slice(pair.value()).ok().filter(|shards: &Shards| shards.check().is_ok())
}
