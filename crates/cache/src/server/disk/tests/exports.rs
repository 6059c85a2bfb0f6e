//! An export and a start judge a folder alike.

use oncue_store::{Recovery, Settings};

use super::*;
use crate::server::wall_clock;

#[test]
fn an_export_fails_for_just_those_ends_of_a_log_that_a_start_calls_damaged() {
    // Each is given where the last batch starts.
    let ends: [fn(&mut Vec<u8>, usize); 4] =
        [|_, _| {}, Vec::truncate, |log, at| log.truncate(at + 20), |log, at| log[at..].fill(0)];
    let stamps = ["current", "earlier", "empty", "missing"];
    let cases = (0..ends.len()).flat_map(|end| stamps.map(|stamp| (end, stamp)));
    for ((end, stamp), has_rebooted) in cases.flat_map(|case| [(case, false), (case, true)]) {
        let (folder, mut memory) = (Folder::new(), tempfile::tempdir_in("/dev/shm").unwrap());
        let open = |memory: &TempDir| {
            let config = ServerConfig::new(map(), "s0", folder.0.path());
            Disk::open(&ServerConfig { memory_dir: memory.path().into(), ..config }).unwrap()
        };
        let (disk, path, mut at) = (open(&memory), folder.path("stamp"), 0);
        write(&disk, 1, b"");
        disk.stamp().unwrap();
        let earlier = fs::read(&path).unwrap();
        folder.harm(1, |log| at = batches::sound_bytes(log, 1));
        write(&disk, 2, b"");
        disk.stamp().unwrap();
        drop(disk);

        folder.harm(1, |log| ends[end](log, at));
        match stamp {
            "earlier" => fs::write(path, earlier).unwrap(),
            "empty" => fs::write(path, "").unwrap(),
            "missing" => fs::remove_file(path).unwrap(),
            _ => {}
        }
        if has_rebooted {
            memory = tempfile::tempdir_in("/dev/shm").unwrap();
        }
        // With the earlier stamp, it is what a power cut leaves of a write that nobody was told of.
        let is_whole = end == 0 && matches!(stamp, "current" | "earlier")
            || stamp == "earlier" && has_rebooted;
        let export = Export::read_with_memory_dir(folder.0.path(), None, memory.path()).unwrap();
        let verdicts = (export.gaps.is_empty(), !open(&memory).log_was_damaged);
        assert_eq!(
            verdicts,
            (is_whole, is_whole),
            "{end} {stamp} {has_rebooted} {:?}",
            export.gaps
        );
    }
}

/// Each is given a file, and where the marks before and after a crafted value are.
const HARMS: [fn(&mut Vec<u8>, usize, usize); 3] = [
    |file, before, _| file[before] ^= 1,
    |file, before, _| file[..=before].fill(1),
    |file, _, after| file.truncate(after - 20),
];

fn marked(value: &[u8]) -> Vec<u8> {
    [b"before", value, &[0; 40], b"after"].concat()
}

fn harm_around_value(path: &Path, harm: usize) {
    let mut bytes = fs::read(path).unwrap();
    let (before, after) = (find(&bytes, b"before"), find(&bytes, b"after"));
    HARMS[harm](&mut bytes, before, after);
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_value_that_looks_like_a_log_is_not_exported_as_entries() {
    let other = Folder::new();
    write(&other.open(), 1, b"crafted");
    let value = fs::read(other.path("log/0000000000000001.raftlog")).unwrap();
    for (kind, harm) in (0..HARMS.len()).flat_map(|it| [("rewrite", it), ("raftlog", it)]) {
        let folder = Folder::new();
        let disk = folder.open();
        // A purge copies so large an entry in a batch of its own.
        write(&disk, 1, &[marked(&value), vec![1; 200_000]].concat());
        write(&disk, 2, b"sound");
        if kind == "rewrite" {
            purge_all(&disk);
        }
        drop(disk);
        harm_around_value(&folder.path(&format!("log/0000000000000001.{kind}")), harm);
        let shards = Salvage::of_log(&folder.path("log")).unwrap().shards;
        let entries = shards.values().flat_map(|it| it.entries.values());
        let found = Vec::from_iter(entries.map(|it| it.data.escape_ascii().to_string()));
        assert_eq!(found, ["sound"][..usize::from(harm < 2)], "{kind} {harm}");
    }
}

#[test]
fn a_value_that_looks_like_a_snapshot_is_not_exported_as_keys() {
    for harm in 0..HARMS.len() {
        assert!(!exports_crafted_keys(|path| harm_around_value(path, harm)), "{harm}");
    }
}

#[test]
fn a_value_is_not_exported_as_keys_though_its_file_is_cut_just_after_it() {
    assert!(!exports_crafted_keys(|path| {
        let bytes = fs::read(path).unwrap();
        fs::write(path, &bytes[..find(&bytes, b"after") - 40]).unwrap();
    }));
}

fn exports_crafted_keys(harm: impl FnOnce(&Path)) -> bool {
    let folder = Folder::new();
    let save = |keys: &[&[u8]], value: &[u8]| {
        let (mut table, path) = (Table::new(0), folder.path("snapshot"));
        keys.iter().for_each(|key| table.insert(key, value).unwrap());
        snapshots::write(&path, SHARD, Snapshot::first(table, Epoch::FIRST), || false).unwrap();
        path
    };
    // The second key has a chunk of its own.
    let value = fs::read(save(&[b"crafted 1", b"crafted 2"], &[1; 300_000])).unwrap();
    let path = save(&[b"key"], &marked(&value));
    harm(&path);
    let bytes = Vec::from_iter(snapshots::salvage(&path).unwrap().0.into_chunks().flatten());
    bytes.windows(7).any(|it| it == b"crafted")
}

/// It is a whole file, cut where the value that has `crafted` keys ends, and perhaps without its
/// start. Returns which of the two keys are proved, and which are guessed.
fn keys_of_a_cut_snapshot(format: u32, lost_bytes: usize) -> [[bool; 2]; 2] {
    let (folder, mut table) = (Folder::new(), Table::new(0));
    let save = |table| {
        let (path, snapshot) = (folder.path("snapshot"), Snapshot::first(table, Epoch::FIRST));
        snapshots::write_paced(&path, (SHARD, format), snapshot, || false, || false).unwrap();
        fs::read(path).unwrap()
    };
    (0..3).for_each(|key| table.insert(&[b"crafted", &[key][..]].concat(), &[1; 99_000]).unwrap());
    let (value, mut table) = (marked(&save(table)), Table::new(0));
    (0..12).for_each(|key| table.insert(&[b"genuine", &[key][..]].concat(), &value).unwrap());
    let mut bytes = save(table);
    bytes.truncate(memchr::memmem::rfind(&bytes, b"after").unwrap() - 40);
    bytes[..lost_bytes].fill(0);
    let path = folder.path("snapshot");
    fs::write(&path, bytes).unwrap();
    let (proved, guessed) = snapshots::salvage(&path).unwrap();
    [Some(proved), guessed].map(|snapshot| {
        let (initial, (member, roster, limits)) = (Table::new(0), Default::default());
        let settings = Settings { rank: 0, replicas: 1, member, roster, initial, limits };
        let values = Recovery::new(settings, None, snapshot).values(wall_clock::read());
        let keys = BTreeSet::from_iter(values.map(|(key, _)| key[..7].to_vec()));
        [b"genuine", b"crafted"].map(|key| keys.contains(&key[..]))
    })
}

#[test]
fn a_value_is_at_most_guessed_to_be_keys_in_format_12_and_never_in_format_13() {
    assert_eq!(keys_of_a_cut_snapshot(12, 0), [[true, false], [true, true]]);
    assert_eq!(keys_of_a_cut_snapshot(12, 4096), [[false, false], [true, true]]);
    for lost_bytes in [0, 4096] {
        assert_eq!(keys_of_a_cut_snapshot(13, lost_bytes), [[true, false], [false, false]]);
    }
}

#[test]
fn a_purges_copies_after_damage_are_proved_from_format_13_on_and_a_value_never_is() {
    let other = Folder::new();
    write(&other.open(), 9, b"crafted");
    let value = fs::read(other.path("log/0000000000000001.raftlog")).unwrap();
    for (format, is_cut) in [12, 13].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let folder = Folder::new();
        let (disk, map) = (folder.open(), ShardMap { format: Some(format), ..map() });
        disk.log.set_identity(Identity::new("s0", &map, &[]).to_bytes()).unwrap();
        // A purge copies so large an entry in a batch of its own.
        for (index, data) in (1..).zip([&b"rotten"[..], b"sound", &marked(&value)]) {
            write(&disk, index, &[data, &[1; 200_000]].concat());
        }
        purge_all(&disk);
        drop(disk);
        let path = folder.path("log/0000000000000001.rewrite");
        let mut bytes = fs::read(&path).unwrap();
        let (rotten, after) = (find(&bytes, b"rotten"), find(&bytes, b"after"));
        bytes[..=rotten].fill(1);
        bytes.truncate(if is_cut { after - 40 } else { usize::MAX });
        fs::write(path, bytes).unwrap();
        let log = Salvage::of_log(&folder.path("log")).unwrap().shards.remove(&SHARD).unwrap();
        let proved = log.entries.into_keys().filter(|it| !log.unproved.contains(it));
        let expected = if format == 12 { 0 } else { 2 - usize::from(is_cut) };
        assert_eq!(Vec::from_iter(proved), [2, 3][..expected], "{format} {is_cut}");
    }
}

#[test]
fn the_log_of_a_killed_server_is_exported_though_its_first_batch_is_damaged() {
    let (folder, mut killed) = (Folder::new(), Vec::new());
    let disk = folder.open();
    (1..=3).for_each(|index| write(&disk, index, b"sound"));
    folder.harm(1, |log| killed.clone_from(log));
    drop(disk);
    killed[..100].fill(0);
    folder.harm(1, |log| *log = killed);
    assert_eq!(Salvage::of_log(&folder.path("log")).unwrap().shards[&SHARD].entries.len(), 3);
}

#[test]
fn one_bad_byte_costs_the_export_of_a_snapshot_one_chunk() {
    let (folder, mut table) = (Folder::new(), Table::new(0));
    let path = folder.path("snapshot");
    (0..5).for_each(|key| table.insert(&[key], &[key; 300_000]).unwrap());
    snapshots::write(&path, SHARD, Snapshot::first(table, Epoch::FIRST), || false).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[750_000] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_eq!(snapshots::salvage(&path).unwrap().0.size_bytes() / 300_000, 4);
}
