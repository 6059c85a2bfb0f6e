//! What is asked of the kernel for each client's socket.
//!
//! The kernel keeps an acknowledgement for up to 40 ms, in the hope that a reply will carry it. A
//! client that paces what it sends, as one with BBR does, takes that wait for a slow path, and then
//! spends 100 ms and more on its next large value.

use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::time::Duration;

use nix::libc::{self, c_int};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::setsockopt;
use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

/// A client whose machine has gone is noticed within a minute.
const KEEP_ALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(5))
    .with_retries(6);

/// A kernel takes no less than two of its ticks.
const ACKNOWLEDGEMENT_DELAYS_US: [usize; 3] = [2_000, 8_000, 20_000];

/// Since Linux 6.15.
const TCP_DELACK_MAX_US: c_int = 46;

sockopt_impl!(AcknowledgementDelayMax, Both, libc::IPPROTO_TCP, TCP_DELACK_MAX_US, usize);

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
        let _ = SockRef::from(&self.0).shutdown(Shutdown::Write);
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

/// How much has arrived and is still to be read.
pub(crate) fn unread_bytes(stream: &TcpStream) -> usize {
    rustix::io::ioctl_fionread(stream).map_or(0, |bytes| bytes as usize)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use nix::sys::socket::getsockopt;
    use oncue::{Outcome, Time};
    use oncue_cache::{Reply, Write};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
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
