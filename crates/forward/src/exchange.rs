//! One unary call on one connection, and the checks of a response.

use std::future::poll_fn;
use std::pin::pin;

use base64::prelude::{BASE64_STANDARD, BASE64_STANDARD_NO_PAD, Engine};
use bytes::{Bytes, BytesMut};
use h2::RecvStream;
use http::header::{CONTENT_TYPE, TE};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri};
use http_body::Body;
use oncue::{MESSAGE_BYTES_MAX, Time};
use oncue_tonic::{IsUnended, WholeBody};
use tokio::time::timeout;
use tonic::{Code, Status};

use crate::connection::Connection;
use crate::ending::Fault;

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
/// gRPC's usual limit, less the fields that are added later. HTTP/2 counts each field as longer.
const ORDINARY_METADATA_BYTES: usize = (8 << 10) - 512;
const FIELD_BYTES: usize = 32;

/// A request that can be sent again.
pub(crate) struct Call {
    path: PathAndQuery,
    headers: HeaderMap,
    body: Bytes,
    /// If not, the server is never told that it has, since its method may stream by now.
    pub(crate) has_ended: bool,
    pub(crate) deadline: Time,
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
        Self { path, headers, body, has_ended: true, deadline }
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
        let has_ended = head.extensions.get::<IsUnended>().is_none();
        Ok(Self { has_ended, ..Self::new(path, head.headers, body, deadline) })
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

    pub(crate) fn head(&self, authority: &Authority) -> Request<()> {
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

/// Dropping this cancels the call at the server.
pub(crate) async fn exchange(
    connection: &Connection,
    call: &Call,
) -> Result<Response<WholeBody>, Fault> {
    let exchange = async {
        let (response, mut sender) = connection.begin(call)?;
        // If this fails, the response says why. A server may well answer before it has read.
        let _ = sender.stream.send_data(call.body.clone(), call.has_ended);
        let (head, body) = check_head(response.await?)?.into_parts();
        check(Response::from_parts(head, read(body).await?))
    };
    let outcome = timeout(call.deadline - oncue::now(), exchange).await;
    match outcome {
        // A server's library ends a call at its deadline even while its program stands still, so
        // this is no sign of life.
        Ok(Ok(_) | Err(Fault::Refused | Fault::Reset(_) | Fault::Garbled(_)))
            if oncue::now() >= call.deadline =>
        {
            Err(Fault::Late)
        }
        outcome => outcome.unwrap_or(Err(Fault::Late)),
    }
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

pub(crate) fn code_of(response: &Response<WholeBody>) -> Option<Code> {
    oncue_tonic::code_in(response.headers(), &response.body().trailers)
}

fn is_base64(text: &[u8]) -> bool {
    [BASE64_STANDARD_NO_PAD, BASE64_STANDARD].iter().any(|it| it.decode(text).is_ok())
}

/// tonic's clients panic at details that are not base64.
pub(crate) fn check_details(fields: &HeaderMap) -> Result<(), Fault> {
    match fields.get(Status::GRPC_STATUS_DETAILS).is_none_or(|it| is_base64(it.as_bytes())) {
        true => Ok(()),
        false => Err(Fault::Garbled("answered with status details that are not base64")),
    }
}

pub(crate) fn check_head(response: Response<RecvStream>) -> Result<Response<RecvStream>, Fault> {
    check_details(response.headers())?;
    let has_status = response.headers().contains_key(Status::GRPC_STATUS);
    match has_status || response.status() == StatusCode::OK {
        true => Ok(response),
        false => Err(Fault::Http(response.status())),
    }
}

/// Some clients take a response with no status, or with a part of a message, for a success.
fn check(response: Response<WholeBody>) -> Result<Response<WholeBody>, Fault> {
    check_details(&response.body().trailers)?;
    Err(Fault::Garbled(match code_of(&response) {
        None => "answered with no gRPC status",
        Some(Code::Ok) if !response.body().is_one_message() => {
            "did not answer with one whole message, as a unary method does"
        }
        _ => return Ok(response),
    }))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    fn frame(kind: u8, flags: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
    }

    async fn read_until(server: &mut (impl AsyncRead + Unpin), words: &[u8]) {
        let mut read = Vec::new();
        while !read.ends_with(words) {
            read.push(server.read_u8().await.unwrap());
        }
    }

    #[tokio::test]
    async fn a_write_that_a_goaway_disowns_has_not_run_whatever_its_code() {
        for (last_stream, code) in [(0, Code::Unavailable), (1, Code::Internal)] {
            let (socket, mut server) = tokio::io::duplex(1 << 16);
            let goaway = async {
                read_until(&mut server, b"last").await;
                let goaway = frame(7, 0, 0, &[0, 0, 0, last_stream, 0, 0, 0, 11]);
                server.write_all(&[frame(4, 0, 0, b""), goaway].concat()).await.unwrap();
                server.shutdown().await.unwrap();
            };
            let (outcome, ()) = tokio::join!(crate::fuzzing::write_over(socket), goaway);
            assert_eq!(outcome.unwrap_err().code(), code);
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
        let address = listener.local_addr().unwrap();
        let socket = TcpStream::connect(address).await.unwrap();
        let (connection, _) = Connection::over(socket, address).await.unwrap();
        let mut server = listener.accept().await.unwrap().0;
        let (first, second) = (call("first"), call("second"));
        let mut late = Box::pin(exchange(&connection, &first));
        tokio::select! {
            _ = &mut late => unreachable!(),
            () = read_until(&mut server, b"first") => {}
        }
        server.write_all(&[frame(4, 0, 0, b""), frame(3, 0, 1, &[0; 4])].concat()).await.unwrap();
        // The connection reads the server's reset before it has sent its own: the runtime learns
        // that the socket is readable, and runs this task before the connection's.
        tokio::task::yield_now().await;
        drop(late);

        let answer = async {
            read_until(&mut server, b"second").await;
            server.write_all(&[status(1), status(3)].concat()).await.unwrap();
        };
        let (outcome, ()) = tokio::join!(exchange(&connection, &second), answer);
        assert_eq!(code_of(&outcome.unwrap()), Some(Code::DeadlineExceeded));
    }
}
