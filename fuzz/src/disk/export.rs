//! A snapshot and a log of writes of every kind, in either format. However they are harmed, an
//! export gives only values that the cache held. A value may itself be such a file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use arbitrary::{Arbitrary, Unstructured};
use oncue_cache::{Export, Log, snapshots};
use oncue_store::{
    Change, Entry, Epoch, Save, Snapshot, Table, Value, Write, WriteRequest, encode,
};

use super::{Harm, harm_file, scratch};

const SHARD: u64 = 1;
const WRITES_MAX: usize = 12;
const CRAFTED_KEY: &[u8] = b"crafted";
/// The place of a write among the kinds of entry.
const WRITE_ACTION: u32 = 2;

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Kind {
    Set,
    Add,
    Replace,
    Append,
    Delete,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
struct Step {
    kind: Kind,
    key: u8,
    /// Which of the [`CRAFTED`] files is its value, if any.
    file: Option<u8>,
}

#[derive(Arbitrary, Debug)]
struct Input {
    is_format_13: bool,
    first_value: Option<u8>,
    steps: [Option<Step>; WRITES_MAX],
    snapshot_harms: Vec<Harm>,
    log_harms: Vec<Harm>,
}

static CRAFTED: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let files = [12, 13].map(|format| {
        let (folder, write) = (scratch(), Write::set(CRAFTED_KEY, "log"));
        let paths = write_folder(folder.path(), format, (CRAFTED_KEY, b"snapshot"), vec![write]);
        paths.map(|path| fs::read(path).unwrap())
    });
    files.concat()
});

pub(crate) fn run(input: &[u8]) {
    let Ok(input) = Unstructured::new(input).arbitrary::<Input>() else { return };
    let value = |file: Option<u8>, number: u8| match file {
        Some(file) => [&[number], &CRAFTED[usize::from(file) % CRAFTED.len()][..]].concat(),
        None => vec![number],
    };
    let first = (vec![0], value(input.first_value, 0));
    let (mut keys, mut held) = (BTreeMap::from([first.clone()]), BTreeSet::from([first.clone()]));
    let mut writes = Vec::new();
    for (number, Step { kind, key, file }) in (1..).zip(input.steps.into_iter().flatten()) {
        let (key, bytes) = (vec![key % 3], value(file, number));
        let (old, whole) = (keys.remove(&key), Value { bytes: bytes.clone(), ..Value::default() });
        let (change, new) = match kind {
            Kind::Set => (Change::Set(whole), Some(bytes)),
            Kind::Add => (Change::Add(whole), old.or(Some(bytes))),
            Kind::Replace => (Change::Replace(whole), old.and(Some(bytes))),
            Kind::Append => (Change::Append(bytes.clone()), old.map(|it| [it, bytes].concat())),
            Kind::Delete => (Change::Delete, None),
        };
        keys.extend(new.map(|new| (key.clone(), new)));
        held.extend(keys.clone());
        writes.push(Write::new(key, change));
    }

    let (folder, format) = (scratch(), 12 + u32::from(input.is_format_13));
    let [snapshot, log] = write_folder(folder.path(), format, (&first.0, &first.1), writes);
    let read = || Export::read_with_memory_dir(folder.path(), None, folder.path());
    let values = |export: Export| export.into_values().map(|(key, it)| (key, it.bytes));
    assert!(BTreeMap::from_iter(values(read().unwrap())) == keys);
    harm_file(&snapshot, &input.snapshot_harms);
    harm_file(&log, &input.log_harms);
    // A disk that moves a value to where a record belongs has made a record of it.
    let mut harms = input.snapshot_harms.iter().chain(&input.log_harms);
    let is_moved = harms.any(|it| matches!(it, Harm::Copy { .. }));
    if let Ok(export) = read() {
        assert!(values(export).all(|it| held.contains(&it) || is_moved && it.0 == CRAFTED_KEY));
    }
}

/// Returns the files of its snapshot and of its log.
fn write_folder(
    folder: &Path,
    format: u32,
    (key, value): (&[u8], &[u8]),
    writes: Vec<Write>,
) -> [PathBuf; 2] {
    let paths = [format!("snapshots/{SHARD:016x}"), "log/0000000000000001.raftlog".into()];
    let (paths, mut table) = (paths.map(|it| folder.join(it)), Table::new(1));
    table.insert(key, value).unwrap();
    let snapshot = Snapshot::first(table, Epoch::FIRST);
    let first = Save::beside_first(&snapshot);
    fs::create_dir(folder.join("snapshots")).unwrap();
    snapshots::write_paced(&paths[0], (SHARD, format), snapshot, || false, || false).unwrap();
    let log = Log::open(&folder.join("log")).unwrap();
    log.set_identity(encode(&format)).unwrap();
    log.write([(SHARD, &first)].into_iter()).unwrap();
    for (index, write) in (2..).zip(writes) {
        let request =
            WriteRequest { client: 1, sequence: index, expires_ms: 1, writes: vec![write] };
        let data = encode(&(0_u64, WRITE_ACTION, request)).into();
        let entries = vec![Entry { index, term: 1, data, ..Entry::default() }];
        log.write([(SHARD, &Save { entries, ..first.clone() })].into_iter()).unwrap();
    }
    paths
}
