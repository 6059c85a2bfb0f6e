//! Deleting the log's old files.
//!
//! Left to itself, the library copies whatever is still needed out of an old file, which costs a
//! flush for every few entries, and forgets the copies by their count. So we keep track of which
//! shards need which files, and have a file deleted once snapshots have made it useless.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};

use raft_engine::Engine;
use raft_engine::internals::LogQueue;

use super::ledger::find_copies_end;
use super::log::Log;
use super::log_files::LogFiles;
use super::pins::COPIES;
use crate::server::fatal::exit;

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
            if is_failed_flush(&text) {
                exit(&format!("fsync of {} failed ({text})", folder.display()));
            }
            io::Error::other(text)
        })
    }
}

/// The library unwraps the system's own error after a flush of the folder. It wraps any other in
/// one of its own first.
fn is_failed_flush(panic: &str) -> bool {
    panic.contains("value: Os {")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn panic_of(error: impl std::fmt::Debug) -> String {
        let unwrap = || std::hint::black_box(Err::<(), _>(error)).unwrap();
        *catch_unwind(AssertUnwindSafe(unwrap)).unwrap_err().downcast().unwrap()
    }

    #[test]
    fn a_failed_flush_of_the_folder_is_told_from_a_failed_write() {
        let error = || io::Error::from(nix::errno::Errno::ENOSPC);
        assert!(is_failed_flush(&panic_of(error())));
        assert!(!is_failed_flush(&panic_of(raft_engine::Error::Io(error()))));
    }
}
