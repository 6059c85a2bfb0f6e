//! One stream at a process, and the connections that streams share.
//!
//! They have connections apart from the unary calls'. Streams that last, or are not read, would
//! otherwise use up a connection's places and its window.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use h2::client::ResponseFuture;
use h2::{Reason, RecvStream, SendStream};
use http::{HeaderMap, Response};
use http_body::{Body, Frame};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::Status;

use crate::exchange::{Call, Connection, Fault, check_details};

/// What a stream that nobody reads may hold in this host.
const WINDOW_BYTES: u32 = 256 << 10;
/// HTTP/2 advises servers to take at least this many on a connection.
const STREAMS_A_LINE_MAX: usize = 100;
/// As long as any stream waits for its other side.
const FROZEN_AFTER: Duration = Duration::from_secs(5);

/// A connection for streams. Each of them holds a reference.
#[derive(Default)]
struct Line {
    connection: OnceCell<Option<Connection>>,
    takes_no_more: Arc<AtomicBool>,
}

impl Line {
    fn places(&self) -> usize {
        let connection = self.connection.get().and_then(Option::as_ref);
        connection.map_or(usize::MAX, Connection::streams_max).clamp(1, STREAMS_A_LINE_MAX)
    }

    /// The streams that have it or wait for it. The list of lines has a reference too.
    fn streams(self: &Arc<Self>) -> usize {
        Arc::strong_count(self) - 1
    }

    /// Returns once the server has said how many streams it takes, since it resets any beyond that.
    async fn connect(&self, address: SocketAddr, cuts: &watch::Sender<()>) -> Option<Connection> {
        let (mut cut, takes_no_more) = (cuts.subscribe(), Arc::clone(&self.takes_no_more));
        let (connection, driver) = tokio::select! {
            greeted = Connection::greet(address, WINDOW_BYTES) => greeted.ok()?,
            _ = cut.changed() => return None,
        };
        tokio::spawn(async move {
            tokio::select! {
                _ = driver => {}
                Ok(()) = cut.changed() => {}
            }
            takes_no_more.store(true, Relaxed);
        });
        Some(connection)
    }
}

/// One process's lines.
#[derive(Default)]
pub(crate) struct Lines {
    shared: Mutex<Vec<Arc<Line>>>,
    /// Each connection listens, also one that a stream has to itself.
    cuts: watch::Sender<()>,
}

impl Lines {
    pub(crate) fn streams(&self) -> usize {
        self.shared.lock().iter().map(Line::streams).sum()
    }

    /// Sends a call's metadata. If this fails, the call has not run.
    pub(crate) async fn open(&self, address: SocketAddr, call: &Call) -> Option<Relay> {
        loop {
            let line = if call.is_ordinary() { self.choose() } else { Arc::default() };
            let connection =
                line.connection.get_or_init(|| line.connect(address, &self.cuts)).await;
            // More may have chosen it than its server has turned out to take.
            if line.streams() <= line.places() {
                let opened = connection.as_ref().and_then(|it| it.open_stream(call));
                line.takes_no_more.fetch_or(opened.is_none(), Relaxed);
                return opened.map(|(response, request)| Relay { response, request, line });
            }
        }
    }

    /// Ends all streams, unless the process greets a new connection in time. Its library does that
    /// however busy its handlers are. Pings on the lines would have many servers close those.
    pub(crate) async fn cut_if_frozen(&self, address: SocketAddr) -> bool {
        !self.cuts.is_closed()
            && timeout(FROZEN_AFTER, Connection::greet(address, WINDOW_BYTES)).await.is_err()
            && self.cuts.send(()).is_ok()
    }

    /// One that has room. The others close once they are idle.
    fn choose(&self) -> Arc<Line> {
        let mut lines = self.shared.lock();
        lines.retain(|line| !line.takes_no_more.load(Relaxed));
        let chosen =
            lines.iter().find(|it| it.streams() < it.places()).cloned().unwrap_or_else(|| {
                lines.push(Arc::default());
                Arc::clone(&lines[lines.len() - 1])
            });
        lines.retain(|line| line.streams() > 0);
        chosen
    }
}

/// A stream that a process has been offered.
pub(crate) struct Relay {
    response: ResponseFuture,
    request: SendStream<Bytes>,
    line: Arc<Line>,
}

impl Relay {
    /// Passes `body` on as the process takes it, and waits for the response's headers. Dropping
    /// this or its result cancels the stream.
    pub(crate) async fn run(
        self,
        body: tonic::body::Body,
        status_of: impl Fn(Fault) -> Status + Send + 'static,
    ) -> Result<Response<tonic::body::Body>, Status> {
        let Self { response, mut request, line } = self;
        let mut upload = JoinSet::new();
        upload.spawn(async move {
            // Never an end, which the server would take for that of a whole upload.
            if send_all(body, &mut request).await.is_err() {
                request.send_reset(Reason::CANCEL);
            }
        });
        let (head, stream) = response.await.map_err(|it| status_of(it.into()))?.into_parts();
        check_details(&head.headers).map_err(&status_of)?;
        let body = Relayed { stream, status_of: Box::new(status_of), _held: (upload, line) };
        Ok(Response::from_parts(head, tonic::body::Body::new(body)))
    }
}

/// It fails only if `body` does. If the server stops reading, its response says why.
async fn send_all(body: tonic::body::Body, stream: &mut SendStream<Bytes>) -> Result<(), Status> {
    let mut body = pin!(body);
    while let Some(frame) = poll_fn(|context| body.as_mut().poll_frame(context)).await {
        let mut data = frame?.into_data().unwrap_or_default();
        while !data.is_empty() {
            stream.reserve_capacity(data.len());
            let room = poll_fn(|context| match stream.capacity() {
                0 => stream.poll_capacity(context),
                room => Poll::Ready(Some(Ok(room))),
            });
            let Some(Ok(room)) = room.await else { return Ok(()) };
            let _ = stream.send_data(data.split_to(room.min(data.len())), false);
        }
    }
    let _ = stream.send_data(Bytes::new(), true);
    Ok(())
}

/// A response's body. The process may send more only as this is read.
struct Relayed {
    stream: RecvStream,
    status_of: Box<dyn Fn(Fault) -> Status + Send>,
    _held: (JoinSet<()>, Arc<Line>),
}

impl Relayed {
    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Frame<Bytes>, Fault>> {
        if let Some(data) = ready!(self.stream.poll_data(context)) {
            let data = data.map_err(Fault::amid_answer)?;
            let _ = self.stream.flow_control().release_capacity(data.len());
            return Poll::Ready(Ok(Frame::data(data)));
        }
        let trailers = ready!(self.stream.poll_trailers(context)).map_err(Fault::amid_answer)?;
        let trailers: HeaderMap = trailers.unwrap_or_default();
        Poll::Ready(check_details(&trailers).map(|()| Frame::trailers(trailers)))
    }
}

impl Body for Relayed {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        self.poll_next(context).map(|frame| Some(frame.map_err(&self.status_of)))
    }
}
