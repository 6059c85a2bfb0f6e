//! What is asked of the kernel for each client's socket.
//!
//! The kernel keeps an acknowledgement for up to 40 ms, in the hope that a reply will carry it. A
//! client that paces what it sends, as one with BBR does, takes that wait for a slow path, and then
//! spends 100 ms and more on its next large value.

use std::io;
use std::net::Shutdown;
use std::num::NonZero;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use nix::libc::{self, c_int};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{MsgFlags, getsockopt, recv, setsockopt};
use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl};
use oncue::Time;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};

use crate::clock;

/// An idle client whose machine has gone is noticed within a minute.
const KEEP_ALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(5))
    .with_retries(6);

/// The same minute, while the gateway wants to hear from it.
const PROBING: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(1))
    .with_interval(Duration::from_secs(1))
    .with_retries(59);

/// The same for one that has been sent something, for which the kernel would wait 15 minutes.
const UNACKNOWLEDGED_MS_MAX: u32 = 50_000;

/// The state of a socket whose end of sending has been acknowledged.
const TCP_FIN_WAIT2: u8 = 5;

/// A kernel takes no less than two of its ticks.
const ACKNOWLEDGEMENT_DELAYS_US: [usize; 3] = [2_000, 8_000, 20_000];

/// The longest that one of those ticks can be.
const TICK_MS_MAX: u32 = 10;

/// A socket that holds this much may have left too small a window for its client to use.
const WINDOW_BYTES_MIN: usize = 16 << 10;

/// Since Linux 6.15.
const TCP_DELACK_MAX_US: c_int = 46;

sockopt_impl!(AcknowledgementDelayMax, Both, libc::IPPROTO_TCP, TCP_DELACK_MAX_US, usize);
sockopt_impl!(Info, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, InfoStart);
// The memory that its input takes, and the limit of that.
sockopt_impl!(InputMemory, GetOnly, libc::SOL_SOCKET, libc::SO_MEMINFO, [u32; 2]);

/// As much of the kernel's `tcp_info` as is needed. The whole has grown with its releases, and an
/// old one would not fill it.
#[derive(Clone, Copy, Default)]
#[repr(C)]
#[expect(unreachable_pub, reason = "nix's macro names it in a public interface")]
pub struct InfoStart {
    state: u8,
    _congestion: u8,
    retransmits: u8,
    probes: u8,
    _others: [u32; 10],
    last_data_sent_ms: u32,
    _last_ack_sent_ms: u32,
    last_data_received_ms: u32,
    last_ack_received_ms: u32,
    _more: [u32; 23],
    data_segments_received: u32,
}

impl InfoStart {
    fn has_peer_gone(self) -> bool {
        (self.retransmits > 1 || self.probes > 1)
            && self.last_ack_received_ms >= UNACKNOWLEDGED_MS_MAX
    }
}

/// A client's socket, which is reset when it is dropped or the process dies.
///
/// After a plain close, the client's kernel would accept one more request. If that were a `noreply`
/// write, it would be lost with no error.
pub(crate) struct Accepted(pub(crate) TcpStream);

impl Accepted {
    pub(crate) fn new(stream: TcpStream) -> io::Result<Self> {
        prepare(&stream).map(|()| Self(stream))
    }

    /// Has it closed plainly, so that the kernel goes on sending its last replies.
    pub(crate) fn cancel_reset(&self) {
        let _ = SockRef::from(&self.0).set_linger(None);
    }

    fn has_sent_all(&self) -> bool {
        // With this limit, a socket is writable only if nothing waits to be sent.
        let _ = SockRef::from(&self.0).set_tcp_notsent_lowat(1);
        poll(&mut [PollFd::new(self.0.as_fd(), PollFlags::POLLOUT)], PollTimeout::ZERO) == Ok(1)
    }
}

impl Drop for Accepted {
    fn drop(&mut self) {
        if !self.has_sent_all() {
            self.cancel_reset();
        }
        // A client that is reading then finds an ordinary end ahead of the reset.
        stop_sending(&self.0);
    }
}

/// Finds out when the path to a client works both ways, though neither end has anything to send.
pub(crate) struct Probe {
    looked_at: Time,
    segments: Option<u32>,
}

impl Probe {
    pub(crate) fn begin(stream: &TcpStream) -> Self {
        let _ = SockRef::from(stream).set_tcp_keepalive(&PROBING);
        Self { looked_at: clock::now(), segments: segments_received(stream) }
    }

    /// Whether a bare acknowledgement has come since the last look. One with data shows nothing,
    /// since a client that hears nothing sends its data again.
    pub(crate) fn is_answered(&mut self, stream: &TcpStream) -> bool {
        let Ok(info) = getsockopt(stream, Info) else { return false };
        let (now, segments) = (clock::now(), Some(info.data_segments_received));
        if segments != self.segments {
            *self = Self { looked_at: now, segments };
        }
        let age_ms = u64::from(info.last_ack_received_ms) + u64::from(TICK_MS_MAX);
        Duration::from_millis(age_ms) < now - self.looked_at
    }

    pub(crate) fn end(self, stream: &TcpStream) {
        let _ = SockRef::from(stream).set_tcp_keepalive(&KEEP_ALIVE);
    }
}

fn prepare(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_linger(Some(Duration::ZERO))?;
    // For what is left unread, which nothing else gets acknowledged. Older kernels do without.
    let is_taken = |delay| setsockopt(stream, AcknowledgementDelayMax, delay).is_ok();
    ACKNOWLEDGEMENT_DELAYS_US.iter().any(is_taken);
    SockRef::from(stream).set_tcp_keepalive(&KEEP_ALIVE)
}

/// Acknowledges at once what has been read.
pub(crate) fn acknowledge(stream: &TcpStream) {
    // If the socket has broken, the next read says so.
    let _ = SockRef::from(stream).set_tcp_quickack(true);
}

/// Whether the client's machine has all that was sent, and knows that no more will come.
pub(crate) fn is_end_acknowledged(stream: &TcpStream) -> bool {
    getsockopt(stream, Info).is_ok_and(|info| info.state == TCP_FIN_WAIT2)
}

/// After that, writes fail, and reads end with what had arrived. `TCP_USER_TIMEOUT` would also end
/// a client that is there, and only does not read.
pub(crate) fn end_if_peer_has_gone(stream: &TcpStream) {
    if getsockopt(stream, Info).is_ok_and(InfoStart::has_peer_gone) {
        let _ = SockRef::from(stream).shutdown(Shutdown::Both);
    }
}

/// Has the kernel refuse new clients, so that the backlog can be emptied for good. Handshakes that
/// have begun go on.
///
/// It ties the listener to a network interface that does not exist, which any user may do since
/// Linux 5.7. A filter would need `CAP_NET_ADMIN`.
pub(crate) fn stop_handshakes(listener: &TcpListener) -> io::Result<()> {
    // The option is the same for IPv6.
    SockRef::from(listener).bind_device_by_index_v4(NonZero::new(c_int::MAX.cast_unsigned()))
}

pub(crate) fn stop_sending(stream: &TcpStream) {
    let _ = SockRef::from(stream).shutdown(Shutdown::Write);
}

/// How long ago, at least, all that has arrived did so.
pub(crate) fn input_age(stream: &TcpStream) -> Duration {
    let age_ms = getsockopt(stream, Info).map_or(0, |info| info.last_data_received_ms);
    Duration::from_millis(age_ms.saturating_sub(TICK_MS_MAX).into())
}

/// How long ago a socket that has sent nothing was opened, which may be long before it is accepted.
pub(crate) fn age_when_new(stream: &TcpStream) -> Duration {
    Duration::from_millis(getsockopt(stream, Info).map_or(0, |info| info.last_data_sent_ms).into())
}

/// In how many segments all its input has come. The count wraps.
pub(crate) fn segments_received(stream: &TcpStream) -> Option<u32> {
    getsockopt(stream, Info).ok().map(|info| info.data_segments_received)
}

/// How much has arrived and is still to be read.
pub(crate) fn unread_bytes(stream: &TcpStream) -> usize {
    rustix::io::ioctl_fionread(stream).map_or(0, |bytes| bytes as usize)
}

/// Whether a socket that holds these `bytes` may have stopped its client. Short segments take many
/// times their length in memory, and the kernel shuts the window once that is over half used.
pub(crate) fn may_have_shut_window(stream: &TcpStream, bytes: usize) -> bool {
    let has_room = |[used, limit]: [u32; 2]| used < limit / 4;
    bytes >= WINDOW_BYTES_MIN || !getsockopt(stream, InputMemory).is_ok_and(has_room)
}

/// Copies the start of the input. With nothing there, it would use up the one report of a reset.
pub(crate) fn peek(stream: &TcpStream, buffer: &mut [u8]) -> usize {
    match unread_bytes(stream) {
        0 => 0,
        _ => recv(stream.as_raw_fd(), buffer, MsgFlags::MSG_PEEK).unwrap_or(0),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use oncue::Outcome;
    use oncue_cache::{Reply, Write};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::Notify;

    use super::*;
    use crate::{Call, Limits, Portions, Progress, Shared, Store, serve_tcp};

    /// Tells of each write, and never answers it.
    #[derive(Clone, Default)]
    struct Mute(Arc<Notify>);

    impl Store for Mute {
        fn shards(&self) -> usize {
            1
        }

        fn write_by(&self, _: Time, _: usize, _: Write) -> Call<Outcome<Reply>> {
            self.0.notify_one();
            Box::pin(std::future::pending())
        }

        fn read_by(&self, _: Time, _: Vec<Bytes>) -> Portions {
            unreachable!("nothing is read")
        }
    }

    #[test]
    fn only_a_peer_that_has_long_ignored_retries_has_gone() {
        let unread = InfoStart { last_ack_received_ms: 100_000, probes: 1, ..InfoStart::default() };
        assert!(!unread.has_peer_gone(), "probes of a full window come two minutes apart");
        assert!(InfoStart { retransmits: 7, ..unread }.has_peer_gone());
        assert!(
            !InfoStart { retransmits: 7, last_ack_received_ms: 30_000, ..unread }.has_peer_gone()
        );
        assert_eq!(
            std::mem::offset_of!(InfoStart, last_ack_received_ms),
            std::mem::offset_of!(libc::tcp_info, tcpi_last_ack_recv)
        );
    }

    #[tokio::test]
    async fn a_listener_that_has_stopped_handshakes_refuses_new_clients_and_keeps_its_backlog() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(address).await.unwrap();
        stop_handshakes(&listener).unwrap();
        let refusal = TcpStream::connect(address).await.unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::ConnectionRefused);
        let mut stream = listener.accept().await.unwrap().0;
        client.write_u8(7).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn the_kernel_dates_a_new_socket_and_counts_its_segments() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (before, tick) = (clock::now(), Duration::from_millis(TICK_MS_MAX.into()));
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::time::sleep(20 * tick).await;
        client.write_all(b"a").await.unwrap();
        let mut stream = listener.accept().await.unwrap().0;
        stream.read_u8().await.unwrap();
        let age = age_when_new(&stream);
        assert!(age >= 10 * tick && age <= 2 * (clock::now() - before), "{age:?}");
        assert_eq!(segments_received(&stream), Some(1));
    }

    #[tokio::test]
    async fn a_silent_client_answers_a_probe_and_its_data_is_no_answer() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut stream = listener.accept().await.unwrap().0;
        let mut probe = Probe::begin(&stream);
        tokio::time::sleep(Duration::from_millis(50)).await;
        client.write_all(b"a").await.unwrap();
        stream.read_u8().await.unwrap();
        assert!(!probe.is_answered(&stream));
        // Without the probe, the kernel would ask only after 30 s.
        let answer = async {
            while !probe.is_answered(&stream) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(25), answer).await.unwrap();
    }

    #[test]
    fn short_segments_that_have_shut_a_window_show_in_its_sockets_memory() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        SockRef::from(&listener).set_recv_buffer_size(4 << 10).unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.set_nodelay(true).and_then(|()| client.set_nonblocking(true)).unwrap();
        let stream = listener.accept().unwrap().0;
        stream.set_nonblocking(true).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let stream = runtime.block_on(async { TcpStream::from_std(stream) }).unwrap();
        assert!(!may_have_shut_window(&stream, 0));
        while io::Write::write(&mut client, &[0; 100]).is_ok() {}
        let bytes = unread_bytes(&stream);
        assert!(bytes < WINDOW_BYTES_MIN && may_have_shut_window(&stream, bytes), "{bytes}");
    }

    #[tokio::test]
    async fn a_large_value_is_acknowledged_before_its_reply() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, store) = (listener.accept().await.unwrap().0, Mute::default());
        let (gateways_end, writes) = (SockRef::from(&stream).try_clone().unwrap(), store.clone());
        let limits = Limits { timeout: Duration::from_secs(60), ..Limits::default() };
        let shared = Shared::new(limits, store.clone());
        tokio::spawn(async move { serve_tcp(stream, store, &shared, Progress::default()).await });
        // Prompt replies teach the kernel to keep its acknowledgements for them.
        while gateways_end.tcp_quickack().unwrap() {
            client.write_all(b"mn\r\n").await.unwrap();
            client.read_exact(&mut [0; 4]).await.unwrap();
        }
        let set = format!("set k 0 0 20000\r\n{}\r\n", "v".repeat(20_000));
        client.write_all(set.as_bytes()).await.unwrap();
        writes.0.notified().await;
        assert!(gateways_end.tcp_quickack().unwrap(), "the kernel waits for the reply");
        let delay_us = getsockopt(&gateways_end, AcknowledgementDelayMax);
        assert!(matches!(delay_us, Ok(..=20_000) | Err(nix::Error::ENOPROTOOPT)), "{delay_us:?}");
    }
}
