//! One client, from its handshake until it leaves or is cut off.

use std::convert::Infallible;
use std::error::Error;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{FutureExt, TryFutureExt};
use http::{Request, Response};
use http_body_util::Either;
use hyper::body::Incoming;
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use oncue::TIMEOUT_MAX;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Shared;
use crate::forward::{Answer, Client};
use crate::intake::Intake;
use crate::memory::Charge;
use crate::page::{self, PAGE_PATH};
use crate::reader::Reader;
use crate::wear::{ERRORS_MAX, WINDOW_BYTES};

/// Enough for several pages at once on one connection.
pub(crate) const STREAMS_MAX: u32 = 1024;
/// Half of the room that a message has beyond 4 MiB.
pub(crate) const METADATA_BYTES_MAX: u32 = 32 << 10;

/// A moment is this part of the gateway's patience, which makes it a second.
pub(crate) const MOMENTS: u32 = 20;
const PREFACE_BYTES: usize = 24;
const PROBES: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10));

type Ending = Result<(), Box<dyn Error + Send + Sync>>;

/// `leaving` closes when the gateway is stopping.
pub(crate) async fn run(
    gateway: Arc<Shared>,
    stream: TcpStream,
    peer: SocketAddr,
    mut leaving: watch::Receiver<()>,
) {
    let _ = stream.set_nodelay(true);
    // The kernel's probes find a machine that has gone. HTTP/2's pings would also give up on a
    // client that is only frozen.
    let _ = SockRef::from(&stream).set_tcp_keepalive(&PROBES);
    let client = Arc::new(Client::new(&gateway, peer));
    let counts = &gateway.counts;
    counts.connections.fetch_add(1, Relaxed);
    counts.open_connections.fetch_add(1, Relaxed);
    let has_place = || counts.open_connections.load(Relaxed) < gateway.limits.connections as u64;
    let may_stay = || client.may_have_run_a_call() && has_place();
    let (reader, patience) = (Reader::new(&stream, &leaving, &may_stay), gateway.limits.patience);
    let life = async {
        let client = Arc::clone(&client);
        let Some(tls) = &gateway.tls else {
            return speak(&gateway, (stream, &reader), client, leaving).await;
        };
        let stream = tokio::select! {
            stream = timeout(patience, tls.accept(stream)) => stream,
            _ = leaving.changed() => return Ok(()),
        };
        counts.failed_handshakes.fetch_add((!matches!(stream, Ok(Ok(_)))).into(), Relaxed);
        let stream = stream??;
        speak(&gateway, (stream, &reader), client, leaving).await
    };
    let ending = tokio::select! {
        ending = life => ending,
        () = reader.until_stuck(2 * patience, patience / MOMENTS) => Err("it reads nothing".into()),
    };
    if let Err(error) = ending {
        tracing::debug!(%peer, %error, "a connection has failed");
    }
    counts.open_connections.fetch_sub(1, Relaxed);
}

async fn speak(
    gateway: &Arc<Shared>,
    (mut stream, reader): (impl AsyncRead + AsyncWrite + Unpin + Send, &Reader<'_>),
    client: Arc<Client>,
    mut leaving: watch::Receiver<()>,
) -> Ending {
    let (patience, mut preface) = (gateway.limits.patience, [0; PREFACE_BYTES]);
    tokio::select! {
        read = timeout(patience, stream.read_exact(&mut preface)) => read??,
        _ = leaving.changed() => return Ok(()),
    };
    let mut intake = Intake::new(&preface, &mut stream, Arc::clone(&client));
    let ending = serve(gateway, (&mut intake, reader), Arc::clone(&client), leaving).await;
    let may_be_reading = intake.has_answered;
    let last_words = intake.last_words();
    if last_words.is_empty() && !may_be_reading {
        ending?;
    } else {
        // They take the place of a response that was charged for, so they cannot be refused.
        let charge = Charge::new(&client.account);
        charge.add_to_response(last_words.len());
        reader.allow(3 * patience, stream.write_all(&last_words)).await??;
    }
    drop(last_words);
    reader.allow(3 * patience, linger(stream, reader, patience)).await?
}

/// To close while the client still sends would reset the connection, and lose what is unsent.
async fn linger(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    reader: &Reader<'_>,
    patience: Duration,
) -> Ending {
    // HTTP/2 has done this already, unless it was cut off.
    let _ = stream.shutdown().await;
    let mut ignored = vec![0; 8 << 10];
    // What is in the socket has as long to get through a stalled link as it had before.
    while reader.allow(2 * patience, stream.read(&mut ignored)).await?? > 0 {}
    Ok(())
}

async fn serve(
    gateway: &Arc<Shared>,
    (stream, reader): (impl AsyncRead + AsyncWrite + Unpin + Send, &Reader<'_>),
    client: Arc<Client>,
    mut leaving: watch::Receiver<()>,
) -> Ending {
    let patience = gateway.limits.patience;
    let forward = service_fn(|request| respond((gateway, &client), request));
    let mut connection = pin!(
        Builder::new(TokioExecutor::new())
            .auto_date_header(false)
            .max_concurrent_streams(STREAMS_MAX)
            // All of an honest client's calls can reach their deadlines before any is accepted.
            .max_pending_accept_reset_streams(STREAMS_MAX as usize)
            .max_local_error_reset_streams(ERRORS_MAX)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_header_list_size(METADATA_BYTES_MAX)
            .serve_connection(TokioIo::new(stream), forward)
    );
    let (moment, drain) = (patience / MOMENTS, gateway.limits.drain);
    let (mut drained_at, mut is_stopping, mut shuts_all_out) = (None::<Instant>, false, false);
    let mut idleness = Idleness::new(gateway);
    let reason = loop {
        let (look_at, mut only_hoards) = (Instant::now() + moment, false);
        let leave_within = tokio::select! {
            ending = &mut connection => return Ok(ending?),
            _ = leaving.changed(), if !is_stopping => {
                is_stopping = true;
                Some(drain)
            }
            () = client.worn_out.notified(), if drained_at.is_none() => Some(drain + TIMEOUT_MAX),
            () = sleep_until(drained_at.map_or(look_at, |at| look_at.min(at))) => {
                // The GOAWAY may wait behind more than the client can read before the process
                // ends, and so would the outcomes of further calls.
                if is_stopping {
                    client.takes_no_streams.store(true, Relaxed);
                }
                let makes_way = idleness.should_make_way(gateway, client.calls_if_idle());
                // It may finish even its longest calls, unless nobody can make one meanwhile.
                shuts_all_out |= client.account.shuts_all_out();
                let time = if shuts_all_out { patience / 4 } else { drain + TIMEOUT_MAX };
                let for_tables = client.account.should_give_up_tables().then_some(time);
                let is_idle = idleness.since.elapsed() >= moment && client.account.charges() == 0 && client.streams.is_empty();
                only_hoards = for_tables.is_some() && drained_at.is_some() && is_idle;
                makes_way.then_some(drain).or(for_tables)
            }
        };
        if let Some(at) = leave_within.map(|time| Instant::now() + time) {
            if drained_at.is_none() {
                connection.as_mut().graceful_shutdown();
            }
            drained_at = Some(drained_at.map_or(at, |before| before.min(at)));
        }
        let has_room = reader.is_spared() && !gateway.memory.is_short();
        if !has_room && client.unsent.has_overdue() {
            break "it does not take its responses";
        } else if drained_at.is_some_and(|at| at <= Instant::now()) {
            break "it was asked to leave, and has not";
        } else if only_hoards {
            break "it has no call open, and its tables crowd others out";
        }
    };
    tracing::debug!(client = ?client.address, reason, "a connection is cut off");
    client.answer_all();
    connection.as_mut().graceful_shutdown();
    let moments = if shuts_all_out { 1 } else { 3 * MOMENTS };
    finish(connection, (&client, reader), moment, moments).await
}

fn respond(
    (gateway, client): (&Arc<Shared>, &Arc<Client>),
    request: Request<Incoming>,
) -> impl Future<Output = Result<Response<Either<Answer, page::Frames>>, Infallible>> + use<> {
    let (read_at, counts) = (Instant::now(), Arc::clone(&gateway.counts));
    let response = match request.uri().path() {
        PAGE_PATH => {
            let page = page::send((gateway, client), request);
            page.map_err(|whole| whole.map(Either::Left)).right_future()
        }
        _ => client.forward(request).map(Err).left_future(),
    };
    response.map(move |response| match response {
        // Its calls are counted one by one.
        Ok(page) => Ok(page.map(Either::Right)),
        Err(call) => {
            // A stream is counted at its end.
            if let Either::Left(body) = call.body() {
                counts.count_call([&body.trailers, call.headers()], read_at.elapsed());
            }
            Ok(call.map(Either::Left))
        }
    })
}

/// The last answers need no window, but a slow reader's socket may have no room for them yet.
/// A client that takes nothing at all gets less time, since its responses' memory is wanted.
async fn finish(
    mut connection: impl Future<Output = hyper::Result<()>> + Unpin,
    (client, reader): (&Client, &Reader<'_>),
    moment: Duration,
    moments: u32,
) -> Ending {
    let left_at_first = reader.bytes_left();
    for passed in 1..=moments {
        if let Ok(ending) = timeout(moment, &mut connection).await {
            return Ok(ending?);
        } else if !client.is_write_blocked.load(Relaxed) {
            return Ok(());
        } else if passed == MOMENTS && reader.bytes_left() == left_at_first {
            break;
        }
    }
    client.takes_no_frames.store(true, Relaxed);
    let _ = timeout(moment, connection).await;
    Ok(())
}

/// A client that makes no call may keep its place until another wants that.
struct Idleness {
    since: Instant,
    calls: Option<u64>,
    turned_away: u64,
}

impl Idleness {
    fn new(gateway: &Shared) -> Self {
        Self { since: Instant::now(), calls: None, turned_away: gateway.turned_away.load(Relaxed) }
    }

    /// Whether it has long made no call, and a connection was turned away since the last look.
    fn should_make_way(&mut self, gateway: &Shared, calls: Option<u64>) -> bool {
        let is_idle = calls.is_some() && calls == self.calls;
        let mut next = Self { calls, ..Self::new(gateway) };
        if is_idle {
            next.since = self.since;
        }
        let is_wanted = next.turned_away != self.turned_away;
        *self = next;
        is_wanted && self.since.elapsed() >= gateway.limits.patience
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_has_ended_outlasts_a_stall_of_its_link() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let own = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let ((_staying, leaving), patience) = (watch::channel(()), Duration::from_secs(20));
        let reader = Reader::new(&own, &leaving, &|| false);
        let started = Instant::now();
        assert!(linger(own, &reader, patience).await.is_err());
        assert_eq!(started.elapsed(), 2 * patience);
    }
}
