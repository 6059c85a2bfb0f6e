//! The memcached text protocol in front of the replicated store, for clients in any language.
//!
//! [`parser`] turns bytes into requests, with no I/O. Each connection starts its requests in an
//! order that keeps the store's promises, and answers them in the order asked. `docs/gateway.md`
//! says what a client can count on.

mod calls;
mod connection;
mod look;
mod memory;
mod order;
pub mod parser;
mod pipeline;
mod queue;
mod reply;
mod socket;
mod stats;
mod step;
mod store;

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use oncue_cache::Session;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use connection::Connection;
use memory::Pool;
use stats::{Counter, Stats};
#[doc(hidden)]
pub use store::{Call, Portions, Store};

/// Long enough for some connections to close, when there are no file descriptors left.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// What all of a gateway's clients may take together.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Further connections are turned away.
    pub connections: usize,
    /// The memory for requests and replies, beyond 16 KiB for each connection.
    pub buffer_bytes: usize,
    /// How long a request may take from being read, with its wait for earlier ones. The session's
    /// own timeouts still bound each call to the store.
    pub timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self { connections: 16_384, buffer_bytes: 256 << 20, timeout: Duration::from_millis(40) }
    }
}

/// What the connections have in common.
struct Shared {
    stats: Stats,
    pool: Arc<Pool>,
    timeout: Duration,
}

impl Shared {
    fn new(limits: Limits) -> Self {
        Self {
            stats: Stats::new(limits.connections),
            pool: Pool::new(limits.buffer_bytes),
            timeout: limits.timeout,
        }
    }
}

/// Serves each client as a sibling of `session`.
pub async fn serve(listener: TcpListener, session: Session, limits: Limits) -> ! {
    let shared = Arc::new(Shared::new(limits));
    let seats = Arc::new(Semaphore::new(limits.connections));
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}; check `ulimit -n`");
                tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                continue;
            }
        };
        let Ok(seat) = seats.clone().try_acquire_owned() else {
            shared.stats.add(Counter::RejectedConnections, 1);
            // It may have left already.
            let _ = turn_away(stream);
            continue;
        };
        let (session, shared) = (session.sibling(), Arc::clone(&shared));
        tokio::spawn(async move {
            let served = async {
                stream.set_nodelay(true)?;
                Connection::serve(stream, session, &shared).await
            };
            if let Err(error) = served.await {
                let is_cut_off = error.kind() == io::ErrorKind::OutOfMemory;
                shared.stats.add(Counter::CutOffConnections, is_cut_off.into());
                tracing::debug!("a connection broke: {error}");
            }
            drop(seat);
        });
    }
}

/// Serves one client until it leaves. It is for the fuzzers, and may change in any release.
#[doc(hidden)]
pub async fn serve_one(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    store: impl Store,
    limits: Limits,
) -> io::Result<()> {
    Connection::serve(stream, store, &Shared::new(limits)).await
}

/// A new socket has room for one line, so this does not wait.
fn turn_away(stream: TcpStream) -> io::Result<()> {
    stream.into_std()?.write_all(b"ERROR Too many open connections\r\n")
}
