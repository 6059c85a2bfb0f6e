//! Reads whatever is sound in a log's files, and changes none of them, which the library cannot do.
//!
//! A batch's index is a count of items. Each has its shard, its kind, and then: for entries, their
//! count, the first index and where each one ends; for a command, its kind; for a pair, both parts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use oncue_store::{Entry, Promises, decode, decode_record};
use protobuf::Message;

use super::batches::{self, Batch};
use super::filler::{self, Filler};
use super::floor::{self, FLOOR};
use super::folder::files;
use super::headers::HEADER_BYTES;
use super::log::{FLUSHES, IDENTITY, PROMISES, hash_of_promises};
use super::rescue::LastFlush;
use super::search;
use super::tally::Tally;

const ENTRIES: u64 = 1;
const COMMAND: u64 = 2;
const PAIR: u64 = 3;
const CLEAN: u64 = 1;
const PUT: u64 = 1;

/// What a log has of one shard. Entries that a snapshot has replaced are left in, unless they are
/// copies, which may have been overwritten first.
#[derive(Default)]
pub(super) struct ShardLog {
    pub(super) entries: BTreeMap<u64, Entry>,
    /// The indices of those for which a client's value could have passed.
    pub(super) unproved: BTreeSet<u64>,
    pub(super) promises: Option<Promises>,
    /// How far it was known to be committed at the end of each term.
    commits: BTreeMap<u64, u64>,
    /// The term and the index of an entry that is known otherwise to have been committed.
    pub(super) noted_commit: Option<(u64, u64)>,
    /// Some of its batches may be missing.
    is_damaged: bool,
    promises_hash: u64,
    floor: u64,
    /// The entries up to here are copies that a purge made.
    last_copy: u64,
}

#[derive(Default)]
pub(super) struct Salvage {
    pub(super) shards: BTreeMap<u64, ShardLog>,
    /// Never from a batch that could be a client's value.
    pub(super) identity: Option<Vec<u8>>,
    /// The same holds for this.
    log_id: Option<u64>,
    pub(super) first_tally: Option<Tally>,
    pub(super) last_tally: Option<Tally>,
    pub(super) last_flush: LastFlush,
    /// The files in which something had to be passed over.
    pub(super) damaged: Vec<PathBuf>,
    /// Whole batches are missing, which no checksum shows.
    pub(super) has_a_gap: bool,
    /// What the last flush made of the hashes of all the shards' promises.
    digest: u64,
    wants_only_identity: bool,
}

/// The files of the log in `folder`, the oldest first.
pub(super) fn log_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    Ok([files(folder, "rewrite")?, files(folder, "raftlog")?].concat())
}

/// One of the identities in the log in `folder`, which may be missing. They all have the same
/// format and owner, so it seldom takes more than one file.
pub(super) fn find_identity(folder: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut salvage = Salvage { wants_only_identity: true, ..Salvage::default() };
    for path in if folder.try_exists()? { log_files(folder)? } else { Vec::new() } {
        salvage.read_file(&path, &[])?;
        salvage.shards.clear();
        if salvage.identity.is_some() {
            break;
        }
    }
    Ok(salvage.identity)
}

impl ShardLog {
    /// Up to which index an entry of this term is known to have been committed. In a damaged log, a
    /// later term's commit may be of lost entries that replaced it.
    pub(super) fn commit_by(&self, term: u64) -> u64 {
        let noted = self.noted_commit.filter(|it| it.0 == term).map_or(0, |it| it.1);
        let term = if self.is_damaged { term } else { u64::MAX };
        self.commits.range(..=term).next_back().map_or(0, |(_, &commit)| commit).max(noted)
    }

    /// A copy of what is there already ends nothing, since a crash may have cut its purge short.
    fn add(&mut self, index: u64, entry: Entry, (is_copy, is_proved): (bool, bool)) {
        if is_proved {
            self.unproved.remove(&index);
        }
        if !is_copy || self.entries.get(&index) != Some(&entry) {
            self.unproved.extend((!is_proved).then_some(index));
            while self.entries.last_key_value().is_some_and(|(&last, _)| last > index) {
                self.entries.pop_last();
            }
            self.entries.insert(index, entry);
            self.last_copy =
                if is_copy { index } else { self.last_copy.min(index.saturating_sub(1)) };
        }
    }
}

impl Salvage {
    /// All of the log in `folder`, which may be missing.
    pub(super) fn of_log(folder: &Path) -> io::Result<Self> {
        Self::read(&if folder.try_exists()? { log_files(folder)? } else { Vec::new() })
    }

    pub(super) fn read(paths: &[PathBuf]) -> io::Result<Self> {
        let mut salvage = Self::default();
        paths.iter().try_for_each(|path| salvage.read_file(path, paths))?;
        let digest = salvage.shards.values().fold(0, |digest, log| digest ^ log.promises_hash);
        salvage.last_flush.has_a_hole = digest != salvage.digest;
        salvage.has_a_gap |= salvage.last_flush.has_a_hole;
        for log in salvage.shards.values_mut() {
            salvage.last_flush.has_been_used |= log.promises.is_some_and(|it| it.has_term());
            log.is_damaged = salvage.has_a_gap || !salvage.damaged.is_empty();
            let first_live = floor::first_live(log.floor, log.promises, log.last_copy);
            log.entries = log.entries.split_off(&first_live);
        }
        Ok(salvage)
    }

    /// `all` are the files that are read with it.
    fn read_file(&mut self, path: &Path, all: &[PathBuf]) -> io::Result<()> {
        let last_copy = all.iter().rfind(|path| path.extension() == Some("rewrite".as_ref()));
        let is_last_copy = last_copy.is_some_and(|last| last == path);
        let (bytes, number) = (super::unreadable::read(path)?.bytes, batches::file_number(path));
        let has_tallies = path.extension() == Some("raftlog".as_ref());
        let mut at = batches::walk(&bytes, number, |batch| self.take_framed(&batch, !has_tallies));
        if filler::is_room(&bytes, at, self.log_id.map(|log_id| Filler::new(log_id, number)))
            || is_last_copy && search::is_torn_copy(&bytes, number, at)
        {
            return Ok(());
        }
        self.damaged.push(path.into());
        if at == 0 {
            // A damaged header has not moved the first batch.
            let take = |batch| self.take_framed(&batch, !has_tallies);
            at = batches::walk_from(&bytes, HEADER_BYTES, number as u32, take);
        }
        self.log_id = self.log_id.or_else(|| super::log_id::find(all));
        let (log_id, identity) = (self.log_id.filter(|_| has_tallies), self.identity.clone());
        // No search is needed for a second identity, or for one that would not be believed.
        if self.wants_only_identity && (identity.is_some() || log_id.is_none()) {
            return Ok(());
        }
        let found = search::true_batches_from(&bytes, at, (number, has_tallies), self.log_id);
        for (batch, is_proved) in found {
            self.take(&batch, (!has_tallies, is_proved));
        }
        if log_id.is_none() {
            self.identity = identity;
        }
        Ok(())
    }

    /// For a batch that was found by its place in the file, where no value can be.
    fn take_framed(&mut self, batch: &Batch, is_copy: bool) {
        self.log_id = Tally::find_all(batch.index).last().map(|it| it.log_id).or(self.log_id);
        self.take(batch, (is_copy, true));
    }

    fn take(&mut self, batch: &Batch, (is_copy, is_proved): (bool, bool)) {
        if let Some(tally) = Tally::find_all(batch.index).last().filter(|_| !is_copy) {
            let before = self.last_tally.replace(tally);
            self.has_a_gap |=
                before.is_some_and(|before| tally.flushes > before.flushes.saturating_add(1));
        }
        self.first_tally = self.first_tally.or(self.last_tally);
        // It has passed its checksums, so it is as the library wrote it.
        let _ = self.take_items(batch, (is_copy, is_proved));
    }

    fn take_items(&mut self, batch: &Batch, origin: (bool, bool)) -> Option<()> {
        let (index, mut start) = (&mut { batch.index }, 0);
        for _ in 0..number(index)? {
            let id = number(index)?;
            let shard = self.shards.entry(id).or_default();
            match (number(index)?, number(index)?) {
                (ENTRIES, 0) => {}
                (ENTRIES, count) => {
                    let first = number(index)?;
                    for position in first..first.checked_add(count)? {
                        let end = number(index)? as usize;
                        let entry = Entry::parse_from_bytes(batch.entries.get(start..end)?).ok()?;
                        shard.add(position, Entry { context: <_>::default(), ..entry }, origin);
                        start = end;
                    }
                }
                (COMMAND, CLEAN) => *shard = ShardLog::default(),
                (COMMAND, _) => _ = number(index)?,
                (PAIR, PUT) => match (part(index)?, part(index)?) {
                    (PROMISES, bytes) => {
                        shard.promises = decode_record(bytes).ok();
                        shard.commits.extend(shard.promises.map(|it| it.commit_in_term()));
                        // Those that cannot be read count as missing.
                        shard.promises_hash =
                            shard.promises.map_or(0, |_| hash_of_promises(bytes, id));
                    }
                    (FLOOR, bytes) => shard.floor = floor::read(Some(bytes)),
                    (FLUSHES, bytes) => {
                        let count = &mut self.last_flush.count;
                        (count.series, count.flushes, self.digest) = decode(bytes).ok()?;
                    }
                    (IDENTITY, bytes) => self.identity = Some(bytes.into()),
                    _ => {}
                },
                _ => return None,
            }
        }
        Some(())
    }
}

fn number(bytes: &mut &[u8]) -> Option<u64> {
    let digits = bytes.split_off(..=bytes.iter().position(|&byte| byte < 0x80)?)?;
    Some(digits.iter().rev().fold(0, |number, &byte| number << 7 | u64::from(byte & 0x7f)))
}

fn part<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = number(bytes)? as usize;
    bytes.split_off(..length)
}
