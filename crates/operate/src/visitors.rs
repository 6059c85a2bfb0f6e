//! Bounds the HTTP connections, which would otherwise take all the file descriptors.
//!
//! The oldest gives way to the newest, so that idle connections cannot shut out a health check.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use nix::sys::socket::{Shutdown, shutdown};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, Sleep};

const CONNECTIONS_MAX: usize = 64;
/// One that has given way keeps its descriptor until its task has run.
const DESCRIPTORS_MAX: usize = 2 * CONNECTIONS_MAX;
/// A connection is closed once it has taken no byte of an answer for this long.
const SILENCE_MAX: Duration = Duration::from_secs(30);

static DISPLACED: AtomicU64 = AtomicU64::new(0);

/// Serves `routes` to at most 64 connections, and closes any that has taken no answer for 30 s. It
/// is for programs that have endpoints of their own, and needs a runtime with timers.
pub async fn serve_http(listener: TcpListener, routes: Router) -> io::Result<()> {
    let descriptors = Arc::new(Semaphore::new(DESCRIPTORS_MAX));
    axum::serve(Visitors { listener, descriptors, open: VecDeque::new() }, routes).await
}

/// How many open connections [`serve_http`] has closed to make room, in all of this process.
pub fn displaced_connections() -> u64 {
    DISPLACED.load(Relaxed)
}

struct Visitors {
    listener: TcpListener,
    descriptors: Arc<Semaphore>,
    /// Those that have not given way, oldest first.
    open: VecDeque<Weak<TcpStream>>,
}

impl Listener for Visitors {
    type Io = Visitor;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Visitor, SocketAddr) {
        let descriptor = Arc::clone(&self.descriptors).acquire_owned().await;
        let _descriptor = descriptor.expect("the semaphore is never closed");
        let (stream, address) = Listener::accept(&mut self.listener).await;
        self.open.retain(|stream| stream.strong_count() > 0);
        if self.open.len() == CONNECTIONS_MAX
            && let Some(oldest) = self.open.pop_front().and_then(|it| it.upgrade())
        {
            DISPLACED.fetch_add(1, Relaxed);
            // It fails only if the connection has ended already.
            let _ = shutdown(oldest.as_raw_fd(), Shutdown::Both);
        }
        let (stream, silence) = (Arc::new(stream), Box::pin(tokio::time::sleep(SILENCE_MAX)));
        self.open.push_back(Arc::downgrade(&stream));
        (Visitor { stream, silence, _descriptor }, address)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

struct Visitor {
    stream: Arc<TcpStream>,
    /// Only an answer puts it off, so a request that trickles in counts as silence.
    silence: Pin<Box<Sleep>>,
    _descriptor: OwnedSemaphorePermit,
}

impl Visitor {
    fn poll_io(
        &mut self,
        context: &mut Context<'_>,
        is_ready: fn(&TcpStream, &mut Context<'_>) -> Poll<io::Result<()>>,
        mut attempt: impl FnMut(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        if self.silence.as_mut().poll(context).is_ready() {
            return Poll::Ready(Err(ErrorKind::TimedOut.into()));
        }
        loop {
            ready!(is_ready(&self.stream, context))?;
            match attempt(&self.stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncRead for Visitor {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = |stream: &TcpStream| stream.try_read_buf(buffer);
        self.poll_io(context, TcpStream::poll_read_ready, read).map_ok(drop)
    }
}

impl AsyncWrite for Visitor {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let write = |stream: &TcpStream| stream.try_write(bytes);
        let written = ready!(self.poll_io(context, TcpStream::poll_write_ready, write))?;
        self.silence.as_mut().reset(Instant::now() + SILENCE_MAX);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(shutdown(self.stream.as_raw_fd(), Shutdown::Write)?))
    }
}
