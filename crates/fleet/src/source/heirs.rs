//! Who has replaced whom.
//!
//! A server that is replaced leaves the map without a trace, so the map cannot tell a `replace`
//! that is run again from one with a mistyped name. An earlier release refuses a new field. So each
//! replacement leaves an empty note beside the map: a key in etcd, or a file in `MAP.replaced/`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;

use oncue_cache::ServerEntry;
use oncue_store::encode;
use xxhash_rust::xxh3::xxh3_128;

use super::MapSource;
use crate::steward::{Order, Survey};
use crate::{Error, invalid};

impl MapSource {
    /// [Carries out](Order::carry_out) an order, and returns what the operator must be told. A
    /// replacement that has been made and is finished changes nothing.
    pub fn order(&self, order: &Order, survey: &Survey) -> Result<Vec<String>, Error> {
        // The change may be shown its own result, which would have nothing to say.
        let mut warnings = BTreeSet::new();
        self.edit(|map| {
            let Order::Replace(old, new) = order else {
                return order.carry_out(map, survey).map(|it| warnings.extend(it));
            };
            // A name need not be fit for a file.
            let note = format!("{:032x}", xxh3_128(&encode(&(&map.cluster, old, &new.name))));
            let is_heir = |it: &ServerEntry| (&it.name, it.address) == (&new.name, new.address);
            if map.server_index(old).is_ok() || !map.servers.iter().any(is_heir) {
                warnings.extend(order.carry_out(map, survey)?);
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
        })?;
        Ok(warnings.into_iter().collect())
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
