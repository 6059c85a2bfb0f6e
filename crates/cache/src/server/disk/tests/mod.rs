//! What a start makes of a folder, after each way for its log to end.

pub(super) mod devices;
#[cfg(target_arch = "x86_64")]
mod each_call;
mod exports;
mod one_flush;
mod owners;
mod upgrades;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use oncue_store::{Entry, Epoch, Promises, Save, Snapshot, Table, decode, encode};
use oncue_testing::{Need, require};
use tempfile::TempDir;

use super::identity::Identity;
use super::proof::Proof;
use super::salvage::Salvage;
use super::stamp::Stamped;
use super::tally::Tally;
use super::*;
use crate::server::children::alone;
use crate::{Error, ServerConfig, ServerEntry, ShardMap};

const SHARD: u64 = 7;

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// As after a reboot, with no proof.
    fn open(&self) -> Disk {
        self.try_open().unwrap()
    }

    fn try_open(&self) -> Result<Disk, Error> {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let config = ServerConfig::new(map(), "s0", self.0.path());
        Disk::open(&ServerConfig { memory_dir: memory.path().into(), ..config })
    }

    fn harm(&self, file: u64, harm: impl FnOnce(&mut Vec<u8>)) {
        let path = self.path(&format!("log/{file:016}.raftlog"));
        let mut bytes = fs::read(&path).unwrap();
        harm(&mut bytes);
        fs::write(path, bytes).unwrap();
    }
}

fn map() -> ShardMap {
    let server = ServerEntry::new("s0", ([127, 0, 0, 1], 1).into());
    ShardMap { cluster: "ours".into(), ..ShardMap::spread(vec![server], &["test"], 1) }
}

fn write(disk: &Disk, index: u64, data: &[u8]) {
    let entries = vec![Entry { index, data: data.to_vec().into(), ..Entry::default() }];
    let first = Save::beside_first(&Snapshot::first(Table::new(0), Epoch::FIRST));
    disk.log.write([(SHARD, &Save { entries, ..first })].into_iter()).unwrap();
}

fn find(bytes: &[u8], word: &[u8]) -> usize {
    bytes.windows(word.len()).position(|it| it == word).unwrap()
}

#[test]
fn only_a_leavers_copy_is_ever_offered_for_deletion() {
    for has_left in [false, true] {
        let folder = Folder::new();
        let disk = folder.open();
        write(&disk, 1, b"the last copy");
        disk.set_replica_aside(SHARD, has_left).unwrap();
        assert_eq!(fs::read_dir(folder.path("set-aside")).unwrap().count(), 1);
        assert_eq!(disk.copies_of_leavers().len(), usize::from(has_left));
    }
}

#[test]
fn a_copy_that_is_set_aside_has_the_entries_on_both_sides_of_rot() {
    let folder = Folder::new();
    let disk = folder.open();
    (1..=7).for_each(|index| write(&disk, index, format!("entry {index}").as_bytes()));
    folder.harm(1, |log| {
        for at in [b"entry 2", b"entry 4", b"entry 5"].map(|it| find(log, it)) {
            log[at] ^= 1;
        }
    });
    disk.set_replica_aside(SHARD, true).unwrap();
    let copy = Salvage::of_log(&disk.copies_of_leavers()[0].0.join("log")).unwrap();
    assert_eq!(Vec::from_iter(copy.shards[&SHARD].entries.keys().copied()), [1, 3, 6, 7]);
}

#[test]
fn a_deleted_log_is_mended_with_no_replicas_help() {
    let folder = Folder::new();
    let disk = folder.open();
    fs::remove_dir_all(folder.path("log")).unwrap();
    assert!(disk.scrub_log(&|_| Ok(())).unwrap());
    disk.rebuild_log().unwrap();
    assert!(!disk.scrub_log(&|_| Ok(())).unwrap());
}

#[test]
fn a_file_that_ends_inside_its_header_is_only_damaged() {
    let folder = Folder::new();
    write(&folder.open(), 1, b"saved");
    for length in (1..headers::HEADER_BYTES).rev() {
        folder.harm(1, |log| log.truncate(length));
        assert_eq!(Salvage::of_log(&folder.path("log")).unwrap().damaged.len(), 1);
    }
}

#[test]
fn a_batch_after_a_bad_one_shows_damage_without_the_stamps_help() {
    let folder = Folder::new();
    let disk = folder.open();
    write(&disk, 1, b"rotten");
    write(&disk, 2, b"sound");
    drop(disk);
    folder.harm(1, |log| {
        let at = find(log, b"rotten");
        log[at - 20..at + 20].fill(1)
    });
    assert!(folder.open().log_was_damaged && folder.path("damaged").exists());
}

#[test]
fn a_write_that_is_torn_anywhere_is_no_damage_whatever_its_value_looks_like() {
    let folder = Folder::new();
    let disk = folder.open();
    write(&disk, 1, b"saved");
    disk.stamp().unwrap();
    drop(disk);
    let disk = folder.open();
    let mut value = fs::read(folder.path("log/0000000000000001.raftlog")).unwrap();
    let start = batches::sound_bytes(&value, 1);
    value.truncate(start);
    value.extend(Tally { log_id: 1, flushes: 1000 }.to_bytes());
    write(&disk, 2, &value);
    drop(disk);
    let stamp = fs::read(folder.path("stamp")).unwrap();
    let mut whole = Vec::new();
    folder.harm(1, |log| whole.clone_from(log));
    let tears: [fn(&mut Vec<u8>, usize, usize); 3] = [
        |log, _, at| log.truncate(at),
        |log, _, at| log[at..].fill(0),
        // A device may write its sectors in any order.
        |log, start, at| log[start..at].fill(0),
    ];
    for at in (start + 9..whole.len()).step_by(97) {
        for tear in tears {
            fs::write(folder.path("stamp"), &stamp).unwrap();
            folder.harm(1, |log| {
                log.clone_from(&whole);
                tear(log, start, at)
            });
            assert!(!folder.open().log_was_damaged && !folder.path("damaged").exists(), "{at}");
        }
    }
}

#[test]
fn a_used_log_without_a_sound_stamp_is_damaged_and_an_unused_one_is_not() {
    for stamp in ["", "rot"] {
        let folder = Folder::new();
        drop(folder.open());
        fs::write(folder.path("stamp"), stamp).unwrap();
        let disk = folder.open();
        assert!(!disk.log_was_damaged);
        write(&disk, 1, b"saved");
        drop(disk);
        fs::write(folder.path("stamp"), stamp).unwrap();
        assert!(folder.open().log_was_damaged);
        assert!(!folder.open().log_was_damaged, "it stays so");
    }
}

/// The lost batch replaced an entry, so the indices have no gap.
#[test]
fn an_earlier_file_that_is_cut_between_two_batches_is_damage() {
    let folder = Folder::new();
    let disk = folder.open();
    write(&disk, 1, b"overruled");
    let mut end = 0;
    folder.harm(1, |log| end = batches::sound_bytes(log, 1));
    write(&disk, 1, &vec![1; 16 << 20]);
    write(&disk, 2, b"in the next file");
    drop(disk);
    assert!(!folder.open().log_was_damaged);
    folder.harm(1, |log| log.truncate(end));
    assert!(folder.open().log_was_damaged);
}

#[test]
fn copies_that_a_start_finds_are_kept_while_they_are_needed_and_are_not_copied_over_and_over() {
    let folder = Folder::new();
    let disk = folder.open();
    write(&disk, 1, &vec![1; 16 << 20]);
    write(&disk, 2, b"in the next file");
    assert!(disk.purge_to(1));
    let copies = || folder::files(&folder.path("log"), "rewrite").unwrap();
    assert_eq!(copies().len(), 1);
    drop(disk);
    let (disk, mut left_bytes) = (folder.open(), 0);
    assert!(disk.purge_copies(&mut left_bytes));
    let before = copies();
    assert!(disk.purge_copies(&mut left_bytes) && copies() == before);
    let mut indices = Vec::new();
    disk.log.replay(SHARD, |entry| indices.push(entry.index)).unwrap();
    assert_eq!(indices, [1, 2]);
    disk.log.erase(SHARD).unwrap();
    assert!(disk.purge_copies(&mut left_bytes) && left_bytes < 4 << 20);
}

/// A log whose first file was being purged, with the copies whole and that file not yet deleted.
/// Returns the file of the copies.
fn purged_but_for_the_deletion(folder: &Folder) -> PathBuf {
    let (disk, first) = (folder.open(), folder.path("log/0000000000000001.raftlog"));
    (1..=17).for_each(|index| write(&disk, index, &vec![index as u8; 1 << 20]));
    disk.stamp().unwrap();
    fs::hard_link(&first, folder.path("kept")).unwrap();
    assert!(disk.purge_to(1));
    fs::rename(folder.path("kept"), first).unwrap();
    folder.path("log/0000000000000001.rewrite")
}

#[test]
fn a_copy_that_a_crash_tore_is_no_damage() {
    let tears: [fn(&mut Vec<u8>, usize); 2] = [Vec::truncate, |bytes, at| bytes[at..].fill(0)];
    for tear in tears {
        let folder = Folder::new();
        let path = purged_but_for_the_deletion(&folder);
        let mut bytes = fs::read(&path).unwrap();
        tear(&mut bytes, 5_500_000);
        fs::write(path, bytes).unwrap();
        let (disk, mut indices) = (folder.open(), Vec::new());
        assert!(!disk.log_was_damaged && !folder.path("damaged").exists());
        disk.log.replay(SHARD, |entry| indices.push(entry.index)).unwrap();
        assert_eq!(indices, Vec::from_iter(1..=17));
    }
}

#[test]
fn a_bad_copy_that_sound_ones_follow_is_kept() {
    let folder = Folder::new();
    let path = purged_but_for_the_deletion(&folder);
    let mut bytes = fs::read(&path).unwrap();
    bytes[5_500_000] ^= 1;
    fs::write(path, bytes).unwrap();
    drop(folder.open());
    assert!(folder.path("damaged").exists());
}

/// Saves entries of one term, after which the log ends at `last_index`.
fn save(term: u64, indices: impl IntoIterator<Item = u64>, last_index: u8) -> Save {
    let mut bytes = encode(&Promises::default());
    bytes[4] = last_index;
    let promises: Promises = decode(&bytes).unwrap();
    assert_eq!(promises.last_index(), u64::from(last_index));
    let entries = indices.into_iter().map(|index| Entry { term, index, ..Entry::default() });
    let first = Save::beside_first(&Snapshot::first(Table::new(0), Epoch::FIRST));
    Save { entries: entries.collect(), promises, ..first }
}

fn flush(disk: &Disk, saves: &[Save]) {
    disk.log.write(saves.iter().map(|save| (SHARD, save))).unwrap();
}

/// Has another shard fill the open file, and purges that.
fn purge_all(disk: &Disk) {
    let mut filler = save(1, [1], 1);
    filler.entries[0].data = vec![1; 16 << 20].into();
    disk.log.write([(SHARD + 1, &filler)].into_iter()).unwrap();
    disk.log.erase(SHARD + 1).unwrap();
    assert!(disk.purge_to(disk.log.files().end() - 1));
}

/// The terms and indices that a start finds. An export must find the same.
fn found_in(folder: &Folder) -> Vec<(u64, u64)> {
    let (paths, mut found) = (salvage::log_files(&folder.path("log")).unwrap(), Vec::new());
    let salvage = Salvage::read(&paths).unwrap();
    folder.open().log.replay(SHARD, |entry| found.push((entry.term, entry.index))).unwrap();
    let salvaged = salvage.shards[&SHARD].entries.values().map(|entry| (entry.term, entry.index));
    assert!(!salvage.has_a_gap && salvaged.eq(found.iter().copied()), "{found:?}");
    found
}

/// Its entries 1 to 9 were copied, and then replaced by a log that ended at 5 and was compacted.
fn overruled_and_compacted() -> (Folder, Disk) {
    let folder = Folder::new();
    let disk = folder.open();
    flush(&disk, &[save(1, 1..=9, 9)]);
    purge_all(&disk);
    flush(&disk, &[save(2, 4..=5, 5), Save { compact_before: Some(6), ..save(2, [], 5) }]);
    purge_all(&disk);
    (folder, disk)
}

#[test]
fn copies_of_entries_that_were_overruled_do_not_come_back_at_a_start() {
    for restarts_between in [false, true] {
        let (folder, mut disk) = overruled_and_compacted();
        if restarts_between {
            drop(disk);
            assert_eq!(found_in(&folder), []);
            disk = folder.open();
        }
        flush(&disk, &[save(2, 6..=7, 7)]);
        drop(disk);
        assert_eq!(found_in(&folder), [(2, 6), (2, 7)]);
    }
}

/// A crash came between the saving of a leader's snapshot, at 7, and the clearing of the log.
#[test]
fn copies_do_not_come_back_beneath_a_log_that_goes_on_from_further_up() {
    let (folder, disk) = overruled_and_compacted();
    drop(disk);
    flush(&folder.open(), &[save(2, [], 7)]);
    assert_eq!(found_in(&folder), []);
    flush(&folder.open(), &[save(2, [8], 8)]);
    assert_eq!(found_in(&folder), [(2, 8)]);
}

#[test]
fn entries_that_are_sent_again_for_a_lost_snapshot_count_though_they_were_once_compacted() {
    let (folder, disk) = overruled_and_compacted();
    flush(&disk, &[save(3, [1], 1), save(3, [2], 2)]);
    drop(disk);
    assert_eq!(found_in(&folder), [(3, 1), (3, 2)]);
}

/// The purge's note of the erasure is cut out, as if it had found no room for that.
#[test]
fn copies_do_not_come_back_to_a_log_that_was_emptied() {
    let empty: [fn(&Disk); 2] = [
        |disk| disk.log.erase(SHARD).unwrap(),
        |disk| flush(disk, &[Save { clear: true, ..save(2, [], 20) }]),
    ];
    for (empty, is_refilled) in empty.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let folder = Folder::new();
        let disk = folder.open();
        flush(&disk, &[save(1, 1..=9, 9), Save { compact_before: Some(5), ..save(1, [], 9) }]);
        purge_all(&disk);
        let copies = folder.path("log/0000000000000001.rewrite");
        let note_at = batches::sound_bytes(&fs::read(&copies).unwrap(), 1);
        empty(&disk);
        if is_refilled {
            flush(&disk, &[save(2, 1..=2, 2)]);
        }
        purge_all(&disk);
        disk.stamp().unwrap();
        drop(disk);
        let mut bytes = fs::read(&copies).unwrap();
        let note_bytes = batches::Batch::at(&bytes[note_at..], 1).unwrap().len();
        bytes.drain(note_at..note_at + note_bytes);
        fs::write(copies, bytes).unwrap();
        assert!(!folder.open().log_was_damaged);
        assert_eq!(found_in(&folder).len(), if is_refilled { 2 } else { 0 });
    }
}

#[test]
fn a_purge_of_copies_that_a_crash_cut_short_hides_none_from_an_export() {
    let folder = Folder::new();
    let (disk, mut large) = (folder.open(), save(1, 1..=9, 9));
    large.entries.iter_mut().for_each(|entry| entry.data = vec![1; 400_000].into());
    flush(&disk, &[large]);
    purge_all(&disk);
    let [old, new] = [1, 2].map(|file| folder.path(&format!("log/{file:016}.rewrite")));
    let first_copies = fs::read(&old).unwrap();
    disk.log.purge_copies().unwrap();
    drop(disk);
    let (bytes, mut lengths) = (fs::read(&new).unwrap(), Vec::new());
    let end = batches::walk(&bytes, 2, |batch| lengths.push(batch.len()));
    fs::write(new, &bytes[..end - lengths[2..].iter().sum::<usize>() + 5000]).unwrap();
    fs::write(old, &first_copies[..batches::sound_bytes(&first_copies, 1)]).unwrap();
    assert!(Salvage::of_log(&folder.path("log")).unwrap().damaged.is_empty());
    assert_eq!(found_in(&folder).len(), 9);
}

#[test]
fn an_export_says_that_a_file_of_the_log_is_missing_empty_or_zeroed() {
    let harms: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, "").unwrap(),
        |path| fs::write(path, [0; 4096]).unwrap(),
    ];
    for (file, harm) in (1..=2).flat_map(|file| harms.map(|harm| (file, harm))) {
        let folder = Folder::new();
        let disk = folder.open();
        // Each shard is quiet after its own file, so what is left of it looks whole.
        for shard_id in 1..=3 {
            let mut large = save(1, [1], 1);
            large.entries[0].data = vec![1; if shard_id < 3 { 16 << 20 } else { 1 }].into();
            disk.log.write([(shard_id, &large)].into_iter()).unwrap();
        }
        drop(disk);
        let misses_a_file = || {
            let gaps = Export::read(&folder.path(""), None).unwrap().gaps;
            gaps.iter().any(|gap| gap.starts_with("a file of the log is missing"))
        };
        assert!(!misses_a_file());
        harm(&folder.path(&format!("log/{file:016}.raftlog")));
        assert!(misses_a_file(), "file {file}");
    }
}

#[test]
fn a_log_of_another_format_is_left_alone_though_its_stamp_is_lost() {
    for stamp in [None, Some("rot")] {
        let folder = Folder::new();
        let disk = folder.open();
        disk.log.set_identity(encode(&(9u32, "cluster", "s0"))).unwrap();
        let mut batch = raft_engine::LogBatch::default();
        batch.put(SHARD, log::PROMISES.into(), b"in another layout".into()).unwrap();
        disk.log.engine.load().write(&mut batch, true).unwrap();
        drop(disk);
        fs::remove_file(folder.path("stamp")).unwrap();
        stamp.inspect(|stamp| fs::write(folder.path("stamp"), stamp).unwrap());
        let files = ["stamp", "log/0000000000000001.raftlog"];
        let contents = || files.map(|name| fs::read(folder.path(name)).ok());
        let before = contents();
        let server = ServerEntry::new("s0", ([127, 0, 0, 1], 1).into());
        let (map, path) = (ShardMap::spread(vec![server], &["test"], 1), folder.0.path());
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let config = ServerConfig::new(map, "s0", path);
        let config = ServerConfig { memory_dir: memory.path().into(), ..config };
        for error in [Disk::open(&config).err(), Export::read(path, None).err()] {
            assert!(error.unwrap().to_string().contains("is in disk format 9"));
        }
        assert!(contents() == before && !folder.path("damaged").exists());
    }
}

fn identity_of(server: &str) -> Vec<u8> {
    Identity::new(server, &map(), &[]).to_bytes()
}

#[test]
fn another_servers_log_is_left_alone_though_the_library_refuses_it_and_no_batch_is_damaged() {
    let folder = Folder::new();
    let disk = folder.open();
    disk.log.set_identity(identity_of("s9")).unwrap();
    let mut batch = raft_engine::LogBatch::default();
    batch.put(SHARD, log::PROMISES.into(), b"unreadable".into()).unwrap();
    disk.log.engine.load().write(&mut batch, true).unwrap();
    drop(disk);
    let error = folder.try_open().err().expect("it took the folder");
    assert!(error.to_string().contains("belongs to the server s9"), "{error}");
    assert!(!folder.path("damaged").exists());
}

/// Only the tally of the batch before the damage vouches for the identity after it.
#[test]
fn another_servers_log_is_left_alone_if_its_identity_lies_after_damage() {
    let folder = Folder::new();
    let disk = folder.open();
    write(&disk, 1, b"rotten");
    disk.log.set_identity(identity_of("s9")).unwrap();
    drop(disk);
    folder.harm(1, |log| {
        let at = find(log, b"rotten");
        log[at] ^= 1
    });
    let error = folder.try_open().err().expect("it took the folder");
    assert!(error.to_string().contains("belongs to the server s9"), "{error}");
    assert!(!folder.path("damaged").exists());
}

#[test]
fn a_record_of_the_owner_that_is_damaged_or_that_the_log_contradicts_stops_no_start() {
    let folder = Folder::new();
    drop(folder.open());
    owner::keep(folder.0.path(), &Identity::of_owner("ours", "s9"));
    assert!(folder.try_open().is_err());
    let sound = fs::read(folder.path("owner")).unwrap();
    let flipped = (0..8 * sound.len()).map(|bit| {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    let cut = (0..sound.len()).flat_map(|length| [sound[..length].to_vec(), vec![0; length + 1]]);
    for bytes in flipped.chain(cut) {
        fs::write(folder.path("owner"), bytes).unwrap();
        assert_eq!(owner::read(folder.0.path()), None);
    }
    folder.open().log.set_identity(identity_of("s0")).unwrap();
    fs::write(folder.path("owner"), sound).unwrap();
    folder.open();
}

/// The value is a whole log of another server. Its checksums hold in any file of its number.
#[test]
fn a_value_that_looks_like_a_log_never_says_whose_a_damaged_folder_is() {
    let other = Folder::new();
    other.open().log.set_identity(identity_of("s9")).unwrap();
    let value = fs::read(other.path("log/0000000000000001.raftlog")).unwrap();
    for kind in ["rewrite", "raftlog"] {
        let folder = Folder::new();
        let disk = folder.open();
        disk.log.set_identity(identity_of("s0")).unwrap();
        write(&disk, 1, &[b"rotten", &value[..]].concat());
        if kind == "rewrite" {
            purge_all(&disk);
        }
        drop(disk);
        let path = folder.path(&format!("log/0000000000000001.{kind}"));
        let mut bytes = fs::read(&path).unwrap();
        let at = find(&bytes, b"rotten");
        // No tally is left before the value.
        bytes[..=at].fill(1);
        fs::write(path, bytes).unwrap();
        let found = Salvage::of_log(&folder.path("log")).unwrap().identity;
        assert_ne!(found, Some(identity_of("s9")), "{kind}");
        assert!(folder.open().log_was_damaged);
    }
}

/// A file system that copies on write can give a file its length, and then refuse its header.
#[test]
fn a_next_file_that_a_full_disk_left_without_a_header_is_no_damage_to_the_scrub() {
    for (kind, zeros) in [("raftlog", 0), ("raftlog", 69), ("rewrite", 0), ("rewrite", 69)] {
        let folder = Folder::new();
        let disk = folder.open();
        write(&disk, 1, b"copied");
        purge_all(&disk);
        let open = folder::files(&folder.path("log"), kind).unwrap().pop().unwrap();
        let next = ledger::path(&folder.path("log"), batches::file_number(&open) + 1, kind);
        fs::write(next, vec![0; zeros]).unwrap();
        write(&disk, 2, b"rotten");
        assert!(!disk.scrub_log(&|_| Ok(())).unwrap(), "{kind} {zeros}");
        folder.harm(2, |log| {
            let at = find(log, b"rotten");
            log[at] ^= 1
        });
        assert!(disk.scrub_log(&|_| Ok(())).unwrap());
    }
}

#[test]
fn the_scrub_brings_back_a_folder_of_snapshots_that_went_before_the_first_was_saved() {
    let folder = Folder::new();
    let disk = folder.open();
    let first = || Snapshot::first(Table::new(0), Epoch::FIRST);
    let save = || disk.save_snapshot(SHARD, first(), || false, || false);
    fs::remove_dir(folder.path("snapshots")).unwrap();
    assert!(save().is_err());
    assert!(disk.scrub_snapshot(SHARD, &|_| Ok(())).unwrap());
    save().unwrap();
    assert!(!disk.scrub_snapshot(SHARD, &|_| Ok(())).unwrap());
}

/// Such zeros look just like the room that the file has ahead.
#[test]
fn the_scrub_finds_zeros_in_place_of_the_last_copies() {
    for (restarts, zeroes_all) in [(false, false), (false, true), (true, false), (true, true)] {
        let folder = Folder::new();
        let (mut disk, path) = (folder.open(), folder.path("log/0000000000000001.rewrite"));
        write(&disk, 1, b"copied");
        purge_all(&disk);
        let first_end = batches::sound_bytes(&fs::read(&path).unwrap(), 1);
        write(&disk, 2, b"copied later");
        purge_all(&disk);
        if restarts {
            drop(disk);
            disk = folder.open();
        }
        assert!(!disk.scrub_log(&|_| Ok(())).unwrap());
        let mut bytes = fs::read(&path).unwrap();
        bytes[if zeroes_all { 0 } else { first_end }..].fill(0);
        fs::write(path, bytes).unwrap();
        assert!(disk.scrub_log(&|_| Ok(())).unwrap(), "{restarts} {zeroes_all}");
    }
}

/// A full disk takes the start of a batch, which the library cuts off before it tries again.
#[test]
fn a_write_that_finds_no_room_again_and_again_is_no_damage_to_the_scrub() {
    let folder = Folder::new();
    let disk = folder.open();
    write(&disk, 1, &vec![1; 300_000]);
    // Each look takes two reads, and the batch is there for the second.
    let try_again = |read_bytes| {
        folder.harm(1, |log| {
            log.truncate(batches::sound_bytes(log, 1));
            log.extend((read_bytes == 256 << 10).then_some([7; 100]).into_iter().flatten());
        });
        Ok(())
    };
    try_again(0).unwrap();
    assert!(!disk.scrub_log(&try_again).unwrap());
}

fn run(command: &mut Command) -> bool {
    alone(|| command.spawn()).unwrap().wait().unwrap().success()
}

/// An ext4 file system that commits only when it is told to. It is unmounted when this is dropped.
struct Mount<'a>(&'a Path);

impl<'a> Mount<'a> {
    fn new(image: &Path, point: &'a Path) -> Self {
        assert!(run(Command::new("mount").args(["-o", "loop,commit=3600"]).args([image, point])));
        Self(point)
    }
}

impl Drop for Mount<'_> {
    fn drop(&mut self) {
        run(Command::new("umount").arg("--lazy").arg(self.0));
    }
}

/// The log's next flush goes to blocks that it has filled, so it commits no deletion along with it.
#[test]
fn a_leavers_snapshot_does_not_come_back_after_a_power_cut() {
    if !alone(|| require(Need::LoopDevice)) {
        return;
    }
    let (images, folder, after_cut) = (Folder::new(), Folder::new(), Folder::new());
    let [image, copy] = ["image", "copy"].map(|name| images.path(name));
    File::create(&image).unwrap().set_len(16 << 20).unwrap();
    assert!(run(Command::new("mkfs.ext4").arg("-q").arg(&image)));
    let _mount = Mount::new(&image, folder.0.path());
    let (disk, snapshot) = (folder.open(), Snapshot::first(Table::new(0), Epoch::FIRST));
    snapshots::write(&disk.snapshot_path(SHARD), SHARD, snapshot, || false).unwrap();
    let identity = Identity::new("s0", &map(), &[]);
    disk.carry_out(&Change { identity, departures: vec![SHARD] }).unwrap();
    fs::copy(image, &copy).unwrap();
    let _mount = Mount::new(&copy, after_cut.0.path());
    let disk = after_cut.open();
    assert_eq!(disk.log.identity(), Some(identity_of("s0")));
    assert!(!disk.snapshot_path(SHARD).exists());
    assert_eq!(disk.copies_of_leavers().len(), 1);
}
