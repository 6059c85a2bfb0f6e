//! Servers that speak badly fail only their own calls, with a status that says so.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use h2::Reason;
use http::{HeaderMap, Request, Response};
use oncue::{Config, Host};
use oncue_forward::Forwarder;
use oncue_tonic::{Channel, ResponseBody, Schema, WholeBody};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tonic::{Code, Status};
use tower_service::Service;

const PATIENCE: Duration = Duration::from_secs(30);
const MESSAGE: &[u8] = b"\0\0\0\0\x02hi";

/// Misbehaves as each call's method says.
async fn serve(stream: TcpStream, calls: Arc<AtomicU32>) {
    let mut connection = h2::server::handshake(stream).await.unwrap();
    while let Some(Ok((request, mut respond))) = connection.accept().await {
        let method = request.uri().path().rsplit('/').next().unwrap().to_string();
        calls.fetch_add((method != "Check").into(), SeqCst);
        let (http, data, status): (u16, &[u8], _) = match &*method {
            "Check" => (200, b"", Some(12)),
            "Fine" => (200, MESSAGE, Some(0)),
            "NoStatus" => (200, MESSAGE, None),
            "Torn" => (200, &MESSAGE[..6], Some(0)),
            "Details" => (200, b"", Some(14)),
            "Proxy" => (503, b"<html>", None),
            "Refuse" => {
                respond.send_reset(Reason::REFUSED_STREAM);
                continue;
            }
            "Leave" => {
                connection.graceful_shutdown();
                (200, MESSAGE, Some(0))
            }
            "Abort" => {
                connection.abrupt_shutdown(Reason::NO_ERROR);
                tokio::spawn(async move {
                    tokio::time::sleep(PATIENCE).await;
                    drop(respond);
                });
                continue;
            }
            _ => return,
        };
        let head = Response::builder().status(http).body(()).unwrap();
        let mut body = respond.send_response(head, false).unwrap();
        body.send_data(Bytes::from_static(data), status.is_none()).unwrap();
        if let Some(status) = status {
            let field = (Status::GRPC_STATUS, status.into());
            let details =
                (status == 14).then(|| (Status::GRPC_STATUS_DETAILS, "!".parse().unwrap()));
            body.send_trailers(HeaderMap::from_iter([field].into_iter().chain(details))).unwrap();
        }
    }
}

struct Site {
    forwarder: Forwarder,
    channel: Channel,
    host: Host,
}

impl Site {
    fn new(addresses: &[SocketAddr]) -> Self {
        let forwarder = Forwarder::start("a.B", addresses, 2.try_into().unwrap(), None);
        let binding = Host::bind(Config::new("127.0.0.1:0".parse().unwrap())).unwrap();
        let host = binding.service(forwarder.service().unwrap()).start().unwrap();
        let client = host.client().with_timeout(PATIENCE);
        let shard = client.shard(&[host.address()]).unwrap();
        Self { forwarder, channel: Channel::new(&client, &Schema::default(), shard), host }
    }

    /// It is sent again for as long as it is refused.
    async fn call(&self, method: &str) -> Status {
        let mut status = Status::unavailable("");
        for _ in 0..1000 {
            let body = WholeBody { data: MESSAGE.into(), ..WholeBody::default() };
            let request = Request::post(format!("/a.B/{method}")).body(body).unwrap();
            status = match self.channel.clone().call(request).await.map(|it| it.into_parts()) {
                Ok((head, ResponseBody::Whole(body))) => [&head.headers, &body.trailers]
                    .into_iter()
                    .find_map(Status::from_header_map)
                    .unwrap(),
                Ok(_) => panic!("it streams"),
                Err(status) => status,
            };
            if status.code() != Code::Unavailable {
                break;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        status
    }
}

async fn listen<Serving: Future<Output = ()> + Send + 'static>(
    serve: impl Fn(TcpStream) -> Serving + Send + Sync + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        loop {
            tokio::spawn(serve(listener.accept().await.unwrap().0));
        }
    });
    address
}

async fn grpc_server() -> (SocketAddr, Arc<AtomicU32>) {
    let calls = Arc::new(AtomicU32::new(0));
    let own = Arc::clone(&calls);
    (listen(move |stream| serve(stream, Arc::clone(&own))).await, calls)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_is_answered_badly_is_in_doubt_runs_once_and_harms_no_other() {
    let (address, calls) = grpc_server().await;
    let site = Site::new(&[address]);
    for (method, words) in [
        ("NoStatus", "no gRPC status"),
        ("Torn", "one whole message"),
        ("Details", "not base64"),
        ("Proxy", "HTTP status 503"),
        ("Refuse", "no status"),
        ("Abort", "lost its connection"),
        ("HangUp", "lost its connection"),
    ] {
        let status = site.call(method).await;
        let says = |words| status.message().contains(words);
        assert!(
            status.code() == Code::Internal && says(words) && says("may have run"),
            "{method}: {status}"
        );
        assert_eq!(site.call("Fine").await.code(), Code::Ok);
        assert_eq!(calls.swap(0, SeqCst), 2, "{method}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_retires_its_connections_loses_no_call() {
    let (address, calls) = grpc_server().await;
    let site = Site::new(&[address]);
    for _ in 0..10 {
        assert_eq!(site.call("Leave").await.code(), Code::Ok);
    }
    assert_eq!(calls.load(SeqCst), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn processes_that_do_not_speak_grpc_get_no_calls() {
    let old =
        listen(|mut it| async move { _ = it.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await })
            .await;
    let mute = listen(|stream| async move {
        tokio::time::sleep(2 * PATIENCE).await;
        drop(stream);
    });
    let bad = [old, mute.await, oncue_testing::free_address()];
    let (alone, (good, _)) = (Site::new(&bad), grpc_server().await);
    let site = Site::new(&[&bad[..], &[good]].concat());
    for _ in 0..20 {
        assert_eq!(site.call("Fine").await.code(), Code::Ok);
    }
    assert!(*site.forwarder.is_up().borrow() && !*alone.forwarder.is_up().borrow());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_cannot_name_another_of_the_servers_services() {
    let (address, calls) = grpc_server().await;
    let site = Site::new(&[address]);
    assert_eq!(site.call("Fine").await.code(), Code::Ok);
    let client = site.host.client().with_timeout(PATIENCE);
    let shard = client.shard(&[site.host.address()]).unwrap();
    for (path, runs) in [("/a.C/Fine", 1), ("/a.B/../a.C/Fine", 1), ("/a.B/Fine", 2)] {
        let request = [&[path.len() as u8], path.as_bytes(), b"\0\x04\0", MESSAGE].concat();
        let _ = client.call(&shard, oncue::Method::raw_write("a.B", "Fine"), request.into()).await;
        assert_eq!(calls.load(SeqCst), runs, "{path}");
    }
}
