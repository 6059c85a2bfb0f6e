//! Where names are kept.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use oncue::{Client, Serving};

use crate::etcd::{Lease, Registry};
use crate::hosts::Feed;
use crate::listed::{File, List};
use crate::{Error, Hosts, Shards};

/// Where services are looked up: etcd, a file or DNS. A program is the same for all three.
///
/// Open it once in a process. It and its clones share one connection to etcd, one lease and one
/// watch.
#[derive(Clone)]
pub struct Names(Source);

#[derive(Clone)]
enum Source {
    Etcd(Registry),
    Listed(List),
}

impl Names {
    /// Takes a file that has `[services]`, or one that has `[etcd]`, as a shard map in etcd does.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        let advice = match File::read(path).map_err(Error::Invalid)? {
            File { etcd: Some(entry), services: None } => {
                return Ok(Self(Source::Etcd(Registry::new(entry)?)));
            }
            File { etcd: None, services: Some(_) } => {
                return Ok(Self(Source::Listed(List::File(path.into()))));
            }
            File { etcd: None, .. } => "neither [services] nor [etcd]; add one",
            File { etcd: Some(_), .. } => "both [services] and [etcd]; keep one",
        };
        Err(Error::Invalid(format!("{} has {advice}, as in docs/names.md", path.display())))
    }

    /// Takes a DNS name and a port, such as `{service}.shop.svc.cluster.local:7400`. Each of its
    /// addresses is a replica of a stateless service. For shards, put such names in a file.
    pub fn dns(name_and_port: impl Into<String>) -> Self {
        Self(Source::Listed(List::Dns(name_and_port.into())))
    }

    /// Follows a service's hosts, for calls by `client` and its clones.
    ///
    /// It blocks for one look at the source. A service that has no host yet is no error, and nor is
    /// a source that is down: the result says so when it is asked for a shard.
    pub fn find(&self, service: &str, client: &Client) -> Result<Hosts, Error> {
        check_name(service)?;
        let advice = match &self.0 {
            Source::Etcd(_) => "start one that announces it".into(),
            Source::Listed(list) => list.advice(service),
        };
        let (feed, hosts) = Feed::new(service, client, advice, matches!(self.0, Source::Listed(_)));
        match &self.0 {
            Source::Etcd(registry) => registry.follow(service, feed)?,
            Source::Listed(list) => list.follow(service, feed)?,
        }
        Ok(hosts)
    }

    /// Tells callers that the host at `address` serves these shards, for as long as the result is
    /// kept. It blocks for one try, and goes on trying if etcd is down. In etcd, the first host of
    /// a service of one shard is listed only 4 to 6 s later.
    ///
    /// The host declines calls for any other name or shard, so call this in the process that runs
    /// the service. A file and DNS are written by others, so there that is all that it does.
    pub fn announce(
        &self,
        service: &str,
        address: SocketAddr,
        shards: Shards,
    ) -> Result<Announcement, Error> {
        check_name(service).and(shards.check())?;
        let served = || shards.served.iter().map(|&shard| shard as u32).collect();
        let serve = || Arc::new(Serving::new(address, service, shards.count as u32, served()));
        let Source::Etcd(registry) = &self.0 else {
            return Ok(Announcement { _lease: None, _serving: serve() });
        };
        if address.ip().is_unspecified() || address.port() == 0 {
            let advice = "announce the address and port at which others reach this host";
            return Err(Error::Invalid(format!("nobody can call {address}; {advice}")));
        }
        // The host must answer before any caller can hear of it.
        let _serving = serve();
        let lease = registry.announce(service, address, shards, Arc::downgrade(&_serving))?;
        Ok(Announcement { _lease: Some(lease), _serving })
    }
}

#[cfg(feature = "etcd")]
impl Names {
    /// Reads a service's shard count and hosts from etcd.
    pub fn status(&self, service: &str) -> Result<crate::Status, Error> {
        self.registry(service)?.status(service)
    }

    /// Has all of a service's callers use `count` shards, as `oncue names set-shard-count` does.
    /// Every one of those shards must have a listed host.
    ///
    /// `generation` orders a service's counts, so each change needs a higher one than any before.
    /// Keep it with the deployment's files, since an etcd that has lost its keys cannot supply it.
    ///
    /// It blocks until callers are told to switch, or it has waited for `limit`. `on_wait` is told
    /// again and again what it is waiting for. It is safe to repeat, however it has ended. A change
    /// takes at least 4 s, in which calls go on, so `limit` must be longer.
    pub fn set_shard_count(
        &self,
        service: &str,
        (count, generation): (usize, u32),
        limit: std::time::Duration,
        on_wait: impl FnMut(&str),
    ) -> Result<(), Error> {
        self.registry(service)?.set_shard_count(service, (count, generation), limit, on_wait)
    }

    fn registry(&self, service: &str) -> Result<&Registry, Error> {
        check_name(service)?;
        match &self.0 {
            Source::Etcd(registry) => Ok(registry),
            Source::Listed(_) => Err(Error::Invalid(
                "these names are not in etcd; a file's own entry gives a service's shards".into(),
            )),
        }
    }
}

/// A host's word that it serves some shards. Drop it before the host drains, to withdraw that.
/// Dropping makes one try to tell etcd, and gives up once that has been silent for 10 s.
/// The host goes on answering for those shards until it stops, or announces others. A new host at
/// its address declines them until it has announced them.
#[must_use = "dropping an announcement withdraws it"]
pub struct Announcement {
    _lease: Option<Lease>,
    _serving: Arc<Serving>,
}

fn check_name(service: &str) -> Result<(), Error> {
    if service.is_empty() || service.contains('/') {
        let advice = "give it a name that has no slash";
        return Err(Error::Invalid(format!("a service cannot be called {service:?}; {advice}")));
    }
    Ok(())
}
