//! What becomes of `noreply` writes that have reached the gateway, and have not started.

mod deadlines;
mod failed_reads;
mod unconfirmed;
mod unread;

use std::io::Write as _;

use bytes::Bytes;
use oncue::{CallError, ErrorKind, Outcome};
use oncue_cache::{Change, OVERTAKEN, Portion, Reply, Timing, Write, shard_of};
use oncue_sync::plain::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto::ring};

use super::*;
use crate::background::{Permit, Share};
use crate::memory::{Account, Charge};

const MS: Duration = Duration::from_millis(1);

/// A write to it is given up at once, and a read of it fails.
const FAILING_KEY: &str = "failing";

/// A write to it is not stored, which even a quiet one reports.
const TAKEN_KEY: &str = "taken";

/// The same, but only after the timeout.
const SLOW_KEY: &str = "slow";

/// A write to it is late, and has met a rival.
const OVERTAKEN_KEY: &str = "overtaken";

type Started = (Write, Option<Timing<Time>>);

/// Has two shards, of which the first is away.
#[derive(Clone, Default)]
struct Recorder {
    started: Arc<Mutex<Vec<Started>>>,
    timing: Option<Timing<Time>>,
}

impl Store for Recorder {
    fn shards(&self) -> usize {
        2
    }

    fn write_by(&self, _: Time, shard: usize, write: Write) -> Call<Outcome<Reply>> {
        let fails = write.key[..] == *FAILING_KEY.as_bytes();
        let is_slow = write.key[..] == *SLOW_KEY.as_bytes();
        let is_taken = write.key[..] == *TAKEN_KEY.as_bytes();
        let is_overtaken = write.key[..] == *OVERTAKEN_KEY.as_bytes();
        // Only the gateway's own probes of silent shards have a space.
        if !write.key.contains(&b' ') {
            self.started.lock().push((write, self.timing));
        }
        match shard {
            _ if fails => Box::pin(async { Outcome::Timeout }),
            _ if is_overtaken => {
                let error = CallError { kind: ErrorKind::Service, message: OVERTAKEN.into() };
                Box::pin(async { Outcome::Response(Err(error)) })
            }
            _ if is_slow => Box::pin(async {
                sleep(2500 * MS).await;
                Outcome::Response(Ok(Reply::NotStored))
            }),
            _ if is_taken => Box::pin(async { Outcome::Response(Ok(Reply::NotStored)) }),
            0 => Box::pin(std::future::pending()),
            _ => Box::pin(async { Outcome::Response(Ok(Reply::Stored { cas: 1 })) }),
        }
    }

    fn timed_from(&self, timing: Timing<Time>) -> Self {
        Self { timing: Some(timing), ..self.clone() }
    }

    fn read_by(&self, _: Time, keys: Vec<Bytes>) -> Portions {
        let portion = |(index, key)| {
            let miss = Outcome::Response(Ok(vec![None]));
            let outcome = if key == FAILING_KEY { Outcome::Timeout } else { miss };
            Portion { indexes: vec![index], outcome }
        };
        Box::pin(futures_lite::stream::iter(keys.into_iter().enumerate().map(portion)))
    }
}

/// Its buffer stands for the gateway's socket. A paused clock would not wait for a real one.
impl socket::Stream for BufReader<DuplexStream> {
    fn tcp(&self) -> Option<&TcpStream> {
        None
    }

    fn unread_bytes(&self) -> usize {
        self.buffer().len()
    }
}

type Served = JoinHandle<io::Result<()>>;

/// Returns the client's end.
pub(crate) fn serve_in_memory(shared: &Arc<Shared>, store: impl Store) -> (DuplexStream, Served) {
    let ((client, stream), shared) = (duplex(1 << 20), Arc::clone(shared));
    let (stream, progress) = (BufReader::with_capacity(128 << 10, stream), Progress::default());
    let served = async move {
        Connection::serve(stream, clock::now(), store, &shared, progress).await.map(drop)
    };
    (client, tokio::spawn(served))
}

struct Rig {
    shared: Arc<Shared>,
    store: Recorder,
}

impl Rig {
    fn new(tls: Option<Acceptor>) -> Self {
        Self::with(|shared| Shared { tls, ..shared })
    }

    fn with(change: impl FnOnce(Shared) -> Shared) -> Self {
        let (store, limits) =
            (Recorder::default(), Limits { timeout: 2000 * MS, ..Limits::default() });
        Self { shared: Arc::new(change(Shared::new(limits, store.clone()))), store }
    }

    async fn connect(&self) -> (TcpStream, Served) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.set_nodelay(true).unwrap();
        let stream = listener.accept().await.unwrap().0;
        let (shared, store) = (Arc::clone(&self.shared), self.store.clone());
        let served = async move { serve_tcp(stream, store, &shared, Progress::default()).await };
        (client, tokio::spawn(served))
    }

    async fn with_tls_client() -> (Self, TlsStream<TcpStream>, Served) {
        let (acceptor, connector) = tls_pair();
        let rig = Self::new(Some(acceptor));
        let (client, served) = rig.connect().await;
        (rig, connector.connect("gateway".try_into().unwrap(), client).await.unwrap(), served)
    }

    fn connect_in_memory(&self) -> (DuplexStream, Served) {
        serve_in_memory(&self.shared, self.store.clone())
    }

    async fn connect_without_room(&self) -> (TcpStream, Served, Permit) {
        self.without_room(self.connect().await).await
    }

    /// Has a new client use its allowance. Also gives what others have filled the backlog with.
    async fn without_room<Client: AsyncWrite + Unpin>(
        &self,
        (mut client, served): (Client, Served),
    ) -> (Client, Served, Permit) {
        let others = Share::new(&self.shared.background).admit(0, 65 << 20, Time::ZERO);
        send(&mut client, set(0, 0).repeat(8)).await;
        self.await_writes(8).await;
        (client, served, others)
    }

    async fn await_writes(&self, count: usize) {
        let started = async {
            while self.store.started.lock().len() < count {
                sleep(MS).await;
            }
        };
        timeout(10_000 * MS, started).await.expect("a write has not started");
    }

    async fn has_counted_a_failure(&self) -> bool {
        let (mut client, mut stats) = (self.connect_in_memory().0, String::new());
        send(&mut client, "stats\r\nquit\r\n".into()).await;
        client.read_to_string(&mut stats).await.unwrap();
        stats.contains("STAT failed_noreply 1\r\n")
    }
}

fn key(shard: usize) -> String {
    (0..).map(|it| format!("k{it}")).find(|it| shard_of(it.as_bytes(), 2) == shard).unwrap()
}

fn set(shard: usize, seconds: u64) -> String {
    format!("set {} 0 {seconds} 1 noreply\r\nv\r\n", key(shard))
}

fn quiet_set(shard: usize, bytes: usize) -> String {
    format!("ms {} {bytes} q\r\n{}\r\n", key(shard), "v".repeat(bytes))
}

async fn send(client: &mut (impl AsyncWrite + Unpin), requests: String) {
    client.write_all(requests.as_bytes()).await.unwrap();
}

#[allow(deprecated, reason = "ring is the provider that the gateway has")]
fn tls_pair() -> (Acceptor, TlsConnector) {
    let own = rcgen::generate_simple_self_signed(["gateway".into()]).unwrap();
    let (provider, mut roots) = (Arc::new(ring::default_provider()), RootCertStore::empty());
    roots.add(own.cert.der().clone()).unwrap();
    let server = ServerConfig::builder_with_provider(Arc::clone(&provider))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![own.cert.der().clone()], own.signing_key.into())
        .unwrap();
    let client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    (tokio_rustls::TlsAcceptor::from(Arc::new(server)).into(), Arc::new(client).into())
}

#[tokio::test]
async fn writes_that_come_together_with_a_tls_failure_are_all_taken() {
    const DAMAGED_RECORD: &[u8] = b"\x17\x03\x03\x00\x14twenty bytes of junk";
    for is_alert in [true, false] {
        let (acceptor, connector) = tls_pair();
        let rig = Rig::new(Some(acceptor));
        let (client, served) = rig.connect().await;
        let mut client = connector.connect("gateway".try_into().unwrap(), client).await.unwrap();
        client.write_all(set(1, 0).as_bytes()).await.unwrap();
        rig.await_writes(1).await;
        let ((mut client, mut session), mut records) = (client.into_inner(), Vec::new());
        session.writer().write_all(set(1, 0).repeat(50).as_bytes()).unwrap();
        if is_alert {
            session.read_tls(&mut { DAMAGED_RECORD }).unwrap();
            session.process_new_packets().unwrap_err();
        }
        while session.wants_write() {
            session.write_tls(&mut records).unwrap();
        }
        if !is_alert {
            records.extend(DAMAGED_RECORD);
        }
        client.write_all(&records).await.unwrap();
        timeout(10_000 * MS, served).await.expect("it stays open").unwrap().unwrap();
        assert_eq!(rig.store.started.lock().len(), 51);
        // Nothing can follow an alert, whereas a damaged record may have held writes.
        assert_eq!(rig.shared.cut_short.load(Relaxed), usize::from(!is_alert));
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_loses_its_seat_with_writes_unread_counts_as_a_failure() {
    let rig = Rig::new(None);
    let (mut client, served, _others) = rig.without_room(rig.connect_in_memory()).await;
    send(&mut client, set(0, 0).repeat(50)).await;
    sleep(100 * MS).await;
    served.abort();
    served.await.unwrap_err();
    assert!(rig.has_counted_a_failure().await);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_read_together_with_one_that_has_no_room_starts_at_once() {
    let rig = Rig::new(None);
    let (mut client, _, _others) = rig.without_room(rig.connect_in_memory()).await;
    send(&mut client, set(0, 0).repeat(2) + &set(1, 0)).await;
    rig.await_writes(11).await;
}

#[tokio::test(start_paused = true)]
async fn a_value_that_lies_unread_lives_for_the_touch_that_was_sent_in_time() {
    let rig = Rig::new(None);
    let (mut client, _, others) = rig.without_room(rig.connect_in_memory()).await;
    let (filler, touch) = (set(0, 0).repeat(20), format!("touch {} 600 noreply\r\n", key(1)));
    send(&mut client, format!("{filler}{}{filler}{touch}", set(1, 1))).await;
    sleep(1500 * MS).await;
    let freed_at = clock::now();
    drop(others);
    rig.await_writes(50).await;
    // The store has not seen the touch when it takes the wait from the value's second.
    let timing = rig.store.started.lock().iter().find(|it| shard_of(&it.0.key, 2) == 1).unwrap().1;
    assert!(timing.is_none_or(|it| it.from >= freed_at), "{timing:?}");
}

#[tokio::test]
async fn a_reset_counts_against_a_stop_though_a_reply_meets_it_first() {
    // Quiet writes that wait have no replies of their own.
    let cases = ["", "verbosity 1\r\n"].map(|first| [(first, true), (first, false)]);
    for (first, is_reset) in cases.concat() {
        let rig = Rig::new(None);
        let (mut client, served, others) = rig.connect_without_room().await;
        send(&mut client, first.to_owned() + &quiet_set(0, 1).repeat(30)).await;
        // After a plain close the replies bring a reset too, but all has arrived by then.
        socket2::SockRef::from(&client).set_linger(is_reset.then_some(Duration::ZERO)).unwrap();
        drop(client);
        rig.await_writes(9).await;
        sleep(100 * MS).await;
        drop(others);
        served.await.unwrap().unwrap();
        assert_eq!(rig.shared.cut_short.load(Relaxed), usize::from(is_reset));
    }
}

#[tokio::test]
async fn a_stop_sends_no_close_notify_to_a_client_that_may_have_closed_behind_quiet_writes() {
    for end in ["", "mn\r\n", "version\r\n"] {
        let (acceptor, connector) = tls_pair();
        let rig = Rig::new(Some(acceptor));
        let client = rig.connect().await.0;
        let mut client = connector.connect("gateway".try_into().unwrap(), client).await.unwrap();
        let requests = quiet_set(1, 1) + end;
        client.write_all(requests.as_bytes()).await.unwrap();
        rig.await_writes(1).await;
        rig.shared.stopping_since.get_or_init(clock::now);
        let mut replies = Vec::new();
        let error = client.read_to_end(&mut replies).await.err().map(|it| it.kind());
        assert_eq!(error, (end != "version\r\n").then_some(io::ErrorKind::UnexpectedEof));
        assert_eq!(replies.is_empty(), end.is_empty());
    }
}

#[tokio::test]
async fn a_client_that_closes_before_any_reply_loses_no_quiet_write() {
    let rig = Rig::new(None);
    let (mut client, served, others) = rig.connect_without_room().await;
    send(&mut client, quiet_set(0, 1).repeat(30) + &quiet_set(1, 1000).repeat(300)).await;
    assert_eq!(tcp::unread_bytes(&client), 0);
    drop(client);
    rig.await_writes(9).await;
    sleep(100 * MS).await;
    drop(others);
    served.await.unwrap().unwrap();
    assert_eq!(rig.store.started.lock().len(), 338);
}

#[tokio::test]
async fn a_closed_client_loses_no_quiet_write_though_memory_is_short() {
    let rig = Rig::new(None);
    let (mut client, served, others) = rig.connect_without_room().await;
    let mut hoard = Charge::new(&Account::new(Arc::clone(&rig.shared.pool)));
    hoard.set(129 << 20);
    send(&mut client, quiet_set(0, 1).repeat(300) + &quiet_set(1, 1000).repeat(300)).await;
    assert_eq!(tcp::unread_bytes(&client), 0);
    drop((client, others));
    served.await.unwrap().unwrap();
    assert_eq!(rig.store.started.lock().len(), 608);
}

#[tokio::test]
async fn quiet_writes_that_wait_get_no_reply_and_the_results_of_others_come_in_order() {
    let rig = Rig::new(None);
    let _stalled = Share::new(&rig.shared.background).admit(0, 0, Time::ZERO);
    let mut client = rig.connect().await.0;
    let pair = |number| format!("{}ms {TAKEN_KEY} 1 q ME O{number}\r\nv\r\n", quiet_set(0, 1));
    let (mut input, mut output) = client.split();
    let (requests, mut replies) =
        (String::from_iter((0..4000).map(pair)) + "mn\r\n", String::new());
    tokio::try_join!(output.write_all(requests.as_bytes()), input.read_to_string(&mut replies))
        .unwrap();
    assert!(
        replies == String::from_iter((0..4000).map(|it| format!("NS O{it}\r\n"))),
        "{replies:.99}"
    );
}

#[tokio::test(start_paused = true)]
async fn no_reply_passes_for_the_success_of_a_quiet_write_that_waits() {
    let stored = "STORED\r\n";
    let (meta, classic) = (quiet_set(1, 1).replace(" q", ""), set(1, 0).replace(" noreply", ""));
    for (waiting, awaited, expected) in [
        (quiet_set(0, 1), &meta, "SERVER_ERROR timeout\r\nHD\r\n".to_owned()),
        (quiet_set(0, 1), &classic, format!("SERVER_ERROR timeout\r\n{stored}")),
        // No client takes a later reply for the outcome of this one.
        (set(0, 0), &classic, stored.repeat(2)),
    ] {
        let (mut client, mut replies) = (Rig::new(None).connect_in_memory().0, String::new());
        send(&mut client, waiting + &awaited.repeat(2) + "quit\r\n").await;
        client.read_to_string(&mut replies).await.unwrap();
        assert_eq!(replies, expected);
    }
}

/// It would not be waited for, since its shard has stalled, but for the request behind it.
#[tokio::test(start_paused = true)]
async fn a_quiet_write_has_its_result_if_that_comes_while_a_later_request_waits_for_it() {
    for (behind, expected) in [("mn\r\n", "NS\r\nMN\r\n"), ("mg k\r\n", "NS\r\nEN\r\n")] {
        let limits = Limits { timeout: 3000 * MS, ..Limits::default() };
        let rig = Rig::with(|_| Shared::new(limits, Recorder::default()));
        let shard = shard_of(SLOW_KEY.as_bytes(), 2);
        let _stalled = Share::new(&rig.shared.background).admit(shard, 0, Time::ZERO);
        let (mut client, mut replies) = (rig.connect_in_memory().0, String::new());
        send(&mut client, format!("ms {SLOW_KEY} 1 q ME\r\nv\r\n{behind}quit\r\n")).await;
        client.read_to_string(&mut replies).await.unwrap();
        assert_eq!(replies, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_write_whose_result_comes_too_late_to_be_told_ends_its_connection() {
    let (mut client, mut replies) = (Rig::new(None).connect_in_memory().0, String::new());
    send(&mut client, format!("ms {SLOW_KEY} 1 q ME\r\nv\r\n")).await;
    client.read_to_string(&mut replies).await.unwrap();
    assert_eq!(replies, "");
}

#[tokio::test]
async fn a_dropped_write_sends_no_close_notify_to_a_client_that_may_have_closed() {
    for is_fenced in [false, true] {
        let (rig, mut client, _) = Rig::with_tls_client().await;
        let requests =
            format!("ms {FAILING_KEY} 1 q\r\nv\r\n") + if is_fenced { "mn\r\n" } else { "" };
        client.write_all(requests.as_bytes()).await.unwrap();
        let mut replies = Vec::new();
        let end = client.read_to_end(&mut replies).await.map_err(|it| it.kind());
        assert_eq!(end.err(), (!is_fenced).then_some(io::ErrorKind::UnexpectedEof));
        assert_eq!(replies, b"SERVER_ERROR timeout\r\n");
        assert_eq!(rig.shared.background.dropped(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_room_after_a_hang_up_does_not_put_off_a_stop() {
    let rig = Rig::new(None);
    let (mut client, served, others) = rig.without_room(rig.connect_in_memory()).await;
    send(&mut client, format!("mn\r\n{}", set(0, 0).repeat(20))).await;
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    sleep(4000 * MS).await;
    rig.shared.stopping_since.get_or_init(clock::now);
    drop(others);
    timeout(7000 * MS, served).await.expect("it waits twice as long again").unwrap().unwrap();
    assert_eq!((rig.store.started.lock().len(), rig.shared.cut_short.load(Relaxed)), (28, 0));
}

/// A client whose window was shut for 2 s after a hang-up, and has just opened.
async fn after_a_shut_window() -> (Rig, DuplexStream, Served) {
    let rig = Rig::new(None);
    let (mut client, served, others) = rig.without_room(rig.connect_in_memory()).await;
    send(&mut client, format!("mn\r\n{}", set(0, 0).repeat(100))).await;
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    sleep(2000 * MS).await;
    drop(others);
    rig.await_writes(108).await;
    (rig, client, served)
}

#[tokio::test(start_paused = true)]
async fn writes_that_come_late_after_a_shut_window_are_taken_after_a_hang_up() {
    let (rig, mut client, served) = after_a_shut_window().await;
    // As its kernel would at the next probe.
    sleep(1000 * MS).await;
    send(&mut client, set(1, 0)).await;
    drop(client);
    served.await.unwrap().unwrap();
    assert_eq!(rig.store.started.lock().len(), 109);
}

#[tokio::test(start_paused = true)]
async fn a_stop_does_not_count_its_own_waits_for_room_against_a_client() {
    let rig = Rig::new(None);
    let (mut client, served, mut others) = rig.without_room(rig.connect_in_memory()).await;
    rig.shared.stopping_since.get_or_init(clock::now);
    // This wakes the connection, as a real stop would.
    send(&mut client, set(1, 0)).await;
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    for round in 1..=15 {
        send(&mut client, set(0, 0).repeat(20)).await;
        sleep(120 * MS).await;
        drop(others);
        rig.await_writes(9 + 20 * round).await;
        others = Share::new(&rig.shared.background).admit(0, 65 << 20, Time::ZERO);
    }
    drop(client);
    served.await.unwrap().unwrap();
    assert_eq!(rig.shared.cut_short.load(Relaxed), 0);
}

#[tokio::test]
async fn a_late_result_ends_tls_cleanly_though_the_fence_is_long_in_coming() {
    let (rig, mut client, _) = Rig::with_tls_client().await;
    let frame = |opcode, extras: &[u8], key: &str| {
        let mut header = [0; 24];
        (header[0], header[1], header[3]) = (0x80, opcode, key.len() as u8);
        (header[4], header[11]) = (extras.len() as u8, (extras.len() + key.len()) as u8);
        [&header, extras, key.as_bytes()].concat()
    };
    let (quiet_add, no_op) = (frame(0x12, &[0; 8], SLOW_KEY), frame(0x0a, &[], ""));
    client.write_all(&quiet_add).await.unwrap();
    sleep(4500 * MS).await;
    client.write_all(&no_op).await.unwrap();
    timeout(10_000 * MS, client.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    assert_eq!(rig.shared.background.dropped(), 0);
}
