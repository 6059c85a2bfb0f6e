//! Which files the log should have, and how long they should be. A file that is deleted, or cut
//! between two batches, fails no checksum.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use raft_engine::Engine;
use raft_engine::internals::LogQueue;

use super::log_files::{LogFiles, overlooked};

/// The least length of each file.
pub(super) struct Ledger {
    pub(super) folder: PathBuf,
    lengths: BTreeMap<PathBuf, u64>,
    /// The files that were being written when it last looked, by their numbers.
    open: [u64; 2],
    /// Zeros pass for room in the open file of copies, and it has no tally to tell its end by.
    copies_end: CopiesEnd,
}

/// The number of the open file of copies, and how many of its bytes are sound.
pub(super) type CopiesEnd = (u64, usize);

/// It reads the file, so the ledger should not be locked meanwhile. No purge may be under way.
pub(super) fn find_copies_end(folder: &Path, engine: &Engine<LogFiles>) -> CopiesEnd {
    let (_, open) = engine.file_span(LogQueue::Rewrite);
    let bytes = std::fs::read(path(folder, open, "rewrite")).unwrap_or_default();
    (open, super::batches::sound_bytes(&bytes, open))
}

/// Fails if the library has left out a file that is next to those which it has opened.
pub(super) fn check_span(folder: &Path, engine: &Engine<LogFiles>) -> std::io::Result<()> {
    for (kind, queue) in [("raftlog", LogQueue::Append), ("rewrite", LogQueue::Rewrite)] {
        let (first, last) = engine.file_span(queue);
        for path in [first.wrapping_sub(1), last + 1].map(|number| path(folder, number, kind)) {
            if path.try_exists()? {
                return Err(overlooked(&path));
            }
        }
    }
    Ok(())
}

impl Ledger {
    pub(super) fn new(folder: &Path, engine: &Engine<LogFiles>) -> Self {
        let lengths = BTreeMap::new();
        let mut ledger = Self { folder: folder.into(), lengths, open: [0; 2], copies_end: (0, 0) };
        ledger.note_purge(engine, find_copies_end(folder, engine));
        ledger
    }

    /// Called after each flush. It looks at the disk only if that began a new file.
    pub(super) fn note_flush(&mut self, engine: &Engine<LogFiles>) {
        let (first, open) = engine.file_span(LogQueue::Append);
        if open != self.open[0] {
            let closed = first.max(self.open[0])..open;
            closed.for_each(|number| self.measure(path(&self.folder, number, "raftlog")));
            // The open file's end is known by its tally.
            self.lengths.insert(path(&self.folder, open, "raftlog"), 0);
            self.open[0] = open;
        }
    }

    pub(super) fn note_purge(&mut self, engine: &Engine<LogFiles>, copies_end: CopiesEnd) {
        // The file only grows, so an earlier end would be that of damage.
        self.copies_end = self.copies_end.max(copies_end);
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

    /// How much of a file is known to have been sound, if it is the open file of copies.
    pub(super) fn sound_bytes_min(&self, file: &Path) -> usize {
        let (number, bytes) = self.copies_end;
        if file == path(&self.folder, number, "rewrite") { bytes } else { 0 }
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
