//! Which shards need which of the log's files.

use std::collections::{BTreeMap, VecDeque};

use oncue_store::Save;
use raft_engine::Engine;
use raft_engine::internals::LogQueue;

use super::log_files::LogFiles;

/// Stands for the files that hold copies. The library numbers the others from 1.
pub(in crate::server) const COPIES: u64 = 0;

/// By shard, each file that may have entries of it, and the last of those. The oldest comes first.
#[derive(Default)]
pub(super) struct Pins(pub(super) BTreeMap<u64, VecDeque<(u64, u64)>>);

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
