//! What a small cluster keeps outside itself, in etcd, for want of [recorders](super::recorder).
//!
//! While a replica is away or cannot save, only the other two know how far the shard has come. If
//! both then go back in time, nothing on any of the three shows it.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::Checkpoint;

use super::disk::Disk;
use super::exchange;
use super::inbox::Input;
use super::shared::Shared;
use super::slot::Slot;
use crate::Error;
use crate::admin::ShardRecord;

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
        // A longer log is [judged](hold_against) if it ever runs without a witness.
        let last_index = disk.log.promises(shard_id).unwrap_or_default().last_index();
        if let Some(slot) = shared.find(shard_id).filter(|_| last_index < recorded.index) {
            let input = Input::Recorded { slot, recorded, is_restored: false };
            shared.submit(input).map_err(busy)?;
        }
    }
    Ok(())
}

/// Does what a recorder's call does, with the latest of these entries of each shard.
pub(super) fn hold_against(shared: &Shared, entries: &[(u64, Checkpoint)]) -> Result<(), Error> {
    let mut latest = BTreeMap::new();
    entries.iter().for_each(|&(id, entry)| latest.entry(id).or_insert(entry).advance(entry));
    let record = |(id, entry)| (id, ShardRecord { latest: <_>::default(), committed: Some(entry) });
    exchange::take(shared, &Vec::from_iter(latest.into_iter().map(record))).map_err(busy)
}

fn busy(_: oncue::Failure) -> Error {
    Error::Invalid("the server is busy".into())
}
