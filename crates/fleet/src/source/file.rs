//! Changing a map's file in one step.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use oncue_cache::ShardMap;
use oncue_files::Turn;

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

/// Replaces the map at `path` with what `change` makes of it, and returns that.
pub(super) fn swap(
    path: &Path,
    mut change: impl FnMut(&ShardMap) -> Result<ShardMap, Error>,
) -> Result<ShardMap, Error> {
    let in_file = |cause| oncue_cache::Error::File { path: path.into(), cause };
    let (started, mut patience) = (Instant::now(), PATIENCE);
    while started.elapsed() < TIME_MAX {
        // Most changes change nothing, and need not disturb the other writers.
        let before = ShardMap::load(path)?;
        if change(&before)? == before {
            return Ok(before);
        }
        let turn = Turn::begin(path, patience, started + TIME_MAX).map_err(in_file)?;
        let after = change(&ShardMap::load(path)?)?;
        if turn.finish(after.to_toml()?.as_bytes()).map_err(in_file)? {
            return Ok(after);
        }
        patience += PATIENCE;
    }
    Err(invalid(format!("others keep changing {}; try again", path.display())))
}
