//! What the commands that join a cluster have in common.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use oncue::{Config, Cores, Host, Secret};
use oncue_cache::{Cache, Session, ShardMap};
use oncue_fleet::MapSource;
use tokio::net::{TcpListener, TcpSocket};

/// A fleet of clients reconnects all at once, and one that finds the queue full waits a second.
const BACKLOG: u32 = 4096;

/// A thread that has to take a CPU from a polling one stalls both.
const CPUS_A_SPARE: usize = 8;

/// The one cache that `oncue up` makes.
pub(crate) const DEFAULT_CACHE: &str = "default";

/// Where `oncue host` listens, and `oncue call` looks, unless they are told otherwise.
pub(crate) const DEFAULT_HOST: &str = "127.0.0.1:7400";

/// What the secret's file is called, beside the map.
pub(crate) const SECRET_FILE: &str = "secret";

/// Where a cluster's shards are, and the secret to reach them with.
#[derive(clap::Args)]
pub(crate) struct MapFlag {
    /// The shard map, or its last copy if it lives in etcd. `oncue up` writes one to DIR/map.toml.
    #[arg(long, value_name = "FILE")]
    map: PathBuf,
    /// The cluster's secret, which only its owner may read [default: `secret`, beside the map].
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
}

impl MapFlag {
    pub(crate) fn path(&self) -> &Path {
        &self.map
    }

    pub(crate) fn open(&self, other_copy: Option<&Path>) -> Result<MapSource> {
        MapSource::open(&self.map, other_copy)
            .context("point --map at a shard map, such as DIR/map.toml of `oncue up`")
    }

    /// It keeps up with its file, so a rotation needs no restart.
    pub(crate) fn secret(&self) -> Result<Secret> {
        let beside_map = || self.map.with_file_name(SECRET_FILE);
        Ok(Secret::follow(self.secret_file.clone().unwrap_or_else(beside_map))?)
    }
}

/// How a process uses its cores and its link.
#[derive(clap::Args)]
pub(crate) struct HostFlags {
    /// How many threads carry calls. They sleep when idle, which suits a shared machine.
    #[arg(long, value_name = "N", default_value_t = 2)]
    threads: usize,
    /// Pins a polling thread to each of these cores instead, for the lowest latency.
    #[arg(long, value_name = "0,1,..", value_delimiter = ',', conflicts_with = "threads")]
    pin: Vec<usize>,
    /// Polls on the CPUs that its cgroup gives it, but leaves one in eight for the disk and TCP.
    #[arg(long, conflicts_with_all = ["threads", "pin"])]
    dedicated: bool,
    /// How datagrams reach the threads: auto, direct, or plain sockets. See docs/datapath.md.
    #[arg(long, default_value_t)]
    datapath: oncue::Datapath,
    /// The direct path's interface, for a host that listens on every address.
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// The network's largest IP packet [default: 1500].
    #[arg(long, value_name = "BYTES")]
    mtu: Option<usize>,
    /// The rate of this host's link [default: 10].
    #[arg(long, value_name = "GBIT")]
    link_gbit: Option<f64>,
    /// A request that has waited this long for a core is refused. Callers need their servers'
    /// value, or they take an ordinary wait for overload [default: 1].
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

/// The CPUs for the threads that do not poll. Empty if they may as well run anywhere.
pub(crate) fn spare_cpus(cores: &Cores) -> Vec<usize> {
    let Cores::Pinned(polling) = cores else { return Vec::new() };
    oncue_rig::usable_cores().into_iter().filter(|cpu| !polling.contains(cpu)).collect()
}

/// Which cache a client uses.
#[derive(clap::Args)]
pub(crate) struct CacheFlags {
    #[command(flatten)]
    map: MapFlag,
    /// The cache, of those in the map.
    #[arg(long, value_name = "NAME", default_value = DEFAULT_CACHE)]
    cache: String,
}

impl CacheFlags {
    /// The session works for as long as the host is kept.
    pub(crate) fn connect(
        &self,
        (read_timeout_ms, write_timeout_ms): (u64, u64),
        config: impl FnOnce(SocketAddr) -> Config,
    ) -> Result<(Host, Session)> {
        let (host, cache) = self.open(config)?;
        let [read, write] = [read_timeout_ms, write_timeout_ms].map(Duration::from_millis);
        let session = cache.with_timeouts(read, write).session(host.client());
        Ok((host, session))
    }

    /// For a process with several sessions.
    pub(crate) fn open(&self, config: impl FnOnce(SocketAddr) -> Config) -> Result<(Host, Cache)> {
        let source = self.map.open(None)?;
        let map = source.latest();
        let cache = Cache::new(&map, &self.cache).context("change --cache")?;
        let follower = cache.clone();
        source.follow(move |map| follower.follow(map))?;
        Ok((calling_host(&map, self.map.secret()?, config)?, cache))
    }
}

/// A host that only calls the servers of `map`.
pub(crate) fn calling_host(
    map: &ShardMap,
    secret: Secret,
    config: impl FnOnce(SocketAddr) -> Config,
) -> Result<Host> {
    let server = map.servers.first().context("the map has no servers; change --map")?;
    let config = config((address_facing(server.address)?, 0).into());
    Ok(Host::bind(Config { secret, ..config })?.start()?)
}

/// The range that a flag in milliseconds may have.
pub(crate) fn milliseconds() -> clap::builder::RangedU64ValueParser {
    clap::value_parser!(u64).range(1..=5000)
}

/// Listening there, and not everywhere, keeps a client of a loopback cluster off the network.
pub(crate) fn address_facing(server: SocketAddr) -> Result<IpAddr> {
    let any = if server.is_ipv4() {
        IpAddr::from(Ipv4Addr::UNSPECIFIED)
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let probe = UdpSocket::bind((any, 0))?;
    probe.connect(server).with_context(|| {
        format!("no route to {server}; for a shaped cluster, run this under `ip netns exec NETNS`")
    })?;
    Ok(probe.local_addr()?.ip())
}

/// Listens on the address that `flag` gave.
pub(crate) async fn listen(address: SocketAddr, flag: &str) -> Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => {
            anyhow!("{address} is in use; stop what has it, or give {flag} another port")
        }
        _ => anyhow!("cannot listen on {address}: {error}; change {flag}"),
    })
}

/// A tokio runtime for TCP. Calls have threads of their own.
pub(crate) fn runtime(threads: usize) -> Result<tokio::runtime::Runtime> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
    runtime.context("cannot start threads")
}
