//! etcd's word to a pair of replicas that nobody has overruled it.

use std::cell::Cell;
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Once};
use std::thread::{Builder, scope, sleep};
use std::time::{Duration, Instant};

use oncue_cache::ShardMap;

use super::etcd::Etcd;
use super::{MapSource, pauses};
use crate::Error;

const PAUSE: Duration = Duration::from_millis(200);
/// A third of what is left of a warrant when the next is asked for.
const MEMBER_PATIENCE: Duration = Duration::from_millis(600);
const NEW_TERM: &str = "etcd has restarted or held an election while this server was paused, and \
    may be on an old copy of its folder";

impl MapSource {
    /// Keeps calling `renew` with a way to read the map from etcd, which it should pass to
    /// [`Server::renew_warrants`](oncue_cache::Server::renew_warrants) of the server `name`. Its
    /// thread lasts as long as the process. It does nothing unless the map lives in etcd.
    pub fn keep_warranting(
        &self,
        name: String,
        renew: impl Fn(&dyn Fn() -> Option<Arc<ShardMap>>) + Send + 'static,
    ) -> Result<(), Error> {
        if self.0.etcd.is_none() {
            return Ok(());
        }
        let (source, watcher) = (self.clone(), self.clone());
        crate::spawn("map-pauses", move || {
            loop {
                watcher.0.pauses.tick();
                sleep(pauses::TICK);
            }
        })?;
        crate::spawn("map-warrants", move || {
            let is_in_place = source.place_of(name);
            let last_took = Cell::default();
            let read = || source.read_any_member(&last_took).filter(|map| is_in_place(map));
            loop {
                sleep(PAUSE);
                renew(&read);
            }
        })
    }

    /// Tells whether a later map still means this process by the server `name`, and not one that
    /// has replaced it at another address.
    pub(super) fn place_of(&self, name: String) -> impl Fn(&ShardMap) -> bool + Send + use<> {
        // The stewards may have yet to note where it has started.
        let started_at = self.own_address(&name).ok();
        let address_in =
            move |map: &ShardMap| map.server_index(&name).ok().map(|it| map.servers[it].address);
        let own = [address_in(&self.latest()), started_at];
        move |map| own.contains(&address_in(map))
    }

    /// A call waits longer for a silent member than a warrant lasts, so another is asked beside it.
    /// One that takes as long as the last reading did is only far away.
    fn read_any_member(&self, last_took: &Cell<Duration>) -> Option<Arc<ShardMap>> {
        let etcd = self.etcd()?;
        // One of any majority is sound, if etcd works at all.
        let attempts = etcd.way().endpoints.len() / 2 + 1;
        let (sender, answers) = sync_channel(attempts);
        let patience = MEMBER_PATIENCE + last_took.take();
        let note = |(map, took): (Option<_>, _)| map.inspect(|_| last_took.set(took));
        for attempt in 0..attempts {
            if attempt > 0 {
                etcd.pass_over_member();
            }
            let (source, sender) = (self.clone(), sender.clone());
            let asked_at = Instant::now();
            let read = move || drop(sender.send((source.read_home(), asked_at.elapsed())));
            Builder::new().spawn(read).ok()?;
            if let Ok(answer) = answers.recv_timeout(patience) {
                return note(answer);
            }
        }
        drop(sender);
        answers.iter().find_map(note)
    }

    /// The map as etcd has it now. One that is empty, behind, restored or unchecked says nothing,
    /// and neither does one that cannot be checked for a restore.
    fn read_home(&self) -> Option<Arc<ShardMap>> {
        let etcd = self.etcd()?;
        // Side by side, since a warrant has no time for two trips to a distant etcd.
        let ((home, stored), stamped_at) = scope(|scope| {
            let check = Builder::new().spawn_scoped(scope, || self.notice_restore(&etcd)).ok()?;
            self.ask_home().ok().zip(check.join().ok()?.ok())
        })?;
        let is_sound = Arc::ptr_eq(&home, &etcd)
            && stored.was_seen_since(stamped_at)
            && !stored.is_unchecked();
        stored.map().filter(|&map| is_sound && *map == self.latest()).cloned()
    }

    /// Marks the map of a restored etcd as unchecked, like a refill. Returns the revision from
    /// which readings would show that.
    pub(super) fn notice_restore(&self, etcd: &Etcd) -> Result<i64, Error> {
        let (pauses, _) = self.0.pauses.count();
        let vouch = || match self.ask(etcd)?.map() {
            _ if self.0.pauses.count().1 => Err(Error::Etcd(NEW_TERM.into())),
            Some(map) if map.version < self.version() => Err(Error::Etcd("it is behind".into())),
            _ => Ok(()),
        };
        let mark = || {
            let stored = self.ask(etcd)?;
            match stored.map().filter(|_| stored.moved_to().is_none()) {
                Some(map) if !etcd.swap(&stored, map, true)? => {
                    Err(Error::Etcd("the map has just changed; try again".into()))
                }
                _ => Ok(()),
            }
        };
        etcd.check_stamp(mark, vouch).inspect(|_| self.0.pauses.settle(pauses))
    }

    /// Takes a survey. If that `has_every_epoch`, this process has missed none in its pauses, and
    /// may vouch for etcd again.
    pub(crate) fn settle_pauses<T>(
        &self,
        survey: impl FnOnce() -> T,
        has_every_epoch: impl FnOnce(&T) -> bool,
    ) -> T {
        let ((pauses, is_unsettled), survey) = (self.0.pauses.count(), survey());
        if is_unsettled && has_every_epoch(&survey) {
            self.0.pauses.settle(pauses);
        }
        survey
    }

    /// So that a restore is checked while the servers are up, and not once a pair needs etcd.
    pub(crate) fn look_for_restore(&self) {
        static WARNING: Once = Once::new();
        if self.etcd().is_some_and(|etcd| self.notice_restore(&etcd).is_err())
            && let Some(advice) = self.withheld_warrants()
        {
            WARNING.call_once(|| tracing::warn!("{advice}"));
        }
    }

    /// Advice for an operator, if the shards need etcd's warrants and this user can get none.
    pub fn withheld_warrants(&self) -> Option<String> {
        let etcd = self.etcd().filter(|_| !self.latest().has_recorder_quorum())?;
        etcd.hidden_status().map(String::from)
    }

    /// Advice for an operator, if etcd must compact its history by itself.
    pub fn refused_compaction(&self) -> Option<String> {
        self.etcd()?.refused_compaction().map(String::from)
    }

    /// Advice for an operator, if etcd's map was unchecked when it last answered. Whoever refills
    /// etcd may be an overruled pair, which must not take its own word for a warrant.
    pub fn unchecked_refill(&self) -> Option<String> {
        let advice = "etcd was refilled or restored, and gives no warrants until a steward hears \
            more servers; if this is the latest map, run `oncue cluster use-etcd` on it";
        self.etcd()?.was_unchecked().then(|| advice.into())
    }

    /// Notes in etcd that `map` lacks no epoch, if that is the one which it has.
    pub(crate) fn vouch_for(&self, map: &Arc<ShardMap>) -> Result<(), Error> {
        let (etcd, stored) = self.ask_home()?;
        if stored.map() == Some(map) {
            etcd.swap(&stored, map, false)?;
        }
        Ok(())
    }
}
