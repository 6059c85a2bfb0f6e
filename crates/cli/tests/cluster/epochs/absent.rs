//! Starts beside machines that stay off, and beside an etcd that is silent or lost.

use std::fs;
use std::path::Path;
use std::time::Instant;

use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use oncue::{Config, Host, Secret};
use oncue_cache::{MoveEntry, ShardMap};
use oncue_fleet::MapSource;
use oncue_fleet::steward::Survey;
use oncue_rig::DiskState::{Kept, Old};
use oncue_rig::Scratch;
use oncue_testing::{Need, require, wait_until};

use super::{STANDSTILL, Story, read};
use crate::support::{Cluster, printed, signal};

impl Story {
    /// Each server has heard all the others, and the recorders have saved a round.
    fn settled(flags: &[&str]) -> Self {
        let folder = Scratch::new().unwrap();
        let mut story = Self::of(Cluster::start(folder.path(), flags), folder);
        let is_complete = |server| story.disk(server).path().join("complete").exists();
        wait_until("each has heard all the others", || (0..story.pids.len()).all(is_complete));
        story.save("k", "first");
        std::thread::sleep(STANDSTILL);
        story
    }

    fn map(&self) -> ShardMap {
        ShardMap::clone(&MapSource::open(self.cluster.map.as_ref(), None).unwrap().latest())
    }

    fn cluster_status(&self) -> String {
        String::from_utf8(self.run("cluster status").stdout).unwrap()
    }

    fn cut_power_for_good(&mut self, absent: &[usize]) {
        let servers = 0..self.pids.len();
        servers.clone().for_each(|server| self.stop(server, SIGKILL));
        servers.filter(|it| !absent.contains(it)).for_each(|server| self.reboot(server, Kept));
    }

    /// Runs the command that the status prints for the absent, and returns it.
    fn take_advice(&self) -> String {
        let status = self.cluster_status();
        let line = status.lines().find(|it| it.starts_with("absent: ")).expect(&status);
        assert!(line.contains("can lose writes"), "{line}");
        let command = line.split('`').nth(1).unwrap();
        let words = command.strip_prefix("oncue ").unwrap().strip_suffix(" --map FILE").unwrap();
        printed(self.run(words));
        words.into()
    }

    fn await_emptied(&self, servers: &[usize]) {
        wait_until("their replicas have moved", || {
            let counts = self.map().replica_counts();
            servers.iter().all(|&it| counts[it] == 0) && self.run("cluster status").status.success()
        });
    }
}

/// s0 is a steward and a recorder.
#[test]
fn twenty_four_servers_start_without_two_and_one_command_brings_back_their_shards() {
    if !require(Need::Etcd) {
        return;
    }
    let mut story = Story::settled(&["--servers", "24", "--shards", "24", "--etcd"]);
    story.cut_power_for_good(&[0, 13]);
    let whole = "18 of 24 shards have all their replicas ready";
    wait_until(whole, || story.cluster_status().contains(whole));
    assert_eq!(story.take_advice(), "cluster drain s0 s13 --no-wait");
    story.assert_all_are_read();
    story.await_emptied(&[0, 13]);
    story.save("k", "second");
    story.assert_all_are_read();
}

/// The map and 21 disks are from before two drains. The other three servers refuse that map and
/// exit, which is one more than a tenth.
#[test]
fn three_of_twenty_four_servers_that_alone_know_of_the_moves_are_not_passed_over() {
    let mut story = Story::settled(&["--servers", "24", "--shards", "24"]);
    for server in 0..24 {
        story.freeze_and_copy(server);
        signal(story.pids[server].unwrap(), SIGCONT);
    }
    let first_map = fs::read(&story.cluster.map).unwrap();
    for name in ["s1", "s2"] {
        printed(story.run(&format!("cluster drain {name}")));
    }
    story.save("k", "second");
    let mut witnesses = Vec::from_iter(story.map().caches[0].shards[0].iter().copied());
    witnesses.retain(|&it| it != 0);
    witnesses.push((6..).find(|it| !witnesses.contains(it)).unwrap());

    (0..24).for_each(|server| story.stop(server, SIGKILL));
    fs::write(&story.cluster.map, first_map).unwrap();
    (0..24).for_each(|it| story.reboot(it, if witnesses.contains(&it) { Kept } else { Old }));
    story.await_page(0, "they wait for an answer from");
    let ((_gateway, mut client), started) = (story.new_gateway(), Instant::now());
    for key in story.saved.keys().cycle().take_while(|_| started.elapsed() < 3 * STANDSTILL) {
        assert_eq!(read(&mut client, key), None, "{key}");
    }
}

#[test]
fn a_drain_ends_each_wait_for_a_dead_server_and_moves_its_replicas() {
    let faults: [fn(&mut Story); 3] = [
        |story| story.cut_power_for_good(&[2]),
        |story| story.reboot(1, Kept),
        |story| {
            (0..2).for_each(|server| story.stop(server, SIGKILL));
            (0..2).for_each(|server| story.restart(server, Kept));
        },
    ];
    for fault in faults {
        let mut story = Story::settled(&["--servers", "5", "--shards", "5"]);
        story.stop(2, SIGKILL);
        story.save("without", "second");
        fault(&mut story);
        story.await_page(1, "cannot safely go on without s2");
        assert_eq!(story.take_advice(), "cluster drain s2 --no-wait");
        story.assert_all_are_read();
        story.await_emptied(&[2]);
    }
}

/// Shard 4 moves from s5 to s0 and keeps s6, which also holds shards 5 and 6.
#[test]
fn a_drain_ends_the_wait_although_the_power_failed_before_the_map_recorded_a_move() {
    if !require(Need::Etcd) {
        return;
    }
    let mut story = Story::settled(&["--servers", "7", "--shards", "7", "--etcd"]);
    // The move cannot commit until s6 is back, and by then no steward can record it.
    story.stop(6, SIGKILL);
    let ask_for_move = |map: &mut ShardMap| {
        let rank = map.caches[0].shards[4].iter().position(|&it| it == 5).unwrap();
        map.caches[0].moves.insert(4, MoveEntry { rank, to: 0, is_called_off: false });
        Ok(())
    };
    MapSource::open(story.cluster.map.as_ref(), None).unwrap().edit(ask_for_move).unwrap();
    let map_of = |story: &Story, server| {
        ShardMap::load(&story.disk(server).path().join("last.toml")).unwrap()
    };
    wait_until("they have saved that", || {
        (0..6).all(|it| !map_of(&story, it).caches[0].moves.is_empty())
    });
    story.kill_etcd();
    story.restart(6, Kept);
    let secret = Secret::load(Path::new(&story.cluster.map).with_file_name("secret")).unwrap();
    let config = Config { secret, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let (host, map) = (Host::bind(config).unwrap().start().unwrap(), map_of(&story, 0));
    wait_until("the move has committed", || {
        Survey::take(&host.client(), &map).has_unrecorded_replica(&map, &map.servers[0])
    });
    story.save("k", "second");

    (0..7).for_each(|server| story.stop(server, SIGKILL));
    let _etcd = story.start_first_etcd();
    assert!(story.map().caches[0].moves.contains_key(&4));
    (0..6).for_each(|server| story.reboot(server, Kept));
    story.await_page(1, "s6");
    assert_eq!(story.take_advice(), "cluster drain s6 --no-wait");
    story.await_emptied(&[6]);
    story.assert_all_are_read();
}

#[test]
fn a_drain_writes_off_no_server_that_answers() {
    let story = Story::settled(&["--servers", "5", "--shards", "5"]);
    let output = story.run("cluster drain s2 --no-wait");
    assert!(output.stderr.is_empty() && !story.map().servers[2].is_written_off, "{output:?}");
}

#[test]
fn two_servers_reboot_without_etcd_but_a_power_cut_of_all_waits_for_it() {
    if !require(Need::Etcd) {
        return;
    }
    let mut story = Story::settled(&["--servers", "5", "--shards", "5", "--etcd"]);
    story.kill_etcd();
    (0..2).for_each(|server| story.stop(server, SIGKILL));
    (0..2).for_each(|server| story.reboot(server, Kept));
    story.save("k", "second");
    story.assert_all_are_read();
    story.cut_power_for_good(&[]);
    story.await_page(0, "only etcd can tell");
    story.assert_stands_still();
}

#[test]
fn a_server_that_starts_beside_a_silent_etcd_moves_to_the_address_that_it_then_reads() {
    if !require(Need::Etcd) {
        return;
    }
    let mut story = Story::settled(&["--servers", "4", "--shards", "4", "--etcd"]);
    story.stop(3, SIGKILL);
    let own = story.path("own.toml").display().to_string();
    fs::copy(&story.cluster.map, &own).unwrap();
    let words = story.cluster.nodes.servers[3].command.iter_mut();
    words.filter(|it| **it == story.cluster.map).for_each(|it| it.clone_from(&own));
    let shift = |map: &mut ShardMap| {
        let address = &mut map.servers[3].address;
        address.set_port(story.cluster.nodes.servers[3].udp.port() + 50);
        Ok(())
    };
    MapSource::open(story.cluster.map.as_ref(), None).unwrap().edit(shift).unwrap();
    let etcd = story.cluster.nodes.etcd.as_ref().unwrap().pid;
    signal(etcd, SIGSTOP);
    story.restart(3, Kept);
    story.await_page(3, "default/");
    signal(etcd, SIGCONT);
    wait_until("it is at its new address", || story.run("cluster status").status.success());
}
