//! Giving the map a new home in etcd. It must never have two in which it can be changed.

use std::path::Path;
use std::sync::Arc;

use oncue_cache::{EtcdEntry, ShardMap};

use super::MapSource;
use super::etcd::Stored;
use super::file::MapFile;
use super::home::home_of;
use super::lineage::{check_current, check_follows, check_unedited};
use crate::steward::Survey;
use crate::{Error, invalid};

const HAS_MOVED_ON: &str = "the map has moved elsewhere since this copy was made; run this on the \
    latest `last.toml` from the servers' data folders. If that etcd is gone for good, first delete \
    the key that the map left behind";
/// Takes the place of a server's name, for the records that come from a former home.
const CARRIER: &str = "use-etcd";

impl MapSource {
    /// Puts a file's map in etcd, and makes the file point there. If etcd has a map already, it
    /// must be this cluster's, and the later of the two is kept. It fails, and changes neither, if
    /// that would lose an edit of the file, or undo what etcd has of the shards and servers.
    ///
    /// If the file names another etcd, and that answers, its map counts likewise, and can no longer
    /// be changed there.
    pub fn move_to_etcd(path: &Path, entry: EtcdEntry) -> Result<Self, Error> {
        Self::move_to_etcd_after(&Survey::default(), path, entry)
    }

    /// The same, but it also fails if the servers in `survey` knew of a later map.
    pub fn move_to_etcd_after(
        survey: &Survey,
        path: &Path,
        entry: EtcdEntry,
    ) -> Result<Self, Error> {
        let file = MapFile::new(path);
        let own = file.load()?;
        let home = home_of(&entry);
        let is_moving = own.etcd.as_ref().is_some_and(|old| home_of(old) != home);
        let source = Self::of(ShardMap { etcd: Some(entry), ..own.clone() }, file)?;
        let check = |latest: &mut ShardMap| {
            check_unedited(&own, latest).and_then(|()| check_current(latest, survey))
        };

        let new = source.etcd().expect("it was given an etcd");
        let (mut closed, mut was_open) = (None, false);
        if is_moving {
            // Nothing is closed for the sake of an etcd that cannot be used.
            let found = source.ask(&new)?;
            // A home that the map has left is opened again only from where the map now is.
            let old_home = own.etcd.as_ref().map(home_of);
            let is_elsewhere = |it: &EtcdEntry| *it != home && Some(it) != old_home.as_ref();
            let version = |stored: &Stored| stored.map().map(|map| map.version);
            match Self::ask_former_home(&own, path) {
                Some((_, left)) if left.moved_to().is_some_and(|it| *it != home) => {
                    return Err(invalid(HAS_MOVED_ON.into()));
                }
                // If it is closed already, this very move was interrupted.
                Some((old, left)) if is_open(&left) || version(&left) > version(&found) => {
                    (closed, was_open) = (Some(old.close(&own, &home)?), is_open(&left));
                }
                _ if found.moved_to().is_some_and(is_elsewhere) => {
                    return Err(invalid(HAS_MOVED_ON.into()));
                }
                // A steward would refill an empty one.
                Some((_, left)) if left.map().is_none() => {
                    let mut map = ShardMap::clone(&source.latest());
                    check(&mut map)?;
                    map.etcd.clone_from(&own.etcd);
                    closed = Some(Self::of(map.clone(), MapFile::new(path))?.close(&map, &home)?);
                }
                former => closed = former.map(|it| it.0).filter(|_| !is_open(&found)),
            }
        }
        // The two may be one etcd under two names, which this opens again.
        let carried = closed.iter().try_for_each(|old| {
            source.learn_copy(ShardMap::clone(&old.latest()))?;
            // First, since a server that finds the map there believes the record beside it.
            match &old.etcd().expect("the map lived in etcd").all_reached()?[..] {
                [] => Ok(()),
                entries => new.add_reached(CARRIER, entries),
            }
        });
        let stored = carried.and_then(|()| {
            source.edit_in_etcd(check_follows, check, |etcd, before, map| match is_moving {
                true => etcd.swap_home(before, map, None),
                false => etcd.swap(before, map, false),
            })
        });
        if let (Err(_), Some(old), true) = (&stored, &closed, was_open) {
            // If this fails too, whoever tries a change there is told how to finish.
            drop(old.set_home(&own, None));
        }
        let stored = stored?;
        source.0.file.swap(|kept| {
            if kept.version > stored.version || kept.is_foreign_to(&stored) {
                let path = path.display();
                return Err(invalid(format!("{path} has just changed; run this again")));
            }
            Ok(ShardMap::clone(&stored))
        })?;
        Ok(source)
    }

    /// The etcd that `own` names, and what it holds, if it answers.
    fn ask_former_home(own: &ShardMap, path: &Path) -> Option<(Self, Stored)> {
        // At version zero it takes what etcd has, so that no edit of the file is put there.
        let shown =
            Self::of(ShardMap { version: 0, ..own.clone() }, MapFile::new(path)).and_then(|old| {
                let stored = old.ask(&old.etcd().expect("the map lives in etcd"))?;
                Ok((old, stored))
            });
        let warn = |error: &Error| {
            oncue_log::say!("warning: the former etcd is not closed, so keep it stopped: {error}");
        };
        shown.inspect_err(warn).ok()
    }

    fn close(self, own: &ShardMap, new_home: &EtcdEntry) -> Result<Self, Error> {
        match self.set_home(own, Some(new_home)) {
            Err(Error::Etcd(text)) => {
                Err(Error::Etcd(format!("{text}. To leave that etcd as it is, stop it first")))
            }
            result => result.map(|_| self),
        }
    }

    /// Leaves the map itself as it is. Fails if neither it nor `own` comes from the other.
    fn set_home(
        &self,
        own: &ShardMap,
        moved_to: Option<&EtcdEntry>,
    ) -> Result<Arc<ShardMap>, Error> {
        let check = |stored: &mut ShardMap| match stored.version > own.version || stored == own {
            true => check_unedited(own, stored),
            false => check_follows(own, Some(stored)),
        };
        self.edit_in_etcd(check_follows, check, |etcd, before, map| {
            etcd.swap_home(before, map, moved_to)
        })
    }
}

fn is_open(stored: &Stored) -> bool {
    stored.map().is_some() && stored.moved_to().is_none()
}
