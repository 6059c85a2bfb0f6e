//! Founding, when it is repeated or was cut short.

use std::time::Duration;

use futures_lite::future::block_on;
use oncue_cache::{CacheEntry, Epoch, NewEpoch, RosterEntry, ServerState, ShardMap, Write, admin};
use oncue_fleet::Terms;
use oncue_testing::wait_until;

use crate::harness::{Cluster, get, insist, write};

#[test]
fn a_program_that_founds_at_every_start_does_not_take_empty_disks_for_a_new_store() {
    let mut cluster = Cluster::new(3, 1);
    write(&cluster.session(), Write::set("key", "value"));
    cluster.stop_all();
    cluster.start_stopped();
    assert_eq!(cluster.found().unwrap().shards, 0);
    assert_eq!(get(&cluster.session(), "key").unwrap(), b"value");
    (0..3).for_each(|server| cluster.empty(server));
    cluster.start_stopped();
    assert!(cluster.found().unwrap_err().to_string().contains("were founded before"));
    assert!(block_on(cluster.session().get(b"key")).into_result().is_err());
}

#[test]
fn a_forced_founding_waits_for_a_server_that_is_gone_until_it_is_drained() {
    let mut cluster = Cluster::new(4, 1);
    cluster.stop_all();
    cluster.map.servers[3].state = ServerState::Gone;
    for server in 0..3 {
        cluster.empty(server);
        cluster.try_start(server).unwrap();
    }
    let forced = Terms { force: true, ..Terms::default() };
    let refusal = cluster.found_on(forced).unwrap_err().to_string();
    assert!(refusal.contains("no answer from s3, on whose word"), "{refusal}");
    cluster.map.servers[3].state = ServerState::Draining;
    cluster.publish();
    assert!(cluster.found_on(forced).unwrap().given_up.is_some());
}

/// Gives s0 its order for the first cache, as a founding does before it changes the map.
fn begin(cluster: &Cluster) {
    let order = NewEpoch { epoch: Epoch::default().next(7).unwrap(), ..NewEpoch::FIRST };
    let (map, client) = (&cluster.map, cluster.client());
    let tell = || {
        admin::begin_epoch(&client, map.servers[0].address, map.shard_id(&map.caches[0], 0), order)
    };
    wait_until("it has begun", || block_on(tell()).into_result() == Ok(true));
}

fn finish(mut cluster: Cluster) {
    let founded = cluster.found().unwrap();
    assert_eq!((founded.shards, founded.given_up), (2, None));
    assert_eq!(cluster.map.caches[0].epoch(0).nonce, 7);
    cluster.await_ready();
    write(&cluster.session(), Write::set("key", "value"));
}

#[test]
fn a_founding_whose_first_server_died_before_the_shard_formed_needs_no_force() {
    let mut cluster = Cluster::stopped(3, 1, |_| {});
    (0..2).for_each(|server| cluster.try_start(server).unwrap());
    begin(&cluster);
    wait_until("s1 has joined", || cluster.server(1).status().iter().any(|it| it.epoch.number > 0));
    cluster.stop_all();
    cluster.start_stopped();
    finish(cluster);
}

#[test]
fn a_founding_that_ended_before_it_changed_the_map_has_saved_nothing_and_needs_no_force() {
    let mut cluster = Cluster::stopped(3, 1, |_| {});
    cluster.start_stopped();
    begin(&cluster);
    wait_until("it has formed", || cluster.server(0).status().iter().any(|it| it.applied > 0));
    assert!(block_on(cluster.session().get(b"key")).into_result().is_err());
    finish(cluster);
}

#[test]
fn founding_fails_for_an_empty_shard_that_is_known_to_have_moved() {
    let mut cluster = Cluster::stopped(3, 1, |_| {});
    let first_map = cluster.map.clone();
    cluster.map.caches[0].rosters.insert(0, RosterEntry { version: 1, ..RosterEntry::default() });
    cluster.start_stopped();
    cluster.map = first_map;
    assert!(cluster.found().unwrap_err().to_string().contains("test/0 has moved"));
}

fn begin_again(cluster: &mut Cluster, map: &ShardMap) {
    (0..3).for_each(|server| cluster.empty(server));
    cluster.map = map.clone();
    cluster.start_stopped();
    cluster.found_on(Terms { force: true, ..Terms::default() }).unwrap();
}

#[test]
fn a_leftover_server_does_not_stop_a_cluster_that_was_begun_again_by_force() {
    let cluster = Cluster::new(3, 1);
    let map = cluster.map.clone();
    outrank_a_leftover(cluster, &map, 0);
}

#[test]
fn a_leftover_server_does_not_stop_a_cluster_that_was_begun_again_twice_from_one_map() {
    let mut cluster = Cluster::new(3, 1);
    let map = cluster.map.clone();
    begin_again(&mut cluster, &map);
    let version = cluster.map.roster(&cluster.map.caches[0], 0).version;
    // The leftover's three moves take their time.
    std::thread::sleep(Duration::from_secs(4));
    outrank_a_leftover(cluster, &map, version);
}

/// `map` is the one that the first founding wrote. The leftover knows of moves after `version`.
fn outrank_a_leftover(mut cluster: Cluster, map: &ShardMap, version: u32) {
    let cache = map.caches[0].clone();
    let mut news = map.latest(&cache, 0);
    news.roster.version = version + 3;
    news.roster.members.iter_mut().zip(version + 1..).for_each(|(it, since)| it.since = since);
    begin_again(&mut cluster, map);
    let (client, shards) = (cluster.client(), [(map.shard_id(&cache, 0), news)]);
    for server in &map.servers {
        insist(|| admin::compare(&client, &map.cluster, server, &shards));
    }
    wait_until("it serves", || {
        let mut replicas = (0..3).flat_map(|server| cluster.server(server).status());
        assert!(replicas.all(|it| it.is_member), "the leftover was believed");
        block_on(cluster.session().write(Write::set("key", "value"))).into_result().is_ok()
    });
}

#[test]
fn servers_are_restarted_one_by_one_for_a_new_cache_and_then_it_is_founded() {
    let mut cluster = Cluster::new(3, 1);
    let more = CacheEntry {
        name: "more".into(),
        epochs: Default::default(),
        ..cluster.map.caches[0].clone()
    };
    cluster.map.caches.push(more);
    cluster.publish();
    for server in 0..3 {
        wait_until("it can stop", || cluster.reasons_not_to_stop(server).is_empty());
        cluster.stop_process(server);
        cluster.start_all();
    }
    assert_eq!(cluster.found().unwrap().shards, 1);
    wait_until("it is ready", || cluster.server(0).status().iter().all(|it| it.ready));
}

#[test]
fn a_power_cut_just_after_a_founding_stops_no_shard() {
    for is_forced in [false, true].repeat(5) {
        let mut cluster = Cluster::stopped(3, 1, |_| {});
        cluster.start_stopped();
        cluster.found().unwrap();
        if is_forced {
            let map = cluster.map.clone();
            begin_again(&mut cluster, &map);
        }
        let mut replicas = (0..3).flat_map(|server| cluster.server(server).status());
        assert!(replicas.all(|it| it.log_end.1 > 0), "it has not formed");
        cluster.stop_all();
        cluster.start_all();
    }
}
