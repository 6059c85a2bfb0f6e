//! The calling side.

use std::fmt;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_lite::FutureExt;
use http::{Request, Response};
use http_body::Body;
use oncue::{Client, RawMethod, TIMEOUT_MAX};
use tonic::Status;
use tonic::metadata::MetadataMap;

use crate::body::{BoxError, Until, ends_here};
use crate::envelope::Envelope;
use crate::page::Started;
use crate::schema::{Kind, split_path};
use crate::{Locate, Schema, WholeBody, locate, server, status, timeout, trace};

/// Leaves room under the promised 50 ms for the way to the caller, and for a core that stalls.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_millis(40);

/// How long a call of a method that may stream is given to end after its first message.
const END_WAIT_MAX: Duration = Duration::from_millis(100);

/// Takes the place of `tonic::transport::Channel`. Clones are cheap.
///
/// A call ends by the earliest of its request's timeout and the client's
/// [timeout](Client::with_timeout) and [deadline](Client::with_deadline), and within a minute. With
/// none it has [40 ms](Self::with_default_timeout). One that a tonic handler makes also has that
/// handler's deadline, page and trace context, unless it is made from a spawned task. A
/// `traceparent` in a call's metadata takes the place of that context.
///
/// A call that is refused is `UNAVAILABLE` and has not run. One that times out is
/// `DEADLINE_EXCEEDED`, and may have. Such a status has an [`oncue::Unanswered`] as its source,
/// which a status that came from the service has not.
#[derive(Clone)]
pub struct Channel {
    pub(crate) inner: Arc<Inner>,
    pub(crate) default_timeout: Duration,
}

pub(crate) struct Inner {
    pub(crate) client: Client,
    schema: Schema,
    pub(crate) hosts: Box<dyn Locate>,
}

impl Channel {
    /// Calls with `client`, whose host must be kept running, wherever `hosts` says.
    pub fn new(client: &Client, schema: &Schema, hosts: impl Locate) -> Self {
        let (client, schema) = (client.clone(), schema.clone());
        let inner = Arc::new(Inner { client, schema, hosts: Box::new(hosts) });
        Self { inner, default_timeout: DEFAULT_TIMEOUT }
    }

    /// Gives this long, up to a minute, to each call for which nobody has set a time. A request's
    /// own timeout takes its place, even a longer one.
    #[must_use]
    pub fn with_default_timeout(self, timeout: Duration) -> Self {
        Self { default_timeout: timeout.min(TIMEOUT_MAX), ..self }
    }

    /// Whether it calls `/package.Service/Method` as a read, whose handler stops if its call is
    /// dropped.
    pub fn is_read(&self, path: &str) -> bool {
        self.inner.schema.is_read(path)
    }
}

impl Inner {
    /// Starts a call, and keeps nothing of its request: tonic's buffer is 8 KiB however short the
    /// message, and a page has hundreds.
    async fn start<Source>(
        &self,
        client: Client,
        request: Request<Source>,
    ) -> Result<(Started, RawMethod), Status>
    where
        Source: Body<Data = Bytes, Error: Into<BoxError>>,
    {
        let (mut head, body) = request.into_parts();
        let client =
            trace::take_from(&mut head.headers).map(|it| client.with_trace(it)).unwrap_or(client);
        let (service, method, is_unary) = self.method(head.uri.path())?;
        let metadata = MetadataMap::from_headers(head.headers);
        let shard = self.hosts.locate(service, locate::key_of(&metadata)?.as_deref())?;
        // The wait for the message is part of the call's time.
        let deadline = client.deadline_from(oncue::now());
        let expiry = async {
            timeout::wait_until(deadline).await;
            let timeout = client.timeout();
            Err(Status::deadline_exceeded(format!(
                "the request's message was not whole by its deadline, at most {timeout:?} away"
            )))
        };
        let mut source = pin!(body);
        let body = WholeBody::read(source.as_mut(), Until::FirstMessage).or(expiry).await?;
        // A server that has no descriptors either would take the start of a stream for all of it.
        let stays_open = async {
            let now = oncue::now();
            timeout::wait_until(now + END_WAIT_MAX.min((deadline - now) / 2)).await;
            false
        };
        let is_whole = is_unary || body.is_one_message() && ends_here(source).or(stays_open).await;
        let (headers, body) = (metadata.into_headers(), body.data);
        let request = Envelope { headers, body, ..Envelope::default() };
        let request = request.encode_request(head.uri.path(), is_whole);
        Ok((Started::new(&client.with_deadline(deadline), (&shard, method), request), method))
    }

    /// A path's service and method, and whether that is known to be unary.
    pub(crate) fn method<'a>(&self, path: &'a str) -> Result<(&'a str, RawMethod, bool), Status> {
        let (service, method) = split_path(path).ok_or_else(|| {
            Status::unimplemented(format!("the path is {path}; give /package.Service/Method"))
        })?;
        match self.schema.kind(service, method).inspect(|_| RawMethod::make_known(service, method))
        {
            Some(Kind::Streaming) => Err(status::streaming(service, method)),
            kind => match RawMethod::raw_to_call(service, method, kind != Some(Kind::Read)) {
                // A gateway's clients choose the path.
                method if method.is_for_the_store() => Err(Status::permission_denied(
                    "that service is for the store's servers; give /package.Service/Method",
                )),
                method => Ok((service, method, kind.is_some())),
            },
        }
    }

    /// The client for a call that has `asked` for a timeout. `None` if nobody has set a time.
    pub(crate) fn client(&self, asked: Option<Duration>) -> Option<Client> {
        let timeout = [asked, self.client.chosen_timeout()].into_iter().flatten().min();
        match (server::HANDLING.try_with(|context| context.adopt(&self.client)), timeout) {
            (Ok(nested), Some(timeout)) => Some(nested.with_timeout(timeout)),
            (Ok(nested), None) => Some(nested),
            (Err(_), Some(timeout)) => Some(self.client.with_timeout(timeout)),
            (Err(_), None) => self.client.chosen_deadline().map(|_| self.client.clone()),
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
        let Self { inner, default_timeout } = self.clone();
        Box::pin(async move {
            let chosen = inner.client(timeout::of_request(request.headers())?);
            let default = chosen.is_none().then_some(default_timeout);
            let advise = |status| timeout::advise(status, default);
            let client = chosen.unwrap_or_else(|| inner.client.with_timeout(default_timeout));
            let (started, method) = inner.start(client, request).await.map_err(advise)?;
            let response = Envelope::decode(started.response().await.map_err(advise)?)?;
            status::error_in(&response).inspect(|&code| inner.client.count_error(method, code));
            let Envelope { headers, trailers, body } = response;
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
