//! What the servers of both peers need from the machine, and how their CPU time is counted.

use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;
use oncue::{ServiceStats, Stats};
use oncue_bench::peer::Site;
use oncue_rig::{Hog, Launch, Process};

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

/// The server's cores, kept from sleeping as oncue keeps its own by polling.
pub(crate) struct AwakeCores {
    count: usize,
    _spinners: Hog,
}

impl AwakeCores {
    pub(crate) fn new(site: &Site) -> Result<Self> {
        let mut own = site.own_cores.as_deref().unwrap_or_default();
        if std::env::var_os("X_SLEEP").is_some() {
            own = &[];
        }
        let spinners = Hog::of_idle_time(own)?;
        spinners.hold();
        Ok(Self { count: site.cores, _spinners: spinners })
    }

    /// Whatever the services' processes used outside handlers counts as transport.
    pub(crate) fn stats(&self, services: Vec<ServiceStats>, handlers_ns: u64) -> Stats {
        let used_ns: u64 = services.iter().map(|service| service.used_ns).sum();
        Stats {
            cores: self.count,
            handlers_ns,
            transport_ns: used_ns.saturating_sub(handlers_ns),
            polling_ns: read_ns(ClockId::CLOCK_PROCESS_CPUTIME_ID),
            services,
            ..Stats::default()
        }
    }
}

/// The CPU time of a process, with the kernel's work on its behalf.
///
/// # Panics
/// If the process has ended, which ends the run.
pub(crate) fn usage(name: &str, process: &mut Process) -> ServiceStats {
    assert_eq!(process.exit_status(), None, "{name} ended; any reason is above");
    let clock = clock_getcpuclockid(Pid::from_raw(process.pid().cast_signed()));
    ServiceStats { name: name.into(), used_ns: clock.map_or(0, read_ns), ..<_>::default() }
}

fn read_ns(clock: ClockId) -> u64 {
    clock.now().map_or(0, |time| Duration::from(time).as_nanos() as u64)
}
