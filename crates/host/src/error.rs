//! Why a host could not start, and what to change.

use std::io;
use std::net::SocketAddr;

/// A mistake in setting up a host or a client. A call's failures are outcomes, not these.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A setting, a service or an address cannot be used. The text says what to change.
    #[error("{0}")]
    Invalid(String),

    /// Another socket has the port.
    #[error("UDP port {0} is in use; stop what holds it, or listen on another port (0 picks one)")]
    PortInUse(SocketAddr),

    /// The address cannot be listened on.
    #[error("cannot listen on {0}: {1}; use one of this machine's addresses and a port above 1023")]
    Listen(SocketAddr, io::Error),

    /// The direct path was asked for, and cannot be had.
    #[error(
        "cannot open the direct path: {0}; see docs/datapath.md, or use the datapath `sockets`"
    )]
    Direct(io::Error),

    /// The system ran out of something, or lacks it.
    #[error("cannot {0}: {1}; check this process's limits on files and threads (ulimit -a)")]
    System(&'static str, io::Error),
}
