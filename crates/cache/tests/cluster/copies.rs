//! Files that go missing under a running server, and what can be read from those that are left.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use oncue_cache::{Cache, Change, Edit, Export, Write};
use oncue_fleet::Terms;
use oncue_testing::wait_until;

use crate::harness::{Cluster, get, write};

fn files(folder: PathBuf, ending: &str) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    paths.retain(|path| path.extension().unwrap_or_default() == ending);
    paths.sort();
    paths
}

/// One server, with a snapshot and a log of two files, of which both are needed.
fn filled(configure: fn(&mut oncue_cache::ServerConfig)) -> Cluster {
    let cluster = Cluster::configured(1, 1, configure);
    let (session, other) = (cluster.session(), Cache::new(&cluster.map, "other").unwrap());
    write(&cluster.session_of(other), Write::set("other", "value"));
    (0..20).for_each(|key| _ = write(&session, Write::set(format!("k{key}"), vec![key; 900_000])));
    wait_until("it has a snapshot", || !files(cluster.folder(0).join("snapshots"), "").is_empty());
    write(&session, Write::set("late", "value"));
    cluster
}

fn cut(path: &Path, length: u64) {
    File::options().write(true).open(path).unwrap().set_len(length).unwrap();
}

/// File by file, the deletion fails if the scrub writes one of them anew before it has ended.
fn remove_at_once(folder: &Path) {
    let doomed = folder.with_extension("doomed");
    fs::rename(folder, &doomed).and_then(|()| fs::remove_dir_all(doomed)).unwrap();
}

#[test]
fn a_scrub_mends_files_that_are_deleted_or_cut_where_no_checksum_shows_it() {
    const HEADER_BYTES: u64 = 69;
    let harms: [fn(PathBuf); 8] = [
        |folder| remove_at_once(&folder.join("snapshots")),
        // After the chunk that names the format.
        |folder| cut(&files(folder.join("snapshots"), "")[0], 12),
        |folder| fs::remove_file(&files(folder.join("log"), "raftlog")[0]).unwrap(),
        |folder| fs::remove_file(&files(folder.join("log"), "raftlog")[1]).unwrap(),
        |folder| cut(&files(folder.join("log"), "raftlog")[0], HEADER_BYTES),
        |folder| cut(&files(folder.join("log"), "raftlog")[1], HEADER_BYTES),
        |folder| remove_at_once(&folder.join("log")),
        |folder| fs::remove_file(folder.join("stamp")).unwrap(),
    ];
    std::thread::scope(|scope| {
        for harm in harms {
            scope.spawn(move || {
                let mut cluster =
                    filled(|config| config.scrub_interval = Duration::from_millis(100));
                assert_eq!(cluster.server(0).scrub_stats().found, 0);
                harm(cluster.folder(0));
                wait_until("it is mended", || cluster.server(0).scrub_stats().mended > 0);
                cluster.stop_process(0);
                cluster.start_all();
                let session = cluster.session();
                assert!(["k0", "k19", "late"].iter().all(|key| get(&session, key).is_some()));
            });
        }
    });
}

#[test]
fn a_scrub_mends_the_log_of_a_replica_that_waits_for_its_admission() {
    // The first has founded the shard.
    (0..2).for_each(|server| mend_while_waiting(server, b"precious"));
}

#[test]
fn a_scrub_mends_the_last_write_of_a_replica_that_waits_for_its_admission() {
    mend_while_waiting(0, b"later");
}

#[test]
fn a_scrub_mends_a_folder_that_has_lost_both_its_log_and_its_empty_snapshots() {
    let mut cluster =
        Cluster::configured(1, 1, |config| config.scrub_interval = Duration::from_millis(100));
    write(&cluster.session(), Write::set("key", "value"));
    ["snapshots", "log"].iter().for_each(|name| remove_at_once(&cluster.folder(0).join(name)));
    wait_until("it is mended", || cluster.server(0).scrub_stats().mended > 0);
    cluster.stop_process(0);
    cluster.start_all();
    assert!(get(&cluster.session(), "key").is_some());
}

fn mend_while_waiting(server: usize, rotten: &[u8]) {
    let mut cluster = Cluster::new(3, 1);
    cluster.stop(2);
    write(&cluster.session(), Write::set("key", "precious"));
    write(&cluster.session(), Write::set("later", "value"));
    (0..2).for_each(|server| cluster.stop(server));
    cluster.configure = |config| config.scrub_interval = Duration::from_millis(100);
    cluster.try_start(server).unwrap();
    let log = files(cluster.folder(server).join("log"), "raftlog").remove(0);
    let at = fs::read(&log).unwrap().windows(rotten.len()).position(|it| it == rotten).unwrap();
    File::options().write(true).open(log).unwrap().write_all_at(b"P", at as u64).unwrap();
    wait_until("it is mended", || cluster.server(server).scrub_stats().mended > 0);
    cluster.stop(server);
    // It was stopped before it had to save that its last write was committed.
    let export = Export::read(&cluster.folder(server), Some("test")).unwrap();
    let is_unconfirmed = |gap: &String| gap.contains("had not learnt") || gap.ends_with("doubtful");
    assert!(export.gaps.iter().all(is_unconfirmed), "{:?}", export.gaps);
    let doubtful = BTreeMap::from_iter(export.doubtful_values());
    let keys = BTreeMap::from_iter(export.into_values());
    // The entry of the later write says that this one was saved.
    assert!(keys[&b"key"[..]].bytes == b"precious");
    assert!(keys.contains_key(&b"later"[..]) || doubtful.contains_key(&b"later"[..]));
    cluster.empty(1 - server);
    cluster.start_all();
    assert!(["key", "later"].iter().all(|key| get(&cluster.session(), key).is_some()));
}

fn export(path: &Path, cache: &str) -> (BTreeMap<Vec<u8>, Vec<u8>>, bool) {
    let export = Export::read(path, Some(cache)).unwrap();
    let is_whole = export.gaps.is_empty();
    (export.into_values().map(|(key, value)| (key, value.bytes)).collect(), is_whole)
}

/// Those of the snapshot and of the log.
fn lose_starts(cluster: &mut Cluster) {
    cluster.stop(0);
    for snapshot in files(cluster.folder(0).join("snapshots"), "") {
        File::options().write(true).open(snapshot).unwrap().write_all_at(&[0xaa; 4], 24).unwrap();
    }
    // As a purge would, so that only the snapshot has most keys.
    fs::remove_file(&files(cluster.folder(0).join("log"), "raftlog")[0]).unwrap();
}

#[test]
fn a_refused_add_does_not_take_the_place_of_a_salvaged_value() {
    let mut cluster = filled(|_| {});
    let add = |key, bytes: &str| {
        let value = oncue_cache::Value { bytes: bytes.into(), ..Default::default() };
        write(&cluster.session(), Write::new(format!("k{key}"), Change::Add(value)));
    };
    (0..20).for_each(|key| add(key, "refused"));
    write(&cluster.session(), Write::delete("k5"));
    add(5, "stored");
    lose_starts(&mut cluster);
    let mut keys = BTreeMap::new();
    for (key, value) in Export::read(&cluster.folder(0), Some("test")).unwrap().into_values() {
        assert!(value.bytes != b"refused" || !keys.contains_key(&key), "{key:?}");
        keys.insert(key, value.bytes);
    }
    assert!(keys.values().filter(|it| it.len() == 900_000).count() >= 10);
    assert!(keys[&b"k5"[..]] == b"stored");
}

#[test]
fn a_snapshot_that_has_lost_its_start_is_exported_with_its_folder() {
    const LIFE: Duration = Duration::from_secs(1000);
    let mut cluster = Cluster::new(1, 1);
    for key in 0..20 {
        let value = oncue_cache::Value { bytes: vec![key; 900_000], flags: 0, ttl: Some(LIFE) };
        write(&cluster.session(), Write::new(format!("k{key}"), Change::Set(value)));
    }
    wait_until("it has a snapshot", || !files(cluster.folder(0).join("snapshots"), "").is_empty());
    write(&cluster.session(), Write::delete("late"));
    std::thread::sleep(Duration::from_millis(200));
    lose_starts(&mut cluster);
    let (keys, is_whole) = export(&cluster.folder(0), "test");
    assert!(!is_whole && keys.len() >= 10, "{}", keys.len());
    let mut values = Export::read(&cluster.folder(0), Some("test")).unwrap().into_values();
    assert!(values.all(|(_, value)| value.ttl.is_some_and(|ttl| ttl < LIFE)));

    // Its end has its date too.
    let snapshot = &files(cluster.folder(0).join("snapshots"), "")[0];
    cut_end(snapshot);
    let lives = Export::read(snapshot, None).unwrap().into_values().map(|(_, value)| value.ttl);
    assert!(lives.max().flatten().unwrap() < LIFE);
    fs::remove_dir_all(cluster.folder(0).join("log")).unwrap();
    assert!(Export::read(snapshot, None).unwrap().gaps.concat().contains("its date is lost"));
}

fn cut_end(path: &Path) {
    let file = File::options().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1000).unwrap();
}

#[test]
fn a_snapshot_that_has_lost_its_start_is_not_dated_by_the_log_of_a_later_founding() {
    const LIFE: Duration = Duration::from_secs(1000);
    let mut cluster = Cluster::new(1, 1);
    // The next log's time is behind this one's by over that much.
    std::thread::sleep(Duration::from_secs(3));
    for key in 0..20 {
        let value = oncue_cache::Value { bytes: vec![key; 900_000], flags: 0, ttl: Some(LIFE) };
        write(&cluster.session(), Write::new(format!("k{key}"), Change::Set(value)));
    }
    let (written_at, snapshots) = (Instant::now(), cluster.folder(0).join("snapshots"));
    wait_until("it has a snapshot", || !files(snapshots.clone(), "").is_empty());
    lose_starts(&mut cluster);
    let snapshot = &files(snapshots, "")[0];
    let bytes = fs::read(snapshot).unwrap();
    cluster.empty(0);
    cluster.start_stopped();
    cluster.found_on(Terms { force: true, ..Terms::default() }).unwrap();
    write(&cluster.session(), Write::delete("late"));
    cluster.stop(0);

    let damaged = cluster.folder(0).join("damaged");
    let copy = damaged.join(snapshot.file_name().unwrap());
    fs::create_dir_all(damaged).and_then(|()| fs::write(&copy, bytes)).unwrap();
    let left = LIFE - written_at.elapsed();
    let lives = Export::read(&copy, None).unwrap().into_values().map(|(_, value)| value.ttl);
    assert!(lives.max().flatten().unwrap() < left + Duration::from_secs(1));
    cut_end(&copy);
    assert!(Export::read(&copy, None).unwrap().gaps.concat().contains("founded anew"));
}

#[test]
fn a_stopped_servers_folder_and_its_damaged_files_can_be_exported() {
    let mut cluster = filled(|_| {});
    let folder = cluster.folder(0);
    let problem = |cache| Export::read(&folder, cache).err().unwrap().to_string();
    assert!(problem(Some("test")).contains("stop it first"));
    write(&cluster.session(), Write::delete("k1"));
    cluster.stop(0);
    // A child of the server's process has the lock too, between its fork and its exec.
    let lingering = File::open(&folder).unwrap();
    lingering.lock().unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(50));
        drop(lingering);
    });
    let unnamed = problem(None);
    assert!(unnamed.contains("the caches other, test"), "{unnamed}");
    let (keys, is_whole) = export(&folder, "test");
    assert!(is_whole && keys.len() == 20 && keys[&b"k7"[..]] == [7; 900_000]);
    assert_eq!(export(&folder, "other"), ([("other".into(), "value".into())].into(), true));

    let [snapshot, log] = [("snapshots", ""), ("log", "raftlog")]
        .map(|(part, ending)| files(folder.join(part), ending).pop().unwrap());
    for (path, at) in [(&snapshot, 2_000_000), (&log, 69)] {
        let mut bytes = fs::read(path).unwrap();
        bytes[at..][..50].fill(0xaa);
        fs::write(path, bytes).unwrap();
    }
    cluster.start_stopped();
    cluster.stop(0);
    assert!(!export(&folder, "test").1, "the start has hidden the damage");
    let mut found = BTreeMap::new();
    for copy in files(folder.join("damaged"), "") {
        let (keys, is_whole) = export(&copy, "test");
        assert!(!is_whole && keys.len() > 15, "{} has {} keys", copy.display(), keys.len());
        found.extend(keys);
    }
    assert!(found.contains_key(&b"late"[..]) && found[&b"k7"[..]] == [7; 900_000]);
}

#[test]
fn a_lone_snapshot_is_exported_as_a_caches_only_if_a_map_says_so() {
    let mut cluster = filled(|_| {});
    cluster.stop(0);
    let id = cluster.map.shard_id(&cluster.map.caches[0], 0);
    let snapshot = cluster.folder(0).join(format!("snapshots/{id:016x}"));
    assert!(Export::read(&snapshot, Some("other")).is_err());
    assert!(export(&snapshot, "test").0.contains_key(&b"k0"[..]));
    fs::remove_file(cluster.folder(0).join("last.toml")).unwrap();
    assert_eq!(export(&snapshot, "other"), (BTreeMap::new(), false));
    assert!(Export::read(&snapshot, None).unwrap().into_values().any(|(key, _)| key == b"k0"));
}

#[test]
fn an_export_makes_no_valid_value_of_a_stale_one_or_a_lease() {
    let mut cluster = Cluster::new(1, 1);
    let session = cluster.session();
    _ = ["stale", "fresh"].map(|key| write(&session, Write::set(key, "value")));
    for (key, edit) in [("stale", Edit::Invalidate { touch: None }), ("lease", Edit::Lease(None))] {
        write(&session, Write::new(key, Change::edit(None, edit)));
    }
    cluster.stop(0);
    let expected = [("fresh".into(), "value".into())].into();
    assert_eq!(export(&cluster.folder(0), "test"), (expected, true));
}

#[test]
fn an_export_of_a_disk_that_its_server_found_to_be_old_says_so() {
    let mut cluster = Cluster::new(3, 1);
    cluster.stop_all();
    for server in 0..2 {
        let (from, to) = (cluster.folder(server), cluster.folder(server + 10));
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    }
    cluster.start_all();
    (0..3).for_each(|_| _ = write(&cluster.session(), Write::set("key", "new")));
    cluster.stop_all();
    for server in 0..2 {
        cluster.empty(server);
        fs::rename(cluster.folder(server + 10), cluster.folder(server)).unwrap();
    }
    wait_until("it says so", || {
        cluster.start_stopped();
        std::thread::sleep(Duration::from_millis(300));
        cluster.stop(0);
        !export(&cluster.folder(0), "test").1
    });
}
