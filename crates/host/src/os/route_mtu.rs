//! Asks the kernel for the MTU of its route to an address. Nothing is sent.

use std::io;
use std::net::SocketAddr;

use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

use super::calls::{disconnect, int_option};

/// A socket that is kept for this, so that it is in its host's network namespace whoever asks.
pub(crate) struct RouteMtus(Mutex<Socket>);

impl RouteMtus {
    pub(crate) fn new(listen: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(listen), Type::DGRAM, None)?;
        if listen.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        Ok(Self(Mutex::new(socket)))
    }

    /// It fails while there is no route.
    pub(crate) fn toward(&self, remote: SocketAddr) -> io::Result<usize> {
        let socket = self.0.lock();
        let mtu = socket.connect(&remote.into());
        // On an IPv6 socket too, this option reads the route that the socket holds.
        let mtu = mtu.and_then(|()| int_option(&socket, libc::SOL_IP, libc::IP_MTU));
        // Or the next route would be looked up from this one's source address.
        disconnect(&socket)?;
        Ok(mtu? as usize)
    }
}
