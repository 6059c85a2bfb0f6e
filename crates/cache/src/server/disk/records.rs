//! The files in which a server keeps its records of other servers' shards, and the epochs that it
//! has been handed.
//!
//! There are two copies, and an empty file that says that both were lost at some time. The lack of
//! a record then says nothing of a shard.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::{fs, io};

use oncue_store::{HandedEpochs, decode_record, encode};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use super::folder;
use super::open::Disk;
use crate::server::panels::Panels;
use crate::server::records::Records;
use crate::server::tenure::Tenure;
use crate::{Error, ShardMap};

/// They are written in this order, so the first that is sound is the latest. An earlier release
/// writes only the first. The second has the name of its draft, so that such a write removes it.
const COPIES: [&str; 2] = ["records", "records.new"];
const LOST_FILE: &str = "records-lost";
/// The copies are sound, but the folder is known to have gone back.
const OLD_FILE: &str = "records-old";

impl Disk {
    /// Also notes a loss, so it comes before the log is given its identity.
    pub(in crate::server) fn load_records(
        &self,
        map: &ShardMap,
    ) -> Result<(Records, HandedEpochs), Error> {
        let paths = COPIES.map(|name| self.folder.join(name));
        if let Some(mut loaded) = paths.iter().find_map(|path| parse(&fs::read(path).ok()?)) {
            if may_exist(&self.folder.join(OLD_FILE)) {
                loaded.0.outdate();
            }
            return Ok(loaded);
        }
        // Any map may be from before the founding, so only that says that a folder is empty because
        // the cluster is new. An earlier release left no records in the folders that it imported.
        let snapshots = self.folder.join("snapshots").read_dir();
        let is_imported = !map.is_founded() && snapshots.is_ok_and(|mut it| it.next().is_some());
        let is_empty = self.log.identity().is_none() && !is_imported;
        let path = self.folder.join(LOST_FILE);
        if (is_empty || paths.iter().any(|path| may_exist(path))) && !path.exists() {
            // An epoch may have gone with them, so it must catch up as after a reboot.
            folder::forget_completeness(&self.folder).map_err(Error::at(&self.folder))?;
            oncue_files::replace(&path, |_| Ok(())).map_err(Error::at(&path))?;
        }
        Ok(Default::default())
    }

    /// Returns the bytes that it has written, once they are flushed.
    pub(in crate::server) fn save_records(
        &self,
        records: &Records,
        epochs: &HandedEpochs,
    ) -> io::Result<usize> {
        save(&self.folder, records, epochs)
    }

    /// Moves the proof on, so that no copy of the folder from before now passes for current. The
    /// log of a server without replicas is not flushed otherwise.
    pub(in crate::server) fn outdate_copies(&self) -> io::Result<()> {
        self.log.sync()
    }

    pub(in crate::server) fn has_lost_records(&self) -> bool {
        [LOST_FILE, OLD_FILE].iter().any(|name| may_exist(&self.folder.join(name)))
    }

    /// For when every lost record has been made anew, or there were none to lose.
    pub(in crate::server) fn forget_loss_of_records(&self) {
        for name in [LOST_FILE, OLD_FILE] {
            // If the file stays, the next start vouches for less than it could.
            let _ = fs::remove_file(self.folder.join(name)).and_then(|()| self.lock.sync_all());
        }
    }
}

/// Notes that the folder has had later records than it has now.
pub(super) fn note_old(folder: &Path) -> io::Result<()> {
    oncue_files::replace(&folder.join(OLD_FILE), |_| Ok(()))
}

pub(super) fn save(folder: &Path, records: &Records, epochs: &HandedEpochs) -> io::Result<usize> {
    let mut bytes = encode(records);
    bytes.extend(encode(&(epochs, &records.tenure, &records.panels, &records.versions)));
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    for name in COPIES {
        oncue_files::replace(&folder.join(name), |file| file.write_all(&bytes))?;
    }
    Ok(bytes.len() * COPIES.len())
}

/// A failed look must not pass for the news that no record was lost.
fn may_exist(path: &Path) -> bool {
    path.try_exists().unwrap_or(true)
}

fn parse(bytes: &[u8]) -> Option<(Records, HandedEpochs)> {
    #[derive(Deserialize)]
    struct Content(
        Records,
        #[serde(default)] HandedEpochs,
        #[serde(default)] Option<Tenure>,
        #[serde(default)] Panels,
        #[serde(default)] BTreeMap<u64, u64>,
    );

    let (content, &checksum) = bytes.split_last_chunk()?;
    let is_sound = xxh3_64(content) == u64::from_le_bytes(checksum);
    let Content(mut records, epochs, tenure, panels, versions) =
        is_sound.then(|| decode_record(content).ok())??;
    (records.tenure, records.panels, records.versions) = (tenure, panels, versions);
    Some((records, epochs))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_by_an_earlier_release_leaves_no_stale_copy() {
        let folder = tempfile::tempdir().unwrap();
        let exist = || COPIES.map(|name| folder.path().join(name).exists());
        save(folder.path(), &Records::default(), &HandedEpochs::new()).unwrap();
        assert_eq!(exist(), [true, true]);
        oncue_files::replace(&folder.path().join("records"), |_| Ok(())).unwrap();
        assert_eq!(exist(), [true, false]);
    }
}
