//! The flags that become a host's [`Config`].

use std::net::SocketAddr;
use std::time::Duration;

use oncue::{Config, Cores};

use super::milliseconds;

/// A thread that has to take a CPU from a polling one stalls both.
const CPUS_A_SPARE: usize = 8;

/// How a process uses its cores and its link.
#[derive(clap::Args)]
pub(crate) struct HostFlags {
    /// How many threads carry calls. They sleep when idle, which suits a shared machine.
    #[arg(long, value_name = "N", default_value_t = 2)]
    threads: usize,
    // Off by default. Polling spares a call the waking of a core, which costs up to 1 ms; it was
    // not measured against floating threads under one load. It is off because it takes whole CPUs
    // under load. Turn it on where oncue has CPUs of its own. See journal/cores-and-lanes.md,
    // "Sleeping".
    /// Pins a polling thread to each of these cores instead, for the lowest latency.
    #[arg(long, value_name = "0,1,..", value_delimiter = ',', conflicts_with = "threads")]
    pin: Vec<usize>,
    // Off by default, with the gain and the reason of `pin`. Turn it on where a cpuset gives oncue
    // CPUs of its own, as deploy/server.toml does. The one CPU in eight is a guess: see
    // journal/separate-machines.md.
    /// Polls on the CPUs that its cgroup gives it, but leaves one in eight for the disk and TCP.
    #[arg(long, conflicts_with_all = ["threads", "pin"])]
    dedicated: bool,
    // `direct` is off by default. It saves about a quarter of the transport's CPU time, and no
    // latency. It is off because it needs privileges and goes round the firewall. Turn it on where
    // CPU is short and the network is guarded in another way. See journal/datapath.md.
    /// How datagrams reach the threads: sockets, or direct, which goes round the firewall. See
    /// docs/datapath.md.
    #[arg(long, default_value_t)]
    datapath: oncue::Datapath,
    /// The direct path's interface, for a host that listens on every address.
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// The largest IP packet to send. A path that carries less gets smaller ones [default: 1500].
    #[arg(long, value_name = "BYTES")]
    mtu: Option<usize>,
    /// The rate of this host's link [default: 10].
    #[arg(long, value_name = "GBIT")]
    link_gbit: Option<f64>,
    /// A request that has waited this long for a core is refused. Callers need not have their
    /// servers' value [default: 1].
    #[arg(long, value_name = "MS", value_parser = milliseconds())]
    core_wait_max_ms: Option<u64>,
}

impl HostFlags {
    pub(crate) fn config(&self, listen: SocketAddr) -> Config {
        let mut config = Config::new(listen);
        config.cores = match &self.pin[..] {
            [] if self.dedicated => leave_spare(Cores::all()),
            [] => Cores::Floating(self.threads).within_cgroup(),
            cpus => Cores::Pinned(cpus.into()).within_cgroup(),
        };
        (config.datapath, config.interface) = (self.datapath, self.interface.clone());
        config.mtu = self.mtu.unwrap_or(config.mtu);
        config.link_gbit = self.link_gbit.unwrap_or(config.link_gbit);
        config.core_wait_max =
            self.core_wait_max_ms.map_or(config.core_wait_max, Duration::from_millis);
        config
    }
}

/// The first CPUs are the ones left, since kernels send most interrupts there.
fn leave_spare(cores: Cores) -> Cores {
    match cores {
        Cores::Pinned(cpus) if cpus.len() > 1 => {
            Cores::Pinned(cpus[cpus.len().div_ceil(CPUS_A_SPARE)..].into())
        }
        cores => cores,
    }
}
