//! Replicas that move between running servers.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use oncue_cache::{
    Cache, Export, MoveEntry, ServerState, Session, ShardMap, Write, read_set_aside,
};
use oncue_testing::wait_until;

use crate::harness::{Cluster, get, write};

/// Asks for a move in the first cache's only shard, and waits until the newcomer is ready.
fn start_move(cluster: &mut Cluster, rank: usize, to: usize) {
    cluster.map.caches[0].moves.insert(0, MoveEntry { rank, to, is_called_off: false });
    cluster.publish();
    wait_until("the newcomer is ready", || cluster.server(to).status().iter().any(|it| it.ready));
}

fn make_move(cluster: &mut Cluster, rank: usize, to: usize) {
    start_move(cluster, rank, to);
    let roster = cluster.server(to).status()[0].roster;
    cluster.map.record(0, 0, roster);
    cluster.publish();
}

fn holds_it(cluster: &Cluster, server: usize) -> bool {
    cluster.server(server).status().iter().any(|replica| replica.cache == "test")
}

fn folders_set_aside(cluster: &Cluster, server: usize) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.folder(server).join("set-aside")).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn read_and_write(session: &Session) {
    for _ in 0..20 {
        assert_eq!(get(session, "key").unwrap(), b"value");
    }
    write(session, Write::set("key", "value"));
}

fn cluster() -> (Cluster, Session) {
    let cluster = Cluster::new(6, 1);
    let session = cluster.session();
    write(&session, Write::set("key", "value"));
    (cluster, session)
}

#[test]
fn a_client_with_the_first_map_follows_a_shard_off_all_its_servers() {
    let (mut cluster, session) = cluster();
    let never_called = cluster.session();
    (0..3).for_each(|rank| make_move(&mut cluster, rank, 3 + rank));
    assert!((0..6).all(|server| holds_it(&cluster, server) == (server >= 3)));
    assert!(
        (0..6).all(|server| folders_set_aside(&cluster, server).len() == usize::from(server < 3))
    );
    read_and_write(&never_called);
    write(&session, Write::set("key", "value"));
}

#[test]
fn a_client_finds_a_new_leader_that_no_map_shows_yet() {
    let (mut cluster, session) = cluster();
    cluster.stop(0);
    start_move(&mut cluster, 0, 3);
    wait_until("the newcomer leads", || cluster.server(3).status()[0].leads);
    read_and_write(&session);
}

#[test]
fn a_client_follows_the_map_when_all_its_servers_are_gone() {
    let (mut cluster, writer) = cluster();
    let cache = Cache::new(&cluster.map, "test").unwrap();
    let session = cluster.session_of(cache.clone());
    // Without this it is not owed another client's write.
    session.observe(&writer.position()).unwrap();
    read_and_write(&session);
    (0..3).for_each(|rank| make_move(&mut cluster, rank, 3 + rank));
    (0..3).for_each(|server| cluster.stop(server));
    cache.follow(&cluster.map).unwrap();
    read_and_write(&session);
}

/// No steward looks for stragglers here, so they have to ask.
#[test]
fn former_servers_with_the_first_map_learn_from_the_others_that_their_shard_has_left() {
    let (mut cluster, session) = cluster();
    let first_map = cluster.map.clone();
    (0..3).for_each(|rank| make_move(&mut cluster, rank, 3 + rank));
    (0..3).for_each(|server| cluster.empty(server));
    cluster.map = first_map;
    cluster.start_stopped();
    wait_until("they know that it has moved", || {
        let all = (0..3).flat_map(|server| cluster.server(server).status());
        let replicas: Vec<_> = all.filter(|it| it.cache == "test").collect();
        assert!(replicas.iter().all(|it| !it.ready && !it.leads), "a ghost has formed");
        replicas.iter().all(|it| !it.is_member)
    });
    read_and_write(&session);
}

/// The shard may have moved to any of those. A proof says nothing about that.
#[test]
fn servers_that_have_all_just_started_wait_for_witnesses_that_are_silent() {
    start_beside_silent_witnesses(false);
}

#[test]
fn a_witness_with_an_empty_disk_speaks_for_none_that_is_silent() {
    start_beside_silent_witnesses(true);
}

fn start_beside_silent_witnesses(is_emptied: bool) {
    for has_proofs in [false, true] {
        let (mut cluster, _) = cluster();
        (0..3).for_each(|server| match has_proofs {
            true => cluster.stop_process(server),
            false => cluster.stop(server),
        });
        (4..6).for_each(|server| cluster.stop(server));
        (0..3).for_each(|server| cluster.try_start(server).unwrap());
        let expect_to_wait = |cluster: &Cluster, seconds, words| {
            std::thread::sleep(Duration::from_secs(seconds));
            (0..3).for_each(|server| cluster.await_problem(server, words));
        };
        // Longer than the five seconds after which a draining server is given up.
        expect_to_wait(&cluster, 7, "drain s");
        if is_emptied {
            cluster.empty(4);
        }
        cluster.try_start(4).unwrap();
        expect_to_wait(&cluster, 2, "an answer from s5;");
        cluster.map.servers[5].state = ServerState::Draining;
        cluster.publish();
        read_and_write(&cluster.session());
    }
}

/// With old disks, an old map and no witness, they cannot tell the moves from a power cut.
#[test]
fn former_servers_set_aside_what_they_saved_as_a_second_shard() {
    assert!(copies_of_a_second_shards_write(|maps| &maps[2..]) >= 2);
}

#[test]
fn a_second_shard_that_is_given_the_map_of_each_move_in_turn_keeps_its_write() {
    assert!(copies_of_a_second_shards_write(|maps| maps) >= 2);
}

#[test]
fn a_second_shards_copy_outlives_every_scrub() {
    let mut cluster = second_shard_set_aside(|maps| maps);
    // The true log grows longer than the second shard's.
    cluster.stop_all();
    cluster.configure = |config| config.scrub_interval = Duration::from_millis(10);
    cluster.start_stopped();
    // The other cache's shard never moved, so all its disks went back. The deputy knows that.
    cluster.await_problem(0, "the stewards recorded");
    wait_until("the true shard is ready", || (3..6).all(|it| cluster.server(it).is_ready()));
    (0..20).for_each(|_| read_and_write(&cluster.session()));
    let passes = || cluster.server(0).scrub_stats().passes;
    let before = passes();
    wait_until("it has looked more than once", || passes() > before + 2);
    assert_eq!(folders_set_aside(&cluster, 0).len(), 1);
}

fn copies_of_a_second_shards_write(some: fn(&[ShardMap]) -> &[ShardMap]) -> usize {
    let cluster = second_shard_set_aside(some);
    let folders = (0..3).flat_map(|server| folders_set_aside(&cluster, server));
    let values = folders.flat_map(|folder| Vec::from_iter(read_set_aside(&folder).unwrap()));
    values.filter(|(key, _)| key == b"second").count()
}

/// Runs a shard's former servers on old disks, and then gives them `some` of the maps of its moves.
fn second_shard_set_aside(some: fn(&[ShardMap]) -> &[ShardMap]) -> Cluster {
    let (mut cluster, _) = cluster();
    let mut first_map = cluster.map.clone();
    first_map.servers[3..].iter_mut().for_each(|server| server.state = ServerState::Draining);
    let backups = [0, 1, 2].map(|server| cluster.folder(server).with_extension("old"));
    cluster.stop_all();
    for (server, backup) in backups.iter().enumerate() {
        let copy = Command::new("cp").arg("-r").arg(cluster.folder(server)).arg(backup).status();
        assert!(copy.unwrap().success());
    }
    cluster.start_all();
    let maps = [0, 1, 2].map(|rank| {
        make_move(&mut cluster, rank, 3 + rank);
        cluster.map.clone()
    });
    cluster.stop_all();
    cluster.map = first_map;
    for (server, backup) in backups.iter().enumerate() {
        cluster.empty(server);
        fs::rename(backup, cluster.folder(server)).unwrap();
        cluster.try_start(server).unwrap();
    }
    write(&cluster.session(), Write::set("second", "value"));

    for map in some(&maps) {
        cluster.map = map.clone();
        cluster.publish();
    }
    assert!((0..3).all(|server| !holds_it(&cluster, server)));
    cluster
}

/// Its peers are members still, but their disks are lost before it learns that it has left.
#[test]
fn a_leaver_keeps_what_may_be_the_last_copy() {
    let (mut cluster, _) = cluster();
    // A replica that is ready after a restart has flushed all that came before.
    cluster.stop(0);
    cluster.start_all();
    cluster.stop(0);
    make_move(&mut cluster, 0, 3);
    (1..4).for_each(|server| cluster.empty(server));
    cluster.start_stopped();
    assert!(!holds_it(&cluster, 0));
    let folders = folders_set_aside(&cluster, 0);
    let mut values = folders.iter().flat_map(|folder| read_set_aside(folder).unwrap());
    assert!(values.any(|(key, value)| key == b"key" && value.bytes == b"value"), "it is erased");
}

fn with_a_rotten_snapshot() -> Cluster {
    let cluster = Cluster::new(4, 1);
    let (session, snapshots) = (cluster.session(), cluster.folder(0).join("snapshots"));
    (0..20).for_each(|key| _ = write(&session, Write::set(format!("k{key}"), vec![key; 900_000])));
    let shard_id = cluster.map.shard_id(&cluster.map.caches[0], 0);
    let snapshot = snapshots.join(format!("{shard_id:016x}"));
    wait_until("it has a snapshot", || snapshot.exists());
    fs::write(snapshot, "rot").unwrap();
    cluster
}

#[test]
fn a_server_that_is_to_stop_waits_until_its_copy_is_mended() {
    let mut cluster = with_a_rotten_snapshot();
    start_move(&mut cluster, 0, 3);
    cluster.map.record(0, 0, cluster.server(3).status()[0].roster);
    cluster.map.version += 1;
    let (server, map) = (cluster.server(0), &cluster.map);
    std::thread::scope(|scope| {
        scope.spawn(|| server.follow(map).unwrap());
        wait_until("it has begun a copy", || !folders_set_aside(&cluster, 0).is_empty());
        assert!(server.finish_copies(Duration::from_secs(60)));
        let export = Export::read(&folders_set_aside(&cluster, 0)[0], None).unwrap();
        assert_eq!(export.into_values().count(), 20);
    });
}

#[test]
fn a_running_leaver_keeps_the_keys_that_its_snapshot_has_lost() {
    let mut cluster = with_a_rotten_snapshot();
    make_move(&mut cluster, 0, 3);
    let export = Export::read(&folders_set_aside(&cluster, 0)[0], None).unwrap();
    assert_eq!(export.into_values().count(), 20);
}

#[test]
fn what_is_set_aside_is_deleted_only_once_every_replica_shows_that_it_has_it_all() {
    let mut cluster = Cluster::new(4, 1);
    write(&cluster.session(), Write::set("key", "value"));
    make_move(&mut cluster, 0, 3);
    cluster.stop_process(0);
    cluster.stop_process(3);
    cluster.configure = |config| config.scrub_interval = Duration::from_millis(10);
    cluster.try_start(0).unwrap();
    wait_until("it has looked more than once", || cluster.server(0).scrub_stats().passes > 2);
    assert_eq!(folders_set_aside(&cluster, 0).len(), 1);
    cluster.start_all();
    wait_until("it is deleted", || folders_set_aside(&cluster, 0).is_empty());
}

#[test]
fn a_power_cut_does_not_wait_for_a_server_of_other_shards_once_that_is_drained() {
    let (mut cluster, session) = cluster();
    cluster.stop_all();
    (0..5).for_each(|server| cluster.try_start(server).unwrap());
    cluster.await_problem(0, "drain s5");
    cluster.map.servers[5].state = ServerState::Draining;
    cluster.publish();
    wait_until("the shard is back", || cluster.server(0).status().iter().all(|it| it.ready));
    read_and_write(&session);
}

#[test]
fn a_server_that_missed_its_removal_and_return_starts_afresh() {
    let (mut cluster, session) = cluster();
    cluster.stop(1);
    make_move(&mut cluster, 1, 3);
    cluster.map.caches[0].moves.insert(0, MoveEntry { rank: 2, to: 1, is_called_off: false });
    cluster.publish();
    cluster.start_all();
    let newcomer = || cluster.server(1).status().into_iter().find(|it| it.cache == "test").unwrap();
    wait_until("it is back, at another rank", || newcomer().ready);
    assert_eq!(folders_set_aside(&cluster, 1).len(), 1);
    cluster.stop_all();
    cluster.start_all();
    read_and_write(&session);
}

#[test]
fn a_copy_that_is_set_aside_is_not_exported_as_another_caches_wherever_it_lies() {
    let (mut cluster, _) = cluster();
    // A replica that is ready after a restart has flushed all that came before.
    cluster.stop(0);
    cluster.start_all();
    make_move(&mut cluster, 0, 3);
    let moved = cluster.folder(9);
    fs::rename(&folders_set_aside(&cluster, 0)[0], &moved).unwrap();
    for wrong in ["other", "nonsense"] {
        let error = Export::read(&moved, Some(wrong)).err().expect("it is of that cache");
        assert!(error.to_string().contains("has the caches test;"), "{error}");
    }
    for cache in [Some("test"), None] {
        let export = Export::read(&moved, cache).unwrap();
        assert!(export.gaps.is_empty() && export.into_values().any(|(key, _)| key == b"key"));
    }
}
