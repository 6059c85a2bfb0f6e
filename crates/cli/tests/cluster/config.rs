//! One server, run from a file as systemd would.

use std::path::PathBuf;
use std::process::Command;

use nix::sys::signal::Signal;
use oncue_rig::{Launch, Network, Process, Role, Scratch, usable_cores};
use oncue_testing::wait_until;
use serde_json::Value;

use crate::errors::assert_advises;
use crate::support::{ONCUE, http, oncue, printed, run_with_map, signal};

/// Settings for a server that shares a loaded machine.
const PATIENT: &str = "core_wait_max_ms = 5000";

/// The shipped example, with only its folder and its addresses changed, and `more` keys.
fn install(folder: &Scratch, network: &Network, more: &str) -> String {
    let path = |name| folder.path().join(name).display().to_string();
    let ip = network.nodes()[0].ip();
    printed(oncue(&["secret", "new", &path("secret")]));
    printed(oncue(&["config", "map", &path("map.toml"), &format!("s0={ip}:7400")]));
    let example = include_str!("../../../../deploy/server.toml").replace("/var/lib/oncue", "data");
    std::fs::write(path("server.toml"), format!("{example}\nhttp = '{ip}:7480'\n{more}")).unwrap();
    path("server.toml")
}

#[test]
fn the_example_serves_logs_json_and_drains() {
    let (folder, network) = (Scratch::new().unwrap(), Network::loopback(&[Role::Host]).unwrap());
    let file = install(&folder, &network, "log_format = 'json'\ncore_wait_max_ms = 5000");
    let (log, map) = (folder.path().join("log"), folder.path().join("map.toml"));
    let launch = Launch::new(ONCUE).args(["serve", "--config", &file]).log_to(&log);
    let mut server = launch.pinned(&usable_cores()[..1]).spawn().unwrap();
    let logged = |message: &str| {
        let text = std::fs::read_to_string(&log).unwrap();
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let mut lines = whole.map(|line| serde_json::from_str::<Value>(line).unwrap());
        lines.find(|line| line["message"] == message)
    };
    printed(oncue(&["cluster", "found", "--map", map.to_str().unwrap()]));
    wait_until("it is ready", || logged("a replica is ready").is_some());
    assert_eq!(logged("starting").unwrap()["cores"], format!("Pinned([{}])", usable_cores()[0]));
    printed(oncue(&["set", "greeting", "hello", "--map", map.to_str().unwrap()]));
    assert!(printed(oncue(&["config", "check", &file])).contains("is valid"));
    let findings = String::from_utf8(oncue(&["doctor", "--config", &file]).stdout).unwrap();
    assert!(findings.contains("lo carries") && findings.contains("half take"), "{findings}");

    signal(server.pid(), Signal::SIGTERM);
    assert!(server.wait().success() && logged("drained").is_some());

    std::fs::remove_file(folder.path().join("secret")).unwrap();
    assert_advises(&format!("config check {file}"), "oncue secret new");
}

/// Starts the server of [`install`], with no proof of its disk, and waits until it has loaded.
fn serve(file: &str, network: &Network, memory: &Scratch) -> Process {
    let memory = tempfile::tempdir_in(memory.path()).unwrap().keep();
    let launch = Launch::new(ONCUE).args(["serve", "--config", file, "--memory-dir"]);
    let server = launch.args([memory]).pinned(&usable_cores()[..1]).spawn().unwrap();
    wait_until("it has loaded", || readiness(network).contains("default/0"));
    server
}

fn readiness(network: &Network) -> String {
    http((network.nodes()[0].ip(), 7480).into(), "/ready")
}

/// The operator founds with another copy of the map than the one that is installed. Later the
/// server's volume is not mounted, and somebody runs `found` with the installed copy.
#[test]
fn no_write_is_saved_while_the_installed_map_could_found_the_cluster_again() {
    let (folder, network) = (Scratch::new().unwrap(), Network::loopback(&[Role::Host]).unwrap());
    let (file, memory) = (install(&folder, &network, PATIENT), Scratch::in_memory().unwrap());
    let [installed, own] = ["map.toml", "own.toml"].map(|name| folder.path().join(name));
    std::fs::copy(&installed, &own).unwrap();
    let server = serve(&file, &network, &memory);
    printed(run_with_map("cluster found", &own));
    wait_until("it asks for the founded map", || {
        assert!(!run_with_map("set k v", &own).status.success(), "a write was saved");
        let status = String::from_utf8(run_with_map("shard status", &own).stdout).unwrap();
        status.contains("term 1") && status.contains("from before the founding")
    });
    assert!(
        !run_with_map("set k v", &own).status.success() && !readiness(&network).contains(" 200 ")
    );

    std::fs::copy(&own, &installed).unwrap();
    wait_until("it saves", || run_with_map("set k v", &own).status.success());
    drop(server);
    std::fs::remove_dir_all(folder.path().join("data")).unwrap();
    let _server = serve(&file, &network, &memory);
    let complaint = String::from_utf8(run_with_map("cluster found", &installed).stderr).unwrap();
    assert!(complaint.contains("were founded before"), "{complaint}");
}

#[test]
fn founding_against_a_server_with_another_map_changes_nothing() {
    let (folder, network) = (Scratch::new().unwrap(), Network::loopback(&[Role::Host]).unwrap());
    let (file, memory) = (install(&folder, &network, PATIENT), Scratch::in_memory().unwrap());
    let [installed, own] = ["map.toml", "own.toml"].map(|name| folder.path().join(name));
    let entry = format!("s0={}:7400", network.nodes()[0].ip());
    printed(oncue(&["config", "map", own.to_str().unwrap(), &entry]));
    let (server, before) =
        (serve(&file, &network, &memory), std::fs::read_to_string(&own).unwrap());
    assert!(!run_with_map("cluster found --wait-seconds 1", &own).status.success());
    assert_eq!(std::fs::read_to_string(&own).unwrap(), before);

    drop(server);
    std::fs::remove_dir_all(folder.path().join("data")).unwrap();
    std::fs::copy(&own, &installed).unwrap();
    let _server = serve(&file, &network, &memory);
    assert!(printed(run_with_map("cluster found", &own)).contains("founded 10 of 10"));
}

#[test]
fn a_dedicated_server_keeps_to_its_cpus_and_its_quota() {
    let (folder, network) = (Scratch::new().unwrap(), Network::loopback(&[Role::Host]).unwrap());
    let (file, cpus) = (install(&folder, &network, ""), usable_cores());
    let [spare, polling, ..] = cpus[..] else { return };
    let check = |before: &str| {
        let script = format!("{before} exec taskset -c {spare},{polling} $0 config check $1");
        printed(Command::new("sh").args(["-ec", &script, ONCUE, &file]).output().unwrap())
    };
    assert!(check("").contains(&format!("polling on CPUs [{polling}]")));
    if oncue_testing::require(oncue_testing::Need::CpuQuota) {
        let quota = Quota::of_one_cpu();
        let said = check(&format!("echo $$ > {}/cgroup.procs;", quota.0.display()));
        assert!(said.contains("threads that sleep when idle: 1"), "{said}");
    }
}

/// A cgroup, of either version.
struct Quota(PathBuf);

impl Quota {
    fn of_one_cpu() -> Self {
        let root = oncue_testing::cpu_cgroup_root();
        let quota = Self(root.join(format!("oncue-test-{}", std::process::id())));
        std::fs::create_dir(&quota.0).unwrap();
        let set = |name| std::fs::write(quota.0.join(name), "100000");
        set("cpu.max").or_else(|_| set("cpu.cfs_quota_us")).unwrap();
        quota
    }
}

impl Drop for Quota {
    fn drop(&mut self) {
        let _ = std::fs::remove_dir(&self.0);
    }
}

/// It only reads the files, by the rule of systemd's `exec_directory_is_private`.
#[test]
fn the_unit_file_lets_other_users_reach_the_attach_socket_and_not_the_data() {
    let example = include_str!("../../../../deploy/server.toml");
    assert!(example.contains(r#"attach_socket = "/run/oncue/"#));
    let unit = include_str!("../../../../deploy/oncue.service");
    let value = |key| unit.lines().filter_map(|it| it.split_once('=')).rfind(|it| it.0 == key);
    assert_eq!(value("DynamicUser"), None, "it hides a folder that is preserved");
    let keys = ["RuntimeDirectory", "RuntimeDirectoryMode", "StateDirectoryMode", "ProtectSystem"];
    assert_eq!(keys.map(|key| value(key).unwrap().1), ["oncue", "0755", "0700", "strict"]);
}
