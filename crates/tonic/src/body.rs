//! Between HTTP's bodies, which come in pieces, and oncue's messages, which are whole.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use http::HeaderMap;
use http_body::{Body, Frame};
use oncue::MESSAGE_BYTES_MAX;
use tonic::Status;

use crate::StreamedBody;

/// Before each message gRPC puts a flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;

pub(crate) type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// A body that has all arrived.
#[derive(Debug, Default)]
pub struct WholeBody {
    /// Its messages, as gRPC frames them.
    pub data: Bytes,
    /// What follows them.
    pub trailers: HeaderMap,
}

impl Body for WholeBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        Poll::Ready(if !self.data.is_empty() {
            Some(Ok(Frame::data(std::mem::take(&mut self.data))))
        } else if !self.trailers.is_empty() {
            Some(Ok(Frame::trailers(std::mem::take(&mut self.trailers))))
        } else {
            None
        })
    }

    fn is_end_stream(&self) -> bool {
        self.data.is_empty() && self.trailers.is_empty()
    }
}

/// The body of what a [`Channel`](crate::Channel) answers.
pub enum ResponseBody {
    /// A unary call's, or that of a call which has only a status.
    Whole(WholeBody),
    /// A streaming call's.
    Streamed(StreamedBody),
}

impl Default for ResponseBody {
    fn default() -> Self {
        Self::Whole(WholeBody::default())
    }
}

impl std::fmt::Debug for ResponseBody {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Whole(body) => body.fmt(formatter),
            Self::Streamed(_) => formatter.write_str("Streamed"),
        }
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        match self.get_mut() {
            Self::Whole(body) => Pin::new(body).poll_frame(context),
            Self::Streamed(body) => body.poll_frame(context).map(|frame| frame.map(Ok)),
        }
    }

    fn is_end_stream(&self) -> bool {
        match self {
            Self::Whole(body) => body.is_end_stream(),
            Self::Streamed(body) => body.has_ended(),
        }
    }
}

/// How much of a body to wait for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Until {
    /// A caller may never end its request, and still needs its outcome.
    FirstMessage,
    /// The first byte of that.
    SecondMessage,
    End,
}

impl WholeBody {
    pub(crate) async fn read<Source>(source: Pin<&mut Source>, until: Until) -> Result<Self, Status>
    where
        Source: Body<Data = Bytes, Error: Into<BoxError>>,
    {
        let mut whole = Self::default();
        whole.read_on(source, until).await?;
        Ok(whole)
    }

    /// Returns whether `source` has ended. Nothing is lost if this is dropped.
    pub(crate) async fn read_on<Source>(
        &mut self,
        mut source: Pin<&mut Source>,
        until: Until,
    ) -> Result<bool, Status>
    where
        Source: Body<Data = Bytes, Error: Into<BoxError>>,
    {
        loop {
            let first_bytes = first_message_bytes(&self.data);
            let is_enough = first_bytes.is_some_and(|it| match until {
                Until::FirstMessage => it <= self.data.len(),
                Until::SecondMessage => it < self.data.len(),
                Until::End => false,
            });
            let bytes = first_bytes.filter(|_| is_enough);
            let bytes = bytes.unwrap_or(self.data.len().max(first_bytes.unwrap_or(0)));
            if bytes > MESSAGE_BYTES_MAX {
                return Err(Status::resource_exhausted(format!(
                    "the message is {bytes} bytes and the limit is {MESSAGE_BYTES_MAX}; \
                     send it in parts"
                )));
            } else if is_enough {
                return Ok(false);
            }
            let frame = poll_fn(|context| source.as_mut().poll_frame(context)).await;
            let frame = frame.transpose().map_err(|error| Status::from_error(error.into()))?;
            match frame.map(Frame::into_data) {
                Some(Ok(data)) => self.append(data),
                Some(Err(frame)) => self.trailers = frame.into_trailers().unwrap_or_default(),
                None => return Ok(true),
            }
        }
    }

    /// Whether its data is exactly one message.
    pub fn is_one_message(&self) -> bool {
        first_message_bytes(&self.data) == Some(self.data.len())
    }

    /// tonic gives a message in one piece, which is then not copied.
    fn append(&mut self, data: Bytes) {
        if self.data.is_empty() {
            return self.data = data;
        }
        let mut all = BytesMut::from(std::mem::take(&mut self.data));
        all.extend_from_slice(&data);
        self.data = all.freeze();
    }
}

pub(crate) fn has_second_message(data: &[u8]) -> bool {
    first_message_bytes(data).is_some_and(|it| it < data.len())
}

fn first_message_bytes(data: &[u8]) -> Option<usize> {
    let [_, length @ ..] = *data.first_chunk::<PREFIX_BYTES>()?;
    Some(PREFIX_BYTES.saturating_add(u32::from_be_bytes(length) as usize))
}
