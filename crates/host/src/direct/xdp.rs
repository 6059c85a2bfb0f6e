//! Receiving through AF_XDP: a socket for each lane, on the interface's queue of that number.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;

use crossbeam_utils::CachePadded;
use oncue_proto::{Arrival, LANE_OFFSET, Time};
use oncue_sched::rhythm::RECEIVES_A_READ;
use parking_lot::Mutex;

use super::assembler::{Assembler, If, Operation, Register, Width};
use super::frames::{ADDRESSES_OFFSET, HEADERS_BYTES};
use crate::os::xsk::Xsk;
use crate::os::{self, Batch, Received, bpf};

/// The queues before this one are for receiving.
pub(super) const FIRST_SENDING_QUEUE: u32 = 32;

const FRAME: Register = 6;
const STACK: Register = 10;

pub(super) struct Receivers {
    sockets: Box<[CachePadded<Mutex<Xsk>>]>,
    pub(super) descriptors: Vec<OwnedFd>,
    _attachment: OwnedFd,
}

impl Receivers {
    pub(super) fn open(interface: u32, port: u16, lanes: usize) -> io::Result<Self> {
        let open = |queue| Xsk::receiver(interface, queue, RECEIVES_A_READ);
        let sockets = (0..lanes as u32).map(open).collect::<io::Result<Vec<_>>>()?;
        let descriptors = sockets.iter().map(|socket| socket.descriptor().try_clone_to_owned());
        let descriptors = descriptors.collect::<io::Result<Vec<_>>>()?;
        let by_queue = bpf::socket_map(&descriptors)?;
        let _attachment = bpf::attach_to_driver(&redirect(port, &by_queue), interface)?;
        let sockets = sockets.into_iter().map(|socket| Mutex::new(socket).into()).collect();
        Ok(Self { sockets, descriptors, _attachment })
    }

    /// A ring has one reader, so a core that stalls in here holds up the lane.
    pub(super) fn receive(&self, lane: usize, batch: &mut Batch) -> bool {
        let Some(mut socket) = self.sockets[lane].try_lock() else { return false };
        let mut end = 0;
        batch.received.clear();
        let has_any = socket.receive(|frame| {
            let (head, datagram) = frame.split_first_chunk::<HEADERS_BYTES>().expect("checked");
            let range = end..end + datagram.len();
            batch.bytes[range.clone()].copy_from_slice(datagram);
            end = range.end;
            let &[a, b, c, d, _, _, _, _, high, low, ..] = &head[ADDRESSES_OFFSET..] else {
                return;
            };
            let remote =
                SocketAddr::from((Ipv4Addr::new(a, b, c, d), u16::from_be_bytes([high, low])));
            let at =
                Time::from_nanos(u64::from_ne_bytes(*head.first_chunk().expect("it is longer")));
            let arrival = Arrival { remote, local: None, at };
            let datagram_bytes = datagram.len();
            batch.received.push(Received { arrival, drops: None, range, datagram_bytes });
        });
        if has_any {
            batch.read_at = os::now();
        }
        has_any
    }
}

/// Sends each datagram for `port` to its queue's socket, with the time over its Ethernet addresses.
fn redirect(port: u16, by_queue: &OwnedFd) -> Vec<bpf::Instruction> {
    const COPY_FROM_FRAME: i32 = 189;
    const COPY_TO_FRAME: i32 = 190;
    const READ_CLOCK: i32 = 5;
    const REDIRECT: i32 = 51;
    const LEAVE_TO_THE_KERNEL: i32 = 2;
    const HEAD: i16 = -48;
    let mut code = Assembler::default();
    let leave = code.label();
    let copy = |code: &mut Assembler, function, bytes: usize| {
        code.copy(1, FRAME, 0);
        code.compute(2, Operation::Set, 0);
        code.copy(3, STACK, HEAD.into());
        code.compute(4, Operation::Set, bytes as i32);
        code.call(function);
    };
    code.copy(FRAME, 1, 0);
    copy(&mut code, COPY_FROM_FRAME, HEADERS_BYTES);
    code.jump(leave, 0, If::Unequal, 0);
    for (width, offset, test, value) in [
        (Width::Half, 12, If::Unequal, (libc::ETH_P_IP as u16).to_be()),
        (Width::Byte, 14, If::Unequal, 0x45),
        (Width::Half, 20, If::HasAnyBit, 0x3fff_u16.to_be()),
        (Width::Byte, 23, If::Unequal, libc::IPPROTO_UDP as u16),
        (Width::Half, 36, If::Unequal, port.to_be()),
    ] {
        code.load(0, width, (STACK, HEAD + offset));
        code.jump(leave, 0, test, value.into());
    }
    code.call(READ_CLOCK);
    code.store((STACK, HEAD), Width::Double, 0);
    copy(&mut code, COPY_TO_FRAME, 8);
    code.load_map(1, by_queue);
    code.load(2, Width::Word, (FRAME, 16));
    code.compute(3, Operation::Set, 0);
    code.call(REDIRECT);
    code.exit_with_result();
    code.place(leave);
    code.exit(LEAVE_TO_THE_KERNEL);
    code.finish()
}

/// Has the far end of a veth put each datagram on its lane's queue, until the result is dropped.
/// A network card would need a flow rule for each lane instead.
pub fn steer_to_lanes(far_end: &str, lanes: usize) -> io::Result<OwnedFd> {
    const ONE_AFTER_QUEUE: (Register, i16) = (FRAME, 12);
    let mut code = Assembler::default();
    code.copy(FRAME, 1, 0);
    code.load_from_frame(Width::Byte, HEADERS_BYTES + LANE_OFFSET);
    code.compute(0, Operation::Remainder, lanes as i32);
    code.compute(0, Operation::Add, 1);
    code.store(ONE_AFTER_QUEUE, Width::Word, 0);
    code.exit(-1);
    bpf::attach_to_egress(&code.finish(), nix::net::if_::if_nametoindex(far_end)?)
}
