//! Measuring a data folder, and giving its space back.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::fcntl::{FallocateFlags, fallocate};

use super::Disk;
use super::budget::{Sizes, Usage, Verdict};
use super::purge::COPIES;

const SPARE: &str = "spare";
/// What a purge needs besides the entries that it copies.
const PURGE_BYTES: u64 = 1 << 20;
/// Fewer bytes of copies are not worth a purge.
const COPIES_BYTES_MIN: u64 = 4 << 20;

impl Disk {
    pub(in crate::server) fn snapshot_bytes(&self, shard_id: u64) -> u64 {
        fs::metadata(self.snapshot_path(shard_id)).map_or(0, |file| file.len())
    }

    /// Also gives up the spare file, or takes it back.
    pub(in crate::server) fn judge(&self, replicas: &[Sizes]) -> Verdict {
        let (log, reserve_bytes) = (self.folder.join("log"), self.reserve_bytes);
        let spare = fs::metadata(self.folder.join(SPARE)).map_or(0, |file| file.blocks() * 512);
        let owed_bytes = (reserve_bytes / 2).saturating_sub(spare);
        let usage = Usage {
            replicas,
            log_bytes: bytes_in(&log, "raftlog") + bytes_in(&log, "rewrite"),
            draft_bytes: bytes_in(&self.folder.join("snapshots"), "new"),
            free_bytes: self.free_bytes().saturating_sub(owed_bytes),
            reserve_bytes,
        };
        let verdict = usage.judge();
        if verdict.has_room && owed_bytes > 0 {
            // A file system that cannot set blocks aside goes without.
            let _ = take_spare(&self.folder, reserve_bytes / 2);
        } else if spare > 0 {
            give_up_spare_if_needed(&self.folder, self.free_bytes(), reserve_bytes);
        }
        verdict
    }

    /// Deletes the log's files up to `last`, unless there is no room for what they may still hold.
    /// Returns whether it did.
    pub(in crate::server) fn purge_to(&self, last: u64) -> bool {
        let files = *self.log.files().start()..=last;
        let path = |file| super::ledger::path(&self.folder.join("log"), file, "raftlog");
        let sizes = files.clone().filter_map(|file| Some(path(file).metadata().ok()?.len()));
        let copied_bytes = if self.log.shards_in(files).is_empty() { 0 } else { sizes.sum() };
        self.purge_if_room(copied_bytes, || self.log.purge_to(last))
    }

    /// Drops the copies that are no longer needed, if they are sure or likely to be many.
    /// `left_bytes` is what the last such purge left. Returns false if it could not.
    pub(in crate::server) fn purge_copies(&self, left_bytes: &mut u64) -> bool {
        let bytes = || bytes_in(&self.folder.join("log"), "rewrite");
        let (before, are_dead) = (bytes(), self.log.shards_in(COPIES..=COPIES).is_empty());
        *left_bytes = if are_dead { 0 } else { *left_bytes };
        if before > 2 * *left_bytes + COPIES_BYTES_MIN {
            if !self.purge_if_room(if are_dead { 0 } else { before }, || self.log.purge_copies()) {
                return false;
            }
            *left_bytes = bytes();
        }
        true
    }

    fn purge_if_room(&self, copied_bytes: u64, purge: impl FnOnce() -> io::Result<()>) -> bool {
        if self.free_bytes() < copied_bytes + PURGE_BYTES {
            return false;
        }
        let result = purge();
        if let Err(error) = &result {
            tracing::warn!("cannot delete old log files, and will try again: {error}");
        }
        result.is_ok()
    }
}

/// Holds blocks back for when something else has taken the disk's last byte. Its length stays 0,
/// so a copy of the folder is no larger for it.
fn take_spare(folder: &Path, bytes: u64) -> io::Result<()> {
    let file = File::options().append(true).create(true).open(folder.join(SPARE))?;
    Ok(fallocate(&file, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, bytes as i64)?)
}

pub(super) fn give_up_spare_if_needed(folder: &Path, free_bytes: u64, reserve_bytes: u64) {
    if free_bytes < reserve_bytes / 8 {
        // There may be none.
        let _ = fs::remove_file(folder.join(SPARE));
    }
}

pub(super) fn free_bytes(folder: &File) -> u64 {
    let space = nix::sys::statvfs::fstatvfs(folder);
    // If the system cannot say, a write that fails will.
    space.map_or(u64::MAX, |space| space.blocks_available().saturating_mul(space.fragment_size()))
}

fn bytes_in(folder: &Path, extension: &str) -> u64 {
    let paths = super::scrub::files(folder, extension).unwrap_or_default();
    paths.iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum()
}
