//! `--forward` and its companions.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use oncue::Service;
use oncue_forward::Forwarder;
use oncue_names::{Names, SHARDS_MAX, Shards};

use super::read_schema;

/// Which gRPC servers a host stands in front of.
#[derive(clap::Args)]
pub(crate) struct ForwardFlags {
    // Off by default. A gRPC server in any language then gets grants and `Busy` with no change. It
    // is off because it needs that server's address, and costs each call a hop. Turn it on for a
    // server that cannot be linked or attached. See journal/forwarding.md.
    /// A gRPC service to serve, by its full name, and each of the processes that run it.
    #[arg(long, value_name = "SERVICE=IP:PORT,..", value_parser = service, requires = "slots")]
    forward: Vec<(String, Vec<SocketAddr>)>,
    /// How many calls of a forwarded service each process works on at once.
    #[arg(long, value_name = "N", requires = "forward")]
    slots: Option<NonZero<u16>>,
    /// How many streams each forwarded service may have open. One caller may have half of them.
    /// They take no slots [default: 16384].
    #[arg(long, value_name = "N", requires = "forward")]
    streams_max: Option<NonZero<usize>>,
    // Off by default, as is `--read`, for the reasons of the gRPC gateway's flags of these names.
    /// The forwarded services' descriptors, which say what is a read. Without them every call is a
    /// write.
    #[arg(long, value_name = "FILE", requires = "forward")]
    descriptors: Option<PathBuf>,
    /// One more read, beside those that the descriptors mark NO_SIDE_EFFECTS.
    #[arg(long = "read", value_name = "SERVICE/METHOD", requires = "descriptors")]
    reads: Vec<String>,
    // Off by default. Callers then follow hosts as they come and go; that gain has no figure. It is
    // off because it needs a source of names. Turn it on unless callers list this host's address
    // and the service has one shard. See journal/names.md.
    /// Where forwarded services are announced while they are healthy: a file of names, or one that
    /// leads to etcd.
    #[arg(long, value_name = "FILE", requires = "forward")]
    names: Option<PathBuf>,
    /// The shards that they have here, such as 3,4/16 [default: any call].
    #[arg(long, value_name = "SHARD,../COUNT", value_parser = shards, requires = "names")]
    shards: Option<Shards>,
    /// The address to announce, for a host that listens on all of them.
    #[arg(long, value_name = "IP", requires = "names")]
    announce_ip: Option<IpAddr>,
}

/// Where a host's forwarded services are to be announced, and as what.
#[derive(Clone)]
pub(crate) struct Listing {
    pub(crate) names: Names,
    pub(crate) address: SocketAddr,
    pub(crate) shards: Shards,
}

impl ForwardFlags {
    pub(crate) fn is_empty(&self) -> bool {
        self.forward.is_empty()
    }

    /// Connects to the servers, on the tokio runtime that this thread is in.
    pub(crate) fn start(&self) -> Result<Vec<Forwarder>> {
        let schema =
            self.descriptors.as_ref().map(|it| read_schema(it, &self.reads)).transpose()?;
        let start = |((name, addresses), slots): (&(String, Vec<_>), _)| {
            Forwarder::start(name.clone().leak(), addresses, slots, schema.clone())
        };
        Ok(self.forward.iter().zip(self.slots.into_iter().cycle()).map(start).collect())
    }

    pub(crate) fn service(&self, forwarder: &Forwarder) -> Result<Service> {
        let limit = self.streams_max.map(NonZero::get);
        Ok(limit.into_iter().fold(forwarder.service()?, Service::streams_max))
    }

    pub(crate) fn listing(&self, host: SocketAddr) -> Result<Option<Listing>> {
        let Some(path) = &self.names else { return Ok(None) };
        let names = Names::open(path).context("change --names")?;
        let address = SocketAddr::new(self.announce_ip.unwrap_or(host.ip()), host.port());
        ensure!(
            !address.ip().is_unspecified(),
            "nobody can call {address}; give --announce-ip, or one address to --listen"
        );
        ensure!(
            host.ip().is_unspecified() || address == host,
            "the host listens only on {host}; leave --announce-ip out"
        );
        Ok(Some(Listing {
            names,
            address,
            shards: self.shards.clone().unwrap_or_else(Shards::stateless),
        }))
    }
}

fn service(text: &str) -> Result<(String, Vec<SocketAddr>), String> {
    let mistake = || "write such as feed.Rank=127.0.0.1:50051,127.0.0.1:50052".to_string();
    let (name, addresses) = text.split_once('=').ok_or_else(mistake)?;
    if name.is_empty() || !name.chars().all(|it| it.is_ascii_alphanumeric() || "._".contains(it)) {
        return Err(mistake());
    }
    if name == oncue::STORE_SERVICE {
        return Err(format!("{name} is the store's name; give the service a package"));
    }
    let addresses = addresses.split(',').map(str::parse).collect::<Result<Vec<_>, _>>();
    let addresses = addresses.map_err(|_| mistake())?;
    if BTreeSet::from_iter(&addresses).len() < addresses.len() {
        return Err("an address is given twice; give each process a port of its own".into());
    }
    Ok((name.into(), addresses))
}

fn shards(text: &str) -> Result<Shards, String> {
    let parse = || {
        let (served, count) = text.split_once('/')?;
        let count = count.parse().ok().filter(|&count| count <= SHARDS_MAX)?;
        let shard = |text: &str| text.parse().ok().filter(|&shard| shard < count);
        Some(Shards::of(count, served.split(',').map(shard).collect::<Option<Vec<_>>>()?))
    };
    parse().ok_or_else(|| {
        format!("write such as 3,4/16, with up to {SHARDS_MAX} shards, numbered from 0")
    })
}
