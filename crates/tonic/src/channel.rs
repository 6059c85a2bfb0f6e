//! The calling side.

use std::collections::HashSet;
use std::fmt;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_lite::FutureExt;
use http::request::Parts;
use http::{HeaderMap, Request, Response, Uri};
use http_body::Body;
use oncue::{Client, RawMethod, Shard, TIMEOUT_MAX};
use parking_lot::RwLock;
use tonic::metadata::MetadataMap;
use tonic::{Code, Status};

use crate::body::{BoxError, Until, has_second_message};
use crate::envelope::Envelope;
use crate::page::Started;
use crate::schema::{Kind, split_path};
use crate::stream::Target;
use crate::{Locate, ResponseBody, Schema, WholeBody, locate, server, status, timeout, trace};

/// Leaves room under the promised 50 ms for the way to the caller, and for a core that stalls.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_millis(40);

/// How long a call of a method that may stream is given to end after its first message.
const END_WAIT_MAX: Duration = Duration::from_millis(100);

/// The same for one that is known to be unary. Many servers wait for the end, so one that a lost
/// packet has delayed must not be missed.
const UNARY_END_WAIT_MAX: Duration = Duration::from_secs(1);

/// How many streaming methods a channel remembers, of those that it has no descriptors of.
const LEARNED_MAX: usize = 1024;

type Reply = Result<Response<ResponseBody>, Status>;

/// A request's body.
trait Source: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static {}

impl<Content: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static> Source for Content {}

/// Takes the place of `tonic::transport::Channel`. Clones are cheap.
///
/// A call ends by the earliest of its request's timeout and the client's
/// [timeout](Client::with_timeout) and [deadline](Client::with_deadline), and within a minute. With
/// none it has [40 ms](Self::with_default_timeout). One that a tonic handler makes also has that
/// handler's deadline, page and trace context, unless it is made from a spawned task. A
/// `traceparent` in a call's metadata takes the place of that context.
///
/// A stream has no default, and ignores the client's timeout. Its deadline may be any time away.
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
    /// The paths that the schema lacks, and that hosts have said are of streams.
    learned: RwLock<HashSet<Box<str>>>,
}

impl Channel {
    /// Calls with `client`, whose host must be kept running, wherever `hosts` says.
    pub fn new(client: &Client, schema: &Schema, hosts: impl Locate) -> Self {
        let (client, schema) = (client.clone(), schema.clone());
        let inner =
            Arc::new(Inner { client, schema, hosts: Box::new(hosts), learned: <_>::default() });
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

    /// Whether its schema says that the method does not stream.
    pub fn is_unary(&self, path: &str) -> bool {
        let kind = split_path(path).and_then(|(service, it)| self.inner.schema.kind(service, it));
        kind.is_some_and(|it| !it.streams())
    }
}

/// In a request's extensions, hears what is to become of its body. A gateway reads a unary call's
/// body at once, and a stream's only as its handler does.
#[doc(hidden)]
pub trait Pacing: Send + Sync {
    /// From now on the body may be left unread while a host is asked, unless this fails.
    fn allow_pauses(&self) -> Result<(), Status>;

    /// The call is about to open a stream, unless this fails.
    fn admit_stream(&self) -> Result<(), Status>;
}

/// A call whose host is known.
struct Call {
    path: Uri,
    headers: HeaderMap,
    shard: Shard,
    method: RawMethod,
    /// Has the deadline that the call has if it is unary.
    client: Client,
    /// Has the one that it has if it streams.
    stream_client: Option<Client>,
    pacing: Option<Arc<dyn Pacing>>,
}

impl Call {
    fn target(&self, client: &Client) -> Target<'_> {
        let path = self.path.path();
        let (service, method) = split_path(path).expect("its host was found by that");
        Target { client: client.clone(), shard: &self.shard, path, names: [service, method] }
    }

    /// The wait for the request's message is part of the call's time.
    async fn expiry<T>(&self) -> Result<T, Status> {
        timeout::wait_until(self.client.deadline_from(oncue::now())).await;
        let timeout = self.client.timeout();
        Err(Status::deadline_exceeded(format!(
            "the request's message was not whole by its deadline, at most {timeout:?} away"
        )))
    }

    /// Gives up on a request's end after `wait_max`, or after half of the time that is left.
    async fn moment(&self, wait_max: Duration) -> Result<bool, Status> {
        let now = oncue::now();
        let time_left = self.client.deadline_from(now) - now;
        timeout::wait_until(now + wait_max.min(time_left / 2)).await;
        Ok(false)
    }

    /// Reads a request's first message, and gives the request a moment to end there. Says whether
    /// it has.
    async fn read_start(
        &self,
        start: &mut WholeBody,
        mut source: Pin<&mut impl Source>,
        wait_max: Duration,
    ) -> Result<bool, Status> {
        Ok(start.read_on(source.as_mut(), Until::FirstMessage).or(self.expiry()).await?
            || start.read_on(source, Until::SecondMessage).or(self.moment(wait_max)).await?)
    }

    /// A server would take the start of a stream for all of it, so this refuses a second message,
    /// and says truly whether the request `has_ended`.
    fn start(&self, request: &Envelope, has_ended: bool) -> Result<Started, Status> {
        if has_second_message(&request.body) {
            return Err(status::several_messages(self.path.path()));
        }
        let request = request.encode_request(self.path.path(), has_ended);
        Ok(Started::new(&self.client, (&self.shard, self.method), request))
    }
}

impl Inner {
    fn locate(&self, mut head: Parts, client: Client) -> Result<(Call, Option<Kind>), Status> {
        let (service, method, kind) = self.method(head.uri.path())?;
        let trace = trace::take_from(&mut head.headers);
        let traced = |it: Client| trace.clone().map(|trace| it.with_trace(trace)).unwrap_or(it);
        let stream_client = match kind {
            Some(Kind::Read | Kind::Write) => None,
            _ => Some(traced(self.stream_client(timeout::of_request(&head.headers)?))),
        };
        let metadata = MetadataMap::from_headers(head.headers);
        let shard = self.hosts.locate(service, locate::key_of(&metadata)?.as_deref())?;
        let client = traced(client.with_deadline(client.deadline_from(oncue::now())));
        let (headers, pacing) = (metadata.into_headers(), head.extensions.remove());
        Ok((Call { path: head.uri, headers, shard, method, client, stream_client, pacing }, kind))
    }

    /// Keeps nothing of the request while it waits: tonic's buffer is 8 KiB however short the
    /// message, and a page has hundreds.
    async fn call_unary(&self, mut call: Call, body: impl Source) -> Reply {
        let (started, method) = {
            let (source, mut start) = (pin!(body), WholeBody::default());
            let has_ended = call.read_start(&mut start, source, UNARY_END_WAIT_MAX).await?;
            let (headers, body) = (std::mem::take(&mut call.headers), start.data);
            (
                call.start(&Envelope { headers, body, ..Envelope::default() }, has_ended)?,
                call.method,
            )
        };
        Ok(self.unary_response(method, Envelope::decode(started.response().await?)?))
    }

    fn unary_response(&self, method: RawMethod, response: Envelope) -> Response<ResponseBody> {
        status::error_in(&response).inspect(|&code| self.client.count_error(method, code));
        let Envelope { headers, trailers, body } = response;
        let mut response = Response::new(ResponseBody::Whole(WholeBody { data: body, trailers }));
        *response.headers_mut() = headers;
        response
    }

    async fn call_stream(&self, mut call: Call, body: (Bytes, Option<impl Source>)) -> Reply {
        if let Some(pacing) = &call.pacing {
            pacing.admit_stream()?;
            pacing.allow_pauses()?;
        }
        let head = (std::mem::take(&mut call.headers), self.schema.is_read(call.path.path()));
        let client = call.stream_client.as_ref().expect("it is not known to be unary");
        let reply = call.target(client).call(head, body).await;
        if reply.as_ref().is_err_and(|status| status.code() == Code::Unimplemented) {
            self.learned.write().remove(call.path.path());
        }
        reply
    }

    /// With no descriptors, a request that ends after one message is taken for a unary call unless
    /// its host says otherwise. Of any other, the host is asked first.
    async fn call_unknown<Rest: Source>(&self, mut call: Call, body: Rest) -> Reply {
        let (mut source, mut start) = (Box::pin(body), WholeBody::default());
        // A stream's client may wait for the server's first word.
        let begun = start.read_on(source.as_mut(), Until::FirstMessage);
        let mut has_ended = begun.or(call.moment(END_WAIT_MAX)).await?;
        if !has_ended && !start.data.is_empty() {
            has_ended = call.read_start(&mut start, source.as_mut(), END_WAIT_MAX).await?;
        }
        if !(has_ended && start.is_one_message()) {
            call.pacing.as_ref().map(|it| it.allow_pauses()).transpose()?;
            if Box::pin(call.target(&call.client).streams()).await? {
                self.learn(call.path.path());
                let body = (start.data, (!has_ended).then_some(source));
                return Box::pin(self.call_stream(call, body)).await;
            } else if !has_ended {
                has_ended =
                    call.read_start(&mut start, source.as_mut(), UNARY_END_WAIT_MAX).await?;
            }
        }
        drop(source);
        let headers = std::mem::take(&mut call.headers);
        let request = Envelope { headers, body: start.data, ..Envelope::default() };
        let response = Envelope::decode(call.start(&request, has_ended)?.response().await?)?;
        if !(has_ended && status::is_streaming(&response)) {
            return Ok(self.unary_response(call.method, response));
        }
        self.learn(call.path.path());
        call.headers = request.headers;
        Box::pin(self.call_stream(call, (request.body, None::<Rest>))).await
    }

    fn learn(&self, path: &str) {
        let mut learned = self.learned.write();
        if learned.len() < LEARNED_MAX {
            learned.insert(path.into());
        }
    }

    /// A path's service and method, and its kind if that is known.
    pub(crate) fn method<'a>(
        &self,
        path: &'a str,
    ) -> Result<(&'a str, RawMethod, Option<Kind>), Status> {
        let (service, method) = split_path(path).ok_or_else(|| {
            Status::unimplemented(format!("the path is {path}; give /package.Service/Method"))
        })?;
        let kind = self.schema.kind(service, method).inspect(|kind| match kind.streams() {
            true => oncue::make_streams_known(service),
            false => RawMethod::make_known(service, method),
        });
        let learned = || self.learned.read().contains(path);
        let kind = kind.or_else(|| learned().then_some(Kind::Streaming { is_read: false }));
        match RawMethod::raw_to_call(service, method, kind != Some(Kind::Read)) {
            // A gateway's clients choose the path.
            method if method.is_for_the_store() => Err(Status::permission_denied(
                "that service is for the store's servers; give /package.Service/Method",
            )),
            method => Ok((service, method, kind)),
        }
    }

    /// A stream has only the deadlines that were set for it or inherited, however long they are.
    pub(crate) fn stream_client(&self, asked: Option<Duration>) -> Client {
        let nested = server::HANDLING.try_with(|context| context.adopt(&self.client));
        let client = nested.unwrap_or_else(|_| self.client.clone());
        asked.map(|timeout| client.with_deadline(oncue::now() + timeout)).unwrap_or(client)
    }

    /// The client for a call that has `asked` for a timeout. `None` if nobody has set a time.
    pub(crate) fn client(&self, asked: Option<Duration>) -> Option<Client> {
        let timeout = [asked, self.client.chosen_timeout()].into_iter().flatten().min();
        match (server::HANDLING.try_with(|context| context.adopt(&self.client)), timeout) {
            (Ok(nested), Some(timeout)) => Some(nested.with_timeout(timeout)),
            (Ok(nested), None) => nested.chosen_deadline().map(|_| nested),
            (Err(_), Some(timeout)) => Some(self.client.with_timeout(timeout)),
            (Err(_), None) => self.client.chosen_deadline().map(|_| self.client.clone()),
        }
    }
}

/// It is always ready. Overload is `UNAVAILABLE` at once, and never a wait.
impl<Content> tower_service::Service<Request<Content>> for Channel
where
    Content: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    type Response = Response<ResponseBody>;
    type Error = Status;
    type Future = Pin<Box<dyn Future<Output = Reply> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Content>) -> Self::Future {
        let Self { inner, default_timeout } = self.clone();
        Box::pin(async move {
            let (head, body) = request.into_parts();
            let chosen = inner.client(timeout::of_request(&head.headers)?);
            let default = chosen.is_none().then_some(default_timeout);
            let advise = |status| timeout::advise(status, default);
            let client =
                chosen.unwrap_or_else(|| inner.stream_client(None).with_timeout(default_timeout));
            // The rarer futures are boxed, so that each of a page's calls stays small.
            match inner.locate(head, client)? {
                (call, Some(Kind::Streaming { .. })) => {
                    Box::pin(inner.call_stream(call, (Bytes::new(), Some(body)))).await
                }
                (call, Some(_)) => inner.call_unary(call, body).await.map_err(advise),
                (call, None) => Box::pin(inner.call_unknown(call, body)).await.map_err(advise),
            }
        })
    }
}

impl fmt::Debug for Channel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Channel").finish_non_exhaustive()
    }
}
