//! etcd as the recorder of a cluster that is too small to give each shard three of its own.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::sleep;
use std::time::Duration;

use oncue_store::Checkpoint;

use super::MapSource;
use super::etcd::Etcd;
use crate::{Error, invalid};

/// With the time that a server takes to name its entries, a round lasts 0.8 s.
const PAUSE: Duration = Duration::from_millis(600);

/// etcd may have lost a record, or be a new one, so each is stored again after so many pauses.
const PAUSES_TO_REPEAT: u64 = 8;

/// A round waits no longer for a search of the map's home, so that it still ends within a second.
const SEARCH_WAIT: Duration = Duration::from_millis(150);

/// What a server has lately put in etcd.
#[derive(Default)]
struct Progress {
    entries: Vec<(u64, Checkpoint)>,
    is_sealed: bool,
}

impl MapSource {
    /// Keeps storing what `entries` gives, which is the [unwitnessed entries] of the server `name`,
    /// on a thread that lasts as long as the process. It does nothing unless the map lives in etcd.
    /// Before each time it gives [`check`](oncue_cache::Server::hold_against) what etcd has of
    /// those shards. Only while it [serves](oncue_cache::Server::serves_every_shard) can the
    /// entries close a gap in the record.
    ///
    /// [unwitnessed entries]: oncue_cache::Server::unwitnessed_entries
    pub fn keep_entries(
        &self,
        name: String,
        entries: impl Fn() -> Vec<(u64, Checkpoint)> + Send + 'static,
        serves: impl Fn() -> bool + Send + 'static,
        check: impl Fn(&[(u64, Checkpoint)]) -> Result<(), oncue_cache::Error> + Send + 'static,
    ) -> Result<(), Error> {
        if self.0.etcd.is_none() {
            return Ok(());
        }
        let (source, searcher) = (self.clone(), self.start_searcher()?);
        crate::spawn("map-reached", move || {
            let (mut stored, mut home, mut has_failed) = (Progress::default(), None, false);
            let is_in_place = source.place_of(name.clone());
            for pauses in 1.. {
                if pauses % PAUSES_TO_REPEAT == 0 {
                    stored = Progress::default();
                }
                sleep(PAUSE);
                if source.recording_etcd().is_none() {
                    continue;
                }
                let (has_served, entries) = (serves(), entries());
                let are_all = has_served && serves();
                // What a replaced server stored would stop the true shard.
                if !is_in_place(&source.latest()) {
                    continue;
                }
                // If a move is unfinished, the old home takes the record, which its end carries.
                let (done, wait) = sync_channel(0);
                if !entries.is_empty() && searcher.try_send(done).is_ok() {
                    let _ = wait.recv_timeout(SEARCH_WAIT);
                }
                let etcd = source.etcd().expect("the map lives in etcd");
                if home.replace(Arc::clone(&etcd)).is_some_and(|it| !Arc::ptr_eq(&it, &etcd)) {
                    stored = Progress::default();
                }
                if let Err(error) = record(&etcd, &name, &entries, &stored.entries, &check) {
                    stored.is_sealed = false;
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!(
                            "cannot record how far its shards have come, and keeps trying: {error}"
                        );
                    }
                    continue;
                }
                let is_sealed = stored.is_sealed || are_all && source.seal(&etcd, &name).is_ok();
                (stored, has_failed) = (Progress { entries, is_sealed }, false);
            }
        })
    }

    /// Looks for the map's home on a thread of its own, since a new one that is silent must not
    /// hold up records in the old. It takes an order only while idle, and closes that when done.
    fn start_searcher(&self) -> Result<SyncSender<SyncSender<()>>, Error> {
        let (source, (searcher, orders)) = (self.clone(), sync_channel(0));
        crate::spawn("map-searcher", move || {
            let mut has_failed = false;
            for _done in orders {
                match source.ask_home() {
                    Ok(_) => has_failed = false,
                    Err(error) if !std::mem::replace(&mut has_failed, true) => tracing::warn!(
                        "cannot reach the map's home to record there, and keeps trying: {error}"
                    ),
                    Err(_) => {}
                }
            }
        })?;
        Ok(searcher)
    }

    /// What all servers have [kept](Self::keep_entries), for
    /// [`Server::hear_of_entries`](oncue_cache::Server::hear_of_entries). It fails while that is
    /// known to have a gap.
    pub fn kept_entries(&self) -> Result<Vec<(u64, Checkpoint)>, Error> {
        if self.recording_etcd().is_none() {
            return Ok(Vec::new());
        }
        let etcd = self.ask_home()?.0;
        // First, since a seal is mended only after the entries are stored.
        match self.describe_gap(&etcd)? {
            Some(advice) => Err(invalid(advice)),
            None => self.entries_of_all_homes(&etcd),
        }
    }

    /// Advice for an operator, if etcd is a recorder and has no room for a record, or has a gap.
    pub fn unrecorded(&self) -> Vec<String> {
        let Some(etcd) = self.recording_etcd() else { return Vec::new() };
        let advice = "etcd is full, so it records no writes that a replica misses; make room, and \
            run `etcdctl alarm disarm`";
        let gap = self.describe_gap(&etcd).ok().flatten();
        etcd.is_full().then(|| advice.into()).into_iter().chain(gap).collect()
    }

    pub(super) fn recording_etcd(&self) -> Option<Arc<Etcd>> {
        self.etcd().filter(|_| self.latest().is_short_of_recorders())
    }
}

fn record(
    etcd: &Etcd,
    server: &str,
    entries: &[(u64, Checkpoint)],
    stored: &[(u64, Checkpoint)],
    check: impl Fn(&[(u64, Checkpoint)]) -> Result<(), oncue_cache::Error>,
) -> Result<(), Error> {
    if entries.is_empty() {
        return Ok(());
    }
    let mut kept = etcd.all_reached()?;
    kept.retain(|(shard_id, _)| entries.iter().any(|it| it.0 == *shard_id));
    check(&kept)?;
    let are_in = |others: &[_]| entries.iter().all(|it| others.contains(it));
    if are_in(stored) {
        return Ok(());
    }
    match etcd.add_reached(server, entries) {
        Err(error) if !are_in(&kept) => etcd.note_gap(server, &error).and(Err(error)),
        result => result,
    }
}
