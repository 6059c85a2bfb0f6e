//! What a host is given, and the checks on it.

use std::net::SocketAddr;
use std::time::Duration;

use oncue_proto::{Grants, MTU_RANGE, Prefix, Settings, TIMEOUT_MAX, Versions};
use oncue_sched::Lending;

use crate::{Error, Secret, os};

const CORES_MAX: usize = 1024;
const PORT_BUFFER_BYTES_MIN: usize = 64 << 10;

/// The cores that a host runs on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cores {
    // Off by default. Polling spares a call the waking of a core, which costs up to 1 ms; it was
    // not measured against floating threads under one load. It is off because it takes whole CPUs
    // under load. Turn it on where oncue has CPUs of its own. See journal/cores-and-lanes.md,
    // "Sleeping".
    /// A thread pinned to each of these CPUs. They poll while there is load, and sleep otherwise.
    Pinned(Vec<usize>),
    /// This many threads, placed by the kernel. They never poll, so they suit a shared machine.
    Floating(usize),
}

impl Cores {
    /// Pins a thread to every CPU that this process may use, [within its
    /// cgroup](Self::within_cgroup).
    pub fn all() -> Self {
        Self::Pinned(os::allowed_cpus()).within_cgroup()
    }

    /// No more threads than the process's CPUs and its cgroup's quota can run. Pinned ones that
    /// would use up the quota float instead: polling would have the kernel stop them all for tens
    /// of milliseconds at a time.
    pub fn within_cgroup(self) -> Self {
        let allowed = os::allowed_cpus().len();
        let paid_for = std::thread::available_parallelism().map_or(allowed, usize::from);
        match self {
            Self::Floating(count) => Self::Floating(count.min(paid_for)),
            Self::Pinned(cpus) if paid_for < allowed && cpus.len() >= paid_for => {
                tracing::warn!(
                    quota = paid_for,
                    "under a CPU quota, threads float and do not poll"
                );
                Self::Floating(paid_for)
            }
            pinned => pinned,
        }
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        match self {
            Self::Pinned(cpus) => cpus.len(),
            Self::Floating(count) => *count,
        }
    }

    /// The CPU that `core` is pinned to, if it is.
    pub fn cpu(&self, core: usize) -> Option<usize> {
        if let Self::Pinned(cpus) = self { Some(cpus[core]) } else { None }
    }
}

/// How datagrams get between the network and the cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Datapath {
    /// Plain UDP sockets, which need no privilege and obey the firewall.
    #[default]
    Sockets,
    // Off by default. It saves about a quarter of the transport's CPU time, and no latency. It is
    // off because it needs privileges and goes round the firewall. Turn it on where CPU is short
    // and the network is guarded in another way. See journal/datapath.md.
    /// Round most of the kernel's stack, its firewall included. This needs Linux 6.6, an IPv4
    /// address on Ethernet, and `CAP_BPF`, `CAP_NET_ADMIN`, `CAP_NET_RAW` and `CAP_PERFMON`.
    /// A host that cannot have it fails to start.
    Direct,
}

oncue_proto::spelled!(Datapath { Sockets => "sockets", Direct => "direct" });

/// A host's settings. Start from [`Config::new`].
#[derive(Clone, Debug)]
pub struct Config {
    /// The UDP address to answer on, and to call from. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// What encrypts every datagram. By default only hosts in this process have it.
    pub secret: Secret,
    // None by default. With one, a host opens calls that were sealed for another address; there is
    // no gain to measure. It is off because a host cannot find those out, and must not open what
    // was meant for another. Set it behind a NAT. See journal/encryption.md.
    /// Other addresses that callers know this host by, as through a NAT. A call is sealed for the
    /// address that it was made to, and a host opens only what was sealed for itself.
    pub aliases: Vec<SocketAddr>,
    /// The cores for services and transport together.
    pub cores: Cores,
    /// Whether a host that is polling on [pinned](Cores::Pinned) cores also keeps the CPUs that
    /// pages are sent from awake, and those that a store's log runs on. It never does under a
    /// CPU quota. Turn this off if other containers need those CPUs' idle time.
    pub keep_callers_awake: bool,
    /// How datagrams reach them. Hosts need not agree.
    pub datapath: Datapath,
    /// The direct path's interface. Only a host that listens on every address needs to name it.
    pub interface: Option<String>,
    /// Whether services may use each other's idle cores.
    pub lending: Lending,
    /// How grants are ranked and timed. Callers should use the same as their servers.
    pub grants: Grants,
    /// How much of a request is sent without a grant. Likewise.
    pub prefix: Prefix,
    /// The largest IP packet to send. A peer whose route or path carries less gets smaller ones.
    pub mtu: usize,
    /// The speed of this host's link.
    pub link_gbit: f64,
    /// The buffer of the switch port that faces this host.
    pub port_buffer_bytes: usize,
    /// No handler starts later than this after its request arrived. It is refused instead.
    pub core_wait_max: Duration,
    /// Lets a test play another release.
    #[doc(hidden)]
    pub wire_versions: Versions,
}

impl Config {
    /// The shipped defaults, on two floating cores.
    pub fn new(listen: SocketAddr) -> Self {
        let settings = Settings::default();
        Self {
            listen,
            secret: Secret::of_this_process(),
            aliases: Vec::new(),
            cores: Cores::Floating(2),
            keep_callers_awake: true,
            datapath: Datapath::default(),
            interface: None,
            lending: Lending::default(),
            grants: settings.grants,
            prefix: settings.prefix,
            mtu: settings.mtu,
            link_gbit: settings.link_gbit,
            port_buffer_bytes: settings.port_buffer_bytes,
            core_wait_max: settings.core_wait_max,
            wire_versions: settings.versions,
        }
    }

    /// The part of it that the protocol's machines take.
    pub fn settings(&self) -> Settings {
        let Self { grants, prefix, mtu, link_gbit, port_buffer_bytes, core_wait_max, .. } = *self;
        Settings {
            grants,
            prefix,
            mtu,
            link_gbit,
            port_buffer_bytes,
            core_wait_max,
            versions: self.wire_versions,
            marks: self.secret.marks(),
        }
    }

    /// Says what is wrong, if a host could not start with this.
    pub fn check(&self) -> Result<(), Error> {
        let require = |holds: bool, what: &str, value: &dyn std::fmt::Debug, advice: &str| {
            let error = || Error::Invalid(format!("{what} is {value:?}; {advice}"));
            holds.then_some(()).ok_or_else(error)
        };
        let count = self.cores.count();
        require((1..=CORES_MAX).contains(&count), "the number of cores", &count, "use 1 to 1024")?;
        require(MTU_RANGE.contains(&self.mtu), "mtu", &self.mtu, "use 576 to 9216")?;
        require(self.link_gbit > 0.0, "link_gbit", &self.link_gbit, "use a positive speed")?;
        let buffer = self.port_buffer_bytes;
        require(
            buffer >= PORT_BUFFER_BYTES_MIN,
            "port_buffer_bytes",
            &buffer,
            "use 65536 or more",
        )?;
        let (wait, waits) = (self.core_wait_max, Duration::from_micros(100)..=TIMEOUT_MAX);
        require(waits.contains(&wait), "core_wait_max", &wait, "use 100µs to 60s")?;

        let Cores::Pinned(cpus) = &self.cores else { return Ok(()) };
        let is_distinct = (0..count).all(|core| !cpus[..core].contains(&cpus[core]));
        require(is_distinct, "the list of pinned CPUs", cpus, "name each only once")?;
        let online = os::pinnable_cpus();
        let advice = format!("this process can only use {online:?}");
        require(
            cpus.iter().all(|cpu| online.contains(cpu)),
            "the list of pinned CPUs",
            cpus,
            &advice,
        )
    }
}

impl From<SocketAddr> for Config {
    fn from(listen: SocketAddr) -> Self {
        Self::new(listen)
    }
}
