//! The calling side.

use std::fmt;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, Request, Response};
use http_body::Body;
use oncue::{Client, RawMethod};
use tonic::Status;
use tonic::metadata::MetadataMap;

use crate::body::{BoxError, Until};
use crate::envelope::Envelope;
use crate::page::Started;
use crate::schema::{Kind, split_path};
use crate::{Locate, Schema, WholeBody, locate, server, status, timeout};

/// Code that was written for gRPC expects a call without a deadline to be waited for, so oncue's
/// own 20 ms would break it. This is what Envoy gives such calls.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(15);

/// Takes the place of `tonic::transport::Channel`. Clones are cheap.
///
/// A call has the shorter of its request's timeout and the [client's](Client::with_timeout), or
/// 15 s if neither was set, and never over a minute. One that a tonic handler makes also has that
/// handler's deadline, page and trace context, unless it is made from a spawned task.
///
/// A call that is refused is `UNAVAILABLE` and has not run. One that times out is
/// `DEADLINE_EXCEEDED`, and may have. Such a status has an [`oncue::Unanswered`] as its source,
/// which a status that came from the service has not.
#[derive(Clone)]
pub struct Channel(Arc<Inner>);

struct Inner {
    client: Client,
    schema: Schema,
    hosts: Box<dyn Locate>,
}

impl Channel {
    /// Calls with `client`, whose host must be kept running, wherever `hosts` says.
    pub fn new(client: &Client, schema: &Schema, hosts: impl Locate) -> Self {
        let (client, schema) = (client.clone(), schema.clone());
        Self(Arc::new(Inner { client, schema, hosts: Box::new(hosts) }))
    }

    /// How long a call with these headers is given.
    pub fn timeout_of(&self, headers: &HeaderMap) -> Result<Duration, Status> {
        Ok(self.0.client(timeout::of_request(headers)?).timeout())
    }
}

impl Inner {
    /// Starts a call, and keeps nothing of its request: tonic's buffer is 8 KiB however short the
    /// message, and a page has hundreds.
    async fn start<Source>(&self, request: Request<Source>) -> Result<Started, Status>
    where
        Source: Body<Data = Bytes, Error: Into<BoxError>>,
    {
        let (head, body) = request.into_parts();
        let (service, method) = self.method(head.uri.path())?;
        let client = self.client(timeout::of_request(&head.headers)?);
        let metadata = MetadataMap::from_headers(head.headers);
        let shard = self.hosts.locate(service, locate::key_of(&metadata)?.as_deref())?;
        let body = WholeBody::read(pin!(body), Until::FirstMessage).await?.data;
        let request = Envelope { headers: metadata.into_headers(), body, ..Envelope::default() };
        Ok(Started::new(&client, (&shard, method), request.encode()))
    }

    fn method<'a>(&self, path: &'a str) -> Result<(&'a str, RawMethod), Status> {
        let (service, method) = split_path(path).ok_or_else(|| {
            Status::unimplemented(format!("the path is {path}; give /package.Service/Method"))
        })?;
        match self.schema.kind(service, method) {
            Some(Kind::Streaming) => Err(status::streaming(service, method)),
            kind => {
                Ok((service, RawMethod::raw_to_call(service, method, kind != Some(Kind::Read))))
            }
        }
    }

    fn client(&self, asked: Option<Duration>) -> Client {
        let timeout = [asked, self.client.chosen_timeout()].into_iter().flatten().min();
        match (server::HANDLING.try_with(|context| context.adopt(&self.client)), timeout) {
            (Ok(nested), Some(timeout)) => nested.with_timeout(timeout),
            (Ok(nested), None) => nested,
            (Err(_), timeout) => self.client.with_timeout(timeout.unwrap_or(DEFAULT_TIMEOUT)),
        }
    }
}

/// It is always ready. Overload is `UNAVAILABLE` at once, and never a wait.
impl<Source> tower_service::Service<Request<Source>> for Channel
where
    Source: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    type Response = Response<WholeBody>;
    type Error = Status;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, Status>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Source>) -> Self::Future {
        let inner = Arc::clone(&self.0);
        Box::pin(async move {
            let started = inner.start(request).await?;
            let Envelope { headers, trailers, body } = Envelope::decode(started.response().await?)?;
            let mut response = Response::new(WholeBody { data: body, trailers });
            *response.headers_mut() = headers;
            Ok(response)
        })
    }
}

impl fmt::Debug for Channel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Channel").finish_non_exhaustive()
    }
}
