//! The data that replicas have given up, on leaving a shard or on joining a later epoch.
//!
//! No server can know that it is not the last copy of a write, since the disks that had the others
//! may be lost. So it is always set aside, and never deleted for its age.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use super::export::shard_of;
use super::{Disk, Log, dated};

const FOLDER: &str = "set-aside";
const DRAFT: &str = "draft";

impl Disk {
    /// Each with its shard's id.
    pub(in crate::server) fn copies_set_aside(&self) -> Vec<(PathBuf, u64)> {
        let entries = fs::read_dir(self.folder.join(FOLDER)).into_iter().flatten().flatten();
        entries.filter_map(|entry| Some((entry.path(), shard_of(&entry.path())?))).collect()
    }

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
