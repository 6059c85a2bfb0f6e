//! HTTP clients that are many, or silent.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use tokio::net::TcpSocket;

const REQUEST: &[u8] = b"GET / HTTP/1.1\r\n\r\n";

/// The clients block, and the server runs only while its test awaits.
fn serve(answer: &'static str) -> SocketAddr {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, routes) = (socket.local_addr().unwrap(), Router::new().route("/", get(answer)));
    tokio::spawn(oncue_operate::serve_http(socket.listen(1024).unwrap(), routes));
    address
}

/// How many sockets of this process were accepted at `address`, or listen there.
fn descriptors(address: SocketAddr) -> usize {
    let is_there = |number| {
        let name = nix::sys::socket::getsockname::<nix::sys::socket::SockaddrIn>(number);
        name.is_ok_and(|name| name.port() == address.port())
    };
    (0..2048).filter(|&number| is_there(number)).count()
}

#[tokio::test]
async fn a_crowd_that_comes_at_once_takes_few_descriptors() {
    let address = serve("ok");
    let _crowd = Vec::from_iter((0..400).map(|_| TcpStream::connect(address).unwrap()));
    let mut last = TcpStream::connect(address).unwrap();
    last.write_all(REQUEST).and_then(|()| last.set_nonblocking(true)).unwrap();
    while last.read(&mut [0]).is_err() {
        tokio::task::yield_now().await;
        let held = descriptors(address) - 1;
        assert!(held <= 128, "its clients hold {held} descriptors");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_silent_trickles_or_does_not_read_is_closed_after_30_s() {
    let address = serve("x".repeat(1 << 20).leak());
    let [_silent, mut trickling, mut deaf] = [(); 3].map(|()| TcpStream::connect(address).unwrap());
    deaf.write_all(&REQUEST.repeat(200)).unwrap();
    trickling.write_all(b"GET /").unwrap();
    while descriptors(address) < 4 {
        tokio::task::yield_now().await;
    }
    let mut pass = async |seconds| {
        for _ in 0..seconds {
            let _ = trickling.write_all(b"x");
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        descriptors(address) - 1
    };
    assert_eq!(pass(29).await, 3);
    assert!(pass(2).await <= 1);
    // The kernel's buffers go on taking its answers for a while, by the real clock.
    assert_eq!(pass(600).await, 0);
}
