//! Reading back what a replica set aside.

use std::io;
use std::path::Path;

use oncue_store::{Limits, Recovery, Settings, Table, Value};

use super::{Log, rescue, snapshots};
use crate::Error;

/// The keys that a replica held when it gave up its data, from one folder of `set-aside/`.
///
/// Its whole log is applied, since a replica learns only later that an entry was saved. So the last
/// few writes may be ones that no client saw acknowledged. Each value has the time to live that it
/// had left then.
pub fn read_set_aside(folder: &Path) -> Result<impl Iterator<Item = (Vec<u8>, Value)>, Error> {
    let not_set_aside = || {
        Error::Invalid(format!(
            "{} is not a replica that was set aside; name a folder inside a server's set-aside/",
            folder.display()
        ))
    };
    // Opening a log changes it, which must not happen to a server's own.
    if !folder.join("log").is_dir() || folder.join("stamp").exists() {
        return Err(not_set_aside());
    }
    rescue::keep_damaged_log(folder, None)?;
    let log = Log::open(&folder.join("log")).map_err(Error::at(folder))?;
    let [shard_id] = log.shard_ids()[..] else { return Err(not_set_aside()) };
    let recovery = replay(&log, shard_id, folder).map_err(Error::at(folder))?;
    Ok(recovery.into_values())
}

fn replay(log: &Log, shard_id: u64, folder: &Path) -> io::Result<Recovery> {
    let initial = Table::new(rand::random());
    let path = folder.join("snapshots").join(format!("{shard_id:016x}"));
    let snapshot = snapshots::read(&path, shard_id, initial.seed())?;
    let (member, roster, limits) = (Default::default(), Default::default(), Limits::default());
    let settings = Settings { rank: 0, replicas: 1, member, roster, initial, limits };
    let promises = log.promises(shard_id).unwrap_or_default().with_all_committed();
    let mut recovery = Recovery::new(settings, Some(promises), snapshot);
    log.replay(shard_id, |entry| recovery.push(entry))?;
    if recovery.is_broken() {
        return Err(io::Error::other("its log does not continue its snapshot; try another copy"));
    }
    Ok(recovery)
}
