//! `recvmmsg` and `sendmsg` with their control messages. The libraries' versions allocate.
//!
//! Sends bypass the C library, which takes two locked instructions so that a thread could be
//! cancelled. Reads do not, so that whatever shifts the wall clock there can shift their stamps.
#![allow(unsafe_code)]

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{io, mem, ptr};

use libc::{c_int, cmsghdr, in_pktinfo, in6_pktinfo, iovec, mmsghdr, msghdr, sockaddr_in6};
use nix::errno::Errno;
use oncue_proto::{Arrival, Time, Transmit};
use socket2::{SockAddr, Socket};

use super::socket::discard_errors;
use super::{Batch, Clocks, Emptied, Received};

const BATCH: usize = oncue_sched::RECEIVES_A_READ;
const SLOT_BYTES: usize = Batch::SLOT_BYTES;
/// Bounds the time that a stream of ICMP errors can take from one send. Linux holds up to about 250
/// datagrams for a machine that is off, and then reports them all at once.
const SEND_TRIES_MAX: u32 = 256;
/// So many failures in a row with no report to explain them are the send's own. One is not, since
/// another call may have taken its report.
const UNEXPLAINED_FAILURES_MAX: u32 = 3;

/// Room for a timestamp, a drop count, a segment size and an address, aligned for `cmsghdr`.
type Control = [u64; 16];

/// What the kernel says about each send in a batch.
pub(crate) struct Inbox {
    /// The larger of the two kinds of address.
    names: [sockaddr_in6; BATCH],
    controls: [Control; BATCH],
    vectors: [iovec; BATCH],
    headers: [mmsghdr; BATCH],
    /// How many of those the kernel has changed.
    used: usize,
    /// When the batch's socket had last been empty.
    since: Clocks,
}

impl Inbox {
    pub(crate) fn new() -> Self {
        // SAFETY: these are C structures of integers and pointers, for which zero is a value.
        let (names, controls, vectors, headers) = unsafe { mem::zeroed() };
        Self { names, controls, vectors, headers, used: 0, since: Clocks::default() }
    }

    /// Reads what is waiting, without blocking. Returns whether there was anything.
    pub(crate) fn receive(
        &mut self,
        now: Time,
        socket: &Socket,
        emptied: &Emptied,
        batch: &mut Batch,
    ) -> bool {
        let has_moved = self.headers[0].msg_hdr.msg_iov != self.vectors.as_mut_ptr()
            || self.vectors[0].iov_base != batch.bytes.as_mut_ptr().cast();
        let stale = if has_moved { BATCH } else { std::mem::take(&mut self.used) };
        for (slot, bytes) in batch.bytes.chunks_mut(SLOT_BYTES).enumerate().take(stale) {
            self.vectors[slot] = iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: SLOT_BYTES };
            let header = &mut self.headers[slot].msg_hdr;
            (header.msg_iov, header.msg_iovlen) = (&raw mut self.vectors[slot], 1);
            header.msg_name = (&raw mut self.names[slot]).cast();
            header.msg_namelen = size_of::<sockaddr_in6>() as _;
            header.msg_control = (&raw mut self.controls[slot]).cast();
            header.msg_controllen = size_of::<Control>() as _;
        }
        let (fd, headers) = (socket.as_raw_fd(), self.headers.as_mut_ptr());
        let before;
        (self.since, before) = emptied.before_read(now);
        // SAFETY: each header points at parts of `self` and `batch`, of the lengths that it states.
        let read = || unsafe { libc::recvmmsg(fd, headers, BATCH as _, 0, ptr::null_mut()) };
        let mut count = read();
        if count < 0 && Errno::last() != Errno::EAGAIN {
            // It was an ICMP error, which says nothing of what is waiting.
            discard_errors(socket);
            count = read();
        }
        if let Some(before) = before.filter(|_| count < BATCH as _) {
            emptied.set(before);
        }
        let Ok(count) = usize::try_from(count) else { return false };
        self.used = count;
        let (now, wall) = super::now_and_wall();
        batch.read_at = now;
        batch.received.clear();
        batch.received.extend((0..count).map(|slot| self.received(slot, now, wall)));
        for it in &batch.received {
            oncue_sync::trace!(3, oncue_sync::trace::tag(&batch.bytes[it.range.clone()]), it.arrival.at.as_nanos(), now.as_nanos());
        }
        true
    }

    fn received(&self, slot: usize, now: Time, wall: Duration) -> Received {
        let (start, bytes) = (slot * SLOT_BYTES, self.headers[slot].msg_len as usize);
        let arrival =
            Arrival { remote: address(&self.names[slot]), local: None, at: now, has_more: false };
        let mut received =
            Received { arrival, drops: None, range: start..start + bytes, datagram_bytes: bytes };
        let header = &self.headers[slot].msg_hdr;
        // SAFETY: the kernel has filled the header's control buffer, and the `CMSG` functions stay
        // inside it. Each message is read as the type that its level and type stand for.
        unsafe {
            let mut next = libc::CMSG_FIRSTHDR(header);
            while let Some(message) = next.as_ref() {
                match (message.cmsg_level, message.cmsg_type) {
                    (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                        let stamp: libc::timespec = data(next);
                        let stamp = Duration::new(stamp.tv_sec as u64, stamp.tv_nsec as u32);
                        received.arrival.at = self.since.arrival(stamp, Clocks::new(now, wall));
                    }
                    (libc::SOL_SOCKET, libc::SO_RXQ_OVFL) => received.drops = Some(data(next)),
                    (libc::SOL_UDP, libc::UDP_GRO) => {
                        received.datagram_bytes = data::<c_int>(next) as usize;
                    }
                    (libc::SOL_IP, libc::IP_PKTINFO) => {
                        let octets = data::<in_pktinfo>(next).ipi_addr.s_addr.to_ne_bytes();
                        received.arrival.local = Some(octets.into());
                    }
                    (libc::SOL_IPV6, libc::IPV6_PKTINFO) => {
                        let octets = data::<in6_pktinfo>(next).ipi6_addr.s6_addr;
                        received.arrival.local = Some(octets.into());
                    }
                    _ => {}
                }
                next = libc::CMSG_NXTHDR(header, next);
            }
        }
        received
    }
}

/// # Safety
/// `message` must be a control message whose data is a `T`.
unsafe fn data<T>(message: *const cmsghdr) -> T {
    // SAFETY: as the caller promised.
    unsafe { libc::CMSG_DATA(message).cast::<T>().read_unaligned() }
}

fn address(name: &sockaddr_in6) -> SocketAddr {
    let port = u16::from_be(name.sin6_port);
    if c_int::from(name.sin6_family) == libc::AF_INET {
        // An IPv4 address lies where an IPv6 one has its flow label.
        return (Ipv4Addr::from(name.sin6_flowinfo.to_ne_bytes()), port).into();
    }
    SocketAddrV6::new(Ipv6Addr::from(name.sin6_addr.s6_addr), port, 0, name.sin6_scope_id).into()
}

/// Sends all of `transmit` in one call, or one by one where the device cannot segment it.
pub(crate) fn send(socket: &Socket, transmit: &Transmit) -> io::Result<()> {
    let Err(error) = send_bytes(socket, transmit, transmit.bytes()) else { return Ok(()) };
    let may_go_apart =
        matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE));
    if !may_go_apart || transmit.bytes().len() <= transmit.datagram_bytes {
        return Err(error);
    }
    // A short last datagram may fit a route that the others are too large for.
    let results = transmit.datagrams().map(|datagram| send_bytes(socket, transmit, datagram));
    results.reduce(Result::and).unwrap_or(Ok(()))
}

/// Whether a send was dropped by this machine's own queue, the socket's or the interface's.
pub(crate) fn is_queue_full(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::ENOBUFS))
}

/// Whether a datagram was over its route's MTU.
pub(crate) fn is_too_large(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EMSGSIZE)
}

/// An ICMP error about any peer fails the socket's next call, which then sends nothing. So a dead
/// peer would cost the live ones their datagrams, were those not tried again.
fn send_bytes(socket: &Socket, transmit: &Transmit, bytes: &[u8]) -> io::Result<()> {
    let (mut tries, mut unexplained) = (0, 0);
    loop {
        let result = send_once(socket, transmit, bytes);
        if result.as_ref().err().is_none_or(is_queue_full) {
            return result;
        }
        // A datagram that is too large queues a report of its own.
        let is_explained = discard_errors(socket) > 0 && !result.as_ref().is_err_and(is_too_large);
        (tries, unexplained) = (tries + 1, if is_explained { 0 } else { unexplained + 1 });
        if tries == SEND_TRIES_MAX || unexplained == UNEXPLAINED_FAILURES_MAX {
            return result;
        }
    }
}

fn send_once(socket: &Socket, transmit: &Transmit, bytes: &[u8]) -> io::Result<()> {
    let mut control = Controls { buffer: Control::default(), len: 0 };
    if bytes.len() > transmit.datagram_bytes {
        control.push(libc::SOL_UDP, libc::UDP_SEGMENT, transmit.datagram_bytes as u16);
    }
    match transmit.local {
        Some(IpAddr::V4(local)) => {
            let local = libc::in_addr { s_addr: u32::from_ne_bytes(local.octets()) };
            let info = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: local, ipi_addr: local };
            control.push(libc::SOL_IP, libc::IP_PKTINFO, info);
        }
        Some(IpAddr::V6(local)) => {
            let ipi6_addr = libc::in6_addr { s6_addr: local.octets() };
            let info = in6_pktinfo { ipi6_addr, ipi6_ifindex: 0 };
            control.push(libc::SOL_IPV6, libc::IPV6_PKTINFO, info);
        }
        None => {}
    }
    let remote = SockAddr::from(transmit.remote);
    let (fd, checked) =
        (
            socket.as_raw_fd(),
            |sent| if sent < 0 { Err(io::Error::last_os_error()) } else { Ok(()) },
        );
    if control.len == 0 {
        // The kernel then has no header and no vector to copy.
        let (start, len) = (bytes.as_ptr(), bytes.len());
        // SAFETY: the bytes and the address live until the call returns, and are only read.
        return checked(unsafe {
            libc::syscall(libc::SYS_sendto, fd, start, len, 0, remote.as_ptr(), remote.len())
        });
    }
    let mut vector = iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
    // SAFETY: a C structure of integers and pointers, for which zero is a value.
    let mut header: msghdr = unsafe { mem::zeroed() };
    (header.msg_name, header.msg_namelen) = (remote.as_ptr().cast_mut().cast(), remote.len());
    (header.msg_iov, header.msg_iovlen) = (&raw mut vector, 1);
    header.msg_control = (&raw mut control.buffer).cast();
    header.msg_controllen = control.len as _;
    // SAFETY: all that the header points to lives until the call returns, and is only read.
    checked(unsafe { libc::syscall(libc::SYS_sendmsg, fd, &raw const header, 0) })
}

struct Controls {
    buffer: Control,
    len: usize,
}

impl Controls {
    fn push<T>(&mut self, level: c_int, kind: c_int, value: T) {
        let size = size_of::<T>() as u32;
        // SAFETY: the message is asserted to fit, and `len` is a sum of `CMSG_SPACE`s into a
        // buffer of `u64`s, so it is aligned.
        unsafe {
            let space = libc::CMSG_SPACE(size) as usize;
            assert!(self.len + space <= size_of::<Control>());
            let message = self.buffer.as_mut_ptr().byte_add(self.len).cast::<cmsghdr>();
            ((*message).cmsg_level, (*message).cmsg_type) = (level, kind);
            (*message).cmsg_len = libc::CMSG_LEN(size) as _;
            libc::CMSG_DATA(message).cast::<T>().write_unaligned(value);
            self.len += space;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_is_no_younger_for_a_step_back_of_the_wall_clock() {
        let (sockets, address) = crate::os::bind_lanes(([127, 0, 0, 1], 0).into(), 1).unwrap();
        let (mut inbox, mut batch, wait) = (Inbox::new(), Batch::new(), Duration::from_millis(20));
        let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let emptied = Emptied::new();
        // The kernel takes a moment to begin its stamps.
        while batch.received.first().is_none_or(|it| batch.read_at - it.arrival.at < wait) {
            sender.send_to(&[0; 64], address).unwrap();
            std::thread::sleep(wait);
            inbox.receive(crate::now(), &sockets[0], &emptied, &mut batch);
        }
        let (now, wall) = crate::os::now_and_wall();
        let received = inbox.received(0, now, wall - Duration::from_secs(3600));
        assert!(now - received.arrival.at >= wait);
        let received = inbox.received(0, now, wall + Duration::from_secs(3600));
        assert!(now - received.arrival.at < Duration::from_secs(1800), "nor older for one forward");
    }

    /// Such a burst comes when the kernel gives up on a machine that is off.
    #[test]
    fn a_burst_of_icmp_errors_fails_no_send_to_a_live_peer() {
        let (sockets, _) = crate::os::bind_lanes(([127, 0, 0, 1], 0).into(), 1).unwrap();
        let [live, dead] = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let (socket, closed) = (&sockets[0], dead.local_addr().unwrap());
        // It keeps its port, and refuses everyone else's datagrams.
        dead.connect(closed).unwrap();
        let mut transmit = Transmit::default();
        (transmit.remote, transmit.datagram_bytes) = (live.local_addr().unwrap(), 1);
        for _ in 0..2_000 {
            std::thread::scope(|scope| {
                let draw_error = |_| _ = socket.send_to(&[0], &closed.into());
                let burst = scope.spawn(move || (0..100).for_each(draw_error));
                while !burst.is_finished() {
                    send_bytes(socket, &transmit, &[0]).unwrap();
                }
            });
        }
    }
}
