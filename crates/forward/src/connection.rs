//! One connection of HTTP/2 to a process.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use h2::{Reason, SendStream};
use http::uri::Authority;
use oncue_tonic::{Gathered, Tap, Taps};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::sleep;

use crate::ending::Fault;
use crate::exchange::Call;

/// What a stream that nobody reads may hold in this host.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
const METADATA_BYTES_MAX: u32 = 1 << 20;
/// How long one that is dropped has for sending its last resets.
const CLOSING_TIME_MAX: Duration = Duration::from_secs(5);

type Error = Box<dyn std::error::Error + Send + Sync>;

/// It closes when it is dropped.
pub(crate) struct Connection {
    sender: SendRequest<Bytes>,
    authority: Authority,
    driver: AbortHandle,
    taps: Arc<Taps>,
    _in_use: oneshot::Sender<()>,
}

impl Connection {
    /// Returns once the server has answered a ping, and so has sent its settings. A write is thus
    /// never in doubt because a server has turned its connection away.
    pub(crate) async fn open(address: SocketAddr) -> Result<Self, Error> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        // Each cancelled call closes one, which must not hold its port for a minute. And if this
        // host is killed, Node takes an orderly close for the end of a whole upload.
        socket.set_zero_linger()?;
        let (connection, mut pings) = Self::over(socket, address).await?;
        pings.ping(h2::Ping::opaque()).await?;
        Ok(connection)
    }

    pub(crate) async fn over(
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        address: SocketAddr,
    ) -> Result<(Self, h2::PingPong), Error> {
        let mut builder = h2::client::Builder::new();
        builder
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(METADATA_BYTES_MAX)
            .enable_push(false)
            // h2 closes the connection for a late frame on a stream that it remembers, if both
            // sides have reset that. On one that it has forgotten, the frame is only that stream's
            // error.
            .max_concurrent_reset_streams(0)
            // An answer that crosses its cancellation is such an error, and must not end the rest.
            .max_local_error_reset_streams(None);
        let taps = Arc::default();
        let (sender, mut driver) = builder.handshake(Gathered::new(socket, &taps)).await?;
        let pings = driver.ping_pong().expect("nothing else pings");
        let (_in_use, dropped) = oneshot::channel();
        let driver = tokio::spawn(async {
            tokio::select! {
                _ = driver => {}
                () = async { _ = dropped.await; sleep(CLOSING_TIME_MAX).await } => {}
            }
        });
        let (authority, driver) = (address.to_string().parse()?, driver.abort_handle());
        Ok((Self { sender, authority, driver, taps, _in_use }, pings))
    }

    /// How many calls its server takes at once.
    pub(crate) fn streams_max(&self) -> usize {
        self.sender.current_max_send_streams()
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.driver.is_finished()
    }

    /// Its calls are lost.
    pub(crate) fn cut(&self) {
        self.driver.abort();
    }

    /// For a response that may be left unread.
    pub(crate) fn tap(&self, response: &ResponseFuture) -> Tap {
        Tap::new(&self.taps, response.stream_id().as_u32())
    }

    /// Sends a call's metadata.
    pub(crate) fn begin(&self, call: &Call) -> Result<(ResponseFuture, Sender), Fault> {
        let head = call.head(&self.authority);
        let (response, stream) =
            self.sender.clone().send_request(head, false).map_err(|_| Fault::NotTaken)?;
        Ok((response, Sender { stream }))
    }
}

/// A call's request. Dropping it aborts the call, unless both sides have ended that.
pub(crate) struct Sender {
    pub(crate) stream: SendStream<Bytes>,
}

impl Sender {
    /// Never with `CANCEL`, which tonic's and Node's servers take for the end of a whole upload.
    pub(crate) fn abort(&mut self) {
        self.stream.send_reset(Reason::INTERNAL_ERROR);
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.abort();
    }
}
