//! What a volatile replica does in place of saving its keys.
//!
//! Each of its starts is one with an empty disk, which the restart rule deals with as it does for
//! any replica. It saves only the latest epoch and roster that it has heard of, so that its shard
//! begins no epoch twice. An empty disk that has heard a peer holds just the same.

use super::eviction::Evicting;
use super::renewal::Renewal;
use super::saving::SnapshotJob;
use super::{Promises, Recovery, Replica, Save, Settings};
use crate::state::State;
use crate::{Epoch, Time};

pub(super) struct Volatile {
    saved: Promises,
    pub(super) renewal: Renewal,
    pub(super) evicting: Evicting,
}

fn hearsay(&Promises { epoch, heard_epoch, roster, .. }: &Promises) -> Promises {
    Promises { heard_epoch: heard_epoch.max(epoch), roster, ..Promises::default() }
}

impl Volatile {
    pub(super) fn new(recovery: &Recovery, now: Time) -> Option<Box<Self>> {
        recovery.settings.limits.is_volatile.then(|| {
            let (renewal, evicting) = (Renewal::new(now), Evicting::default());
            Box::new(Self { saved: hearsay(&recovery.promises), renewal, evicting })
        })
    }

    /// Leaves only what a volatile replica keeps, and says whether any of that is new.
    pub(super) fn pare_down(&mut self, save: &mut Save) -> bool {
        (save.sets_aside, save.clear, save.entries, save.compact_before) = Default::default();
        save.promises = hearsay(&save.promises);
        std::mem::replace(&mut self.saved, save.promises) != save.promises
    }
}

impl Settings {
    /// What an empty log of this epoch amounts to.
    pub(super) fn first_state(&self, epoch: Epoch) -> State {
        let state = State::new(self.initial.clone());
        if self.limits.is_volatile { state.renewed_in(epoch) } else { state }
    }
}

impl Replica {
    pub(crate) fn is_volatile(&self) -> bool {
        self.volatile.is_some()
    }

    /// A snapshot that it has received waits for no disk.
    pub(super) fn install_if_volatile(&mut self) {
        use SnapshotJob::{Received, Void};
        if self.is_volatile() && matches!(self.saving.snapshot_job, Some(Received(_) | Void)) {
            self.handle_snapshot_saved(true, self.now);
        }
    }
}
