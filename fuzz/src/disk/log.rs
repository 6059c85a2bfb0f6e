//! A harmed log is refused, or is exactly as it was after the count of flushes that it reports.
//! The stamp then tells whether that count is too low.

use std::path::Path;

use arbitrary::{Arbitrary, Unstructured};
use oncue_cache::Log;
use oncue_store::{Entry, Promises, Save, decode, encode};

use super::{Harm, assert_is_corruption, harm_file, scratch};

const SHARDS: usize = 2;
const WRITES_MAX: usize = 12;

#[derive(Arbitrary, Debug)]
struct Write {
    shard: bool,
    clear: bool,
    /// How many entries at the end a new leader replaces.
    replaced: u8,
    entries: u8,
    entry_bytes: u8,
    compact: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Shard {
    entries: Vec<Entry>,
    promises: Option<Promises>,
}

pub(crate) fn run(input: &[u8]) {
    let Ok((harms, writes)) = Unstructured::new(input).arbitrary::<(Vec<Harm>, Vec<Write>)>()
    else {
        return;
    };
    for format in [12, 13] {
        write_and_check(format, &writes, &harms);
    }
}

fn write_and_check(format: u32, writes: &[Write], harms: &[Harm]) {
    let folder = scratch();
    let log = Log::open(folder.path()).unwrap();
    log.set_identity(encode(&format)).unwrap();
    let mut history = vec![<[Shard; SHARDS]>::default(); 2];
    for (number, write) in (1..).zip(writes.iter().take(WRITES_MAX)) {
        let mut shards = history.last().unwrap().clone();
        let save = apply(write, number, &mut shards[usize::from(write.shard)]);
        log.write([(1 + u64::from(write.shard), &save)].into_iter()).unwrap();
        history.push(shards);
    }
    drop(log);
    harm_file(&folder.path().join("0000000000000001.raftlog"), harms);

    // The library keeps each thread's last block, whichever log that was from.
    std::thread::scope(|scope| {
        _ = scope.spawn(|| check(folder.path(), &history, harms.is_empty()))
    });
}

fn check(folder: &Path, history: &[[Shard; SHARDS]], is_unharmed: bool) {
    let log = match Log::open(folder) {
        Ok(log) => log,
        Err(error) => return assert_is_corruption(&error),
    };
    assert!(!is_unharmed || log.flushes() as usize == history.len() - 1);
    for (shard_id, written) in (1..).zip(&history[log.flushes() as usize]) {
        let mut found = Shard { entries: Vec::new(), promises: log.promises(shard_id) };
        if let Err(error) = log.replay(shard_id, |entry| found.entries.push(entry)) {
            assert_is_corruption(&error);
            found.entries.extend_from_slice(&written.entries[found.entries.len()..]);
        }
        assert_eq!(found, *written);
    }
}

fn apply(write: &Write, number: u8, shard: &mut Shard) -> Save {
    let mut next = shard.entries.last().map_or(1, |entry| entry.index + 1);
    if write.clear {
        shard.entries.clear();
    }
    let count = u64::from(write.entries % 4);
    let replaced = usize::from(write.replaced % 4).min(shard.entries.len().saturating_sub(1));
    if count > 0 {
        shard.entries.truncate(shard.entries.len() - replaced);
        next -= replaced as u64;
    }
    let data = vec![number; write.entry_bytes.into()];
    let entry =
        |index| Entry { index, term: number.into(), data: data.clone().into(), ..Entry::default() };
    let entries: Vec<_> = (next..next + count).map(entry).collect();
    shard.entries.extend(entries.iter().cloned());
    let compact_before = shard.entries.last().filter(|_| write.compact).map(|entry| entry.index);
    shard.entries.retain(|entry| entry.index >= compact_before.unwrap_or(0));
    // Their first byte is the term. The fifth is where the log ends, as a replica always says.
    let mut promises = encode(&Promises::default());
    (promises[0], promises[4]) = (number, shard.entries.last().map_or(0, |it| it.index as u8));
    let promises = *shard.promises.insert(decode(&promises).unwrap());
    Save {
        number: number.into(),
        sets_aside: false,
        stamping: oncue_store::Stamping::Now,
        estate: None,
        clear: write.clear,
        entries,
        compact_before,
        promises,
    }
}
