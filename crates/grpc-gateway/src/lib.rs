//! Takes gRPC over HTTP/2, from a client in any language, and forwards it to services that
//! run on oncue. It never decodes a message, so it needs no `.proto` file.
//!
//! `oncue grpc-gateway` runs it, and `docs/grpc.md` says how.

mod backlog;
mod connection;
mod door;
mod download;
mod forward;
mod intake;
mod memory;
mod metrics;
mod page;
mod reader;
mod stream;
mod tables;
mod unfinished;
mod unread;
mod unsent;
mod wear;

/// The page method's messages, from `proto/oncue_page.proto`.
#[allow(missing_docs)]
pub mod messages {
    include!(concat!(env!("OUT_DIR"), "/oncue.v1.rs"));
}

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_operate::Acceptor;
pub use oncue_operate::Tls;
use oncue_tonic::{Channel, frames};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::memory::Memory;
use self::metrics::Counts;
pub use self::metrics::Monitor;
pub use self::page::{Caches, PAGE_PATH};
use self::unread::Waits;

/// A failure to accept is usually a want of files, which trying again at once would not mend.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// What a gateway's clients may take between them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Further connections are closed at once, and those that have long been idle are then asked to
    /// leave.
    pub connections: usize,
    /// The memory for calls, from a request's first byte until its response has left.
    pub buffer_bytes: usize,
    /// How long a client has for its TLS handshake, for its preface, and to take a response while
    /// the gateway is short of memory or places.
    pub patience: Duration,
    /// How long open calls have to end, once the gateway is told to stop. The rest are then told
    /// that they may have run.
    pub drain: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        let (patience, drain) = (Duration::from_secs(20), Duration::from_secs(20));
        Self { connections: 10_000, buffer_bytes: 256 << 20, patience, drain }
    }
}

/// What all connections share.
struct Shared {
    channel: Channel,
    /// `None` if it takes no pages.
    caches: Option<Caches>,
    tls: Option<Acceptor>,
    limits: Limits,
    memory: Arc<Memory>,
    waits: Arc<Waits>,
    /// How many connections have found no place.
    turned_away: AtomicU64,
    counts: Arc<Counts>,
}

/// One that is yet to serve.
pub struct Gateway(Arc<Shared>);

impl Gateway {
    /// Its clients can call whatever `channel` can locate.
    pub fn new(channel: Channel, tls: Option<Tls>, limits: Limits) -> Self {
        Self::with_pages(channel, None, tls, limits)
    }

    /// Unless `caches` is `None`, they can also send pages, which can read those. Each session's
    /// client must be of the same host as the channel's.
    pub fn with_pages(
        channel: Channel,
        caches: Option<Caches>,
        tls: Option<Tls>,
        limits: Limits,
    ) -> Self {
        let memory = Arc::new(Memory::new(limits.buffer_bytes));
        let waits = Arc::new(Waits::new(limits.patience / connection::MOMENTS));
        let (tls, (turned_away, counts)) = (tls.map(|it| it.acceptor(&["h2"])), Default::default());
        Self(Arc::new(Shared { channel, caches, tls, limits, memory, waits, turned_away, counts }))
    }

    /// A view of it, for as long as it serves.
    pub fn monitor(&self) -> Monitor {
        Monitor(Arc::clone(&self.0))
    }

    /// As [`serve`].
    pub async fn serve_until(self, listener: TcpListener, stop: impl Future<Output = ()>) {
        accept(self.0, listener, stop).await;
    }
}

/// Forwards the calls of `listener`'s clients through `channel`. Once `stop` comes it tells them to
/// go elsewhere, and returns when their calls have ended and they have had time to read of that.
///
/// Clients can call whatever `channel` can locate.
pub async fn serve(
    listener: TcpListener,
    channel: Channel,
    (tls, limits): (Option<Tls>, Limits),
    stop: impl Future<Output = ()>,
) {
    Gateway::new(channel, tls, limits).serve_until(listener, stop).await;
}

async fn accept(gateway: Arc<Shared>, listener: TcpListener, stop: impl Future<Output = ()>) {
    let (mut connections, mut stop) = (JoinSet::new(), pin!(stop));
    let (leave, leaving) = watch::channel(());
    let mut was_full = false;
    loop {
        let accepted = tokio::select! {
            biased;
            () = &mut stop => break,
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept() => accepted,
        };
        let is_full = connections.len() >= gateway.limits.connections;
        if is_full && !was_full {
            tracing::warn!("turning connections away; raise --connections-max, or add gateways");
        }
        was_full = is_full;
        match accepted {
            Ok(_) if is_full => _ = gateway.turned_away.fetch_add(1, Relaxed),
            Ok((stream, peer)) => {
                connections.spawn(connection::run(gateway.clone(), stream, peer, leaving.clone()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; check `ulimit -n`");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
    drop((listener, leave));
    // Each has its own limits. To end sooner would lose the outcomes that are in their sockets.
    connections.join_all().await;
}
