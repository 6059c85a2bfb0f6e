//! The folder that a cluster keeps between runs.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use oncue::Secret;
use oncue_cache::{EtcdEntry, ServerEntry, ShardMap};
use oncue_fleet::MapSource;
use oncue_rig::Node;

use super::member::{server_address, server_name};
use crate::commands::cluster::REPAIR_AFTER_SECONDS;
use crate::flags::{DEFAULT_CACHE, NewCacheFlags, SECRET_FILE};

/// Its `--dir`, locked for as long as this is kept.
pub(super) struct Folder {
    /// Absolute, so that a node's command works from anywhere.
    path: PathBuf,
    _lock: File,
}

impl Folder {
    /// Makes it if need be, and keeps any other `oncue up` out.
    pub(super) fn claim(path: &Path) -> Result<Folder> {
        let open =
            || oncue_files::claim_folder(path).and_then(|lock| Ok((path.canonicalize()?, lock)));
        let (path, lock) =
            open().with_context(|| format!("cannot use {}; change --dir", path.display()))?;
        ensure!(
            lock.try_lock().is_ok(),
            "another `oncue up` is using {}; stop it, or change --dir",
            path.display()
        );
        Ok(Folder { path, _lock: lock })
    }

    pub(super) fn map_file(&self) -> PathBuf {
        self.path.join("map.toml")
    }

    pub(super) fn cluster_file(&self) -> PathBuf {
        self.path.join("cluster.json")
    }

    pub(super) fn data_dir(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// An earlier run's is kept, since clients may have copies.
    pub(super) fn write_secret(&self) -> Result<()> {
        let path = self.path.join(SECRET_FILE);
        Ok(if path.exists() {
            Secret::load(&path).map(drop)
        } else {
            Secret::generate().save(&path)
        }?)
    }

    /// Addresses are new in each run. Shards stay where an earlier run put them.
    pub(super) fn write_map(
        &self,
        nodes: &[Node],
        cache: &NewCacheFlags,
        etcd: Option<EtcdEntry>,
    ) -> Result<ShardMap> {
        let path = self.map_file();
        let earlier = if path.exists() {
            ShardMap::load(&path)?
        } else {
            let entry = |(index, node)| ServerEntry::new(server_name(index), server_address(node));
            let servers = nodes.iter().enumerate().map(entry).collect();
            let map = cache.map(servers);
            map.check_load(None)?;
            ShardMap { repair_after_seconds: Some(REPAIR_AFTER_SECONDS), ..map }
        };
        let folder = self.path.display();
        ensure!(
            etcd.is_some() || earlier.etcd.is_none(),
            "the map of {folder} is in etcd; add --etcd, or change --dir"
        );
        let held = earlier.cache(DEFAULT_CACHE).ok();
        if let Some((flag, held)) = held.and_then(|held| cache.mismatch(held)) {
            bail!("{folder} holds the data of {held}; leave out {flag}, or change --dir");
        }
        ShardMap { etcd: etcd.clone(), ..earlier }.save(&path)?;
        let mut source = MapSource::open(&path, None)?;
        source.refresh()?;
        // Every node of this folder follows this file, so it is the copy to fill etcd from.
        if let Some(entry) = etcd.filter(|_| source.etcd_lag().is_some()) {
            source = MapSource::move_to_etcd(&path, entry)?;
        }
        let map = source.edit(|map| {
            let fits = map.servers.len() == nodes.len();
            let places = map.servers.iter_mut().zip(nodes).filter(|_| fits);
            places.for_each(|(server, node)| server.address = server_address(node));
            Ok(())
        })?;
        let count = map.servers.len();
        ensure!(
            count == nodes.len(),
            "{folder} holds the data of {count} servers; use --servers {count}, or change --dir"
        );
        Ok(ShardMap::clone(&map))
    }
}
