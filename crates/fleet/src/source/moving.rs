//! Giving the map a new home in etcd. It must never have two in which it can be changed.

use std::path::Path;
use std::sync::Arc;

use oncue_cache::{EtcdEntry, ShardMap};

use super::MapSource;
use super::etcd::Etcd;
use super::file::MapFile;
use super::lineage::{check_current, check_follows, check_unedited};
use crate::steward::Survey;
use crate::{Error, invalid};

const HAS_MOVED_ON: &str = "the map has moved elsewhere since this copy was made; run this on the \
    latest `last.toml` from the servers' data folders. If that etcd is gone for good, first delete \
    the key that the map left behind";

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

        let mut closed = None;
        if is_moving {
            // Nothing is closed for the sake of an etcd that cannot be used.
            let found = source.ask(source.0.etcd.as_ref().expect("it was given an etcd"))?;
            closed = Self::close(&own, path, &home)?;
            // A home that the map has left is opened again only from where the map now is.
            let old_home = own.etcd.as_ref().map(home_of);
            let is_elsewhere = |it: &EtcdEntry| *it != home && Some(it) != old_home.as_ref();
            if closed.is_none() && found.moved_to().is_some_and(is_elsewhere) {
                return Err(invalid(HAS_MOVED_ON.into()));
            }
        }
        // The two may be one etcd under two names, which this opens again.
        let carried = closed.iter().try_for_each(|it| source.learn_copy((*it.latest()).clone()));
        let stored = carried.and_then(|()| {
            source.edit_in_etcd(check_follows, check, |etcd, before, map| match is_moving {
                true => etcd.swap_home(before, map, None),
                false => etcd.swap(before, map),
            })
        });
        if let (Err(_), Some(old)) = (&stored, &closed) {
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

    /// The way to a map that has left `old`: that of this process's file, once that has changed,
    /// and until then the old login. The old `ca_file` decides who may be shown that.
    pub(super) fn successor(&self, old: &Etcd, moved_to: &EtcdEntry) -> Result<Etcd, Error> {
        let in_file = self.0.file.load().ok().and_then(|map| map.etcd);
        let changed = in_file.filter(|it| home_of(it) != home_of(old.entry()));
        Etcd::new(changed.unwrap_or(with_login_of(old, moved_to)))
    }

    /// Closes the map in the etcd that `own` names. Returns that, unless it showed no open map.
    fn close(own: &ShardMap, path: &Path, new_home: &EtcdEntry) -> Result<Option<Self>, Error> {
        // At version zero it takes what etcd has, so that no edit of the file is put there.
        let shown =
            Self::of(ShardMap { version: 0, ..own.clone() }, MapFile::new(path)).and_then(|old| {
                let stored = old.ask(old.0.etcd.as_ref().expect("the map lives in etcd"))?;
                Ok(stored.map().is_some().then(|| (old, stored.moved_to().cloned())))
            });
        let warn = |error: &Error| {
            oncue_log::say!("warning: the former etcd is not closed, so keep it stopped: {error}");
        };
        let old = match shown.inspect_err(warn) {
            Ok(Some((old, None))) => old,
            Ok(Some((_, Some(home)))) if home != *new_home => {
                return Err(invalid(HAS_MOVED_ON.into()));
            }
            _ => return Ok(None),
        };
        match old.set_home(own, Some(new_home)) {
            Err(Error::Etcd(text)) => {
                Err(Error::Etcd(format!("{text}. To leave that etcd as it is, stop it first")))
            }
            result => result.map(|_| Some(old)),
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

/// Without the login, which is each machine's own.
fn home_of(entry: &EtcdEntry) -> EtcdEntry {
    EtcdEntry { endpoints: entry.endpoints.clone(), key: entry.key.clone(), ..Default::default() }
}

pub(super) fn with_login_of(old: &Etcd, home: &EtcdEntry) -> EtcdEntry {
    EtcdEntry { endpoints: home.endpoints.clone(), key: home.key.clone(), ..old.entry().clone() }
}
