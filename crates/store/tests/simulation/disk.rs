//! A disk that holds exactly what has been flushed.

use std::collections::BTreeMap;

use oncue_store::{Entry, Promises, Recovery, Save, Settings, Snapshot, SnapshotReader};
use rand::prelude::*;

use crate::rules::Ledger;

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub(crate) promises: Option<Promises>,
    pub(crate) entries: BTreeMap<u64, Entry>,
    pub(crate) snapshot: Option<Vec<Vec<u8>>>,
    /// How many times its log and snapshot were set aside.
    pub(crate) set_aside: usize,
    /// The host would notice the harm.
    visibly_damaged: bool,
}

impl Disk {
    pub(crate) fn save_snapshot(&mut self, snapshot: Snapshot, ledger: &mut Ledger) {
        ledger.note_snapshot(&snapshot);
        self.snapshot = Some(snapshot.into_chunks().collect());
    }

    pub(crate) fn flush(&mut self, save: Save, ledger: &mut Ledger) {
        ledger.note_save(&save, self);
        self.set_aside += usize::from(save.sets_aside);
        if save.clear {
            self.entries.clear();
        }
        if let Some(first) = save.entries.first() {
            self.entries.split_off(&first.index);
            let last = self.entries.last_key_value();
            assert!(last.is_none_or(|(last, _)| last + 1 == first.index), "a hole in the log");
        }
        self.entries.extend(save.entries.into_iter().map(|entry| (entry.index, entry)));
        if let Some(index) = save.compact_before {
            self.entries = self.entries.split_off(&index);
        }
        self.promises = Some(save.promises);
        self.visibly_damaged = false;
    }

    /// What a host does when it cannot prove that the disk is as its last process left it.
    pub(crate) fn lose_proof(&mut self) {
        self.promises = self.promises.map(Promises::unproved);
    }

    /// Harms one part, in a way that a checksum catches or in one that it cannot.
    pub(crate) fn corrupt(&mut self, random: &mut StdRng) {
        self.visibly_damaged = random.random();
        let index = self.entries.keys().choose(random).copied().unwrap_or(0);
        match random.random_range(0..4) {
            0 => self.snapshot = None,
            1 => (self.promises, self.entries) = Default::default(),
            2 => drop(self.entries.split_off(&index)),
            _ => drop(self.entries.remove(&index)),
        }
    }

    pub(crate) fn read_snapshot(&self, seed: u64) -> Option<Snapshot> {
        let mut reader = SnapshotReader::new(seed);
        self.snapshot.iter().flatten().filter_map(|chunk| reader.push(chunk).unwrap()).last()
    }

    pub(crate) fn recover(&self, settings: Settings) -> Recovery {
        let snapshot = self.read_snapshot(settings.initial.seed());
        let mut recovery = Recovery::new(settings, self.promises, snapshot);
        self.entries.values().for_each(|entry| recovery.push(entry.clone()));
        if self.visibly_damaged {
            recovery.mark_damaged();
        }
        recovery
    }
}
