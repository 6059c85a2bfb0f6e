//! The direct path: the same UDP datagrams, with most of the kernel's stack left out.
//!
//! ```text
//!  in    interface ─► program ─► the lane's ring ─► a core       no system call
//!                        └─► the kernel's stack ─► the lane's socket
//!  out   FrameSender ─► the interface's queue ─► interface
//!            └─► the lane's socket ─► the kernel's stack
//! ```
//!
//! It is only a short cut. The sockets stay, and carry whatever it cannot.

mod assembler;
mod frames;
mod interface;
mod netlink;
mod next_hops;
mod program;
mod records;

use std::io;
use std::net::{SocketAddr, SocketAddrV4};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use crossbeam_utils::CachePadded;
use oncue_proto::Time;

pub(crate) use self::frames::FrameSender;
use self::interface::Interface;
use self::netlink::Netlink;
use self::next_hops::NextHops;
use crate::os::ring::Ring;
use crate::os::{Batch, Emptied, bpf};

/// Twice a port's buffer. What does not fit goes to the lane's socket.
const RING_BYTES: usize = 1 << 20;

/// How long frames may follow a route that has changed.
const REREAD_ROUTES_EVERY: Duration = Duration::from_millis(250);

const NEVER_WAKE: u32 = 1;
const ALWAYS_WAKE: u32 = 2;

/// A host's open direct path. Dropping it detaches the program.
pub(crate) struct Direct {
    pub(crate) rings: Box<[Ring]>,
    /// One for each ring.
    emptied: Box<[CachePadded<Emptied>]>,
    interface: Interface,
    listen: SocketAddrV4,
    next_hops: Arc<ArcSwap<NextHops>>,
    wake_flags: OwnedFd,
    _attachment: OwnedFd,
}

impl Direct {
    pub(crate) fn open(listen: SocketAddr, name: Option<&str>, lanes: usize) -> io::Result<Self> {
        let SocketAddr::V4(listen) = listen else {
            return Err(io::Error::other("listen on an IPv4 address"));
        };
        let interface = Interface::find(*listen.ip(), name)?;
        let netlink = Netlink::new(interface.index)?;
        let next_hops = Arc::new(ArcSwap::from_pointee(netlink.next_hops()?));
        FrameSender::new(&interface, listen.port(), Arc::clone(&next_hops), 0)?;

        let rings: Box<[_]> =
            (0..lanes).map(|_| Ring::new(RING_BYTES)).collect::<Result<_, _>>()?;
        let by_lane = bpf::map_of_maps(&rings.iter().map(Ring::map).collect::<Vec<_>>())?;
        let wake_flags = bpf::word_map()?;
        bpf::store(&wake_flags, 0, NEVER_WAKE)?;
        let maps = program::Maps { rings: &by_lane, lanes, wake_flags: &wake_flags };
        let program = program::assemble(listen, interface.ip, &maps);
        let _attachment = bpf::attach_to_ingress(&program, interface.index)?;

        let shared = Arc::downgrade(&next_hops);
        let thread = std::thread::Builder::new().name("oncue-routes".into());
        thread.spawn(oncue_log::vital(move || follow_routes(netlink, &shared)))?;
        let emptied = (0..lanes).map(|_| Emptied::new().into()).collect();
        Ok(Self { rings, emptied, interface, listen, next_hops, wake_flags, _attachment })
    }

    pub(crate) fn interface_name(&self) -> &str {
        &self.interface.name
    }

    /// Reads what is waiting in a lane's ring. Returns whether there was anything.
    pub(crate) fn receive(&self, now: Time, lane: usize, batch: &mut Batch) -> bool {
        records::take(
            now,
            &self.rings[lane],
            &self.emptied[lane],
            batch,
            self.listen.ip().is_unspecified(),
        )
    }

    pub(crate) fn sender(&self, buffer_bytes: usize) -> io::Result<FrameSender> {
        FrameSender::new(
            &self.interface,
            self.listen.port(),
            Arc::clone(&self.next_hops),
            buffer_bytes,
        )
    }

    /// Whether a datagram wakes whoever waits for its ring. That costs its sender an interrupt.
    pub(crate) fn set_waking(&self, is_waking: bool) {
        let flags = if is_waking { ALWAYS_WAKE } else { NEVER_WAKE };
        bpf::store(&self.wake_flags, 0, flags).expect("this worked at the start");
    }
}

fn follow_routes(netlink: Netlink, shared: &Weak<ArcSwap<NextHops>>) {
    loop {
        std::thread::sleep(REREAD_ROUTES_EVERY);
        let Some(shared) = shared.upgrade() else { return };
        match netlink.next_hops() {
            Ok(latest) if latest == **shared.load() => {}
            Ok(latest) => shared.store(Arc::new(latest)),
            Err(error) => {
                tracing::warn!(%error, "cannot read the routes, so sends now go through sockets");
                return shared.store(Arc::default());
            }
        }
    }
}
