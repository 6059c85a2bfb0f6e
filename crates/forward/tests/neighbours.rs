//! What one client does, or what a server does to one call, harms no other call.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{Reason, RecvStream};
use http::{HeaderMap, Request, Response};
use http_body::{Body, Frame};
use oncue::{Config, Host};
use oncue_forward::Forwarder;
use oncue_tonic::{Channel, ResponseBody, Schema, code_in};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::{Code, Status};
use tower_service::Service;

const PATIENCE: Duration = Duration::from_secs(30);
const MESSAGE: &[u8] = b"\0\0\0\0\x02hi";

/// A request's body, which ends when its sender is dropped.
struct Parts(mpsc::UnboundedReceiver<Bytes>);

impl Body for Parts {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.0.poll_recv(context).map(|it| it.map(|data| Ok(Frame::data(data))))
    }
}

/// A call as the server has it.
struct Taken {
    /// The number of its connection.
    connection: usize,
    body: RecvStream,
    respond: SendResponse<Bytes>,
}

impl Taken {
    async fn read_to_end(&mut self) -> Vec<u8> {
        let mut all = Vec::new();
        while let Some(data) = timeout(PATIENCE, self.body.data()).await.unwrap() {
            all.extend(data.unwrap());
        }
        all
    }

    fn answer(mut self) {
        let mut body = self.respond.send_response(Response::new(()), false).unwrap();
        body.send_data(MESSAGE.into(), false).unwrap();
        body.send_trailers(HeaderMap::from_iter([(Status::GRPC_STATUS, 0.into())])).unwrap();
    }
}

/// A host in front of a server whose calls the test answers. As tonic's does, that server gives a
/// connection no larger a window than a stream.
struct Site {
    calls: mpsc::UnboundedReceiver<Taken>,
    channel: Channel,
    _host: Host,
}

impl Site {
    async fn start(reads: &[&str]) -> Self {
        Self::checked_by(reads, |mut it| {
            _ = it.send_response(Status::unimplemented("").into_http(), true);
        })
        .await
    }

    async fn checked_by(reads: &[&str], check: fn(SendResponse<Bytes>)) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, (taken, calls)) = (listener.local_addr().unwrap(), mpsc::unbounded_channel());
        tokio::spawn(async move {
            for connection in 0.. {
                let (socket, taken) = (listener.accept().await.unwrap().0, taken.clone());
                tokio::spawn(async move {
                    let mut server = h2::server::handshake(socket).await.unwrap();
                    while let Some(Ok((request, respond))) = server.accept().await {
                        match request.uri().path().ends_with("/Check") {
                            true => check(respond),
                            false => {
                                _ = taken.send(Taken {
                                    connection,
                                    body: request.into_body(),
                                    respond,
                                })
                            }
                        }
                    }
                });
            }
        });
        let schema = Schema::new(oncue_tonic_fixture::DESCRIPTORS).unwrap();
        let schema = schema.with_reads(reads.iter().map(|it| format!("notes.Notes/{it}"))).unwrap();
        let slots = 8.try_into().unwrap();
        let forwarder = Forwarder::start("notes.Notes", &[address], slots, Some(schema.clone()));
        timeout(PATIENCE, forwarder.is_up().wait_for(|&it| it)).await.unwrap().unwrap();
        let binding = Host::bind(Config::new("127.0.0.1:0".parse().unwrap())).unwrap();
        let host = binding.service(forwarder.service().unwrap()).start().unwrap();
        let client = host.client().with_timeout(PATIENCE);
        let channel = Channel::new(&client, &schema, client.shard(&[host.address()]).unwrap());
        Self { calls, channel, _host: host }
    }

    /// Sends `first`. The request ends when the sender is dropped.
    fn call(&self, method: &str, first: &[u8]) -> (mpsc::UnboundedSender<Bytes>, Outcome) {
        let (sender, parts) = mpsc::unbounded_channel();
        sender.send(Bytes::copy_from_slice(first)).unwrap();
        let request = Request::post(format!("/notes.Notes/{method}")).body(Parts(parts)).unwrap();
        let response = self.channel.clone().call(request);
        (sender, tokio::spawn(async { response.await.map_err(|it| it.code()) }))
    }

    async fn next(&mut self) -> Taken {
        timeout(PATIENCE, self.calls.recv()).await.unwrap().unwrap()
    }
}

type Outcome = tokio::task::JoinHandle<Result<Response<ResponseBody>, Code>>;

async fn code_of(outcome: Outcome) -> Code {
    let (head, mut body) = match timeout(PATIENCE, outcome).await.unwrap().unwrap() {
        Ok(response) => response.into_parts(),
        Err(code) => return code,
    };
    let mut trailers = HeaderMap::new();
    while let Some(frame) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
        trailers = frame.unwrap().into_trailers().unwrap_or_default();
    }
    code_in(&head.headers, &trailers).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_method_that_is_taken_for_unary_never_passes_part_of_an_upload_for_all() {
    let mut site = Site::start(&[]).await;
    let (_more, outcome) = site.call("Put", &MESSAGE.repeat(2));
    assert_eq!(code_of(outcome).await, Code::Unimplemented);
    assert!(site.calls.is_empty());

    let (_more, outcome) = site.call("Put", MESSAGE);
    let mut taken = site.next().await;
    assert_eq!(taken.body.data().await.unwrap().unwrap(), MESSAGE);
    assert!(!taken.body.is_end_stream());
    taken.answer();
    assert_eq!(code_of(outcome).await, Code::Ok);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_is_not_read_holds_up_no_other() {
    let mut site = Site::start(&[]).await;
    let _stalled = site.call("Chat", &[&b"\0\0\x02\0\0"[..], &[0; 2 << 16]].concat());
    let mut unread = site.next().await;
    while unread.body.flow_control().available_capacity() > 0 {
        unread.body.data().await.unwrap().unwrap();
    }
    let (_, outcome) = site.call("Chat", MESSAGE);
    let mut taken = site.next().await;
    assert_eq!(taken.read_to_end().await, MESSAGE);
    taken.answer();
    assert_eq!(code_of(outcome).await, Code::Ok);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancellation_is_on_no_connection_that_another_call_uses() {
    let mut site = Site::start(&["Get", "Follow"]).await;
    for method in ["Get", "Follow"] {
        let (_, _lasting) = site.call(method, MESSAGE);
        let (lasting, (_, cancelled)) = (site.next().await, site.call(method, MESSAGE));
        let mut taken = site.next().await;
        cancelled.abort();
        let _ = poll_fn(|context| taken.respond.poll_reset(context)).await;
        let (_, _later) = site.call(method, MESSAGE);
        let later = site.next().await;
        assert!(![lasting.connection, later.connection].contains(&taken.connection));
        lasting.answer();
        later.answer();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_read_is_sent_again_and_a_refused_write_is_not() {
    let mut site = Site::start(&["Get", "Follow"]).await;
    for (method, is_read) in [("Get", true), ("Follow", true), ("Put", false), ("Chat", false)] {
        let (_, outcome) = site.call(method, MESSAGE);
        let mut refused = site.next().await;
        refused.read_to_end().await;
        refused.respond.send_reset(Reason::REFUSED_STREAM);
        if is_read {
            let mut again = site.next().await;
            assert_eq!(again.read_to_end().await, MESSAGE);
            assert_ne!(again.connection, refused.connection);
            again.answer();
        }
        assert_eq!(code_of(outcome).await, if is_read { Code::Ok } else { Code::Internal });
        assert!(site.calls.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resets_and_plain_answers_have_the_codes_of_the_specification() {
    let mut site = Site::start(&[]).await;
    for method in ["Put", "Chat"] {
        for (ending, code) in [
            (Err(Reason::ENHANCE_YOUR_CALM), Code::ResourceExhausted),
            (Err(Reason::CANCEL), Code::Cancelled),
            (Err(Reason::INADEQUATE_SECURITY), Code::Internal),
            (Ok(404), Code::Unimplemented),
            (Ok(401), Code::Unauthenticated),
            (Ok(503), Code::Internal),
        ] {
            let (_, outcome) = site.call(method, MESSAGE);
            let mut respond = site.next().await.respond;
            match ending.map(|it: u16| Response::builder().status(it).body(()).unwrap()) {
                Ok(response) => drop(respond.send_response(response, true)),
                Err(reason) => respond.send_reset(reason),
            }
            assert_eq!(code_of(outcome).await, code, "{method} {ending:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_answers_its_check_at_all_gets_calls() {
    let checks: [fn(SendResponse<Bytes>); 4] = [
        |mut it| _ = it.send_response(Response::builder().status(404).body(()).unwrap(), true),
        |mut it| _ = it.send_response(Status::unknown("").into_http(), true),
        |mut it| it.send_reset(Reason::REFUSED_STREAM),
        |mut it| {
            let head = Response::builder().header("grpc-encoding", "deflate").body(()).unwrap();
            let mut body = it.send_response(head, false).unwrap();
            let serving = b"\x01\0\0\0\x0a\x78\x9c\xe3\x60\x04\0\0\x13\0\x0a";
            body.send_data(serving[..].into(), false).unwrap();
            body.send_trailers(HeaderMap::from_iter([(Status::GRPC_STATUS, 0.into())])).unwrap();
        },
    ];
    for check in checks {
        let mut site = Site::checked_by(&[], check).await;
        let (_, outcome) = site.call("Put", MESSAGE);
        site.next().await.answer();
        assert_eq!(code_of(outcome).await, Code::Ok);
    }
}
