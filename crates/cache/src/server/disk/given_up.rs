//! The data that replicas have given up, on leaving a shard or on joining a later epoch.
//!
//! No server can know that it is not the last copy of a write, since the disks that had the others
//! may be lost. So it is always set aside, and never deleted for its age.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use oncue_store::{Estate, Promises};

use super::device::DeviceReader;
use super::export::{Export, UNCONFIRMED, note_commit, shard_of};
use super::folder::{dated, flush, snapshot_path};
use super::log::Log;
use super::open::Disk;
use super::scrub::is_damaged;
use super::snapshots;

const FOLDER: &str = "set-aside";
const DRAFT: &str = "draft";
/// An empty file, in a copy that only an operator deletes.
const KEEP: &str = "keep";

impl Disk {
    /// Those of replicas that have left, each with its shard's id. Any other is there because its
    /// log may differ from the shard's, and only an operator decides about that.
    pub(in crate::server) fn copies_of_leavers(&self) -> Vec<(PathBuf, u64)> {
        let entries = fs::read_dir(self.folder.join(FOLDER)).into_iter().flatten().flatten();
        let paths = entries
            .map(|entry| entry.path())
            .filter(|path| matches!(path.join(KEEP).try_exists(), Ok(false)));
        paths.filter_map(|path| shard_of(&path).map(|shard_id| (path, shard_id))).collect()
    }

    /// Keeps a copy of a replica's snapshot and log, since they may hold the last copy of a write.
    /// Returns its folder.
    pub(in crate::server) fn set_replica_aside(
        &self,
        shard_id: u64,
        has_left: bool,
    ) -> io::Result<PathBuf> {
        let (parent, name) = (self.folder.join(FOLDER), format!("{shard_id:016x}"));
        let (draft, snapshot) = (parent.join(DRAFT), self.snapshot_path(shard_id));
        let _guard = self.setting_aside.lock();
        if draft.try_exists()? {
            fs::remove_dir_all(&draft)?;
        }
        fs::create_dir_all(draft.join("snapshots"))?;
        if !has_left {
            File::create_new(draft.join(KEEP))?;
        }
        if snapshot.try_exists()? {
            fs::hard_link(snapshot, draft.join("snapshots").join(&name))?;
        }
        let copy = Log::open(&draft.join("log"))?;
        self.log.copy_to(&copy, shard_id)?;
        // It says which cache the copy is of, wherever that is taken.
        self.log.identity().map_or(Ok(()), |identity| copy.set_identity(identity))?;
        drop(copy);
        let aside = parent.join(dated(name));
        fs::rename(&draft, &aside)?;
        tracing::warn!("a replica gives up its data, and a copy is kept in {}", aside.display());
        let folders = [&aside.join("snapshots"), &aside, &parent, &self.folder];
        folders.into_iter().try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(aside)
    }

    /// Gives a copy what its replica had in memory, if the disk has lost any of that. It reads the
    /// whole copy, so it is not for the thread that flushes the log.
    pub(in crate::server) fn mend_copy(&self, copy: &Path, estate: Estate) {
        if let Err(error) = self.try_mend_copy(copy, estate) {
            tracing::warn!("cannot check or mend {}, so it may lack keys: {error}", copy.display());
        }
    }

    fn try_mend_copy(&self, copy: &Path, estate: Estate) -> io::Result<()> {
        let shard_id = shard_of(copy).expect("it is named after its shard");
        note_commit(copy, estate.end())?;
        let path = snapshot_path(copy, shard_id);
        let file = DeviceReader::open(&path, &|_| Ok(()));
        let has_rotted = is_damaged(&path, file.and_then(|file| snapshots::check(file, shard_id)))?;
        if !has_rotted && Export::end_of(copy).is_some() {
            return Ok(());
        }
        // The snapshot is worth writing even if this fails.
        let kept = keep_unconfirmed(copy, shard_id, &estate);
        if has_rotted {
            self.keep_damaged(&path)?;
        } else if snapshots::read_start(&path, (shard_id, 0), 1)?
            .is_some_and(|snapshot| !estate.is_ahead_of(&snapshot))
        {
            return kept;
        }
        let snapshot = estate.into_snapshot();
        self.check_room_for(&snapshot)?;
        snapshots::write_paced(&path, (shard_id, self.log.format()), snapshot, || false, || false)?;
        kept
    }
}

/// They get a log of their own, since the library writes no entry before a gap in the copy's.
fn keep_unconfirmed(copy: &Path, shard_id: u64, estate: &Estate) -> io::Result<()> {
    if estate.unconfirmed().is_empty() {
        return Ok(());
    }
    let log = Log::open(&copy.join(UNCONFIRMED))?;
    log.take_copies(shard_id, estate.unconfirmed(), Promises::default())?;
    flush(copy)
}
