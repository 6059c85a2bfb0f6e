//! What no file can be made to show: blocks that cannot be read, and which names are flushed.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use nix::errno::Errno;
use raft_engine::env::{FileSystem, Permission};

use super::super::log_files::LogFiles;
use super::super::unreadable::BLOCK_BYTES;
use super::*;

const LOG: &str = "log/0000000000000001.raftlog";

thread_local! {
    /// An inode, and the place in it.
    static BAD_BYTE: Cell<Option<(u64, usize)>> = const { Cell::new(None) };
    static FLUSHED_NAMES: RefCell<BTreeSet<PathBuf>> = const { RefCell::new(BTreeSet::new()) };
}

pub(in super::super) fn check_read(file: &File, place: Range<usize>) -> io::Result<()> {
    let is_bad = |(inode, at)| file.metadata().unwrap().ino() == inode && place.contains(&at);
    if BAD_BYTE.get().is_some_and(is_bad) { Err(Errno::EIO.into()) } else { Ok(()) }
}

pub(in super::super) fn note_flush(folder: &Path) {
    let names = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    FLUSHED_NAMES.with_borrow_mut(|flushed| flushed.extend(names));
}

#[test]
fn an_unreadable_block_of_the_log_is_damage_like_any_other() {
    for block in [0, 3] {
        let folder = Folder::new();
        let disk = folder.open();
        (1..=30).for_each(|index| write(&disk, index, &[7; 1000]));
        disk.stamp().unwrap();
        drop(disk);
        let inode = folder.path(LOG).metadata().unwrap().ino();
        BAD_BYTE.set(Some((inode, block * BLOCK_BYTES)));

        let salvage = Salvage::of_log(&folder.path("log")).unwrap();
        assert!((25..30).contains(&salvage.shards[&SHARD].entries.len()));
        assert!(folder.open().log_was_damaged);
        let has_the_file = |log: PathBuf| {
            let file = log.join(Path::new(LOG).file_name().unwrap());
            file.metadata().is_ok_and(|it| it.ino() == inode)
        };
        let mut kept = fs::read_dir(folder.path("damaged")).unwrap();
        assert!(kept.any(|it| has_the_file(it.unwrap().path())));
        assert!(!has_the_file(folder.path("log")));
        BAD_BYTE.set(None);
    }
}

#[test]
fn an_unreadable_stamp_gives_up_its_block() {
    let folder = Folder::new();
    folder.open().stamp().unwrap();
    let stamp = || folder.path("stamp").metadata().unwrap();
    BAD_BYTE.set(Some((stamp().ino(), 0)));
    let (_, stamped) = stamp::Stamp::open(folder.0.path()).unwrap();
    BAD_BYTE.set(None);
    assert_eq!((stamped, stamp().len()), (None, 0));
}

#[test]
fn an_unreadable_snapshot_is_corrupt() {
    struct Unreadable;

    impl io::Read for Unreadable {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(Errno::EIO.into())
        }
    }

    assert!(folder::is_corruption(&snapshots::check(Unreadable, SHARD).unwrap_err()));
}

#[test]
fn the_names_of_a_logs_first_file_and_of_the_snapshots_are_flushed() {
    let folder = Folder::new();
    let is_flushed = |name| FLUSHED_NAMES.with_borrow(|it| it.contains(&folder.path(name)));
    let disk = folder.open();
    assert!(is_flushed(LOG));
    disk.rebuild_log().unwrap();
    assert!(is_flushed("log.new/0000000000000001.raftlog"));
    drop(disk);
    fs::write(folder.path("snapshots/renamed"), "").unwrap();
    drop(folder.open());
    assert!(is_flushed("snapshots/renamed"));
}

#[test]
fn a_failed_write_of_the_log_keeps_its_number() {
    let path = tempfile::NamedTempFile::new().unwrap();
    let file = LogFiles(Default::default()).open(&path, Permission::ReadOnly).unwrap();
    assert_eq!(file.write_all_at(b"x", 0).unwrap_err().raw_os_error(), Some(Errno::EBADF as i32));
}

#[test]
fn an_entry_is_not_read_from_another_log_that_had_one_in_its_place() {
    for data in [b"first", b"other"] {
        let (folder, mut entries) = (Folder::new(), Vec::new());
        let mut disk = folder.open();
        // So that no random number of varying length comes before the entry.
        disk.log = Log::open(&folder.path("bare")).unwrap();
        write(&disk, 1, data);
        disk.log.replay(SHARD, |entry| entries.push(entry.data.to_vec())).unwrap();
        assert_eq!(entries, [data]);
    }
}
