//! One call, from HTTP/2 to oncue and back.

use std::error::Error;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::header::{ACCEPT, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode, Uri};
use http_body::{Body, Frame};
use http_body_util::Either;
use hyper::body::Incoming;
use oncue::Unanswered;
use oncue_tonic::{Channel, Pacing, ResponseBody, WholeBody};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;
use tonic::{Code, Status};
use tower_service::Service;

use crate::Shared;
use crate::backlog::Backlog;
use crate::connection::STREAMS_MAX;
use crate::download::Download;
use crate::memory::{Account, Charge};
use crate::metrics::Counts;
use crate::stream::{Hook, Passage, Streams, Upload, closed};
use crate::unread::{RequestBody, Waits};
use crate::unsent::{Room, Unsent};

/// About what a call's task and its stream take.
pub(crate) const CALL_BYTES: usize = 4 << 10;
/// About what a field takes beyond its name and its value, though it may have come as one byte.
const FIELD_BYTES: usize = 128;
/// A refusal may quote its request, and is cut off here.
pub(crate) const REFUSAL_CHARS_MAX: usize = 400;
/// A client's open calls, and as many again that it has given up and that are still running.
const CALLS_MAX: usize = 2 * STREAMS_MAX as usize;

/// What the calls of one connection share.
pub(crate) struct Client {
    channel: Channel,
    pub(crate) address: HeaderValue,
    pub(crate) account: Arc<Account>,
    pub(crate) backlog: Arc<Backlog>,
    waits: Arc<Waits>,
    pub(crate) patience: Duration,
    pub(crate) calls: Semaphore,
    calls_made: AtomicU64,
    /// Those that have certainly not run.
    calls_refused: AtomicU64,
    pub(crate) unsent: Arc<Unsent>,
    pub(crate) streams: Streams,
    counts: Arc<Counts>,
    pub(crate) is_closing: watch::Sender<bool>,
    /// It is near a limit that HTTP/2 sets for its whole life.
    pub(crate) worn_out: Notify,
    /// Its further streams are to be kept from HTTP/2.
    pub(crate) takes_no_streams: AtomicBool,
    /// Its socket had no room for what HTTP/2 last wrote.
    pub(crate) is_write_blocked: AtomicBool,
    /// HTTP/2 is to finish the frame that it is writing, and start no other.
    pub(crate) takes_no_frames: AtomicBool,
}

/// The body of a unary call's response, or of a stream's.
pub(crate) type Answer = Either<WholeBody, Download>;

/// Has a read's task, and the passage of a call that may stream.
struct GiveUpOnDrop(Option<tokio::task::AbortHandle>, Option<Arc<Passage>>);

impl Drop for GiveUpOnDrop {
    fn drop(&mut self) {
        self.0.iter().for_each(|task| task.abort());
        self.1.iter().for_each(|passage| passage.give_up());
    }
}

impl Client {
    pub(crate) fn new(gateway: &Shared, peer: SocketAddr) -> Self {
        Self {
            channel: gateway.channel.clone(),
            address: peer.ip().to_string().parse().expect("an address is plain text"),
            account: Arc::new(Account::new(&gateway.memory)),
            backlog: Arc::default(),
            waits: Arc::clone(&gateway.waits),
            patience: gateway.limits.patience,
            calls: Semaphore::new(CALLS_MAX),
            calls_made: AtomicU64::new(0),
            calls_refused: AtomicU64::new(0),
            unsent: Arc::default(),
            streams: Streams::default(),
            counts: Arc::clone(&gateway.counts),
            is_closing: watch::Sender::new(false),
            worn_out: Notify::new(),
            takes_no_streams: AtomicBool::new(false),
            is_write_blocked: AtomicBool::new(false),
            takes_no_frames: AtomicBool::new(false),
        }
    }

    /// How many calls it has made, if none is open.
    pub(crate) fn calls_if_idle(&self) -> Option<u64> {
        let is_idle = self.calls.available_permits() == CALLS_MAX && self.streams.is_empty();
        self.unsent.all_gone().filter(|_| is_idle)
    }

    /// Answers every open call now. A client takes a closed connection for `UNAVAILABLE` and tries
    /// again, so it must first be told that those may have run.
    pub(crate) fn answer_all(&self) {
        self.is_closing.send_replace(true);
    }

    /// How many calls it has made, with those that were refused.
    pub(crate) fn calls_made(&self) -> u64 {
        self.calls_made.load(Relaxed)
    }

    /// Otherwise it loses nothing by taking the end of its connection for `UNAVAILABLE`.
    pub(crate) fn may_have_run_a_call(&self) -> bool {
        self.calls_refused.load(Relaxed) < self.calls_made()
    }

    /// The call, or its refusal, is charged for before this returns, and so before another is read.
    ///
    /// A write's handler goes on when its call is given up. So the call stays open too, in a task
    /// of its own, and counts against its client until the server has answered. A read does not,
    /// nor does a stream.
    pub(crate) fn forward(
        self: &Arc<Self>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<Answer>> + use<> {
        let (client, mut is_closing) = (Arc::clone(self), self.closing());
        let admitted = self.receive(request).map(|(request, charge)| {
            let may_stream = !self.channel.is_unary(request.uri().path());
            (may_stream.then(|| Passage::new(self, request.body().bell())), request, charge)
        });
        async move {
            let (passage, request, charge) = match admitted {
                Ok(call) => call,
                Err(refusal) => return refusal.map(Either::Left),
            };
            let (caller, shared) = (Arc::clone(&client), passage.clone());
            let is_read = client.channel.is_read(request.uri().path());
            let call = tokio::spawn(async move {
                let outcome = caller.call(request, charge, shared.as_ref()).await;
                let outcome = outcome.and_then(|it| caller.answer(it, shared, is_read));
                outcome.unwrap_or_else(|it| caller.fail(&it).map(Either::Left))
            });
            let given_up = GiveUpOnDrop(is_read.then(|| call.abort_handle()), passage);
            let status = tokio::select! {
                biased;
                ended = call => match ended {
                    Ok(response) => return response,
                    Err(error) => Status::internal(error.to_string()),
                },
                _ = is_closing.changed() => match &given_up.1 {
                    Some(passage) if passage.is_stream() => closed(is_read),
                    _ => Status::deadline_exceeded(
                        "the gateway closed this connection before an answer came; it may have run",
                    ),
                },
            };
            client.fail(&status).map(Either::Left)
        }
    }

    /// Changes when every open call is to be answered.
    pub(crate) fn closing(&self) -> watch::Receiver<bool> {
        self.is_closing.subscribe()
    }

    /// Counts a call, and charges for it or for its refusal.
    pub(crate) fn receive(
        &self,
        request: Request<Incoming>,
    ) -> Result<(Request<RequestBody>, Charge), Box<Response<WholeBody>>> {
        self.calls_made.fetch_add(1, Relaxed);
        let mut request = request.map(|it| RequestBody::new(self.backlog.watch(it), &self.waits));
        // A forwarded server's `:authority` is its own address. A proxy in front knows the name
        // better.
        if let Some(Ok(name)) = request.uri().authority().map(|it| it.as_str().try_into()) {
            request.headers_mut().entry("x-forwarded-host").or_insert(name);
        }
        // As it came, it would keep all that was read with it.
        *request.uri_mut() = Uri::try_from(request.uri().path()).unwrap_or_default();
        match self.admit(&request) {
            Ok(charge) => Ok((request, charge)),
            // The room beyond the limit is kept for the outcomes of calls that may have run.
            Err(refusal) => {
                self.calls_refused.fetch_add(1, Relaxed);
                Err(self.queue(*refusal, Charge::add_to_request).into())
            }
        }
    }

    fn admit(&self, request: &Request<RequestBody>) -> Result<Charge, Box<Response<WholeBody>>> {
        let kind = request.headers().get(CONTENT_TYPE).map(HeaderValue::as_bytes);
        let is_grpc = kind
            .is_some_and(|it| it == b"application/grpc" || it.starts_with(b"application/grpc+"));
        if !is_grpc || request.method() != Method::POST {
            let mut response = Response::new(WholeBody::default());
            *response.status_mut() = StatusCode::UNSUPPORTED_MEDIA_TYPE;
            response.headers_mut().insert(ACCEPT, HeaderValue::from_static("application/grpc"));
            return Err(response.into());
        }
        if *self.is_closing.borrow() {
            let status = Status::unavailable("the gateway is closing this connection; try again");
            return Err(status.into_http().into());
        }
        let charge = Charge::new(&self.account);
        let head_bytes = request.uri().path().len() + bytes_of(request.headers());
        let has_room = charge.add_to_request(CALL_BYTES + head_bytes);
        if has_room { Ok(charge) } else { Err(no_room().into_http().into()) }
    }

    async fn call(
        &self,
        mut request: Request<RequestBody>,
        charge: Charge,
        passage: Option<&Arc<Passage>>,
    ) -> Result<Response<ResponseBody>, Status> {
        let _place = self.calls.try_acquire().map_err(|_| {
            Status::unavailable(
                "too many calls that were given up are still running; wait for them",
            )
        })?;
        // This outlives the body, whose bytes are held until the call ends.
        let charge = Arc::new(charge);
        request.headers_mut().append("x-forwarded-for", self.address.clone());
        let mut request = request.map(|body| Counted { body, charge: Arc::clone(&charge) });
        let Some(passage) = passage else {
            return self.channel.clone().call(request).await.map_err(without_catalogue);
        };
        request.extensions_mut().insert(Arc::new(Hook(Arc::clone(passage))) as Arc<dyn Pacing>);
        let request = request.map(|body| Upload { body, passage: Arc::clone(passage) });
        tokio::select! {
            biased;
            status = passage.cut_short() => Err(status),
            outcome = self.channel.clone().call(request) => outcome.map_err(without_catalogue),
        }
    }

    fn answer(
        &self,
        response: Response<ResponseBody>,
        passage: Option<Arc<Passage>>,
        is_read: bool,
    ) -> Result<Response<Answer>, Status> {
        match response.into_parts() {
            (head, ResponseBody::Whole(body)) => {
                Ok(self.charge_for(Response::from_parts(head, body))?.map(Either::Left))
            }
            (head, ResponseBody::Streamed(body)) => {
                let passage = passage.expect("only a call that may stream does");
                let body = passage.relay(body, is_read, Arc::clone(&self.counts));
                let head = self.charge_for(Response::from_parts(head, WholeBody::default()))?;
                Ok(head.map(|_| Either::Right(body)))
            }
        }
    }

    pub(crate) fn charge_for(
        &self,
        response: Response<WholeBody>,
    ) -> Result<Response<WholeBody>, Status> {
        let charge = Charge::new(&self.account);
        if !charge.add_to_response(bytes_in(&response)) {
            return Err(Status::internal(
                "the call has run, but the gateway has no room for its response; read responses \
                 sooner, or raise its --buffers-mib",
            ));
        }
        Ok(self.unsent.track(response, (charge, Room::Found), Instant::now() + self.patience))
    }

    pub(crate) fn fail(&self, status: &Status) -> Response<WholeBody> {
        let is_refusal = matches!(
            status.code(),
            Code::InvalidArgument | Code::Unavailable | Code::Unimplemented
        );
        self.calls_refused.fetch_add(is_refusal.into(), Relaxed);
        let message = String::from_iter(status.message().chars().take(REFUSAL_CHARS_MAX));
        self.queue(Status::new(status.code(), message).into_http(), Charge::add_to_response)
    }

    /// A refusal cannot be refused. If there is no room for it, no further call of its client is
    /// read until it has left.
    fn queue(
        &self,
        refusal: Response<WholeBody>,
        add: fn(&Charge, usize) -> bool,
    ) -> Response<WholeBody> {
        let charge = Charge::new(&self.account);
        let room = if add(&charge, bytes_in(&refusal)) { Room::Found } else { Room::Lacking };
        self.unsent.track(refusal, (charge, room), Instant::now() + self.patience)
    }
}

fn bytes_in(response: &Response<WholeBody>) -> usize {
    let WholeBody { data, trailers } = response.body();
    CALL_BYTES + bytes_of(response.headers()) + data.len() + bytes_of(trailers)
}

fn bytes_of(fields: &HeaderMap) -> usize {
    fields.iter().map(|(name, value)| FIELD_BYTES + name.as_str().len() + value.len()).sum()
}

pub(crate) fn no_room() -> Status {
    Status::unavailable("the gateway is full; make fewer calls at once, or raise its --buffers-mib")
}

/// A host lists all that it runs when it is asked for something else. That is not for outsiders.
pub(crate) fn without_catalogue(status: Status) -> Status {
    match status.source().and_then(|source| source.downcast_ref()) {
        Some(Unanswered::Error(_)) if status.code() == Code::Unimplemented => {
            Status::unimplemented(
                "the service's host has no such method, or it is a write that the gateway takes for a \
             read; see `oncue services`",
            )
        }
        _ => status,
    }
}

/// A request's body, which is charged for as it comes.
pub(crate) struct Counted {
    pub(crate) body: RequestBody,
    pub(crate) charge: Arc<Charge>,
}

impl Body for Counted {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(self.body.poll_frame(context));
        Poll::Ready(frame.map(|frame| {
            let frame = frame.map_err(|error| Status::cancelled(error.to_string()))?;
            let bytes = frame.data_ref().map_or(0, Bytes::len);
            if self.charge.add_to_request(bytes) { Ok(frame) } else { Err(no_room()) }
        }))
    }
}
