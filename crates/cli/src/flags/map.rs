//! The flags that lead to a cluster of the store: its map, and a cache in it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use oncue::{Config, Host, Secret};
use oncue_cache::{Cache, Session};
use oncue_fleet::MapSource;

use super::SECRET_FILE;
use crate::node::calling_host;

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
        MapSource::open(&self.map, other_copy)
            .context("point --map at a shard map, such as DIR/map.toml of `oncue up`")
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
        let map = source.latest();
        let cache = Cache::new(&map, &self.cache).context("change --cache")?;
        let follower = cache.clone();
        source.follow(move |map| follower.follow(map))?;
        Ok((calling_host(&map, self.map.secret()?, config)?, cache))
    }
}
