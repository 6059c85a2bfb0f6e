//! Where the map lives.

mod ceilings;
#[cfg_attr(not(feature = "etcd"), path = "no_etcd.rs")]
mod etcd;
mod file;
mod follow;
mod former;
mod heirs;
mod home;
mod lineage;
mod moving;
mod pauses;
mod reached;
mod seals;
#[cfg(test)]
mod tests;
mod warrants;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use oncue_cache::{MapHook, MapSeen, ServerEntry, ShardMap};
use parking_lot::Mutex;

use self::etcd::{Etcd, Stored};
use self::file::MapFile;
use self::home::Home;
use self::lineage::{check_kin, count_relocations, describe_lag};
use self::pauses::Pauses;
use crate::hosts::{self, Hosts};
use crate::{Error, invalid};

/// Beyond this many lost races, somebody is writing the map without pause.
const SWAPS_MAX: usize = 20;
/// A server that crashes beside a dead one has two seconds to be back.
const OPENING_PATIENCE: Duration = Duration::from_millis(300);

/// A map's file. If that has an `[etcd]` table, the map lives there, and the file is the last copy.
///
/// Clones share what they have seen. The version that they show never falls.
#[derive(Clone)]
pub struct MapSource(Arc<Inner>);

struct Inner {
    file: MapFile,
    etcd: Option<Mutex<Home>>,
    latest: Mutex<Arc<ShardMap>>,
    is_confirmed: AtomicBool,
    /// Its follower's last attempt has failed.
    is_troubled: AtomicBool,
    /// What etcd lacked when it last answered.
    lag: Mutex<Option<String>>,
    /// As of the follower's last look.
    file_mark: Mutex<Option<file::Mark>>,
    /// With a file, `latest` has these addresses. With etcd it stays as stored, and only those who
    /// follow get them.
    hosts: Mutex<Hosts>,
    pauses: Pauses,
    former: Mutex<former::Former>,
}

impl MapSource {
    /// Reads the file. If the map lives in etcd, it takes the latest of that, `other_copy` and what
    /// etcd has. etcd need not be up. Otherwise `other_copy` has the addresses of host names that
    /// cannot be looked up now.
    pub fn open(path: &Path, other_copy: Option<&Path>) -> Result<Self, Error> {
        Self::open_copies(path, other_copy).inspect(Self::ask_first)
    }

    /// The same, but if etcd is silent for a moment and the latest copy `is_enough`, it returns
    /// with that. etcd's answer is then taken when it comes.
    pub fn open_promptly(
        path: &Path,
        other_copy: Option<&Path>,
        is_enough: impl FnOnce(&Self) -> bool,
    ) -> Result<Self, Error> {
        let source = Self::open_copies(path, other_copy)?;
        let (asker, (done, has_ended)) = (source.clone(), mpsc::channel());
        crate::spawn("map-opener", move || {
            asker.ask_first();
            _ = done.send(());
        })?;
        if has_ended.recv_timeout(OPENING_PATIENCE).is_err() && !is_enough(&source) {
            _ = has_ended.recv();
        }
        Ok(source)
    }

    fn open_copies(path: &Path, other_copy: Option<&Path>) -> Result<Self, Error> {
        let file = MapFile::new(path);
        let other_copy = other_copy.and_then(|path| ShardMap::load(path).ok());
        let source = Self::of(lineage::prefer_whole(file.load()?, other_copy.as_ref()), file)?;
        match source.0.etcd {
            None => source.look_up_first(other_copy),
            // The server names the folder that it came from, if that is another cluster's.
            Some(_) => drop(other_copy.map(|map| source.learn_copy(map))),
        }
        Ok(source)
    }

    fn ask_first(&self) {
        if let Some(Err(error)) = self.etcd().map(|etcd| self.ask(&etcd)) {
            tracing::warn!("going on with version {} of the map: {error}", self.version());
        }
    }

    fn look_up_first(&self, other_copy: Option<ShardMap>) {
        let map = self.latest();
        let found = hosts::look_up(&map.servers);
        // A later file may have an address that was corrected by hand.
        let copy = other_copy.filter(|it| !it.is_foreign_to(&map) && it.version >= map.version);
        self.change_hosts(|known| {
            known.update(found.clone());
            let moved = map.servers.iter().filter(|it| hosts::new_address(&found, it).is_some());
            moved.for_each(|server| known.note_arrival(server));
            copy.inspect(|copy| known.remember(&copy.servers));
        });
    }

    pub(crate) fn change_hosts(&self, change: impl FnOnce(&mut Hosts)) {
        let (mut latest, mut hosts) = (self.0.latest.lock(), self.0.hosts.lock());
        change(&mut hosts);
        let mut map = ShardMap::clone(&latest);
        if self.0.etcd.is_none() && hosts.apply_to(&mut map) {
            *latest = Arc::new(map);
        }
    }

    /// The latest version, with the addresses that this process has looked up.
    fn located(&self) -> ShardMap {
        let mut map = ShardMap::clone(&self.latest());
        self.0.hosts.lock().apply_to(&mut map);
        map
    }

    /// The servers whose names point to an address that another has kept, each at that address.
    pub(crate) fn contenders(&self) -> Vec<ServerEntry> {
        let map = self.located();
        let hosts = self.0.hosts.lock();
        map.servers.iter().filter_map(|server| hosts.moved(server)).collect()
    }

    /// Whether a map as it is stored is the one that was `seen`, whose addresses may be newer.
    pub(crate) fn is_same(&self, stored: &ShardMap, seen: &ShardMap) -> bool {
        let is_named = self.0.etcd.is_none() && seen.servers.iter().any(|it| it.host.is_some());
        stored == seen || is_named && stored.version == seen.version && stored.caches == seen.caches
    }

    /// Where this server should listen. That is where its host name now points, if it has one, even
    /// if the stewards have yet to notice.
    pub fn own_address(&self, server: &str) -> Result<SocketAddr, Error> {
        let map = self.latest();
        let entry = &map.servers[map.server_index(server)?];
        let moved = match self.0.etcd {
            Some(_) => hosts::new_address(&hosts::look_up([entry]), entry),
            None => self.0.hosts.lock().moved(entry).map(|it| it.address),
        };
        Ok(moved.unwrap_or(entry.address))
    }

    fn of(map: ShardMap, file: MapFile) -> Result<Self, Error> {
        let etcd = map.etcd.clone().map(Etcd::new).transpose()?;
        let etcd = etcd.map(|it| Mutex::new(Home::at(Arc::new(it))));
        let (latest, is_confirmed) = (Mutex::new(Arc::new(map)), etcd.is_none().into());
        let file_mark = Mutex::new(etcd.is_none().then(|| file::mark(&file.path)).flatten());
        Ok(Self(Arc::new(Inner {
            file,
            etcd,
            latest,
            is_confirmed,
            is_troubled: false.into(),
            lag: Mutex::default(),
            file_mark,
            hosts: Mutex::default(),
            pauses: Pauses::default(),
            former: Mutex::default(),
        })))
    }

    /// The latest version that this process has seen.
    pub fn latest(&self) -> Arc<ShardMap> {
        Arc::clone(&self.0.latest.lock())
    }

    /// Whether this process has read the map where it lives. A copy may be of any age, and an etcd
    /// that is empty, or behind that copy, says nothing for it.
    pub fn is_confirmed(&self) -> bool {
        self.0.is_confirmed.load(Ordering::Acquire)
    }

    /// Whether it [follows](Self::follow) the map at present, and so would hear of a change.
    pub fn is_current(&self) -> bool {
        self.is_confirmed()
            && !self.0.is_troubled.load(Ordering::Relaxed)
            && self.etcd_lag().is_none()
    }

    /// Advice for an operator, if etcd was empty or behind this copy when it last answered.
    pub fn etcd_lag(&self) -> Option<String> {
        self.0.lag.lock().clone()
    }

    /// For [`oncue_cache::ServerConfig::map_hook`].
    pub fn hook(&self) -> MapHook {
        let source = self.clone();
        Arc::new(move || source.seen())
    }

    pub(crate) fn seen(&self) -> MapSeen {
        MapSeen { version: self.version(), file: *self.0.file_mark.lock() }
    }

    /// Fails if the map's file, or its etcd, is behind a version that somebody had read before this
    /// call. They take only a higher one, so a change there would reach none of them.
    pub fn check_not_set_back(&self, seen_version: u64) -> Result<(), Error> {
        match &self.etcd() {
            Some(_) if self.version() >= seen_version => Ok(()),
            // Such an etcd is a trouble of its own, and confirms no copy.
            Some(etcd) if self.ask(etcd).is_err() || self.etcd_lag().is_some() => Ok(()),
            Some(_) => lineage::check_reaches(&self.latest(), seen_version),
            None => file::check_reaches(&self.0.file.load()?, seen_version),
        }
    }

    fn version(&self) -> u64 {
        self.0.latest.lock().version
    }

    /// Asks the file or etcd. What etcd says is kept in the file, for when etcd is down.
    pub fn refresh(&self) -> Result<Arc<ShardMap>, Error> {
        match &self.etcd() {
            Some(etcd) => {
                self.ask(etcd)?;
                self.keep_copy();
            }
            None => self.learn_copy(self.0.file.load()?)?,
        }
        Ok(self.latest())
    }

    /// The way to etcd stays as it was when this source was opened, whatever a file says.
    fn learn_copy(&self, map: ShardMap) -> Result<(), Error> {
        let etcd = self.etcd().map(|etcd| etcd.entry().clone());
        self.learn(&Arc::new(ShardMap { etcd, ..map }))
    }

    fn learn(&self, map: &Arc<ShardMap>) -> Result<(), Error> {
        let mut latest = self.0.latest.lock();
        check_kin(map, &latest)?;
        if map.version > latest.version || latest.is_stripped_copy_of(map) {
            let (before, mut hosts) =
                (std::mem::replace(&mut *latest, Arc::clone(map)), self.0.hosts.lock());
            match self.0.etcd {
                None => _ = hosts.apply_to(Arc::make_mut(&mut latest)),
                // A steward's word is later than what was looked up while etcd was away.
                Some(_) => {
                    let pairs = map.servers.iter().zip(&before.servers);
                    pairs
                        .filter(|(now, then)| now.address != then.address)
                        .for_each(|it| hosts.forget(it.0));
                }
            }
        }
        Ok(())
    }

    fn ask(&self, etcd: &Etcd) -> Result<Stored, Error> {
        let stored = etcd.get(&self.latest())?;
        self.learn_stored(etcd, &stored).map(|()| stored)
    }

    /// Takes in what etcd holds.
    fn learn_stored(&self, etcd: &Etcd, stored: &Stored) -> Result<(), Error> {
        self.note_move(etcd, stored);
        let stored = stored.map();
        if let Some(map) = stored {
            self.learn(map)?;
            let mut latest = self.0.latest.lock();
            if lineage::differs_only_by_look_ups(&latest, map) {
                *latest = Arc::clone(map);
            }
        }
        let own = self.latest();
        let agrees = stored == Some(&own);
        self.0.is_confirmed.fetch_or(agrees, Ordering::Release);
        *self.0.lag.lock() = (!agrees).then(|| describe_lag(stored.map(Arc::as_ref), &own));
        Ok(())
    }

    /// Changes the map in one step, and raises its version unless `change` leaves it as it was.
    ///
    /// `change` may run more than once, as when another writer comes first. It may also be shown
    /// its own result, if etcd's answer was lost. It fails until etcd has [confirmed] the map.
    ///
    /// [confirmed]: Self::is_confirmed
    pub fn edit(
        &self,
        mut change: impl FnMut(&mut ShardMap) -> Result<(), Error>,
    ) -> Result<Arc<ShardMap>, Error> {
        if self.0.etcd.is_some() {
            let refuse = |own: &_, stored: Option<&_>| Err(invalid(describe_lag(stored, own)));
            self.edit_in_etcd(refuse, change, |etcd, before, map| {
                if before.moved_to().is_none()
                    && let Some(home) = self.next_home(etcd, before)
                {
                    return Err(home::has_left_for(&home));
                }
                if !self.is_home(etcd) {
                    return Ok(false);
                }
                let is_refill = before.map() != Some(&self.latest());
                etcd.swap(before, map, is_refill || before.is_unchecked())
            })?;
            self.keep_copy();
        } else {
            let seen = self.latest();
            self.learn_copy(self.0.file.swap(|before| {
                check_kin(before, &seen)?;
                file::check_reaches(before, seen.version)?;
                if before.etcd.is_some() {
                    return Err(invalid("the map has moved to etcd; restart this process".into()));
                }
                changed(before, &mut change)
            })?)?;
        }
        Ok(self.latest())
    }

    /// It starts from the latest version known, so it also mends an etcd that has lost its data.
    /// A map that etcd never showed is only a file's word, so `check_copy` is asked whether it may
    /// take the place of what etcd has.
    fn edit_in_etcd(
        &self,
        check_copy: impl Fn(&ShardMap, Option<&ShardMap>) -> Result<(), Error>,
        mut change: impl FnMut(&mut ShardMap) -> Result<(), Error>,
        mut swap: impl FnMut(&Etcd, &Stored, &Arc<ShardMap>) -> Result<bool, Error>,
    ) -> Result<Arc<ShardMap>, Error> {
        for _ in 0..SWAPS_MAX {
            let etcd = &self.etcd().expect("the map lives in etcd");
            let stored = self.ask(etcd)?;
            let (in_etcd, before) = (stored.map().map(Arc::as_ref), self.latest());
            if !self.is_confirmed() {
                check_copy(&before, in_etcd)?;
            }
            let mut counted =
                |map: &mut ShardMap| change(map).map(|()| count_relocations(map, in_etcd));
            let mut after = changed(&before, &mut counted)?;
            // An etcd that was set back can reach this version by other changes. Those who follow
            // it take only a higher one.
            let is_tied = in_etcd.is_some_and(|it| it.version == after.version && *it != after);
            after.version += u64::from(is_tied);
            let after = Arc::new(after);
            if swap(etcd, &stored, &after)? {
                self.learn(&after)?;
                return Ok(self.latest());
            }
        }
        Err(Error::Etcd("others keep changing the map; try again".into()))
    }

    /// A copy that cannot be kept only makes a start without etcd use an older one.
    fn keep_copy(&self) {
        let latest = self.latest();
        let result = self.0.file.swap(|kept| {
            let is_behind = kept.version < latest.version && kept.etcd == latest.etcd
                || kept.is_stripped_copy_of(&latest);
            Ok(if is_behind && !kept.is_foreign_to(&latest) { &latest } else { kept }.clone())
        });
        drop(result.inspect_err(|error| tracing::info!("cannot keep a copy of the map: {error}")));
    }
}

fn changed(
    before: &ShardMap,
    change: &mut impl FnMut(&mut ShardMap) -> Result<(), Error>,
) -> Result<ShardMap, Error> {
    // It would drop the fields that this release does not know.
    before.check_format()?;
    lineage::check_whole(before)?;
    let mut after = before.clone();
    change(&mut after)?;
    if after != *before {
        // The cells are read from the tables, so those must be sound.
        after.check()?;
        after.record_cells();
        after.stamp_panel(before);
        after.version += 1;
    }
    Ok(after)
}
