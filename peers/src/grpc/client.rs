//! Unary gRPC calls over `h2`, the HTTP/2 library beneath tonic's own client.
//!
//! tonic's channel would add two tasks and a queue to every call. That costs the builders' cores,
//! which a real fleet has thousands of, and says nothing about a server.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Waker, ready};

use anyhow::{Result, bail, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use h2::RecvStream;
use h2::client::{ResponseFuture, SendRequest};
use http::header::{CONTENT_TYPE, TE};
use http::{HeaderMap, HeaderValue, Uri};
use oncue_bench::peer::{Answer, Request};
use prost::Message;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::messages::{ComputeReply, ComputeRequest, GetReply, GetRequest, SetReply, SetRequest};
use super::{FRAME_BYTES_MAX, WINDOW_BYTES};
use crate::senders::{Protocol, Socket};

/// Before each message: whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;

pub(super) struct Client {
    connection: h2::client::Connection<Stream>,
    sender: SendRequest<Bytes>,
    calls: Vec<Call>,
}

#[derive(Clone, Copy)]
enum Method {
    Compute,
    Get,
    Set,
}

struct Call {
    number: u64,
    method: Method,
    head: ResponseFuture,
    body: Option<RecvStream>,
    received: Vec<u8>,
}

/// `epoll` says when a connection needs a turn, so nothing has to be woken.
fn context() -> Context<'static> {
    Context::from_waker(Waker::noop())
}

impl Protocol for Client {
    fn open(socket: Arc<Socket>) -> Result<Self> {
        let handshake = h2::client::Builder::new()
            .enable_push(false)
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES_MAX)
            .handshake(Stream(socket));
        let Poll::Ready(halves) = pin!(handshake).poll(&mut context()) else {
            bail!("a new socket had no room for the preface of HTTP/2");
        };
        let (sender, connection) = halves?;
        Ok(Self { connection, sender, calls: Vec::with_capacity(2) })
    }

    fn start(&mut self, number: u64, request: Request) -> Result<()> {
        let (method, message) = encode(request);
        let head = http::Request::post(method.uri())
            .header(TE, HeaderValue::from_static("trailers"))
            .header(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
        // A handle of its own, since one handle may have only one call that is not yet sent.
        let (head, mut stream) = self.sender.clone().send_request(head.body(())?, false)?;
        stream.send_data(message, true)?;
        self.calls.push(Call { number, method, head, body: None, received: Vec::new() });
        Ok(())
    }

    /// Dropping a call cancels it at the server, as a gRPC deadline would.
    fn abandon(&mut self, number: u64) {
        self.calls.retain(|call| call.number != number);
    }

    fn backlog(&self) -> usize {
        self.calls.len()
    }

    fn turn(&mut self, mut end: impl FnMut(u64, Answer)) -> Result<()> {
        if let Poll::Ready(result) = Pin::new(&mut self.connection).poll(&mut context()) {
            result?;
            bail!("the server closed it");
        }
        self.calls.retain_mut(|call| {
            let Poll::Ready(result) = call.poll() else { return true };
            let mut end = |answer: Answer| end(call.number, answer);
            match result.and_then(|()| decode(call.method, &mut call.received, &mut end)) {
                Ok(()) => {}
                // A stream that was reset has no response, and may have run.
                Err(error) if error.is::<h2::Error>() => end(Answer::TimedOut),
                Err(error) => end(Answer::Other(error.to_string())),
            }
            false
        });
        Ok(())
    }
}

impl Call {
    /// Ready once the whole response is there, with a status of OK.
    fn poll(&mut self) -> Poll<Result<()>> {
        let body = match &mut self.body {
            Some(body) => body,
            None => {
                let (head, body) =
                    ready!(Pin::new(&mut self.head).poll(&mut context()))?.into_parts();
                if body.is_end_stream() {
                    return Poll::Ready(check_status(&head.headers));
                }
                self.body.insert(body)
            }
        };
        while let Some(data) = ready!(body.poll_data(&mut context())).transpose()? {
            body.flow_control().release_capacity(data.len())?;
            self.received.extend_from_slice(&data);
        }
        let trailers = ready!(body.poll_trailers(&mut context()))?;
        Poll::Ready(check_status(&trailers.unwrap_or_default()))
    }
}

fn check_status(headers: &HeaderMap) -> Result<()> {
    ensure!(headers.get("grpc-status").is_some_and(|status| status == "0"), "{headers:?}");
    Ok(())
}

impl Method {
    fn uri(self) -> Uri {
        static URIS: LazyLock<[Uri; 3]> = LazyLock::new(|| {
            [
                "http://server/bench.Shard/Compute",
                "http://server/bench.Shard/Get",
                "http://server/bench.Shard/Set",
            ]
            .map(Uri::from_static)
        });
        URIS[self as usize].clone()
    }
}

fn encode(request: Request) -> (Method, Bytes) {
    fn framed(message: &impl Message) -> Bytes {
        let length = message.encoded_len();
        let mut bytes = BytesMut::with_capacity(PREFIX_BYTES + length);
        bytes.put_u8(0);
        bytes.put_u32(length as u32);
        message.encode(&mut bytes).expect("there is room");
        bytes.freeze()
    }
    let own = |key: [u8; 16]| Bytes::copy_from_slice(&key);
    match request {
        Request::Compute(payload) => {
            (Method::Compute, framed(&ComputeRequest { payload: payload.into() }))
        }
        Request::Read { key, work_ns } => {
            (Method::Get, framed(&GetRequest { key: own(key), work_ns }))
        }
        Request::Write { key, value, flags } => {
            (Method::Set, framed(&SetRequest { key: own(key), value, flags }))
        }
    }
}

fn decode(method: Method, received: &mut Vec<u8>, end: &mut impl FnMut(Answer)) -> Result<()> {
    ensure!(received.len() >= PREFIX_BYTES, "a response with no message");
    let message = Bytes::from(std::mem::take(received)).split_off(PREFIX_BYTES);
    match method {
        Method::Compute => end(Answer::Computed(&ComputeReply::decode(message)?.payload)),
        Method::Get => {
            let GetReply { value, flags, version } = GetReply::decode(message)?;
            end(Answer::Found { value: &value, flags, version });
        }
        Method::Set => end(Answer::Stored { version: SetReply::decode(message)?.version }),
    }
    Ok(())
}

/// A socket, in the form that `h2` takes.
struct Stream(Arc<Socket>);

fn pending_if_none<T>(result: io::Result<Option<T>>) -> Poll<io::Result<T>> {
    result.transpose().map_or(Poll::Pending, Poll::Ready)
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        pending_if_none(self.0.read(buffer.remaining(), |bytes| buffer.put_slice(bytes)))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        pending_if_none(self.0.write(&[IoSlice::new(bytes)]))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        _: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        pending_if_none(self.0.write(parts))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
