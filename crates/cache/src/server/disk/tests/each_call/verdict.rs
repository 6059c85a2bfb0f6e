//! What a start makes of a folder, held against what was acknowledged.

use super::super::*;
use super::life::{data_of, reach, start};

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Whole,
    /// Its replica would not vote until it was filled again.
    SeenBad,
    /// It lacks something, and nothing shows that.
    Short,
    Refused(String),
}

pub(super) fn is_marked_bad(disk: &Disk) -> bool {
    disk.log_was_damaged || disk.log.promises(SHARD).is_some_and(|it| it == it.damaged())
}

pub(super) fn judge(folder: &Path, memory: &Path, acknowledged: u64) -> Verdict {
    let disk = match start(folder, memory) {
        Ok(disk) => disk,
        Err(error) => return Verdict::Refused(error.to_string()),
    };
    let snapshot = snapshots::read(&disk.snapshot_path(SHARD), SHARD, 0).unwrap();
    let mut end = snapshot.as_ref().map_or(0, reach);
    let replayed = disk.log.replay(SHARD, |entry| {
        assert!(entry.data == data_of(entry.index), "entry {} has changed", entry.index);
        end += u64::from(entry.index == end + 1);
    });
    // A log without promises is an empty disk, and one that is short of them a damaged one.
    let promised = disk.log.promises(SHARD).map_or(acknowledged, |it| it.last_index());
    if is_marked_bad(&disk) || replayed.is_err() || end < promised {
        Verdict::SeenBad
    } else if end < acknowledged {
        Verdict::Short
    } else {
        Verdict::Whole
    }
}
