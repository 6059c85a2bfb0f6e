//! One streaming call at a process.

use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use h2::RecvStream;
use http::{HeaderMap, Response};
use http_body::{Body, Frame};
use oncue_tonic::Tap;
use tokio::task::JoinSet;
use tonic::Status;

use crate::connection::Sender;
use crate::ending::Fault;
use crate::exchange::{Call, check_details, check_head};
use crate::lines::{Kind, Lines, Place};

/// A stream that has sent more than this is not sent again.
const KEPT_BYTES_MAX: usize = 64 << 10;

/// A stream's request. It loses nothing if its sending is dropped.
pub(crate) struct Upload {
    /// `None` once it has ended.
    body: Option<tonic::body::Body>,
    unsent: Bytes,
    /// All that has come of it, while it can be sent again.
    kept: Option<Vec<u8>>,
    is_sent: bool,
    has_failed: bool,
}

impl Upload {
    pub(crate) fn new(body: tonic::body::Body) -> Self {
        Self {
            body: Some(body),
            unsent: Bytes::new(),
            kept: Some(Vec::new()),
            is_sent: false,
            has_failed: false,
        }
    }

    /// Goes back to its start, if it can.
    pub(crate) fn rewind(&mut self) -> bool {
        let Some(kept) = &self.kept else { return false };
        (self.unsent, self.is_sent) = (Bytes::copy_from_slice(kept), false);
        true
    }

    /// Passes it on as the process takes it. If that stops reading, its response says why.
    async fn send(&mut self, sender: &mut Sender) {
        while !self.is_sent && !self.has_failed {
            let stream = &mut sender.stream;
            if !self.unsent.is_empty() {
                stream.reserve_capacity(self.unsent.len());
                let room = poll_fn(|context| match stream.capacity() {
                    0 => stream.poll_capacity(context),
                    room => Poll::Ready(Some(Ok(room))),
                });
                let Some(Ok(room)) = room.await else { return };
                let _ = stream.send_data(self.unsent.split_to(room.min(self.unsent.len())), false);
            } else if let Some(body) = &mut self.body {
                match poll_fn(|context| Pin::new(&mut *body).poll_frame(context)).await {
                    Some(Ok(frame)) => self.take(frame.into_data().unwrap_or_default()),
                    // Never an end, which the server would take for that of a whole upload.
                    Some(Err(_)) => {
                        sender.abort();
                        (self.kept, self.has_failed) = (None, true);
                    }
                    None => self.body = None,
                }
            } else {
                let _ = stream.send_data(Bytes::new(), true);
                self.is_sent = true;
            }
        }
    }

    fn take(&mut self, data: Bytes) {
        self.kept.take_if(|it| it.len() + data.len() > KEPT_BYTES_MAX);
        if let Some(kept) = &mut self.kept {
            kept.extend_from_slice(&data);
        }
        self.unsent = data;
    }
}

/// A stream that a process has begun to answer. Dropping it cancels the stream.
pub(crate) struct Relay {
    response: Response<RecvStream>,
    request: Sender,
    tap: Tap,
    place: Place,
}

impl Relay {
    /// Sends the call, and waits for the response's headers.
    pub(crate) async fn open(
        lines: &Arc<Lines>,
        call: &Call,
        upload: &mut Upload,
    ) -> Result<Self, Fault> {
        loop {
            let mut place = lines.take(Kind::Stream, call.is_ordinary());
            let opened = async {
                let connection = place.connection().await?;
                let (response, mut request) = connection.begin(call)?;
                let tap = connection.tap(&response);
                let response = tokio::select! {
                    biased;
                    response = response => response?,
                    never = async { upload.send(&mut request).await; pending().await } => never,
                };
                Ok((check_head(response)?, request, tap))
            };
            match opened.await {
                Ok((response, request, tap)) => return Ok(Self { response, request, tap, place }),
                Err(fault) if place.note_fault(&fault) && upload.rewind() => {}
                Err(fault) => return Err(fault),
            }
        }
    }

    /// Passes the rest on, both ways.
    pub(crate) fn run(
        self,
        mut upload: Upload,
        status_of: impl Fn(Fault) -> Status + Send + 'static,
    ) -> Response<tonic::body::Body> {
        let Self { response, mut request, tap, place } = self;
        let (mut sending, mut sent) = (JoinSet::new(), None);
        if upload.is_sent {
            sent = Some(request);
        } else {
            upload.kept = None;
            sending.spawn(async move {
                upload.send(&mut request).await;
                (request, upload.is_sent)
            });
        }
        let status_of = Box::new(status_of);
        response.map(|stream| {
            tonic::body::Body::new(Relayed { stream, tap, status_of, sending, sent, place })
        })
    }
}

/// A response's body. The process may send more only as this is read.
struct Relayed {
    stream: RecvStream,
    tap: Tap,
    status_of: Box<dyn Fn(Fault) -> Status + Send>,
    /// Gives the request back, and says whether that was sent to its end.
    sending: JoinSet<(Sender, bool)>,
    /// The request, if it had been sent before the response began.
    sent: Option<Sender>,
    place: Place,
}

impl Relayed {
    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Frame<Bytes>, Fault>> {
        let Poll::Ready(data) = self.stream.poll_data(context) else {
            self.tap.catch_up();
            return Poll::Pending;
        };
        if let Some(data) = data {
            let data = data.map_err(Fault::amid_answer)?;
            let _ = self.stream.flow_control().release_capacity(data.len());
            return Poll::Ready(Ok(Frame::data(data)));
        }
        let trailers = ready!(self.stream.poll_trailers(context)).map_err(Fault::amid_answer)?;
        let trailers: HeaderMap = trailers.unwrap_or_default();
        if self.sent.is_some() || matches!(self.sending.try_join_next(), Some(Ok((_, true)))) {
            self.place.note_clean_end();
        }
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
