//! A process whose machine is restored from an image of its memory.
//!
//! Plain files stand in for the hypervisor's page and the kernel's log. To a process, a restore is
//! a pause after which those have changed.
//!
//! These are apart from the tests in `hosts`, where attached workers share their host's process. A
//! worker that is paused inside `malloc` would hold up a `fork`, and that would hold up the host.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Lines, Write};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::ChildStdout;
use std::time::Duration;

use oncue::{Config, Host, Method, Outcome, Secret, Service};
use oncue_rig::{Launch, Process};
use oncue_testing::wait_until;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(30);
const WRITE: Method<(), ()> = Method::write("test", "write");
const DEVICES: &str = "ONCUE_DEVICES";

fn config_in(folder: &Path) -> Config {
    let secret = Secret::follow(folder.join("secret")).unwrap();
    Config { secret, core_wait_max: PATIENCE, ..Config::new("127.0.0.1:0".parse().unwrap()) }
}

/// It does nothing unless another test starts it as a process of its own.
#[test]
fn child() {
    let Some(folder) = std::env::var_os(DEVICES) else { return };
    let service = Service::new("test").handle(WRITE, |_, ()| {
        println!("ran");
        Ok(())
    });
    let host = Host::bind(config_in(folder.as_ref())).unwrap().service(service).start().unwrap();
    println!("\nstarted {} {}", host.address(), oncue::machine_generation());
    std::thread::sleep(10 * PATIENCE);
}

struct Child {
    process: Process,
    lines: Lines<BufReader<ChildStdout>>,
    address: SocketAddr,
    generation: u128,
}

impl Child {
    fn exit_code(&mut self) -> Option<i32> {
        wait_until("it exits", || self.process.exit_status().is_some());
        self.process.wait().code()
    }
}

struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Secret::generate().save(folder.path().join("secret")).unwrap();
        Self(folder)
    }

    fn start(&self) -> Child {
        let launch = Launch::new("env")
            .args([format!("{DEVICES}={}", self.0.path().display())])
            .args([std::env::current_exe().unwrap()])
            .args(["--exact", "child", "--nocapture"]);
        let mut process = launch.piped().spawn().unwrap();
        let mut lines = BufReader::new(process.take_stdout().unwrap()).lines();
        let line = lines.by_ref().map(Result::unwrap).find(|line| line.starts_with("started"));
        let words: Vec<_> = line.as_ref().unwrap().split(' ').collect();
        Child {
            process,
            lines,
            address: words[1].parse().unwrap(),
            generation: words[2].parse().unwrap(),
        }
    }

    fn set_vmclock(&self, flags: u64, disruptions: u64, restores: u64) {
        let mut page = [0; 4096];
        page[..4].copy_from_slice(&0x4b4c_4356_u32.to_le_bytes());
        for (offset, value) in [(16, disruptions), (24, flags), (104, restores)] {
            page[offset..][..8].copy_from_slice(&value.to_le_bytes());
        }
        let path = self.0.path().join("vmclock0");
        let file = File::options().create(true).truncate(false).write(true).open(path).unwrap();
        file.write_all_at(&page, 0).unwrap();
    }

    fn log(&self, record: &str) {
        let log = File::options().create(true).append(true).open(self.0.path().join("kmsg"));
        log.unwrap().write_all(format!("{record}\n").as_bytes()).unwrap();
    }
}

const HAS_COUNTER: u64 = 1 << 8;

#[tokio::test]
async fn a_restored_host_runs_and_answers_nothing_more_where_the_hypervisor_counts_restores() {
    let machine = Machine::new();
    machine.set_vmclock(HAS_COUNTER, 0, 0);
    let mut child = machine.start();
    let caller = Host::bind(config_in(machine.0.path())).unwrap().start().unwrap();
    let client = caller.client().with_timeout(PATIENCE);
    let shard = client.shard(&[child.address]).unwrap();
    // A live migration is a disruption too, but forgets nothing.
    machine.set_vmclock(HAS_COUNTER, 1, 0);
    assert!(client.call(&shard, WRITE, ()).await.into_result().is_ok());

    child.process.pause();
    let tasks = format!("/proc/{}/task", child.process.pid());
    let is_stopped = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("status")).unwrap().contains("State:\tT")
    };
    wait_until("it has stopped", || fs::read_dir(&tasks).unwrap().flatten().all(is_stopped));
    let sends = caller.stats().sends;
    let client = client.with_timeout(Duration::from_secs(2));
    let restore = async {
        wait_until("the write waits in its socket", || caller.stats().sends > sends + 1);
        machine.set_vmclock(HAS_COUNTER, 2, 1);
        child.process.resume();
    };
    let (outcome, ()) = tokio::join!(biased; client.call(&shard, WRITE, ()), restore);

    assert!(matches!(outcome, Outcome::Timeout), "{outcome:?}");
    assert_eq!(child.exit_code(), Some(75));
    assert_eq!(child.lines.filter(|line| line.as_ref().unwrap() == "ran").count(), 1);
}

#[test]
fn a_restored_host_exits_where_only_the_kernels_log_tells_of_it() {
    let machine = Machine::new();
    machine.set_vmclock(0, 0, 0);
    machine.log("5,7,100,-;random: crng reseeded due to virtual machine fork");
    let mut child = machine.start();
    machine.log("6,8,200,-;eth0: link up");
    std::thread::sleep(Duration::from_millis(200));
    assert_eq!(child.process.exit_status(), None);
    machine.log("5,9,300,-;random: crng reseeded due to virtual machine fork");
    assert_eq!(child.exit_code(), Some(75));
}

#[test]
fn the_generation_follows_the_boot_and_each_restore_even_with_no_process_running() {
    let machine = Machine::new();
    let generation = || machine.start().generation;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    let mut seen = vec![generation()];
    assert_eq!(format!("{:032x}", seen[0]), boot_id.trim().replace('-', ""));
    let restores: [fn(&Machine); 4] = [
        |machine| machine.log("5,70,100,-;random: crng reseeded due to virtual machine fork"),
        |machine| machine.log("5,90,200,-;random: crng reseeded due to virtual machine fork"),
        |machine| machine.set_vmclock(HAS_COUNTER, 0, 1),
        |machine| machine.set_vmclock(HAS_COUNTER, 0, 2),
    ];
    for restore in restores {
        restore(&machine);
        let after = generation();
        machine.log("6,99,300,-;eth0: link up");
        assert!(!seen.contains(&after) && generation() == after);
        seen.push(after);
    }
}
