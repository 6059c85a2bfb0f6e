//! Finding damage in a data folder that is in use, and setting it aside.

use std::cell::Cell;
use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use raft_engine::internals::LogQueue;

use super::device::{DeviceReader, Pace};
use super::filler;
use super::folder::{files, flush_aside, is_corruption};
use super::open::Disk;
use super::tally::Tally;
use super::{batches, snapshots, unreadable};
use crate::Error;
use crate::server::fatal::exit;

const LOG_DRAFT: &str = "log.new";

impl Disk {
    /// Removes what a crash left half written. Nothing may be writing a snapshot.
    pub(in crate::server) fn remove_drafts(&self) -> Result<(), Error> {
        let (folder, log) = (self.folder.join("snapshots"), self.folder.join(LOG_DRAFT));
        for path in files(&folder, "new").map_err(Error::at(&folder))? {
            fs::remove_file(&path).map_err(Error::at(&path))?;
        }
        if log.exists() { fs::remove_dir_all(&log).map_err(Error::at(&log)) } else { Ok(()) }
    }

    /// Tells a shard's snapshot file from the one that replaces it.
    pub(in crate::server) fn snapshot_inode(&self, shard_id: u64) -> Option<u64> {
        fs::metadata(self.snapshot_path(shard_id)).ok().map(|file| file.ino())
    }

    /// Whether the snapshot is damaged or gone. A damaged one gets a second name in `damaged/`.
    pub(in crate::server) fn scrub_snapshot(&self, shard_id: u64, pace: Pace) -> io::Result<bool> {
        let is_expected = self.with_snapshots.lock().contains_key(&shard_id);
        let (path, inode) = (self.snapshot_path(shard_id), self.snapshot_inode(shard_id));
        if inode.is_none() && is_expected {
            tracing::warn!("{} is gone, and is written anew", path.display());
            return self.restore_folders().map(|()| true);
        }
        let check = || snapshots::check(DeviceReader::open(&path, pace)?, shard_id);
        let checked = check();
        // One that was replaced meanwhile may have been cut short.
        if inode != self.snapshot_inode(shard_id) || !is_damaged(&path, checked)? {
            return Ok(false);
        }
        self.keep_damaged(&path).map(|()| true)
    }

    /// Gives a snapshot a second name in `damaged/`.
    pub(super) fn keep_damaged(&self, path: &Path) -> io::Result<()> {
        let aside = self.place_aside(path)?;
        match fs::hard_link(path, &aside) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => flush_aside(&aside),
        }
    }

    /// Writes the stamp anew, to whichever file has its name now. Returns whether it was damaged.
    /// It also restores the files `owner` and `log-id`.
    pub(in crate::server) fn scrub_stamp(&self) -> io::Result<bool> {
        self.keep_owner();
        let was_sound = self.log.tail.stamper.renew(&self.folder)?;
        self.lock.sync_all().map(|()| !was_sound)
    }

    /// Makes any that was deleted. Without the data folder itself, nothing more can be saved.
    pub(in crate::server) fn restore_folders(&self) -> io::Result<()> {
        ["snapshots", "log"].iter().try_for_each(|name| {
            match fs::create_dir(self.folder.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    exit(&format!("{} is gone", self.folder.display()))
                }
                made => made.and_then(|()| self.lock.sync_all()),
            }
        })
    }

    /// Whether any of the log's files is damaged, cut short or gone. Even one whose entries are no
    /// longer needed would condemn the whole log at the next start.
    pub(in crate::server) fn scrub_log(&self, pace: Pace) -> io::Result<bool> {
        let find_loss = |_purging| self.log.ledger.lock().find_loss();
        if let Some(path) = find_loss(self.log.purging.lock()) {
            tracing::warn!("{} is gone or cut short, and is written anew", path.display());
            return self.restore_folders().map(|()| true);
        }
        let (flushes, open_file) = (self.log.flushes(), *self.log.files().end());
        let seen_flushes = Cell::new(0);
        for (kind, queue) in [("raftlog", LogQueue::Append), ("rewrite", LogQueue::Rewrite)] {
            // On a full disk the library can leave a blank file after the one that it writes to.
            let (_, open) = self.log.engine.load().file_span(queue);
            for path in &files(&self.folder.join("log"), kind)? {
                let is_open = batches::file_number(path) >= open;
                if is_damaged(path, self.check_log_file(path, is_open, &seen_flushes, pace))? {
                    return Ok(true);
                }
            }
        }
        // A purge may have moved the last tally to a file that was not listed.
        let has_lost_end = seen_flushes.get() < flushes && *self.log.files().end() == open_file;
        if has_lost_end {
            tracing::warn!("the log in {} has lost its end", self.folder.display());
        }
        Ok(has_lost_end)
    }

    fn check_log_file(
        &self,
        path: &Path,
        is_open: bool,
        seen_flushes: &Cell<u64>,
        pace: Pace,
    ) -> io::Result<()> {
        let number = batches::file_number(path);
        // Asked before the file is read, since a purge may add to it meanwhile.
        let end_min = self.log.ledger.lock().sound_bytes_min(path);
        let filler = Some(self.log.filler(number));
        let first_fault = || -> io::Result<Option<usize>> {
            let mut bytes = Vec::new();
            DeviceReader::open(path, pace)?.read_to_end(&mut bytes)?;
            let end = batches::walk(&bytes, number, |batch| {
                let flushes = Tally::find_all(batch.index).map(|tally| tally.flushes);
                seen_flushes.set(flushes.fold(seen_flushes.get(), u64::max));
            });
            let is_whole = end > 0 && end == bytes.len();
            let has_only_room_left =
                is_open && end >= end_min && filler::is_room(&bytes, end, filler);
            Ok((!is_whole && !has_only_room_left).then_some(end))
        };
        let Some(offset) = first_fault()? else { return Ok(()) };
        // A batch that was being written is whole by the second look. One that found no room has
        // been cut off again, and the second look might meet its next try.
        let length = self.log.between_writes(|| path.metadata())?.len();
        if is_open && length <= offset as u64 || first_fault()?.is_none_or(|it| it > offset) {
            return Ok(());
        }
        Err(io::Error::new(io::ErrorKind::InvalidData, format!("from byte {offset}")))
    }

    /// Replaces the log with a copy of what is still needed of it, and moves it to `damaged/`.
    pub(in crate::server) fn rebuild_log(&self) -> io::Result<()> {
        let (log, draft) = (self.folder.join("log"), self.folder.join(LOG_DRAFT));
        let aside = self.place_aside(&log)?;
        // An earlier try may have left one. If that stays, making the new one fails.
        let _ = fs::remove_dir_all(&draft);
        fs::create_dir(&draft)?;
        self.log.rebuild(&log, &draft).inspect_err(|_| drop(fs::remove_dir_all(&draft)))?;
        fs::rename(draft, &aside).and_then(|()| flush_aside(&aside))
    }

    /// The inode is in the name, so that nothing that was set aside earlier is overwritten.
    fn place_aside(&self, path: &Path) -> io::Result<PathBuf> {
        let (folder, inode) = (self.folder.join("damaged"), path.metadata()?.ino());
        fs::create_dir_all(&folder)?;
        let name = path.file_name().expect("it is inside the folder");
        Ok(folder.join(name).with_extension(inode.to_string()))
    }
}

/// A sector that cannot be read is damage too. A file that has gone was no longer needed.
pub(super) fn is_damaged(path: &Path, check: io::Result<()>) -> io::Result<bool> {
    match check.map_err(unreadable::as_corruption) {
        Err(cause) if is_corruption(&cause) => {
            tracing::warn!("{} is damaged ({cause}), and is written anew", path.display());
            Ok(true)
        }
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(false),
    }
}
