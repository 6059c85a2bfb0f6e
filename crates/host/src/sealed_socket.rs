//! A host's way to the network, without the host: for a rig that drives protocol machines itself.

use std::io;
use std::net::SocketAddr;

use oncue_proto::{Arrival, Transmit};
use oncue_sched::RECEIVES_A_READ;
use socket2::Socket;

use crate::Secret;
use crate::os::{self, Batch, Emptied, Inbox};
use crate::secret::KeysView;

/// A UDP socket that is set up as a lane's is. Any thread's [`Sealer`] can use it.
pub struct SealedSocket {
    socket: Socket,
    emptied: Emptied,
    address: SocketAddr,
}

/// One thread's keys and buffers, with which it reads and writes [`SealedSocket`]s.
pub struct Sealer {
    keys: KeysView,
    inbox: Inbox,
    batch: Batch,
    room: Vec<u8>,
}

impl SealedSocket {
    /// If `listen` is unspecified, each arrival says which address was called.
    pub fn bind(listen: SocketAddr) -> io::Result<Self> {
        let (mut sockets, address) = os::bind_lanes(listen, 1)?;
        Ok(Self { socket: sockets.remove(0), emptied: Emptied::new(), address })
    }
}

impl Sealer {
    /// It seals and opens with the keys of `secret`.
    pub fn new(secret: &Secret) -> Self {
        Self { keys: secret.view(), inbox: Inbox::new(), batch: Batch::new(), room: Vec::new() }
    }

    /// Reads one batch without waiting, and gives `take` each authentic datagram in clear. Returns
    /// whether there was anything to read.
    pub fn receive(&mut self, from: &SealedSocket, mut take: impl FnMut(Arrival, &[u8])) -> bool {
        if !self.inbox.receive(crate::now(), &from.socket, &from.emptied, &mut self.batch) {
            return false;
        }
        let has_more = self.batch.received.len() >= RECEIVES_A_READ;
        for received in &self.batch.received {
            let arrival = Arrival { has_more, ..received.arrival };
            let called = (arrival.local.unwrap_or(from.address.ip()), from.address.port()).into();
            for sealed in self.batch.datagrams(received) {
                let opened = self.keys.load().open(sealed, [called].into_iter(), &mut self.room);
                opened.into_iter().for_each(|(_, datagram)| take(arrival, datagram));
            }
        }
        true
    }

    /// Seals what a machine has packed, and sends it.
    pub fn send(&mut self, on: &SealedSocket, transmit: &mut Transmit) -> io::Result<()> {
        self.keys.load().send(transmit, |sealed| {
            let before = if oncue_sync::trace::is_on() { os::now().as_nanos() } else { 0 };
            let result = os::send(&on.socket, sealed);
            oncue_sync::trace!(2, oncue_sync::trace::tag(sealed.bytes()), before, before, os::now().as_nanos(), 0);
            result
        })
    }
}
