//! The log of all a server's shards, in `raft-engine`.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use oncue_store::{Entry, Promises, Save, decode, encode};
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};

use super::zeroing::ZeroingFileSystem;

const PROMISES: &[u8] = b"promises";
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

pub(in crate::server) struct Log(Engine<ZeroingFileSystem>);

impl Log {
    pub(super) fn open(folder: &Path) -> io::Result<Self> {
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
        reading(|| Engine::open_with_file_system(config, Arc::new(ZeroingFileSystem)))
            .map(Self)
            .map_err(|error| match error.kind() {
                // It tries to cut the bad end off a file that is not the last, which it has open read-only.
                io::ErrorKind::InvalidInput => io::Error::new(io::ErrorKind::InvalidData, error),
                _ => error,
            })
    }

    pub(super) fn identity(&self) -> Option<Vec<u8>> {
        self.0.get(SERVER_GROUP, IDENTITY)
    }

    pub(super) fn set_identity(&self, identity: Vec<u8>) -> io::Result<()> {
        if self.identity().as_ref() == Some(&identity) {
            return Ok(());
        }
        let mut batch = LogBatch::default();
        batch.put(SERVER_GROUP, IDENTITY.into(), identity).map_err(convert)?;
        self.0.write(&mut batch, true).map(drop).map_err(convert)
    }

    pub(super) fn erase(&self, shard_id: u64) -> io::Result<()> {
        let mut batch = LogBatch::default();
        batch.add_command(shard_id, Command::Clean);
        self.0.write(&mut batch, true).map(drop).map_err(convert)
    }

    pub(super) fn promises(&self, shard_id: u64) -> Option<Promises> {
        decode(&self.0.get(shard_id, PROMISES)?).ok()
    }

    /// Hands over a shard's entries in order, up to the first that cannot be read.
    pub(super) fn replay(&self, shard_id: u64, mut take: impl FnMut(Entry)) -> io::Result<()> {
        let Some((first, last)) = self.0.first_index(shard_id).zip(self.0.last_index(shard_id))
        else {
            return Ok(());
        };
        for index in first..=last {
            let entry = reading(|| self.0.get_entry::<Entries>(shard_id, index))?;
            take(entry.ok_or(io::ErrorKind::InvalidData)?);
        }
        Ok(())
    }

    /// Writes the saves as one atomic batch, and flushes it. If it fails, it may be tried again.
    pub(in crate::server) fn write<'a>(
        &self,
        saves: impl Iterator<Item = (u64, &'a Save)>,
    ) -> io::Result<()> {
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
        self.0.write(&mut batch, true).map(drop).map_err(convert)
    }

    pub(in crate::server) fn purge(&self) -> io::Result<()> {
        self.0.purge_expired_files().map(drop).map_err(convert)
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
