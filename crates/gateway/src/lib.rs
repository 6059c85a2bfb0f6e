//! The memcached text protocol in front of the replicated store, for clients in any language.
//!
//! [`parser`] turns bytes into requests, with no I/O. Each connection starts its requests in an
//! order that keeps the store's promises, and answers them in the order asked. `docs/gateway.md`
//! says what a client can count on.

mod bell;
mod calls;
mod connection;
mod look;
mod memory;
mod order;
pub mod parser;
mod pipeline;
mod queue;
mod refresh;
mod reply;
mod seats;
mod silence;
mod socket;
mod stats;
mod step;
mod store;
mod tcp;
mod turns;

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use oncue_cache::Session;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

use connection::Connection;
use memory::Pool;
use seats::{Progress, Seats};
use silence::Silence;
use stats::{Counter, Stats};
#[doc(hidden)]
pub use store::{Call, Portions, Store};
use turns::Turns;

/// Long enough for some connections to close, when there are no file descriptors left.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// How long a connection may be still, beyond a request's timeout, before a newcomer may have its
/// seat.
const PATIENCE: Duration = Duration::from_secs(30);

/// What all of a gateway's clients may take together.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Further connections are turned away, unless one has been still for 30 s, which is closed.
    pub connections: usize,
    /// The memory for requests and replies, beyond 16 KiB for each connection.
    pub buffer_bytes: usize,
    /// How long a request may take, with its waits for a thread and for earlier requests. The
    /// session's own timeouts still bound each call to the store.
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
    silence: Arc<Silence>,
    turns: Turns,
    timeout: Duration,
}

impl Shared {
    fn new(limits: Limits, own_session: impl Store) -> Self {
        Self {
            stats: Stats::new(limits.connections),
            pool: Pool::new(limits.buffer_bytes),
            silence: Silence::new(own_session, limits.timeout),
            turns: Turns::new(limits.timeout),
            timeout: limits.timeout,
        }
    }
}

/// Serves each client as a sibling of `session`.
pub async fn serve(listener: TcpListener, session: Session, limits: Limits) -> ! {
    let shared = Arc::new(Shared::new(limits, session.sibling()));
    let mut seats = Seats::new(limits.connections, PATIENCE + limits.timeout);
    // The set ends its task when serving ends.
    let mut chores = tokio::task::JoinSet::new();
    chores.spawn(refresh::keep_reading(session.sibling(), refresh::INTERVAL, limits.timeout));
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}; check `ulimit -n`");
                tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                continue;
            }
        };
        if !seats.make_room(oncue::now()).await {
            shared.stats.add(Counter::RejectedConnections, 1);
            // It may have left already.
            let _ = turn_away(stream);
            continue;
        }
        let (session, shared) = (session.sibling(), Arc::clone(&shared));
        seats.take(oncue::now(), |progress| async move {
            if let Err(error) = serve_tcp(stream, session, &shared, progress).await {
                let is_cut_off = error.kind() == io::ErrorKind::OutOfMemory;
                shared.stats.add(Counter::CutOffConnections, is_cut_off.into());
                tracing::debug!("a connection broke: {error}");
            }
        });
    }
}

async fn serve_tcp(
    stream: TcpStream,
    store: impl Store,
    shared: &Shared,
    progress: Progress,
) -> io::Result<()> {
    tcp::prepare(&stream)?;
    Connection::serve((stream, tcp::acknowledge), store, shared, progress).await
}

/// Serves one client until it leaves. It is for the fuzzers, and may change in any release.
#[doc(hidden)]
pub async fn serve_one(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    store: impl Store,
    limits: Limits,
) -> io::Result<()> {
    let shared = Shared::new(limits, store.clone());
    Connection::serve((stream, |_| ()), store, &shared, Progress::default()).await
}

/// A new socket has room for one line, so this does not wait.
fn turn_away(stream: TcpStream) -> io::Result<()> {
    stream.into_std()?.write_all(b"ERROR Too many open connections\r\n")
}
