//! The log of all a server's shards, in `raft-engine`.

use std::fs::File;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use oncue_store::{Entry, Promises, Save, decode, encode};
use parking_lot::Mutex;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};

use super::zeroing::ZeroingFileSystem;
use crate::server::fatal::{exit, exit_on_panic};

const PROMISES: &[u8] = b"promises";
const FLUSHES: &[u8] = b"flushes";
const IDENTITY: &[u8] = b"identity";
/// The group that holds what is not about one shard. A shard's id is a hash, and is never this.
const SERVER_GROUP: u64 = 0;

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// The entries and promises of each shard.
pub struct Log {
    /// Only [`Log::rebuild`] replaces it.
    engine: ArcSwap<Engine<ZeroingFileSystem>>,
    flushes: AtomicU64,
    /// Keeps the counts in the file in order.
    writing: Mutex<()>,
    /// Purging writes too, to files of its own.
    purging: Mutex<()>,
}

impl Log {
    /// Fails with `InvalidData` if it is corrupt, unless that only cuts off its end.
    pub fn open(folder: &Path) -> io::Result<Self> {
        super::headers::prepare(folder)?;
        let not_text = || io::Error::new(io::ErrorKind::InvalidFilename, "the path is not UTF-8");
        let config = Config {
            dir: folder.to_str().ok_or_else(not_text)?.into(),
            target_file_size: ReadableSize::mb(16),
            purge_threshold: ReadableSize::mb(96),
            // A reused file whose header could not be rewritten looks begun, and condemns the one
            // before it. See `headers.rs`.
            enable_log_recycle: false,
            // Compressing would add to the time of every large write.
            batch_compression_threshold: ReadableSize(0),
            ..Config::default()
        };
        let engine = reading(|| Engine::open_with_file_system(config, Arc::new(ZeroingFileSystem)))
            .map_err(|error| match error.kind() {
                // It tries to cut the bad end off a file that is not the last, which it has open
                // read-only.
                io::ErrorKind::InvalidInput => io::Error::new(io::ErrorKind::InvalidData, error),
                _ => error,
            })?;
        let flushes = engine.get(SERVER_GROUP, FLUSHES).and_then(|count| decode(&count).ok());
        let (engine, (writing, purging)) = (ArcSwap::from_pointee(engine), Default::default());
        Ok(Self { engine, flushes: AtomicU64::new(flushes.unwrap_or(0)), writing, purging })
    }

    /// How many of its writes have been flushed, in all its lives.
    pub fn flushes(&self) -> u64 {
        self.flushes.load(Ordering::Acquire)
    }

    fn flush(&self, mut batch: LogBatch) -> io::Result<()> {
        let (_writing, flushes) = (self.writing.lock(), self.flushes() + 1);
        batch.put(SERVER_GROUP, FLUSHES.into(), encode(&flushes)).map_err(convert)?;
        exit_on_panic("a flush of the log", || self.engine.load().write(&mut batch, true))
            .map_err(convert)?;
        self.flushes.store(flushes, Ordering::Release);
        Ok(())
    }

    /// For all the shards at once, so that no crash leaves one of them unaware.
    pub(super) fn mark_damaged(&self) -> io::Result<()> {
        let mut batch = LogBatch::default();
        for shard_id in
            self.engine.load().raft_groups().into_iter().filter(|&id| id != SERVER_GROUP)
        {
            let promises = self.promises(shard_id).unwrap_or_default().damaged();
            batch.put(shard_id, PROMISES.into(), encode(&promises)).map_err(convert)?;
        }
        self.flush(batch)
    }

    pub(super) fn identity(&self) -> Option<Vec<u8>> {
        self.engine.load().get(SERVER_GROUP, IDENTITY)
    }

    pub(super) fn set_identity(&self, identity: Vec<u8>) -> io::Result<()> {
        if self.identity().as_ref() == Some(&identity) {
            return Ok(());
        }
        let mut batch = LogBatch::default();
        batch.put(SERVER_GROUP, IDENTITY.into(), identity).map_err(convert)?;
        self.flush(batch)
    }

    pub(super) fn erase(&self, shard_id: u64) -> io::Result<()> {
        let mut batch = LogBatch::default();
        batch.add_command(shard_id, Command::Clean);
        self.flush(batch)
    }

    /// What was last saved for a shard, besides its entries.
    pub fn promises(&self, shard_id: u64) -> Option<Promises> {
        decode(&self.engine.load().get(shard_id, PROMISES)?).ok()
    }

    /// Hands over a shard's entries in order, up to the first that cannot be read.
    pub fn replay(&self, shard_id: u64, mut take: impl FnMut(Entry)) -> io::Result<()> {
        let Some((first, last)) =
            self.engine.load().first_index(shard_id).zip(self.engine.load().last_index(shard_id))
        else {
            return Ok(());
        };
        for index in first..=last {
            let entry =
                reading(|| match self.engine.load().get_entry::<Entries>(shard_id, index) {
                    // No checksum covers the byte that says whether a batch is compressed.
                    Err(raft_engine::Error::Other(error)) => {
                        Err(raft_engine::Error::Corruption(error.to_string()))
                    }
                    result => result,
                })?;
            take(entry.ok_or(io::ErrorKind::InvalidData)?);
        }
        Ok(())
    }

    /// Writes the saves as one atomic batch, and flushes it. If it fails, it may be tried again.
    pub fn write<'a>(&self, saves: impl Iterator<Item = (u64, &'a Save)>) -> io::Result<()> {
        let mut batch = LogBatch::default();
        for (shard_id, save) in saves {
            if save.clear {
                batch.add_command(shard_id, Command::Clean);
            }
            batch.add_entries::<Entries>(shard_id, &save.entries).map_err(convert)?;
            if let Some(index) = save.compact_before {
                batch.add_command(shard_id, Command::Compact { index });
            }
            batch.put(shard_id, PROMISES.into(), encode(&save.promises)).map_err(convert)?;
        }
        self.flush(batch)
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.flush(LogBatch::default())
    }

    pub(in crate::server) fn purge(&self) -> io::Result<()> {
        let _purging = self.purging.lock();
        self.engine.load().purge_expired_files().map(drop).map_err(convert)
    }

    pub(in crate::server) fn first_index(&self, shard_id: u64) -> Option<u64> {
        self.engine.load().first_index(shard_id)
    }

    /// Returns once the writes that had begun have ended.
    pub(super) fn await_writes(&self) {
        drop(self.writing.lock());
        drop(self.purging.lock());
    }

    /// Copies all that is still needed to a new log in `draft`, and has that and `folder` change
    /// places in one step. After an error nothing has changed.
    pub(super) fn rebuild(&self, folder: &Path, draft: &Path) -> io::Result<()> {
        let _still = (self.purging.lock(), self.writing.lock());
        let (old, copy) = (self.engine.load_full(), Self::open(draft)?.engine.into_inner());
        for group in old.raft_groups() {
            let (mut batch, mut entries, mut pairs) = (LogBatch::default(), Vec::new(), Vec::new());
            self.replay(group, |entry| entries.push(entry))?;
            batch.add_entries::<Entries>(group, &entries).map_err(convert)?;
            let take = |key: &[u8], value: &[u8]| {
                pairs.push((key.to_vec(), value.to_vec()));
                true
            };
            old.scan_raw_messages(group, None, None, false, take).map_err(convert)?;
            pairs
                .into_iter()
                .try_for_each(|(key, value)| batch.put(group, key, value))
                .map_err(convert)?;
            copy.write(&mut batch, true).map_err(convert)?;
        }
        drop(copy);
        renameat2(AT_FDCWD, folder, AT_FDCWD, draft, RenameFlags::RENAME_EXCHANGE)?;
        // The library finds its files by their path, so there is no going on with the old log.
        let flushed = File::open(folder.with_file_name(".")).and_then(|parent| parent.sync_all());
        let new = flushed.and_then(|()| Self::open(folder));
        let new = new.unwrap_or_else(|error| exit(&format!("cannot open the new log ({error})")));
        self.engine.store(new.engine.into_inner());
        Ok(())
    }
}

/// The library panics on some kinds of corruption.
fn reading<T>(read: impl FnOnce() -> raft_engine::Result<T>) -> io::Result<T> {
    catch_unwind(AssertUnwindSafe(read)).map_err(|_| io::ErrorKind::InvalidData)?.map_err(convert)
}

fn convert(error: raft_engine::Error) -> io::Error {
    match error {
        raft_engine::Error::Io(error) => error,
        raft_engine::Error::TryAgain(_)
        | raft_engine::Error::Full
        | raft_engine::Error::Other(_) => io::Error::other(error.to_string()),
        _ => io::Error::new(io::ErrorKind::InvalidData, error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purged_file_is_deleted_and_not_kept_for_reuse() {
        let folder = tempfile::tempdir().unwrap();
        let log = Log::open(folder.path()).unwrap();
        for index in 1..=8 {
            let entry = Entry { index, data: vec![1; 16 << 20].into(), ..Entry::default() };
            let (entries, promises) = (vec![entry], Promises::default());
            let save = Save {
                number: index,
                clear: false,
                entries,
                compact_before: Some(index),
                promises,
            };
            log.write([(1, &save)].into_iter()).unwrap();
        }
        log.purge().unwrap();
        let files = std::fs::read_dir(folder.path()).unwrap();
        let bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        assert!(bytes < 64 << 20, "{bytes} bytes are left of 128 MiB, for one entry of 16");
    }
}
