//! The etcd that a running process uses, once the map has left the one in its file.
//!
//! It settles in a new home when that has shown it the map, and from then on reads, changes,
//! records and takes warrants only there. The former one may come back empty, and forget the move.

use std::sync::Arc;

use oncue_cache::EtcdEntry;

use super::MapSource;
use super::etcd::{Etcd, Stored};
use crate::{Error, invalid};

/// Homes that name each other must not be asked without a pause.
pub(super) const HOMES_MAX: usize = 16;

pub(super) struct Home {
    etcd: Arc<Etcd>,
    /// Where the map had gone, when that etcd last had one.
    moved_to: Option<EtcdEntry>,
}

impl Home {
    pub(super) fn at(etcd: Arc<Etcd>) -> Self {
        Self { etcd, moved_to: None }
    }
}

impl MapSource {
    pub(super) fn etcd(&self) -> Option<Arc<Etcd>> {
        self.0.etcd.as_ref().map(|home| Arc::clone(&home.lock().etcd))
    }

    /// Runs nothing if another thread has left `etcd` meanwhile.
    fn if_home<T>(&self, etcd: &Etcd, run: impl FnOnce(&mut Home) -> T) -> Option<T> {
        let mut home = self.0.etcd.as_ref()?.lock();
        std::ptr::eq(&*home.etcd, etcd).then(|| run(&mut home))
    }

    pub(super) fn is_home(&self, etcd: &Etcd) -> bool {
        self.if_home(etcd, |_| ()).is_some()
    }

    pub(super) fn note_move(&self, etcd: &Etcd, stored: &Stored) {
        if stored.map().is_some() {
            self.if_home(etcd, |home| home.moved_to = stored.moved_to().cloned());
        }
    }

    /// Where the map has gone from `etcd`, which has just shown `stored`. One that lacks the map
    /// cannot tell, so what it showed before counts then, and so does this process's file.
    pub(super) fn next_home(&self, etcd: &Etcd, stored: &Stored) -> Option<EtcdEntry> {
        if stored.moved_to().is_some() || stored.map() == Some(&self.latest()) {
            return stored.moved_to().cloned();
        }
        // A process that has followed the map may be ahead of its file.
        let is_first = etcd.way() == etcd.entry();
        let in_file = || self.new_way(etcd).filter(|_| is_first).map(|it| home_of(&it));
        let seen = self.if_home(etcd, |home| home.moved_to.clone())?;
        seen.or_else(in_file).filter(|it| *it != home_of(etcd.way()))
    }

    /// The way in this process's file, if that leads elsewhere than it did at the start.
    fn new_way(&self, etcd: &Etcd) -> Option<EtcdEntry> {
        let in_file = self.0.file.load().ok()?.etcd;
        in_file.filter(|it| home_of(it) != home_of(etcd.entry()))
    }

    /// A process may have followed the map with a login that its new file no longer has.
    pub(super) fn take_new_login(&self) {
        if let Some(etcd) = self.etcd().filter(|it| it.way() != it.entry())
            && let Some(way) = self.new_way(&etcd)
            && (way != *etcd.way() && home_of(&way) == home_of(etcd.way()))
            && let Ok(new) = etcd.redirect(way)
        {
            self.if_home(&etcd, |home| home.etcd = Arc::new(new));
        }
    }

    /// Asks etcd, and follows the map from there. It fails if the new home lacks the map, as in the
    /// middle of a move. That move may yet be undone, so the next call begins at the old one.
    pub(super) fn ask_home(&self) -> Result<(Arc<Etcd>, Stored), Error> {
        let first = self.etcd().expect("the map lives in etcd");
        let (mut etcd, mut has_tried_file) = (Arc::clone(&first), false);
        for _ in 0..HOMES_MAX {
            let stored = self.ask(&etcd).or_else(|error| {
                // One that is down tells no more than an empty one, and may be left likewise.
                let nothing = Stored::default();
                self.next_home(&etcd, &nothing).map(|_| nothing).ok_or(error)
            })?;
            let Some(home) = self.next_home(&etcd, &stored) else {
                if !Arc::ptr_eq(&etcd, &first) {
                    if stored.map() != Some(&self.latest()) {
                        return Err(has_left_for(etcd.way()));
                    }
                    self.if_home(&first, |home| *home = Home::at(Arc::clone(&etcd)));
                }
                return Ok((etcd, stored));
            };
            // Until the file has changed, the old `ca_file` decides who is shown the old login.
            let in_file = self.new_way(&etcd).filter(|it| home_of(it) != home_of(etcd.way()));
            // The file may know better than the first home, unless it has only led back there.
            let trusts_file = etcd.way() == etcd.entry() && !has_tried_file;
            has_tried_file |= trusts_file;
            let in_file = in_file.filter(|it| trusts_file || home_of(it) == home);
            let EtcdEntry { endpoints, key, .. } = home;
            let way = in_file.unwrap_or(EtcdEntry { endpoints, key, ..etcd.way().clone() });
            etcd = Arc::new(etcd.redirect(way)?);
        }
        Err(invalid("the map has moved too often; restart this with its latest copy".into()))
    }
}

pub(super) fn has_left_for(home: &EtcdEntry) -> Error {
    invalid(format!(
        "the map has left for the key {} at {}, and was not found there; if that lasts, run \
         `oncue cluster use-etcd` with that on the latest copy",
        home.key,
        home.endpoints.join(" ")
    ))
}

/// Without the login, which is each machine's own.
pub(super) fn home_of(entry: &EtcdEntry) -> EtcdEntry {
    EtcdEntry { endpoints: entry.endpoints.clone(), key: entry.key.clone(), ..Default::default() }
}
