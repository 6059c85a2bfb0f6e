//! The answering side.

use std::future::poll_fn;
use std::pin::pin;

use bytes::Bytes;
use http::{HeaderMap, Method, Request, Response, Uri, Version};
use http_body::Body;
use oncue::{Buffer, Context, Error, ErrorCode, Failure, RawMethod, Service};
use tonic::Status;
use tonic::server::NamedService;

use crate::body::{BoxError, Until, has_second_message};
use crate::envelope::{Envelope, Received};
use crate::schema::Kind;
use crate::{Schema, WholeBody, status, stream, trace};

tokio::task_local! {
    /// The call whose handler is running, for the calls that it makes.
    pub(crate) static HANDLING: Context;
}

/// Is among the extensions of a unary request whose caller has not seen its end. A proxy must not
/// end it either: its descriptors may be older than a server for which the method streams.
#[derive(Clone, Copy, Debug)]
pub struct IsUnended;

/// A server that tonic has generated, with any interceptors and tower layers around it.
pub trait Server: Clone + Send + Sync + 'static {
    /// Its responses' body.
    type Body: Body<Data = Bytes, Error: Into<BoxError>> + Send;

    /// Whether it only passes calls on. It is then dropped as soon as a stream is cancelled, even
    /// one that writes, so that the real server hears of that.
    const IS_PROXY: bool = false;

    /// Waits until it is ready, and has it answer.
    fn answer(
        self,
        request: Request<tonic::body::Body>,
    ) -> impl Future<Output = Result<Response<Self::Body>, Status>> + Send;

    /// If not, a new stream goes to another replica.
    fn takes_streams(&self) -> bool {
        true
    }
}

impl<Tower, Answer> Server for Tower
where
    Tower: tower_service::Service<Request<tonic::body::Body>, Response = Response<Answer>>,
    Tower: Clone + Send + Sync + 'static,
    Tower::Future: Send,
    Tower::Error: Into<BoxError>,
    Answer: Body<Data = Bytes, Error: Into<BoxError>> + Send,
{
    type Body = Answer;

    async fn answer(
        mut self,
        request: Request<tonic::body::Body>,
    ) -> Result<Response<Answer>, Status> {
        let as_status = |error: Tower::Error| Status::from_error(error.into());
        poll_fn(|context| self.poll_ready(context).map_err(as_status)).await?;
        self.call(request).await.map_err(as_status)
    }
}

impl Schema {
    /// Makes a service of a generated server, to add to a host or to attach to one.
    ///
    /// Its handlers run on the host's cores, as [async ones](Service::handle_async) do, so they
    /// must not block. Each finds its [`Context`] in its request's extensions. A read's is dropped
    /// once its caller has gone, and a write's runs to its end. Those of methods that stream run on
    /// tokio, and the stream that one returns is dropped once its caller has gone.
    pub fn service<Named: Server + NamedService>(&self, server: Named) -> Result<Service, Error> {
        self.service_named(Named::NAME, server)
    }

    /// The same, for a server whose name is hidden by the tower layers around it.
    pub fn service_named(&self, name: &'static str, server: impl Server) -> Result<Service, Error> {
        let mut service = Service::new(name);
        for (method, &kind) in self.methods(name)? {
            // A host keeps its methods' names for good, and services are made only at the start.
            let path: &'static str = format!("/{name}/{method}").leak();
            let method = &path[path.len() - method.len()..];
            let declared = match kind {
                Kind::Write | Kind::Streaming { is_read: false } => {
                    RawMethod::raw_write(name, method)
                }
                Kind::Read | Kind::Streaming { is_read: true } => RawMethod::raw_read(name, method),
            };
            let server = server.clone();
            service = if let Kind::Streaming { is_read } = kind {
                let accept = move |offer| stream::accept(&server, (name, true, is_read), offer);
                let service = service.handle_bytes(Some(method), !is_read, accept);
                service.handle_with_code(declared, move |_, request| async move {
                    Received::decode(request, |named| named == path.as_bytes())?;
                    // It is no failure, since its caller goes on to open a stream.
                    Ok((status::streaming(path).encode(), None))
                })
            } else {
                let uri = Uri::from_static(path);
                service.handle_with_code(declared, move |context, request| {
                    let request = Received::decode(request, |named| named == path.as_bytes());
                    let (server, uri) = (server.clone(), uri.clone());
                    async move { handle(server, (uri, kind), context, request?).await }
                })
            };
        }
        Ok(service)
    }
}

/// Makes a service of a server whose descriptors are not at hand. Every method is then a write, and
/// a call runs only if its caller has ended it after one message, or knows that it streams.
pub fn service_without_schema(name: &'static str, server: impl Server) -> Service {
    let prefix = format!("/{name}/");
    let for_streams = server.clone();
    let accept = move |offer| stream::accept(&for_streams, (name, false, false), offer);
    Service::new(name).handle_bytes(None, true, accept).handle_any_write(move |context, request| {
        // The server may have other services, which the policy does not let this caller reach.
        let is_served = |path: &[u8]| path.strip_prefix(prefix.as_bytes()).is_some_and(is_name);
        let (request, server) = (Received::decode(request, is_served), server.clone());
        async move {
            let request = request?;
            let uri =
                Uri::try_from(&*request.path).map_err(|it| Failure::NotHere(it.to_string()))?;
            if !request.is_whole {
                return Ok(encode(&failed(status::unended(uri.path()))));
            }
            handle(server, (uri, Kind::Write), context, request).await
        }
    })
}

async fn handle<Answerer: Server>(
    server: Answerer,
    (uri, kind): (Uri, Kind),
    context: Context,
    request: Received,
) -> Result<(Buffer, Option<ErrorCode>), Failure> {
    if has_second_message(&request.body) {
        return Ok(encode(&failed(status::several_messages(uri.path()))));
    }
    let answering = HANDLING.scope(context.clone(), answer(server, uri, context, request));
    let mut response = match answering.await {
        Ok(response) => response,
        Err(status) if status::is_busy(&status) => return Err(Failure::Busy),
        Err(status) => failed(status),
    };
    status::deny_streaming(&mut response);
    if kind == Kind::Write {
        status::forbid_retry::<Answerer>(&mut response.headers);
        status::forbid_retry::<Answerer>(&mut response.trailers);
    }
    Ok(encode(&response))
}

/// A response's bytes, and the code of the error that it reports, if any.
fn encode(response: &Envelope) -> (Buffer, Option<ErrorCode>) {
    (response.encode(), status::error_in(response))
}

async fn answer(
    server: impl Server,
    uri: Uri,
    context: Context,
    Received { headers, body: data, is_whole, .. }: Received,
) -> Result<Envelope, Status> {
    let mut request =
        Request::new(tonic::body::Body::new(WholeBody { data, ..Default::default() }));
    (*request.uri_mut(), *request.headers_mut()) = (uri, headers);
    if !is_whole {
        request.extensions_mut().insert(IsUnended);
    }
    let (headers, body) = respond(server, context, request).await?;
    let WholeBody { data, trailers } = WholeBody::read(pin!(body), Until::End).await?;
    Ok(Envelope { headers, trailers, body: data })
}

/// The headers and the body with which `server` answers.
pub(crate) async fn respond<Answerer: Server>(
    server: Answerer,
    context: Context,
    mut request: Request<tonic::body::Body>,
) -> Result<(HeaderMap, Answerer::Body), Status> {
    context.trace().inspect(|it| trace::put_in(request.headers_mut(), it));
    (*request.method_mut(), *request.version_mut()) = (Method::POST, Version::HTTP_2);
    request.extensions_mut().insert(context);

    let (mut head, body) = server.answer(request).await?.into_parts();
    if let Some(status) = head.extensions.remove().filter(status::is_busy) {
        return Err(status);
    }
    if !head.status.is_success() && !head.headers.contains_key(Status::GRPC_STATUS) {
        return Err(status::of_http(head.status));
    }
    Ok((head.headers, body))
}

pub(crate) fn is_name(text: &[u8]) -> bool {
    text.iter().all(|&it| it.is_ascii_alphanumeric() || it == b'_')
}

/// A response that is only a status.
pub(crate) fn failed(status: Status) -> Envelope {
    Envelope { headers: status.into_http::<()>().into_parts().0.headers, ..Envelope::default() }
}
