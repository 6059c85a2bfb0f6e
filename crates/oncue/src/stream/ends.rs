//! What programs read and write: bytes, and messages that are framed in those.

use std::fmt;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};

use super::flow::{Chunk, Flow, Outbox};
use super::{End, Loss, StreamError};
use crate::method::Codec;
use crate::{Buffer, CallError, ErrorKind, MESSAGE_BYTES_MAX, Method};

/// Before each message is its length.
const PREFIX_BYTES: usize = size_of::<u32>();

/// One side of a stream, with whatever carries its calls.
pub(crate) trait Pipe: Send + Sync {
    /// Lends the flow, and then does what has become possible.
    fn visit(self: Arc<Self>, visit: &mut dyn FnMut(&mut Flow));

    /// Whether this side ends and cancels the stream through its two ends. The other side does both
    /// by returning from its handler.
    fn is_caller(&self) -> bool;
}

fn visit<T>(pipe: &Arc<dyn Pipe>, visit: impl FnOnce(&mut Flow) -> T) -> T {
    let (mut visit, mut result) = (Some(visit), None);
    Arc::clone(pipe).visit(&mut |flow| result = visit.take().map(|it| it(flow)));
    result.expect("a pipe lends its flow once")
}

fn cancel(pipe: &Arc<dyn Pipe>) {
    if pipe.is_caller() {
        visit(pipe, |flow| flow.stop(StreamError::Cancelled));
    }
}

/// Writes a stream's bytes, for a protocol that frames them itself. See [`Sender`].
pub struct ByteSender {
    pipe: Arc<dyn Pipe>,
    has_room: bool,
    is_finished: bool,
}

impl ByteSender {
    pub(crate) fn new(pipe: Arc<dyn Pipe>) -> Self {
        Self { pipe, has_room: true, is_finished: false }
    }

    /// Waits until the stream has room for one more write, of any length.
    pub async fn ready(&mut self) -> Result<(), StreamError> {
        if !self.has_room {
            poll_fn(|context| visit(&self.pipe, |flow| flow.poll_room(context))).await?;
            self.has_room = true;
        }
        Ok(())
    }

    /// Waits for room, and writes `bytes`.
    pub async fn send(&mut self, bytes: Bytes) -> Result<(), StreamError> {
        self.write(|outbox| outbox.move_in(bytes)).await
    }

    async fn write(&mut self, write: impl FnOnce(&mut Outbox)) -> Result<(), StreamError> {
        self.ready().await?;
        // A writer whose reader keeps up would otherwise never let its thread's other tasks run.
        tokio::task::consume_budget().await;
        self.has_room = visit(&self.pipe, |flow| flow.write(write))?;
        Ok(())
    }

    /// As [`Sender::stopped`].
    pub async fn stopped(&mut self) -> StreamError {
        poll_fn(|context| visit(&self.pipe, |flow| flow.poll_stopped(context, 0))).await
    }

    /// As [`Sender::finish`].
    pub fn finish(mut self) {
        self.is_finished = true;
        if self.pipe.is_caller() {
            visit(&self.pipe, |flow| flow.close(End::default()));
        }
    }
}

impl Drop for ByteSender {
    fn drop(&mut self) {
        if !self.is_finished {
            cancel(&self.pipe);
        }
    }
}

/// Reads a stream's bytes, for a protocol that frames them itself. See [`Receiver`].
pub struct ByteReceiver(Arc<dyn Pipe>);

impl ByteReceiver {
    pub(crate) fn new(pipe: Arc<dyn Pipe>) -> Self {
        Self(pipe)
    }

    /// The next bytes. After the last it always gives the same end or error.
    pub fn poll_chunk(&mut self, context: &Context<'_>) -> Poll<Result<Chunk, StreamError>> {
        self.poll_chunk_within(context, usize::MAX)
    }

    /// The same, with no more than `bytes_max`, which must not be zero.
    pub fn poll_chunk_within(
        &mut self,
        context: &Context<'_>,
        bytes_max: usize,
    ) -> Poll<Result<Chunk, StreamError>> {
        visit(&self.0, |flow| flow.poll_read(context, bytes_max))
    }
}

impl Drop for ByteReceiver {
    fn drop(&mut self) {
        cancel(&self.0);
    }
}

/// A method whose caller and handler each send any number of messages. Declare it as a constant
/// that both share.
///
/// Its handler starts at most once for each stream. A **read**'s is dropped when its stream is
/// cancelled or lost. A **write**'s runs to its end, and its callers need the right to write.
pub struct StreamMethod<Request, Response>(pub(crate) Method<Request, Response>);

impl<Request, Response> StreamMethod<Request, Response>
where
    Request: prost::Message + Default,
    Response: prost::Message + Default,
{
    /// A read, of [`prost`] types.
    pub const fn read(service: &'static str, name: &'static str) -> Self {
        Self(Method::read(service, name))
    }

    /// A write, of [`prost`] types.
    pub const fn write(service: &'static str, name: &'static str) -> Self {
        Self(Method::write(service, name))
    }
}

impl StreamMethod<Buffer, Buffer> {
    /// A read, whose messages are plain bytes.
    pub const fn raw_read(service: &'static str, name: &'static str) -> Self {
        Self(Method::raw_read(service, name))
    }

    /// A write, whose messages are plain bytes.
    pub const fn raw_write(service: &'static str, name: &'static str) -> Self {
        Self(Method::raw_write(service, name))
    }
}

impl<Request, Response> Copy for StreamMethod<Request, Response> {}

impl<Request, Response> Clone for StreamMethod<Request, Response> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<Request, Response> fmt::Debug for StreamMethod<Request, Response> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Sends a stream's messages.
///
/// A caller must [finish](Self::finish) it. To drop it sooner cancels the stream, so that a handler
/// never takes a part of an upload for all of it. A handler's messages end when it returns.
pub struct Sender<Message> {
    bytes: ByteSender,
    codec: Codec<Message>,
}

impl<Message> Sender<Message> {
    pub(crate) fn new(bytes: ByteSender, codec: Codec<Message>) -> Self {
        Self { bytes, codec }
    }

    /// Waits until the stream has room, and queues `message`. That does not say that it will
    /// arrive. If this is dropped sooner, nothing of the message is sent.
    pub async fn send(&mut self, message: Message) -> Result<(), StreamError> {
        let message = (self.codec.encode)(message);
        if message.len() > MESSAGE_BYTES_MAX {
            let (kind, bytes) = (ErrorKind::TooLarge, message.len());
            let message = format!(
                "the message is {bytes} bytes and the limit is {MESSAGE_BYTES_MAX}; send it in parts"
            );
            return Err(StreamError::Error(CallError { kind, message }));
        }
        let write = |outbox: &mut Outbox| {
            outbox.copy_in(&(message.len() as u32).to_le_bytes());
            outbox.move_in(message);
        };
        self.bytes.write(write).await
    }

    /// Waits until the stream has ended, or is cancelled or lost. It is for a writer that may have
    /// nothing to send for long.
    pub async fn stopped(&mut self) -> StreamError {
        self.bytes.stopped().await
    }

    /// Tells the handler that the caller has no more messages.
    pub fn finish(self) {
        self.bytes.finish();
    }
}

/// Receives a stream's messages, in order and once. A caller cancels the stream by dropping it.
#[must_use = "dropping a caller's receiver cancels its stream"]
pub struct Receiver<Message> {
    bytes: ByteReceiver,
    codec: Codec<Message>,
    unread: Bytes,
    /// The start of a length or, once that is known, of its message.
    partial: Buffer,
    length: Option<usize>,
    /// How it has ended, once it has.
    end: Option<Result<(), StreamError>>,
}

impl<Message> Receiver<Message> {
    pub(crate) fn new(bytes: ByteReceiver, codec: Codec<Message>) -> Self {
        let (unread, partial) = (Bytes::new(), Buffer::new());
        Self { bytes, codec, unread, partial, length: None, end: None }
    }

    /// The next message, or `None` once the other side has ended well and all its messages have
    /// been read. An end or an error is given again if this is called again. Dropping this future
    /// loses no message.
    pub async fn recv(&mut self) -> Result<Option<Message>, StreamError> {
        poll_fn(|context| self.poll_recv(context)).await
    }

    fn poll_recv(&mut self, context: &Context<'_>) -> Poll<Result<Option<Message>, StreamError>> {
        if let Some(end) = &self.end {
            return Poll::Ready(end.clone().map(|()| None));
        }
        let next = ready!(self.poll_message(context)).and_then(|message| {
            let decoded = message.map(self.codec.decode).transpose();
            decoded.map_err(|error| {
                let message =
                    format!("cannot read a message ({error}); give both sides the same types");
                StreamError::Error(CallError { kind: ErrorKind::Undecodable, message })
            })
        });
        match &next {
            Ok(Some(_)) => {}
            Ok(None) => self.end = Some(Ok(())),
            Err(error) => {
                self.end = Some(Err(error.clone()));
                cancel(&self.bytes.0);
            }
        }
        Poll::Ready(next)
    }

    fn poll_message(&mut self, context: &Context<'_>) -> Poll<Result<Option<Buffer>, StreamError>> {
        const GARBLED: StreamError = StreamError::Lost(Loss::Garbled);
        loop {
            let wanted = self.length.unwrap_or(PREFIX_BYTES);
            let count = (wanted - self.partial.len()).min(self.unread.len());
            self.partial.extend_from_slice(&self.unread[..count]);
            self.unread.advance(count);
            if self.partial.len() < wanted {
                let is_between = self.length.is_none() && self.partial.is_empty();
                self.unread = Bytes::new();
                match ready!(self.bytes.poll_chunk(context))? {
                    Chunk::Data(data) => self.unread = data,
                    Chunk::End(_) if is_between => return Poll::Ready(Ok(None)),
                    Chunk::End(_) => return Poll::Ready(Err(GARBLED)),
                }
            } else if self.length.take().is_some() {
                return Poll::Ready(Ok(Some(std::mem::take(&mut self.partial))));
            } else {
                let length = (&self.partial[..]).get_u32_le() as usize;
                if length > MESSAGE_BYTES_MAX {
                    return Poll::Ready(Err(GARBLED));
                }
                (self.length, self.partial) = (Some(length), Buffer::with_capacity(length));
            }
        }
    }
}

/// An error is its last item.
impl<Message> futures_lite::Stream for Receiver<Message> {
    type Item = Result<Message, StreamError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.end.is_some() {
            return Poll::Ready(None);
        }
        self.poll_recv(context).map(Result::transpose)
    }
}
