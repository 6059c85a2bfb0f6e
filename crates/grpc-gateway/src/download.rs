//! A stream's response, from its host to HTTP/2.
//!
//! Each piece is charged for until it is written. Once all downloads together hold their share of
//! the memory, each takes one short piece at a time, and the rest waits in its stream.
//!
//! A message is passed on only when it is whole, if there is room for that. Go's clients take any
//! status that follows half a message for `INTERNAL`, and would not open a lost watch again.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use http::{HeaderMap, Response};
use http_body::{Body, Frame};
use oncue::MESSAGE_BYTES_MAX;
use oncue_tonic::{StreamedBody, WholeBody};
use tokio::time::Instant;
use tonic::{Code, Status};

use crate::memory::Charge;
use crate::metrics::Counts;
use crate::stream::Passage;
use crate::unsent::Room;

/// What a download may always hold.
const SHORT_BYTES: usize = 8 << 10;
/// About what a piece takes beyond its bytes.
const PIECE_BYTES: usize = 512;

/// A stream's response body.
pub(crate) struct Download {
    /// Until it has ended.
    body: Option<StreamedBody>,
    cut: BoxFuture<'static, Status>,
    passage: Arc<Passage>,
    counts: Arc<Counts>,
    messages: Messages,
    /// Those that HTTP/2 has yet to take. The first `ready` may go, and the rest have `held_bytes`.
    pieces: VecDeque<Bytes>,
    ready: usize,
    held_bytes: usize,
    tab: Arc<Tab>,
}

/// Each piece has a reference.
struct Tab {
    charge: Charge,
    task: AtomicWaker,
}

struct Piece(Bytes, Arc<Tab>);

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        self.1.charge.give_back(PIECE_BYTES + self.0.len());
        self.1.task.wake();
    }
}

impl Download {
    /// It ends early with the status that `cut` gives.
    pub(crate) fn new(
        (body, cut): (StreamedBody, BoxFuture<'static, Status>),
        passage: Arc<Passage>,
        counts: Arc<Counts>,
    ) -> Self {
        let charge = Charge::for_download(&passage.client.account);
        let tab = Arc::new(Tab { charge, task: AtomicWaker::new() });
        let (messages, pieces, ready, held_bytes) = Default::default();
        Self { body: Some(body), cut, passage, counts, messages, pieces, ready, held_bytes, tab }
    }

    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Frame<Bytes>, Status>> {
        while self.ready == 0 {
            if let Poll::Ready(status) = self.cut.poll_unpin(context) {
                return Poll::Ready(Err(status));
            }
            let bytes_max = ready!(self.poll_room(context));
            if bytes_max == 0 {
                self.release();
                break;
            }
            let body = self.body.as_mut().expect("it has not ended");
            let frame = ready!(body.poll_frame_within(context, bytes_max));
            match frame.expect("it ends with trailers").into_data() {
                Ok(data) => self.take(data),
                Err(frame) => {
                    return Poll::Ready(self.end(frame.into_trailers().unwrap_or_default()));
                }
            }
        }
        self.ready -= 1;
        let data = self.pieces.pop_front().expect("it was counted");
        let (client, piece) = (&self.passage.client, WholeBody { data, ..<_>::default() });
        let (place, due_at) = (Charge::new(&client.account), Instant::now() + client.patience);
        let tracked = client.unsent.track(Response::new(piece), (place, Room::Found), due_at);
        Poll::Ready(Ok(Frame::data(tracked.into_body().data)))
    }

    /// How much more it may take, once that is settled.
    fn poll_room(&self, context: &Context<'_>) -> Poll<usize> {
        if self.passage.client.account.has_room_for_downloads() {
            return Poll::Ready(usize::MAX);
        }
        self.tab.task.register(context.waker());
        let held_bytes = self.held_bytes + self.pieces.len() * PIECE_BYTES;
        match self.tab.charge.bytes() > held_bytes {
            true => Poll::Pending,
            false => Poll::Ready((SHORT_BYTES + 2 * PIECE_BYTES).saturating_sub(held_bytes)),
        }
    }

    fn take(&mut self, mut data: Bytes) {
        let start = data.split_to(self.messages.pass(&data));
        let is_short_rest = data.len() < start.len();
        if !start.is_empty() {
            self.hold(start);
            self.release();
        }
        if !data.is_empty() {
            // It would keep all that it came with.
            self.hold(if is_short_rest { Bytes::copy_from_slice(&data) } else { data });
        }
    }

    fn hold(&mut self, data: Bytes) {
        self.tab.charge.add_to_response(PIECE_BYTES + data.len());
        self.held_bytes += data.len();
        self.pieces.push_back(Bytes::from_owner(Piece(data, Arc::clone(&self.tab))));
    }

    fn release(&mut self) {
        (self.ready, self.held_bytes) = (self.pieces.len(), 0);
    }

    fn end(&self, trailers: HeaderMap) -> Result<Frame<Bytes>, Status> {
        if self.held_bytes > 0 && code_in(&trailers) == Some(Code::Ok) {
            return Err(Status::internal("the server ended the stream in the middle of a message"));
        }
        let end = Response::new(WholeBody { trailers, ..<_>::default() });
        Ok(Frame::trailers(self.passage.client.charge_for(end)?.into_body().trailers))
    }
}

fn code_in(trailers: &HeaderMap) -> Option<Code> {
    trailers.get(Status::GRPC_STATUS).map(|it| Code::from_bytes(it.as_bytes()))
}

impl Body for Download {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.body.is_none() {
            return Poll::Ready(None);
        }
        let frame = ready!(self.poll_next(context)).unwrap_or_else(|status| {
            let mut trailers = HeaderMap::new();
            status.add_header(&mut trailers).expect("a message is escaped for its field");
            Frame::trailers(trailers)
        });
        if let Some(code) = frame.trailers_ref().and_then(code_in) {
            self.counts.count_code(code);
            (self.body, self.pieces) = (None, VecDeque::new());
        }
        Poll::Ready(Some(Ok(frame)))
    }
}

/// Finds where gRPC's messages end. Each follows a flag and its length.
#[derive(Default)]
struct Messages {
    prefix: [u8; 5],
    prefix_bytes: usize,
    bytes_left: usize,
    is_too_long_to_hold: bool,
}

impl Messages {
    /// How many of the next `bytes` may go on, with all before them.
    fn pass(&mut self, bytes: &[u8]) -> usize {
        let (mut at, mut passed) = (0, 0);
        while let Some(&byte) = bytes.get(at) {
            if self.bytes_left > 0 {
                let count = self.bytes_left.min(bytes.len() - at);
                (at, self.bytes_left) = (at + count, self.bytes_left - count);
            } else {
                self.prefix[self.prefix_bytes] = byte;
                (at, self.prefix_bytes) = (at + 1, (self.prefix_bytes + 1) % self.prefix.len());
                if self.prefix_bytes > 0 {
                    continue;
                }
                let [_, length @ ..] = self.prefix;
                self.bytes_left = u32::from_be_bytes(length) as usize;
                self.is_too_long_to_hold = self.bytes_left > MESSAGE_BYTES_MAX;
            }
            if self.bytes_left == 0 || self.is_too_long_to_hold {
                passed = at;
            }
        }
        passed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_messages_pass_however_the_bytes_are_cut() {
        let bytes = [&[0, 0, 0, 0, 2, 7, 7][..], &[0; 5], &[1, 0, 0, 0, 1, 7], &[0, 0, 0, 1, 0, 7]];
        let bytes = bytes.concat();
        for piece_bytes in 1..=bytes.len() {
            let (mut messages, mut at, mut passed) = (Messages::default(), 0, 0);
            for piece in bytes.chunks(piece_bytes) {
                passed = Some(at + messages.pass(piece)).filter(|&it| it > at).unwrap_or(passed);
                at += piece.len();
                assert_eq!(Some(passed), [18, 12, 7, 0].into_iter().find(|&it| it <= at));
            }
        }
    }

    #[test]
    fn a_message_beyond_the_limit_passes_as_it_comes() {
        let mut messages = Messages::default();
        assert_eq!([&[0, 1, 0][..], &[0, 0, 7], &[7]].map(|it| messages.pass(it)), [0, 3, 1]);
    }
}
