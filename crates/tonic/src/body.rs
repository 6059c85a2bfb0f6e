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

/// How much of a body to wait for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Until {
    /// The caller of a streaming method may never end its request, and still needs its refusal.
    FirstMessage,
    End,
}

impl WholeBody {
    pub(crate) async fn read<Source>(
        mut source: Pin<&mut Source>,
        until: Until,
    ) -> Result<Self, Status>
    where
        Source: Body<Data = Bytes, Error: Into<BoxError>>,
    {
        let mut whole = Self::default();
        let mut next = async || {
            let frame = poll_fn(|context| source.as_mut().poll_frame(context)).await;
            frame.transpose().map_err(|error| Status::from_error(error.into()))
        };
        while let Some(frame) = next().await? {
            match frame.into_data() {
                Ok(data) => whole.append(data),
                Err(frame) => whole.trailers = frame.into_trailers().unwrap_or_default(),
            }
            let first_bytes = first_message_bytes(&whole.data);
            let bytes = whole.data.len().max(first_bytes.unwrap_or(0));
            if bytes > MESSAGE_BYTES_MAX {
                return Err(Status::resource_exhausted(format!(
                    "the message is {bytes} bytes and the limit is {MESSAGE_BYTES_MAX}; \
                     send it in parts"
                )));
            }
            if until == Until::FirstMessage && first_bytes.is_some_and(|it| it <= whole.data.len())
            {
                break;
            }
        }
        Ok(whole)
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

/// Whether a body that has been read in part ends with no more data.
pub(crate) async fn ends_here(mut source: Pin<&mut impl Body<Data = Bytes>>) -> bool {
    loop {
        match poll_fn(|context| source.as_mut().poll_frame(context)).await {
            None => return true,
            Some(Ok(frame)) if frame.data_ref().is_none_or(Bytes::is_empty) => {}
            Some(_) => return false,
        }
    }
}

fn first_message_bytes(data: &[u8]) -> Option<usize> {
    let [_, length @ ..] = *data.first_chunk::<PREFIX_BYTES>()?;
    Some(PREFIX_BYTES.saturating_add(u32::from_be_bytes(length) as usize))
}
