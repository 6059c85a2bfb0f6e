//! The first start on a folder that a released program wrote, and each way for it to be cut short.

use super::super::format::FORMAT;
use super::*;

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released");

/// The server s0 of an archive, on a machine that has not rebooted since.
struct Released {
    config: ServerConfig,
    /// What its last process left in memory.
    count: proof::FlushCount,
    _memory: TempDir,
}

impl Released {
    fn unpack(name: &str, folder: &Folder) -> Self {
        let (archive, mut tar) = (format!("{ARCHIVES}/{name}.tar.xz"), Command::new("tar"));
        assert!(run(tar.args(["-xf", &archive, "s0", "proofs/s0"]).current_dir(&folder.0)));
        let record = fs::read(folder.path("proofs/s0")).unwrap();
        let count = zerocopy::FromBytes::read_from_suffix(&record).unwrap().1;
        let map = ShardMap::load(&folder.path("s0/last.toml")).unwrap();
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let config = ServerConfig::new(map, "s0", folder.path("s0"));
        let config = ServerConfig { memory_dir: memory.path().into(), ..config };
        let released = Self { config, count, _memory: memory };
        released.set_proof(0);
        released
    }

    fn set_proof(&self, later_flushes: u64) {
        let count = proof::FlushCount { flushes: self.count.flushes + later_flushes, ..self.count };
        let ServerConfig { memory_dir, map, .. } = &self.config;
        Proof::open(memory_dir, &map.cluster, "s0").unwrap().write(count).unwrap();
    }

    fn path(&self, name: &str) -> PathBuf {
        self.config.data_dir.join(name)
    }

    /// The number in the `owner` file, the log and the stamp.
    fn formats(&self) -> [u32; 3] {
        let in_log = Salvage::of_log(&self.path("log")).unwrap().identity;
        let [owner, log] =
            [owner::read(&self.path("")), in_log].map(|it| decode(&it.unwrap()).unwrap());
        let stamp = fs::read_to_string(self.path("stamp")).unwrap();
        [owner, log, stamp.split(' ').nth(2).unwrap().parse().unwrap()]
    }

    fn values(&self) -> BTreeSet<(Vec<u8>, Vec<u8>)> {
        let export =
            Export::read_with_memory_dir(&self.path(""), None, &self.config.memory_dir).unwrap();
        assert_eq!(export.gaps, [""; 0]);
        export.into_values().map(|(key, value)| (key, value.bytes)).collect()
    }

    #[track_caller]
    fn open_with_proof(&self) -> Disk {
        let disk = Disk::open(&self.config).unwrap();
        assert!(disk.is_proved && !disk.log_was_damaged && !self.path("damaged").exists());
        disk
    }
}

#[test]
fn a_crash_at_any_step_of_a_conversion_costs_neither_data_nor_the_proof() {
    for name in ["format-11/stopped", "format-11/killed"] {
        let folder = Folder::new();
        let released = Released::unpack(name, &folder);
        let log = folder::files(&released.path("log"), "raftlog").unwrap().pop().unwrap();
        let paths = [released.path("owner"), log.clone(), released.path("stamp")];
        let read = || paths.each_ref().map(|path| fs::read(path).unwrap());
        let (values, [old_owner, old_log, old_stamp]) = (released.values(), read());
        assert!(values.len() > 50 && released.formats() == [11; 3]);
        drop(released.open_with_proof());
        let [new_owner, new_log, new_stamp] = read();

        let check = |contents: [&Vec<u8>; 3], was_proof_renewed: bool| {
            paths.iter().zip(contents).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
            released.set_proof(was_proof_renewed.into());
            assert!(released.values() == values);
            drop(released.open_with_proof());
            assert!(released.values() == values && released.formats() == [FORMAT; 3]);
        };
        fs::write(released.path("owner.new"), &new_owner[..9]).unwrap();
        check([&old_owner, &old_log, &old_stamp], false);
        check([&new_owner, &old_log, &old_stamp], false);
        let [start, end] =
            [&old_log, &new_log].map(|it| batches::sound_bytes(it, batches::file_number(&log)));
        for at in (start + 1..end).step_by(23) {
            let mut torn = new_log.clone();
            torn[at..].fill(0);
            check([&new_owner, &torn, &old_stamp], false);
            torn.truncate(at);
            check([&new_owner, &torn, &old_stamp], false);
        }
        check([&new_owner, &new_log, &old_stamp], false);
        check([&new_owner, &new_log, &old_stamp], true);
        check([&new_owner, &new_log, &new_stamp], true);
    }
}

#[test]
fn a_conversion_on_a_full_disk_loses_nothing_and_ends_once_there_is_room() {
    if !alone(|| require(Need::LoopDevice)) {
        return;
    }
    let folder = Folder::new();
    let mut mount = Command::new("mount");
    assert!(run(mount
        .args(["-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs"])
        .arg(folder.0.path())));
    let _mount = Mount(folder.0.path());
    let released = Released::unpack("format-11/stopped", &folder);
    let values = released.values();
    let error = fs::write(folder.path("filler"), vec![1; 32 << 20]).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    drop(released.open_with_proof());
    assert!(released.values() == values && released.formats()[0] == 11);

    let disk = released.open_with_proof();
    fs::remove_file(folder.path("filler")).unwrap();
    disk.log.sync().and_then(|()| disk.scrub_stamp()).unwrap();
    drop(disk);
    assert!(released.values() == values && released.formats() == [FORMAT; 3]);
}

/// A full disk can fail the flush that a start makes, and the server then runs all the same.
#[test]
fn whichever_write_is_the_first_to_reach_an_old_log_raises_its_format() {
    let writes: [fn(&Log) -> io::Result<()>; 2] = [
        |log| log.write([(SHARD, &save(1, [1], 1))].into_iter()),
        |log| {
            let identity = Identity::of_owner("ours", "s0").to_bytes();
            log.set_identity(identity.clone()).map(|()| assert_eq!(log.identity(), Some(identity)))
        },
    ];
    for write in writes {
        let folder = Folder::new();
        let released = Released::unpack("format-11/stopped", &folder);
        write(&Log::open(&released.path("log")).unwrap()).unwrap();
        assert_eq!(released.formats(), [11, FORMAT, 11]);
    }
}

#[test]
fn a_folder_that_a_later_release_has_begun_to_convert_is_left_alone() {
    let folder = Folder::new();
    folder.open().log.set_identity(identity_of("s0")).unwrap();
    let later = encode(&(crate::newest_format() + 1, "in another layout"));
    let checksum = xxhash_rust::xxh3::xxh3_64(&later).to_le_bytes();
    fs::write(folder.path("owner"), [&later[..], &checksum].concat()).unwrap();
    let files = ["owner", "stamp", "log/0000000000000001.raftlog"];
    let contents = || files.map(|name| fs::read(folder.path(name)).unwrap());
    let (before, error) = (contents(), folder.try_open().err().unwrap().to_string());
    assert!(
        error.contains(&format!("is in disk format {}", crate::newest_format() + 1))
            && contents() == before
    );
}

#[test]
fn format_13_is_written_only_once_the_map_has_it_and_then_keeps_an_earlier_release_out() {
    let folder = Folder::new();
    let first_word = |bytes: &[u8]| decode::<u32>(bytes).unwrap();
    for (index, format) in [(1, 12), (2, 13)] {
        let (disk, map) = (folder.open(), ShardMap { format: Some(format), ..map() });
        disk.carry_out(&disk.plan("s0", &map, &[], None).unwrap()).unwrap();
        write(&disk, index, b"entry");
        let snapshot = Snapshot::first(Table::new(0), Epoch::FIRST);
        disk.save_snapshot(SHARD, snapshot, || false, || false).unwrap();
        let mark = Tally::entry_mark(disk.log.id());
        drop(disk);

        let disk = folder.open();
        let [snapshot, log] =
            [disk.snapshot_path(SHARD), ledger::path(&folder.path("log"), 1, "raftlog")]
                .map(|path| fs::read(path).unwrap());
        assert_eq!(first_word(&owner::read(folder.0.path()).unwrap()), format);
        assert_eq!(first_word(&snapshot[8..]), format);
        assert_eq!(log.windows(mark.len()).any(|it| it == mark), format == 13);
        disk.log.replay(SHARD, |entry| assert!(entry.context.is_empty())).unwrap();
    }
}

#[test]
fn a_leaders_entry_of_format_13_raises_a_folder_whose_map_is_behind() {
    let (folder, behind) = (Folder::new(), ShardMap { format: Some(12), ..map() });
    let follow = |disk: &Disk, map: &ShardMap| disk.carry_out(&disk.plan("s0", map, &[], None)?);
    let formats = |disk: &Disk| {
        [owner::read(folder.0.path()), disk.log.identity()]
            .map(|it| decode::<u32>(&it.unwrap()).unwrap())
    };
    let save = |disk: &Disk, index, data: Vec<u8>| {
        let entries = vec![Entry { index, data: data.into(), ..Entry::default() }];
        let first = Save::beside_first(&Snapshot::first(Table::new(0), Epoch::FIRST));
        disk.save([(SHARD, &Save { entries, ..first })].into_iter()).unwrap();
    };
    // Its time, its action and the time that was skipped. Dates follow in format 13.
    let tick = encode(&(1u64, 0u32, 0u64));
    let disk = folder.open();
    follow(&disk, &behind).unwrap();
    save(&disk, 1, tick.clone());
    assert_eq!(formats(&disk), [12; 2]);
    save(&disk, 2, [tick, encode(&Some((8u32, Vec::<u8>::new())))].concat());
    assert_eq!(formats(&disk), [13; 2]);
    drop(disk);

    let disk = folder.open();
    follow(&disk, &ShardMap { version: behind.version + 1, ..behind.clone() }).unwrap();
    assert_eq!(formats(&disk), [13; 2]);
    follow(&disk, &ShardMap { version: behind.version + 2, format: Some(13), ..map() }).unwrap();
    let error = follow(&disk, &ShardMap { version: behind.version + 3, ..behind }).unwrap_err();
    assert!(error.to_string().contains("is in format 13"), "{error}");
}
