//! Hosts that somebody has listed: in a file, in DNS, or in a file of DNS names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use oncue_etcd::EtcdEntry;
use serde::Deserialize;

use crate::hosts::{Feed, Outlook};
use crate::resolver::Resolver;
use crate::table::Listing;
use crate::{Error, Shards};

/// At most. It varies, so that a fleet does not ask DNS all at once.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How long a look waits for DNS before it goes on with what is known.
const DNS_WAIT: Duration = Duration::from_millis(400);
/// Nothing is known before the first, so that waits longer.
const FIRST_DNS_WAIT: Duration = Duration::from_secs(3);
const PLACEHOLDER: &str = "{service}";

/// A file of names. Its other keys are ignored, so that a shard map is one too.
#[derive(Deserialize)]
pub(crate) struct File {
    pub(crate) etcd: Option<EtcdEntry>,
    pub(crate) services: Option<BTreeMap<String, Entry>>,
}

/// One service of a file. Each host is an address or a DNS name, with a port.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Entry {
    Hosts(Vec<String>),
    Shards(Vec<Vec<String>>),
}

impl File {
    pub(crate) fn read(path: &Path) -> Result<Self, String> {
        let explain = |error: &dyn std::fmt::Display| {
            format!("cannot use {}: {error}; see docs/names.md", path.display())
        };
        let text = std::fs::File::open(path).and_then(oncue_files::read_text);
        let text = text.map_err(|error| explain(&error))?;
        toml::from_str(&text).map_err(|error| explain(&oncue_files::explain_toml(&text, error)))
    }
}

#[derive(Clone)]
pub(crate) enum List {
    File(PathBuf),
    /// A name and a port, in which [`PLACEHOLDER`] stands for the service.
    Dns(String),
}

impl List {
    pub(crate) fn advice(&self, service: &str) -> String {
        match self {
            Self::File(path) => format!("list one in {}", path.display()),
            Self::Dns(name) => format!("put one in DNS, at {}", name.replace(PLACEHOLDER, service)),
        }
    }

    /// The names of each shard's hosts.
    fn read(&self, service: &str) -> Result<Vec<Vec<String>>, String> {
        let path = match self {
            Self::Dns(name) => return Ok(vec![vec![name.replace(PLACEHOLDER, service)]]),
            Self::File(path) => path,
        };
        match File::read(path)?.services.unwrap_or_default().remove(service) {
            Some(Entry::Hosts(hosts)) => Ok(vec![hosts]),
            Some(Entry::Shards(shards)) => Ok(shards),
            None => Err(format!("add [services.{service:?}] to {}", path.display())),
        }
    }

    /// Looks once before it returns, and then on a thread for as long as `feed` is wanted.
    pub(crate) fn follow(&self, service: &str, feed: Feed) -> Result<(), Error> {
        let (list, service, shards) = (self.clone(), service.into(), Vec::new());
        let mut follower = Follower { list, service, feed, shards, resolver: Resolver::new() };
        follower.look(FIRST_DNS_WAIT);
        crate::spawn("oncue-names", move || {
            let mut looked_at = Instant::now();
            while follower.feed.is_wanted() {
                let gap = LOOK_EVERY.mul_f64(rand::random_range(0.6..1.0));
                std::thread::sleep(gap.saturating_sub(looked_at.elapsed()));
                looked_at = Instant::now();
                follower.look(DNS_WAIT);
            }
        })
    }
}

struct Follower {
    list: List,
    service: String,
    feed: Feed,
    /// The names of each shard's hosts, when those could last be read.
    shards: Vec<Vec<String>>,
    resolver: Resolver,
}

impl Follower {
    /// Whatever fails is left as it was last known, and holds up nothing else.
    fn look(&mut self, dns_wait: Duration) {
        let read = self.read();
        let names = self.shards.iter().flatten().collect();
        let resolved = self.resolver.look(names, Instant::now() + dns_wait);
        let updated = self.feed.update(self.listing(), None, Outlook::Steady);
        self.feed.report(read.and(resolved).and(updated));
    }

    fn read(&mut self) -> Result<(), String> {
        let shards = self.list.read(&self.service)?;
        Shards::of(shards.len(), []).check().map_err(|error| error.to_string())?;
        self.shards = shards;
        Ok(())
    }

    fn listing(&self) -> Listing {
        let (mut listing, none) = (Listing::new(), || Shards::of(self.shards.len(), []));
        for (shard, names) in self.shards.iter().enumerate() {
            for host in names.iter().flat_map(|name| self.resolver.addresses(name)) {
                listing.entry(host).or_insert_with(none).served.insert(shard);
            }
        }
        listing
    }
}
