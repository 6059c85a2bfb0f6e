//! The records in an etcd that the map has left.
//!
//! A server that cannot follow a move goes on recording in the old home. Its folder then names that
//! home, with the login that worked there, and so does any copy of the folder that lacks those
//! writes. So a server that starts takes what is there to the new home first.

use std::path::{Path, PathBuf};

use oncue_cache::{EtcdEntry, ShardMap};
use oncue_store::Checkpoint;

use super::MapSource;
use super::etcd::Etcd;
use super::home::{HOMES_MAX, home_of};
use crate::Error;

/// It outlasts the folder's copy of the map, which each start replaces.
const NOTE_FILE: &str = "former.toml";
/// Takes the place of a server's name, for the records that come from a former home.
pub(super) const CARRIER: &str = "use-etcd";

/// A home whose records have yet to be carried.
#[derive(Default)]
pub(super) struct Former {
    pub(super) way: Option<EtcdEntry>,
    note: Option<PathBuf>,
}

impl MapSource {
    /// Comes before a server starts, with [its copy](oncue_cache::Server::kept_map) of the map. If
    /// that names another etcd, [`Self::kept_entries`] has what was recorded there too.
    pub fn remember_former_home(&self, kept_map: &Path) -> Result<(), Error> {
        let (Some(etcd), note) = (self.etcd(), kept_map.with_file_name(NOTE_FILE)) else {
            return Ok(());
        };
        let has_left = |it: &ShardMap| {
            !it.is_foreign_to(&self.latest())
                && it.etcd.as_ref().is_some_and(|way| home_of(way) != home_of(etcd.entry()))
        };
        let load = |path| ShardMap::load(path).ok().filter(has_left);
        let former = match load(&note) {
            Some(noted) => Some(noted),
            None => load(kept_map).map(|kept| kept.save(&note).map(|()| kept)).transpose()?,
        };
        *self.0.former.lock() = Former { way: former.and_then(|it| it.etcd), note: Some(note) };
        Ok(())
    }

    /// What `home` has recorded, and what the former ones have, which it is given too.
    pub(super) fn entries_of_all_homes(
        &self,
        home: &Etcd,
    ) -> Result<Vec<(u64, Checkpoint)>, Error> {
        let (mut former, mut entries) = (self.0.former.lock(), Vec::new());
        // A process that has followed a move by itself still has the file from before it.
        for first in former.way.iter().chain([home.entry()]) {
            // Such an etcd is meant to be stopped for good, so no start waits for it.
            if let Err(error) = self.read_homes(first.clone(), home, &mut entries) {
                tracing::warn!("going on without the records in the map's former etcd: {error}");
            }
        }
        if entries.is_empty() || home.add_reached(CARRIER, &entries).is_ok() {
            // If it stays, the next start only looks again.
            drop(std::mem::take(&mut *former).note.map(std::fs::remove_file));
        }
        entries.extend(home.all_reached()?);
        entries.sort_unstable();
        entries.dedup();
        Ok(entries)
    }

    /// Adds the entries of each home that the map has had from this one on, but for the `last`.
    fn read_homes(
        &self,
        mut way: EtcdEntry,
        last: &Etcd,
        entries: &mut Vec<(u64, Checkpoint)>,
    ) -> Result<(), Error> {
        for _ in 0..HOMES_MAX {
            if home_of(&way) == home_of(last.way()) {
                break;
            }
            let etcd = last.redirect(way.clone())?;
            let stored = etcd.get(&self.latest())?;
            if stored.map().is_some_and(|it| it.is_foreign_to(&self.latest())) {
                break;
            }
            entries.extend(etcd.all_reached()?);
            let Some(EtcdEntry { endpoints, key, .. }) = stored.moved_to().cloned() else { break };
            way = EtcdEntry { endpoints, key, ..way };
        }
        Ok(())
    }
}
