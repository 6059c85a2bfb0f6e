//! The folder that a cluster keeps between runs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use oncue::Secret;
use oncue_cache::{ServerEntry, ShardMap};
use oncue_rig::Node;

use super::member::{server_address, server_name};
use crate::node::{DEFAULT_CACHE, SECRET_FILE};

pub(super) struct Folder {
    /// Absolute, so that a node's command works from anywhere.
    path: PathBuf,
    _lock: File,
}

impl Folder {
    /// Makes it if need be, and keeps any other `oncue up` out.
    pub(super) fn claim(path: &Path) -> Result<Folder> {
        let open = || {
            fs::create_dir_all(path).and_then(|()| Ok((path.canonicalize()?, File::open(path)?)))
        };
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
    pub(super) fn write_map(&self, nodes: &[Node]) -> Result<()> {
        let entry = |(index, node)| ServerEntry::new(server_name(index), server_address(node));
        let servers: Vec<_> = nodes.iter().enumerate().map(entry).collect();
        let path = self.map_file();
        let map = if path.exists() {
            let earlier = ShardMap::load(&path)?;
            let count = earlier.servers.len();
            ensure!(
                count == servers.len(),
                "{} holds the data of {count} servers; use --servers {count}, or change --dir",
                self.path.display()
            );
            ShardMap { servers, ..earlier }
        } else {
            ShardMap::spread(servers, &[DEFAULT_CACHE], nodes.len())
        };
        Ok(map.save(&path)?)
    }
}
