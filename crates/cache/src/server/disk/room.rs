//! Measuring a data folder, and giving its space back.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::budget::{Sizes, Usage, Verdict};
use super::open::Disk;
use super::pins::COPIES;
use super::spare::{SPARE, give_up_spare_if_needed, take_spare};

/// What a purge needs besides the entries that it copies.
const PURGE_BYTES: u64 = 1 << 20;
/// Fewer bytes of copies are not worth a purge.
const COPIES_BYTES_MIN: u64 = 4 << 20;

impl Disk {
    pub(in crate::server) fn snapshot_bytes(&self, shard_id: u64) -> u64 {
        self.with_snapshots.lock().get(&shard_id).copied().unwrap_or(0)
    }

    /// That of the folder's file system.
    pub(in crate::server) fn size_bytes(&self) -> u64 {
        nix::sys::statvfs::fstatvfs(&self.lock).map_or(0, |it| it.blocks() * it.fragment_size())
    }

    /// Also gives up the spare file, or takes it back.
    pub(in crate::server) fn judge(&self, replicas: &[Sizes], last: &Verdict) -> Verdict {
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
        let verdict = usage.judge(last);
        if verdict.has_room && owed_bytes > 0 {
            // A file system that cannot set blocks aside goes without.
            let _ = take_spare(&self.folder, reserve_bytes / 2);
        } else if spare > 0 {
            give_up_spare_if_needed(&self.folder, self.free_bytes(), reserve_bytes);
        }
        let usable_bytes = verdict.usable_bytes.min(self.bytes_in_free_files(replicas));
        Verdict { usable_bytes, ..verdict }
    }

    /// The log that the free inodes could hold, beside each first snapshot and a draft.
    fn bytes_in_free_files(&self, replicas: &[Sizes]) -> u64 {
        let others = replicas.iter().filter(|it| it.snapshot_bytes == 0).count() as u64 + 1;
        // Some file systems have no fixed number, and say that they have none.
        let space = nix::sys::statvfs::fstatvfs(&self.lock).ok().filter(|it| it.files() > 0);
        let files = space.map_or(u64::MAX, |it| it.files_available().saturating_sub(others));
        files.saturating_mul(super::LOG_FILE_BYTES)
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

fn bytes_in(folder: &Path, extension: &str) -> u64 {
    let paths = super::folder::files(folder, extension).unwrap_or_default();
    paths.iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum()
}
