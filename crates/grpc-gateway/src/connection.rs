//! One client, from its handshake until it leaves or is cut off.

use std::convert::Infallible;
use std::error::Error;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{interval, timeout};

use crate::Gateway;
use crate::forward::Client;

/// Enough for several pages at once on one connection.
const STREAMS_MAX: u32 = 1024;
/// Half of the room that a message has beyond 4 MiB.
const METADATA_BYTES_MAX: u32 = 32 << 10;

type Ending = Result<(), Box<dyn Error + Send + Sync>>;

/// `leaving` closes when the gateway is stopping.
pub(crate) async fn run(
    gateway: Arc<Gateway>,
    stream: TcpStream,
    peer: SocketAddr,
    leaving: watch::Receiver<()>,
) {
    let _ = stream.set_nodelay(true);
    let client = Arc::new(Client::new(&gateway, peer));
    let life = async {
        let Some(tls) = &gateway.tls else { return speak(&gateway, stream, client, leaving).await };
        let stream = timeout(gateway.limits.patience, tls.0.accept(stream)).await??;
        speak(&gateway, stream, client, leaving).await
    };
    if let Err(error) = life.await {
        tracing::debug!(%peer, %error, "a connection has failed");
    }
}

async fn speak(
    gateway: &Gateway,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    client: Arc<Client>,
    mut leaving: watch::Receiver<()>,
) -> Ending {
    let patience = gateway.limits.patience;
    let forward = service_fn(|request| {
        let client = Arc::clone(&client);
        async move { Ok::<_, Infallible>(client.forward(request).await) }
    });
    let mut connection = pin!(
        Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .auto_date_header(false)
            .max_concurrent_streams(STREAMS_MAX)
            // All of an honest client's calls can reach their deadlines before any is accepted.
            .max_pending_accept_reset_streams(STREAMS_MAX as usize)
            .max_header_list_size(METADATA_BYTES_MAX)
            .keep_alive_interval(3 * patience)
            .keep_alive_timeout(patience)
            .serve_connection(TokioIo::new(stream), forward)
    );
    let (mut checks, mut due_responses, mut is_leaving) = (interval(patience), 0, false);
    loop {
        tokio::select! {
            ending = &mut connection => return Ok(ending?),
            _ = leaving.changed(), if !is_leaving => {
                is_leaving = true;
                connection.as_mut().graceful_shutdown();
            }
            _ = checks.tick() => {
                if client.responses_gone.load(Relaxed) < due_responses {
                    return Err("it does not take its responses".into());
                }
                due_responses = client.responses_made.load(Relaxed);
            }
        }
    }
}
