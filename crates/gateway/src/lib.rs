//! memcached's protocols in front of the replicated store, for clients in any language.
//!
//! [`parser`] turns bytes into requests, with no I/O. Each connection starts its requests in an
//! order that keeps the store's promises, and answers them in the order asked. `docs/gateway.md`
//! says what a client can count on.

mod alarm;
mod arrival;
mod authors;
mod background;
mod bell;
mod calls;
mod clock;
mod connection;
mod door;
mod look;
mod memory;
mod monitor;
mod order;
pub mod parser;
mod parting;
mod pipeline;
mod queue;
mod readiness;
mod recounts;
mod refresh;
mod reply;
mod seats;
mod shortcut;
mod silence;
mod socket;
mod stats;
mod step;
mod store;
mod tcp;
#[cfg(test)]
mod tests;
mod tls;
mod turns;
mod window;

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_lite::FutureExt;
use oncue::Time;
use oncue_cache::{RETRY_TIME, Session};
use oncue_operate::Acceptor;
pub use oncue_operate::Tls;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use arrival::Pulse;
use authors::Authors;
use background::Background;
use connection::{Connection, EndedBy};
use door::Door;
use memory::Pool;
pub use monitor::Monitor;
pub use readiness::Readiness;
use recounts::Recounts;
use seats::{Progress, Seats};
use silence::Silence;
use stats::{Counter, Stats};
#[doc(hidden)]
pub use store::{Call, Portions, Store};
use turns::Turns;
use window::Window;

/// How long a connection may be still, beyond a request's timeout, before a newcomer may have its
/// seat.
const PATIENCE: Duration = Duration::from_secs(30);

/// Long enough for a connection that was made just before a stop to be accepted, or first read.
const STOP_STEP: Duration = Duration::from_millis(50);

/// A connection's thread works on a key for about a sixth of this. A request with more keys than
/// fit in a timeout would end late, and so would those of the thread's other clients.
const KEY_TIME_US: u128 = 4;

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

/// Who may use a gateway, and for what.
#[derive(Default)]
pub struct Options {
    /// Every client must speak TLS.
    pub tls: Option<Tls>,
    /// `flush_all` is an error.
    pub refuses_flush_all: bool,
    /// How a client learns that its text `get` or `gets` of a durable cache has failed.
    pub failed_reads: FailedReads,
}

/// What ends a text `get` or `gets` that fails with nothing pipelined behind it. In a volatile
/// cache, where any key may be missing, that is always the error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FailedReads {
    /// The end of the connection. libmemcached, which pylibmc and PHP use, notices nothing else.
    #[default]
    Close,
    /// A `SERVER_ERROR`, which that library takes for a miss. The connection stays open.
    Reply,
}

/// What a gateway could not finish once it was asked to stop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[must_use]
pub struct Unfinished {
    /// `noreply` writes that were given up.
    pub writes: usize,
    /// Connections that were closed while more of their writes may have been on the way.
    pub connections: usize,
}

/// What the connections have in common.
struct Shared {
    stats: Arc<Stats>,
    pool: Arc<Pool>,
    background: Arc<Background>,
    silence: Arc<Silence>,
    pulse: Arc<Pulse>,
    authors: Arc<Authors>,
    recounts: Recounts,
    turns: Turns,
    window: Arc<Window>,
    timeout: Duration,
    connections_max: usize,
    threads: usize,
    tls: Option<Acceptor>,
    refuses_flush_all: bool,
    failed_reads: FailedReads,
    is_volatile: bool,
    stopping_since: OnceLock<Time>,
    /// How many connections were closed with input that may have been unread.
    cut_short: AtomicUsize,
}

impl Shared {
    fn new(limits: Limits, own_session: impl Store) -> Self {
        let stats = Arc::new(Stats::new());
        let pool = Pool::new(limits.buffer_bytes);
        Self {
            background: Background::new(&stats, &pool, own_session.shards()),
            stats,
            pool,
            authors: Authors::new(own_session.shards()),
            recounts: Recounts::default(),
            is_volatile: own_session.is_volatile(),
            silence: Silence::new(own_session, limits.timeout),
            pulse: Pulse::new(),
            turns: Turns::new(limits.timeout),
            window: Window::new(limits.timeout),
            timeout: limits.timeout,
            connections_max: limits.connections,
            threads: tokio::runtime::Handle::current().metrics().num_workers(),
            tls: None,
            refuses_flush_all: false,
            failed_reads: FailedReads::default(),
            stopping_since: OnceLock::new(),
            cut_short: 0.into(),
        }
    }

    /// The most that one `get` may name.
    fn keys_max(&self) -> usize {
        (self.timeout.as_micros() / KEY_TIME_US) as usize
    }

    fn closes_at_failed_reads(&self) -> bool {
        self.failed_reads == FailedReads::Close && !self.is_volatile
    }

    fn note_cut_short(&self) {
        self.cut_short.fetch_add(1, Relaxed);
    }

    fn is_stopping(&self) -> bool {
        self.stopping_since.get().is_some()
    }
}

/// One that is yet to serve.
pub struct Gateway {
    shared: Arc<Shared>,
    session: Session,
    monitor: Monitor,
}

impl Gateway {
    /// It will serve through siblings of `session`.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(
        session: Session,
        limits: Limits,
        Options { tls, refuses_flush_all, failed_reads }: Options,
    ) -> Self {
        let tls = tls.map(|tls| tls.acceptor(&[]));
        let shared = Shared {
            tls,
            refuses_flush_all,
            failed_reads,
            ..Shared::new(limits, session.sibling())
        };
        // All connections write as one client, so that the store keeps their writes to a key in
        // order.
        let (shared, session) = (Arc::new(shared), session.shared_sibling());
        Self { monitor: Monitor::new(&shared), shared, session }
    }

    /// Hears from each shard, or tries to for a second. Call it before clients can connect: a late
    /// `noreply` write fails in a shard that its gateway had not yet heard from.
    pub async fn prepare(&self) {
        let reading = refresh::read_all(&self.session, refresh::INTERVAL, self.shared.timeout);
        let _ = tokio::time::timeout(refresh::INTERVAL, reading).await;
    }

    /// A view of it, for as long as it serves.
    pub fn monitor(&self) -> Monitor {
        self.monitor.clone()
    }

    /// As [`serve_until`].
    pub async fn serve_until(
        self,
        listener: TcpListener,
        stop: impl Future<Output = ()>,
    ) -> Unfinished {
        run(self, listener, stop).await
    }
}

/// Serves clients through siblings of `session`, for ever.
pub async fn serve(listener: TcpListener, session: Session, limits: Limits) -> ! {
    let _ = serve_until(listener, session, limits, std::future::pending()).await;
    unreachable!("nothing stops it")
}

/// The same, until `stop` is ready. It then takes no more connections, closes each once it has
/// answered what that has sent, and returns when the `noreply` writes have ended too. Each of those
/// two steps takes a minute at most, which it needs only if a shard is away.
pub async fn serve_until(
    listener: TcpListener,
    session: Session,
    limits: Limits,
    stop: impl Future<Output = ()>,
) -> Unfinished {
    Gateway::new(session, limits, Options::default()).serve_until(listener, stop).await
}

async fn run(
    gateway: Gateway,
    listener: TcpListener,
    stop: impl Future<Output = ()>,
) -> Unfinished {
    let Gateway { shared, session, monitor } = gateway;
    let mut seats = Seats::new(shared.connections_max, PATIENCE + shared.timeout);
    // The set ends its tasks when serving ends.
    let mut chores = JoinSet::new();
    chores.spawn(Arc::clone(&shared.pulse).keep_beating());
    chores.spawn(monitor.keep_probing(session.sibling()));
    chores.spawn(refresh::keep_reading(session.clone(), refresh::INTERVAL, shared.timeout));
    let stop = async {
        stop.await;
        let before = (shared.background.dropped(), shared.cut_short.load(Relaxed));
        tokio::time::sleep(STOP_STEP).await;
        before
    };
    let failure = async { panic!("a chore of the gateway ended: {:?}", chores.join_next().await) };
    let mut door = Door::new(session, &shared, &mut seats);
    let (dropped_before, cut_short_before) = door.keep_open(&listener, stop.or(failure)).await;
    door.close(listener).await;

    tokio::time::sleep(STOP_STEP).await;
    shared.stopping_since.get_or_init(clock::now);
    let _ = tokio::time::timeout(RETRY_TIME, seats.see_out()).await;
    let connections = seats.close_all().await + shared.cut_short.load(Relaxed) - cut_short_before;
    if let writes @ 1.. = shared.background.writes() {
        tracing::info!("stopping once {writes} noreply writes have ended");
    }
    while shared.background.writes() > 0 {
        tokio::time::sleep(STOP_STEP).await;
    }
    Unfinished { writes: shared.background.dropped() - dropped_before, connections }
}

async fn serve_tcp(
    stream: TcpStream,
    store: impl Store,
    shared: &Shared,
    progress: Progress,
) -> io::Result<()> {
    let mut socket = tcp::Accepted::new(stream)?;
    // A pause between these two only makes it seem older.
    let opened_at = clock::now() - tcp::age_when_new(&socket.0);
    let ended_by = match &shared.tls {
        None => Connection::serve(&mut socket.0, opened_at, store, shared, progress).await?,
        Some(acceptor) => {
            let stream = tls::accept(acceptor, &mut socket.0).await;
            shared.stats.add(Counter::FailedHandshakes, stream.is_err().into());
            let mut stream = stream?;
            let ended_by =
                Connection::serve(&mut *stream, opened_at, store, shared, progress).await?;
            tls::say_goodbye(&mut stream).await;
            ended_by
        }
    };
    if ended_by == EndedBy::Client {
        socket.cancel_reset();
    }
    Ok(())
}

/// Serves one client until it leaves. It is for the fuzzers, and may change in any release.
#[doc(hidden)]
pub async fn serve_one(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    store: impl Store,
    limits: Limits,
) -> io::Result<()> {
    let shared = Shared::new(limits, store.clone());
    Connection::serve(socket::in_memory(stream), clock::now(), store, &shared, Progress::default())
        .await
        .map(drop)
}
