//! A pair that reaches nobody, in a cluster whose map is in etcd.

use std::fs;
use std::time::Instant;

use nix::sys::signal::Signal::{self, SIGCONT, SIGKILL, SIGSTOP};
use oncue_cache::{ServerEntry, ShardMap, WARRANT_WAIT};
use oncue_rig::DiskState::{Empty, Kept};
use oncue_rig::Scratch;
use oncue_testing::{Need, require, wait_until};

use super::Story;
use crate::support::signal;

const UNWARRANTED: &str = "it hears neither s2, nor etcd or a recorder";

/// The only shard is on s0, s1 and s2. From four servers, etcd gives warrants only until the
/// cluster is upgraded, so a larger one has format 12.
fn begin(servers: &str) -> Option<Story> {
    let (folder, count) = (Scratch::new().unwrap(), servers.parse().unwrap());
    let entry = |it: u16| ServerEntry::new(format!("s{it}"), ([127, 0, 0, 1], 1 + it).into());
    let map = ShardMap::spread((0..count).map(entry).collect(), &["default"], 1);
    if count > 3 {
        let map = ShardMap { format: Some(12), repair_after_seconds: Some(300), ..map };
        map.save(&folder.path().join("map.toml")).unwrap();
    }
    let flags = ["--shards", "1", "--etcd", "--servers", servers];
    require(Need::Etcd).then(|| Story::begin_in(folder, &flags, "first"))
}

impl Story {
    fn signal_etcd(&self, with: Signal) {
        signal(self.cluster.nodes.etcd.as_ref().unwrap().pid, with);
    }

    fn signal_servers(&self, servers: &[usize], with: Signal) {
        servers.iter().for_each(|&server| signal(self.pids[server].unwrap(), with));
    }

    fn outlast_warrants(&mut self) {
        std::thread::sleep(WARRANT_WAIT);
        self.save("k", "later");
    }
}

#[test]
fn a_pair_serves_on_the_word_of_etcd_or_of_a_recorder_and_not_without_both() {
    let Some(mut story) = begin("4") else { return };
    story.signal_etcd(SIGSTOP);
    story.stop(2, SIGKILL);
    story.outlast_warrants();
    story.stop(3, SIGKILL);
    std::thread::sleep(WARRANT_WAIT);
    story.assert_stands_still_for(story.cluster.connect(0));
    story.await_page(0, UNWARRANTED);
    story.signal_etcd(SIGCONT);
    story.outlast_warrants();
    story.assert_all_are_read();
}

#[test]
fn a_recorder_without_replicas_gives_warrants_after_a_restart_but_not_after_a_reboot() {
    let Some(mut story) = begin("4") else { return };
    wait_until("its map is complete", || story.disk(3).path().join("complete").exists());
    story.signal_etcd(SIGKILL);
    story.stop(2, SIGKILL);
    story.restart(3, Kept);
    story.outlast_warrants();
    story.reboot(3, Kept);
    story.await_page(3, "etcd");
    std::thread::sleep(WARRANT_WAIT);
    story.assert_stands_still_for(story.cluster.connect(0));
}

#[test]
fn trust_waits_until_a_recorder_has_saved_its_epoch() {
    let Some(mut story) = begin("4") else { return };
    // No map can be saved while a folder has its name.
    let obstacle = story.disk(3).path().join("last.toml");
    wait_until("no save is under way", || {
        fs::remove_file(&obstacle).and_then(|()| fs::create_dir(&obstacle)).is_ok()
    });
    story.stop(0, SIGKILL);
    story.reboot(1, Empty);
    let trust = "shard trust default/0 --server s2 --force --timeout-ms 500";
    story.await_refusal(trust, "s3 has not saved the new epoch");
    fs::remove_dir(&obstacle).unwrap();
    wait_until("s2 is trusted", || story.run(trust).status.success());
    story.assert_all_are_read();
}

#[test]
fn a_pair_of_three_servers_needs_etcd_only_after_a_pause() {
    let Some(mut story) = begin("3") else { return };
    story.signal_etcd(SIGSTOP);
    story.stop(2, SIGKILL);
    story.outlast_warrants();
    story.signal_servers(&[0, 1], SIGSTOP);
    std::thread::sleep(WARRANT_WAIT);
    story.signal_servers(&[0, 1], SIGCONT);
    story.assert_stands_still_for(story.cluster.connect(0));
    story.signal_etcd(SIGCONT);
    story.assert_all_are_read();
}

/// For all that the pair knows, etcd has started on a copy of its folder from before a `trust`.
#[test]
fn a_pair_that_slept_through_a_restart_of_etcd_takes_no_warrant_until_an_operator_has_spoken() {
    let Some(mut story) = begin("3") else { return };
    story.stop(2, SIGKILL);
    story.save("k", "second");
    story.signal_servers(&[0, 1], SIGSTOP);
    story.kill_etcd();
    let _etcd = story.start_first_etcd();
    std::thread::sleep(WARRANT_WAIT);
    story.signal_servers(&[0, 1], SIGCONT);
    story.assert_pair_has_stopped();
    story.await_page(0, "oncue cluster use-etcd");
    let url = &story.cluster.nodes.etcd.as_ref().unwrap().url;
    crate::support::printed(story.run(&format!("cluster use-etcd {url}")));
    story.assert_all_are_read();
}

#[test]
fn a_pair_that_saw_etcd_restart_takes_its_warrant_after_a_later_pause() {
    let Some(mut story) = begin("3") else { return };
    story.stop(2, SIGKILL);
    let stamp = |story: &Story| story.etcdctl(&["get", "/oncue/map/data/stamp"]).stdout;
    wait_until("etcd is stamped", || !stamp(&story).is_empty());
    let term = |story: &Story| {
        let stamp = String::from_utf8(stamp(story)).unwrap();
        stamp.split(',').find(|it| it.contains("term")).map(String::from)
    };
    let before = term(&story);
    story.kill_etcd();
    let _etcd = story.start_first_etcd();
    wait_until("its new term is stamped", || term(&story).is_some_and(|it| Some(it) != before));
    story.signal_servers(&[0, 1], SIGSTOP);
    std::thread::sleep(WARRANT_WAIT);
    story.signal_servers(&[0, 1], SIGCONT);
    story.save("k", "later");
}

#[test]
fn trust_outwaits_the_warrants_of_a_pair_that_may_be_cut_off() {
    ["3", "4"].into_iter().for_each(trust_beside_a_stand_in);
}

fn trust_beside_a_stand_in(servers: &str) {
    let Some(mut story) = begin(servers) else { return };
    story.stop(0, SIGKILL);
    story.reboot(1, Empty);
    let mut started = Instant::now();
    wait_until("s2 is trusted", || {
        started = Instant::now();
        story.run("shard trust default/0 --server s2 --force --timeout-ms 500").status.success()
    });
    assert!(started.elapsed() >= WARRANT_WAIT);
    story.assert_all_are_read();
}

#[test]
fn the_last_recorder_of_a_pair_can_stop_only_while_etcd_answers() {
    let Some(mut story) = begin("4") else { return };
    story.signal_etcd(SIGSTOP);
    wait_until("s3 is enough", || story.cluster.http(2, "/can-stop").contains("HTTP/1.0 200"));
    story.stop(2, SIGKILL);
    story.outlast_warrants();
    wait_until("it says why", || story.cluster.http(3, "/can-stop").contains("get no warrant"));
    story.signal_etcd(SIGCONT);
    wait_until("etcd is enough", || story.run("cluster can-stop s3").status.success());
}

#[test]
fn a_pair_takes_its_warrants_from_the_maps_new_home() {
    let Some(mut story) = begin("4") else { return };
    (2..4).for_each(|server| story.stop(server, SIGKILL));
    story.move_map();
    story.outlast_warrants();
}

#[test]
fn a_pair_takes_no_warrant_from_its_own_refill_until_a_recorder_has_been_heard() {
    let Some(mut story) = begin("4") else { return };
    (2..4).for_each(|server| story.stop(server, SIGKILL));
    assert!(story.etcdctl(&["del", "--prefix", "/oncue/map"]).status.success());
    let head = |story: &Story| crate::support::printed(story.etcdctl(&["get", "/oncue/map"]));
    wait_until("it is refilled", || !head(&story).is_empty());
    std::thread::sleep(WARRANT_WAIT);
    story.assert_stands_still_for(story.cluster.connect(0));
    story.restart(3, Kept);
    wait_until("it is checked", || !head(&story).contains("is_unchecked"));
    story.stop(3, SIGKILL);
    story.outlast_warrants();
}

#[test]
fn a_pair_takes_no_warrant_from_a_restored_etcd_until_a_recorder_has_been_heard() {
    let Some(mut story) = begin("4") else { return };
    let snapshot = story.folder.path().join("snapshot");
    assert!(story.etcdctl(&["snapshot", "save", snapshot.to_str().unwrap()]).status.success());
    let etcd = story.cluster.nodes.etcd.clone().unwrap();
    story.signal_etcd(SIGKILL);
    (2..4).for_each(|server| story.stop(server, SIGKILL));
    wait_until("etcd is gone", || crate::support::is_gone(etcd.pid));
    let _etcd = crate::etcd::restored_etcd(&snapshot, &etcd.url);
    std::thread::sleep(WARRANT_WAIT);
    story.assert_stands_still_for(story.cluster.connect(0));
    story.restart(3, Kept);
    let head = || crate::support::printed(story.etcdctl(&["get", "/oncue/map"]));
    wait_until("it is checked", || !head().contains("is_unchecked"));
    story.stop(3, SIGKILL);
    story.outlast_warrants();
}

#[test]
fn the_upgrade_ends_etcds_warrants_and_the_commands_say_who_is_missed() {
    let Some(mut story) = begin("4") else { return };
    crate::support::printed(story.run("cluster upgrade"));
    story.stop(3, SIGKILL);
    story.await_refusal("cluster status", "too few recorders answer");
    story.restart(3, Kept);
    wait_until("s3 is enough", || story.run("cluster can-stop s2").status.success());
    story.stop(2, SIGKILL);
    story.outlast_warrants();
    story.await_refusal("cluster can-stop s3", "get no warrant");
    crate::support::printed(story.run("cluster replace s3 s4=127.0.0.1:9 --no-wait"));
    story.outlast_warrants();
    let status = String::from_utf8(story.run("cluster status").stdout).unwrap();
    assert!(status.contains("s3 keeps its duties until s4 can take over"), "{status}");
    crate::support::printed(story.run("cluster remove s4"));
    story.stop(3, SIGKILL);
    std::thread::sleep(WARRANT_WAIT);
    story.assert_stands_still_for(story.cluster.connect(0));
    let status = String::from_utf8(story.run("cluster status").stdout).unwrap();
    assert!(status.contains("default/0 is not served by s0 and s1: it has no warrant"), "{status}");
    assert!(status.contains("s3 does not answer"), "{status}");
    crate::support::printed(story.run("cluster drain s3 --no-wait"));
    story.outlast_warrants();
    crate::support::printed(story.run("cluster add --recorder r=127.0.0.1:9"));
    story.outlast_warrants();
    let status = String::from_utf8(story.run("cluster status").stdout).unwrap();
    assert!(status.contains("r is not yet active as a recorder"), "{status}");
}
