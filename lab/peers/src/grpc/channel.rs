//! Unary RPCs over `h2`, the HTTP/2 library beneath tonic's own client.
//!
//! tonic's channel would add two tasks and a queue to every call. That costs the builders' cores,
//! which a real fleet has thousands of, and says nothing about a server.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use anyhow::{Result, bail, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use h2::RecvStream;
use h2::client::{ResponseFuture, SendRequest};
use http::header::{CONTENT_TYPE, TE};
use http::{HeaderMap, HeaderValue, Uri};
use prost::Message;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{FRAME_BYTES_MAX, WINDOW_BYTES};
use crate::senders::Socket;

/// Before each message: whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;

/// One connection. `Tag` is how its user tells the RPCs apart.
pub(super) struct Channel<Tag> {
    connection: h2::client::Connection<Stream>,
    sender: SendRequest<Bytes>,
    calls: Vec<Call<Tag>>,
}

struct Call<Tag> {
    tag: Tag,
    head: ResponseFuture,
    body: Option<RecvStream>,
    received: Vec<u8>,
}

/// `epoll` says when a connection needs a turn, so nothing has to be woken.
fn context() -> Context<'static> {
    Context::from_waker(Waker::noop())
}

impl<Tag> Channel<Tag> {
    pub(super) fn open(socket: Arc<Socket>) -> Result<Self> {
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

    pub(super) fn start(&mut self, tag: Tag, method: &Uri, message: &impl Message) -> Result<()> {
        let head = http::Request::post(method.clone())
            .header(TE, HeaderValue::from_static("trailers"))
            .header(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
        // A handle of its own, since one handle may have only one call that is not yet sent.
        let (head, mut stream) = self.sender.clone().send_request(head.body(())?, false)?;
        stream.send_data(framed(message), true)?;
        self.calls.push(Call { tag, head, body: None, received: Vec::new() });
        Ok(())
    }

    /// Dropping a call cancels it at the server, as a gRPC deadline would.
    pub(super) fn cancel(&mut self, is_unwanted: impl Fn(&Tag) -> bool) {
        self.calls.retain(|call| !is_unwanted(&call.tag));
    }

    pub(super) fn backlog(&self) -> usize {
        self.calls.len()
    }

    /// Sends and receives what it can, and gives `end` the message or the error of each RPC that
    /// is over.
    pub(super) fn turn(&mut self, mut end: impl FnMut(&Tag, Result<Bytes>)) -> Result<()> {
        if let Poll::Ready(result) = Pin::new(&mut self.connection).poll(&mut context()) {
            result?;
            bail!("the server closed it");
        }
        self.calls.retain_mut(|call| {
            let Poll::Ready(result) = call.poll() else { return true };
            end(&call.tag, result.and_then(|()| unframed(std::mem::take(&mut call.received))));
            false
        });
        Ok(())
    }
}

impl<Tag> Call<Tag> {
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

fn framed(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut bytes = BytesMut::with_capacity(PREFIX_BYTES + length);
    bytes.put_u8(0);
    bytes.put_u32(length as u32);
    message.encode(&mut bytes).expect("there is room");
    bytes.freeze()
}

fn unframed(received: Vec<u8>) -> Result<Bytes> {
    ensure!(received.len() >= PREFIX_BYTES, "a response with no message");
    Ok(Bytes::from(received).split_off(PREFIX_BYTES))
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
