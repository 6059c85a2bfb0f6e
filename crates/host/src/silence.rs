//! Telling a host that is dead from one that will not listen to us.
//!
//! A host never answers what it cannot authenticate, so the protocol cannot tell them apart. The
//! other machine's kernel can: it refuses a datagram for a port that nobody holds.
//! A host that has the secret and speaks none of our versions does answer, and that is kept here.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use oncue_proto::WIRE_VERSION;
use parking_lot::Mutex;

/// Linux refuses one datagram a second from each sender, and calls may just have used that up.
const KNOCKS: usize = 5;
const KNOCK_EVERY: Duration = Duration::from_millis(300);
const CONNECT_TIME: Duration = Duration::from_millis(500);

/// The servers that have lately answered this process in a version that it does not speak.
static WIRE_VERSIONS: Mutex<BTreeMap<(IpAddr, u16), (u8, Instant)>> = Mutex::new(BTreeMap::new());
const WIRE_VERSIONS_MAX: usize = 1 << 14;
const WIRE_VERSION_MEMORY: Duration = Duration::from_secs(60);

/// Why a host does not answer. Each shows as a sentence that says what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Silence {
    /// Its machine says that no process has the port.
    #[error("nothing is listening there; start it, or check the address")]
    NotListening,
    /// Its machine is up, and takes datagrams for the port.
    #[error(
        "it is running but does not answer, so it most likely has another secret; compare `oncue \
         secret show` on both sides. Otherwise it is frozen"
    )]
    Deaf,
    /// It has the secret, and has answered a call of this process in this version of the wire.
    #[error(
        "it speaks wire version {0}, and this program speaks {WIRE_VERSION}; run the same release \
         on both"
    )]
    WireVersion(u8),
    /// Its machine says nothing at all.
    #[error(
        "its machine does not respond; if that is up, check the firewall, and that both sides \
         have the same secret"
    )]
    Unreachable,
}

impl Silence {
    /// Finds out, for a host that has not answered. It blocks for up to two seconds. Stop calling
    /// that host first, or one that is dead can seem deaf.
    pub fn of(host: SocketAddr) -> Self {
        if is_nowhere(host) {
            return Self::Unreachable;
        }
        if let Some(version) = wire_version_of(host) {
            return Self::WireVersion(version);
        }
        if (0..KNOCKS).any(|_| is_refused(host, KNOCK_EVERY)) {
            return Self::NotListening;
        }
        // Whether or not anything has the TCP port, only a machine that is up says so.
        match TcpStream::connect_timeout(&host, CONNECT_TIME) {
            Err(error) if error.kind() != ErrorKind::ConnectionRefused => Self::Unreachable,
            _ => Self::Deaf,
        }
    }
}

/// Whether it is in 0.0.0.0/8, where no machine is, and so only holds the place of a host whose
/// address is not known. Such a host is silent, whatever the IP version, and is sent nothing.
///
/// 0.0.0.0 itself leads to this machine.
pub fn is_nowhere(host: SocketAddr) -> bool {
    matches!(host, SocketAddr::V4(it) if (1..1 << 24).contains(&it.ip().to_bits()))
}

pub(crate) fn note_wire_version(server: SocketAddr, version: u8) {
    let mut known = WIRE_VERSIONS.lock();
    if known.len() >= WIRE_VERSIONS_MAX {
        known.pop_first();
    }
    known.insert((server.ip().to_canonical(), server.port()), (version, Instant::now()));
}

pub(crate) fn wire_version_of(server: SocketAddr) -> Option<u8> {
    let (version, at) = *WIRE_VERSIONS.lock().get(&(server.ip().to_canonical(), server.port()))?;
    (at.elapsed() < WIRE_VERSION_MEMORY).then_some(version)
}

/// Whether an empty datagram, which hosts ignore, is refused within `wait`. On this machine a
/// refusal comes at once.
pub(crate) fn is_refused(host: SocketAddr, wait: Duration) -> bool {
    let knock = || -> io::Result<usize> {
        let any: IpAddr = if host.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let socket = UdpSocket::bind((any, 0))?;
        socket.connect(host)?;
        socket.set_nonblocking(wait.is_zero())?;
        socket.set_read_timeout(Some(wait).filter(|wait| !wait.is_zero()))?;
        socket.send(&[])?;
        socket.recv(&mut [0])
    };
    knock().is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}
