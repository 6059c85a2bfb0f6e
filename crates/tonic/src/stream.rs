//! gRPC's streaming calls on oncue's streams.
//!
//! A stream is opened with the request's path and metadata. Each direction then carries its body as
//! gRPC frames it. The response's body follows its headers, which follow their length, and the
//! stream ends with the trailers.

use std::future::{pending, poll_fn};
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use futures_lite::FutureExt;
use http::{HeaderMap, Response, Uri};
use http_body::{Body, Frame};
use oncue::{
    ByteReceiver, ByteSender, Chunk, Client, Failure, Offer, Shard, StreamError, Streaming,
};
use tonic::Status;

use crate::body::BoxError;
use crate::envelope::{Envelope, Received, decode_fields, encode_fields};
use crate::server::{HANDLING, respond};
use crate::{ResponseBody, Server, WholeBody, status};

/// The most that a response's headers may take.
const HEADERS_BYTES_MAX: usize = 2 << 20;
/// In place of a request's body, it says that the caller only asks whether the method streams.
const QUESTION: Bytes = Bytes::from_static(b"?");

/// Is among the extensions of a request whose method streams.
#[derive(Clone, Copy, Debug)]
pub struct IsStream;

/// A streaming response's body. Dropping it cancels the call. It ends with a status, even if the
/// stream is lost.
pub struct StreamedBody {
    receiver: ByteReceiver,
    /// What came with the headers.
    first: Bytes,
    is_read: bool,
    /// Why the request's body has failed, which cancels the stream.
    fault: Arc<OnceLock<Status>>,
    has_ended: bool,
}

/// What a call is, apart from its body.
pub(crate) struct Target<'a> {
    pub(crate) client: Client,
    pub(crate) shard: &'a Shard,
    pub(crate) path: &'a str,
    pub(crate) names: [&'a str; 2],
}

impl Target<'_> {
    fn open(&self, headers: HeaderMap, body: Bytes, is_read: bool) -> (ByteSender, ByteReceiver) {
        let head = Envelope { headers, body, ..Envelope::default() };
        let head = Bytes::from_owner(head.encode_request(self.path, false));
        self.client.open_bytes(self.shard, (self.names, is_read), head)
    }

    /// Whether its host says that the method streams. It runs nothing.
    pub(crate) async fn streams(&self) -> Result<bool, Status> {
        let (_sender, mut receiver) = self.open(HeaderMap::new(), QUESTION, false);
        match poll_fn(|context| receiver.poll_chunk(context)).await {
            Ok(_) => Ok(true),
            Err(StreamError::Error(it)) if it.kind == oncue::ErrorKind::UnknownMethod => Ok(false),
            Err(error) => Err(status::of_stream_error(error, true)),
        }
    }

    /// Sends `first` and then the `rest` of a request's body, and waits for the response's headers.
    pub(crate) async fn call<Source>(
        &self,
        (headers, is_read): (HeaderMap, bool),
        (first, rest): (Bytes, Option<Source>),
    ) -> Result<Response<ResponseBody>, Status>
    where
        Source: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
    {
        let ((mut sender, receiver), fault) =
            (self.open(headers, Bytes::new(), is_read), Arc::default());
        let mut body =
            StreamedBody { receiver, first: Bytes::new(), is_read, fault, has_ended: false };
        let fault = Arc::clone(&body.fault);
        tokio::spawn(async move {
            let _ = sender.send(first).await;
            let sent = match rest {
                Some(rest) => send_body(pin!(rest), &mut sender).await.map(drop),
                None => Ok(()),
            };
            match sent {
                Ok(()) => sender.finish(),
                Err(Cut::Body(status)) => _ = fault.set(status),
                Err(Cut::Stream(_)) => {}
            }
        });
        let headers = body.read_headers().await?;
        // A response that is only a status must be known to have no body.
        let mut response = Response::new(match headers.contains_key(Status::GRPC_STATUS) {
            true => ResponseBody::Whole(WholeBody::default()),
            false => ResponseBody::Streamed(body),
        });
        *response.headers_mut() = headers;
        Ok(response)
    }
}

impl StreamedBody {
    async fn read_headers(&mut self) -> Result<HeaderMap, Status> {
        let (mut start, garbled) = (BytesMut::new(), || Status::internal(crate::envelope::FOREIGN));
        loop {
            match poll_fn(|context| self.receiver.poll_chunk(context)).await {
                Ok(Chunk::Data(data)) => start.extend_from_slice(&data),
                Ok(Chunk::End(_)) => return Err(garbled()),
                Err(error) => return Err(self.status_of(error)),
            }
            let Ok(length) = (&start[..]).try_get_u32().map(|it| it as usize) else { continue };
            if length > HEADERS_BYTES_MAX {
                return Err(Status::resource_exhausted("the response's metadata is over 2 MiB"));
            } else if start.len() >= size_of::<u32>() + length {
                self.first = start.freeze().split_off(size_of::<u32>());
                return decode_fields(self.first.split_to(length)).ok_or_else(garbled);
            }
        }
    }

    fn status_of(&self, error: StreamError) -> Status {
        self.fault.get().cloned().unwrap_or_else(|| status::of_stream_error(error, self.is_read))
    }

    pub(crate) fn poll_frame(&mut self, context: &Context<'_>) -> Poll<Option<Frame<Bytes>>> {
        self.poll_frame_within(context, usize::MAX)
    }

    /// The next frame, with no more than `bytes_max` of data, which must not be zero.
    #[doc(hidden)]
    pub fn poll_frame_within(
        &mut self,
        context: &Context<'_>,
        bytes_max: usize,
    ) -> Poll<Option<Frame<Bytes>>> {
        if self.first.len() > bytes_max {
            return Poll::Ready(Some(Frame::data(self.first.split_to(bytes_max))));
        } else if !self.first.is_empty() {
            return Poll::Ready(Some(Frame::data(std::mem::take(&mut self.first))));
        } else if self.has_ended {
            return Poll::Ready(None);
        }
        let trailers = match ready!(self.receiver.poll_chunk_within(context, bytes_max)) {
            Ok(Chunk::Data(data)) => return Poll::Ready(Some(Frame::data(data))),
            Ok(Chunk::End(trailers)) => decode_fields(trailers)
                .filter(|it| it.contains_key(Status::GRPC_STATUS))
                .ok_or_else(|| Status::internal("the server ended the stream with no status")),
            Err(error) => Err(self.status_of(error)),
        };
        self.has_ended = true;
        Poll::Ready(Some(Frame::trailers(trailers.unwrap_or_else(|it| status::as_trailers(&it)))))
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended
    }
}

/// Why a body was not sent to its end.
enum Cut {
    Body(Status),
    Stream(StreamError),
}

/// Gives the trailers. It takes a frame only when the stream has room, and so paces the source.
async fn send_body(
    mut source: Pin<&mut impl Body<Data = Bytes, Error: Into<BoxError>>>,
    sender: &mut ByteSender,
) -> Result<HeaderMap, Cut> {
    loop {
        sender.ready().await.map_err(Cut::Stream)?;
        let next = poll_fn(|context| {
            let next = ready!(source.as_mut().poll_frame(context)).transpose();
            Poll::Ready(next.map_err(|error| Cut::Body(Status::from_error(error.into()))))
        });
        let next = next.or(async { Err(Cut::Stream(sender.stopped().await)) }).await?;
        match next.map(Frame::into_data) {
            Some(Ok(data)) => sender.send(data).await.map_err(Cut::Stream)?,
            Some(Err(frame)) => return Ok(frame.into_trailers().unwrap_or_default()),
            None => return Ok(HeaderMap::new()),
        }
    }
}

/// A streaming request's body, as its handler reads it.
struct RequestBody(ByteReceiver);

impl Body for RequestBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        Poll::Ready(match ready!(self.0.poll_chunk(context)) {
            Ok(Chunk::Data(data)) => Some(Ok(Frame::data(data))),
            Ok(Chunk::End(_)) => None,
            Err(StreamError::Timeout) => Some(Err(Status::deadline_exceeded("the stream is late"))),
            // tonic takes CANCELLED for the end, so a handler would save a part of an upload.
            Err(error) => Some(Err(Status::aborted(error.to_string()))),
        })
    }
}

/// What `server` makes of an offer. `is_declared` says whether the method is known to stream.
pub(crate) fn accept<Answerer: Server>(
    server: &Answerer,
    (service, is_declared, is_read): (&str, bool, bool),
    Offer { context, method, head, receiver, mut sender }: Offer,
) -> Result<Streaming, Failure> {
    let path = format!("/{service}/{method}");
    let is_served = |it: &[u8]| it == path.as_bytes() && crate::server::is_name(method.as_bytes());
    let Received { headers, body, .. } = Received::decode(head[..].into(), is_served)?;
    if body == QUESTION {
        let unknown = || Failure::NotHere("the host has no descriptors".into());
        return is_declared.then(|| Box::pin(async { Ok(Bytes::new()) }) as _).ok_or_else(unknown);
    } else if !server.takes_streams() {
        return Err(Failure::Busy);
    }
    let uri = Uri::try_from(path).map_err(|error| Failure::NotHere(error.to_string()))?;
    let server = server.clone();
    Ok(Box::pin(HANDLING.scope(context.clone(), async move {
        let mut request = http::Request::new(tonic::body::Body::new(RequestBody(receiver)));
        (*request.uri_mut(), *request.headers_mut()) = (uri, headers);
        request.extensions_mut().insert(IsStream);
        let cancelled = async {
            let error = sender.stopped().await;
            if Answerer::IS_PROXY {
                Err(Status::cancelled(error.to_string()))
            } else {
                pending().await
            }
        };
        let (mut headers, body) = match respond(server, context, request).or(cancelled).await {
            Ok((headers, body)) => (headers, Some(body)),
            Err(status) if status::is_busy(&status) => return Err(Failure::Busy),
            Err(status) => (crate::server::failed(status).headers, None),
        };
        let forbid_retry = if is_read { |_: &mut _| () } else { status::forbid_retry::<Answerer> };
        forbid_retry(&mut headers);
        let fields = encode_fields(&headers);
        sender.send([&(fields.len() as u32).to_be_bytes(), &fields[..]].concat().into()).await?;
        let Some(body) = body else { return Ok(Bytes::new()) };
        let mut trailers = match send_body(pin!(body), &mut sender).await {
            Ok(trailers) => trailers,
            Err(Cut::Body(status)) => status::as_trailers(&status),
            Err(Cut::Stream(error)) => return Err(error.into()),
        };
        forbid_retry(&mut trailers);
        Ok(Bytes::from_owner(encode_fields(&trailers)))
    })))
}
