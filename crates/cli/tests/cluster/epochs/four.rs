//! From four servers, no fault of etcd harms a write, and an overruled pair stops.
//!
//! With one shard, that is on s0, s1 and s2, and s3 records it.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::Instant;

use nix::sys::signal::Signal::SIGKILL;
use oncue_cache::{ServerState, ShardMap, WARRANT_WAIT};
use oncue_rig::DiskState::{Empty, Kept, Old};
use oncue_rig::{Process, Scratch};
use oncue_testing::{Need, require, wait_until};

use super::recorded::{BEHIND, ONE_SHARD, cut_power, leave_a_pair_with_a_full_etcd};
use super::{STANDSTILL, Story, read};
use crate::backup::fill_mib;
use crate::support::{Cluster, SmallDisk, oncue, printed};

impl Story {
    /// s2 and s3 are dead. The pair is copied, and offered writes once its last warrant is over.
    fn offer_unrecorded_writes(&mut self) {
        std::thread::sleep(WARRANT_WAIT);
        self.copy_pair();
        let started = Instant::now();
        while started.elapsed() < 2 * STANDSTILL {
            self.offer_write();
            std::thread::sleep(STANDSTILL / 40);
        }
        (0..2).for_each(|server| self.stop(server, SIGKILL));
    }

    pub(super) fn offer_write(&mut self) {
        if self.cluster.connect(0).first_line("set k0 0 0 6\r\nsecond\r\n") == "STORED\r\n" {
            self.saved.insert("k0".into(), "second".into());
        }
    }

    /// Either the old disks lack no saved write, or they stop.
    #[track_caller]
    pub(super) fn assert_old_disks_do_no_harm(&mut self) {
        cut_power(self, [Old, Old, Kept]);
        let ((_gateway, mut client), saved) = (self.new_gateway(), &self.saved["k0"]);
        wait_until("the shard serves, or says what it lacks", || {
            let found = read(&mut client, "k0").inspect(|found| assert_eq!(found, saved));
            found.is_some() || self.cluster.http(0, "/ready").contains(BEHIND)
        });
        // One replica can say that before the others have started.
        let started = Instant::now();
        for (key, saved) in
            self.saved.iter().cycle().take_while(|_| started.elapsed() < 3 * STANDSTILL)
        {
            read(&mut client, key).inspect(|found| assert_eq!(found, saved, "{key}"));
        }
    }
}

#[test]
fn a_full_etcd_lets_no_pair_save_writes_that_old_disks_could_undo() {
    if !require(Need::Etcd) {
        return;
    }
    let (mut story, _etcd) = leave_a_pair_with_a_full_etcd("4");
    story.offer_unrecorded_writes();
    story.make_room_in_etcd();
    story.assert_old_disks_do_no_harm();
}

#[test]
fn a_missed_move_lets_no_pair_save_writes_that_old_disks_could_undo() {
    let Some(mut story) = begin_with_etcd() else { return };
    (2..4).for_each(|server| story.stop(server, SIGKILL));
    let _etcds = (story.move_map_unheard(), story.start_first_etcd());
    story.offer_unrecorded_writes();
    story.assert_old_disks_do_no_harm();
}

#[test]
fn an_etcd_that_goes_back_with_two_disks_loses_no_write() {
    let Some(mut story) = begin_with_etcd() else { return };
    (2..4).for_each(|server| story.stop(server, SIGKILL));
    let _etcds = (story.continue_etcd_elsewhere(), story.start_first_etcd());
    story.offer_unrecorded_writes();
    story.assert_old_disks_do_no_harm();
}

/// The third replica answers, but keeps no trace of the writes. Until it has missed one, it is as
/// good a witness as any, so `lose_recorder` also has it miss one.
fn fill_the_third_replica(lose_recorder: fn(&mut Story)) {
    if !require(Need::Shaping) {
        return;
    }
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    let folder = story.cluster.nodes.servers[2].data_dir.clone();
    story.stop(2, SIGKILL);
    let disk = SmallDisk(&folder);
    disk.mount("size=200m,mode=700");
    story.restart(2, Kept);
    story.await_ready(2);
    story.save("k", "first");
    let mut ballast = File::create(folder.join("ballast")).unwrap();
    wait_until("s2 saves nothing more", || {
        io::copy(&mut io::repeat(0), &mut ballast).unwrap_err();
        story.cluster.http(2, "/ready").contains("full")
    });
    lose_recorder(&mut story);
    story.offer_unrecorded_writes();
    story.stop(2, SIGKILL);
    disk.mount("remount,size=400m");
    story.assert_old_disks_do_no_harm();
    story.stop(2, SIGKILL);
}

/// A full replica still saves what it is sent before its leader has heard that it is full.
fn write_until_the_third_misses(story: &Story) {
    let applied = |server| {
        let page = story.cluster.http(server, "/metrics");
        let line = page.lines().find(|it| it.starts_with("oncue_replica_applied_index")).unwrap();
        line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let mut client = story.cluster.connect(0);
    wait_until("s2 misses writes", || {
        let is_saved = client.first_line("set missed 0 0 1\r\nx\r\n") == "STORED\r\n";
        // A follower hears of the commit with its leader's next message.
        std::thread::sleep(std::time::Duration::from_millis(400));
        is_saved && applied(0) > applied(2)
    });
}

#[test]
fn a_full_third_replica_lets_no_pair_save_writes_that_old_disks_could_undo() {
    fill_the_third_replica(|story| {
        story.save("missed", "first");
        story.stop(3, SIGKILL);
    });
}

#[test]
fn with_no_recorder_a_pair_stops_one_warrant_after_its_full_third_misses_a_write() {
    fill_the_third_replica(|story| {
        story.stop(3, SIGKILL);
        write_until_the_third_misses(story);
    });
}

#[test]
fn a_recorder_that_cannot_save_gives_no_warrant_even_after_a_restart() {
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    story.save_until_recorded_by(3, "first");
    // No record can be saved while a folder has the name of its draft, and the last one stays.
    let obstacle = story.disk(3).path().join("records.new");
    wait_until("no save is under way", || {
        fs::remove_file(&obstacle).and_then(|()| fs::create_dir(&obstacle)).is_ok()
    });
    story.save("k", "second");
    story.stop(2, SIGKILL);
    story.await_page(0, "it has no warrant");
    // The other replica may have asked later, and each answers for a moment after its warrant.
    std::thread::sleep(WARRANT_WAIT);
    story.assert_stands_still_for(story.cluster.connect(0));
    story.restart(3, Kept);
    story.await_page(3, "HTTP/1.0");
    story.assert_pair_has_stopped();
    fs::remove_dir(&obstacle).unwrap();
    story.assert_all_are_read();
}

fn begin_with_etcd() -> Option<Story> {
    require(Need::Etcd).then(|| Story::begin_with(&[&ONE_SHARD[..], &["--etcd"]].concat(), "first"))
}

/// The pair then reaches an etcd that knows nothing of the `trust`.
fn overrule_out_of_sight_of_etcd(leave_etcd: fn(&mut Story) -> Process) {
    let Some(mut story) = begin_with_etcd() else { return };
    let _others = (leave_etcd(&mut story), story.overrule_pair(), story.start_first_etcd());
    story.assert_pair_has_stopped();
    story.assert_all_are_read();
}

#[test]
fn an_overruled_pair_stays_stopped_beside_an_old_copy_of_etcds_folder() {
    overrule_out_of_sight_of_etcd(Story::continue_etcd_elsewhere);
}

#[test]
fn an_overruled_pair_stays_stopped_beside_the_etcd_that_the_map_has_left() {
    overrule_out_of_sight_of_etcd(Story::move_map_unheard);
}

#[test]
fn with_a_map_file_an_overruled_pair_has_stopped_when_trust_ends() {
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    story.copy_file();
    let _stand_in = story.overrule_pair();
    story.assert_pair_has_stopped();
    story.assert_all_are_read();
}

/// The recorder's disk is too small for the shard, so s2 still holds that when it is trusted.
#[test]
fn an_overruled_pair_stops_although_repair_has_given_up_its_third() {
    if !require(Need::Shaping) {
        return;
    }
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    fill_mib(&story.cluster, 10);
    let folder = story.cluster.nodes.servers[3].data_dir.clone();
    story.stop(3, SIGKILL);
    let disk = SmallDisk(&folder);
    disk.mount("size=112m,mode=700");
    story.restart(3, Kept);
    wait_until("it has heard the others", || folder.join("complete").exists());
    printed(story.run("cluster repair --after-seconds 2"));
    story.stop(2, SIGKILL);
    let knows = |server| {
        let map = ShardMap::load(&story.disk(server).path().join("last.toml"));
        map.is_ok_and(|it| it.servers[2].state == ServerState::Gone)
    };
    wait_until("the pair knows that s2 is gone", || (0..2).all(knows));
    story.copy_file();
    let _stand_in = story.overrule_pair();
    story.assert_pair_has_stopped();
    story.assert_all_are_read();
    story.stop(3, SIGKILL);
}

#[test]
fn a_drain_that_leaves_three_servers_says_what_they_lack() {
    let story = Story::begin_with(&ONE_SHARD, "first");
    let output = story.run("cluster drain s3");
    assert!(String::from_utf8_lossy(&output.stderr).contains("three servers are left"));
    assert!(printed(story.run("cluster status")).contains("warrants: not from recorders alone"));
}

/// The recorder's machine comes back as it was before the `trust`, with its file of that time.
#[test]
fn a_recorder_on_a_bad_disk_lets_no_overruled_pair_go_on() {
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    story.stop(3, SIGKILL);
    story.disk(3).keep_copy().unwrap();
    let first = story.cluster.nodes.servers[3].clone();
    story.copy_file();
    let _stand_in = story.overrule_pair();
    story.cluster.nodes.servers[3] = first;
    for disk in [Old, Empty] {
        story.reboot(3, disk);
        story.await_page(3, "HTTP/1.0");
        story.assert_pair_has_stopped();
    }
}

#[test]
fn a_recorder_without_data_stops_an_overruled_pair_of_three_servers() {
    let mut story = Story::begin("first");
    let mut recorder = story.entry_beside(2, "s3");
    recorder.udp.set_port(recorder.udp.port() + 1);
    recorder.command.iter_mut().filter(|it| *it == "s2").for_each(|it| *it = "s3".into());
    let add = format!("cluster add --recorder s3={}", recorder.udp);
    printed(story.run(&format!("{add} --no-wait")));
    story.cluster.nodes.servers.push(recorder);
    story.pids.push(None);
    story.restart(3, Empty);
    printed(story.run(&add));
    let version = |path: &Path| ShardMap::load(path).map(|it| it.version).ok();
    let has_map = |server| {
        version(&story.disk(server).path().join("last.toml")) == version(story.cluster.map.as_ref())
    };
    wait_until("the pair has heard of it", || (0..2).all(has_map));
    assert!(!story.status().contains("on s3"), "it holds a replica");

    story.stop(2, SIGKILL);
    std::thread::sleep(WARRANT_WAIT);
    // A write that s2 might lack is not among those that the trusted log must have.
    let first = story.saved.clone();
    story.save("on-its-word", "second");
    story.saved = first;
    story.restart(2, Kept);
    story.await_ready(2);
    story.copy_file();
    let _stand_in = story.overrule_pair();
    story.assert_pair_has_stopped();
    story.assert_all_are_read();
}

/// Twenty-one servers are enough for a warrant to take several recorders. etcd is in that rack too.
#[test]
fn every_shard_outlives_the_first_rack() {
    if !require(Need::Etcd) {
        return;
    }
    let folder = Scratch::new().unwrap();
    // `oncue up` keeps the domains, and gives each server its true address.
    let listed = |it| format!(" s{it}=127.0.0.1:{}@rack{}", 7_400 + it, it / 7);
    let (map, servers) = (folder.path().join("map.toml"), String::from_iter((0..21).map(listed)));
    printed(oncue(&Vec::from_iter(format!("config map {}{servers}", map.display()).split(' '))));
    let mut story =
        Story::of(Cluster::start(folder.path(), &["--servers", "21", "--etcd"]), folder);
    let is_complete = |server| story.disk(server).path().join("complete").exists();
    wait_until("each has heard all the others", || (0..21).all(is_complete));
    story.save("before", "first");
    story.kill_etcd();
    (0..7).for_each(|server| story.stop(server, SIGKILL));
    std::thread::sleep(WARRANT_WAIT);
    story.save("k", "second");
    story.assert_all_are_read();
}
