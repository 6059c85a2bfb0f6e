//! What the servers of both peers need from the machine, and how their CPU time is counted.

use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;
use oncue::{ServiceStats, Stats};
use oncue_bench::peer::Site;
use oncue_rig::{Launch, Process};

/// For listeners, `epoll` and pipes.
pub(crate) const OTHER_FILES: usize = 512;

/// Raises this process's limit on open files, and so its children's, as far as it may.
pub(crate) fn allow_open_files(connections: usize) -> Result<()> {
    let (wanted, (_, most)) = (connections + OTHER_FILES, getrlimit(Resource::RLIMIT_NOFILE)?);
    ensure!(
        wanted as u64 <= most,
        "{connections} connections need more than {most} open files; run `ulimit -n {wanted}`, \
         or lower `fleet.builders`"
    );
    Ok(setrlimit(Resource::RLIMIT_NOFILE, most, most)?)
}

/// Keeps a process to the server's cores.
pub(crate) fn on_cores_of(site: &Site, launch: Launch) -> Launch {
    launch.pinned(site.own_cores.as_ref().unwrap_or(&site.spare_cores))
}

/// Whatever the services' processes used outside handlers counts as transport. They do not poll.
pub(crate) fn stats(cores: usize, services: Vec<ServiceStats>, handlers_ns: u64) -> Stats {
    let used_ns: u64 = services.iter().map(|service| service.used_ns).sum();
    let transport_ns = used_ns.saturating_sub(handlers_ns);
    Stats { cores, handlers_ns, transport_ns, services, ..Stats::default() }
}

/// The CPU time of a process, with the kernel's work on its behalf.
///
/// # Panics
/// If the process has ended, which ends the run.
pub(crate) fn usage(name: &str, process: &mut Process) -> ServiceStats {
    assert_eq!(process.exit_status(), None, "{name} ended; any reason is above");
    let clock = clock_getcpuclockid(Pid::from_raw(process.pid().cast_signed()));
    let used = clock.and_then(ClockId::now).map(Duration::from).unwrap_or_default();
    ServiceStats { name: name.into(), used_ns: used.as_nanos() as u64, ..<_>::default() }
}
