//! AF_XDP sockets. Each has a queue of the interface to itself, and works in one direction.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::BorrowedFd;

use socket2::SockRef;
use xdp::slab::{HeapSlab, Slab};
use xdp::socket::{XdpSocket, XdpSocketBuilder};
use xdp::umem::{FrameSize, UmemCfgBuilder};
use xdp::{RingConfigBuilder, Rings, Umem};

const FRAMES: u32 = 1024;
/// The most datagrams in one send.
const BATCH_MAX: usize = 64;

pub(crate) struct Xsk {
    packets: HeapSlab,
    rings: Rings,
    socket: XdpSocket,
    /// Last, so that it outlives all that points into it.
    memory: Umem,
}

// SAFETY: its pointers are into mappings that it owns, which belong to no thread.
unsafe impl Send for Xsk {}

impl Xsk {
    pub(crate) fn receiver(interface: u32, queue: u32, batch: usize) -> io::Result<Self> {
        let mut it = Self::open(interface, queue, (FRAMES, 0), batch)?;
        it.refill();
        Ok(it)
    }

    pub(crate) fn sender(interface: u32, queue: u32) -> io::Result<Self> {
        Self::open(interface, queue, (0, FRAMES), BATCH_MAX)
    }

    fn open(interface: u32, queue: u32, counts: (u32, u32), batch: usize) -> io::Result<Self> {
        let memory =
            UmemCfgBuilder { frame_size: FrameSize::TwoK, frame_count: FRAMES, ..<_>::default() };
        let memory = Umem::map(memory.build().map_err(io::Error::other)?)?;
        let (rx_count, tx_count) = counts;
        let sizes =
            RingConfigBuilder { rx_count, tx_count, fill_count: FRAMES, completion_count: FRAMES };
        let sizes = sizes.build().map_err(io::Error::other)?;
        let mut builder = XdpSocketBuilder::new().map_err(io::Error::other)?;
        let (rings, flags) = builder.build_rings(&memory, sizes).map_err(io::Error::other)?;
        let socket =
            builder.bind(xdp::nic::NicIndex(interface), queue, flags).map_err(io::Error::other)?;
        Ok(Self { packets: HeapSlab::with_capacity(batch), rings, socket, memory })
    }

    pub(crate) fn descriptor(&self) -> BorrowedFd<'_> {
        // SAFETY: it is open for as long as `self` lives.
        unsafe { BorrowedFd::borrow_raw(self.socket.raw_fd()) }
    }

    /// Hands `take` the frames that are waiting, up to a batch. Returns whether there were any.
    pub(crate) fn receive(&mut self, mut take: impl FnMut(&[u8])) -> bool {
        let ring = self.rings.rx_ring.as_mut().expect("it is a receiver");
        // SAFETY: each packet is given back below.
        let count = unsafe { ring.recv(&self.memory, &mut self.packets) };
        while let Some(packet) = self.packets.pop_back() {
            take(&packet);
            self.memory.free_packet(packet);
        }
        if self.memory.allocatable() >= BATCH_MAX {
            self.refill();
        }
        count > 0
    }

    /// Adds a frame to the next [`Xsk::flush`]. One that has no room is lost.
    pub(crate) fn queue(&mut self, parts: [&[u8]; 2]) {
        // SAFETY: the packet goes to the kernel, or straight back.
        let Some(mut packet) = (unsafe { self.memory.alloc() }) else { return };
        let left = match parts.iter().try_for_each(|part| packet.append(part)) {
            Ok(()) => self.packets.push_front(packet),
            Err(_) => Some(packet),
        };
        left.into_iter().for_each(|packet| self.memory.free_packet(packet));
    }

    pub(crate) fn flush(&mut self) {
        let ring = self.rings.tx_ring.as_mut().expect("it is a sender");
        // SAFETY: the memory outlives the socket.
        let count = unsafe { ring.send(&mut self.packets) };
        // The kernel sends at most 32 at a call, and then asks for another.
        for _ in 0..=count / 32 {
            if SockRef::from(&self.descriptor()).send_with_flags(&[], libc::MSG_DONTWAIT).is_ok() {
                break;
            }
        }
        self.rings.completion_ring.dequeue(&mut self.memory, FRAMES as usize);
    }

    fn refill(&mut self) {
        // SAFETY: the memory outlives the socket.
        unsafe { self.rings.fill_ring.enqueue(&mut self.memory, FRAMES as usize) };
    }
}
