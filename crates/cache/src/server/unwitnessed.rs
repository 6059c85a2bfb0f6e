//! What a small cluster keeps outside itself, in etcd, for want of [recorders](super::recorder).
//!
//! While a replica is away or cannot save, only the other two know how far the shard has come. If
//! both then go back in time, nothing on any of the three shows it.

use std::time::Duration;

use oncue_store::Checkpoint;

use super::disk::Disk;
use super::inbox::Input;
use super::shared::Shared;
use super::slot::Slot;
use crate::Error;

/// How long the third replica has to save an entry. Under load it is always a little behind.
const SAVE_TIME: Duration = Duration::from_millis(200);

pub(super) fn entries(shared: &Shared) -> Vec<(u64, Checkpoint)> {
    let last = |slot: &Slot| Some(slot.view.load().as_ref()?.checkpoint());
    let durable = shared.held_slots().filter(|slot| !slot.is_volatile);
    let earlier = Vec::from_iter(durable.filter_map(|slot| Some((last(&slot)?.index, slot))));
    std::thread::sleep(SAVE_TIME);
    let slots = earlier.iter().filter(|(index, slot)| {
        let lacks_one = slot.status.load().as_ref().is_some_and(|it| {
            !it.unheard.is_empty() || it.saved_by_all.is_some_and(|saved| saved < *index)
        });
        lacks_one && slot.is_readable()
    });
    slots.filter_map(|(_, slot)| Some((slot.id, last(slot)?))).collect()
}

pub(super) fn hear_of(
    shared: &Shared,
    disk: &Disk,
    entries: &[(u64, Checkpoint)],
) -> Result<(), Error> {
    for &(shard_id, recorded) in entries {
        // A longer log is not judged, since a replaced pair that ran on may have left the
        // entry.
        let last_index = disk.log.promises(shard_id).unwrap_or_default().last_index();
        if let Some(slot) = shared.find(shard_id).filter(|_| last_index < recorded.index) {
            let input = Input::Recorded { slot, recorded, is_restored: false };
            shared.submit(input).map_err(|_| Error::Invalid("the server is busy".into()))?;
        }
    }
    Ok(())
}
