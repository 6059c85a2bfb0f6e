//! The flags that lead to a cluster of the store: its map, and a cache in it.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use oncue::{Config, Host, Secret};
use oncue_cache::{Cache, CacheEntry, Class, Locality, ServerEntry, Session, ShardMap};
use oncue_fleet::MapSource;
use oncue_grpc_gateway::Caches;

use super::SECRET_FILE;
use crate::node::{calling_host, is_here};

const MAP_ADVICE: &str = "point --map at a shard map, such as DIR/map.toml of `oncue up`";

/// The one cache that `oncue up` makes.
pub(crate) const DEFAULT_CACHE: &str = "default";

/// Where a cluster's shards are, and the secret to reach them with.
#[derive(clap::Args)]
pub(crate) struct MapFlag {
    /// The shard map, or its last copy if it lives in etcd. `oncue up` writes one to DIR/map.toml.
    #[arg(long, value_name = "FILE")]
    map: PathBuf,
    /// The cluster's secret, which other users may not read [default: `secret`, beside the map].
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
}

impl MapFlag {
    pub(crate) fn path(&self) -> &Path {
        &self.map
    }

    /// If the map lives in etcd, `other_copy` is used where it is later than the file.
    pub(crate) fn open(&self, other_copy: Option<&Path>) -> Result<MapSource> {
        MapSource::open(&self.map, other_copy).context(MAP_ADVICE)
    }

    /// The same for a server, which does not wait for a silent etcd if its folder has kept a map,
    /// and the latest copy gives it an address of this machine.
    pub(crate) fn open_for_server(&self, name: &str, kept_map: &Path) -> Result<MapSource> {
        let is_enough =
            |it: &MapSource| kept_map.exists() && it.own_address(name).is_ok_and(is_here);
        MapSource::open_promptly(&self.map, Some(kept_map), is_enough).context(MAP_ADVICE)
    }

    /// It keeps up with its file, so a rotation needs no restart.
    pub(crate) fn secret(&self) -> Result<Secret> {
        let beside_map = || self.map.with_file_name(SECRET_FILE);
        Ok(Secret::follow(self.secret_file.clone().unwrap_or_else(beside_map))?)
    }
}

/// Which cache a client uses.
#[derive(clap::Args)]
pub(crate) struct CacheFlags {
    #[command(flatten)]
    pub(crate) map: MapFlag,
    /// The cache, of those in the map.
    #[arg(long, value_name = "NAME", default_value = DEFAULT_CACHE)]
    cache: String,
    /// The failure domain that this process is in, as the map's servers name theirs. Reads then
    /// stay there if they can.
    #[arg(long, value_name = "NAME", env = "ONCUE_DOMAIN")]
    domain: Option<String>,
}

impl CacheFlags {
    /// A session whose reads and writes each have `timeout_ms`. It works for as long as the host is
    /// kept.
    pub(crate) fn connect(
        &self,
        timeout_ms: u64,
        config: impl FnOnce(SocketAddr) -> Config,
    ) -> Result<(Host, Session)> {
        let (host, cache) = self.open(config)?;
        let timeout = Duration::from_millis(timeout_ms);
        let session = cache.with_timeouts(timeout, timeout).session(host.client());
        Ok((host, session))
    }

    /// For a process with several sessions.
    pub(crate) fn open(&self, config: impl FnOnce(SocketAddr) -> Config) -> Result<(Host, Cache)> {
        let source = self.map.open(None)?;
        let cache = follow_cache(&source, &self.cache, self.domain.as_deref())?;
        Ok((calling_host(&source.latest(), self.map.secret()?, config)?, cache))
    }
}

/// Whether a gRPC gateway takes pages, and the caches that they may read.
#[derive(clap::Args)]
pub(crate) struct PageFlags {
    // Off by default. A client then pays for one call in place of hundreds. It is off because a
    // page's calls pass any proxy in front that denies methods by their paths. Turn it on unless
    // there is such a proxy. See journal/page-method.md.
    /// Serves the page method, /oncue.v1.Pages/Send, through which every forwarded method can be
    /// called.
    #[arg(long)]
    pages: bool,
    // Off by default. Pages then read the store too. It is off because not every fleet has a store,
    // and whoever reaches the gateway could read it. See journal/page-method.md.
    /// The store's shard map, for pages that read it. `oncue up` writes one to DIR/map.toml.
    #[arg(long, value_name = "FILE", requires = "pages")]
    map: Option<PathBuf>,
    /// A cache that pages may read. Clients can reach no other.
    #[arg(long = "cache", value_name = "NAME", default_value = DEFAULT_CACHE, requires = "map")]
    caches: Vec<String>,
    /// The failure domain that this process is in, as the map's servers name theirs. Reads then
    /// stay there if they can.
    #[arg(long, value_name = "NAME", env = "ONCUE_DOMAIN")]
    domain: Option<String>,
}

impl PageFlags {
    /// One session of each cache, or `None` if there are to be no pages.
    pub(crate) fn sessions(&self, client: &oncue::Client) -> Result<Option<Caches>> {
        let Some(map) = &self.map else { return Ok(self.pages.then(Caches::new)) };
        let source = MapSource::open(map, None).context(MAP_ADVICE)?;
        let open = |name: &String| {
            let cache = follow_cache(&source, name, self.domain.as_deref())?;
            Ok((name.clone(), cache.session(client.clone())))
        };
        self.caches.iter().map(open).collect::<Result<_>>().map(Some)
    }
}

/// A cache that keeps up with the map.
fn follow_cache(source: &MapSource, name: &str, domain: Option<&str>) -> Result<Cache> {
    let map = source.latest();
    if let Some(domain) = domain
        && map.servers.iter().all(|server| server.domain.as_deref() != Some(domain))
    {
        tracing::warn!("no server of the map is in the domain {domain:?}, so reads go anywhere");
    }
    let locality = Locality { domain: domain.map(String::from), ..Locality::default() };
    let cache = Cache::near(&map, name, locality).context("change --cache")?;
    let follower = cache.clone();
    source.follow(move |map| follower.follow(map))?;
    Ok(cache)
}

/// What a new cache is like.
#[derive(clap::Args)]
pub(crate) struct NewCacheFlags {
    /// How many shards, for good. Give one for each server that the cluster may grow to
    /// [default: ten for each server].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    shards: Option<u16>,
    // Off by default. A write then waits for no flush, and a full cache takes new keys. It is off
    // because such a cache loses saved writes. Turn it on for data that can be recomputed. See
    // journal/volatile-caches.md.
    /// For data that can be recomputed: it evicts, keeps no keys on disk, and comes back empty
    /// where a durable cache would stop.
    #[arg(long)]
    volatile: bool,
    /// The memory for one copy of its keys [default: all that its servers' limits allow].
    #[arg(long, value_name = "MIB")]
    quota_mib: Option<NonZeroU32>,
    // Three by default. More let a page read from fewer servers, and cost memory in proportion.
    // Raise it where pages are wide and servers are many. See journal/placement.md.
    /// How many copies of each shard in all, up to 16. Those beyond three only serve reads
    /// [default: 3].
    #[arg(long, value_name = "N", value_parser = super::copies())]
    copies: Option<u8>,
}

impl NewCacheFlags {
    pub(crate) fn entry(&self, name: &str, servers: &[ServerEntry]) -> CacheEntry {
        let holders = servers.iter().filter(|it| !it.recorder_only).count();
        self.entry_or(name, servers, holders * ShardMap::SHARDS_A_SERVER)
    }

    /// A command that is run again gets the same shards, though servers have come or gone, and
    /// the copies that the cache has been given since.
    pub(crate) fn entry_in(&self, name: &str, map: &ShardMap) -> CacheEntry {
        match map.cache(name) {
            Ok(known) => {
                let cache = self.entry_or(name, &map.servers, known.shards.len());
                CacheEntry { copies: self.copies.map_or(known.copies, |_| cache.copies), ..cache }
            }
            Err(_) => self.entry(name, &map.servers),
        }
    }

    fn entry_or(&self, name: &str, servers: &[ServerEntry], shards: usize) -> CacheEntry {
        let shards = self.shards.map_or(shards, usize::from);
        let cache = CacheEntry::spread(name, servers, shards);
        let class = if self.volatile { Class::Volatile } else { Class::Durable };
        let copies = self.copies.filter(|&it| usize::from(it) > oncue_cache::REPLICAS_MAX);
        CacheEntry { class, quota_mib: self.quota_mib, copies, ..cache }
    }

    /// A new cluster's map, with this as its one cache.
    pub(crate) fn map(&self, servers: Vec<ServerEntry>) -> ShardMap {
        let caches = vec![self.entry(DEFAULT_CACHE, &servers)];
        let mut map = ShardMap { caches, ..ShardMap::spread(servers, &[], 0) };
        map.record_cells();
        map
    }

    /// A flag that was given, and that a cache which exists does not match, with what it has.
    pub(crate) fn mismatch(&self, cache: &CacheEntry) -> Option<(&str, String)> {
        let shards = cache.shards.len();
        if self.shards.is_some_and(|it| usize::from(it) != shards) {
            Some(("--shards", format!("{shards} shards")))
        } else if self.volatile && !cache.is_volatile() {
            Some(("--volatile", "a durable cache".into()))
        } else if self.copies.is_some_and(|it| usize::from(it) != cache.copies()) {
            Some(("--copies", format!("{} copies", cache.copies())))
        } else {
            let differs = self.quota_mib.is_some() && self.quota_mib != cache.quota_mib;
            differs.then(|| ("--quota-mib", "a cache with another quota".into()))
        }
    }
}
