//! An export and a start judge a folder alike.

use super::*;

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
#[ignore = "known bug: an-export-takes-a-value-for-entries"]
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
    let bytes = Vec::from_iter(snapshots::salvage(&path).unwrap().into_chunks().flatten());
    bytes.windows(7).any(|it| it == b"crafted")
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
    assert_eq!(snapshots::salvage(&path).unwrap().size_bytes() / 300_000, 4);
}
