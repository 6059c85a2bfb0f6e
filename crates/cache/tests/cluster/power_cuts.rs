//! Power cuts after which some servers do not come back.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use oncue_cache::{MoveEntry, ReplicaStatus, ShardMap};
use oncue_testing::wait_until;

use crate::harness::Cluster;

/// In a cluster of 20, this shard begins on servers that are not stewards.
const SHARD: usize = 10;
const FORMER: [usize; 3] = [10, 11, 12];
const NEWCOMERS: [usize; 2] = [15, 16];
/// Longer than the five seconds after which a silent server may be passed over.
const LONG_ENOUGH: Duration = Duration::from_secs(8);

fn await_complete_copies(cluster: &Cluster) {
    let is_complete = |server| cluster.folder(server).join("complete").exists();
    wait_until("every copy is complete", || (0..cluster.map.servers.len()).all(is_complete));
}

fn start_all_but(cluster: &mut Cluster, absent: &[usize]) {
    for server in (0..cluster.map.servers.len()).filter(|server| !absent.contains(server)) {
        cluster.try_start(server).unwrap();
    }
}

fn replica(cluster: &Cluster, server: usize, shard: usize) -> Option<ReplicaStatus> {
    cluster.server(server).status().into_iter().find(|it| it.cache == "test" && it.shard == shard)
}

fn is_ready(cluster: &Cluster, server: usize, shard: usize) -> bool {
    replica(cluster, server, shard).is_some_and(|it| it.ready)
}

fn await_whole_shards(cluster: &Cluster, absent: &[usize]) {
    for (shard, servers) in cluster.map.caches[0].shards.iter().enumerate() {
        if servers.iter().all(|server| !absent.contains(server)) {
            wait_until("it serves", || servers.iter().all(|&it| is_ready(cluster, it, shard)));
        }
    }
}

fn assert_stays_stopped(cluster: &Cluster, servers: [usize; 3], shard: usize) {
    let started = Instant::now();
    while started.elapsed() < LONG_ENOUGH {
        assert!(servers.iter().all(|&it| !is_ready(cluster, it, shard)), "it has started");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// The larger has too many servers for each to call all at once, and lacks a steward.
#[test]
fn shards_that_have_their_replicas_serve_although_a_few_servers_do_not_boot() {
    for (servers, absent) in [(5, &[4][..]), (24, &[0, 13])] {
        let mut cluster = Cluster::new(servers, servers);
        await_complete_copies(&cluster);
        cluster.stop_all();
        start_all_but(&mut cluster, absent);
        await_whole_shards(&cluster, absent);
    }
}

#[test]
fn folders_of_the_last_release_wait_for_every_server_once() {
    let mut cluster = Cluster::new(6, 6);
    await_complete_copies(&cluster);
    cluster.stop_all();
    (0..6).for_each(|server| fs::remove_file(cluster.folder(server).join("complete")).unwrap());
    start_all_but(&mut cluster, &[5]);
    assert_stays_stopped(&cluster, [0, 1, 2], 0);
    cluster.await_problem(1, "an answer from s5;");
    cluster.start_all();
    await_complete_copies(&cluster);
}

/// Moves the shard to two newcomers, and stops the cluster. Its former servers get their disks from
/// before, and the stewards lose their records. Returns the map from before.
fn restore_former_servers() -> (Cluster, ShardMap) {
    let mut cluster = Cluster::new(20, 20);
    await_complete_copies(&cluster);
    let first_map = cluster.map.clone();
    let backups = FORMER.map(|server| cluster.folder(server).with_extension("old"));
    for (server, backup) in FORMER.into_iter().zip(&backups) {
        cluster.stop(server);
        let copy = Command::new("cp").arg("-r").arg(cluster.folder(server)).arg(backup).status();
        assert!(copy.unwrap().success());
    }
    cluster.start_all();
    for (rank, to) in NEWCOMERS.into_iter().enumerate() {
        cluster.map.caches[0].moves.insert(SHARD, MoveEntry { rank, to, is_called_off: false });
        cluster.publish();
        wait_until("the newcomer is ready", || is_ready(&cluster, to, SHARD));
        cluster.map.record(0, SHARD, replica(&cluster, to, SHARD).unwrap().roster);
        cluster.publish();
    }
    for server in 0..20 {
        let kept = || ShardMap::load(&cluster.folder(server).join("last.toml")).unwrap();
        wait_until("it has saved the map", || kept() == cluster.map);
    }
    cluster.stop_all();
    (0..20).for_each(|server| _ = fs::remove_file(cluster.folder(server).join("records")));
    for (server, backup) in FORMER.into_iter().zip(&backups) {
        cluster.empty(server);
        fs::rename(backup, cluster.folder(server)).unwrap();
    }
    (cluster, first_map)
}

#[test]
fn former_servers_are_stopped_by_the_others_maps_while_the_newcomers_are_absent() {
    let (mut cluster, first_map) = restore_former_servers();
    start_all_but(&mut cluster, &[&FORMER[..], &NEWCOMERS].concat());
    cluster.map = first_map;
    FORMER.into_iter().for_each(|server| cluster.try_start(server).unwrap());
    assert_stays_stopped(&cluster, FORMER, SHARD);
    let is_out = |&server: &usize| replica(&cluster, server, SHARD).unwrap().roster.version == 2;
    wait_until("they know that it has moved", || FORMER.iter().all(is_out));
}

/// The map was restored, and has then passed the servers' version by other changes.
#[test]
fn servers_whose_map_was_set_back_do_not_speak_for_the_absent() {
    let (mut cluster, first_map) = restore_former_servers();
    cluster.map = ShardMap { version: cluster.map.version + 1, ..first_map };
    start_all_but(&mut cluster, &NEWCOMERS);
    assert_stays_stopped(&cluster, FORMER, SHARD);
    cluster.await_problem(FORMER[0], "they wait for an answer from");
}
