//! A rolling upgrade from the last release's own program, back, and forward again, under the load.
//!
//! Every node and command is started through one link, which stands for the installed package. So
//! a node changes its release when it restarts, as it does on a user's machine.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use oncue_faults::files_in;
use oncue_rig::{Launch, Process};
use oncue_testing::{Need, released_program, require, wait_until};
use rand::rngs::SmallRng;

use super::clients::Way;
use super::faults::Machines;
use super::load::Load;
use super::operator::{Chore, add_caches, insist};
use crate::support::{Cluster, ONCUE, expect_refusal, printed};

const SERVERS: usize = 4;

#[test]
fn the_last_release_rolls_forward_and_back_with_the_map_in_a_file() {
    if require(Need::ReleasedProgram) {
        upgrade(&[]);
    }
}

#[test]
fn the_last_release_rolls_forward_and_back_with_the_map_in_etcd() {
    if require(Need::ReleasedProgram) && require(Need::Etcd) {
        upgrade(&["--etcd"]);
    }
}

fn upgrade(flags: &[&str]) {
    let (mut random, folder) = (oncue_faults::random(), tempfile::tempdir().unwrap());
    let (old, new) = (&released_program().canonicalize().unwrap(), Path::new(ONCUE));
    let link = folder.path().join("oncue");
    symlink(old, &link).unwrap();
    let size = ["--servers", &SERVERS.to_string(), "--shards", "4"];
    let flags = [flags, &size].concat();
    let cluster = Cluster::start_with(link.to_str().unwrap(), &folder.path().join("up"), &flags);
    add_caches(&cluster);
    let (get, values) = cluster.connect(0).fill(100);
    let mut machines = Machines::take_over(&cluster);
    let mut load = Load::start(&cluster, &mut machines, &mut random);
    // The gateways of `oncue up` never restart, so the old release stays a client to the end.
    load.add_client(0, Way::Gateway(cluster.nodes.gateways[0].memcached), &mut random);
    load.await_progress(&mut machines);
    let mut rollout = Rollout { cluster: &cluster, machines: &mut machines, load: &load, random };

    // Each server restarts with its proof in one direction, and reboots in the other.
    rollout.roll_to(new, |server| server % 2 == 1);
    rollout.roll_to(old, |server| server % 2 == 0);

    let format = oncue_cache::newest_format();
    rollout.install(new);
    (0..SERVERS - 1).for_each(|server| rollout.restart(server, false, || {}));
    let held_back = format!("format {format}: s{}.", SERVERS - 1);
    wait_until("only the last server holds the upgrade back", || {
        let output = cluster.run("cluster upgrade");
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains(&held_back)
    });
    rollout.restart(SERVERS - 1, false, || {});
    rollout.restart_gateways();
    let earlier_map = Path::new(&cluster.map).with_file_name("earlier.toml");
    fs::copy(&cluster.map, &earlier_map).unwrap();
    if !fs::read_to_string(&earlier_map).unwrap().contains("format = 13") {
        expect_refusal(cluster.run("cluster copies 4"), "run `oncue cluster upgrade` first");
    }
    insist(&cluster, "cluster upgrade");
    rollout.use_every_feature();

    let refusal = format!("format {format}");
    for server in 0..SERVERS {
        rollout.restart(server, server % 2 == 1, || {
            for map in [cluster.map.as_ref(), &*earlier_map] {
                expect_folder_refused(&cluster, server, old, map, &refusal);
            }
        });
    }
    rollout.install(old);
    expect_refusal(cluster.run("cluster repair"), &refusal);
    load.check();
    cluster.connect(1).expect(&get, &values);
}

struct Rollout<'a, 'cluster> {
    cluster: &'cluster Cluster,
    machines: &'a mut Machines<'cluster>,
    load: &'a Load<'cluster>,
    random: SmallRng,
}

impl Rollout<'_, '_> {
    fn install(&self, program: &Path) {
        println!("{} is installed", program.display());
        let draft = Path::new(&self.cluster.program).with_extension("new");
        symlink(program, &draft).unwrap();
        fs::rename(draft, &self.cluster.program).unwrap();
    }

    fn roll_to(&mut self, program: &Path, reboots: fn(usize) -> bool) {
        self.install(program);
        for server in 0..SERVERS {
            self.restart(server, reboots(server), || {});
            if server + 1 == SERVERS / 2 {
                self.use_every_feature();
            }
        }
        self.restart_gateways();
    }

    /// Shards move, so each release loads snapshots of the other, if both run.
    fn use_every_feature(&mut self) {
        for chore in [Chore::DrainAndAdd, Chore::BackUpAndRestore] {
            println!("{chore:?}");
            self.load.operator().carry_out(chore, &mut self.random);
            self.load.await_progress(self.machines);
        }
        printed(self.cluster.run("verify --seconds=2 --timeout-ms=5000"));
    }

    /// Follows docs/upgrades.md.
    fn restart(&mut self, server: usize, reboots: bool, while_stopped: impl FnOnce()) {
        let (cluster, entry) = (self.cluster, &self.cluster.nodes.servers[server]);
        println!("{} {}", entry.name, if reboots { "reboots" } else { "restarts" });
        insist(cluster, &format!("cluster can-stop {}", entry.name));
        let process = self.machines.server(server);
        assert_eq!(stop(process), Some(0));
        while_stopped();
        if reboots {
            *process = cluster.reboot(entry);
        } else {
            process.restart().unwrap();
        }
        wait_until("it is ready", || {
            assert_eq!(process.exit_status(), None, "it did not start");
            cluster.http(server, "/ready").contains("200 OK")
        });
        expect_installed(cluster, process);
        self.load.await_progress(self.machines);
    }

    fn restart_gateways(&mut self) {
        for gateway in 0..self.machines.gateways().len() {
            println!("gateway {gateway} restarts");
            let process = &mut self.machines.gateways()[gateway];
            // It exits with 1 if a client may have had more to send, as these always have.
            assert!(matches!(stop(process), Some(0 | 1)));
            process.restart().unwrap();
            self.load.await_progress(self.machines);
            expect_installed(self.cluster, &self.machines.gateways()[gateway]);
        }
    }
}

fn stop(process: &mut Process) -> Option<i32> {
    process.terminate();
    exit_code(process)
}

fn exit_code(process: &mut Process) -> Option<i32> {
    wait_until("it exits", || process.exit_status().is_some());
    process.wait().code()
}

fn expect_installed(cluster: &Cluster, process: &Process) {
    let file = |path: &str| fs::metadata(path).map(|it| (it.dev(), it.ino())).unwrap();
    assert_eq!(file(&format!("/proc/{}/exe", process.pid())), file(&cluster.program));
}

/// `program` must not serve the stopped server's folder, nor change a byte of it.
fn expect_folder_refused(cluster: &Cluster, server: usize, program: &Path, map: &Path, why: &str) {
    let (entry, log) = (&cluster.nodes.servers[server], tempfile::NamedTempFile::new().unwrap());
    let contents = || -> BTreeSet<(Vec<u8>, PathBuf)> {
        files_in(&entry.data_dir).into_iter().map(|it| (fs::read(&it).unwrap(), it)).collect()
    };
    let before = contents();
    let words = entry.command[1..].iter().map(|it| it.replace(&cluster.map, map.to_str().unwrap()));
    let code = exit_code(&mut Launch::new(program).args(words).log_to(log.path()).spawn().unwrap());
    let said = fs::read_to_string(log.path()).unwrap();
    assert!(code == Some(1) && said.contains(why), "it exited with {code:?}: {said}");
    let after = contents();
    let changes = Vec::from_iter(before.symmetric_difference(&after).map(|it| (&it.1, it.0.len())));
    assert!(changes.is_empty(), "with {}, it changed {changes:?}", map.display());
}
