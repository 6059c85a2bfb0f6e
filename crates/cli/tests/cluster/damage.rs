//! Servers that come back with folders that they must not believe.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal;
use oncue_rig::{Scratch, ServerEntry};
use oncue_testing::wait_until;

use crate::support::{Cluster, SHARDS, kill, oncue, respawn};

fn is_ready(cluster: &Cluster, server: usize) -> bool {
    cluster.http(server, "/ready").starts_with("HTTP/1.0 200")
}

/// In order, and without drafts.
fn files(server: &ServerEntry, part: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(server.data_dir.join(part)).unwrap().map(|file| file.unwrap().path());
    let is_wanted = |path: &PathBuf| match part {
        "log" => path.extension().is_some_and(|kind| kind == "raftlog"),
        _ => path.extension().is_none(),
    };
    let mut paths: Vec<_> = paths.filter(is_wanted).collect();
    paths.sort();
    paths
}

/// Takes the bytes of a log file, and the place of a saved key in them.
type Harm = fn(&mut Vec<u8>, usize);

/// Only two servers have some writes, and both lose them to `harms`. Unless that is noticed, the
/// three agree that the writes never were.
fn assert_loss_stops_the_shards(harms: [Harm; 2]) {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let [first, second, behind] = &cluster.nodes.servers[..] else { unreachable!() };
    kill(behind.pid);
    let mut client = cluster.connect(0);
    wait_until("it is saved", || client.first_line("set precious 0 0 1\r\nx\r\n") == "STORED\r\n");
    let (get_all, values) = client.fill(30);
    [first, second].into_iter().for_each(|server| kill(server.pid));
    let backup = folder.path().join("backup");
    assert!(
        Command::new("cp").arg("-r").args([&first.data_dir, &backup]).status().unwrap().success()
    );
    for (server, harm) in [first, second].into_iter().zip(harms) {
        let path = files(server, "log").pop().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let at = bytes.windows(8).position(|word| word == b"precious").unwrap();
        harm(&mut bytes, at);
        fs::write(path, bytes).unwrap();
    }

    let mut servers = [first, second, behind].map(|server| cluster.reboot(server));
    wait_until("all its shards say why they have stopped", || {
        assert!(!is_ready(&cluster, 2), "it serves what is left");
        cluster.http(2, "/ready").matches("s0 and s1 were empty or damaged").count() == SHARDS
    });
    let mut stranger = cluster.connect(1);
    assert!(stranger.until_no_op("get precious\r\n")[0].starts_with("SERVER_ERROR "));

    servers[0].kill();
    fs::remove_dir_all(&first.data_dir).unwrap();
    fs::rename(backup, &first.data_dir).unwrap();
    servers[0] = cluster.reboot(first);
    wait_until("they are repaired", || (0..3).all(|server| is_ready(&cluster, server)));
    stranger.expect("get precious\r\n", "VALUE precious 0 1\r\nx\r\nEND\r\n");
    stranger.expect(&get_all, &values);
}

#[test]
fn logs_that_are_cut_short_or_zeroed_are_not_taken_for_whole() {
    assert_loss_stops_the_shards([|log, at| log.truncate(at), |log, at| log[at..][..512].fill(0)]);
}

#[test]
fn logs_with_a_bad_header_are_not_taken_for_whole() {
    // That of the file, and that of a batch.
    assert_loss_stops_the_shards([|log, _| log[3] ^= 1, |log, at| log[at - 200..at].fill(1)]);
}

/// The last write of all is lost without a trace in the log, and the server dies at once.
#[test]
fn the_loss_of_a_write_that_was_only_just_acknowledged_is_noticed() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "1"]);
    let (server, mut client) = (&cluster.nodes.servers[0], cluster.connect(0));
    client.expect("set precious 0 0 1\r\nx\r\n", "STORED\r\n");
    kill(server.pid);
    let path = files(server, "log").pop().unwrap();
    let bytes = fs::read(&path).unwrap();
    let at = bytes.windows(8).position(|word| word == b"precious").unwrap();
    fs::write(path, &bytes[..at]).unwrap();
    let _process = cluster.reboot(server);
    wait_until("it says why it has stopped", || {
        assert!(!is_ready(&cluster, 0), "it serves what is left");
        cluster.http(0, "/ready").contains("empty or damaged")
    });
}

/// Whether a file in this folder, or in one inside it, holds these bytes.
fn holds(path: &Path, word: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| holds(&entry.unwrap().path(), word)),
        Err(_) => fs::read(path).is_ok_and(|bytes| bytes.windows(word.len()).any(|it| it == word)),
    }
}

#[test]
fn rot_in_the_open_log_file_destroys_no_sound_write_after_it() {
    let harms: [Harm; 4] = [
        |log, at| log[at] ^= 1,
        |log, at| log[at - 200..at].fill(1),
        |log, _| log[3] ^= 1,
        |log, _| log[..100].fill(0),
    ];
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1"]);
    let (server, mut client) = (&cluster.nodes.servers[0], cluster.connect(0));
    client.expect("set rotten 0 0 1\r\nx\r\n", "STORED\r\n");
    client.expect("set precious 0 0 1\r\nx\r\n", "STORED\r\n");
    kill(server.pid);
    let (path, damaged) = (files(server, "log").pop().unwrap(), server.data_dir.join("damaged"));
    let sound = fs::read(&path).unwrap();
    let start = || {
        let _process = cluster.reboot(server);
        wait_until("it has loaded", || {
            cluster.http(0, "/ready").contains("default/0") || is_ready(&cluster, 0)
        });
    };
    start();
    assert!(!damaged.exists(), "a kill is no damage");
    for (number, harm) in harms.into_iter().enumerate() {
        let mut bytes = sound.clone();
        harm(&mut bytes, sound.windows(6).position(|word| word == b"rotten").unwrap());
        fs::write(&path, bytes).unwrap();
        start();
        assert!(holds(&damaged, b"precious"), "harm {number} left no copy");
        let copy = files(server, "damaged").pop().unwrap().display().to_string();
        let export = oncue(&["shard", "export", &copy]);
        let keys = String::from_utf8(export.stdout).unwrap();
        assert!(keys.contains("set precious 0 0 1\r\nx\r\n"), "harm {number} left {keys}");
        assert!(!export.status.success(), "it did not say that something is missing");
        assert!(!oncue(&["shard", "discard", &copy]).status.success());
        assert!(holds(&damaged, b"precious"));
        assert!(oncue(&["shard", "discard", &copy, "--force"]).status.success());
        fs::remove_dir(&damaged).unwrap();
    }
}

#[test]
fn the_metrics_tell_of_the_disks_room_and_of_each_flush() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1"]);
    let figure = |name: &str| -> f64 {
        let (page, start) = (cluster.http(0, "/metrics"), format!("oncue_disk_{name} "));
        page.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok()).unwrap()
    };
    let flushes = figure("flush_seconds_count");
    (0..5).for_each(|_| cluster.connect(0).expect("set k 0 0 1\r\nx\r\n", "STORED\r\n"));
    wait_until("they are counted", || figure("flush_seconds_count") >= flushes + 5.0);
    assert!((figure("reserve_bytes")..figure("size_bytes")).contains(&figure("free_bytes")));
    assert_eq!(figure("has_room"), 1.0);
}

#[test]
fn snapshots_that_have_changed_places_are_set_aside_and_replaced() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let (server, mut client) = (&cluster.nodes.servers[0], cluster.connect(0));
    let (get_all, values) = client.fill(30);
    let (value, mut keys) = ("x".repeat(1_000_000), (0..9).cycle());
    wait_until("it has two snapshots", || {
        client.first_line(&format!("set large{} 0 0 1000000\r\n{value}\r\n", keys.next().unwrap()));
        files(server, "snapshots").len() >= 2
    });
    kill(server.pid);
    let paths = files(server, "snapshots");
    swap(&paths[0], &paths[1]);
    let _restarted = respawn(&server.command);
    wait_until("it is repaired", || is_ready(&cluster, 0));
    assert_eq!(files(server, "damaged").len(), 2);
    let keys = |server| {
        let metrics = cluster.http(server, "/metrics");
        Vec::from_iter(
            metrics.lines().filter(|line| line.contains("replica_keys{")).map(String::from),
        )
    };
    wait_until("each shard has its own keys again", || {
        keys(0).len() == SHARDS && keys(0) == keys(1)
    });
    client.expect(&get_all, &values);
}

#[test]
fn a_scrub_mends_a_snapshot_and_a_needed_entry_and_a_start_removes_drafts() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let (server, mut client) = (&cluster.nodes.servers[0], cluster.connect(0));
    let large = format!("set large 0 0 1000000\r\n{}\r\n", "x".repeat(1_000_000));
    wait_until("it has a snapshot", || {
        client.first_line(&large);
        !files(server, "snapshots").is_empty()
    });
    kill(server.pid);
    let draft = server.data_dir.join("snapshots/0123456789abcdef.new");
    fs::write(&draft, "half").unwrap();
    let mut scrubbing =
        respawn(&[&server.command[..], &["--scrub-interval-seconds=1".into()]].concat());
    wait_until("it is ready", || is_ready(&cluster, 0));
    assert!(!draft.exists());

    let count = |name: &str| -> f64 {
        let (page, start) = (cluster.http(0, "/metrics"), format!("oncue_scrub_{name}_total "));
        page.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok()).unwrap()
    };
    let strike = |part, word: &[u8]| {
        let path = files(server, part).pop().unwrap();
        let at = fs::read(&path).unwrap().windows(word.len()).position(|it| it == word);
        let file = fs::File::options().write(true).open(path).unwrap();
        at.is_some_and(|at| file.write_all_at(b"?", at as u64).is_ok())
    };
    assert!(strike("snapshots", b"xxxx"));
    wait_until("the snapshot is mended", || count("damage_mended") == 1.0);
    client.expect("set precious 0 0 1\r\nx\r\n", "STORED\r\n");
    wait_until("the entry is struck", || strike("log", b"precious"));
    wait_until("the log is mended", || count("damage_mended") == 2.0);
    let ((get_all, values), passes) = (client.fill(30), count("passes"));
    // A write is known on disk to be committed only once the next is saved.
    client.fill(1);
    wait_until("it is scrubbed again", || count("passes") > passes + 1.0);
    assert!(count("damage_found") == 2.0 && count("read_bytes") > 1e6 && is_ready(&cluster, 0));

    // Alone, it can have nothing but what its own disk holds.
    cluster.nodes.servers[1..].iter().for_each(|server| kill(server.pid));
    scrubbing.restart().unwrap();
    wait_until("it has loaded", || cluster.http(0, "/ready").contains("32 keys"));
    assert!(!cluster.http(0, "/ready").contains("damaged"));
    assert_eq!(fs::read_dir(server.data_dir.join("damaged")).unwrap().count(), 2);
    let _others = [1, 2].map(|other| cluster.reboot(&cluster.nodes.servers[other]));
    wait_until("all are ready", || (0..3).all(|server| is_ready(&cluster, server)));
    client.expect(&get_all, &values);
}

fn swap(one: &Path, other: &Path) {
    let aside = one.with_extension("aside");
    for (from, to) in [(one, &*aside), (other, one), (&aside, other)] {
        fs::rename(from, to).unwrap();
    }
}

#[test]
fn a_folder_of_another_format_is_an_error_and_is_left_alone() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let server = &cluster.nodes.servers[0];
    kill(server.pid);
    let stamp = "oncue format 0000000008 flushes 00000000000000000000 crc32 4f4bd484\n";
    fs::write(server.data_dir.join("stamp"), stamp).unwrap();
    let (log, contents) = (files(server, "log").pop().unwrap(), [7; 1000]);
    fs::write(&log, contents).unwrap();

    let output = Command::new(&server.command[0]).args(&server.command[1..]).output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && error.contains("is in disk format 8, and this"), "{error}");
    assert_eq!(fs::read(log).unwrap(), contents);
    assert!(!server.data_dir.join("damaged").exists());
}

#[test]
fn a_map_of_the_release_before_is_an_error_and_is_left_alone() {
    let folder = Scratch::new().unwrap();
    let mut cluster = Cluster::start(folder.path(), &[]);
    cluster.stop(Signal::SIGINT);
    let map = fs::read_to_string(&cluster.map).unwrap();
    let epochs = map.lines().find(|line| line.starts_with("epochs = ")).unwrap();
    let map = map.replace(epochs, "epochs = [[1, 7], [1, 8], [1, 9]]");
    fs::write(&cluster.map, &map).unwrap();

    let output = crate::support::oncue(&["shard", "status", "--map", &cluster.map]);
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && error.contains("is of an earlier release"), "{error}");
    assert_eq!(fs::read_to_string(&cluster.map).unwrap(), map);
}
