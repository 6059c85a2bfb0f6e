//! One call on one connection, and what is known of it if it fails.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;

use base64::prelude::{BASE64_STANDARD, BASE64_STANDARD_NO_PAD, Engine};
use bytes::{Bytes, BytesMut};
use h2::client::{ResponseFuture, SendRequest};
use h2::{Reason, RecvStream, SendStream};
use http::header::{CONTENT_TYPE, TE};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri};
use http_body::Body;
use oncue::{MESSAGE_BYTES_MAX, TIMEOUT_MAX, Time};
use oncue_tonic::WholeBody;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tonic::{Code, Status};

/// These describe one hop. HTTP/2 forbids most, and a server may close its connection for them.
const HOP_FIELDS: [&str; 7] = [
    "connection",
    "content-length",
    "host",
    "keep-alive",
    "proxy-connection",
    "transfer-encoding",
    "upgrade",
];
/// A whole response fits a stream's window, and many fit the connection's.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
const METADATA_BYTES_MAX: u32 = 1 << 20;
/// gRPC's usual limit, less the fields that are added later. HTTP/2 counts each field as longer.
const ORDINARY_METADATA_BYTES: usize = (8 << 10) - 512;
const FIELD_BYTES: usize = 32;

/// Why a call has no response.
#[derive(Debug)]
pub(crate) enum Fault {
    /// The connection takes no more calls, and this one has certainly not run.
    NotTaken,
    /// The connection broke, in the way that this says.
    Lost(String),
    /// The server did what this says, which is not an answer in gRPC.
    Garbled(String),
    Late,
    TooLarge,
}

impl From<h2::Error> for Fault {
    fn from(error: h2::Error) -> Self {
        // h2 gives a server's GOAWAY only to the streams beyond the last that it has taken.
        if error.is_go_away() && error.is_remote() && error.reason() == Some(Reason::NO_ERROR) {
            Self::NotTaken
        } else if error.is_reset() {
            // Even REFUSED_STREAM proves nothing: gRPC's C core has it stand for UNAVAILABLE.
            Self::Garbled(format!("ended the call with no status ({error})"))
        } else {
            Self::Lost(format!("lost its connection ({error})"))
        }
    }
}

impl Fault {
    /// The server has begun to answer, so it has taken the call, whatever it says later.
    pub(crate) fn amid_answer(error: h2::Error) -> Self {
        match error.into() {
            Self::NotTaken => {
                Self::Lost("closed its connection in the middle of its answer".into())
            }
            fault => fault,
        }
    }
}

/// A request that can be sent again.
pub(crate) struct Call {
    path: PathAndQuery,
    headers: HeaderMap,
    body: Bytes,
    deadline: Time,
}

impl Call {
    pub(crate) fn new(
        path: PathAndQuery,
        mut headers: HeaderMap,
        body: Bytes,
        deadline: Time,
    ) -> Self {
        HOP_FIELDS.into_iter().for_each(|name| _ = headers.remove(name));
        // A caller may have filled the map. The server then says what it misses.
        let _ = headers.try_insert(TE, HeaderValue::from_static("trailers"));
        if !headers.contains_key(CONTENT_TYPE) {
            let _ = headers.try_insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
        }
        Self { path, headers, body, deadline }
    }

    /// `request` is from oncue, so its body has come, and in one piece.
    pub(crate) async fn of(
        request: Request<tonic::body::Body>,
        deadline: Time,
    ) -> Result<Self, Status> {
        let (head, body) = request.into_parts();
        let mut body = pin!(body);
        let frame = poll_fn(|context| body.as_mut().poll_frame(context)).await.transpose()?;
        let body = frame.and_then(|it| it.into_data().ok()).unwrap_or_default();
        let path = head.uri.into_parts().path_and_query.expect("a handler's request has a path");
        Ok(Self::new(path, head.headers, body, deadline))
    }

    pub(crate) fn path(&self) -> &str {
        self.path.path()
    }

    /// Whether every stock server can read its metadata. One that cannot may end the connection,
    /// and with it other callers' calls.
    pub(crate) fn is_ordinary(&self) -> bool {
        let is_readable = |(name, value): (&HeaderName, &HeaderValue)| {
            let (name, value) = (name.as_str(), value.as_bytes());
            name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
                && value.iter().all(|it| (b' '..=b'~').contains(it))
                && (!name.ends_with("-bin") || is_base64(value))
        };
        let bytes = self
            .headers
            .iter()
            .map(|(name, value)| name.as_str().len() + value.len() + FIELD_BYTES);
        self.path().len() + bytes.sum::<usize>() <= ORDINARY_METADATA_BYTES
            && self.headers.iter().all(is_readable)
    }

    fn head(&self, authority: &Authority) -> Request<()> {
        let uri = Uri::builder().scheme(Scheme::HTTP).authority(authority.clone());
        let mut head = Request::new(());
        *head.uri_mut() =
            uri.path_and_query(self.path.clone()).build().expect("its parts are valid");
        (*head.method_mut(), *head.headers_mut()) = (Method::POST, self.headers.clone());
        // gRPC allows eight digits. A stream may have any deadline, or none.
        let micros = (self.deadline - oncue::now()).as_micros().max(1);
        let counts =
            [(micros, 'u'), (micros.div_ceil(1000), 'm'), (micros.div_ceil(1_000_000), 'S')];
        head.headers_mut().remove("grpc-timeout");
        if let Some((count, unit)) = counts.into_iter().find(|&(count, _)| count < 100_000_000) {
            let time_left = HeaderValue::try_from(format!("{count}{unit}")).expect("it is text");
            let _ = head.headers_mut().try_insert("grpc-timeout", time_left);
        }
        head
    }
}

type Opened = Result<
    (Connection, h2::client::Connection<TcpStream>),
    Box<dyn std::error::Error + Send + Sync>,
>;

/// A connection to one process. It closes once its clones and its calls are gone.
#[derive(Clone)]
pub(crate) struct Connection {
    sender: SendRequest<Bytes>,
    authority: Authority,
}

impl Connection {
    /// Also gives the work that carries its bytes, which ends when it closes.
    pub(crate) async fn open(address: SocketAddr) -> Opened {
        Self::open_with(address, STREAM_WINDOW_BYTES).await
    }

    /// The same, but waits for the server's settings, which come before the answer to a ping.
    pub(crate) async fn greet(address: SocketAddr, window_bytes: u32) -> Opened {
        let (connection, mut driver) = Self::open_with(address, window_bytes).await?;
        let mut pings = driver.ping_pong().expect("nothing else pings");
        tokio::select! {
            pong = pings.ping(h2::Ping::opaque()) => pong?,
            _ = &mut driver => return Err("it has closed the connection".into()),
        };
        Ok((connection, driver))
    }

    /// `window_bytes` is for each call's response.
    async fn open_with(address: SocketAddr, window_bytes: u32) -> Opened {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let mut builder = h2::client::Builder::new();
        builder
            .initial_window_size(window_bytes)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(METADATA_BYTES_MAX)
            .enable_push(false)
            // h2 closes the connection for a late frame on a stream that it remembers, if both
            // sides have reset that. On one that it has forgotten, the frame is only that stream's
            // error.
            .max_concurrent_reset_streams(0)
            // An answer that crosses its cancellation is such an error, and must not end the rest.
            .max_local_error_reset_streams(None);
        let (sender, driver) = builder.handshake(stream).await?;
        Ok((Self { sender, authority: address.to_string().parse()? }, driver))
    }

    /// How many calls its server takes at once, as far as that has said.
    pub(crate) fn streams_max(&self) -> usize {
        self.sender.current_max_send_streams()
    }

    /// Sends a call's metadata. `None` if the connection takes no more calls.
    pub(crate) fn open_stream(&self, call: &Call) -> Option<(ResponseFuture, SendStream<Bytes>)> {
        self.sender.clone().send_request(call.head(&self.authority), false).ok()
    }

    /// Dropping this cancels the call at the server.
    pub(crate) async fn exchange(&self, call: &Call) -> Result<Response<WholeBody>, Fault> {
        let exchange = async {
            let (response, mut stream) = self.open_stream(call).ok_or(Fault::NotTaken)?;
            // If this fails, the response says why. A server may well answer before it has read.
            let _ = stream.send_data(call.body.clone(), true);
            let (head, body) = response.await?.into_parts();
            check(Response::from_parts(head, read(body).await?))
        };
        let outcome = timeout(call.deadline - oncue::now(), exchange).await;
        match outcome {
            // A server's library ends a call at its deadline even while its program stands still,
            // so this is no sign of life.
            Ok(Ok(_) | Err(Fault::Garbled(_))) if oncue::now() >= call.deadline => Err(Fault::Late),
            outcome => outcome.unwrap_or(Err(Fault::Late)),
        }
    }
}

/// Makes a call on a connection of its own.
pub(crate) async fn exchange_alone(
    address: SocketAddr,
    call: &Call,
) -> Result<Response<WholeBody>, Fault> {
    let opened = timeout(call.deadline - oncue::now(), Connection::open(address)).await;
    let Ok(Ok((connection, driver))) = opened else { return Err(Fault::NotTaken) };
    tokio::spawn(timeout(TIMEOUT_MAX, driver));
    connection.exchange(call).await
}

async fn read(mut stream: RecvStream) -> Result<WholeBody, Fault> {
    let fault = Fault::amid_answer;
    let mut data = BytesMut::new();
    while let Some(piece) = stream.data().await.transpose().map_err(fault)? {
        if data.len() + piece.len() > MESSAGE_BYTES_MAX {
            return Err(Fault::TooLarge);
        }
        data.extend_from_slice(&piece);
        let _ = stream.flow_control().release_capacity(piece.len());
    }
    let trailers = stream.trailers().await.map_err(fault)?.unwrap_or_default();
    Ok(WholeBody { data: data.freeze(), trailers })
}

/// A response's status, which is among its headers if it has nothing else.
pub(crate) fn status_of(response: &Response<WholeBody>) -> Option<Code> {
    let fields = [response.headers(), &response.body().trailers];
    let status = fields.into_iter().find_map(|it| it.get(Status::GRPC_STATUS))?;
    Some(Code::from_bytes(status.as_bytes()))
}

fn is_base64(text: &[u8]) -> bool {
    [BASE64_STANDARD_NO_PAD, BASE64_STANDARD].iter().any(|it| it.decode(text).is_ok())
}

/// tonic's clients panic at details that are not base64.
pub(crate) fn check_details(fields: &HeaderMap) -> Result<(), Fault> {
    match fields.get(Status::GRPC_STATUS_DETAILS).is_none_or(|it| is_base64(it.as_bytes())) {
        true => Ok(()),
        false => Err(Fault::Garbled("answered with status details that are not base64".into())),
    }
}

/// Some clients take a response with no status, or with a part of a message, for a success.
fn check(response: Response<WholeBody>) -> Result<Response<WholeBody>, Fault> {
    [response.headers(), &response.body().trailers].into_iter().try_for_each(check_details)?;
    let what = match (status_of(&response), response.status()) {
        (None, StatusCode::OK) => "answered with no gRPC status".into(),
        (None, http) => format!("answered with HTTP status {http}, and no gRPC status"),
        (Some(Code::Ok), _) if !response.body().is_one_message() => {
            "did not answer with one whole message, as a unary method does".into()
        }
        _ => return Ok(response),
    };
    Err(Fault::Garbled(what))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    fn frame(kind: u8, flags: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
    }

    async fn read_until(server: &mut TcpStream, words: &[u8]) {
        let mut read = Vec::new();
        while !read.ends_with(words) {
            read.push(server.read_u8().await.unwrap());
        }
    }

    /// grpcio ends a call at its deadline, and ends it again when its program gets to it.
    #[tokio::test]
    async fn a_second_end_of_a_call_whose_resets_have_crossed_fails_no_other() {
        let status = |stream| frame(1, 5, stream, b"\x88\x00\x0bgrpc-status\x014");
        let call = |body: &'static str| {
            let deadline = oncue::now() + Duration::from_secs(30);
            Call::new(PathAndQuery::from_static("/a/b"), HeaderMap::new(), body.into(), deadline)
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (connection, driver) = Connection::open(listener.local_addr().unwrap()).await.unwrap();
        let (mut server, mut driver) = (listener.accept().await.unwrap().0, pin!(driver));
        let (first, second) = (call("first"), call("second"));
        let mut late = Box::pin(connection.exchange(&first));
        tokio::select! {
            _ = &mut late => unreachable!(),
            _ = &mut driver => unreachable!(),
            () = read_until(&mut server, b"first") => {}
        }
        server.write_all(&[frame(4, 0, 0, b""), frame(3, 0, 1, &[0; 4])].concat()).await.unwrap();
        // The connection reads the server's reset before it has sent its own.
        tokio::time::sleep(Duration::from_millis(100)).await;
        drop(late);
        assert!(driver.as_mut().now_or_never().is_none());

        let answer = async {
            read_until(&mut server, b"second").await;
            server.write_all(&[status(1), status(3)].concat()).await.unwrap();
        };
        tokio::select! {
            ended = &mut driver => panic!("the connection ended: {ended:?}"),
            (outcome, ()) = async { tokio::join!(connection.exchange(&second), answer) } => {
                assert_eq!(status_of(&outcome.unwrap()), Some(Code::DeadlineExceeded));
            }
        }
    }
}
