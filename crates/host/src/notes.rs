//! [Notes](Note), which leave from whichever thread has one, since waking a core takes longer than
//! sending does.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use oncue_proto::{Note, Replicas, Transmit};

use crate::core::Shared;
use crate::restore::RestoreWatch;
use crate::secret::KeysView;
use crate::{Dialer, Executor, os};

/// Takes the notes of one read of a socket, on the core that read them. It must not block, and if
/// it panics the process ends.
pub type Listener = Box<dyn Fn(std::vec::Drain<'_, Note>) + Send + Sync>;

/// What a host keeps for its notes.
#[derive(Default)]
pub(crate) struct Notes {
    /// It has the sockets, which must close with the host although a client lives on.
    pub(crate) host: OnceLock<Weak<Shared>>,
    listener: ArcSwapOption<Listener>,
}

impl Notes {
    /// Without a listener they are dropped.
    pub(crate) fn deliver(&self, notes: &mut Vec<Note>) {
        let notes = notes.drain(..);
        if let Some(listener) = &*self.listener.load() {
            listener(notes);
        }
    }
}

/// One thread's means of sending notes.
pub struct Messenger {
    dialer: Arc<Dialer>,
    keys: Option<KeysView>,
    transmit: Transmit,
}

impl Messenger {
    /// One for the host of `dialer`.
    pub fn new(dialer: Arc<Dialer>) -> Self {
        Self { dialer, keys: None, transmit: Transmit::default() }
    }

    /// How many lanes the host has, which is one for each core.
    pub fn lanes(&self) -> usize {
        self.dialer.lanes()
    }

    /// Keeps this thread's CPU from halting for so long, if the host is polling on other CPUs and
    /// [may keep more awake](crate::Config::keep_callers_awake).
    pub fn keep_cpu_awake(&self, time: Duration) {
        self.dialer.awake.keep_this_cpu(os::now(), time);
    }

    /// The host's cores, if they are polling as [`Self::keep_cpu_awake`] requires.
    pub fn polling_cores(&self) -> Option<Executor> {
        self.dialer.awake.cpu_to_keep(os::now()).map(|_| Executor(Arc::clone(&self.dialer)))
    }

    /// Gives all the notes that this host receives to `listener`, in place of any earlier one.
    pub fn listen(&self, listener: Listener) {
        self.dialer.notes.listener.store(Some(Arc::new(listener)));
    }

    /// Sends a note to the first of `replicas`, at once. Returns false if it cannot, as before a
    /// first call to that server has been answered, or while a core holds that call's lane.
    pub fn send(&mut self, replicas: &Replicas, note: &[u8]) -> bool {
        let Some(host) = self.dialer.notes.host.get().and_then(Weak::upgrade) else { return false };
        let lane = replicas.lane(0) % self.dialer.lanes();
        let is_packed = self.dialer.callers[lane].lock_briefly().is_some_and(|mut caller| {
            caller.calls.pack_note(os::now(), replicas, note, &mut self.transmit)
        });
        is_packed && {
            let keys = self.keys.get_or_insert_with(|| host.config.secret.view());
            let send = |sealed: &Transmit| {
                RestoreWatch::get().exit_if_restored();
                os::send(&host.lanes[lane].socket, sealed)
            };
            keys.load().send(&mut self.transmit, send).is_ok()
        }
    }
}
