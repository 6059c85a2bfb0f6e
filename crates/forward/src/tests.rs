//! Streams at a server that takes few on a connection, or that stops answering.

use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::time::Duration;

use futures_util::future::join_all;
use http_body::Body as _;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tonic::Code;

use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
enum Mood {
    Sound,
    /// Its library works, and no worker is free for a health check.
    Busy,
    Frozen,
}

/// Takes two streams at once, and keeps each open after its headers.
async fn serve(socket: TcpStream, mut mood: watch::Receiver<Mood>) {
    let handshake = h2::server::Builder::new().max_concurrent_streams(2).handshake(socket);
    let (now, mut open) = (mood.clone(), Vec::new());
    let mut serving = Box::pin(async {
        let mut connection: h2::server::Connection<_, bytes::Bytes> = handshake.await.ok()?;
        while let Some(Ok((request, mut respond))) = connection.accept().await {
            if !request.uri().path().ends_with("/Check") {
                respond.send_response(Response::new(()), false).ok()?;
            } else if *now.borrow() == Mood::Sound {
                let unimplemented = Status::unimplemented("").into_http();
                respond.send_response(unimplemented, true).ok()?;
                continue;
            }
            open.push((request, respond));
        }
        Some(())
    });
    tokio::select! {
        biased;
        _ = async { mood.wait_for(|&it| it == Mood::Frozen).await.is_ok() } => pending().await,
        _ = &mut serving => {}
    }
}

async fn start() -> (Forwarder, watch::Sender<Mood>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, (mood, moods)) = (listener.local_addr().unwrap(), watch::channel(Mood::Sound));
    tokio::spawn(async move {
        loop {
            tokio::spawn(serve(listener.accept().await.unwrap().0, moods.clone()));
        }
    });
    let forwarder = Forwarder::start("a.B", &[address], NonZero::<u16>::MIN, None);
    forwarder.is_up().wait_for(|&it| it).await.unwrap();
    (forwarder, mood)
}

async fn open(forwarder: &Forwarder, is_read: bool) -> Body {
    let request = Request::post("/a.B/Watch").body(Body::empty()).unwrap();
    let response = timeout(PATIENCE, forwarder.relay(request, Time::NEVER, is_read)).await;
    response.unwrap().unwrap().into_body()
}

async fn end_of(body: &mut Body) -> Code {
    poll_fn(|context| Pin::new(&mut *body).poll_frame(context)).await.unwrap().unwrap_err().code()
}

#[tokio::test]
async fn streams_that_open_together_keep_to_their_servers_limit_for_a_connection() {
    let (forwarder, _mood) = start().await;
    let streams = join_all((0..9).map(|_| open(&forwarder, false))).await;
    assert_eq!(forwarder.pool.lines[0].streams(), streams.len());
}

#[tokio::test]
async fn streams_end_at_a_frozen_server_and_go_on_at_a_busy_one() {
    let ((busy, busy_mood), (frozen, frozen_mood)) = (start().await, start().await);
    let mut lasting = open(&busy, true).await;
    let (mut read, mut write) = (open(&frozen, true).await, open(&frozen, false).await);
    busy_mood.send_replace(Mood::Busy);
    frozen_mood.send_replace(Mood::Frozen);
    assert_eq!(timeout(PATIENCE, end_of(&mut read)).await, Ok(Code::Unavailable));
    assert_eq!(end_of(&mut write).await, Code::Internal);
    assert!(timeout(Duration::from_secs(1), end_of(&mut lasting)).await.is_err());
}
