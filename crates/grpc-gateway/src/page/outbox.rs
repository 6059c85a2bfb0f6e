//! A page's outcomes, from when they come until HTTP/2 has written them.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::{HeaderMap, Response};
use http_body::{Body, Frame};
use oncue_tonic::WholeBody;
use prost::encoding::message;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use tonic::{Code, Status};

use super::outcome::{self, Index};
use super::request::framed;
use crate::forward::Client;
use crate::memory::Charge;
use crate::messages::Outcome;
use crate::unsent::Room;

/// A stock client fails the whole stream for a larger message.
const MESSAGE_BYTES_MAX: usize = 4 << 20;
/// To gather more would save a client nothing beside the cost of the bytes.
const GATHERED_BYTES_MAX: usize = 256 << 10;
/// About what it takes to keep a message, however short it is.
const FRAME_BYTES: usize = 256;
/// The numbers of `Outcomes`' fields.
const CALLS: u32 = 1;
const READS: u32 = 2;

/// There is at most one for each entry, and one for the end.
type Part = Result<Frame<Bytes>, Status>;

pub(super) struct Outbox {
    client: Arc<Client>,
    parts: mpsc::UnboundedSender<Part>,
    is_closing: watch::Receiver<bool>,
    /// The next message, and its charges.
    gathered: Vec<u8>,
    charge: Charge,
}

/// The body of a page's response. Dropping it gives the page up.
pub(crate) struct Frames {
    first: Option<Frame<Bytes>>,
    parts: mpsc::UnboundedReceiver<Part>,
}

impl Outbox {
    pub(super) fn new(client: Arc<Client>, is_closing: watch::Receiver<bool>) -> (Self, Frames) {
        let ((sender, parts), charge) = (mpsc::unbounded_channel(), Charge::new(&client.account));
        let outbox = Self { client, parts: sender, is_closing, gathered: Vec::new(), charge };
        (outbox, Frames { first: None, parts })
    }

    pub(super) fn client(&self) -> &Arc<Client> {
        &self.client
    }

    /// Ends a page of which nothing has been sent.
    pub(super) fn refuse(self, status: Status) {
        let _ = self.parts.send(Err(status));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.gathered.is_empty()
    }

    /// Waits until the client has given the page up, or its connection is being cut off.
    pub(super) async fn given_up(&mut self) {
        tokio::select! {
            () = self.parts.closed() => {}
            _ = self.is_closing.changed() => {}
        }
    }

    /// Gives the code that the client will get.
    pub(super) fn add(&mut self, index: Index, mut outcome: Outcome) -> Code {
        let (field, index) = match index {
            Index::Call(index) => (CALLS, index),
            Index::Read(index) => (READS, index),
        };
        outcome.index = index;
        let bytes = message::encoded_len(field, &outcome);
        if self.gathered.len() + bytes > GATHERED_BYTES_MAX {
            self.flush();
        }
        if let Err(status) = self.charge_for(bytes, &outcome) {
            outcome = Outcome { index, ..outcome::of_failure(&status) };
        }
        message::encode(field, &outcome, &mut self.gathered);
        Code::from_i32(outcome.code as i32)
    }

    /// A short outcome was charged for with its entry, so a refusal never turns into a doubt.
    fn charge_for(&self, bytes: usize, outcome: &Outcome) -> Result<(), Status> {
        if bytes > MESSAGE_BYTES_MAX {
            return Err(Status::resource_exhausted(
                "it has run, but its outcome is over 4 MiB; make this call outside a page",
            ));
        }
        let is_short = bytes <= super::ENTRY_BYTES / 2 || outcome.busy != 0;
        if is_short || Charge::new(&self.client.account).add_to_response(bytes) {
            self.charge.add_to_response(bytes);
            return Ok(());
        }
        Err(Status::internal(
            "it has run, but the gateway has no room for its outcome; read outcomes sooner, or \
             raise its --buffers-mib",
        ))
    }

    pub(super) fn flush(&mut self) {
        let gathered = std::mem::take(&mut self.gathered);
        if !gathered.is_empty() {
            let data = framed(gathered.len(), |frame| frame.extend(gathered));
            self.charge.add_to_response(FRAME_BYTES);
            self.send(WholeBody { data, ..WholeBody::default() }, |it| Frame::data(it.data));
        }
    }

    /// The stream is charged for until its end has been written.
    pub(super) fn end(mut self, status: &Status) {
        self.flush();
        let mut body = WholeBody::default();
        status.add_header(&mut body.trailers).expect("a message is escaped for its field");
        self.charge.add_to_response(crate::forward::CALL_BYTES);
        self.send(body, |it| Frame::trailers(it.trailers));
    }

    fn send(&mut self, body: WholeBody, frame: fn(WholeBody) -> Frame<Bytes>) {
        let client = &self.client;
        let charge = std::mem::replace(&mut self.charge, Charge::new(&client.account));
        let due_at = Instant::now() + client.patience;
        let tracked = client.unsent.track(Response::new(body), (charge, Room::Found), due_at);
        let _ = self.parts.send(Ok(frame(tracked.into_body())));
    }
}

impl Frames {
    /// Waits for its first frame, or for the status that takes the place of all.
    pub(super) async fn begun(mut self) -> Result<Self, Status> {
        self.first = Some(self.parts.recv().await.ok_or_else(lost)??);
        Ok(self)
    }
}

fn lost() -> Status {
    Status::internal("the gateway has lost the page; its calls may have run")
}

impl Body for Frames {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let part = match self.first.take() {
            Some(first) => Ok(first),
            // HTTP/2 asks for nothing after the trailers.
            None => ready!(self.parts.poll_recv(context)).unwrap_or_else(|| Err(lost())),
        };
        Poll::Ready(Some(Ok(part.unwrap_or_else(|status| {
            let mut trailers = HeaderMap::new();
            status.add_header(&mut trailers).expect("a message is escaped for its field");
            Frame::trailers(trailers)
        }))))
    }
}
