//! A call that streams, or that may turn out to.
//!
//! A stream's request is taken only as fast as its handler reads it, and HTTP/2's window then holds
//! the client back. So the connection's reading cannot [wait for it](crate::backlog). What HTTP/2
//! keeps for it meanwhile is charged for as it comes, once its short frames have been joined.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::FutureExt;
use http_body::{Body, Frame};
use oncue_tonic::{Pacing, StreamedBody, Tap, Taps};
use parking_lot::Mutex;
use tokio::sync::watch;
use tonic::{Code, Status};

use crate::backlog::Bell;
use crate::download::Download;
use crate::forward::{Client, Counted, no_room};
use crate::frames::{DATA, HEADERS, Head};
use crate::intake::FRAME_BYTES;
use crate::memory::Charge;
use crate::metrics::Counts;

/// About what it takes to ask a host for a stream.
const QUESTION_BYTES: usize = 8 << 10;
/// With that, half of what a stream's two buffers may always hold. An idle one's are empty.
const STREAM_BYTES: usize = 24 << 10;

/// One connection's.
#[derive(Default)]
pub(crate) struct Streams {
    /// The last that HTTP/2 was let in on. Its call is made before the next is.
    newest: AtomicU32,
    /// Those whose requests may be left unread.
    paced: Mutex<HashMap<u32, Weak<Passage>>>,
    open: AtomicUsize,
    pub(crate) taps: Arc<Taps>,
}

impl Streams {
    pub(crate) fn is_empty(&self) -> bool {
        self.open.load(Relaxed) == 0
    }

    /// Hears of each frame that HTTP/2 is about to read.
    pub(crate) fn note_frame(&self, head: Head) {
        if head.kind == HEADERS {
            self.newest.fetch_max(head.stream, Relaxed);
        } else if head.kind == DATA && !self.is_empty() {
            let passage = self.paced.lock().get(&head.stream).and_then(Weak::upgrade);
            if let Some(it) =
                passage.filter(|it| !it.unread.add_to_unread(FRAME_BYTES + head.length))
            {
                it.state.send_modify(|state| state.has_overflowed = true);
            }
        }
    }
}

/// What the parts of one such call share.
pub(crate) struct Passage {
    pub(crate) client: Arc<Client>,
    number: u32,
    bell: Arc<Bell>,
    state: watch::Sender<State>,
    /// For the stream itself, and for the frames that HTTP/2 keeps.
    own: Charge,
    unread: Charge,
    /// Since its request may be left unread.
    tap: OnceLock<Tap>,
}

#[derive(Default)]
struct State {
    is_paced: bool,
    is_stream: bool,
    is_given_up: bool,
    has_overflowed: bool,
}

impl Passage {
    /// For the call that is being made now.
    pub(crate) fn new(client: &Arc<Client>, bell: Arc<Bell>) -> Arc<Self> {
        let (own, unread) = (Charge::aside(&client.account), Charge::aside(&client.account));
        let (number, (state, tap)) = (client.streams.newest.load(Relaxed), <_>::default());
        Arc::new(Self { client: Arc::clone(client), number, bell, state, own, unread, tap })
    }

    /// Says that its client no longer waits for a response's headers.
    pub(crate) fn give_up(&self) {
        self.state.send_modify(|state| state.is_given_up = true);
    }

    /// Waits until the call should end before its response has begun. A unary write does not.
    pub(crate) async fn cut_short(&self) -> Status {
        let is_over = |it: &State| it.has_overflowed || it.is_given_up && it.is_stream;
        let _ = self.state.subscribe().wait_for(is_over).await;
        overflow()
    }

    /// The rest of a response that has begun.
    pub(crate) fn relay(
        self: Arc<Self>,
        body: StreamedBody,
        is_read: bool,
        counts: Arc<Counts>,
    ) -> Download {
        let (mut state, mut is_closing) = (self.state.subscribe(), self.client.closing());
        let cut = async move {
            tokio::select! {
                _ = state.wait_for(|it| it.has_overflowed) => overflow(),
                _ = is_closing.wait_for(|&it| it) => closed(is_read),
            }
        };
        Download::new((body, cut.boxed()), self, counts)
    }

    pub(crate) fn is_stream(&self) -> bool {
        self.state.borrow().is_stream
    }
}

/// As a lost stream's, so that a watch is opened again.
pub(crate) fn closed(is_read: bool) -> Status {
    let code = if is_read { Code::Unavailable } else { Code::Internal };
    Status::new(code, "the gateway is closing this connection, and ended the stream")
}

fn overflow() -> Status {
    Status::resource_exhausted(
        "the gateway has no room for what this stream has yet to read, and has ended it; raise its \
         --buffers-mib",
    )
}

/// How a channel knows a passage.
pub(crate) struct Hook(pub(crate) Arc<Passage>);

impl Pacing for Hook {
    fn allow_pauses(&self) -> Result<(), Status> {
        let Passage { client, number, bell, state, own, tap, .. } = &*self.0;
        if state.send_if_modified(|it| !std::mem::replace(&mut it.is_paced, true)) {
            client.streams.open.fetch_add(1, Relaxed);
            client.streams.paced.lock().insert(*number, Arc::downgrade(&self.0));
            tap.get_or_init(|| Tap::new(&client.streams.taps, *number));
            bell.leave();
            own.add_to_request(QUESTION_BYTES).then_some(()).ok_or_else(no_room)?;
        }
        Ok(())
    }

    /// Streams last, so they leave half of the memory to the calls that do not.
    fn admit_stream(&self) -> Result<(), Status> {
        if self.0.client.account.is_past_half() || !self.0.own.add_to_request(STREAM_BYTES) {
            return Err(no_room());
        }
        self.0.state.send_modify(|state| state.is_stream = true);
        Ok(())
    }
}

impl Drop for Passage {
    fn drop(&mut self) {
        if self.state.borrow().is_paced {
            self.client.streams.paced.lock().remove(&self.number);
            self.client.streams.open.fetch_sub(1, Relaxed);
        }
    }
}

/// Its request's body. A stream's bytes are charged for only until they are taken.
pub(crate) struct Upload {
    pub(crate) body: Counted,
    pub(crate) passage: Arc<Passage>,
}

impl Body for Upload {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = if self.passage.is_stream() {
            self.body.body.poll_frame(context).map_err(|error| Status::cancelled(error.to_string()))
        } else {
            Pin::new(&mut self.body).poll_frame(context)
        };
        self.passage.unread.give_back(match &frame {
            Poll::Ready(Some(Ok(frame))) => FRAME_BYTES + frame.data_ref().map_or(0, Bytes::len),
            // Whatever is left was padding.
            _ => usize::MAX,
        });
        self.passage.tap.get().filter(|_| frame.is_pending()).inspect(|tap| tap.catch_up());
        frame
    }
}
