//! Restarts, founding and `shard trust`, with the wrong disks and at the worst times.
//!
//! A shard may refuse calls here, but a saved write must never read as wrong or missing.

mod absent;
mod apart;
mod copies;
mod four;
mod limits;
mod overruled;
mod recorded;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{self, SIGKILL, SIGTERM};
use oncue_cache::{MoveEntry, ServerEntry, ServerState, ShardMap};
use oncue_fleet::MapSource;
use oncue_rig::DiskState::{self, Empty, Kept, Old};
use oncue_rig::{Disk, Process, Scratch};
use oncue_testing::wait_until;

use crate::support::{Cluster, Memcached, is_gone, oncue, printed, respawn, signal};

/// Longer than any wait after which a shard goes on by itself.
const STANDSTILL: Duration = Duration::from_secs(4);

/// A cluster, and every write that it has acknowledged.
struct Story {
    restarted: Vec<Process>,
    pids: Vec<Option<u32>>,
    saved: BTreeMap<String, String>,
    cluster: Cluster,
    folder: Scratch,
}

impl Story {
    /// Three servers and one shard, with keys `k0` to `k19` on every disk.
    fn begin(value: &str) -> Self {
        Self::begin_with(&["--shards", "1"], value)
    }

    fn of(cluster: Cluster, folder: Scratch) -> Self {
        let pids = cluster.nodes.servers.iter().map(|server| Some(server.pid)).collect();
        Self { restarted: Vec::new(), pids, saved: BTreeMap::new(), cluster, folder }
    }

    fn begin_with(flags: &[&str], value: &str) -> Self {
        Self::begin_in(Scratch::new().unwrap(), flags, value)
    }

    fn begin_in(folder: Scratch, flags: &[&str], value: &str) -> Self {
        let mut story = Self::of(Cluster::start(folder.path(), flags), folder);
        story.save("k", value);
        // A replica that is ready after a restart has flushed all that came before.
        for server in 0..story.pids.len() {
            story.stop(server, SIGTERM);
            story.restart(server, Kept);
            story.await_ready(server);
        }
        story
    }

    fn disk(&self, server: usize) -> Disk {
        Disk::create(&self.cluster.nodes.servers[server].data_dir).unwrap()
    }

    fn stop(&mut self, server: usize, with: Signal) {
        if let Some(pid) = self.pids[server].take() {
            signal(pid, with);
            wait_until("it is gone", || is_gone(pid));
        }
    }

    fn restart(&mut self, server: usize, disk: DiskState) {
        self.start_by(server, disk, |cluster| respawn(&cluster.nodes.servers[server].command));
    }

    fn reboot(&mut self, server: usize, disk: DiskState) {
        self.start_by(server, disk, |cluster| cluster.reboot(&cluster.nodes.servers[server]));
    }

    fn start_by(&mut self, server: usize, disk: DiskState, start: impl Fn(&Cluster) -> Process) {
        self.stop(server, SIGKILL);
        self.disk(server).restore(disk).unwrap();
        let process = start(&self.cluster);
        self.pids[server] = Some(process.pid());
        self.restarted.push(process);
    }

    #[track_caller]
    fn await_page(&self, server: usize, words: &str) {
        wait_until(words, || self.cluster.http(server, "/ready").contains(words));
    }

    #[track_caller]
    fn await_ready(&self, server: usize) {
        self.await_page(server, "HTTP/1.0 200");
    }

    fn run(&self, words: &str) -> Output {
        crate::support::run(&self.cluster, words)
    }

    #[track_caller]
    fn await_refusal(&self, words: &str, reason: &str) {
        wait_until(reason, || complaint(self.run(words)).contains(reason));
    }

    fn move_map(&self) {
        let url = &self.cluster.nodes.etcd.as_ref().unwrap().url;
        printed(self.run(&format!("cluster use-etcd {url} --key /new")));
    }

    fn etcdctl(&self, words: &[&str]) -> Output {
        let url = &self.cluster.nodes.etcd.as_ref().unwrap().url;
        Command::new("etcdctl").args(["--endpoints", url]).args(words).output().unwrap()
    }

    /// Trusts the first of these servers that the command accepts.
    #[track_caller]
    fn trust_one_of(&self, servers: &[usize]) {
        let trust = |server| self.run(&format!("shard trust default/0 --server s{server} --force"));
        wait_until("one is trusted", || servers.iter().any(|it| trust(it).status.success()));
        servers.iter().for_each(|&server| self.await_ready(server));
    }

    /// Enough keys to reach every shard.
    #[track_caller]
    fn save(&mut self, prefix: &str, value: &str) {
        let mut client = self.cluster.connect(0);
        for number in 0..20 * (self.pids.len() - 2) {
            let (key, value) = (format!("{prefix}{number}"), format!("{value}-{number}"));
            let set = format!("set {key} 0 0 {}\r\n{value}\r\n", value.len());
            wait_until("it is saved", || client.first_line(&set) == "STORED\r\n");
            self.saved.insert(key, value);
        }
    }

    /// Writes until the server has a snapshot, and returns that file.
    fn await_snapshot(&self, server: usize) -> PathBuf {
        let (mut client, ballast) = (self.cluster.connect(0), "x".repeat(1_000_000));
        let find = || {
            let files = fs::read_dir(self.disk(server).path().join("snapshots")).unwrap();
            files.map(|it| it.unwrap().path()).find(|path| path.extension().is_none())
        };
        wait_until("it has a snapshot", || {
            client.first_line(&format!("set ballast 0 0 1000000\r\n{ballast}\r\n"));
            find().is_some()
        });
        find().unwrap()
    }

    /// A gateway that remembers a later state would hide a loss by refusing, so this one is new.
    fn new_gateway(&self) -> (Process, Memcached) {
        self.gateway_with(&self.cluster.map)
    }

    fn gateway_with(&self, map: &str) -> (Process, Memcached) {
        let address = (self.cluster.nodes.gateways[1].memcached.ip(), 7412).into();
        let words = [crate::support::ONCUE, "gateway", "--log-level=error", "--map"];
        let rest = [map.into(), format!("--listen={address}")];
        (respawn(&[&words.map(String::from)[..], &rest].concat()), Memcached::connect(address))
    }

    #[track_caller]
    fn assert_all_are_read(&self) {
        let (_gateway, mut client) = self.new_gateway();
        for (key, value) in &self.saved {
            wait_until("a saved key is read", || {
                read(&mut client, key).inspect(|found| assert_eq!(found, value, "{key}")).is_some()
            });
        }
    }

    #[track_caller]
    fn assert_stands_still(&self) {
        let (_gateway, client) = self.new_gateway();
        self.assert_stands_still_for(client);
    }

    #[track_caller]
    fn assert_stands_still_for(&self, mut client: Memcached) {
        let started = Instant::now();
        for key in self.saved.keys().cycle().take_while(|_| started.elapsed() < STANDSTILL) {
            assert_eq!(read(&mut client, key), None, "{key}");
            assert!(client.first_line("set intruder 0 0 1\r\nx\r\n").starts_with("SERVER_ERROR"));
        }
    }

    /// The one folder that a server has set aside.
    fn set_aside(&self, server: usize) -> String {
        let folders = fs::read_dir(self.disk(server).path().join("set-aside")).unwrap();
        let folders = Vec::from_iter(folders.map(|it| it.unwrap().path().display().to_string()));
        assert_eq!(folders.len(), 1, "{folders:?}");
        folders[0].clone()
    }

    /// The commands that `shard export` makes of that.
    fn export(&self, server: usize) -> String {
        printed(oncue(&["shard", "export", &self.set_aside(server)]))
    }

    /// The same for a replica that was killed or frozen just after its writes. Each entry says that
    /// the write before it was saved, so only the last may be doubtful.
    fn export_with_last_write(&self, server: usize) -> String {
        let scratch = Scratch::new().unwrap();
        let (folder, doubtful) = (self.set_aside(server), scratch.path().join("doubtful"));
        let output = oncue(&["shard", "export", &folder, "--doubtful", doubtful.to_str().unwrap()]);
        let (error, doubtful) = (String::from_utf8(output.stderr), fs::read_to_string(doubtful));
        let (error, doubtful) = (error.unwrap(), doubtful.unwrap());
        let is_unconfirmed =
            |gap: &str| gap.contains("had not learnt") || gap.ends_with("doubtful");
        let mut gaps = error.split(". The cache held").next().unwrap().split("; ");
        assert!(output.status.success() || error.contains("had not learnt"), "{error}");
        assert!(output.status.success() || gaps.all(is_unconfirmed), "{error}");
        assert!(doubtful.lines().count() <= 2, "{doubtful}");
        String::from_utf8(output.stdout).unwrap() + &doubtful
    }
}

/// `None` if the read is refused.
fn read(client: &mut Memcached, key: &str) -> Option<String> {
    // A `get` that fails with nothing behind it would end the connection.
    match &client.until_no_op(&format!("get {key}\r\n"))[..] {
        [error] if error.starts_with("SERVER_ERROR") => None,
        [end] if end == "END" => Some("not found".into()),
        [_, value, end] if end == "END" => Some(value.clone()),
        lines => panic!("{lines:?}"),
    }
}

#[track_caller]
fn complaint(output: Output) -> String {
    assert!(!output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr).unwrap()
}

fn go_on_beside_a_dead_server(stop_with: Signal) {
    let mut story = Story::begin_with(&["--servers", "5"], "first");
    story.stop(2, SIGKILL);
    story.save("without", "second");
    story.stop(1, stop_with);
    story.restart(1, Kept);
    story.save("after", "third");
    story.assert_all_are_read();
}

#[test]
fn a_clean_restart_beside_a_dead_server_stops_no_shard() {
    go_on_beside_a_dead_server(SIGTERM);
}

#[test]
fn a_crash_beside_a_dead_server_stops_no_shard() {
    go_on_beside_a_dead_server(SIGKILL);
}

#[test]
fn a_reboot_beside_a_dead_server_waits_for_it() {
    let mut story = Story::begin("first");
    story.stop(2, SIGKILL);
    story.save("without", "second");
    story.reboot(1, Kept);
    story.await_page(1, "cannot safely go on without s2");
    // Another restart must not turn the doubt into a proof.
    story.restart(1, Kept);
    (0..2).for_each(|server| story.await_page(server, "cannot safely go on without s2"));
    story.assert_stands_still();
    story.restart(2, Kept);
    story.assert_all_are_read();
}

#[test]
fn a_pair_that_restarts_beside_a_dead_server_waits_until_one_is_trusted() {
    let mut story = Story::begin("first");
    story.stop(2, SIGKILL);
    story.save("without", "second");
    (0..2).for_each(|server| story.stop(server, SIGKILL));
    (0..2).for_each(|server| story.restart(server, Kept));
    story.assert_stands_still();
    assert!(String::from_utf8_lossy(&story.run("shard status").stdout).contains("without s2"));
    story.trust_one_of(&[0, 1]);
    story.assert_all_are_read();
}

/// The server that returns was trusted more often than the one that is trusted last.
#[test]
fn a_server_that_was_trusted_earlier_erases_nothing_when_it_returns() {
    let mut story = Story::begin("early");
    story.stop(2, SIGKILL);
    for _ in 0..2 {
        story.reboot(1, Kept);
        story.trust_one_of(&[0, 1]);
    }
    story.stop(0, SIGKILL);
    story.reboot(1, Empty);
    story.reboot(2, Kept);
    story.trust_one_of(&[2, 1]);
    story.save("late", "late");
    story.restart(0, Kept);
    story.await_ready(0);
    story.assert_all_are_read();
    story.stop(2, SIGKILL);
    story.assert_all_are_read();
}

/// The operator's change reaches the servers' own copy of the map only after the dead one is back.
#[test]
fn writes_after_a_trust_survive_although_the_servers_read_a_copy_of_the_map() {
    let mut story = Story::begin("first");
    let copy = story.folder.path().join("copy.toml").display().to_string();
    fs::copy(&story.cluster.map, &copy).unwrap();
    for server in 0..3 {
        let words = story.cluster.nodes.servers[server].command.iter_mut();
        words.filter(|word| **word == story.cluster.map).for_each(|word| word.clone_from(&copy));
        story.restart(server, Kept);
        story.await_ready(server);
    }
    // The leader has the longest log, and is the one that reboots.
    wait_until("s0 leads", || {
        String::from_utf8_lossy(&story.run("shard status").stdout).contains("on s0: leader")
    });
    story.stop(2, SIGKILL);
    story.reboot(0, Kept);
    let trust = |server| story.run(&format!("shard trust default/0 --server s{server} --force"));
    wait_until("one is trusted", || (0..2).any(|server| trust(server).status.success()));
    story.restart(2, Kept);
    story.save("later", "second");
    ShardMap::load(Path::new(&story.cluster.map)).unwrap().save(Path::new(&copy)).unwrap();
    (0..3).for_each(|server| story.await_ready(server));
    story.assert_all_are_read();
}

/// s0 is moving to s3, which is filled and waits for s2. Then s0 and s1 lose their disks.
#[test]
fn trust_copies_the_writes_that_only_an_incoming_replica_has() {
    let mut story = Story::begin("first");
    story.stop(2, SIGKILL);
    let address = (story.cluster.nodes.servers[0].udp.ip(), 7503).into();
    let source = MapSource::open(Path::new(&story.cluster.map), None).unwrap();
    let ask_for_move = |map: &mut ShardMap| {
        map.servers.push(ServerEntry::new("s3", address));
        map.servers[0].state = ServerState::Draining;
        map.caches[0].moves.insert(0, MoveEntry { rank: 0, to: 3, is_called_off: false });
        Ok(())
    };
    source.edit(ask_for_move).unwrap();
    let _incoming = crate::fleet::serve(&story.cluster, 3);
    story.save("later", "second");
    wait_until("s3 has every key", || {
        let status = story.run("shard status --timeout-ms 200").stdout;
        String::from_utf8_lossy(&status).contains("on s3: not ready, 40 keys")
    });
    (0..2).for_each(|server| story.stop(server, SIGKILL));
    (0..2).for_each(|server| story.restart(server, Empty));
    story.restart(2, Kept);
    story.trust_one_of(&[2]);
    story.assert_all_are_read();
}

/// Has s2 overrule s0 and s1, and then die. Those two return with their proofs and their old map,
/// which `meanwhile` is given while the new epoch runs.
fn overrule_a_pair<T>(servers: &str, meanwhile: fn(&Story, &str) -> T) -> (Story, T) {
    let mut story = Story::begin_with(&["--shards", "1", "--servers", servers], "first");
    let old_map = story.folder.path().join("old.toml").display().to_string();
    fs::copy(&story.cluster.map, &old_map).unwrap();
    (0..2).for_each(|server| story.stop(server, SIGKILL));
    story.disk(1).keep_copy().unwrap();
    story.reboot(1, Empty);
    story.trust_one_of(&[2, 1]);
    story.save("k", "second");
    let result = meanwhile(&story, &old_map);
    (1..3).for_each(|server| story.stop(server, SIGKILL));
    let words = story.cluster.nodes.servers[..3].iter_mut().flat_map(|server| &mut server.command);
    words.filter(|word| **word == story.cluster.map).for_each(|word| word.clone_from(&old_map));
    story.restart(0, Kept);
    story.restart(1, Old);
    (story, result)
}

fn refuse_a_client_that_knows_better(gateway: fn(&Story, &str) -> (Process, Memcached)) {
    let (mut story, (_gateway, client)) = overrule_a_pair("3", gateway);
    (0..2).for_each(|server| story.await_page(server, "cannot safely go on without s2"));
    // A stand-in with an empty disk lets them go on, and nobody who knows better has reached them.
    story.reboot(2, Empty);
    (0..2).for_each(|server| story.await_ready(server));
    story.stop(2, SIGKILL);
    (0..2).for_each(|server| story.await_ready(server));
    story.assert_stands_still_for(client);
}

#[test]
fn an_overruled_pair_serves_no_client_that_has_the_new_map() {
    refuse_a_client_that_knows_better(|story, _| story.new_gateway());
}

#[test]
fn an_overruled_pair_serves_no_client_that_has_read_in_the_new_epoch() {
    refuse_a_client_that_knows_better(|story, old_map| {
        let (gateway, mut client) = story.gateway_with(old_map);
        wait_until("it reads", || read(&mut client, "k0").is_some());
        (gateway, client)
    });
}

/// The fourth server has no replica of the shard, but it has the map.
#[test]
fn an_overruled_pair_is_stopped_by_a_server_of_other_shards() {
    let (story, ()) = overrule_a_pair("4", |_, _| ());
    (0..2).for_each(|server| story.await_page(server, "give this server the latest map"));
}

#[test]
fn an_empty_replica_is_not_trusted_over_an_intact_one() {
    let mut story = Story::begin("intact");
    story.stop(2, SIGKILL);
    story.restart(1, Empty);
    for flag in ["", " --force"] {
        let words = format!("shard trust default/0 --server s1{flag}");
        story.await_refusal(&words, "has a more advanced log on s0");
    }
    story.await_refusal("shard trust default/0 --server s0", "add --force");
    story.restart(2, Kept);
    story.assert_all_are_read();
}

#[test]
fn writes_that_are_given_up_are_set_aside_and_can_be_exported() {
    let mut story = Story::begin("kept");
    story.stop(2, SIGKILL);
    // Enough for a snapshot, so that what is set aside is in both that and the log.
    story.save("early", "given-up");
    story.await_snapshot(0);
    let mut client = story.cluster.connect(0);
    client.expect("delete ballast\r\nset brief 7 500 1\r\nx\r\n", "DELETED\r\nSTORED\r\n");
    story.save("late", "given-up");
    story.stop(0, SIGKILL);
    story.reboot(1, Empty);
    story.reboot(2, Kept);
    story.trust_one_of(&[2, 1]);
    story.reboot(0, Kept);
    story.await_ready(0);
    client.expect("get early0 late0\r\n", "END\r\n");

    let commands = story.export_with_last_write(0);
    assert!(commands.contains("set brief 7 ") && !commands.contains("set brief 7 0 "));
    assert_eq!(commands.lines().count(), 2 * (story.saved.len() + 1));
    client.expect(&commands, &"STORED\r\n".repeat(story.saved.len() + 1));
    story.assert_all_are_read();
    let own_folder = story.disk(0).path().display().to_string();
    assert!(complaint(oncue(&["shard", "export", &own_folder])).contains("stop it first"));
}

/// All three disks go back and go on, and then s2 gets back the one from the first, shorter log.
#[test]
fn of_two_logs_that_meet_the_shorter_can_be_trusted_and_the_other_exported() {
    let mut story = Story::begin("early");
    let copy = |story: &Story, server: usize, name: &str| {
        let (from, to) = (story.disk(server), story.folder.path().join(format!("{name}{server}")));
        assert!(Command::new("cp").arg("-r").arg(from.path()).arg(to).status().unwrap().success());
    };
    let put_back = |story: &Story, server: usize, name: &str| {
        let folder = story.disk(server).path().to_owned();
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(story.folder.path().join(format!("{name}{server}")), folder).unwrap();
    };
    (0..3).for_each(|server| story.stop(server, SIGKILL));
    (0..3).for_each(|server| copy(&story, server, "old"));
    (0..3).for_each(|server| story.reboot(server, Kept));
    story.save("first", "kept");
    story.stop(2, SIGTERM);
    story.restart(2, Kept);
    story.await_ready(2);
    (0..3).for_each(|server| story.stop(server, SIGKILL));
    copy(&story, 2, "first");
    (0..3).for_each(|server| put_back(&story, server, "old"));
    (0..3).for_each(|server| story.reboot(server, Kept));
    let (gateway, mut client) = story.new_gateway();
    for _ in 0..100 {
        wait_until("it is saved", || {
            client.first_line("set second 0 0 1\r\nx\r\n") == "STORED\r\n"
        });
    }
    drop(gateway);

    story.stop(2, SIGKILL);
    put_back(&story, 2, "first");
    story.reboot(2, Kept);
    wait_until("the status says so", || {
        String::from_utf8_lossy(&story.run("shard status").stdout).contains("its log differs")
    });
    story.trust_one_of(&[2]);
    story.assert_all_are_read();
    story.await_ready(0);
    assert!(story.export(0).contains("set second "));
}

#[test]
fn three_empty_disks_deny_no_key_and_are_founded_again_only_by_force() {
    let mut story = Story::begin("old");
    let map = fs::read(&story.cluster.map).unwrap();
    assert!(printed(story.run("cluster found")).contains("founded 0 of 1"));
    assert!(printed(story.run("cluster found --force")).contains("founded 0 of 1"));
    story.assert_all_are_read();

    (0..3).for_each(|server| story.stop(server, SIGKILL));
    (0..3).for_each(|server| story.reboot(server, Empty));
    story.await_refusal("cluster found", "were founded before");
    story.assert_stands_still();
    story.await_page(0, "disks are mounted");
    assert_eq!(fs::read(&story.cluster.map).unwrap(), map);
    assert!(printed(story.run("cluster found --force")).contains("given up: default/0"));
    story.save("k", "new");
    story.assert_all_are_read();
}

#[test]
fn no_epoch_is_begun_with_a_copy_of_the_map_that_a_server_has_left_behind() {
    for (emptied, command) in
        [(2, "shard trust default/0 --server s2 --force"), (3, "cluster found --force")]
    {
        let mut story = Story::begin("old");
        let kept = fs::read(&story.cluster.map).unwrap();
        printed(story.run("cache quota default --quota-mib 100"));
        let version = ShardMap::load(Path::new(&story.cluster.map)).unwrap().version;
        let saved = story.disk(2).path().join("last.toml");
        wait_until("s2 has it", || ShardMap::load(&saved).is_ok_and(|it| it.version == version));
        (0..emptied).for_each(|server| story.stop(server, SIGKILL));
        (0..emptied).for_each(|server| story.reboot(server, Empty));
        story.await_page(2, "disks");
        fs::write(&story.cluster.map, &kept).unwrap();
        story.await_refusal(command, "put back the latest `last.toml`");
        assert_eq!(fs::read(&story.cluster.map).unwrap(), kept);
    }
}

#[test]
fn a_disk_from_before_the_cluster_was_begun_again_is_set_aside() {
    let mut story = Story::begin("old");
    (0..3).for_each(|server| story.stop(server, SIGKILL));
    story.disk(0).keep_copy().unwrap();
    (0..3).for_each(|server| story.restart(server, Empty));
    printed(story.run("cluster found --force"));
    story.save("k", "new");
    story.save("other", "new");
    (0..3).for_each(|server| story.await_ready(server));
    story.reboot(0, Old);
    story.assert_all_are_read();
    story.await_ready(0);
    story.stop(1, SIGKILL);
    story.assert_all_are_read();
    assert!(story.export(0).contains("set k0 0 0 5\r\nold-0\r\n"));
}

/// The chosen replica is the one that did not give up its data for the new epoch.
fn restore_a_snapshot_of_an_earlier_epoch(disk: DiskState, begin_again: fn(&Story)) {
    let mut story = Story::begin("kept");
    story.stop(0, SIGTERM);
    story.disk(0).keep_copy().unwrap();
    story.restart(0, Kept);
    (0..5).for_each(|_| story.save("k", "given-up"));
    let path = story.await_snapshot(0);
    let snapshot = fs::read(&path).unwrap();
    (0..3).for_each(|server| story.stop(server, SIGKILL));
    story.reboot(0, disk);
    (1..3).for_each(|server| story.reboot(server, Empty));
    begin_again(&story);
    story.save("k", "new");
    (0..3).for_each(|server| story.await_ready(server));

    (0..3).for_each(|server| story.stop(server, SIGKILL));
    fs::write(path, snapshot).unwrap();
    (0..3).for_each(|server| story.reboot(server, Kept));
    story.assert_all_are_read();
    (0..3).for_each(|server| story.await_ready(server));
    story.stop(1, SIGKILL);
    story.assert_all_are_read();
}

#[test]
fn a_snapshot_from_before_the_cluster_was_begun_again_is_void_on_its_founder() {
    restore_a_snapshot_of_an_earlier_epoch(Empty, |story| {
        printed(story.run("cluster found --force"));
    });
}

#[test]
fn a_snapshot_of_writes_that_were_given_up_is_void_on_the_trusted_replica() {
    restore_a_snapshot_of_an_earlier_epoch(Old, |story| story.trust_one_of(&[0]));
}

/// Two volumes are lost, their servers start again by themselves, and then backups are restored.
/// The third server knows of nothing later than the backups, so only the proofs can tell.
#[test]
fn a_start_on_an_empty_disk_does_not_hide_that_the_next_one_is_old() {
    let mut story = Story::begin("old");
    story.stop(2, SIGKILL);
    for server in 0..2 {
        story.stop(server, SIGKILL);
        story.disk(server).keep_copy().unwrap();
        story.restart(server, Kept);
        story.await_ready(server);
    }
    story.save("k", "new");
    (0..2).for_each(|server| story.stop(server, SIGKILL));
    story.restart(2, Kept);
    for _ in 0..2 {
        (0..2).for_each(|server| story.restart(server, Empty));
        (0..2).for_each(|server| story.await_page(server, "were empty"));
    }
    (0..2).for_each(|server| story.stop(server, SIGKILL));
    (0..2).for_each(|server| story.restart(server, Old));
    story.assert_stands_still();
    story.await_page(2, "old copies");
}

/// A script that sets the cluster up is run again with its own copy of the map, on a day when no
/// volume is mounted. It is run many times, since each draws another nonce for its epoch.
#[test]
fn a_map_from_before_the_founding_founds_nothing_again_without_force() {
    let mut story = Story::begin("saved");
    let mut unfounded = ShardMap::load(Path::new(&story.cluster.map)).unwrap();
    (unfounded.caches[0].epochs, unfounded.version) = (Default::default(), 1);
    (0..3).for_each(|server| story.stop(server, SIGKILL));
    (0..3).for_each(|server| story.reboot(server, Empty));
    let path = story.folder.path().join("copy.toml");
    for _ in 0..20 {
        unfounded.save(&path).unwrap();
        let output = oncue(&["cluster", "found", "--map", path.to_str().unwrap()]);
        assert!(complaint(output).contains("were founded before"));
    }
    story.assert_stands_still();
}

#[test]
fn a_disk_of_another_cluster_is_refused_and_stays_usable_in_its_own() {
    let (mut other, mut story) = (Story::begin("foreign"), Story::begin("own"));
    [0, 2].into_iter().for_each(|server| other.stop(server, SIGKILL));
    story.stop(0, SIGKILL);
    let (foreign, own) = (other.disk(0), story.disk(0));
    own.restore(Empty).unwrap();
    fs::rename(foreign.path(), own.path()).unwrap();
    let command = &story.cluster.nodes.servers[0].command;
    let output = Command::new(&command[0]).args(&command[1..]).output().unwrap();
    assert!(complaint(output).contains("belongs to the cluster"));
    story.assert_all_are_read();

    fs::rename(own.path(), foreign.path()).unwrap();
    other.restart(0, Kept);
    other.assert_all_are_read();
}

/// The two maps differ only in the cluster's identity and in a later epoch, and share one secret.
#[test]
fn a_client_or_server_with_another_clusters_map_changes_nothing() {
    let mut story = Story::begin("own");
    let path = story.folder.path().join("other.toml").display().to_string();
    let mut map = ShardMap::load(Path::new(&story.cluster.map)).unwrap();
    map.cluster = "another".into();
    map.caches[0].epochs[0].number += 1;
    map.save(Path::new(&path)).unwrap();
    let stranger = |words: &str| oncue(&Vec::from_iter(words.split(' ').chain(["--map", &path])));
    for words in ["set k0 foreign", "get k0"] {
        wait_until("it is told", || complaint(stranger(words)).contains("same cluster's map"));
    }

    story.stop(0, SIGKILL);
    story.start_by(0, Empty, |cluster| {
        let swap = |word: &String| if *word == cluster.map { path.clone() } else { word.clone() };
        respawn(&Vec::from_iter(cluster.nodes.servers[0].command.iter().map(swap)))
    });
    story.await_page(0, "none of the shard's current data");
    complaint(stranger("shard trust default/0 --server s0 --force"));
    stranger("cluster found --force --wait-seconds 1");
    story.save("later", "own");
    story.assert_all_are_read();
    assert!(story.cluster.http(0, "/metrics").contains("keys{cache=\"default\",shard=\"0\"} 0"));
    assert!(!(1..3).any(|server| story.disk(server).path().join("set-aside").exists()));
}
