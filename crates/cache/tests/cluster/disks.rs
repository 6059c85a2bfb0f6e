//! Restarts with each kind of disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use futures_lite::future::block_on;
use oncue::Outcome;
use oncue_cache::{NewEpoch, Session, Write, admin};
use oncue_testing::{Need, require, wait_until};

use crate::harness::{Cluster, get, insist, write};

const KEYS: u8 = 30;

/// With large values, one round is enough to make every replica take a snapshot.
fn write_round(session: &Session, round: u8, value_bytes: usize) {
    for key in 0..KEYS {
        write(session, Write::set(format!("k{key}"), vec![round ^ key; value_bytes]));
    }
}

fn check_round(cluster: &Cluster, session: &Session, round: u8) {
    for reader in (0..3).map(|server| cluster.session_at(server, session)) {
        for key in 0..KEYS {
            let value = get(&reader, &format!("k{key}")).expect("no key is lost");
            assert!(value.iter().all(|&byte| byte == round ^ key));
        }
    }
}

fn files(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn has_snapshot(cluster: &Cluster, server: usize) -> bool {
    files(&cluster.folder(server).join("snapshots")).iter().any(|path| path.extension().is_none())
}

fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

#[test]
fn an_old_or_empty_disk_catches_up_by_log_or_by_snapshot() {
    let mut cluster = Cluster::new(3, 1);
    let session = cluster.session();
    write_round(&session, 1, 10);
    cluster.stop(0);
    let (folder, backup) = (cluster.folder(0), cluster.folder(9));
    run(Command::new("cp").arg("-r").args([&folder, &backup]));
    write_round(&session, 2, 10);
    cluster.start_all();
    check_round(&cluster, &session, 2);

    write_round(&session, 3, 800_000);
    cluster.empty(0);
    fs::rename(backup, folder).unwrap();
    cluster.start_all();
    check_round(&cluster, &session, 3);

    wait_until("all have snapshots", || (0..3).all(|server| has_snapshot(&cluster, server)));
    write_round(&session, 4, 10);
    cluster.stop_all();
    cluster.empty(1);
    cluster.start_all();
    check_round(&cluster, &session, 4);
}

#[test]
fn corruption_anywhere_is_repaired_from_the_others() {
    let mut cluster = Cluster::new(3, 1);
    let session = cluster.session();
    write_round(&session, 0, 800_000);
    let harms: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes.iter_mut().skip(5_000).step_by(100_003).for_each(|byte| *byte ^= 1),
        |bytes| bytes.iter_mut().take(64).for_each(|byte| *byte ^= 0x55),
        |bytes| bytes.truncate(bytes.len() / 2),
        |bytes| bytes.clear(),
    ];
    let cases = ["log", "snapshots"].into_iter().flat_map(|part| harms.map(|harm| (part, harm)));
    for (round, (part, harm)) in (1..).zip(cases) {
        let server = usize::from(round) % 3;
        wait_until("it has a snapshot", || has_snapshot(&cluster, server));
        write_round(&session, round, 1_000);
        cluster.stop_all();
        for path in files(&cluster.folder(server).join(part)) {
            let mut bytes = fs::read(&path).unwrap();
            harm(&mut bytes);
            fs::write(path, bytes).unwrap();
        }
        cluster.start_all();
        check_round(&cluster, &session, round);
    }
}

#[test]
fn two_empty_disks_wait_for_an_operator() {
    let mut cluster = Cluster::new(3, 1);
    let (session, client) = (cluster.session(), cluster.client());
    let address = cluster.map.servers[2].address;
    write_round(&session, 1, 10);
    check_round(&cluster, &session, 1);
    (0..2).for_each(|server| cluster.empty(server));
    cluster.await_problem(2, "without s0 and s1");
    cluster.start_stopped();
    cluster.await_problem(2, "the disks of s0 and s1");
    assert_eq!(
        block_on(cluster.session_at(0, &cluster.session()).get(b"k0")),
        Outcome::Busy(oncue::Refusal::Declined)
    );
    cluster.map.caches.iter_mut().for_each(|it| it.epochs[0] = it.epoch(0).next(7).unwrap());
    cluster.publish();
    for replica in cluster.server(2).status() {
        let cache = cluster.map.cache(&replica.cache).unwrap();
        let (shard_id, epoch) = (cluster.map.shard_id(cache, 0), cache.epoch(0));
        let begin = |server: usize, epoch| {
            let order = NewEpoch { epoch, roster: None, seen: replica.last_entry() };
            let address = cluster.map.servers[server].address;
            block_on(admin::begin_epoch(&client, address, shard_id, order)).into_result().ok()
        };
        assert!(begin(2, replica.epoch).is_none(), "an epoch was begun twice");
        assert!(begin(0, epoch).is_none(), "an empty replica passed for the one that was chosen");
        wait_until("it is trusted", || begin(2, epoch) == Some(true));
    }
    cluster.await_ready();
    check_round(&cluster, &session, 1);
    assert!(
        insist(|| admin::status(&client, address))
            .iter()
            .any(|status| status.keys == u64::from(KEYS))
    );
}

#[test]
fn servers_that_can_prove_their_disks_need_only_a_majority() {
    let mut cluster = Cluster::new(3, 1);
    let session = cluster.session();
    write_round(&session, 1, 10);
    cluster.stop_process(0);
    for server in 1..3 {
        cluster.stop_process(server);
        cluster.try_start(server).unwrap();
        cluster.await_ready();
    }
    write_round(&session, 2, 10);
    cluster.start_all();
    check_round(&cluster, &session, 2);
}

#[test]
fn two_servers_that_start_together_say_that_they_wait_for_the_third() {
    let mut cluster = Cluster::new(3, 1);
    let session = cluster.session();
    write_round(&session, 1, 10);
    (0..3).for_each(|server| cluster.stop_process(server));
    (1..3).for_each(|server| cluster.try_start(server).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(2));
    for server in 1..3 {
        cluster.await_problem(server, "without s0, since the others have just started");
    }
    cluster.start_all();
    check_round(&cluster, &session, 1);
}

#[test]
fn a_folder_refuses_another_server_or_another_placement() {
    let mut cluster = Cluster::new(3, 1);
    cluster.stop_all();
    cluster.map.caches[0].shards[0].reverse();
    assert!(cluster.try_start(0).unwrap_err().to_string().contains("places differently"));
    cluster.empty(1);
    fs::rename(cluster.folder(0), cluster.folder(1)).unwrap();
    assert!(cluster.try_start(1).unwrap_err().to_string().contains("belongs to the server s0"));
}

#[test]
fn a_map_that_simply_puts_a_shard_elsewhere_is_refused_by_its_servers_and_can_be_undone() {
    // In the second, the shard has had a move called off.
    for version in [0, 1] {
        let mut cluster = Cluster::new(4, 1);
        let roster = oncue_cache::RosterEntry { version, ..Default::default() };
        cluster.map.caches[0].rosters.insert(0, roster);
        cluster.publish();
        let mut wrong = cluster.map.clone();
        (wrong.version, wrong.caches[0].shards[0][2]) = (wrong.version + 1, 3);
        let taken = [0, 1, 2, 3].map(|server| cluster.server(server).follow(&wrong).is_ok());
        assert_eq!(taken, [false, false, false, true], "at version {version}");
        cluster.map.version = wrong.version;
        cluster.publish();
        cluster.stop(3);
        cluster.start_all();
        assert_eq!(cluster.server(3).status(), []);
    }
}

#[test]
fn a_folder_whose_log_is_damaged_still_refuses_another_server() {
    let mut cluster = Cluster::new(3, 1);
    cluster.stop_all();
    cluster.empty(1);
    fs::rename(cluster.folder(0), cluster.folder(1)).unwrap();
    let path = cluster.folder(1).join("log/0000000000000001.raftlog");
    let mut bytes = fs::read(&path).unwrap();
    bytes[..64].iter_mut().for_each(|byte| *byte ^= 0x55);
    fs::write(path, bytes).unwrap();
    assert!(cluster.try_start(1).unwrap_err().to_string().contains("belongs to the server s0"));
}

#[test]
fn the_disk_stays_bounded_under_endless_writes() {
    let mut cluster = Cluster::new(1, 2);
    let session = cluster.session();
    // A shard that is then idle must not pin the log's old files.
    let idle = cluster.session_of(oncue_cache::Cache::new(&cluster.map, "other").unwrap());
    for key in 0..100 {
        write(&idle, Write::set([key], "old"));
    }
    (0..16).for_each(|round| write_round(&session, round, 1_000_000));
    wait_until("480 MB of writes take under 250 MB", || {
        let paths =
            ["log", "snapshots"].into_iter().flat_map(|part| files(&cluster.folder(0).join(part)));
        paths.filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum::<u64>()
            < 250_000_000
    });
    cluster.stop_all();
    cluster.start_all();
    assert_eq!(
        (get(&session, "k0"), get(&idle, "\0")),
        (Some(vec![15; 1_000_000]), Some("old".into()))
    );
}

/// A small file system, unmounted when this is dropped.
pub(crate) struct Mount(pub(crate) PathBuf);

impl Mount {
    pub(crate) fn new(path: PathBuf, mib: u64) -> Self {
        fs::create_dir_all(&path).unwrap();
        run(Command::new("mount")
            .args(["-t", "tmpfs", "-o", &format!("size={mib}m,mode=700"), "none"])
            .arg(&path));
        Self(path)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        run(Command::new("umount").arg("--lazy").arg(&self.0));
    }
}

#[test]
fn full_disks_refuse_writes_and_lose_nothing() {
    if !require(Need::Shaping) {
        return;
    }
    // With no reserve, the log itself runs into the end of the disk.
    let reserves: [fn(&mut oncue_cache::ServerConfig); 2] =
        [|config| config.disk_reserve_bytes = 4 << 20, |config| config.disk_reserve_bytes = 0];
    for reserve in reserves {
        let mut cluster = Cluster::stopped(3, 1, reserve);
        let mounts = [0, 1, 2].map(|server| Mount::new(cluster.folder(server), 48));
        let ballast = mounts.each_ref().map(|mount| mount.0.join("ballast"));
        ballast.iter().for_each(|path| fs::write(path, vec![0; 38 << 20]).unwrap());
        cluster.start_all();
        let session = cluster.session();
        write_round(&session, 1, 10);
        let timeout = std::time::Duration::from_millis(500);
        let cache = oncue_cache::Cache::new(&cluster.map, "test").unwrap();
        let filler = cache.with_timeouts(timeout, timeout).session(cluster.client());
        wait_until("a write is refused for want of space", || {
            block_on(filler.write(Write::set("filler", vec![0; 300_000]))).is_busy()
                && cluster
                    .server(0)
                    .status()
                    .iter()
                    .any(|status| status.to_string().contains("disk is full"))
        });
        assert!(get(&session, "k0").is_some());
        ballast.iter().for_each(|path| fs::remove_file(path).unwrap());
        write_round(&session, 2, 10);
        cluster.stop_all();
        cluster.start_all();
        check_round(&cluster, &session, 2);
    }
}

#[test]
fn imported_keys_reach_an_empty_disk_like_any_others_and_can_be_deleted() {
    let mut cluster = Cluster::stopped(3, 1, |_| {});
    cluster.import().unwrap();
    cluster.start_all();
    assert!(cluster.import().unwrap_err().to_string().contains("is not empty"));
    let session = cluster.session();
    cluster.stop(2);
    cluster.empty(2);
    cluster.start_all();
    assert_eq!(get(&cluster.session_at(2, &session), "k"), Some(b"test0".into()));
    write(&session, Write::delete("k"));
    cluster.stop_all();
    cluster.start_all();
    assert_eq!(get(&cluster.session_at(0, &session), "k"), None);
}

/// A folder in the copy's place keeps it from being written.
#[test]
fn a_map_that_is_not_yet_saved_holds_up_no_later_one_and_no_restart() {
    let mut cluster = Cluster::new(1, 1);
    let (saved, copy) = (cluster.map.clone(), oncue_cache::Server::kept_map(&cluster.folder(0)));
    let has = |map: &_| oncue_cache::ShardMap::load(&copy).is_ok_and(|kept| kept == *map);
    wait_until("it has saved the first", || has(&saved));
    std::fs::remove_file(&copy).unwrap();
    std::fs::create_dir(&copy).unwrap();
    cluster.publish();
    let refusal = cluster.server(0).follow(&saved).unwrap_err().to_string();
    assert!(refusal.contains("has been used with version"), "{refusal}");

    cluster.stop_process(0);
    std::fs::remove_dir(&copy).unwrap();
    cluster.map = saved;
    cluster.start_all();
    cluster.publish();
    wait_until("it saves the next", || has(&cluster.map));
}
