//! A host that stops on purpose.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use oncue::{Outcome, Refusal};
use oncue_testing::wait_until;

use super::*;

const COUNT: RawMethod = Method::raw_write("test", "count");

/// Writes are never hedged, so any that went to the stopped host would time out.
#[tokio::test]
async fn writes_move_to_the_other_replica_and_none_fails_or_runs_twice() {
    let runs = Arc::new(AtomicU64::new(0));
    let counter = || {
        let runs = Arc::clone(&runs);
        Service::new("test").handle(COUNT, move |_, request| {
            runs.fetch_add(1, SeqCst);
            Ok(request)
        })
    };
    let staying = Pair::new(counter());
    let leaving = Host::bind(config()).unwrap().service(counter()).start().unwrap();
    let shard = staying.client.shard(&[staying.server.address(), leaving.address()]).unwrap();
    let stopping = std::thread::spawn(move || {
        wait_until("it has had calls", || leaving.stats().calls_answered > 100);
        assert!(leaving.drain(PATIENCE));
    });
    let (mut calls, mut rounds_after) = (0, 0);
    while rounds_after < 50 {
        rounds_after += u32::from(stopping.is_finished());
        for outcome in staying.client.fan_out(COUNT, (0..8).map(|_| (&shard, pattern(8)))).await {
            assert_eq!(outcome.into_result().unwrap(), pattern(8));
            calls += 1;
        }
    }
    stopping.join().unwrap();
    assert_eq!(runs.load(SeqCst), calls);
}

#[tokio::test]
async fn a_started_call_is_finished_and_a_later_one_is_refused() {
    let (release, released) = tokio::sync::oneshot::channel::<()>();
    let released = Arc::new(std::sync::Mutex::new(Some(released)));
    let for_handler = Arc::clone(&released);
    let pair = Pair::new(echo().handle_async(COUNT, move |_, request| {
        let released = for_handler.lock().unwrap().take();
        async move { Ok(released.unwrap().await.map(|()| request).unwrap()) }
    }));
    let started = pair.client.call(&pair.shard, COUNT, pattern(500_000));
    wait_until("it runs", || released.lock().unwrap().is_none());

    assert!(!pair.server.drain(Duration::ZERO));
    assert_eq!(
        pair.client.call(&pair.shard, ECHO, pattern(8)).await,
        Outcome::Busy(Refusal::Declined)
    );
    release.send(()).unwrap();
    assert!(pair.server.drain(PATIENCE));
    assert_eq!(started.await.into_result().unwrap(), pattern(500_000));
}

/// Passes datagrams between one caller and `server`, but loses the first `losses` long ones back.
fn relay(socket: UdpSocket, server: SocketAddr, long_bytes: usize, mut losses: u32) {
    let (mut caller, mut bytes) = (server, vec![0; 1 << 16]);
    std::thread::spawn(move || {
        while let Ok((count, from)) = socket.recv_from(&mut bytes) {
            if from != server {
                caller = from;
                let _ = socket.send_to(&bytes[..count], server);
            } else if count >= long_bytes && losses > 0 {
                losses -= 1;
            } else {
                let _ = socket.send_to(&bytes[..count], caller);
            }
        }
    });
}

/// A caller that has waited long asks again only seldom.
#[tokio::test]
async fn a_drain_repeats_a_lost_answer_until_its_caller_has_it() {
    static RUNS: AtomicU64 = AtomicU64::new(0);
    let service = Service::new("test").handle_async(COUNT, |_, _| async {
        RUNS.fetch_add(1, SeqCst);
        tokio::time::sleep(Duration::from_millis(1500)).await;
        Ok(pattern(400))
    });
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let alias = socket.local_addr().unwrap();
    let server = Host::bind(Config { aliases: vec![alias], ..config() }).unwrap();
    let pair = Pair::calling(server.service(service).start().unwrap(), config());
    relay(socket, pair.server.address(), 400, 5);
    let shard = pair.client.shard(&[alias]).unwrap();
    let started = pair.client.call(&shard, COUNT, pattern(8));
    wait_until("it runs", || RUNS.load(SeqCst) == 1);
    assert!(pair.server.drain(PATIENCE));
    drop(pair.server);
    assert_eq!(started.await.into_result(), Ok(pattern(400)));
}

/// Nothing else frees an answer before its deadline, or 2 s of silence.
#[tokio::test]
async fn a_drain_repeats_no_answer_to_a_caller_that_has_stopped() {
    let Pair { server, caller, client, shard } =
        Pair::new(Service::new("test").handle(COUNT, |_, _| Ok(pattern(400))));
    assert_eq!(client.call(&shard, COUNT, pattern(8)).await.into_result(), Ok(pattern(400)));
    let address = caller.address();
    drop(caller);
    let heir = oncue_testing::rebind(|| UdpSocket::bind(address));
    assert!(server.drain(PATIENCE));
    heir.set_nonblocking(true).unwrap();
    let sizes = std::iter::from_fn(|| heir.recv(&mut [0; 2000]).ok());
    // A server that is stalled may repeat a few before it reads the acknowledgement.
    let repeats = sizes.filter(|&bytes| bytes >= 400).count();
    assert!(repeats < 40, "{repeats}");
}

/// A repeat marks each 25 ms of the drain. The larger answer also waits for a grant.
#[tokio::test]
async fn a_caller_that_is_cut_off_holds_up_no_drain_that_has_little_patience() {
    static RUNS: AtomicU64 = AtomicU64::new(0);
    for bytes in [400, 1_000_000] {
        RUNS.store(0, SeqCst);
        let service = Service::new("test").handle(COUNT, move |_, _| {
            RUNS.fetch_add(1, SeqCst);
            Ok(pattern(bytes))
        });
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let alias = socket.local_addr().unwrap();
        let server = Host::bind(Config { aliases: vec![alias], ..config() }).unwrap();
        let pair = Pair::calling(server.service(service).start().unwrap(), config());
        let shard = pair.client.shard(&[alias]).unwrap();
        let _started = pair.client.call(&shard, COUNT, pattern(8));
        let (server, mut room) = (pair.server.address(), [0; 2000]);
        // The path is cut before the answer comes.
        while let Ok((count, from)) = socket.recv_from(&mut room)
            && RUNS.load(SeqCst) == 0
        {
            let to = if from == server { pair.caller.address() } else { server };
            socket.send_to(&room[..count], to).unwrap();
        }
        assert!(pair.server.drain_with_patience(PATIENCE / 6, Duration::from_millis(100)));
        socket.set_nonblocking(true).unwrap();
        let sizes = std::iter::from_fn(|| socket.recv(&mut room).ok());
        let repeats = sizes.filter(|&bytes| bytes >= 400).count();
        assert!(repeats < 20, "{repeats}");
    }
}
