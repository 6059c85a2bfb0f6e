//! A pair that depends on its recorders, with a map that is only a file.

use std::fs;

use futures_lite::future::block_on;
use oncue_cache::{Problem, ReplicaState, ServerState, WARRANT_WAIT, Write, admin};
use oncue_testing::wait_until;

use crate::harness::{Cluster, get, write};

/// The only shard is on s0, s1 and s2, and the others only record.
fn beside_recorders(count: usize) -> Cluster {
    let mut cluster = Cluster::stopped(3 + count, 1, |_| {});
    cluster.map.servers[3..].iter_mut().for_each(|it| it.recorder_only = true);
    cluster.start_all();
    let is_complete = |server| cluster.folder(server).join("complete").exists();
    wait_until("each has heard all", || (0..3 + count).all(is_complete));
    cluster
}

fn assert_serves_on(cluster: &Cluster) {
    std::thread::sleep(WARRANT_WAIT);
    write(&cluster.session(), Write::set("key", "value"));
}

fn await_stop(cluster: &Cluster, reason: &str) {
    wait_until(reason, || {
        cluster.server(0).status().into_iter().any(|it| {
            it.state == ReplicaState::Hindered(Problem::Unwarranted(vec![2]))
                && it.problem.is_some_and(|problem| problem.contains(reason))
        })
    });
}

#[test]
fn a_server_without_data_gives_warrants_after_a_restart_but_not_after_a_reboot() {
    let mut cluster = beside_recorders(1);
    cluster.stop(2);
    cluster.stop_process(3);
    cluster.try_start(3).unwrap();
    assert_serves_on(&cluster);
    cluster.stop(3);
    cluster.try_start(3).unwrap();
    await_stop(&cluster, "s3 has not heard all of the shard's servers");
    cluster.start_all();
    wait_until("s3 has caught up", || cluster.reasons_not_to_stop(2).is_empty());
    cluster.stop(2);
    assert_serves_on(&cluster);
}

#[test]
fn a_recorder_that_reboots_beside_a_dead_server_catches_up_with_another() {
    let mut cluster = beside_recorders(2);
    cluster.stop(2);
    cluster.stop(3);
    cluster.try_start(3).unwrap();
    wait_until("s3 is enough", || cluster.reasons_not_to_stop(4).is_empty());
    cluster.stop(4);
    assert_serves_on(&cluster);
}

#[test]
fn a_recorder_that_cannot_save_gives_no_warrant() {
    let mut cluster = beside_recorders(1);
    let obstacle = cluster.folder(3).join("records");
    wait_until("no save is under way", || {
        fs::remove_file(&obstacle).and_then(|()| fs::create_dir(&obstacle)).is_ok()
    });
    cluster.stop(2);
    write(&cluster.session(), Write::set("key", "value"));
    await_stop(&cluster, "s3 cannot save its records");
    fs::remove_dir(&obstacle).unwrap();
    assert_serves_on(&cluster);
}

#[test]
fn a_third_replica_whose_disk_is_full_gives_no_warrant() {
    let mut cluster = beside_recorders(1);
    cluster.stop_process(2);
    write(&cluster.session(), Write::set("key", "value"));
    cluster.configure = |config| config.disk_reserve_bytes = 1 << 60;
    cluster.try_start(2).unwrap();
    assert_serves_on(&cluster);
    cluster.stop(3);
    await_stop(&cluster, "s2 is silent or does not save");
}

#[test]
fn a_handed_epoch_outlasts_a_restart_and_makes_older_copies_of_the_folder_suspect() {
    for is_put_back in [false, true] {
        let mut cluster = beside_recorders(1);
        (0..4).for_each(|server| cluster.stop_process(server));
        let copy = tempfile::tempdir().unwrap();
        let copy_folder = |from: &std::path::Path, to: &std::path::Path| {
            let mut command = std::process::Command::new("cp");
            assert!(command.arg("-aT").args([from, to]).status().unwrap().success());
        };
        copy_folder(&cluster.folder(3), copy.path());
        cluster.try_start(3).unwrap();
        let (map, client) = (cluster.map.clone(), cluster.client());
        let epochs = [(map.shard_id(&map.caches[0], 0), map.caches[0].epoch(0).next(1).unwrap())];
        let hand = || {
            // The first write to a host that has restarted ends with no answer.
            let call = || admin::hand_epochs(&client, (&map.cluster, &map.servers[3]), &epochs);
            let answers = std::iter::repeat_with(|| block_on(call()).into_result());
            answers.take(10).find_map(Result::ok).expect("it answers")
        };
        wait_until("it is saved", hand);
        cluster.stop_process(3);
        if is_put_back {
            fs::remove_dir_all(cluster.folder(3)).unwrap();
            copy_folder(copy.path(), &cluster.folder(3));
        }
        cluster.try_start(3).unwrap();
        assert_eq!(cluster.folder(3).join("complete").exists(), !is_put_back);
        assert_eq!(hand(), !is_put_back);
    }
}

/// Releases up to 0.2.0 name none.
#[test]
fn a_can_stop_gets_a_reservation_only_if_it_knows_the_maps_format() {
    let cluster = beside_recorders(1);
    let (client, map) = (cluster.client(), &cluster.map);
    let method = oncue::Method::raw_write(oncue::STORE_SERVICE, "reserve");
    let shard = client.shard(&[map.servers[0].address]).unwrap();
    for format in [None, Some(map.format() - 1), Some(map.format())] {
        let mut request = oncue_store::encode(&((&map.cluster, "s0"), None::<admin::Receipt>));
        request.extend(format.iter().flat_map(oncue_store::encode));
        wait_until("it is answered as its format deserves", || {
            let answer = block_on(client.call(&shard, method, request.clone().into()));
            match answer.into_result() {
                Ok(_) => format.unwrap_or(13) >= map.format(),
                Err(error) => {
                    format.unwrap_or(13) < map.format() && error.to_string().contains("too old")
                }
            }
        });
    }
}

#[test]
fn only_an_upgraded_map_has_a_recorder_without_data_and_none_gives_it_a_shard() {
    let mut map = Cluster::stopped(4, 4, |_| {}).map;
    map.servers[3].recorder_only = true;
    assert!(map.check().unwrap_err().to_string().contains("s3 has shards"));
    map.caches = vec![oncue_cache::CacheEntry::spread("a", &map.servers, 8)];
    assert_eq!(map.replica_counts(), [8, 8, 8, 0]);
    assert!(oncue_fleet::edits::drain(&mut map.clone(), "s0").is_err());
    map.servers[3].state = ServerState::Draining;
    let again = oncue_cache::ServerEntry::new("s3", map.servers[3].address);
    oncue_fleet::edits::add(&mut map, &again).unwrap();
    assert!(map.servers[3].recorder_only && !map.has_recorder_quorum());
    map.set_state(3, ServerState::Active);
    assert!(map.has_recorder_quorum());
    map.format = Some(12);
    assert!(map.check().unwrap_err().to_string().contains("oncue cluster upgrade"));
}

/// s1 has missed a write, s0 comes back on a disk from before it, and s2 alone has it.
#[test]
#[ignore = "known bug: a-write-off-spends-the-one-bad-disk"]
fn one_old_disk_beside_a_server_that_is_written_off_loses_no_write() {
    let mut cluster = Cluster::new(3, 1);
    cluster.back_up(0);
    cluster.start_all();
    cluster.stop(1);
    write(&cluster.session(), Write::set("key", "value"));
    cluster.stop_all();
    cluster.put_back(0);
    cluster.map.servers[2].state = ServerState::Draining;
    cluster.map.servers[2].is_written_off = true;
    cluster.map.version += 1;
    (0..2).for_each(|server| cluster.try_start(server).unwrap());
    // It may ask for an operator for a moment as it starts.
    let mut looks = 0;
    wait_until("it serves, or keeps asking for an operator", || {
        let replica = cluster.server(0).status().remove(0);
        looks = if replica.needs_operator { looks + 1 } else { 0 };
        replica.ready || looks > 4000
    });
    if cluster.server(0).status()[0].ready {
        assert_eq!(get(&cluster.session(), "key").as_deref(), Some(&b"value"[..]));
    }
}

/// The two that are left cannot tell this from the test above.
#[test]
fn among_three_servers_two_whole_disks_go_on_beside_a_server_that_is_written_off() {
    let mut cluster = Cluster::new(3, 1);
    write(&cluster.session(), Write::set("key", "value"));
    cluster.stop_all();
    cluster.map.servers[2].state = ServerState::Draining;
    cluster.map.servers[2].is_written_off = true;
    cluster.map.version += 1;
    (0..2).for_each(|server| cluster.try_start(server).unwrap());
    cluster.await_ready();
    assert_eq!(get(&cluster.session(), "key").as_deref(), Some(&b"value"[..]));
}
