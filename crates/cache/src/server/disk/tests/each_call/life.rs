//! What the traced process does with its folder. It takes each error as a server does.

use std::io::Write;

use oncue_store::{Limits, Settings};

use super::super::*;
use crate::server::fatal::exit_if_disk_failed;

const ACKNOWLEDGED: &str = "acknowledged";

/// The steps of a server's start.
pub(super) fn start(folder: &Path, memory: &Path) -> Result<Disk, Error> {
    let config =
        ServerConfig { memory_dir: memory.into(), ..ServerConfig::new(map(), "s0", folder) };
    let disk = Disk::open(&ServerConfig { disk_reserve_bytes: 0, ..config })?;
    let change = disk.plan("s0", &map(), &[], None)?;
    disk.load_records(&map())?;
    disk.keep_map_if_room(&map(), false, &change)?;
    disk.carry_out(&change)?;
    disk.keep_owner();
    disk.remove_drafts()?;
    let (initial, limits, (member, roster)) =
        (Table::new(0), Limits::default(), Default::default());
    disk.recover(SHARD, Settings { rank: 0, replicas: 1, member, roster, initial, limits })?;
    Ok(disk)
}

pub(super) fn data_of(index: u64) -> Vec<u8> {
    format!("entry {index:04} ").repeat(150).into()
}

/// The last index that anyone was told of.
pub(super) fn acknowledged(memory: &Path) -> u64 {
    memory.join(ACKNOWLEDGED).metadata().map_or(0, |it| it.len())
}

/// The last index that a snapshot stands for. It is kept as the number of its epoch.
pub(super) fn reach(snapshot: &Snapshot) -> u64 {
    Save::beside_first(snapshot).promises.epoch().number.into()
}

pub(super) struct Life {
    pub(super) disk: Disk,
    pub(super) memory: PathBuf,
}

impl Life {
    fn last_index(&self) -> u64 {
        self.disk.log.promises(SHARD).map_or(0, |it| it.last_index())
    }

    pub(super) fn append(&self) {
        self.append_with(None, None);
    }

    /// `ballast` is saved in the same batch, for another shard.
    pub(super) fn append_with(&self, compact_before: Option<u64>, ballast: Option<&Save>) {
        let index = self.last_index() + 1;
        let mut save = Save { compact_before, ..save(1, [index], index as u8) };
        let mut promises = encode(&save.promises);
        promises[0] = 1;
        (save.promises, save.entries[0].data) = (decode(&promises).unwrap(), data_of(index).into());
        assert!(save.promises.has_term());
        let saves = [(SHARD, &save)].into_iter().chain(ballast.map(|it| (SHARD + 1, it)));
        insist(|| self.disk.log.write(saves.clone()));
        insist(|| self.disk.secure_end());
        let told = File::options().append(true).create(true).open(self.memory.join(ACKNOWLEDGED));
        let news = vec![0; index.saturating_sub(acknowledged(&self.memory)) as usize];
        told.unwrap().write_all(&news).unwrap();
        self.disk.fill_ahead();
    }

    /// Cuts the log back if the snapshot is said to be saved.
    pub(super) fn save_snapshot(&self) {
        let (mut table, last) = (Table::new(0), self.last_index());
        (0..30).for_each(|key| table.insert(&[key], &[key; 10_000]).unwrap());
        let snapshot = Snapshot::first(table, Epoch { number: last as u32, ..Epoch::FIRST });
        let saved = self.disk.save_snapshot(SHARD, snapshot, || false, || false);
        self.append_with(saved.ok().map(|()| last + 1), None);
    }
}

fn insist(write: impl Fn() -> io::Result<()>) {
    write().inspect_err(exit_if_disk_failed).or_else(|_| write()).expect("only one call fails");
}
