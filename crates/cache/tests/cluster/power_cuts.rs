//! Power cuts after which some servers do not come back.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use oncue_cache::rules::{Records, Tenure};
use oncue_cache::{MoveEntry, ReplicaStatus, ServerState, ShardMap, Write};
use oncue_store::{HandedEpochs, decode};
use oncue_testing::wait_until;

use crate::harness::{Cluster, get, write};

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

/// The larger has too many servers for each to call all at once.
#[test]
fn servers_whose_machines_have_stayed_up_speak_for_a_few_that_are_absent() {
    for (servers, absent) in [(7, &[6][..]), (24, &[9, 13])] {
        let mut cluster = Cluster::new(servers, servers);
        await_complete_copies(&cluster);
        (0..servers).for_each(|server| cluster.stop_process(server));
        start_all_but(&mut cluster, absent);
        await_whole_shards(&cluster, absent);
    }
}

/// Returns once the recorders have had two rounds, and have saved those.
fn await_records(cluster: &Cluster) {
    await_complete_copies(cluster);
    await_records_of(cluster, cluster.map.recorders());
    await_handovers(cluster);
}

/// Returns once each recorder has saved a handover of every shard that it records.
fn await_handovers(cluster: &Cluster) {
    let (map, cache) = (&cluster.map, &cluster.map.caches[0]);
    for recorder in map.recorders() {
        let shards = (0..cache.shards.len()).filter(|&it| !cache.shards[it].contains(&recorder));
        wait_until("it has its handovers", || {
            let bytes = fs::read(cluster.folder(recorder).join("records")).unwrap_or_default();
            let tenure =
                decode::<(Records, HandedEpochs, Option<Tenure>)>(&bytes).ok().and_then(|it| it.2);
            let roster =
                |shard| tenure.as_ref()?.roster_of(map.stamped_panel(), map.shard_id(cache, shard));
            shards.clone().all(|shard| roster(shard).is_some())
        });
    }
}

fn await_records_of(cluster: &Cluster, recorders: Vec<usize>) {
    let session = cluster.session();
    for recorder in recorders {
        let mut seen = BTreeSet::new();
        wait_until("it has saved several records", || {
            (0..8).for_each(|key| _ = write(&session, Write::set(format!("{key}"), "value")));
            seen.extend(fs::read(cluster.folder(recorder).join("records")));
            seen.len() > 2
        });
    }
}

fn cut_power_beside(servers: usize, absent: &[usize]) {
    let mut cluster = Cluster::new(servers, servers);
    await_records(&cluster);
    // The second finds the marks as the first has left them.
    for _ in 0..2 {
        cluster.stop_all();
        start_all_but(&mut cluster, absent);
        await_whole_shards(&cluster, absent);
    }
}

/// One of the two is a recorder.
#[test]
fn shards_that_have_their_replicas_serve_although_a_tenth_of_24_servers_do_not_boot() {
    cut_power_beside(24, &[0, 13]);
}

#[test]
#[ignore = "known bug: one-absent-server-stops-the-fleet"]
fn shards_that_have_their_replicas_serve_although_one_of_five_servers_does_not_boot() {
    cut_power_beside(5, &[4]);
}

/// A server that reboots cannot hear the absent one, so it stays unable to speak for that.
#[test]
#[ignore = "known bug: one-absent-server-stops-the-fleet"]
fn restarted_processes_serve_although_others_have_rebooted_while_a_distant_server_is_absent() {
    let mut cluster = Cluster::new(12, 12);
    await_records(&cluster);
    cluster.stop(9);
    for server in [5, 6] {
        cluster.stop(server);
        cluster.try_start(server).unwrap();
        wait_until("it has caught up", || is_ready(&cluster, server, 4));
    }
    (1..4).for_each(|server| cluster.stop_process(server));
    (1..4).for_each(|server| cluster.try_start(server).unwrap());
    wait_until("it serves", || (1..4).all(|server| is_ready(&cluster, server, 1)));
}

/// The shard's disks are old, and so are those of all its recorders but one.
#[test]
fn one_recorder_that_answers_stops_old_disks_while_another_is_absent() {
    let mut cluster = Cluster::new(24, 24);
    await_records(&cluster);
    let old = [1, 2, 3, 4, 10, 11, 12];
    cluster.stop_all();
    old.into_iter().for_each(|server| cluster.back_up(server));
    cluster.start_all();
    await_records(&cluster);
    cluster.stop_all();
    old.into_iter().for_each(|server| cluster.put_back(server));
    start_all_but(&mut cluster, &[0]);
    assert_stays_stopped(&cluster, FORMER, SHARD);
    let problem = replica(&cluster, FORMER[0], SHARD).unwrap().problem.unwrap();
    assert!(problem.contains("the stewards recorded"), "{problem}");
}

#[test]
fn after_a_power_cut_the_status_names_the_absent_server_and_draining_it_ends_the_wait() {
    let mut cluster = Cluster::new(7, 7);
    cluster.stop_all();
    cluster.empty(5);
    start_all_but(&mut cluster, &[6]);
    cluster.await_problem(0, "oncue cluster drain s6");
    cluster.map.servers[6].state = ServerState::Draining;
    cluster.publish();
    await_whole_shards(&cluster, &[6]);
}

/// Every other disk, and the map, are from before the moves.
#[test]
fn the_only_server_that_knows_of_a_move_is_not_passed_over() {
    let mut cluster = Cluster::new(8, 8);
    await_complete_copies(&cluster);
    let first_map = cluster.map.clone();
    cluster.stop_all();
    (0..7).for_each(|server| cluster.back_up(server));
    cluster.start_all();
    move_shard(&mut cluster, 0, [6, 7]);
    cluster.stop_all();
    (0..7).for_each(|server| cluster.put_back(server));
    cluster.map = first_map;
    assert!(cluster.try_start(7).is_err());
    start_all_but(&mut cluster, &[7]);
    assert_stays_stopped(&cluster, [0, 1, 2], 0);
    cluster.await_problem(0, "an answer from s7;");
}

fn move_shard(cluster: &mut Cluster, shard: usize, newcomers: impl IntoIterator<Item = usize>) {
    for (rank, to) in newcomers.into_iter().enumerate() {
        cluster.map.caches[0].moves.insert(shard, MoveEntry { rank, to, is_called_off: false });
        cluster.publish();
        wait_until("the newcomer is ready", || is_ready(cluster, to, shard));
        cluster.map.record(0, shard, replica(cluster, to, shard).unwrap().roster);
        cluster.publish();
    }
}

/// Backs every disk up, saves writes until `recorder` has one on its disk, and stops that server.
/// The only shard is on s0, s1 and s2, and the servers that are `away` hear of nothing.
fn record_writes(servers: usize, recorder: usize, away: &[usize]) -> Cluster {
    let mut cluster = Cluster::new(servers, 1);
    cluster.stop_all();
    (0..servers).for_each(|server| cluster.back_up(server));
    cluster.start_all();
    away.iter().for_each(|&server| cluster.stop(server));
    let (session, mut seen) = (cluster.session(), BTreeSet::new());
    wait_until("it has saved several records", || {
        write(&session, Write::set("key", "value"));
        seen.extend(fs::read(cluster.folder(recorder).join("records")));
        seen.len() > 3
    });
    cluster.stop(recorder);
    cluster
}

fn cut_power_and_put_back(cluster: &mut Cluster, old: &[usize]) {
    cluster.stop_all();
    old.iter().for_each(|&server| cluster.put_back(server));
    cluster.start_stopped();
}

/// s2 stays off after a power cut, and is written off. s1 has missed the writes.
fn write_off_beside(old: &[usize]) -> Cluster {
    let mut cluster = record_writes(5, 3, &[1]);
    cluster.stop_all();
    old.iter().for_each(|&server| cluster.put_back(server));
    cluster.map.servers[2].state = ServerState::Draining;
    start_all_but(&mut cluster, &[2]);
    cluster.await_problem(0, "cannot safely go on without s2");
    cluster.map.servers[2].is_written_off = true;
    cluster.publish();
    cluster
}

#[test]
fn a_running_replica_advises_accepting_a_loss_only_once_its_peers_have_long_been_silent() {
    let mut cluster = Cluster::new(3, 1);
    write(&cluster.session(), Write::set("key", "value"));
    [1, 2].into_iter().for_each(|server| cluster.stop(server));
    let mut first = String::new();
    wait_until("it misses both", || {
        first = replica(&cluster, 0, 0).and_then(|it| it.problem).unwrap_or_default();
        first.contains("s1 and s2")
    });
    assert!(first.contains("lost touch") && !first.contains("trust"), "{first}");
    cluster.await_problem(0, "accept the loss");
}

#[test]
fn two_whole_disks_go_on_without_a_server_that_is_written_off() {
    let cluster = write_off_beside(&[]);
    cluster.await_ready();
    assert_eq!(get(&cluster.session(), "key").unwrap(), b"value");
}

#[test]
fn a_peer_or_a_recorder_stops_old_disks_beside_a_server_that_is_written_off() {
    for (old, reason) in [(&[0][..], "or are old copies"), (&[0, 1], "the stewards recorded")] {
        let cluster = write_off_beside(old);
        cluster.await_problem(1, reason);
        assert_stays_stopped(&cluster, [0, 1, 1], 0);
    }
}

#[test]
fn writes_that_one_recorder_misses_are_recorded_by_another() {
    let mut cluster = record_writes(5, 4, &[3]);
    cut_power_and_put_back(&mut cluster, &[0, 1, 2]);
    cluster.await_problem(0, "the stewards recorded");
}

#[test]
fn a_record_outlives_a_flipped_bit() {
    let mut cluster = record_writes(4, 3, &[]);
    let path = cluster.folder(3).join("records");
    let mut bytes = fs::read(&path).unwrap();
    bytes[0] ^= 1;
    fs::write(path, bytes).unwrap();
    cut_power_and_put_back(&mut cluster, &[0, 1, 2]);
    cluster.await_problem(0, "the stewards recorded");
}

#[test]
fn a_recorder_that_has_lost_its_disk_vouches_for_nothing_even_after_a_restart() {
    let mut cluster = record_writes(4, 3, &[]);
    cluster.stop_all();
    cluster.empty(3);
    cluster.try_start(3).unwrap();
    cut_power_and_put_back(&mut cluster, &[0, 1, 2]);
    assert_stays_stopped(&cluster, [0, 1, 2], 0);
    cluster.await_problem(0, "is lost on s3");
    for state in [ServerState::Draining, ServerState::Active] {
        cluster.map.servers[3].state = state;
        cluster.publish();
        cluster.await_ready();
    }
    wait_until("it has its records again", || !cluster.folder(3).join("records-lost").exists());
}

/// s4 stands for a new server: it is no recorder before the replacement, and has an empty folder.
#[test]
fn a_power_cut_while_its_only_recorder_is_replaced_stops_no_shard() {
    let mut cluster = Cluster::new(5, 1);
    cluster.map.servers[4].state = ServerState::Draining;
    cluster.publish();
    cluster.stop(4);
    cluster.empty(4);
    await_records_of(&cluster, vec![3]);
    cluster.map.servers[3].state = ServerState::ReplacedBy("s4".into());
    cluster.map.servers[4].state = ServerState::Active;
    cluster.publish();
    cut_power_and_put_back(&mut cluster, &[]);
    await_whole_shards(&cluster, &[]);
}

#[test]
fn a_power_cut_before_a_fourth_server_has_first_started_stops_no_shard() {
    let mut cluster = Cluster::new(4, 1);
    cluster.stop_all();
    cluster.empty(3);
    cluster.map.servers[3].state = ServerState::Filling;
    cluster.start_stopped();
    await_whole_shards(&cluster, &[]);
}

#[test]
fn a_power_cut_does_without_a_recorder_that_is_gone_once_another_has_had_a_handover() {
    let mut cluster = Cluster::new(5, 1);
    cluster.stop(3);
    cluster.map.servers[3].state = ServerState::Gone;
    cluster.publish();
    await_handovers(&cluster);
    cluster.stop_all();
    start_all_but(&mut cluster, &[3]);
    await_whole_shards(&cluster, &[3]);
}

#[test]
fn old_disks_wait_for_a_recorder_that_repair_has_given_up_and_that_stops_them() {
    let mut cluster = record_writes(5, 3, &[4]);
    cluster.stop_all();
    (0..3).for_each(|server| cluster.put_back(server));
    cluster.map.servers[3].state = ServerState::Gone;
    start_all_but(&mut cluster, &[3]);
    assert_stays_stopped(&cluster, [0, 1, 2], 0);
    cluster.await_problem(0, "oncue cluster drain s3");
    cluster.try_start(3).unwrap();
    cluster.await_problem(0, "the stewards recorded");
}

/// s3 has lost its disk and has the map as it was first handed out, and the other disks are old.
fn start_recorder_with_unfounded_map() -> Cluster {
    let mut cluster = record_writes(4, 3, &[]);
    cluster.stop_all();
    cluster.empty(3);
    let founded = cluster.map.clone();
    cluster.map.caches.iter_mut().for_each(|cache| cache.epochs = Default::default());
    cluster.try_start(3).unwrap();
    cluster.map = founded;
    (0..3).for_each(|server| cluster.put_back(server));
    cluster.start_stopped();
    cluster
}

#[test]
fn an_empty_recorder_with_a_map_from_before_the_founding_vouches_for_nothing() {
    let cluster = start_recorder_with_unfounded_map();
    assert_stays_stopped(&cluster, [0, 1, 2], 0);
    cluster.await_problem(0, "is lost on s3");
}

#[test]
fn an_empty_recorder_that_is_given_the_founded_map_late_vouches_for_nothing() {
    let mut cluster = start_recorder_with_unfounded_map();
    cluster.publish();
    assert_stays_stopped(&cluster, [0, 1, 2], 0);
}

#[test]
fn the_empty_recorder_of_an_imported_cluster_vouches_for_nothing() {
    let mut cluster = Cluster::stopped(4, 1, |_| {});
    cluster.import().unwrap();
    cluster.start_all();
    cluster.stop_all();
    cluster.empty(3);
    cluster.start_stopped();
    assert_stays_stopped(&cluster, [0, 1, 2], 0);
    cluster.await_problem(0, "is lost on s3");
}

#[test]
fn only_the_founding_tells_an_empty_folder_that_it_has_lost_no_records() {
    let mut cluster = Cluster::stopped(4, 1, |_| {});
    cluster.start_stopped();
    let marks = Vec::from_iter((0..4).map(|server| cluster.folder(server).join("records-lost")));
    assert!(marks.iter().all(|it| it.exists()));
    cluster.found().unwrap();
    assert!(!marks.iter().any(|it| it.exists()));
}

#[test]
fn three_processes_of_five_that_restart_do_not_wait_for_a_dead_recorder() {
    let mut cluster = Cluster::new(5, 5);
    await_complete_copies(&cluster);
    [4, 0, 1, 2].into_iter().for_each(|server| cluster.stop_process(server));
    start_all_but(&mut cluster, &[3, 4]);
    await_whole_shards(&cluster, &[4]);
}

/// What restored images of their memory find in etcd: an entry that they never had.
#[test]
fn a_running_pair_stops_at_a_kept_entry_that_its_log_lacks_or_has_otherwise() {
    for further in [1, 1_000] {
        let mut cluster = Cluster::new(3, 1);
        cluster.stop_process(2);
        write(&cluster.session(), Write::set("key", "value"));
        let (shard_id, mut kept) = (replica(&cluster, 0, 0).unwrap().shard_id, Vec::new());
        wait_until("an entry is named", || {
            let entries = (0..2).flat_map(|it| cluster.server(it).unwitnessed_entries());
            kept.extend(entries.filter(|it| it.0 == shard_id));
            !kept.is_empty()
        });
        (0..2).for_each(|server| cluster.server(server).hold_against(&kept).unwrap());
        write(&cluster.session(), Write::set("key", "later"));
        kept.iter_mut().for_each(|(_, entry)| entry.index += further);
        (0..2).for_each(|server| cluster.server(server).hold_against(&kept).unwrap());
        wait_until("both stop", || (0..2).all(|server| !is_ready(&cluster, server, 0)));
    }
}

#[test]
fn a_drained_recorder_that_returns_stops_the_old_disks_that_went_on() {
    let mut cluster = record_writes(4, 3, &[]);
    cluster.stop_all();
    (0..3).for_each(|server| cluster.put_back(server));
    start_all_but(&mut cluster, &[3]);
    cluster.map.servers[3].state = ServerState::Draining;
    cluster.publish();
    cluster.await_ready();
    cluster.try_start(3).unwrap();
    wait_until("they stop", || (0..3).all(|server| !is_ready(&cluster, server, 0)));
}

#[test]
fn processes_that_restart_with_proofs_do_not_wait_for_a_dead_recorder() {
    for (servers, absent) in [(6, &[1][..]), (24, &[0, 13])] {
        let mut cluster = Cluster::new(servers, servers);
        await_complete_copies(&cluster);
        (0..servers).for_each(|server| cluster.stop_process(server));
        start_all_but(&mut cluster, absent);
        await_whole_shards(&cluster, absent);
    }
}

#[test]
fn a_replica_that_is_heard_and_cannot_save_is_no_witness() {
    let mut cluster = Cluster::new(3, 1);
    cluster.stop_process(2);
    cluster.configure = |config| config.disk_reserve_bytes = 1 << 60;
    cluster.try_start(2).unwrap();
    let session = cluster.session();
    let are_all_heard = || (0..2).all(|it| replica(&cluster, it, 0).unwrap().unheard.is_empty());
    let mut seen = BTreeSet::new();
    wait_until("several entries are named", || {
        write(&session, Write::set("key", "value"));
        let entries = (0..2).flat_map(|it| cluster.server(it).unwitnessed_entries());
        seen.extend(entries.filter(|_| are_all_heard()));
        seen.len() > 5
    });
}

#[test]
fn a_move_that_only_the_map_knows_of_voids_no_record() {
    let mut cluster = record_writes(5, 3, &[4]);
    cluster.try_start(4).unwrap();
    move_shard(&mut cluster, 0, [4]);
    cut_power_and_put_back(&mut cluster, &[0, 1, 2, 4]);
    assert_stays_stopped(&cluster, [4, 1, 2], 0);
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
    FORMER.into_iter().for_each(|server| cluster.back_up(server));
    cluster.start_all();
    move_shard(&mut cluster, SHARD, NEWCOMERS);
    for server in 0..20 {
        let kept = || ShardMap::load(&cluster.folder(server).join("last.toml")).unwrap();
        wait_until("it has saved the map", || kept() == cluster.map);
    }
    cluster.stop_all();
    for name in ["records", "records.new"] {
        (0..20).for_each(|server| _ = fs::remove_file(cluster.folder(server).join(name)));
    }
    FORMER.into_iter().for_each(|server| cluster.put_back(server));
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
