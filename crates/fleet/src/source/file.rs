//! Reading a map's file, and changing it in one step.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use oncue_cache::ShardMap;
use oncue_files::Turn;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use crate::{Error, invalid};

/// How long another writer is waited for. A writer waits longer after each turn that it loses, so
/// that some writer gets through however slow the disk is.
const PATIENCE: Duration = Duration::from_secs(1);
const TIME_MAX: Duration = Duration::from_secs(60);

/// See [`oncue_cache::MapSeen::file`].
pub(super) type Mark = (u64, i64, i64);

/// The same on all machines that mount one file. No copy has it, even one that keeps the dates.
pub(super) fn mark(path: &Path) -> Option<Mark> {
    path.metadata().ok().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
}

pub(super) fn check_reaches(in_file: &ShardMap, seen_version: u64) -> Result<(), Error> {
    if in_file.version >= seen_version {
        return Ok(());
    }
    Err(invalid(format!(
        "the map's file has version {}, and a server has read version {seen_version} and takes \
         only a higher one; put back the latest `last.toml` from the servers' data folders, and \
         give it version {}",
        in_file.version,
        seen_version + 1
    )))
}

/// A map's file.
pub(super) struct MapFile {
    pub(super) path: PathBuf,
    /// The hash of the text that it last had, and that map. A large one is slow to parse.
    last: Mutex<Option<(u128, ShardMap)>>,
}

impl MapFile {
    pub(super) fn new(path: &Path) -> Self {
        Self { path: path.into(), last: Mutex::default() }
    }

    pub(super) fn load(&self) -> Result<ShardMap, Error> {
        let text = fs::File::open(&self.path).and_then(oncue_files::read_text);
        let text = text.map_err(|cause| self.error(cause))?;
        let (hash, mut last) = (xxh3_128(text.as_bytes()), self.last.lock());
        let map = match last.take_if(|(last_hash, _)| *last_hash == hash) {
            Some((_, map)) => map,
            None => ShardMap::parse(&text, self.path.display())?,
        };
        Ok(last.insert((hash, map)).1.clone())
    }

    /// Replaces the map with what `change` makes of it, and returns that.
    pub(super) fn swap(
        &self,
        mut change: impl FnMut(&ShardMap) -> Result<ShardMap, Error>,
    ) -> Result<ShardMap, Error> {
        let in_file = |cause| self.error(cause);
        let (started, mut patience) = (Instant::now(), PATIENCE);
        while started.elapsed() < TIME_MAX {
            // Most changes change nothing, and need not disturb the other writers.
            let before = self.load()?;
            if change(&before)? == before {
                return Ok(before);
            }
            let turn = Turn::begin(&self.path, patience, started + TIME_MAX).map_err(in_file)?;
            let after = change(&self.load()?)?;
            let text = after.to_toml()?;
            if turn.finish(text.as_bytes()).map_err(in_file)? {
                *self.last.lock() = Some((xxh3_128(text.as_bytes()), after.clone()));
                return Ok(after);
            }
            patience += PATIENCE;
        }
        Err(invalid(format!("others keep changing {}; try again", self.path.display())))
    }

    fn error(&self, cause: io::Error) -> oncue_cache::Error {
        let cause = match cause.kind() {
            io::ErrorKind::ResourceBusy => {
                io::Error::other("a file that is a mount cannot be replaced, so mount its folder")
            }
            _ => cause,
        };
        oncue_cache::Error::File { path: self.path.clone(), cause }
    }
}
