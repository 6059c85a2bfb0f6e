//! What a server answers to another's roll call.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use oncue_store::Epoch;

use super::{Answer, Completeness, CopyStatus, Examined, Question};
use crate::server::shared::Shared;
use crate::server::slot::Slot;

impl Question {
    /// Call this before the news for the asker is gathered, and its result afterwards. The status
    /// must be of the very map that the news came from.
    pub(in crate::server) fn answer(self, shared: &Shared) -> impl FnOnce() -> Answer {
        let examined = shared.roll_call.examined.load_full();
        move || {
            let current = examined.filter(|it| Arc::ptr_eq(&it.map, &shared.map.load()));
            let copy = current.map(|it| CopyStatus {
                digest: (!knows_more_than_map(shared)).then_some(it.digest),
                completeness: completeness(&it),
            });
            // A core waits for no lock, and the asker calls again.
            let relay = |ticket| Some(shared.roll_call.relay.try_lock()?.answer(ticket));
            Answer { copy: copy.unwrap_or_default(), relayed: self.ticket.and_then(relay) }
        }
    }
}

fn completeness(Examined { map, saved, is_from_etcd, .. }: &Examined) -> Completeness {
    if saved.is_complete && *is_from_etcd && map.has_recorder_quorum() {
        Completeness::Confirmed
    } else if saved.is_complete {
        Completeness::Complete
    } else if saved.was_complete && map.has_format_13() {
        Completeness::BeforeReboot
    } else {
        Completeness::Incomplete
    }
}

fn knows_more_than_map(shared: &Shared) -> bool {
    !shared.map_has_handed_epochs.load(Ordering::Acquire)
        || shared.held_slots().any(is_ahead_of_map)
}

/// No map names [`Epoch::FIRST`], which is that of an imported shard, nor those that a volatile
/// shard begins by itself.
fn is_ahead_of_map(slot: Arc<Slot>) -> bool {
    let (known, in_map) = (slot.latest(), slot.in_map.load());
    known.roster != in_map.roster
        || known.epoch > in_map.epoch.max(Epoch::FIRST) && !slot.is_volatile
}
