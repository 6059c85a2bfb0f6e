//! The data that replicas have given up, on leaving a shard or on joining a later epoch.
//!
//! No server can know that it is not the last copy of a write, since the disks that had the others
//! may be lost. So it is always set aside, and only time or an operator deletes it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use super::{Disk, Log, dated};

const FOLDER: &str = "set-aside";
const DRAFT: &str = "draft";

impl Disk {
    /// Keeps a copy of a replica's snapshot and log, since they may hold the last copy of a write.
    pub(in crate::server) fn set_replica_aside(&self, shard_id: u64) -> io::Result<()> {
        let (parent, name) = (self.folder.join(FOLDER), format!("{shard_id:016x}"));
        let (draft, snapshot) = (parent.join(DRAFT), self.snapshot_path(shard_id));
        let _guard = self.setting_aside.lock();
        if draft.exists() {
            fs::remove_dir_all(&draft)?;
        }
        fs::create_dir_all(draft.join("snapshots"))?;
        if snapshot.exists() {
            fs::hard_link(snapshot, draft.join("snapshots").join(&name))?;
        }
        self.log.copy_to(&Log::open(&draft.join("log"))?, shard_id)?;
        let aside = parent.join(dated(name));
        fs::rename(&draft, &aside)?;
        tracing::warn!("a replica gives up its data, and a copy is kept in {}", aside.display());
        let folders = [&aside.join("snapshots"), &aside, &parent, &self.folder];
        folders.into_iter().try_for_each(|folder| File::open(folder)?.sync_all())
    }
}

/// Deletes what has been set aside for long enough.
pub(in crate::server) struct Pruner {
    age_max: Duration,
    first_seen_at: BTreeMap<PathBuf, Instant>,
}

impl Pruner {
    pub(in crate::server) fn new(age_max: Duration) -> Self {
        Self { age_max, first_seen_at: BTreeMap::new() }
    }

    /// A folder's age counts from the first call that finds it.
    pub(in crate::server) fn prune(&mut self, disk: &Disk) {
        let before = std::mem::take(&mut self.first_seen_at);
        let entries = fs::read_dir(disk.folder.join(FOLDER)).into_iter().flatten().flatten();
        for path in entries.map(|entry| entry.path()).filter(|path| !path.ends_with(DRAFT)) {
            let seen_at = before.get(&path).copied().unwrap_or_else(Instant::now);
            if seen_at.elapsed() >= self.age_max {
                match fs::remove_dir_all(&path) {
                    Ok(()) => tracing::info!("{} is old enough, and is deleted", path.display()),
                    Err(error) => tracing::warn!("cannot delete {}: {error}", path.display()),
                }
            }
            self.first_seen_at.insert(path, seen_at);
        }
    }
}
