//! Backups of a running cluster, restored into another.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use nix::sys::signal::Signal::SIGKILL;
use oncue_testing::{Need, require, wait_until};
use pollster::block_on;

use crate::support::{
    Cluster, ONCUE, SmallDisk, expect_refusal, kill, oncue, printed, respawn, run, run_with_map,
    signal,
};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_backup_restores_every_kind_of_key_into_a_cluster_of_another_size() {
    let folder = tempfile::tempdir().unwrap();
    let (path, cut) = (folder.path().join("backup"), folder.path().join("cut"));
    let from = Cluster::start(&folder.path().join("from"), &["--shards", "5"]);
    let (mut client, largest) = (from.connect(0), "v".repeat(1 << 20));
    let (get, values) = client.fill(2_000);
    client.expect(
        &format!(
            "ms AAEgAg== 1 b F7 T5000\r\nb\r\nms large 1048576\r\n{largest}\r\n\
             ms brief 1 T2\r\nb\r\nms empty 0\r\n\r\n"
        ),
        &"HD\r\n".repeat(4),
    );
    printed(run(&from, "cache add more --shards 1"));
    printed(run(&from, "set other value --cache more --timeout-ms 5000"));
    printed(run(&from, &format!("backup {}", path.display())));
    drop(from);

    let to = Cluster::start(&folder.path().join("to"), &["--servers", "1", "--shards", "3"]);
    let (restore, mut client) = (format!("restore {}", path.display()), to.connect(0));
    expect_refusal(run(&to, &restore), "oncue cache add");
    printed(run(&to, "cache add more --quota-mib 1 --shards 1"));
    expect_refusal(run(&to, &format!("{restore} --cache default --into more")), "raise its quota");
    let whole = fs::read(&path).unwrap();
    fs::write(&cut, &whole[..whole.len() - 1]).unwrap();
    expect_refusal(run(&to, &format!("restore {} --replace", cut.display())), "cut short");
    printed(run(&to, &format!("{restore} --check")));
    client.expect(&format!("{get}set newer 0 0 1\r\nn\r\n"), "END\r\nSTORED\r\n");
    std::thread::sleep(Duration::from_secs(2));
    expect_refusal(run(&to, &restore), "add --replace");

    assert!(printed(run(&to, &format!("{restore} --replace"))).starts_with("restored 2004 keys"));
    wait_until("it shows", || client.until_no_op("mg newer\r\nmg large\r\n") == ["EN", "HD"]);
    std::thread::sleep(Duration::from_secs(1));
    client.expect(&get, &values);
    client.expect(
        "mg large v\r\nmg brief\r\nmg empty s t\r\n",
        &format!("VA 1048576\r\n{largest}\r\nEN\r\nHD s0 t-1\r\n"),
    );
    let line = client.first_line("mg AAEgAg== b f t\r\n");
    let ttl: u32 = line.trim().strip_prefix("HD f7 t").unwrap().parse().unwrap();
    assert!((4_700..4_998).contains(&ttl), "{line}");
    assert!(printed(run(&to, "get other --cache more --timeout-ms 5000")).contains("value"));
}

#[test]
fn a_backup_is_of_one_moment_although_its_replica_dies_under_writes() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("from"), &["--shards", "1"]);
    let (saved, is_done, keys) = (AtomicU64::new(0), AtomicBool::new(false), 3_000);
    // At any moment, the first keys have one number and the rest have the number before.
    let write = || {
        let mut client = cluster.connect(0);
        for count in (0..).take_while(|_| !is_done.load(Relaxed)) {
            let set = format!("set k{} 0 0 1000\r\n{:01000}\r\n", count % keys, count / keys);
            wait_until("it is saved", || client.first_line(&set) == "STORED\r\n");
            saved.store(count + 1, Relaxed);
        }
    };
    let (saved_before, output) = std::thread::scope(|scope| {
        scope.spawn(write);
        while saved.load(Relaxed) < keys {
            std::thread::sleep(Duration::from_millis(10));
        }
        let saved_before = saved.load(Relaxed);
        scope.spawn(|| {
            std::thread::sleep(Duration::from_millis(1_500));
            signal(cluster.nodes.servers[2].pid, SIGKILL);
        });
        let output = run(&cluster, &format!("backup {path} --rate-mib 1"));
        is_done.store(true, Relaxed);
        (saved_before, output)
    });
    assert!(String::from_utf8_lossy(&output.stderr).contains("1 shards to go"));
    assert!(printed(output).starts_with("saved 3000 keys"));

    let to = Cluster::start(&folder.path().join("to"), &["--servers", "1", "--shards", "2"]);
    printed(run(&to, &format!("restore {path}")));
    let lines = to
        .connect(0)
        .until_no_op(&String::from_iter((0..keys).map(|it| format!("mg k{it} v\r\n"))));
    let rounds = Vec::from_iter(lines.iter().filter_map(|line| line.parse::<u64>().ok()));
    assert!(rounds.len() as u64 == keys && rounds.is_sorted_by(|one, next| one >= next));
    assert!(rounds[0] - rounds[rounds.len() - 1] <= 1);
    assert!(rounds.iter().map(|round| round + 1).sum::<u64>() >= saved_before);
}

#[test]
fn a_flush_that_was_pending_takes_no_restored_keys() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "3"]);
    let mut client = cluster.connect(0);
    let (get, values) = client.fill(100);
    printed(run(&cluster, &format!("backup {path}")));
    client.expect("flush_all\r\n", "OK\r\n");
    wait_until("it is empty", || {
        run(&cluster, &format!("restore {path} --check")).status.success()
    });
    client.expect("flush_all 4\r\n", "OK\r\n");
    printed(run(&cluster, &format!("restore {path}")));
    std::thread::sleep(Duration::from_secs(5));
    client.expect(&get, &values);
}

pub(crate) fn fill_mib(cluster: &Cluster, mib: usize) {
    let (mut client, value) = (cluster.connect(0), "v".repeat(1 << 18));
    for key in 0..4 * mib {
        let set = format!("set large{key} 0 0 {}\r\n{value}\r\n", value.len());
        wait_until("it is saved", || client.first_line(&set) == "STORED\r\n");
    }
}

#[test]
fn a_backup_is_private_spares_other_files_and_has_every_cache_or_fails() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name| folder.path().join(name).display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "1"]);
    fs::copy(&cluster.map, at("up/old.toml")).unwrap();
    let with_old_map = || oncue(&["backup", &at("notes"), "--map", &at("up/old.toml")]);
    fs::write(at("notes"), "").and(fs::write(at("notes.new"), "mine")).unwrap();
    fs::set_permissions(at("notes"), fs::Permissions::from_mode(0o644)).unwrap();
    printed(run(&cluster, "cache add pages --volatile --shards 1"));
    printed(with_old_map());
    assert_eq!(fs::metadata(at("notes")).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read(at("notes.new")).unwrap(), b"mine");

    printed(run(&cluster, "cache add orders --shards 1"));
    printed(run(&cluster, &format!("backup {}", at("notes"))));
    let whole = fs::read(at("notes")).unwrap();
    expect_refusal(with_old_map(), "the cache orders, which this map lacks");
    assert_eq!(fs::read(at("notes")).unwrap(), whole);
    expect_refusal(oncue(&["cache", "list", "--map", &at("up/old.toml")]), "which this map lacks");
}

#[test]
fn a_restore_notices_a_key_that_was_just_saved() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--shards", "3"]);
    let (mut client, restore) = (cluster.connect(0), format!("restore {path}"));
    client.expect("set k 0 0 3\r\nold\r\n", "STORED\r\n");
    printed(run(&cluster, &format!("backup {path}")));
    for _ in 0..20 {
        client.expect("flush_all\r\n", "OK\r\n");
        wait_until("it is empty", || run(&cluster, &format!("{restore} --check")).status.success());
        client.expect("set k 0 0 3\r\nnew\r\n", "STORED\r\n");
        expect_refusal(run(&cluster, &restore), "add --replace");
    }
}

#[test]
fn a_restore_that_a_volatile_cache_cannot_hold_deletes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "1"]);
    fill_mib(&cluster, 3);
    printed(run(&cluster, &format!("backup {path}")));
    printed(run(&cluster, "cache add small --volatile --shards 1 --quota-mib 2"));
    printed(run(&cluster, "cache add ample --volatile --shards 1 --quota-mib 20"));
    printed(run(&cluster, "set k kept --cache small --timeout-ms 5000"));
    let restore = format!("restore {path} --replace --cache default --into");
    expect_refusal(run(&cluster, &format!("{restore} small")), "raise its quota");
    assert!(printed(run(&cluster, "get k --cache small --timeout-ms 5000")).contains("kept"));
    assert!(printed(run(&cluster, &format!("{restore} ample"))).starts_with("restored 12 keys"));
}

#[test]
fn a_cluster_that_is_nearly_full_of_small_keys_takes_its_own_backup() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "1"]);
    // They take 51 bytes each, and would not fit at 63.
    let (get, values) = cluster.connect(0).fill(1);
    cluster.connect(0).fill(18_000);
    let server = &cluster.nodes.servers[0];
    kill(server.pid);
    let _server = respawn(&[&server.command[..], &["--memory-limit-mib=1".into()]].concat());
    printed(run(&cluster, &format!("backup {path}")));
    let said = printed(run(&cluster, &format!("restore {path} --replace")));
    assert!(said.starts_with("restored 18000 keys"), "{said}");
    cluster.connect(0).expect(&get, &values);
}

#[test]
fn a_restore_that_the_disk_cannot_hold_deletes_nothing() {
    if !require(Need::Shaping) {
        return;
    }
    let [folder, small] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let path = folder.path().join("backup").display().to_string();
    let flags = ["--servers", "1", "--shards", "4"];
    let from = Cluster::start(&folder.path().join("from"), &flags);
    fill_mib(&from, 60);
    printed(run(&from, &format!("backup {path}")));
    drop(from);

    let disk = SmallDisk(small.path());
    disk.mount("size=150m,mode=700");
    let (to, restore) = (Cluster::start(disk.0, &flags), format!("restore {path} --replace"));
    let (get, values) = to.connect(0).fill(10);
    printed(run(&to, &format!("backup {path}.small")));
    expect_refusal(run(&to, &restore), "room on disk");
    to.connect(0).expect(&get, &values);

    // Bytes are of no use without files to put them in.
    let space = nix::sys::statvfs::statvfs(disk.0).unwrap();
    let inodes = space.files() - space.files_available() + 2;
    disk.mount(&format!("remount,size=450m,nr_inodes={inodes}"));
    std::thread::sleep(Duration::from_secs(2));
    expect_refusal(run(&to, &format!("{restore} --check")), "room on disk");
    disk.mount(&format!("remount,size=150m,nr_inodes={}", space.files()));

    // About the smallest disk that passes the check is enough.
    let passes = |mib: &u32| {
        disk.mount(&format!("remount,size={mib}m"));
        run(&to, &format!("{restore} --check")).status.success()
    };
    let least_mib = (150..450).step_by(4).find(passes).unwrap();
    assert!(printed(run(&to, &restore)).starts_with("restored 240 keys"));

    // A disk that is full of the keys to be replaced takes a smaller backup.
    disk.mount(&format!("remount,size={}m", least_mib - 36));
    wait_until("it is full", || !to.http(0, "/ready").contains(" 200 "));
    printed(run(&to, &format!("restore {path}.small --replace")));
    to.connect(0).expect(&get, &values);
}

#[test]
fn no_keys_are_replaced_while_it_is_unknown_who_must_hold_the_new_ones() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "4", "--shards", "1"]);
    let (restore, servers) = (format!("restore {path} --replace"), &cluster.nodes.servers);
    printed(run(&cluster, &format!("backup {path}")));
    let (get, values) = cluster.connect(0).fill(10);
    // The shard has nowhere to go, so the drain lasts.
    kill(servers[3].pid);
    printed(run(&cluster, &format!("{restore} --check")));
    printed(run(&cluster, "cluster drain s0 --no-wait"));
    expect_refusal(run(&cluster, &restore), "shards are moving");
    kill(servers[0].pid);
    expect_refusal(run(&cluster, &restore), "s0 does not answer");
    cluster.connect(0).expect(&get, &values);

    let _heir = respawn(&servers[3].command);
    printed(run(&cluster, "cluster drain s0"));
    printed(run(&cluster, &restore));
}

#[test]
fn a_part_of_a_scan_that_comes_too_late_to_be_dated_is_read_again() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "1"]);
    cluster.connect(0).fill(1);
    let map = oncue_cache::ShardMap::load(Path::new(&cluster.map)).unwrap();
    let secret = oncue::Secret::load(folder.path().join("secret")).unwrap();
    let config = oncue::Config { secret, ..oncue::Config::new(([127, 0, 0, 1], 0).into()) };
    let host = oncue::Host::bind(config).unwrap().start().unwrap();
    let client = host.client().with_timeout(Duration::from_secs(5));
    let session = oncue_cache::Cache::new(&map, "default").unwrap().session(client.clone());
    wait_until("it is read", || block_on(session.get_linearizable(b"k0")).into_result().is_ok());
    let mut scan = oncue_cache::Scan::new(
        &map,
        (&map.caches[0], 0),
        map.servers[0].address,
        &session.position(),
    );
    let mut keys = 0;
    wait_until("it is done", || {
        assert!(block_on(scan.next_dated(&client, Duration::ZERO)).0.into_result().is_err());
        keys += block_on(scan.next(&client)).into_result().ok().flatten().map_or(0, |it| it.len());
        scan.is_done()
    });
    assert_eq!(keys, 1);
}

#[test]
fn a_restore_heeds_a_drain_that_began_after_it_first_read_the_map() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "4", "--shards", "1"]);
    let [path, pipe] = ["backup", "pipe"].map(|it| folder.path().join(it).display().to_string());
    printed(run(&cluster, &format!("backup {path}")));
    let (get, values) = cluster.connect(0).fill(10);
    let before = fs::read(&cluster.map).unwrap();
    // The shard has nowhere to go, so the drain lasts.
    kill(cluster.nodes.servers[3].pid);
    printed(run(&cluster, "cluster drain s0 --no-wait"));
    nix::unistd::mkfifo(&*pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
    std::thread::scope(|scope| {
        let restore = scope.spawn(|| run_with_map(&format!("restore {path} --replace"), &pipe));
        // Only the first reading has the pipe, and so the map from before the drain.
        let mut first = fs::File::options().write(true).open(&pipe).unwrap();
        fs::remove_file(&pipe).and_then(|()| fs::copy(&cluster.map, &pipe)).unwrap();
        first.write_all(&before).unwrap();
        drop(first);
        expect_refusal(restore.join().unwrap(), "shards are moving");
    });
    cluster.connect(0).expect(&get, &values);
}

#[test]
fn a_restore_with_an_old_map_deletes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "1"]);
    let [path, old] = ["backup", "old"].map(|it| folder.path().join(it).display().to_string());
    printed(run(&cluster, &format!("backup {path}")));
    let (get, values) = cluster.connect(0).fill(10);
    let before = fs::read(&cluster.map).unwrap();
    printed(run(&cluster, "cache add more --shards 2"));
    fs::write(&old, &before).unwrap();
    expect_refusal(run_with_map(&format!("restore {path} --replace"), &old), "a later map");
    cluster.connect(0).expect(&get, &values);

    // Its target is added between its two readings of the map.
    fs::remove_file(&old).unwrap();
    nix::unistd::mkfifo(&*old, nix::sys::stat::Mode::S_IRWXU).unwrap();
    std::thread::scope(|scope| {
        let words = format!("restore {path} --cache default --into more");
        let old = &old;
        let restore = scope.spawn(move || run_with_map(&words, old));
        let mut first = fs::File::options().write(true).open(old).unwrap();
        fs::remove_file(old).and_then(|()| fs::copy(&cluster.map, old)).unwrap();
        first.write_all(&before).unwrap();
        drop(first);
        expect_refusal(restore.join().unwrap(), "while the file was read");
    });
}

#[test]
#[ignore = "known bug: a-restore-reserves-no-room"]
fn a_restore_that_has_deleted_the_keys_has_room_for_its_own() {
    if !require(Need::Shaping) {
        return;
    }
    let [folder, small] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (path, disk) =
        (folder.path().join("backup").display().to_string(), SmallDisk(small.path()));
    disk.mount("size=300m,mode=700");
    let cluster = Cluster::start(disk.0, &["--servers", "1", "--shards", "1"]);
    fill_mib(&cluster, 10);
    printed(run(&cluster, &format!("backup {path}")));
    let mut client = cluster.connect(0);
    client.fill(1);
    std::thread::scope(|scope| {
        let restore =
            scope.spawn(|| run(&cluster, &format!("restore {path} --replace --rate-mib 1")));
        wait_until("it has deleted the keys", || client.first_line("mg k0\r\n") == "EN\r\n");
        let free = nix::sys::statvfs::statvfs(disk.0).unwrap();
        let bytes = free.blocks_available() * free.fragment_size() - (16 << 20);
        fs::write(disk.0.join("another's"), vec![1; bytes as usize]).unwrap();
        printed(restore.join().unwrap());
    });
}

/// The backups that restores have left in `folder`.
fn replaced_keys(folder: &Path) -> Vec<String> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path().display().to_string());
    paths.filter(|it| it.contains("replaced-keys-")).collect()
}

#[test]
fn a_restore_whose_room_is_taken_loses_none_of_the_keys_that_it_deleted() {
    if !require(Need::Shaping) {
        return;
    }
    let [folder, small] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (path, disk) =
        (folder.path().join("backup").display().to_string(), SmallDisk(small.path()));
    disk.mount("size=300m,mode=700");
    let cluster = Cluster::start(disk.0, &["--servers", "1", "--shards", "1"]);
    fill_mib(&cluster, 30);
    printed(run(&cluster, &format!("backup {path}")));
    let mut client = cluster.connect(0);
    let (get, values) = client.fill(100);
    let output = std::thread::scope(|scope| {
        let restore =
            scope.spawn(|| run(&cluster, &format!("restore {path} --replace --rate-mib 1")));
        wait_until("it has deleted the keys", || client.first_line("mg k0\r\n") == "EN\r\n");
        let mut other = fs::File::create(disk.0.join("another's")).unwrap();
        // It also takes what the server frees.
        while !restore.is_finished() {
            let free = nix::sys::statvfs::statvfs(disk.0).unwrap();
            let bytes = (free.blocks_available() * free.fragment_size()).saturating_sub(16 << 20);
            drop(other.write_all(&vec![1; bytes as usize]));
            std::thread::sleep(Duration::from_millis(50));
        }
        restore.join().unwrap()
    });
    let [kept] = replaced_keys(folder.path()).try_into().unwrap();
    expect_refusal(output, &format!("the old keys are in {kept}"));

    fs::remove_file(disk.0.join("another's")).unwrap();
    let undo = format!("restore {kept} --replace");
    wait_until("it has room", || run(&cluster, &format!("{undo} --check")).status.success());
    printed(run(&cluster, &undo));
    wait_until("it shows", || client.first_line("mg k0\r\n") == "HD\r\n");
    client.expect(&get, &values);
}

#[test]
fn a_restore_keeps_the_keys_that_it_replaces_unless_it_succeeds() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "3"]);
    fill_mib(&cluster, 30);
    printed(run(&cluster, &format!("backup {path}")));
    let (mut client, restore) = (cluster.connect(0), format!("restore {path} --replace"));
    let (get, values) = client.fill(100);
    expect_refusal(run(&cluster, &format!("{restore} --keep-in {path}.d")), "were not saved");
    client.expect(&get, &values);

    let words = format!("{ONCUE} {restore} --rate-mib 1 --map {}", cluster.map);
    let slow = respawn(&Vec::from_iter(words.split(' ').map(String::from)));
    wait_until("it has deleted the keys", || client.first_line("mg k0\r\n") == "EN\r\n");
    drop(slow);
    let kept = replaced_keys(folder.path());
    assert_eq!(kept.len(), 1);
    assert_eq!(fs::metadata(&kept[0]).unwrap().permissions().mode() & 0o777, 0o600);

    // A second run deletes its own copy, and spares the first one's.
    printed(run(&cluster, &restore));
    assert_eq!(replaced_keys(folder.path()), kept);
    let said = printed(run(&cluster, &format!("restore {} --replace", kept[0])));
    assert!(said.starts_with("restored 220 keys"), "{said}");
    client.expect(&get, &values);
}

#[test]
fn going_back_empties_a_cache_that_was_empty() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "1"]);
    fill_mib(&cluster, 30);
    printed(run(&cluster, &format!("backup {path}")));
    let mut client = cluster.connect(0);
    wait_until("it is flushed", || client.first_line("flush_all\r\n") == "OK\r\n");
    let gets = String::from_iter((0..120).map(|key| format!("mg large{key} q\r\n")));
    wait_until("that shows", || client.until_no_op(&gets).is_empty());

    let words = format!("{ONCUE} restore {path} --replace --rate-mib 1 --map {}", cluster.map);
    let slow = respawn(&Vec::from_iter(words.split(' ').map(String::from)));
    wait_until("it has begun", || client.until_no_op(&gets).contains(&"HD".into()));
    drop(slow);
    let [kept] = replaced_keys(folder.path()).try_into().unwrap();
    printed(run(&cluster, &format!("restore {kept} --replace")));
    wait_until("it is empty again", || client.until_no_op(&gets).is_empty());
}

#[test]
fn the_durable_keys_that_a_restore_deletes_make_room_for_its_volatile_ones() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "1"]);
    let succeeds = |words: &str| run(&cluster, words).status.success();
    printed(run(&cluster, "cache add pages --volatile --shards 1"));
    let server = &cluster.nodes.servers[0];
    kill(server.pid);
    let _server = respawn(&[&server.command[..], &["--memory-limit-mib=32".into()]].concat());
    fill_mib(&cluster, 20);
    printed(run(&cluster, &format!("backup {path}")));
    wait_until("it is flushed", || cluster.connect(0).first_line("flush_all\r\n") == "OK\r\n");
    wait_until("they are volatile", || {
        succeeds(&format!("restore {path} --cache default --into pages --replace"))
    });
    printed(run(&cluster, &format!("backup {path} --cache default,pages")));
    let check = format!("restore {path} --replace --check");
    printed(run(&cluster, &check));
    fill_mib(&cluster, 24);
    // Its server takes a moment to share its memory out again.
    for _ in 0..100 {
        printed(run(&cluster, &check));
        std::thread::sleep(Duration::from_millis(100));
    }
    // This fails if a volatile key is evicted.
    printed(run(&cluster, &format!("restore {path} --replace")));
}

#[test]
fn a_restore_counts_the_memory_that_an_empty_volatile_cache_lends() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "1"]);
    printed(run(&cluster, "cache add pages --volatile --shards 1"));
    printed(run(&cluster, "cache add idle --volatile --shards 1"));
    let server = &cluster.nodes.servers[0];
    kill(server.pid);
    let _server = respawn(&[&server.command[..], &["--memory-limit-mib=32".into()]].concat());
    fill_mib(&cluster, 20);
    printed(run(&cluster, &format!("backup {path}")));
    wait_until("it is flushed", || cluster.connect(0).first_line("flush_all\r\n") == "OK\r\n");
    // That is more than its half of the limit. A restore fails if a key is evicted.
    let restore = format!("restore {path} --cache default --into pages --replace --rate-mib 10");
    wait_until("it is restored", || run(&cluster, &restore).status.success());
}

/// Gives each of a cluster's four shards its own value of one key.
pub(crate) fn fill_chosen_shards(cluster: &Cluster) {
    let mut client = cluster.connect(0);
    for shard in 0..4 {
        client.expect(&format!("ms total 1 H{shard}/4\r\n{shard}\r\n"), "HD\r\n");
    }
}

/// Each shard must have the value that [`fill_chosen_shards`] gave it.
pub(crate) fn check_chosen_shards(cluster: &Cluster) {
    let map = oncue_cache::ShardMap::load(Path::new(&cluster.map)).unwrap();
    let secret = oncue::Secret::load(Path::new(&cluster.map).with_file_name("secret")).unwrap();
    let config = oncue::Config { secret, ..oncue::Config::new(([127, 0, 0, 1], 0).into()) };
    let (host, patience) = (oncue::Host::bind(config).unwrap().start().unwrap(), 20 * SECOND);
    let cache = oncue_cache::Cache::new(&map, "default").unwrap().with_timeouts(patience, patience);
    let session = cache.session(host.client());
    for shard in 0..4 {
        let count = oncue_cache::Write::new("total", oncue_cache::Change::Increment(0));
        let reply = block_on(session.write_to(shard, count)).into_result();
        assert_eq!(reply, Ok(oncue_cache::Reply::Number(shard as u64)));
    }
}

#[test]
fn a_restore_puts_each_key_in_the_shard_that_its_writer_chose() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "4"]);
    fill_chosen_shards(&cluster);
    printed(run(&cluster, &format!("backup {path}")));
    printed(run(&cluster, &format!("restore {path} --replace")));
    check_chosen_shards(&cluster);
    printed(run(&cluster, "cache add other --shards 3"));
    let restore = format!("restore {path} --replace --cache default --into other");
    expect_refusal(run(&cluster, &restore), "nothing was changed: 3 keys of default are in shards");
}

#[test]
fn a_saved_quota_is_not_enough_for_a_volatile_cache() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "1"]);
    fill_mib(&cluster, 3);
    printed(run(&cluster, "cache quota default --quota-mib 2"));
    printed(run(&cluster, &format!("backup {path}")));
    printed(run(&cluster, "cache add small --volatile --shards 1 --quota-mib 2"));
    let restore = format!("restore {path} --replace --cache default --into small");
    expect_refusal(run(&cluster, &restore), "nothing was changed: small needs up to 4 MiB");
}

#[test]
fn a_restore_just_after_a_flush_finds_no_keys() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--shards", "8"]);
    let mut client = cluster.connect(0);
    client.fill(200);
    printed(run(&cluster, &format!("backup {path}")));
    for _ in 0..3 {
        // Until the servers' counts have the keys, there is nothing for those to lag behind.
        std::thread::sleep(SECOND);
        client.expect("flush_all\r\n", "OK\r\n");
        printed(run(&cluster, &format!("restore {path}")));
    }
}
