//! Which files the log should have, and how long they should be. A file that is deleted, or cut
//! between two batches, fails no checksum.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use raft_engine::Engine;
use raft_engine::internals::LogQueue;

use super::zeroing::ZeroingFileSystem;

/// The least length of each file.
pub(super) struct Ledger {
    folder: PathBuf,
    lengths: BTreeMap<PathBuf, u64>,
    /// The files that were being written when it last looked, by their numbers.
    open: [u64; 2],
}

impl Ledger {
    pub(super) fn new(folder: &Path, engine: &Engine<ZeroingFileSystem>) -> Self {
        let mut ledger = Self { folder: folder.into(), lengths: BTreeMap::new(), open: [0; 2] };
        ledger.note_purge(engine);
        ledger
    }

    /// Called after each flush. It looks at the disk only if that began a new file.
    pub(super) fn note_flush(&mut self, engine: &Engine<ZeroingFileSystem>) {
        let (first, open) = engine.file_span(LogQueue::Append);
        if open != self.open[0] {
            let closed = first.max(self.open[0])..open;
            closed.for_each(|number| self.measure(path(&self.folder, number, "raftlog")));
            // The open file's end is known by its tally.
            self.lengths.insert(path(&self.folder, open, "raftlog"), 0);
            self.open[0] = open;
        }
    }

    pub(super) fn note_purge(&mut self, engine: &Engine<ZeroingFileSystem>) {
        self.note_flush(engine);
        let (first_appended, _) = engine.file_span(LogQueue::Append);
        let (first, open) = engine.file_span(LogQueue::Rewrite);
        let written = first.max(self.open[1])..=open;
        written.for_each(|number| self.measure(path(&self.folder, number, "rewrite")));
        self.open[1] = open;
        self.lengths.retain(|path, _| {
            let is_copy = path.extension() == Some("rewrite".as_ref());
            super::batches::file_number(path) >= if is_copy { first } else { first_appended }
        });
    }

    fn measure(&mut self, path: PathBuf) {
        let length = path.metadata().map_or(0, |file| file.len());
        self.lengths.insert(path, length);
    }

    /// A file that is gone, or is shorter than it was. No purge may be under way.
    pub(super) fn find_loss(&self) -> Option<PathBuf> {
        let is_lost = |(path, length): &(&PathBuf, &u64)| match path.metadata() {
            Ok(file) => file.len() < **length,
            Err(error) => error.kind() == std::io::ErrorKind::NotFound,
        };
        self.lengths.iter().find(is_lost).map(|(path, _)| path.clone())
    }
}

pub(super) fn path(log: &Path, number: u64, extension: &str) -> PathBuf {
    log.join(format!("{number:016}.{extension}"))
}
