//! One call, from HTTP/2 to oncue and back.

use std::error::Error;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode};
use http_body::{Body, Frame};
use hyper::body::Incoming;
use oncue::Unanswered;
use oncue_tonic::{Channel, WholeBody};
use tonic::{Code, Status};
use tower_service::Service;

use crate::Gateway;
use crate::memory::{Account, Charge};

/// About what a call's task and its stream take.
const CALL_BYTES: usize = 4 << 10;
/// What HTTP/2 counts for a field, beyond its name and its value.
const FIELD_BYTES: usize = 32;

/// What the calls of one connection share.
pub(crate) struct Client {
    channel: Channel,
    address: HeaderValue,
    account: Arc<Account>,
    /// A client is cut off if the second stays behind the first.
    pub(crate) responses_made: AtomicU64,
    pub(crate) responses_gone: AtomicU64,
}

impl Client {
    pub(crate) fn new(gateway: &Gateway, peer: SocketAddr) -> Self {
        Self {
            channel: gateway.channel.clone(),
            address: peer.ip().to_string().parse().expect("an address is plain text"),
            account: Arc::new(Account::new(&gateway.memory)),
            responses_made: AtomicU64::new(0),
            responses_gone: AtomicU64::new(0),
        }
    }

    pub(crate) async fn forward(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Response<WholeBody> {
        let kind = request.headers().get(CONTENT_TYPE).map(HeaderValue::as_bytes);
        let is_grpc = kind
            .is_some_and(|it| it == b"application/grpc" || it.starts_with(b"application/grpc+"));
        if !is_grpc || request.method() != Method::POST {
            let mut response = Response::new(WholeBody::default());
            *response.status_mut() = StatusCode::UNSUPPORTED_MEDIA_TYPE;
            return response;
        }
        let response = self.call(request).await.and_then(|response| self.charge_for(response));
        response.unwrap_or_else(Status::into_http)
    }

    async fn call(&self, mut request: Request<Incoming>) -> Result<Response<WholeBody>, Status> {
        // This outlives the body, whose bytes are held until the call ends.
        let charge = Arc::new(Charge::new(&self.account));
        if !charge.add_to_request(CALL_BYTES + bytes_of(request.headers())) {
            return Err(no_room());
        }
        request.headers_mut().append("x-forwarded-for", self.address.clone());
        // The channel's clock starts only once the request is whole, which may be never.
        let timeout = self.channel.timeout_of(request.headers())?;
        let request = request.map(|body| Counted { body, charge: Arc::clone(&charge) });
        let call = self.channel.clone().call(request);
        let outcome = tokio::time::timeout(timeout, call).await.map_err(|_| {
            Status::deadline_exceeded(format!("no answer came within {timeout:?}; it may have run"))
        })?;
        outcome.map_err(without_catalogue)
    }

    fn charge_for(
        self: &Arc<Self>,
        mut response: Response<WholeBody>,
    ) -> Result<Response<WholeBody>, Status> {
        let (charge, body) = (Charge::new(&self.account), response.body());
        let metadata_bytes = bytes_of(response.headers()) + bytes_of(&body.trailers);
        if !charge.add_to_response(CALL_BYTES + metadata_bytes + body.data.len()) {
            return Err(Status::internal(
                "the call has run, but the gateway has no room for its response; read responses \
                 sooner, or raise its --buffers-mib",
            ));
        }
        self.responses_made.fetch_add(1, Relaxed);
        let data = std::mem::take(&mut response.body_mut().data);
        let unsent = Unsent { data, client: Arc::clone(self), _charge: charge };
        response.body_mut().data = Bytes::from_owner(unsent);
        Ok(response)
    }
}

fn bytes_of(fields: &HeaderMap) -> usize {
    fields.iter().map(|(name, value)| FIELD_BYTES + name.as_str().len() + value.len()).sum()
}

fn no_room() -> Status {
    Status::unavailable("the gateway is full; make fewer calls at once, or raise its --buffers-mib")
}

/// A host lists all that it runs when it is asked for something else. That is not for outsiders.
fn without_catalogue(status: Status) -> Status {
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
struct Counted {
    body: Incoming,
    charge: Arc<Charge>,
}

impl Body for Counted {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(frame.map(|frame| {
            let frame = frame.map_err(|error| Status::cancelled(error.to_string()))?;
            let bytes = frame.data_ref().map_or(0, Bytes::len);
            if self.charge.add_to_request(bytes) { Ok(frame) } else { Err(no_room()) }
        }))
    }
}

/// A response's message, which is charged for until HTTP/2 has written its last byte.
struct Unsent {
    data: Bytes,
    client: Arc<Client>,
    _charge: Charge,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.client.responses_gone.fetch_add(1, Relaxed);
    }
}
