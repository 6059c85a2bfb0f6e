//! Sends datagrams as ready-made Ethernet frames, which skips the kernel's UDP, routing and
//! neighbour code. They still go through the interface's queue.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use arc_swap::{ArcSwap, Cache};
use oncue_proto::Transmit;
use socket2::Socket;
use zerocopy::native_endian::U16 as NativeU16;
use zerocopy::network_endian::U16;
use zerocopy::{Immutable, IntoBytes};

use super::interface::{HardwareAddress, Interface};
use super::next_hops::NextHops;
use crate::os;

const ETHERNET_BYTES: usize = 14;
const IP_BYTES: usize = 20;
const UDP_BYTES: usize = 8;

/// Where a frame's two IP addresses are. The UDP header follows them.
pub(super) const ADDRESSES_OFFSET: usize = ETHERNET_BYTES + 12;
pub(super) const HEADERS_BYTES: usize = ETHERNET_BYTES + IP_BYTES + UDP_BYTES;

/// `struct virtio_net_hdr`, which asks the device to cut a frame into datagrams.
#[derive(Default, Immutable, IntoBytes)]
#[repr(C)]
struct Offload {
    needs_checksum: u8,
    segmentation: u8,
    linear_bytes: NativeU16,
    datagram_bytes: NativeU16,
    checksum_start: NativeU16,
    checksum_offset: NativeU16,
}

#[derive(Default, Immutable, IntoBytes)]
#[repr(C)]
struct Headers {
    offload: Offload,
    next_hop: HardwareAddress,
    sender: HardwareAddress,
    ethernet_type: U16,
    ip: [U16; IP_BYTES / 2],
    udp: [U16; UDP_BYTES / 2],
}

/// One core's way to send. Each has a socket of its own, so that cores share no counters.
pub(crate) struct FrameSender {
    socket: Socket,
    next_hops: Cache<Arc<ArcSwap<NextHops>>, Arc<NextHops>>,
    sender: HardwareAddress,
    source: SocketAddrV4,
}

impl FrameSender {
    pub(super) fn new(
        interface: &Interface,
        port: u16,
        next_hops: Arc<ArcSwap<NextHops>>,
        buffer_bytes: usize,
    ) -> io::Result<Self> {
        Ok(Self {
            socket: os::frame_socket(interface.index, buffer_bytes)?,
            next_hops: Cache::new(next_hops),
            sender: interface.hardware_address,
            source: SocketAddrV4::new(interface.ip, port),
        })
    }

    pub(crate) fn socket(&self) -> &Socket {
        &self.socket
    }

    /// `None` if it cannot go this way, though an ordinary socket may still find one.
    pub(crate) fn send(&mut self, transmit: &Transmit) -> Option<io::Result<()>> {
        let SocketAddr::V4(remote) = transmit.remote else { return None };
        let next_hop = self.next_hops.load().toward(*remote.ip())?;
        let source = match transmit.local {
            Some(IpAddr::V4(local)) => SocketAddrV4::new(local, self.source.port()),
            _ => self.source,
        };
        let bytes = transmit.bytes();
        let headers = Headers {
            next_hop,
            sender: self.sender,
            ..Headers::new(source, remote, bytes.len(), transmit.datagram_bytes)
        };
        match self.socket.send_vectored(&[IoSlice::new(headers.as_bytes()), IoSlice::new(bytes)]) {
            Ok(_) => Some(Ok(())),
            // The queue is full, and another socket would only add to it.
            Err(error) if os::is_queue_full(&error) => Some(Err(error)),
            Err(_) => None,
        }
    }
}

impl Headers {
    fn new(from: SocketAddrV4, to: SocketAddrV4, bytes: usize, datagram_bytes: usize) -> Self {
        const DO_NOT_FRAGMENT: u16 = 0x4000;
        const UDP: u16 = libc::IPPROTO_UDP as u16;
        const SEGMENT_UDP: u8 = 5;
        let halves = |ip: &Ipv4Addr| [(ip.to_bits() >> 16) as u16, ip.to_bits() as u16];
        let ([a, b], [c, d]) = (halves(from.ip()), halves(to.ip()));
        let (udp_bytes, hops_left) = ((UDP_BYTES + bytes) as u16, 64 << 8);
        let ip_bytes = IP_BYTES as u16 + udp_bytes;
        let mut ip = [0x4500, ip_bytes, 0, DO_NOT_FRAGMENT, hops_left | UDP, 0, a, b, c, d];
        ip[5] = !sum(&ip);

        // A lone datagram needs no UDP checksum, as its tag is a far better one.
        let (mut offload, mut checksum) = (Offload::default(), 0);
        if bytes > datagram_bytes {
            checksum = sum(&[a, b, c, d, UDP, udp_bytes]);
            offload = Offload {
                needs_checksum: 1,
                segmentation: SEGMENT_UDP,
                linear_bytes: (HEADERS_BYTES as u16).into(),
                datagram_bytes: (datagram_bytes as u16).into(),
                checksum_start: ((ETHERNET_BYTES + IP_BYTES) as u16).into(),
                checksum_offset: 6.into(),
            };
        }
        Self {
            offload,
            ethernet_type: (libc::ETH_P_IP as u16).into(),
            ip: ip.map(U16::new),
            udp: [from.port(), to.port(), udp_bytes, checksum].map(U16::new),
            ..Self::default()
        }
    }
}

/// The ones' complement sum.
fn sum(words: &[u16]) -> u16 {
    let total: u32 = words.iter().copied().map(u32::from).sum();
    let folded = (total & 0xffff) + (total >> 16);
    (folded + (folded >> 16)) as u16
}
