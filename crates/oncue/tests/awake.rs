//! Keeping callers' CPUs awake. These look at every thread, so each has a process of its own.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use futures_lite::future::block_on;
use oncue::{Config, Cores, Host, Method, Service, Shard};
use oncue_testing::{Need, is_in_own_process, require, wait_until};

const DOUBLE: Method<u64, u64> = Method::read("maths", "double");
const PATIENCE: Duration = Duration::from_secs(30);

/// Fields of a thread's `stat` file, as proc(5) numbers them.
const STATE: usize = 3;
const CPU: usize = 39;
const POLICY: usize = 41;
const SCHED_IDLE: &str = "5";

/// A host that calls itself.
struct Builder(Host, Shard);

impl Builder {
    fn new(config: Config) -> Self {
        let maths = Service::new("maths").handle(DOUBLE, |_, number| Ok(2 * number));
        let host = Host::bind(config).unwrap().service(maths).start().unwrap();
        let shard = host.client().shard(&[host.address()]).unwrap();
        Self(host, shard)
    }

    fn make_page_on(&self, cpu: usize) {
        oncue_host::pin_to([cpu]).unwrap();
        let client = self.0.client().with_timeout(PATIENCE);
        let outcomes = block_on(client.fan_out(DOUBLE, (0..300).map(|number| (&self.1, number))));
        assert_eq!(outcomes[21].clone().into_result().unwrap(), 42);
    }
}

fn floating() -> Config {
    Config { core_wait_max: PATIENCE, ..Config::new("127.0.0.1:0".parse().unwrap()) }
}

fn pinned(cpu: usize) -> Config {
    Config { cores: Cores::Pinned(vec![cpu]), ..floating() }
}

fn allowed_cpus() -> Vec<usize> {
    let set = nix::sched::sched_getaffinity(nix::unistd::Pid::from_raw(0)).unwrap();
    (0..nix::sched::CpuSet::count()).filter(|&cpu| set.is_set(cpu).unwrap()).collect()
}

/// That field of each spinner.
fn spinners(field: usize) -> Vec<String> {
    let read = |thread: PathBuf| {
        let stat = fs::read_to_string(thread.join("stat")).ok()?;
        Some(stat.split_once("(oncue-awake) ")?.1.split(' ').nth(field - STATE)?.to_owned())
    };
    fs::read_dir("/proc/self/task").unwrap().filter_map(|it| read(it.ok()?.path())).collect()
}

fn assert_nothing_spins(config: Config, cpu: usize) {
    let builder = Builder::new(config);
    (0..200).for_each(|_| builder.make_page_on(cpu));
    assert_eq!(spinners(STATE), [""; 0]);
}

#[test]
fn a_callers_cpu_stays_awake_only_while_pages_keep_coming() {
    if allowed_cpus().len() < 2 || !is_in_own_process() {
        return;
    }
    let cpus = allowed_cpus();
    if thread::available_parallelism().unwrap().get() < cpus.len() {
        // This machine has a quota of its own.
        return assert_nothing_spins(pinned(cpus[0]), cpus[1]);
    }
    let builder = Builder::new(pinned(cpus[0]));
    // A host of one core has one spinner, which follows the pages.
    for cpu in [cpus[1], cpus[cpus.len() - 1]] {
        wait_until("that CPU is kept awake at the lowest priority", || {
            (0..10).for_each(|_| builder.make_page_on(cpu));
            [STATE, CPU, POLICY].map(spinners) == [["R"], [&cpu.to_string()], [SCHED_IDLE]]
        });
        wait_until("the spinner sleeps", || spinners(STATE) == ["S"]);
    }
    drop(builder);
    wait_until("the spinner has ended", || spinners(STATE).is_empty());
}

/// As the thread of a store's log does.
#[test]
fn a_thread_that_makes_no_pages_can_have_its_cpu_kept_awake_for_a_while() {
    let cpus = allowed_cpus();
    let has_quota = thread::available_parallelism().unwrap().get() < cpus.len();
    if cpus.len() < 2 || has_quota || !is_in_own_process() {
        return;
    }
    let builder = Builder::new(pinned(cpus[0]));
    let messenger = builder.0.client().messenger().unwrap();
    wait_until("that CPU is kept awake at the lowest priority", || {
        // These only give the host its load.
        (0..10).for_each(|_| builder.make_page_on(cpus[0]));
        oncue_host::pin_to([cpus[1]]).unwrap();
        messenger.keep_cpu_awake(Duration::from_secs(1));
        [STATE, CPU, POLICY].map(spinners) == [["R"], [&cpus[1].to_string()], [SCHED_IDLE]]
    });
    wait_until("the spinner sleeps", || spinners(STATE) == ["S"]);
}

#[test]
fn nothing_spins_on_floating_cores_on_the_hosts_own_or_when_turned_off() {
    if allowed_cpus().len() >= 2 && is_in_own_process() {
        let cpus = allowed_cpus();
        assert_nothing_spins(floating(), cpus[1]);
        assert_nothing_spins(pinned(cpus[0]), cpus[0]);
        assert_nothing_spins(Config { keep_callers_awake: false, ..pinned(cpus[0]) }, cpus[1]);
    }
}

#[test]
fn nothing_spins_under_a_cpu_quota() {
    const CGROUP: &str = "ONCUE_TEST_CGROUP";
    if let Some(cgroup) = env::var_os(CGROUP).map(PathBuf::from) {
        fs::write(cgroup.join("cgroup.procs"), std::process::id().to_string()).unwrap();
        let cpus = allowed_cpus();
        // The quota pays for all that this thread may use, and must be noticed all the same.
        oncue_host::pin_to([cpus[1]]).unwrap();
        assert_nothing_spins(pinned(cpus[0]), cpus[1]);
    } else if allowed_cpus().len() >= 2 && require(Need::CpuQuota) {
        let name = format!("oncue-test-{}", std::process::id());
        let cgroup = oncue_testing::cpu_cgroup_root().join(name);
        fs::create_dir(&cgroup).unwrap();
        let set = |name| fs::write(cgroup.join(name), "100000");
        let mut again = Command::new(env::current_exe().unwrap());
        again.args(thread::current().name()).env(CGROUP, &cgroup);
        let output = set("cpu.max").or_else(|_| set("cpu.cfs_quota_us")).and(again.output());
        fs::remove_dir(&cgroup).unwrap();
        let report = String::from_utf8(output.unwrap().stdout).unwrap();
        assert!(report.contains(" 1 passed"), "{report}");
    }
}
