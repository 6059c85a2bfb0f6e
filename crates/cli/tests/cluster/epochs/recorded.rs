//! Pairs that go back in time unknown to their third, beside a server that has recorded the shard.
//!
//! With one shard, its three servers are the stewards, and s3 is their deputy.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use oncue_cache::ShardMap;
use oncue_fleet::MapSource;
use oncue_rig::DiskState::{self, Empty, Kept, Old};
use oncue_testing::{Need, require, wait_until};

use super::Story;
use crate::secure_etcd::{BY_CERTIFICATE, SecureEtcd};
use crate::support::{Cluster, is_frozen, oncue, printed, signal};

pub(super) const ONE_SHARD: [&str; 4] = ["--shards", "1", "--servers", "4"];
const SEALS: &str = "/data/seals/";
pub(super) const BEHIND: &str =
    "the stewards recorded saved writes that none of its running replicas has";

impl Story {
    /// Keeps saving until this server has a record on its disk from after the first of the writes.
    pub(super) fn save_until_recorded_by(&mut self, server: usize, value: &str) {
        let file = self.disk(server).path().join("records");
        self.save("k", value);
        let late_enough = SystemTime::now() + Duration::from_millis(1_200);
        wait_until("it is recorded", || {
            self.save("k", value);
            fs::metadata(&file).is_ok_and(|it| it.modified().unwrap() > late_enough)
        });
    }

    pub(super) fn status(&self) -> String {
        String::from_utf8(self.run("shard status --timeout-ms 500").stdout).unwrap()
    }

    /// Stops every server, copies each disk, and starts them all again.
    fn back_up(&mut self) {
        let servers = 0..self.pids.len();
        servers.clone().for_each(|server| self.stop(server, SIGKILL));
        servers.clone().for_each(|server| self.disk(server).keep_copy().unwrap());
        servers.clone().for_each(|server| self.restart(server, Kept));
        servers.for_each(|server| self.await_ready(server));
    }

    pub(super) fn freeze_and_copy(&self, server: usize) {
        let pid = self.pids[server].unwrap();
        signal(pid, SIGSTOP);
        wait_until("it is frozen", || is_frozen(pid));
        self.disk(server).keep_copy().unwrap();
    }

    /// Gives the map a new version, in which s0 and s1 listen so many ports after their first ones.
    fn shift_pair(&self, ports: u16) {
        let path = Path::new(&self.cluster.map);
        let mut map = ShardMap::load(path).unwrap();
        for (entry, first) in map.servers.iter_mut().zip(&self.cluster.nodes.servers).take(2) {
            entry.address.set_port(first.udp.port() + ports);
        }
        map.version += 1;
        map.save(path).unwrap();
    }
}

/// The power fails for the deputy too, so only its disk remembers.
#[test]
fn two_old_disks_give_no_answer_although_the_third_knows_no_better() {
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    story.stop(2, SIGKILL);
    story.copy_pair();
    story.save_until_recorded_by(3, "second");
    (0..4).for_each(|server| story.stop(server, SIGKILL));
    let (disk, true_disk) = (story.disk(1), story.folder.path().join("true"));
    fs::rename(disk.path(), &true_disk).unwrap();
    (0..4).for_each(|server| story.reboot(server, if server < 2 { Old } else { Kept }));
    story.assert_stands_still();
    wait_until("all say why", || story.status().matches(BEHIND).count() == 3);

    story.stop(1, SIGTERM);
    let export = oncue(&["shard", "export", disk.path().to_str().unwrap()]);
    assert!(!export.status.success() && !export.stdout.is_empty(), "it knows that it is old");
    fs::remove_dir_all(disk.path()).and_then(|()| fs::rename(true_disk, disk.path())).unwrap();
    story.reboot(1, Kept);
    story.assert_all_are_read();
}

/// Three servers. s2 is down, and s0 and s1 are copied before they save more.
fn save_without_the_third(flags: &[&str]) -> Story {
    let mut story = Story::begin_with(flags, "first");
    story.stop(2, SIGKILL);
    story.copy_pair();
    story.save("k", "second");
    story
}

fn save_until_etcd_has_recorded(story: &mut Story) {
    let source = MapSource::open(story.cluster.map.as_ref(), None).unwrap();
    let mut seen = BTreeSet::new();
    wait_until("etcd has had several records", || {
        story.save("k", "second");
        seen.insert(source.kept_entries().unwrap());
        seen.len() > 3
    });
}

/// Any further servers keep their disks.
pub(super) fn cut_power(story: &mut Story, disks: [DiskState; 3]) {
    let servers = 0..story.pids.len();
    servers.clone().for_each(|server| story.stop(server, SIGKILL));
    servers.for_each(|server| story.reboot(server, disks.get(server).copied().unwrap_or(Kept)));
}

#[test]
fn etcd_stops_two_bad_disks_of_three_and_no_sound_ones() {
    if !require(Need::Etcd) {
        return;
    }
    for (disks, stops) in
        [([Old, Old, Kept], true), ([Old, Empty, Kept], true), ([Empty, Kept, Kept], false)]
    {
        let mut story = save_without_the_third(&["--shards", "1", "--etcd"]);
        save_until_etcd_has_recorded(&mut story);
        cut_power(&mut story, disks);
        if stops {
            story.assert_stands_still();
            story.await_page(0, BEHIND);
        } else {
            story.assert_all_are_read();
        }
    }
}

#[test]
fn the_record_in_etcd_moves_with_the_map() {
    if !require(Need::Etcd) {
        return;
    }
    for moves_first in [true, false] {
        let mut story = save_without_the_third(&["--shards", "1", "--etcd"]);
        if moves_first {
            story.move_map();
            story.await_gap(false);
        }
        save_until_etcd_has_recorded(&mut story);
        (0..2).for_each(|server| story.stop(server, SIGKILL));
        story.move_map();
        cut_power(&mut story, [Old, Old, Kept]);
        story.assert_stands_still();
        story.await_page(0, BEHIND);
    }
}

/// Three servers, of which s2 is down.
fn begin_with_a_full_etcd() -> (Story, oncue_rig::Process) {
    leave_a_pair_with_a_full_etcd("3")
}

/// Of so many servers, only s0 and s1 run.
pub(super) fn leave_a_pair_with_a_full_etcd(servers: &str) -> (Story, oncue_rig::Process) {
    let mut story = Story::begin_with(&["--shards", "1", "--servers", servers, "--etcd"], "first");
    let ip = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
    let (launch, url) = oncue_rig::etcd(ip.into(), &story.folder.path().join("small"));
    let etcd = launch.args(["--quota-backend-bytes=1000000"]).spawn().unwrap();
    story.cluster.nodes.etcd.as_mut().unwrap().url = url;
    wait_until("it is up", || story.etcdctl(&["get", "x"]).status.success());
    story.move_map();
    (2..story.pids.len()).for_each(|server| story.stop(server, SIGKILL));
    let ballast = "x".repeat(100_000);
    wait_until("it is full", || !story.etcdctl(&["put", "x", &ballast]).status.success());
    (story, etcd)
}

#[test]
fn the_status_says_that_a_full_etcd_records_nothing() {
    let Some((story, _etcd)) = require(Need::Etcd).then(begin_with_a_full_etcd) else { return };
    wait_until("it says so", || {
        String::from_utf8_lossy(&story.run("cluster status").stdout).contains("etcd is full")
    });
}

#[test]
fn two_old_disks_give_no_answer_although_etcd_is_full() {
    let Some((mut story, _etcd)) = require(Need::Etcd).then(begin_with_a_full_etcd) else { return };
    story.copy_pair();
    story.save("k", "second");
    std::thread::sleep(super::STANDSTILL);
    cut_power(&mut story, [Old, Old, Kept]);
    (0..3).for_each(|_| story.assert_stands_still());
}

impl Story {
    fn await_gap(&self, is_open: bool) {
        let source = MapSource::open(self.cluster.map.as_ref(), None).unwrap();
        wait_until("the record says whether it is whole", || match source.kept_entries() {
            Ok(_) => !is_open,
            Err(error) => is_open && error.to_string().contains(SEALS),
        });
    }

    /// The servers' file stays as it is. The command may miss a slow server, so this repeats it.
    fn move_behind_login(&self, new: &SecureEtcd, leaves_gap: bool) {
        fs::copy(self.folder.path().join("secret"), new.path("secret")).unwrap();
        wait_until("the command has heard those that run", || {
            printed(new.administer("del /oncue/map"));
            fs::copy(&self.cluster.map, new.path("map.toml")).unwrap();
            printed(new.use_etcd(&format!("{} {BY_CERTIFICATE}", new.url)));
            let source = MapSource::open(&new.path("map.toml"), None).unwrap();
            source.kept_entries().is_err() == leaves_gap
        });
    }

    pub(super) fn make_room_in_etcd(&self) {
        let answer = printed(self.etcdctl(&["del", "x", "-w", "fields"]));
        let revision = answer.lines().find_map(|it| it.strip_prefix("\"Revision\" : ")).unwrap();
        for words in [&["compact", "--physical", revision][..], &["defrag"], &["alarm", "disarm"]] {
            printed(self.etcdctl(words));
        }
    }
}

#[test]
fn sound_disks_go_on_once_a_full_etcd_has_caught_up_or_an_operator_has_spoken() {
    for has_room_first in [true, false] {
        let Some((mut story, _etcd)) = require(Need::Etcd).then(begin_with_a_full_etcd) else {
            return;
        };
        story.save("k", "second");
        story.await_gap(true);
        if has_room_first {
            story.make_room_in_etcd();
            story.await_gap(false);
        }
        cut_power(&mut story, [Kept; 3]);
        if !has_room_first {
            story.make_room_in_etcd();
            (0..3).for_each(|_| story.assert_stands_still());
            assert!(String::from_utf8_lossy(&story.run("cluster status").stdout).contains(SEALS));
            printed(story.etcdctl(&["del", "--prefix", "/new/data/seals/"]));
        }
        story.assert_all_are_read();
    }
}

#[test]
#[ignore = "known bug: a-broken-seal-holds-up-a-replacement"]
fn a_dead_server_is_replaced_although_its_seal_is_broken() {
    let Some((mut story, _etcd)) = require(Need::Etcd).then(begin_with_a_full_etcd) else { return };
    let source = MapSource::open(story.cluster.map.as_ref(), None).unwrap();
    wait_until("the seal of s0 is broken", || {
        story.save("k", "second");
        source.kept_entries().is_err_and(|it| it.to_string().contains("writes of s0"))
    });
    story.restart(2, Kept);
    story.await_ready(2);
    story.stop(0, SIGKILL);
    story.make_room_in_etcd();

    let ip = story.cluster.nodes.servers[0].udp.ip();
    printed(story.run(&format!("cluster replace s0 s3={ip}:7503 --no-wait")));
    let (_heir, started) = (crate::fleet::serve(&story.cluster, 3), Instant::now());
    wait_until("s0 leaves the map", || {
        assert!(started.elapsed() < 2 * super::STANDSTILL, "it waits: {:?}", source.unrecorded());
        source.refresh().unwrap().server_index("s0").is_err()
    });
    story.assert_all_are_read();
}

#[test]
fn a_pair_that_lacks_the_login_of_a_new_etcd_leaves_no_old_disks_to_answer() {
    for follows in [false, true] {
        let Some(new) = SecureEtcd::start() else { return };
        let mut story = Story::begin_with(&["--shards", "1", "--etcd"], "first");
        story.stop(2, SIGKILL);
        story.move_behind_login(&new, true);
        story.copy_pair();
        story.save("k", "second");
        if !follows {
            (0..2).for_each(|server| story.stop(server, SIGKILL));
        }
        ShardMap::load(&new.path("map.toml")).unwrap().save(story.cluster.map.as_ref()).unwrap();
        if follows {
            story.await_gap(false);
            cut_power(&mut story, [Kept; 3]);
            story.assert_all_are_read();
        } else {
            cut_power(&mut story, [Old, Old, Kept]);
            (0..3).for_each(|_| story.assert_stands_still());
        }
    }
}

/// The third dies after the move, so no seal is broken.
#[test]
fn what_a_pair_has_recorded_in_the_etcd_that_the_map_has_left_stops_its_old_disks() {
    let Some(new) = SecureEtcd::start() else { return };
    let mut story = Story::begin_with(&["--shards", "1", "--etcd"], "first");
    story.move_behind_login(&new, false);
    story.stop(2, SIGKILL);
    story.copy_pair();
    let mut seen = BTreeSet::new();
    wait_until("the closed etcd has had several records", || {
        story.save("k", "second");
        seen.insert(story.etcdctl(&["get", "--prefix", "/oncue/map/data/reached/"]).stdout);
        seen.len() > 3
    });
    (0..2).for_each(|server| story.stop(server, SIGKILL));
    fs::copy(new.path("map.toml"), &story.cluster.map).unwrap();
    cut_power(&mut story, [Old, Old, Kept]);
    story.await_page(0, BEHIND);
    story.kill_etcd();
    cut_power(&mut story, [Old, Old, Kept]);
    story.await_page(0, BEHIND);
    story.assert_stands_still();
}

/// The recorder's machine has not rebooted, so its proof shows that its folder has gone back.
#[test]
fn a_recorder_that_knows_its_disk_to_be_old_vouches_for_no_old_pair() {
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    wait_until("its map is complete", || story.disk(3).path().join("complete").exists());
    story.stop(2, SIGKILL);
    story.save_until_recorded_by(3, "first");
    story.copy_pair();
    story.freeze_and_copy(3);
    signal(story.pids[3].unwrap(), SIGCONT);
    story.save_until_recorded_by(3, "second");
    story.save_until_recorded_by(3, "second");
    (0..4).for_each(|server| story.stop(server, SIGKILL));
    story.restart(3, Old);
    (0..3).for_each(|server| story.reboot(server, if server < 2 { Old } else { Kept }));
    story.await_page(0, "is lost on s3");
    story.assert_stands_still();
}

/// The trusted disk is from before versions that no epoch's usual skip would clear.
fn lose_many_versions(mut story: Story, await_record: fn(&mut Story)) {
    let version = |story: &mut Story| {
        story.save("k", "any");
        let mut lines = Vec::new();
        wait_until("it is read", || {
            lines = story.cluster.connect(0).until_no_op("gets k0\r\n");
            lines.len() == 3
        });
        lines[0].rsplit(' ').next().unwrap().parse::<u64>().unwrap()
    };
    story.stop(2, SIGKILL);
    story.disk(2).keep_copy().unwrap();
    story.restart(2, Kept);
    while version(&mut story) < (1 << 26) + (1 << 23) {
        let status = story.status();
        if let Some(leader) = (0..3).find(|it| status.contains(&format!("on s{it}: leader"))) {
            story.restart(leader, Kept);
            story.await_ready(leader);
        }
    }
    await_record(&mut story);
    let lost = version(&mut story);
    cut_power(&mut story, [Empty, Empty, Old]);
    story.trust_one_of(&[2]);
    assert!(version(&mut story) > lost);
}

#[test]
fn a_forced_recovery_gives_no_version_that_a_recorder_has_seen() {
    let story = Story::begin_with(&ONE_SHARD, "first");
    lose_many_versions(story, |story| story.save_until_recorded_by(3, "second"));
}

#[test]
fn among_three_servers_a_forced_recovery_gives_no_version_that_etcd_has_seen() {
    if require(Need::Etcd) {
        lose_many_versions(Story::begin_with(&["--shards", "1", "--etcd"], "first"), |story| {
            let ceilings = || story.etcdctl(&["get", "--prefix", "/oncue/map/data/ceilings/"]);
            wait_until("etcd has a ceiling", || !ceilings().stdout.is_empty());
        });
    }
}

/// No server has followed the move, and none can say so afterwards.
#[test]
fn three_servers_that_stop_for_the_login_of_a_new_etcd_need_no_operator() {
    let Some(new) = SecureEtcd::start() else { return };
    let mut story = Story::begin_with(&["--shards", "1", "--etcd"], "first");
    story.move_behind_login(&new, false);
    (0..3).for_each(|server| story.stop(server, SIGKILL));
    fs::copy(new.path("map.toml"), &story.cluster.map).unwrap();
    cut_power(&mut story, [Kept; 3]);
    story.assert_all_are_read();
}

#[test]
fn a_power_cut_just_after_a_cache_is_added_to_a_new_cluster_stops_no_shard() {
    if !require(Need::Etcd) {
        return;
    }
    let folder = oncue_rig::Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "5", "--etcd"]);
    assert!(cluster.nodes.servers.iter().all(|it| !it.data_dir.join("records-lost").exists()));
    let mut story = Story::of(cluster, folder);
    printed(story.run("cache add more --shards 3"));
    (0..5).for_each(|server| story.stop(server, SIGKILL));
    (0..5).for_each(|server| story.reboot(server, Kept));
    (0..5).for_each(|server| story.await_ready(server));
    wait_until("every shard serves", || story.run("shard status").status.success());
}

#[test]
fn an_idle_shard_is_recorded_again_when_etcd_has_lost_its_record() {
    if !require(Need::Etcd) {
        return;
    }
    let story = save_without_the_third(&["--shards", "1", "--etcd"]);
    let source = MapSource::open(story.cluster.map.as_ref(), None).unwrap();
    for _ in 0..3 {
        wait_until("etcd has a record", || !source.kept_entries().unwrap().is_empty());
        let mut delete = std::process::Command::new("etcdctl");
        delete.args(["--endpoints", &story.cluster.nodes.etcd.as_ref().unwrap().url]);
        delete.args(["del", "--prefix", "/oncue/map/data/reached/"]);
        assert_ne!(printed(delete.output().unwrap()).trim(), "0");
    }
}

/// The frozen processes wake as restored images of their memory would: they never stopped.
#[test]
fn a_running_pair_that_has_lost_recorded_writes_stops_and_keeps_its_log() {
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    (0..2).for_each(|server| story.freeze_and_copy(server));
    story.stop(2, SIGKILL);
    story.shift_pair(50);
    story.restart(2, Kept);
    let successors = [0, 1].map(|server| {
        let mut entry = story.cluster.nodes.servers[server].clone();
        for word in &mut entry.command {
            if Path::new(word) == entry.data_dir {
                word.push_str(".old");
            } else if *word == entry.http.to_string() {
                *word = format!("{}:{}", entry.http.ip(), entry.http.port() + 50);
            }
        }
        story.cluster.reboot(&entry)
    });
    story.save_until_recorded_by(3, "second");
    drop(successors);
    story.stop(2, SIGKILL);
    story.shift_pair(0);

    let woke_at = Instant::now();
    (0..2).for_each(|server| signal(story.pids[server].unwrap(), SIGCONT));
    (0..2).for_each(|server| story.await_page(server, "the stewards recorded"));
    println!("the pair stopped after {:?}", woke_at.elapsed());
    assert_eq!(story.status().matches("oncue shard trust default/0").count(), 2);
    story.assert_stands_still();

    story.restart(2, Kept);
    story.trust_one_of(&[2]);
    story.assert_all_are_read();
    story.await_ready(0);
}

/// Backs the whole cluster up, saves more, and then restores the shard's three disks.
fn restore_from_backups(deputys_disk: DiskState) -> Story {
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    story.save_until_recorded_by(3, "backed-up");
    story.back_up();
    let backed_up = story.saved.clone();
    story.save_until_recorded_by(3, "lost");
    (0..4).for_each(|server| story.stop(server, SIGKILL));
    (0..4).for_each(|server| story.reboot(server, if server < 3 { Old } else { deputys_disk }));
    story.saved = backed_up;
    story
}

#[test]
fn a_cluster_that_is_restored_whole_goes_on_by_itself() {
    restore_from_backups(Old).assert_all_are_read();
}

#[test]
fn three_old_disks_stop_until_one_is_trusted() {
    let story = restore_from_backups(Kept);
    (0..3).for_each(|server| story.await_page(server, BEHIND));
    story.trust_one_of(&[0, 1, 2]);
    story.assert_all_are_read();
}
