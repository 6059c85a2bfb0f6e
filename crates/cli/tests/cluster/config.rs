//! One server, run from a file as systemd would.

use std::path::PathBuf;
use std::process::Command;

use nix::sys::signal::Signal;
use oncue_rig::{Launch, Network, Role, Scratch, usable_cores};
use oncue_testing::wait_until;
use serde_json::Value;

use crate::errors::assert_advises;
use crate::support::{ONCUE, oncue, printed, signal};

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
