//! Keeps the data folder's copy of the map, and its record of the map's version, up to date.
//!
//! Writing a large map takes far longer than following a change of it, so a thread does that. After
//! a crash the server may then start with a slightly earlier map, as if it had never been sent the
//! last ones. That would not do once a replica has come or gone, so such a change is saved
//! at once.

use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::disk::{Change, Disk, Estates};
use super::shared::Shared;
use crate::{Error, ShardMap};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A map that the server uses, and that the folder lacks.
pub(super) struct Unsaved {
    pub(super) map: Arc<ShardMap>,
    /// Whether it came from where the map lives.
    pub(super) is_confirmed: bool,
    pub(super) change: Change,
}

pub(super) struct MapSaver {
    disk: Arc<Disk>,
    /// It stays here until it is saved, or a later one takes its place.
    unsaved: Mutex<Option<Arc<Unsaved>>>,
    /// Held for the whole of a save, so that an earlier map cannot overwrite a later one.
    saving: Mutex<()>,
    thread: OnceLock<Thread>,
}

impl MapSaver {
    /// Saves the map that the server starts with. If there is no room for the copy, that waits.
    pub(super) fn start_with(disk: Arc<Disk>, first: Unsaved) -> Result<Self, Error> {
        let is_kept = disk.keep_map_if_room(&first.map, first.is_confirmed, &first.change)?;
        disk.carry_out(&first.change)?;
        let unsaved = Mutex::new((!is_kept).then(|| Arc::new(first)));
        Ok(Self { disk, unsaved, saving: Mutex::default(), thread: OnceLock::new() })
    }

    pub(super) fn unsaved(&self) -> Option<Arc<Unsaved>> {
        self.unsaved.lock().clone()
    }

    pub(super) fn save_soon(&self, unsaved: Unsaved) {
        assert!(unsaved.change.departures.is_empty(), "a later map may take this one's place");
        *self.unsaved.lock() = Some(Arc::new(unsaved));
        self.thread.get().inspect(|thread| thread.unpark());
    }

    pub(super) fn save_now(&self, unsaved: Unsaved, estates: Estates) -> Result<(), Error> {
        let _saving = self.saving.lock();
        match self.disk.keep_map(&unsaved.map, unsaved.is_confirmed) {
            Ok(()) => {
                *self.unsaved.lock() = None;
                self.disk.carry_out_with(&unsaved.change, estates)
            }
            // A copy that the start had no room for holds nothing up.
            Err(_) if self.disk.has_carried_out(&unsaved.change) => {
                self.save_soon(unsaved);
                Ok(())
            }
            Err(error) => Err(error),
        }
    }

    /// The thread. After a failure it tries again by itself, since no map comes while etcd is down.
    pub(super) fn run(&self, shared: &Shared) {
        self.thread.get_or_init(thread::current);
        let mut has_failed = false;
        loop {
            let (is_last, started) = (shared.is_stopping(), Instant::now());
            let result = self.save_what_waits();
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!("cannot keep a copy of the map, and will keep trying: {error}");
            }
            if is_last {
                return;
            }
            has_failed = result.is_err();
            let rest = ShardMap::rest_after_saving(started.elapsed());
            let until = Instant::now() + if has_failed { RETRY_INTERVAL } else { rest };
            while !shared.is_stopping() {
                match until.checked_duration_since(Instant::now()) {
                    Some(left) => thread::park_timeout(left),
                    None if self.unsaved().is_none() => thread::park(),
                    None => break,
                }
            }
        }
    }

    fn save_what_waits(&self) -> Result<(), Error> {
        let _saving = self.saving.lock();
        let Some(unsaved) = self.unsaved() else { return Ok(()) };
        self.disk.keep_map(&unsaved.map, unsaved.is_confirmed)?;
        self.disk.carry_out(&unsaved.change)?;
        self.unsaved.lock().take_if(|latest| Arc::ptr_eq(latest, &unsaved));
        Ok(())
    }
}
