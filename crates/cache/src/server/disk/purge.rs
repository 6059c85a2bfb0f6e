//! Deleting the log's old files.
//!
//! Left to itself, the library copies whatever is still needed out of an old file, which costs a
//! flush for every few entries, and forgets the copies by their count. So we keep track of which
//! shards need which files, and have a file deleted once snapshots have made it useless.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};

use oncue_store::Save;
use raft_engine::Engine;
use raft_engine::internals::LogQueue;

use super::Log;
use super::ledger::find_copies_end;
use super::log_files::LogFiles;
use crate::server::fatal::exit;

/// Stands for the files that hold copies. The library numbers the others from 1.
pub(in crate::server) const COPIES: u64 = 0;

/// By shard, each file that may have entries of it, and the last of those. The oldest comes first.
#[derive(Default)]
pub(super) struct Pins(BTreeMap<u64, VecDeque<(u64, u64)>>);

impl Pins {
    /// The library does not say where the entries are that it has found, so they may be anywhere.
    pub(super) fn at_start(engine: &Engine<LogFiles>) -> Self {
        let (first, last) = engine.file_span(LogQueue::Append);
        let files = std::iter::once(COPIES).chain(first..=last);
        let pin = |id| {
            let last_index = engine.last_index(id)?;
            Some((id, files.clone().map(|file| (file, last_index)).collect()))
        };
        Self(engine.raft_groups().into_iter().filter_map(pin).collect())
    }

    pub(super) fn note(&mut self, shard_id: u64, save: &Save, file: u64) {
        if save.clear {
            self.0.remove(&shard_id);
        }
        let Some((first, last)) = save.entries.first().zip(save.entries.last()) else { return };
        let pins = self.0.entry(shard_id).or_default();
        let replaced = pins.iter_mut().rev().take_while(|(_, last)| *last >= first.index);
        replaced.for_each(|(_, last)| *last = first.index.saturating_sub(1));
        pins.pop_back_if(|(pinned, _)| *pinned == file);
        pins.push_back((file, last.index));
    }
}

impl Log {
    /// The numbers of its files. The last is being written.
    pub(in crate::server) fn files(&self) -> RangeInclusive<u64> {
        let (first, last) = self.engine.load().file_span(LogQueue::Append);
        first..=last
    }

    /// The shards that have entries in these files.
    pub(in crate::server) fn shards_in(&self, files: RangeInclusive<u64>) -> Vec<u64> {
        let mut pins = self.pins.lock();
        pins.0.retain(|&shard_id, pins| {
            let first = self.first_index(shard_id).unwrap_or(u64::MAX);
            while pins.pop_front_if(|(_, last)| *last < first).is_some() {}
            !pins.is_empty()
        });
        let is_in = |pins: &VecDeque<_>| pins.iter().any(|(file, _)| files.contains(file));
        pins.0.iter().filter(|(_, pins)| is_in(pins)).map(|(&shard_id, _)| shard_id).collect()
    }

    /// Deletes the files up to `last`, having copied what is still needed of them.
    pub(super) fn purge_to(&self, last: u64) -> io::Result<()> {
        let _purging = self.purging.lock();
        // A rebuilt log numbers its files anew.
        if !(*self.files().start()..*self.files().end()).contains(&last) {
            return Ok(());
        }
        self.trying(|engine| engine.purge_manager().must_rewrite_append_queue(Some(last), None))?;
        for pins in self.pins.lock().0.values_mut() {
            let copied = std::iter::from_fn(|| pins.pop_front_if(|(file, _)| *file <= last)).last();
            copied.into_iter().for_each(|(_, last_index)| pins.push_front((COPIES, last_index)));
        }
        Ok(())
    }

    /// Replaces the files of copies with what is still needed of them.
    pub(super) fn purge_copies(&self) -> io::Result<()> {
        let _purging = self.purging.lock();
        self.trying(|engine| engine.purge_manager().must_rewrite_rewrite_queue())
    }

    /// The library reports these errors as panics, once it has put itself in order. It deletes
    /// nothing after an error, but a failed flush may seem to succeed when it is tried again.
    fn trying(&self, work: impl FnOnce(&Engine<LogFiles>)) -> io::Result<()> {
        let engine = self.engine.load_full();
        let result = catch_unwind(AssertUnwindSafe(|| work(&engine)));
        let folder = self.ledger.lock().folder.clone();
        let copies_end = find_copies_end(&folder, &engine);
        self.ledger.lock().note_purge(&engine, copies_end);
        result.map_err(|panic| {
            let text = panic.downcast::<String>().map_or_else(|_| String::new(), |text| *text);
            if text.contains("sync") {
                exit(&format!("a flush of the log failed ({text})"));
            }
            io::Error::other(text)
        })
    }
}
