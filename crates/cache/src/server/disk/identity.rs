//! Whose data a folder holds, so that a wrong folder or a wrong map is an error and not a wrong answer.

use std::path::Path;

use oncue_store::{decode, encode};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::server::ServerConfig;
use crate::server::shared::Slot;

/// Raised whenever a release can no longer read the folders of the one before.
const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct Identity {
    format: u32,
    server: String,
    map_version: u64,
    /// The id, cache and number of each.
    shards: Vec<(u64, String, usize)>,
}

impl Identity {
    pub(super) fn new(config: &ServerConfig, slots: &[Slot]) -> Self {
        let shards = slots.iter().map(|slot| (slot.id, slot.cache.clone(), slot.shard)).collect();
        Self {
            format: FORMAT,
            server: config.name.clone(),
            map_version: config.map.version,
            shards,
        }
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    /// Checks that a folder with the identity `saved` may be used under this one.
    pub(super) fn check(&self, saved: Option<&[u8]>, folder: &Path) -> Result<(), Error> {
        let Some(saved) = saved else { return Ok(()) };
        let problem = match decode::<Self>(saved) {
            Ok(saved) if saved.format == FORMAT => self.conflict_with(&saved),
            _ => Some("was written by another release; run that one".into()),
        };
        problem.map_or(Ok(()), |problem| {
            Err(Error::Invalid(format!("{} {problem}", folder.display())))
        })
    }

    fn conflict_with(&self, saved: &Self) -> Option<String> {
        let Self { server, map_version, .. } = saved;
        if *server != self.server {
            return Some(format!(
                "belongs to the server {server}; give {} its own folder",
                self.server
            ));
        }
        if *map_version > self.map_version {
            return Some(format!(
                "has been used with version {map_version} of the map; use that or a later one"
            ));
        }
        let (_, cache, shard) = saved.shards.iter().find(|shard| !self.shards.contains(shard))?;
        Some(format!(
            "holds shard {shard} of {cache}, which this map places differently; \
             shards cannot move, so use the map that it was written with"
        ))
    }
}
