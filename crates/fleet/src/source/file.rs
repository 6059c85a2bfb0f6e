//! Changing a map's file in one step.

use std::path::Path;
use std::time::{Duration, Instant};

use oncue_cache::ShardMap;
use oncue_files::Turn;

use crate::{Error, invalid};

/// How long another writer is waited for. A writer waits longer after each turn that it loses, so
/// that some writer gets through however slow the disk is.
const PATIENCE: Duration = Duration::from_secs(1);
const TIME_MAX: Duration = Duration::from_secs(60);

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
