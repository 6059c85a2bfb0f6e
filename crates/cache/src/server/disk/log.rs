//! The log of all a server's shards, in `raft-engine`.

use std::collections::BTreeMap;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use arc_swap::ArcSwap;
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use oncue_store::{Entry, Promises, Save, decode, decode_record, encode};
use parking_lot::Mutex;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::filler::Filler;
use super::floor::{self, FLOOR, Floor};
use super::folder::{self, is_corruption};
use super::format;
use super::ledger::Ledger;
use super::log_file::LOG_FILE_BYTES;
use super::log_files::LogFiles;
use super::pins::Pins;
use super::proof::{FlushCount, Proof};
use super::rescue::LastFlush;
use super::tail::Tail;
use super::tally::Tally;
use super::unreadable;
use crate::server::fatal::{exit, exit_on_panic};
use crate::unique::unique;

pub(super) const PROMISES: &[u8] = b"promises";
pub(super) const FLUSHES: &[u8] = b"flushes";
const TALLY: &[u8] = b"tally";
pub(super) const IDENTITY: &[u8] = b"identity";
/// The group that holds what is not about one shard. A shard's id is a hash, and is never this.
pub(super) const SERVER_GROUP: u64 = 0;

/// Keeps a batch of the largest entries well within what the library takes.
const COPIED_ENTRIES_MAX: usize = 256;

const NO_THREAD: &str = "cannot start a thread; raise the limit on them";

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// The entries and promises of each shard.
pub struct Log {
    /// See [`Log::format`].
    format: AtomicU32,
    /// Its context is the log's [mark](Tally::entry_mark), which entries then share.
    marked: Entry,
    /// Only [`Log::rebuild`] replaces it.
    pub(super) engine: ArcSwap<Engine<LogFiles>>,
    /// Purging writes too, to files of its own. It must not overlap the erasing of a shard's
    /// entries, or it could keep copies of them and drop the record of their erasure.
    pub(super) purging: Mutex<()>,
    pub(super) pins: Mutex<Pins>,
    pub(super) ledger: Mutex<Ledger>,
    /// Held for each write, which keeps the counts in order.
    written: Mutex<Written>,
    /// By shard, where the dead entries end that the start found. The next write removes them.
    dead_before: Mutex<BTreeMap<u64, u64>>,
    /// The library has dropped a file that held a shard's latest promises.
    has_a_hole: bool,
    pub(super) tail: Arc<Tail>,
}

/// What each flush records about the log as a whole.
#[derive(Default)]
struct Written {
    log_id: u64,
    count: FlushCount,
    /// By shard, a hash of its promises.
    hashes: BTreeMap<u64, u64>,
    /// All those hashes, combined by exclusive or.
    digest: u64,
    proof: Option<Proof>,
    /// Until some replica has had a term here, the log has promised nothing, and needs no proof.
    /// But see [`Log::begin_proof`].
    has_been_used: bool,
    /// The identity in this release's format, while the log has it in an earlier one. It goes with
    /// the next flush, so no log has new records under an old number.
    raised_identity: Option<Vec<u8>>,
}

impl Log {
    /// Fails with `InvalidData` if it is corrupt, unless that only cuts off its end.
    pub fn open(folder: &Path) -> io::Result<Self> {
        Self::open_with(folder, Arc::default())
    }

    fn open_with(folder: &Path, tail: Arc<Tail>) -> io::Result<Self> {
        #[cfg(test)]
        crate::server::children::wait_for_all();
        super::headers::prepare(folder)?;
        let not_text = || io::Error::new(io::ErrorKind::InvalidFilename, "the path is not UTF-8");
        let config = Config {
            dir: folder.to_str().ok_or_else(not_text)?.into(),
            target_file_size: ReadableSize(LOG_FILE_BYTES),
            // A reused file whose header could not be rewritten looks begun, and condemns the one
            // before it. See `headers.rs`.
            enable_log_recycle: false,
            // Compressing would add to the time of every large write.
            batch_compression_threshold: ReadableSize(0),
            ..Config::default()
        };
        let files = Arc::new(LogFiles(Arc::clone(&tail)));
        let engine =
            reading(|| Engine::open_with_file_system(config, files)).map_err(
                |error| match error.kind() {
                    // It tries to cut the bad end off a file that is not the last, which it has
                    // open read-only.
                    io::ErrorKind::InvalidInput => {
                        io::Error::new(io::ErrorKind::InvalidData, error)
                    }
                    _ => error,
                },
            )?;
        super::ledger::check_span(folder, &engine)?;
        // The library does this for every file but the first.
        folder::flush(folder)?;
        let saved = engine.get(SERVER_GROUP, FLUSHES).and_then(|saved| decode(&saved).ok());
        let (series, flushes, saved_digest): (u64, u64, u64) = saved.unwrap_or_default();
        let saved_promises = |id| engine.get(id, PROMISES).filter(|bytes| !bytes.is_empty());
        let hash = |id| Some((id, hash_of_promises(&saved_promises(id)?, id)));
        let hashes: BTreeMap<_, _> = engine.raft_groups().into_iter().filter_map(hash).collect();
        let digest = hashes.values().fold(0, |digest, hash| digest ^ hash);
        let promises = hashes.keys().filter_map(|&id| saved_promises(id));
        let promises =
            promises.map(|bytes| decode_record(&bytes)).collect::<Result<Vec<Promises>, _>>();
        let promises = promises.map_err(|_| {
            io::Error::new(io::ErrorKind::InvalidData, "a shard's promises cannot be read")
        })?;
        let has_been_used = promises.iter().any(Promises::has_term);
        let tally = engine.get(SERVER_GROUP, TALLY).and_then(|it| Tally::find_all(&it).next());
        let log_id = tally.map_or_else(unique, |tally| tally.log_id);
        let count = FlushCount { series, flushes };
        tail.stamper.note_flush(flushes);
        let identity = engine.get(SERVER_GROUP, IDENTITY);
        let raised_identity = identity.as_deref().and_then(format::raise);
        let written =
            Written { log_id, count, hashes, digest, proof: None, has_been_used, raised_identity };
        let pins = Mutex::new(Pins::at_start(&engine));
        let ledger = Mutex::new(Ledger::new(folder, &engine));
        let dead_before = engine.raft_groups().into_iter().filter_map(|id| dead_end(&engine, id));
        let dead_before = Mutex::new(dead_before.collect());
        let (engine, purging) = (ArcSwap::from_pointee(engine), Mutex::default());
        Ok(Self {
            format: format::in_force(identity.as_deref()).into(),
            marked: Entry {
                context: Tally::entry_mark(log_id).to_vec().into(),
                ..Entry::default()
            },
            engine,
            purging,
            pins,
            ledger,
            written: Mutex::new(written),
            dead_before,
            has_a_hole: digest != saved_digest,
            tail,
        })
    }

    /// Sees to it that the loss of a batch that is flushed by now cannot go unnoticed.
    pub(super) fn secure_end(&self) -> io::Result<()> {
        let _still = self.written.lock();
        self.tail.stamper.save(self.tail.has_filler())
    }

    pub(super) fn fill_ahead(&self) {
        let _still = self.written.lock();
        self.tail.fill();
    }

    /// The secret in its tallies.
    pub(super) fn id(&self) -> u64 {
        self.written.lock().log_id
    }

    pub(super) fn filler(&self, file_number: u64) -> Filler {
        Filler::new(self.id(), file_number)
    }

    /// How many of its writes have been flushed, in all its lives.
    pub fn flushes(&self) -> u64 {
        self.count().flushes
    }

    pub(super) fn count(&self) -> FlushCount {
        self.written.lock().count
    }

    pub(super) fn last_flush(&self) -> LastFlush {
        let Written { count, has_been_used, .. } = *self.written.lock();
        LastFlush { count, has_been_used, has_a_hole: self.has_a_hole }
    }

    /// Flushes `batch` together with new promises for some shards. `None` is for a shard whose
    /// promises the batch erases.
    fn flush(
        &self,
        mut batch: LogBatch,
        promises: BTreeMap<u64, Option<Promises>>,
    ) -> io::Result<()> {
        let mut written = self.written.lock();
        written.has_been_used |= promises.values().flatten().any(Promises::has_term);
        let (mut digest, mut hashes) = (written.digest, Vec::new());
        for (shard_id, promises) in promises {
            // The library can forget an erasure, but not an empty pair.
            let bytes = promises.as_ref().map(encode).unwrap_or_default();
            let hash = hash_of_promises(&bytes, shard_id);
            digest ^= hash ^ written.hashes.get(&shard_id).unwrap_or(&0);
            hashes.push((shard_id, hash));
            batch.put(shard_id, PROMISES.into(), bytes).map_err(convert)?;
        }
        let count = FlushCount { flushes: written.count.flushes + 1, ..written.count };
        let summary = encode(&(count.series, count.flushes, digest));
        batch.put(SERVER_GROUP, FLUSHES.into(), summary).map_err(convert)?;
        let tally = Tally { log_id: written.log_id, flushes: count.flushes };
        batch.put(SERVER_GROUP, TALLY.into(), tally.to_bytes()).map_err(convert)?;
        if let Some(identity) = written.raised_identity.clone() {
            batch.put(SERVER_GROUP, IDENTITY.into(), identity).map_err(convert)?;
        }
        exit_on_panic("a write to the log", || self.engine.load().write(&mut batch, true))
            .map_err(convert)?;
        (written.count, written.digest, written.raised_identity) = (count, digest, None);
        written.hashes.extend(hashes);
        self.tail.note_flush(tally);
        self.ledger.lock().note_flush(&self.engine.load());
        // A start on an empty folder must leave the record of the disk that belongs there.
        let proof = written.proof.as_ref().filter(|_| written.has_been_used);
        proof.map_or(Ok(()), |proof| proof.write(count))
    }

    /// Begins a new series of flushes, and applies `mark` to the promises of all the shards at
    /// once, so that no crash leaves one of them unaware.
    pub(super) fn begin_series(&self, mark: fn(Promises) -> Promises) -> io::Result<()> {
        self.written.lock().count.series = unique();
        let marked = |id| Some((id, Some(mark(self.promises(id)?))));
        let promises = self.engine.load().raft_groups().into_iter().filter_map(marked).collect();
        self.flush(LogBatch::default(), promises)
    }

    /// From now on, each flush is recorded there before it is reported.
    pub(super) fn record_flushes_in(&self, proof: Proof) {
        self.written.lock().proof = Some(proof);
    }

    /// Keeps the proof although no replica has had a term here. A server that is to hold none
    /// still has a copy of the map, which counts after a restart only if the disk is proved.
    pub(super) fn begin_proof(&self) -> io::Result<()> {
        let mut written = self.written.lock();
        written.has_been_used = true;
        written.proof.as_ref().map_or(Ok(()), |proof| proof.write(written.count))
    }

    pub(super) fn identity(&self) -> Option<Vec<u8>> {
        let saved = self.engine.load().get(SERVER_GROUP, IDENTITY)?;
        Some(format::raise(&saved).unwrap_or(saved))
    }

    /// Saves whose log it is, in a record that begins with the format to write from now on.
    pub fn set_identity(&self, identity: Vec<u8>) -> io::Result<()> {
        if self.identity().as_ref() == Some(&identity) {
            return Ok(());
        }
        if self.written.lock().raised_identity.is_some() {
            // In the same batch, that one would come last and win.
            self.sync()?;
        }
        let (mut batch, format) = (LogBatch::default(), format::in_force(Some(&identity)));
        batch.put(SERVER_GROUP, IDENTITY.into(), identity).map_err(convert)?;
        self.flush(batch, BTreeMap::new()).map(|()| self.format.store(format, Ordering::Release))
    }

    /// The format to write, here and in snapshots. An earlier release refuses the folder by then.
    pub(super) fn format(&self) -> u32 {
        self.format.load(Ordering::Acquire)
    }

    fn add_entries(&self, batch: &mut LogBatch, shard_id: u64, all: &[Entry]) -> io::Result<()> {
        let mark = |it: &Entry| Entry { context: self.marked.context.clone(), ..it.clone() };
        let marked = (self.format() >= format::FIRST_WITH_SECRETS)
            .then(|| Vec::from_iter(all.iter().map(mark)));
        batch.add_entries::<Entries>(shard_id, marked.as_deref().unwrap_or(all)).map_err(convert)
    }

    pub(super) fn erase(&self, shard_id: u64) -> io::Result<()> {
        let (mut batch, _purging) = (LogBatch::default(), self.purging.lock());
        batch.add_command(shard_id, Command::Clean);
        batch.put(shard_id, FLOOR.into(), encode(&floor::ABOVE_ALL)).map_err(convert)?;
        self.flush(batch, [(shard_id, None)].into())?;
        self.dead_before.lock().remove(&shard_id);
        Ok(())
    }

    /// What was last saved for a shard, besides its entries.
    pub fn promises(&self, shard_id: u64) -> Option<Promises> {
        decode_record(&self.engine.load().get(shard_id, PROMISES)?).ok()
    }

    /// Hands over a shard's entries in order, up to the first that cannot be read.
    pub fn replay(&self, shard_id: u64, mut take: impl FnMut(Entry) + Send) -> io::Result<()> {
        self.read_each(shard_id, |entry| entry.map(&mut take))
    }

    fn read_each(
        &self,
        shard_id: u64,
        mut take: impl FnMut(io::Result<Entry>) -> io::Result<()> + Send,
    ) -> io::Result<()> {
        let first_live = self.dead_before.lock().get(&shard_id).copied().unwrap_or(0);
        let engine = self.engine.load_full();
        let Some((first, last)) = engine.first_index(shard_id).zip(engine.last_index(shard_id))
        else {
            return Ok(());
        };
        let read_all = || {
            let mut indices = first.max(first_live)..=last;
            indices.try_for_each(|index| take(read_entry(&engine, shard_id, index)))
        };
        // The library keeps the last batch that each thread has read, by its place alone. A log
        // that was rebuilt has other batches in the same places, so each reading has a new thread.
        std::thread::scope(|scope| {
            let reader = std::thread::Builder::new().spawn_scoped(scope, read_all);
            let reader = reader.map_err(|_| io::Error::other(NO_THREAD))?;
            reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Copies what can be read of a shard to another log.
    pub(super) fn copy_to(&self, other: &Self, shard_id: u64) -> io::Result<()> {
        let mut entries = Vec::new();
        self.read_each(shard_id, |entry| match entry {
            Err(error) if is_corruption(&error) => Ok(()),
            entry => entry.map(|entry| entries.push(entry)),
        })?;
        other.take_copies(shard_id, &entries, self.promises(shard_id).unwrap_or_default())
    }

    /// For a new log that only an export will read. The entries may have gaps.
    pub(super) fn take_copies(
        &self,
        shard_id: u64,
        entries: &[Entry],
        promises: Promises,
    ) -> io::Result<()> {
        let runs = entries.chunk_by(|one, next| one.index + 1 == next.index);
        for entries in runs.flat_map(|run| run.chunks(COPIED_ENTRIES_MAX)) {
            let mut batch = LogBatch::default();
            // The library allows no gap. A salvage, by which copies are read, passes this over.
            batch.add_command(shard_id, Command::Compact { index: entries[0].index });
            batch.add_entries::<Entries>(shard_id, entries).map_err(convert)?;
            self.engine.load().write(&mut batch, false).map_err(convert)?;
        }
        self.flush(LogBatch::default(), [(shard_id, Some(promises))].into())
    }

    /// Writes the saves as one atomic batch, and flushes it. If it fails, it may be tried again.
    pub fn write<'a>(&self, saves: impl Iterator<Item = (u64, &'a Save)>) -> io::Result<()> {
        let (mut batch, mut promises) = (LogBatch::default(), BTreeMap::new());
        let (saves, mut floors) = (Vec::from_iter(saves), BTreeMap::new());
        let _purging = saves.iter().any(|(_, save)| save.clear).then(|| self.purging.lock());
        for (&shard_id, &index) in &*self.dead_before.lock() {
            batch.add_command(shard_id, Command::Compact { index });
        }
        for &(shard_id, save) in &saves {
            if save.clear {
                batch.add_command(shard_id, Command::Clean);
            }
            self.add_entries(&mut batch, shard_id, &save.entries)?;
            if let Some(index) = save.compact_before {
                batch.add_command(shard_id, Command::Compact { index });
            }
            let floor = floors.entry(shard_id).or_insert_with(|| self.floor(shard_id));
            if let Some(index) = floor.after(save) {
                batch.put(shard_id, FLOOR.into(), encode(&index)).map_err(convert)?;
            }
            promises.insert(shard_id, Some(save.promises));
        }
        self.flush(batch, promises)?;
        self.dead_before.lock().clear();
        let (file, mut pins) = (*self.files().end(), self.pins.lock());
        saves.into_iter().for_each(|(shard_id, save)| pins.note(shard_id, save, file));
        Ok(())
    }

    fn floor(&self, shard_id: u64) -> Floor {
        let (engine, dead_before) = (self.engine.load(), self.dead_before.lock());
        let is_empty =
            engine.last_index(shard_id) < Some(*dead_before.get(&shard_id).unwrap_or(&0));
        Floor::new(floor::read(engine.get(shard_id, FLOOR).as_deref()), is_empty)
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.flush(LogBatch::default(), BTreeMap::new())
    }

    pub(in crate::server) fn first_index(&self, shard_id: u64) -> Option<u64> {
        self.engine.load().first_index(shard_id)
    }

    /// Runs `look` once the writes that had begun have ended. The next ones wait for it.
    pub(super) fn between_writes<T>(&self, look: impl FnOnce() -> T) -> T {
        let _still = (self.purging.lock(), self.written.lock());
        look()
    }

    /// Copies all that is still needed to a new log in `draft`, and has that and `folder` change
    /// places in one step. After an error nothing has changed.
    pub(super) fn rebuild(&self, folder: &Path, draft: &Path) -> io::Result<()> {
        let _still = (self.purging.lock(), self.written.lock());
        let (old, copy) = (self.engine.load_full(), Self::open(draft)?.engine.into_inner());
        for group in old.raft_groups() {
            let (mut batch, mut entries, mut pairs) = (LogBatch::default(), Vec::new(), Vec::new());
            self.replay(group, |entry| entries.push(entry))?;
            self.add_entries(&mut batch, group, &entries)?;
            let take = |key: &[u8], value: &[u8]| {
                pairs.push((key.to_vec(), value.to_vec()));
                true
            };
            old.scan_raw_messages(group, None, None, false, take).map_err(convert)?;
            pairs
                .into_iter()
                .try_for_each(|(key, value)| batch.put(group, key, value))
                .map_err(convert)?;
            copy.write(&mut batch, true).map_err(convert)?;
        }
        drop(copy);
        self.tail.let_go()?;
        renameat2(AT_FDCWD, folder, AT_FDCWD, draft, RenameFlags::RENAME_EXCHANGE)?;
        // The library finds its files by their path, so there is no going on with the old log.
        let flushed = folder::flush(&folder.with_file_name("."));
        let new = flushed.and_then(|()| Self::open_with(folder, Arc::clone(&self.tail)));
        let new = new.unwrap_or_else(|error| exit(&format!("cannot open the new log ({error})")));
        self.engine.store(new.engine.into_inner());
        *self.pins.lock() = new.pins.into_inner();
        *self.ledger.lock() = new.ledger.into_inner();
        Ok(())
    }
}

pub(super) fn hash_of_promises(bytes: &[u8], shard_id: u64) -> u64 {
    if bytes.is_empty() { 0 } else { xxh3_64_with_seed(bytes, shard_id) }
}

/// A shard that has dead entries, and the index after the last of them.
fn dead_end(engine: &Engine<LogFiles>, shard_id: u64) -> Option<(u64, u64)> {
    let floor = floor::read(engine.get(shard_id, FLOOR).as_deref());
    let promises = engine.get(shard_id, PROMISES).and_then(|bytes| decode_record(&bytes).ok());
    let first_live = floor::first_live(floor, promises, engine.last_index(shard_id)?);
    (engine.first_index(shard_id)? < first_live).then_some((shard_id, first_live))
}

fn read_entry(engine: &Engine<LogFiles>, shard_id: u64, index: u64) -> io::Result<Entry> {
    let entry = reading(|| match engine.get_entry::<Entries>(shard_id, index) {
        // No checksum covers the byte that says whether a batch is compressed.
        Err(raft_engine::Error::Other(error)) => {
            Err(raft_engine::Error::Corruption(error.to_string()))
        }
        result => result,
    });
    let entry = entry.map_err(unreadable::as_corruption)?.ok_or(io::ErrorKind::InvalidData)?;
    Ok(Entry { context: Default::default(), ..entry })
}

/// The library panics on some kinds of corruption, and also when it cannot start its threads.
fn reading<T>(read: impl FnOnce() -> raft_engine::Result<T>) -> io::Result<T> {
    let result = catch_unwind(AssertUnwindSafe(read)).map_err(|panic| {
        match panic.downcast::<String>().is_ok_and(|text| text.contains("ThreadPoolBuildError")) {
            true => io::Error::other(NO_THREAD),
            false => io::ErrorKind::InvalidData.into(),
        }
    });
    result?.map_err(convert)
}

fn convert(error: raft_engine::Error) -> io::Error {
    match error {
        raft_engine::Error::Io(error) => error,
        raft_engine::Error::TryAgain(_)
        | raft_engine::Error::Full
        | raft_engine::Error::Other(_) => io::Error::other(error.to_string()),
        _ => io::Error::new(io::ErrorKind::InvalidData, error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No thread can have a stack of a petabyte.
    #[test]
    fn a_start_that_can_make_no_thread_does_not_call_the_log_corrupt() {
        let stack = ("RUST_MIN_STACK", "1000000000000000");
        if std::env::var(stack.0).as_deref() != Ok(stack.1) {
            let name = "a_start_that_can_make_no_thread";
            return assert!(crate::server::children::run_test(name, stack).success());
        }
        // The first start leaves a file for the second to read.
        let folder = tempfile::tempdir().unwrap();
        let [_, error] = [(); 2].map(|()| Log::open(folder.path()).err().unwrap());
        assert!(!is_corruption(&error) && error.to_string().contains("thread"));
    }

    #[test]
    fn a_purged_file_is_deleted_and_not_kept_for_reuse() {
        let folder = tempfile::tempdir().unwrap();
        let log = Log::open(folder.path()).unwrap();
        for index in 1..=8 {
            let entry = Entry { index, data: vec![1; 16 << 20].into(), ..Entry::default() };
            let (entries, promises) = (vec![entry], Promises::default());
            let save = Save {
                number: index,
                sets_aside: false,
                stamping: oncue_store::Stamping::Now,
                estate: None,
                clear: false,
                entries,
                compact_before: Some(index),
                promises,
            };
            log.write([(1, &save)].into_iter()).unwrap();
        }
        assert!(log.shards_in(1..=7).is_empty());
        log.purge_to(7).unwrap();
        let files = std::fs::read_dir(folder.path()).unwrap();
        let bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        assert!(bytes < 64 << 20, "{bytes} bytes are left of 128 MiB, for one entry of 16");
    }
}
