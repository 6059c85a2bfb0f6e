//! The few system calls that no library here wraps.
#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{io, ptr};

use libc::c_int;
use nix::sys::epoll::{Epoll, EpollEvent};
use nix::sys::time::TimeSpec;
use socket2::{Domain, Socket, Type};

/// Sets a socket option. `T` must be the type that the kernel expects for it.
pub(super) fn set_option<T>(
    socket: &Socket,
    level: c_int,
    name: c_int,
    value: T,
) -> io::Result<()> {
    let (address, size) = (ptr::from_ref(&value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the kernel only reads, and `address` is valid for `size` bytes during the call.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, address, size) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Reads a socket option that is an `int`.
pub(super) fn int_option(socket: &Socket, level: c_int, name: c_int) -> io::Result<c_int> {
    let (mut value, mut size): (c_int, _) = (0, size_of::<c_int>() as libc::socklen_t);
    let address = (&raw mut value).cast();
    // SAFETY: the kernel writes at most `size` bytes, and both places outlive the call.
    let result =
        unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, address, &raw mut size) };
    if result == 0 { Ok(value) } else { Err(io::Error::last_os_error()) }
}

/// Undoes the `connect` of a UDP socket.
pub(super) fn disconnect(socket: &Socket) -> io::Result<()> {
    let nobody = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
    let size = size_of_val(&nobody) as libc::socklen_t;
    // SAFETY: the kernel only reads, and the address is valid for `size` bytes during the call.
    let result = unsafe { libc::connect(socket.as_raw_fd(), &raw const nobody, size) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// A socket that sends Ethernet frames on `interface`, each after a `virtio_net_hdr`, and
/// receives nothing.
pub(crate) fn frame_socket(interface: u32, buffer_bytes: usize) -> io::Result<Socket> {
    const PACKET_VNET_HDR: c_int = 15;
    let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
    set_option(&socket, libc::SOL_PACKET, PACKET_VNET_HDR, 1 as c_int)?;
    super::socket::set_buffers(&socket, buffer_bytes.try_into().unwrap_or(c_int::MAX))?;
    // SAFETY: a C structure of integers, for which zero is a value.
    let mut address: libc::sockaddr_ll = unsafe { std::mem::zeroed() };
    (address.sll_family, address.sll_ifindex) = (libc::AF_PACKET as _, interface as _);
    let size = size_of_val(&address) as libc::socklen_t;
    // SAFETY: the kernel only reads, and the address is valid for `size` bytes during the call.
    let result = unsafe { libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size) };
    if result == 0 { Ok(socket) } else { Err(io::Error::last_os_error()) }
}

/// The kernel's memory for what `socket` has sent and the device has not yet taken. For TCP, it is
/// the bytes that the peer has not acknowledged.
pub fn unsent_bytes(socket: &impl AsRawFd) -> usize {
    let mut bytes: c_int = 0;
    // SAFETY: this request writes one `int`, and `bytes` outlives the call.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes as usize
}

/// Gives this thread the lowest priority that there is. That needs no privilege.
pub(crate) fn run_only_when_idle() -> io::Result<()> {
    // SAFETY: a C structure of integers, for which zero is a value.
    let priority: libc::sched_param = unsafe { std::mem::zeroed() };
    // SAFETY: this thread exists, and `priority` is only read, during the call.
    let error = unsafe {
        libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_IDLE, &raw const priority)
    };
    if error == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(error)) }
}

/// `epoll_wait`, with a timeout finer than a millisecond where the kernel has that (5.11 on).
pub(crate) fn wait_for_events(
    epoll: &Epoll,
    events: &mut [EpollEvent],
    timeout: Duration,
) -> usize {
    let (limit, no_signal_mask) = (TimeSpec::from(timeout), ptr::null::<libc::sigset_t>());
    // SAFETY: `EpollEvent` is a transparent `epoll_event`, the kernel writes at most `len` of
    // them, and it only reads the `timespec`, which outlives the call.
    let result = unsafe {
        libc::syscall(
            libc::SYS_epoll_pwait2,
            epoll.0.as_raw_fd(),
            events.as_mut_ptr(),
            events.len() as c_int,
            ptr::from_ref::<libc::timespec>(limit.as_ref()),
            no_signal_mask,
            0_usize,
        )
    };
    if result < 0 && io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
        let millis = u16::try_from(timeout.as_micros().div_ceil(1000)).unwrap_or(u16::MAX);
        return epoll.wait(events, millis).unwrap_or(0);
    }
    result.max(0) as usize
}
