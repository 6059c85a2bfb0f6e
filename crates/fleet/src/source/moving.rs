//! Giving the map a new home in etcd. It must never have two in which it can be changed.

use std::path::Path;
use std::sync::Arc;

use oncue_cache::{EtcdEntry, ShardMap};

use super::MapSource;
use super::etcd::{Etcd, Stored};
use super::file::MapFile;
use super::former::CARRIER;
use super::home::{HOMES_MAX, home_of};
use super::lineage::{
    check_current, check_follows, check_unedited, check_whole, with_later_wishes,
};
use crate::steward::Survey;
use crate::{Error, invalid};

const HAS_MOVED_ON: &str = "the map has moved elsewhere since this copy was made; run this on the \
    latest `last.toml` from the servers' data folders, with the `[etcd]` table that `use-etcd` \
    last wrote. If that etcd is gone for good, first delete the key that the map left behind";
const IS_OVERTAKEN: &str = "another `use-etcd` has moved the map out of that etcd; if it was \
    interrupted, run that one again. If no etcd takes changes even then, and no `use-etcd` is \
    running, delete the map's key in the one that is to have the map, and run this again";
const MAY_BE_CLOSED: &str = "The former etcd may be closed already, so run this again. If that \
    keeps failing there, stop it first, and keep it stopped";
const STAYS_CLOSED: &str = "The former etcd stays closed, since the new one may have the map, so \
    run this again. To give the move up, stop the new etcd for good, run `oncue cluster status` on \
    this file, delete the map's key in the former etcd, run `use-etcd` with that one, and restart \
    the nodes";

/// A home that the map has left.
struct Closed {
    old: MapSource,
    /// The tag of the only closed head that this may open again. Any other was closed later.
    replaces: Option<String>,
}

impl MapSource {
    /// Puts a file's map in etcd, and makes the file point there. If etcd has a map already, it
    /// must be this cluster's, and the later of the two is kept. It fails, and changes neither, if
    /// that would lose an edit of the file, or undo what etcd has of the shards and servers.
    ///
    /// If the file names another etcd, and that answers, its map counts likewise, and can no longer
    /// be changed there, even if the move then fails.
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
        let given = own.clone();
        let check = |latest: &mut ShardMap| {
            check_unedited(&given, latest).and_then(|()| check_current(latest, survey))
        };

        let new = source.etcd().expect("it was given an etcd");
        let found = source.ask(&new)?;
        // Now, so that the operator's word comes after it. Whoever takes a warrant looks again.
        drop(source.notice_restore(&new));
        // Nothing is closed for the sake of an etcd that takes no writes, or not this map.
        let rehearse = |old: &Self, left: Option<&ShardMap>| {
            new.check_takes_writes()?;
            let map = ShardMap { etcd: Some(new.entry().clone()), ..given.clone() };
            let trial = Self::of(map, MapFile::new(path))?;
            trial.ask(&trial.etcd().expect("it was given an etcd"))?;
            trial.learn_copy(ShardMap::clone(&old.latest()))?;
            let accept = |_: &_, _: &_, map: &Arc<ShardMap>| Ok(map.check().map(|()| true)?);
            trial.edit_in_etcd(check_arrival(&found, left), check, accept).map(drop)
        };
        let closed = match is_moving {
            true => source.close_last_home(own, &new, &found, rehearse)?,
            false => None,
        };
        // The two may be one etcd under two names, which this opens again.
        let carried = closed.iter().try_for_each(|Closed { old, .. }| {
            source.learn_copy(ShardMap::clone(&old.latest()))?;
            // First, since a server that finds the map there believes the record beside it.
            let old = old.etcd().expect("the map lived in etcd");
            source.carry_seals(&old, &new, survey)?;
            match &old.all_reached()?[..] {
                [] => Ok(()),
                entries => new.add_reached(CARRIER, entries),
            }
        });
        let replaces = closed.as_ref().and_then(|it| it.replaces.as_deref()).unwrap_or(found.tag());
        let left = closed.as_ref().map(|it| it.old.latest());
        let check_copy = check_arrival(&found, left.as_deref());
        let stored = carried.and_then(|()| {
            source.edit_in_etcd(check_copy, check, |etcd, before, map| match is_moving {
                true if leads_past(before, &home) && before.tag() != replaces => {
                    Err(invalid(IS_OVERTAKEN.into()))
                }
                true => etcd.swap_home(before, map, None),
                false => etcd.swap(before, map, false),
            })
        });
        let stored = stored.map_err(|error| match error {
            Error::Etcd(text) if closed.is_some() => Error::Etcd(format!("{text}. {STAYS_CLOSED}")),
            error => error,
        })?;
        source.0.former.lock().way = closed.and_then(|it| Some(it.old.etcd()?.way().clone()));
        source.rewrite_file(&stored).map(|()| source)
    }

    /// Closes the home that `own` leads to, for the `new` one, which has just shown `found`.
    /// It returns `None` if there is nothing to carry over.
    fn close_last_home(
        &self,
        mut own: ShardMap,
        new: &Etcd,
        found: &Stored,
        rehearse: impl Fn(&Self, Option<&ShardMap>) -> Result<(), Error>,
    ) -> Result<Option<Closed>, Error> {
        let (path, home) = (&self.0.file.path, home_of(new.way()));
        let former = Self::ask_last_home(&mut own, path, &home)?;
        // A home that the map has left is opened again only from where the map now is.
        let old_home = own.etcd.as_ref().map(home_of);
        let is_elsewhere = |it: &EtcdEntry| *it != home && Some(it) != old_home.as_ref();
        let is_its_turn = former.as_ref().is_some_and(|it| it.1.replaces() == Some(found.tag()));
        let version = |stored: &Stored| stored.map().map(|map| map.version);
        let ask_new = || self.ask(new);
        match former {
            // If it is closed already, this very move was interrupted.
            Some((old, left)) if is_open(&left) || version(&left) > version(found) => {
                rehearse(&old, left.map().map(Arc::as_ref))?;
                old.close(&own, &home, ask_new).map(Some)
            }
            _ if found.moved_to().is_some_and(is_elsewhere) && !is_its_turn => {
                Err(invalid(HAS_MOVED_ON.into()))
            }
            // A steward would refill an empty one.
            Some((_, left)) if left.map().is_none() => {
                rehearse(self, None)?;
                let map = ShardMap { etcd: own.etcd, ..ShardMap::clone(&self.latest()) };
                Self::of(map.clone(), MapFile::new(path))?.close(&map, &home, ask_new).map(Some)
            }
            Some((_, left)) if found.replaces() == Some(left.tag()) => {
                Err(invalid(IS_OVERTAKEN.into()))
            }
            Some((old, left)) if !is_open(found) => {
                Ok(Some(Closed { old, replaces: left.replaces().map(String::from) }))
            }
            _ => Ok(None),
        }
    }

    fn rewrite_file(&self, stored: &ShardMap) -> Result<(), Error> {
        self.0.file.swap(|kept| {
            if kept.version > stored.version || kept.is_foreign_to(stored) {
                let path = self.0.file.path.display();
                return Err(invalid(format!("{path} has just changed; run this again")));
            }
            Ok(ShardMap::clone(stored))
        })?;
        Ok(())
    }

    /// The home that the map leaves for `home`, which `own` then names. A server's copy names the
    /// one that it started with, so this follows earlier moves, but only if they lead to `home`.
    fn ask_last_home(
        own: &mut ShardMap,
        path: &Path,
        home: &EtcdEntry,
    ) -> Result<Option<(Self, Stored)>, Error> {
        for moves in 0..HOMES_MAX {
            let former = Self::ask_former_home(own, path);
            match former.as_ref().and_then(|it| it.1.moved_to().cloned()) {
                Some(next) if next != *home => {
                    let EtcdEntry { endpoints, key, .. } = next;
                    own.etcd = own.etcd.take().map(|login| EtcdEntry { endpoints, key, ..login });
                }
                None if moves > 0 => break,
                _ => return Ok(former),
            }
        }
        Err(invalid(HAS_MOVED_ON.into()))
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

    /// Leaves the map itself as it is. Fails if neither it nor `own` comes from the other.
    fn close(
        self,
        own: &ShardMap,
        new_home: &EtcdEntry,
        ask_new: impl Fn() -> Result<Stored, Error>,
    ) -> Result<Closed, Error> {
        let is_same = |stored: &ShardMap| stored == own || own.is_stripped_copy_of(stored);
        let check = |stored: &mut ShardMap| match stored.version > own.version || is_same(stored) {
            true => check_unedited(own, stored),
            false => check_whole(own).and_then(|()| check_follows(own, Some(stored))),
        };
        let mut replaces = None;
        let closed = self.edit_in_etcd(check_follows, check, |etcd, before, map| {
            if leads_past(before, new_home) {
                return Err(invalid(HAS_MOVED_ON.into()));
            }
            // Read after `before`, so that if the swap succeeds, the map was still here by then.
            let tag = match before.replaces() {
                Some(tag) => tag.to_owned(),
                None => ask_new()?.tag().to_owned(),
            };
            etcd.swap_home(before, map, Some((new_home, replaces.insert(tag))))
        });
        match closed {
            Err(Error::Etcd(text)) => Err(Error::Etcd(format!("{text}. {MAY_BE_CLOSED}"))),
            result => result.map(|_| Closed { old: self, replaces }),
        }
    }
}

/// [`check_follows`], for a home that has shown `found`, and a map that was `left` in another.
fn check_arrival(
    found: &Stored,
    left: Option<&ShardMap>,
) -> impl Fn(&ShardMap, Option<&ShardMap>) -> Result<(), Error> {
    let closed = found.moved_to().and(found.map()).map(Arc::as_ref);
    move |own, stored| match closed.zip(left).filter(|_| stored == closed) {
        Some((closed, left)) => check_follows(own, Some(&with_later_wishes(closed, left))),
        None => check_follows(own, stored),
    }
}

fn leads_past(stored: &Stored, home: &EtcdEntry) -> bool {
    stored.moved_to().is_some_and(|it| it != home)
}

fn is_open(stored: &Stored) -> bool {
    stored.map().is_some() && stored.moved_to().is_none()
}
