//! What a command needs to be a node of a cluster: an address, a host to call from, and TCP.

use std::io::{ErrorKind, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use anyhow::{Context, Result, anyhow, ensure};
use oncue::{Config, Datapath, Host, Secret};
use oncue_cache::ShardMap;
use tokio::net::{TcpListener, TcpSocket};

/// A fleet of clients reconnects all at once, and one that finds the queue full waits a second.
const BACKLOG: u32 = 4096;

/// A host that only calls the servers of `map`.
pub(crate) fn calling_host(
    map: &ShardMap,
    secret: Secret,
    config: impl FnOnce(SocketAddr) -> Config,
) -> Result<Host> {
    ensure!(!map.servers.is_empty(), "the map has no servers; change --map");
    let config = match map.servers.iter().find(|server| server.is_located()) {
        Some(server) => config((address_facing(server.address)?, 0).into()),
        None => listen_everywhere(config),
    };
    Ok(Host::bind(Config { secret, ..config })?.start()?)
}

/// While no server has an address, their IP version is not known. `[::]` calls both.
fn listen_everywhere(config: impl FnOnce(SocketAddr) -> Config) -> Config {
    let config = config((Ipv6Addr::UNSPECIFIED, 0).into());
    if config.datapath == Datapath::Sockets && is_here(config.listen) {
        return config;
    }
    Config { listen: (Ipv4Addr::UNSPECIFIED, 0).into(), ..config }
}

/// This machine's address on the way to `server`. Listening there, and not everywhere, keeps a
/// client of a loopback cluster off the network.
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

/// Whether this machine has that IP address.
pub(crate) fn is_here(address: SocketAddr) -> bool {
    UdpSocket::bind((address.ip(), 0)).is_ok()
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

/// Standard output often goes where the log does, so this neither waits for it nor fails with it.
pub(crate) fn announce(address: SocketAddr) -> std::io::Result<()> {
    let print = move || _ = writeln!(std::io::stdout(), "listening on {address}");
    std::thread::Builder::new().spawn(print).map(drop)
}

/// For a process whose memory grows while requests wait. On a virtual machine the first touch of a
/// huge page can take longer than their deadline.
pub(crate) fn stop_taking_huge_pages() {
    if let Err(error) = nix::sys::prctl::set_thp_disable(true) {
        oncue_log::say!(
            "warning: cannot turn huge pages off: {error}; set MIMALLOC_ALLOW_THP=0 instead"
        );
    }
}

/// A tokio runtime for TCP. Calls have threads of their own.
pub(crate) fn runtime(threads: usize) -> Result<tokio::runtime::Runtime> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
    runtime.context("cannot start threads")
}
