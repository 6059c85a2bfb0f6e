//! What stops a core, or slows it.

use std::path::Path;
use std::time::{Duration, Instant};

use super::Finding;
use super::machine::{Machine, field};

const CPU: &str = "sys/devices/system/cpu/cpu0";
const WATCH_FOR: Duration = Duration::from_secs(2);
const WAKE_EVERY: Duration = Duration::from_micros(500);
/// A request that waits longer is refused.
const STALL: Duration = Duration::from_millis(1);
/// The SLO leaves 0.1% of calls for everything that can go wrong.
const LOST_SHARE_MAX: f64 = 0.001;
const STOLEN_SHARE_MAX: f64 = 0.01;
const WAKE_US_MAX: u64 = 100;

pub(super) fn quota(machine: &Machine) -> Option<Finding> {
    let cgroups = machine.cgroups("cpu")?;
    let limits = cgroups.iter().filter_map(|cgroup| Some((quota_cpus(machine, cgroup)?, cgroup)));
    let Some((cpus, cgroup)) = limits.min_by(|one, other| one.0.total_cmp(&other.0)) else {
        return Finding::new(true, "none", "");
    };
    let stat = machine.read(cgroup.join("cpu.stat")).unwrap_or_default();
    let [throttled, periods] =
        ["nr_throttled", "nr_periods"].map(|it| field(&stat, it).unwrap_or(0));
    Finding::new(
        false,
        format!(
            "{cpus:.1} CPUs in /{}, throttled in {throttled} of {periods} periods",
            cgroup.display()
        ),
        "give it whole CPUs instead: AllowedCPUs and no CPUQuota, \
         or Kubernetes's static CPU policy",
    )
}

fn quota_cpus(machine: &Machine, cgroup: &Path) -> Option<f64> {
    let read = |name| machine.read(cgroup.join(name));
    let first_version = || Some(read("cpu.cfs_quota_us")? + " " + &read("cpu.cfs_period_us")?);
    let limit = read("cpu.max").or_else(first_version)?;
    let (quota_us, period_us) = limit.split_once(' ')?;
    Some(quota_us.parse::<u64>().ok()? as f64 / period_us.parse::<f64>().ok()?)
}

/// It sleeps and times its waking. To spin would take the cores from a server that is running.
pub(super) fn stalls(_: &Machine) -> Option<Finding> {
    let cpus = oncue_rig::usable_cores();
    let stalls: Vec<Duration> = std::thread::scope(|scope| {
        let watchers: Vec<_> =
            cpus.iter().map(|&cpu| scope.spawn(move || stalls_of(cpu))).collect();
        watchers.into_iter().flat_map(|watcher| watcher.join().unwrap_or_default()).collect()
    });
    let share = stalls.iter().sum::<Duration>().div_duration_f64(WATCH_FOR) / cpus.len() as f64;
    let longest_ms = stalls.iter().max().map_or(0, Duration::as_millis);
    Finding::new(
        share <= LOST_SHARE_MAX,
        format!(
            "{} of over 1 ms on {} CPUs in {WATCH_FOR:?}: {:.2}% of their time, \
             the longest {longest_ms} ms",
            stalls.len(),
            cpus.len(),
            100.0 * share,
        ),
        "keep other processes off its CPUs with cpusets; in a VM, ask for dedicated cores",
    )
}

fn stalls_of(cpu: usize) -> Vec<Duration> {
    // Unpinned, it still sees stalls, only not one CPU's.
    let _ = oncue_rig::keep_thread_to(&[cpu]);
    let (started, mut stalls) = (Instant::now(), Vec::new());
    while started.elapsed() < WATCH_FOR {
        let due_at = Instant::now() + WAKE_EVERY;
        std::thread::sleep(WAKE_EVERY);
        stalls.extend(Some(due_at.elapsed()).filter(|&late| late > STALL));
    }
    stalls
}

pub(super) fn steal(machine: &Machine) -> Option<Finding> {
    let stat = machine.read("proc/stat")?;
    let ticks: Vec<f64> = stat.split_whitespace().skip(1).take(8).flat_map(str::parse).collect();
    let &[user, nice, system, _idle, _waiting, hard, soft, stolen] = &ticks[..] else {
        return None;
    };
    let share = stolen / (user + nice + system + hard + soft + stolen).max(1.0);
    Finding::new(
        share <= STOLEN_SHARE_MAX,
        format!(
            "since boot, a hypervisor has kept {:.1}% of the CPU time asked for",
            100.0 * share
        ),
        "move to an instance with dedicated cores",
    )
}

pub(super) fn governor(machine: &Machine) -> Option<Finding> {
    let governor = machine.read(format!("{CPU}/cpufreq/scaling_governor"))?;
    let saw = format!("the governor is {governor}");
    Finding::new(governor == "performance", saw, "cpupower frequency-set --governor performance")
}

pub(super) fn idle_states(machine: &Machine) -> Option<Finding> {
    let states = machine.list(&format!("{CPU}/cpuidle"), "state");
    let enabled = states.iter().filter(|state| machine.number(state.join("disable")) == Some(0));
    let wake_us = enabled.filter_map(|state| machine.number(state.join("latency"))).max()?;
    Finding::new(
        wake_us <= WAKE_US_MAX,
        format!("the deepest takes {wake_us} µs to leave"),
        format!("cpupower idle-set --disable-by-latency {WAKE_US_MAX}"),
    )
}

pub(super) fn clock(machine: &Machine) -> Option<Finding> {
    let file = "sys/devices/system/clocksource/clocksource0/current_clocksource";
    let source = machine.read(file)?;
    Finding::new(
        !["hpet", "acpi_pm", "xen", "jiffies"].contains(&&*source),
        format!("the source is {source}"),
        format!("a call reads it several times, and this one is slow: echo tsc > /{file}"),
    )
}
