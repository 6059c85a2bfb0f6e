//! A disk that holds exactly what has been flushed.

use std::collections::BTreeMap;

use oncue_store::{Entry, Promises, Recovery, Save, Settings, Snapshot, SnapshotReader, Stamping};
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
    /// What each save since the last stamp has replaced.
    unstamped: Vec<Replaced>,
}

#[derive(Clone)]
struct Replaced {
    promises: Option<Promises>,
    from_index: u64,
    entries: BTreeMap<u64, Entry>,
}

impl Disk {
    pub(crate) fn save_snapshot(&mut self, snapshot: Snapshot, ledger: &mut Ledger) {
        ledger.note_snapshot(&snapshot);
        self.snapshot = Some(snapshot.into_chunks().collect());
    }

    pub(crate) fn flush(&mut self, save: Save, ledger: &mut Ledger) {
        ledger.note_save(&save, self);
        let is_plain = !save.sets_aside && !save.clear && save.compact_before.is_none();
        assert!(is_plain || save.stamping == Stamping::Now);
        if save.stamping == Stamping::Later {
            let from_index = save.entries.first().expect("only entries go unstamped").index;
            let entries = self.entries.split_off(&from_index);
            self.unstamped.push(Replaced { promises: self.promises, from_index, entries });
        } else {
            self.unstamped.clear();
        }
        if save.stamping == Stamping::Only {
            return assert!(save.entries.is_empty());
        }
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

    /// Undoes every flush that the stamp does not have, which the host cannot notice after a
    /// reboot. Returns how many those were.
    pub(crate) fn undo_unstamped(&mut self) -> u64 {
        let count = self.unstamped.len() as u64;
        for Replaced { promises, from_index, mut entries } in self.unstamped.drain(..).rev() {
            self.promises = promises;
            self.entries.split_off(&from_index);
            self.entries.append(&mut entries);
        }
        count
    }

    /// Undoes those, and the entries of some flushes before, which the stamp does show.
    pub(crate) fn undo_stamped(&mut self, entries: usize) {
        self.undo_unstamped();
        (0..entries).for_each(|_| drop(self.entries.pop_last()));
        self.visibly_damaged = true;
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
