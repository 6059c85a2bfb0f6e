//! Who has replaced whom.
//!
//! A server that is replaced leaves the map without a trace, so the map cannot tell a `replace`
//! that is run again from one with a mistyped name. An earlier release refuses a new field. So each
//! replacement leaves an empty note beside the map: a key in etcd, or a file in `MAP.replaced/`.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;

use oncue_cache::{ServerEntry, ShardMap};
use oncue_store::encode;
use xxhash_rust::xxh3::xxh3_128;

use super::MapSource;
use crate::{Error, edits, invalid};

impl MapSource {
    /// Makes [`edits::replace`], unless that very replacement has been made and is finished.
    pub fn replace(&self, old: &str, new: &ServerEntry) -> Result<Arc<ShardMap>, Error> {
        // A name need not be fit for a file.
        let note = xxh3_128(&encode(&(&self.latest().cluster, old, &new.name)));
        let note = format!("{note:032x}");
        let is_heir = |it: &ServerEntry| (&it.name, it.address) == (&new.name, new.address);
        self.edit(|map| {
            if map.server_index(old).is_ok() || !map.servers.iter().any(is_heir) {
                edits::replace(map, old, new)?;
                self.leave_note(&note)
            } else if self.has_note(&note)? {
                Ok(())
            } else {
                Err(invalid(format!(
                    "the map has no server {old}, and nothing shows that {} has replaced it; see \
                     `oncue cluster status` for the names. Nothing was changed",
                    new.name
                )))
            }
        })
    }

    fn notes_folder(&self) -> PathBuf {
        let path = &self.0.file.path;
        let mut folder = path.canonicalize().unwrap_or_else(|_| path.clone()).into_os_string();
        folder.push(".replaced");
        folder.into()
    }

    fn leave_note(&self, note: &str) -> Result<(), Error> {
        if let Some(etcd) = self.etcd() {
            return etcd.note_replacement(note);
        }
        let path = self.notes_folder();
        // Another user may own the folder. Without its note, only a repeat of the command fails.
        if let Err(error) = fs::create_dir_all(&path).and_then(|()| File::create(path.join(note))) {
            tracing::warn!("cannot note the replacement in {}: {error}", path.display());
        }
        Ok(())
    }

    /// The file counts with etcd too, since the map may have moved there since.
    fn has_note(&self, note: &str) -> Result<bool, Error> {
        if self.notes_folder().join(note).exists() {
            return Ok(true);
        }
        self.etcd().map_or(Ok(false), |etcd| etcd.has_replacement(note))
    }
}
