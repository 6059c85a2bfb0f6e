//! A backup of the keys that a restore replaces, which stays unless that succeeds.
//!
//! No check can promise that it will: a writer, a move or another program may take the room, a
//! shard may stop, and the command may be killed.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use oncue_cache::{Cache, ShardMap};

use super::progress::unix_ms;
use super::reader::Reader;
use super::take;

const UNSAVED: &str = "the keys to be replaced were not saved";

pub(super) struct Replaced {
    path: PathBuf,
}

impl Replaced {
    /// Once this returns, the keys are on the disk.
    pub(super) fn save(
        folder: &Path,
        caches: (&ShardMap, &[(String, Cache)]),
        (reader, rate_mib): (&Reader, u32),
    ) -> Result<Self> {
        // Each run has its own, since one that repeats a failed run finds the old keys gone.
        let name = format!("replaced-keys-{}-{:08x}", unix_ms() / 1000, rand::random::<u32>());
        let path = folder.join(name);
        let saved = take::save(&path, caches, (reader, rate_mib.max(take::RATE_MIB)), || Ok(()))
            .with_context(|| {
                format!("{UNSAVED} in {} (--keep-in names another folder)", folder.display())
            })?;
        oncue_log::say!("the old {saved} stay in {} unless this succeeds", path.display());
        Ok(Self { path })
    }

    pub(super) fn advice(&self) -> String {
        format!("the old keys are in {}, which `restore --replace` puts back", self.path.display())
    }

    /// For when the keys are still in the cluster, or all the new ones are.
    pub(super) fn discard(&self) {
        if let Err(error) = fs::remove_file(&self.path) {
            oncue_log::say!("warning: cannot delete {}: {error}", self.path.display());
        }
    }
}
