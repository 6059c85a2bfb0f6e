//! One UDP socket for each lane, all on one port.

use std::io;
use std::net::SocketAddr;

use libc::{c_int, sock_filter};
use oncue_proto::LANE_OFFSET;
use socket2::{Domain, Socket, Type};

use super::calls::set_option;

const BUFFER_BYTES: c_int = 4 << 20;
const ON: c_int = 1;
const ERRORS_AT_ONCE: usize = 64;

/// Binds `lanes` sockets, and returns them with the address that they got.
pub(crate) fn bind_lanes(
    listen: SocketAddr,
    lanes: usize,
) -> io::Result<(Vec<Socket>, SocketAddr)> {
    // The first binds without sharing, so that another host on the port is an error instead of a
    // silent partner.
    let first = open(listen)?;
    first.bind(&listen.into())?;
    first.set_reuse_port(true)?;
    let address = first.local_addr()?.as_socket().expect("an IP socket has an IP address");
    let mut sockets = vec![first];
    while sockets.len() < lanes {
        let socket = open(listen)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())?;
        sockets.push(socket);
    }
    if lanes > 1
        && let Err(error) = steer(&sockets[0], lanes)
    {
        tracing::warn!(%error, "the kernel cannot steer datagrams to lanes, so cores will contend");
    }
    Ok((sockets, address))
}

fn open(listen: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(listen), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    if listen.ip().is_unspecified() {
        // An answer has to leave from the address that was called.
        match listen {
            SocketAddr::V4(_) => set_option(&socket, libc::SOL_IP, libc::IP_PKTINFO, ON)?,
            SocketAddr::V6(_) => {
                socket.set_only_v6(false)?;
                set_option(&socket, libc::SOL_IPV6, libc::IPV6_RECVPKTINFO, ON)?;
            }
        }
    }
    set_buffers(&socket, BUFFER_BYTES)?;
    set_option(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, ON)?;
    // Never fragment: under loss, fragments fill the receiver's memory for reassembly for 30 s.
    // Whole datagrams also need no IP identifier, whose counter all cores would fight over.
    let _ = set_option(&socket, libc::SOL_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_DO);
    // Without this, a send that the interface's queue has dropped is reported as a success.
    let _ = set_option(&socket, libc::SOL_IP, libc::IP_RECVERR, ON);
    if listen.is_ipv6() {
        let never = libc::IPV6_PMTUDISC_DO;
        let _ = set_option(&socket, libc::SOL_IPV6, libc::IPV6_MTU_DISCOVER, never);
        let _ = set_option(&socket, libc::SOL_IPV6, libc::IPV6_RECVERR, ON);
    }
    // A kernel without these still works, only slower and with less to report.
    let _ = set_option(&socket, libc::SOL_SOCKET, libc::SO_RXQ_OVFL, ON);
    let _ = set_option(&socket, libc::SOL_UDP, libc::UDP_GRO, ON);
    Ok(socket)
}

pub(super) fn set_buffers(socket: &Socket, bytes: c_int) -> io::Result<()> {
    // The forced sizes need a privilege. The plain ones are capped by net.core.rmem_max.
    for (forced, plain) in
        [(libc::SO_RCVBUFFORCE, libc::SO_RCVBUF), (libc::SO_SNDBUFFORCE, libc::SO_SNDBUF)]
    {
        set_option(socket, libc::SOL_SOCKET, forced, bytes)
            .or_else(|_| set_option(socket, libc::SOL_SOCKET, plain, bytes))?;
    }
    Ok(())
}

/// Discards the reports that `IP_RECVERR` has queued, which take room from arriving datagrams.
/// Says how many they were.
pub(super) fn discard_errors(socket: &Socket) -> usize {
    let discard = |_: &_| socket.recv_with_flags(&mut [], libc::MSG_ERRQUEUE).is_ok();
    // If any are left, the next call on the socket fails and comes here again.
    (0..ERRORS_AT_ONCE).take_while(discard).count()
}

/// Has the kernel put each datagram on the socket of the lane that its header names.
fn steer(socket: &Socket, lanes: usize) -> io::Result<()> {
    let step = |code: u32, k: usize| sock_filter { code: code as u16, jt: 0, jf: 0, k: k as u32 };
    let mut steps = [
        step(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, LANE_OFFSET),
        step(libc::BPF_ALU | libc::BPF_MOD | libc::BPF_K, lanes),
        step(libc::BPF_RET | libc::BPF_A, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, program)
}
