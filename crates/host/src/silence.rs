//! Telling a host that is dead from one that will not listen to us.
//!
//! A host never answers what it cannot authenticate, so the protocol cannot tell them apart. The
//! other machine's kernel can: it refuses a datagram for a port that nobody holds.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, UdpSocket};
use std::time::Duration;

/// Linux refuses one datagram a second from each sender, and calls may just have used that up.
const KNOCKS: usize = 5;
const KNOCK_EVERY: Duration = Duration::from_millis(300);
const CONNECT_TIME: Duration = Duration::from_millis(500);

/// Why a host does not answer. Each shows as a sentence that says what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Silence {
    /// Its machine says that no process has the port.
    #[error("nothing is listening there; start it, or check the address")]
    NotListening,
    /// Its machine is up, and takes datagrams for the port.
    #[error(
        "it is running but does not answer, so it most likely has another secret; compare `oncue \
         secret show` on both sides. Its log says if it is another release; otherwise it is frozen"
    )]
    Deaf,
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
