//! Reads whatever is sound in a log's files, and changes none of them, which the library cannot do.
//!
//! A batch's index is a count of items. Each has its shard, its kind, and then: for entries, their
//! count, the first index and where each one ends; for a command, its kind; for a pair, both parts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use oncue_store::{Entry, Promises, decode};
use protobuf::Message;

use super::batches::{self, Batch};
use super::log::{IDENTITY, PROMISES};
use super::scrub::files;
use super::tally::Tally;

const ENTRIES: u64 = 1;
const COMMAND: u64 = 2;
const PAIR: u64 = 3;
const CLEAN: u64 = 1;
const PUT: u64 = 1;

/// What a log has of one shard. Entries that a snapshot has replaced are left in.
#[derive(Default)]
pub(super) struct ShardLog {
    pub(super) entries: BTreeMap<u64, Entry>,
    pub(super) promises: Option<Promises>,
}

#[derive(Default)]
pub(super) struct Salvage {
    pub(super) shards: BTreeMap<u64, ShardLog>,
    pub(super) identity: Option<Vec<u8>>,
    pub(super) first_tally: Option<Tally>,
    pub(super) last_tally: Option<Tally>,
    /// The files in which something had to be passed over.
    pub(super) damaged: Vec<PathBuf>,
    /// The damage is all after the last sound batch.
    pub(super) may_be_torn: bool,
}

/// The files of the log in `folder`, the oldest first.
pub(super) fn log_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    Ok([files(folder, "rewrite")?, files(folder, "raftlog")?].concat())
}

impl Salvage {
    pub(super) fn read(paths: &[PathBuf]) -> io::Result<Self> {
        let mut salvage = Self::default();
        paths.iter().try_for_each(|path| salvage.read_file(path)).map(|()| salvage)
    }

    fn read_file(&mut self, path: &Path) -> io::Result<()> {
        let (bytes, number) = (fs::read(path)?, batches::file_number(path));
        let mut at = batches::walk(&bytes, number, |batch| self.take(&batch));
        if bytes[at..].iter().all(|&byte| byte == 0) {
            return Ok(());
        }
        self.may_be_torn = self.damaged.is_empty();
        self.damaged.push(path.into());
        // A value may look like a batch, but it cannot have this log's tally.
        let has_tallies = path.extension() == Some("raftlog".as_ref());
        let log_id = self.last_tally.filter(|_| has_tallies).map(|tally| tally.log_id);
        let is_ours = |batch: &Batch| {
            log_id.is_none_or(|id| Tally::find_all(batch.index).any(|tally| tally.log_id == id))
        };
        while at < bytes.len() {
            let batch = Batch::at(&bytes[at..], number as u32).filter(is_ours);
            at += batch.inspect(|batch| self.take(batch)).map_or(1, |batch| batch.len());
        }
        Ok(())
    }

    fn take(&mut self, batch: &Batch) {
        self.last_tally = Tally::find_all(batch.index).last().or(self.last_tally);
        self.first_tally = self.first_tally.or(self.last_tally);
        self.may_be_torn = false;
        // It has passed its checksums, so it is as the library wrote it.
        let _ = self.take_items(batch);
    }

    fn take_items(&mut self, batch: &Batch) -> Option<()> {
        let (index, mut start) = (&mut { batch.index }, 0);
        for _ in 0..number(index)? {
            let shard = self.shards.entry(number(index)?).or_default();
            match (number(index)?, number(index)?) {
                (ENTRIES, 0) => {}
                (ENTRIES, count) => {
                    let first = number(index)?;
                    shard.entries.split_off(&first);
                    for position in first..first + count {
                        let end = number(index)? as usize;
                        let entry = Entry::parse_from_bytes(batch.entries.get(start..end)?).ok()?;
                        shard.entries.insert(position, entry);
                        start = end;
                    }
                }
                (COMMAND, CLEAN) => *shard = ShardLog::default(),
                (COMMAND, _) => _ = number(index)?,
                (PAIR, PUT) => match (part(index)?, part(index)?) {
                    (PROMISES, bytes) => shard.promises = decode(bytes).ok(),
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
