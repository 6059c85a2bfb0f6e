use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use futures_lite::stream;
use futures_util::future::{FutureExt, join_all};
use oncue::Outcome;
use oncue_cache::{Portion, Reply, Write};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream, duplex};
use tokio::time::Instant;

use super::*;
use crate::connection::Connection;
use crate::seats::Progress;
use crate::socket::in_memory;
use crate::{Call, FailedReads, Limits, Portions, Shared, Store};

const WORK: Duration = Duration::from_millis(20);
const BUSY: &str = "SERVER_ERROR busy";

/// Has no keys. A read of `slow` keeps the thread for [`WORK`], and one of `dead` never ends.
#[derive(Clone, Default)]
struct Costly {
    calls: Arc<AtomicUsize>,
    write_deadlines: Arc<oncue_sync::plain::Mutex<Vec<Time>>>,
}

impl Store for Costly {
    fn shards(&self) -> usize {
        1
    }

    fn write_by(&self, deadline: Time, _: usize, _: Write) -> Call<Outcome<Reply>> {
        self.write_deadlines.lock().push(deadline);
        self.calls.fetch_add(1, Relaxed);
        Box::pin(async { Outcome::Response(Ok(Reply::NotFound)) })
    }

    fn read_by(&self, _: Time, keys: Vec<Bytes>) -> Portions {
        self.calls.fetch_add(1, Relaxed);
        match &keys[0][..] {
            // The clock moves at the first poll.
            b"slow" => _ = tokio::time::advance(WORK).now_or_never(),
            b"dead" => return Box::pin(stream::pending()),
            _ => {}
        }
        let outcome = Outcome::Response(Ok(vec![None; keys.len()]));
        Box::pin(stream::once(Portion { indexes: (0..keys.len()).collect(), outcome }))
    }
}

type Client = BufReader<DuplexStream>;

/// Clients of one gateway, whose connections are all waiting for input.
async fn connect(store: &Costly, timeout: Duration, count: usize) -> Vec<Client> {
    let shared = Shared::new(Limits { timeout, ..Limits::default() }, store.clone());
    let shared = Arc::new(Shared { failed_reads: FailedReads::Reply, ..shared });
    connect_to(&shared, store, count).await
}

async fn connect_to(shared: &Arc<Shared>, store: &Costly, count: usize) -> Vec<Client> {
    let mut clients = Vec::new();
    for _ in 0..count {
        let ((client, stream), store, shared) = (duplex(1 << 20), store.clone(), shared.clone());
        tokio::spawn(async move {
            Connection::serve(in_memory(stream), clock::now(), store, &shared, Progress::default())
                .await
        });
        let mut client = BufReader::new(client);
        ask(&mut client, "mn\r\n").await;
        clients.push(client);
    }
    clients
}

/// Each request has one line, and so has its reply.
async fn ask(client: &mut Client, requests: &str) -> Vec<String> {
    client.write_all(requests.as_bytes()).await.unwrap();
    let (mut lines, mut replies) = (client.lines(), Vec::new());
    for _ in requests.lines() {
        replies.push(lines.next_line().await.unwrap().unwrap());
    }
    replies
}

/// The crowd is a task of its own, so that it sends all at once.
async fn ask_all(mut clients: Vec<Client>, request: &'static str) -> Vec<String> {
    let all = async move { join_all(clients.iter_mut().map(|it| ask(it, request))).await.concat() };
    tokio::spawn(tokio::task::unconstrained(all)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn what_the_threads_cannot_start_in_time_is_refused_and_costs_no_call() {
    let (store, timeout) = (Costly::default(), Duration::from_secs(4));
    let crowd = connect(&store, timeout, 600).await;
    let sent_at = Instant::now();
    let replies = ask_all(crowd, "get slow\r\n").await;
    assert!(sent_at.elapsed() < 2 * timeout, "{:?}", sent_at.elapsed());
    let count = |line| replies.iter().filter(|reply| *reply == line).count();
    assert!(count("END") > 0 && count("END") + count(BUSY) == replies.len());
    assert_eq!(store.calls.load(Relaxed), count("END"));
}

#[tokio::test(start_paused = true)]
async fn by_default_a_lone_get_that_is_refused_has_the_end_of_its_connection() {
    let (store, timeout) = (Costly::default(), Duration::from_secs(4));
    let shared = Arc::new(Shared::new(Limits { timeout, ..Limits::default() }, store.clone()));
    let get = |mut client: Client| async move {
        client.write_all(b"get slow\r\n").await.unwrap();
        client.lines().next_line().await.unwrap()
    };
    let crowd = join_all(connect_to(&shared, &store, 600).await.into_iter().map(get));
    let replies = tokio::spawn(tokio::task::unconstrained(crowd)).await.unwrap();
    let served = Vec::from_iter(replies.into_iter().flatten());
    assert!(served.len() < 600 && served == vec!["END"; store.calls.load(Relaxed)], "{served:?}");
    assert_eq!(shared.stats.failures() as usize, 600 - served.len());
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_can_be_served_in_time_is_served_whole() {
    let crowd = connect(&Costly::default(), Duration::from_secs(20), 100).await;
    assert!(ask_all(crowd, "get slow\r\n").await.iter().all(|reply| reply == "END"));
}

/// Each turn takes a hundredth of the timeout, and four requests come in that time.
#[tokio::test(start_paused = true)]
async fn in_a_lasting_flood_most_turns_go_to_requests_that_have_most_of_their_time_left() {
    let timeout = Duration::from_secs(40);
    let (turns, mut requests) = (Arc::new(Turns::new(timeout)), tokio::task::JoinSet::new());
    for _ in 0..2_000 {
        let turns = Arc::clone(&turns);
        requests.spawn(async move {
            let read_at = Instant::now();
            let _turn = turns.wait(clock::now() + timeout).await?;
            let waited = read_at.elapsed();
            tokio::time::sleep(timeout / 100).await;
            Some(waited)
        });
        tokio::time::sleep(timeout / 400).await;
    }
    let waits = Vec::from_iter(requests.join_all().await.into_iter().flatten());
    let prompt = waits.iter().filter(|&&it| it <= timeout / 4).count();
    assert!(waits.len() >= 1_000 && prompt >= waits.len() * 8 / 10, "{prompt} of {}", waits.len());
}

#[tokio::test(start_paused = true)]
async fn a_request_to_a_dead_shard_keeps_no_turn() {
    let mut crowd = connect(&Costly::default(), Duration::from_secs(20), 100).await;
    let mut last = crowd.pop().unwrap();
    for (client, key) in crowd.iter_mut().zip(["slow"].into_iter().chain(["dead"; 98])) {
        client.write_all(format!("get {key}\r\n").as_bytes()).await.unwrap();
    }
    assert_eq!(ask(&mut last, "get well\r\n").await, ["END"]);
}

/// A wait for each 128 bytes of this would be minutes.
#[tokio::test(start_paused = true)]
async fn a_long_pipeline_waits_once_at_a_full_gateway_and_is_served_when_that_has_passed() {
    let timeout = Duration::from_secs(4);
    let mut crowd = connect(&Costly::default(), timeout, 401).await;
    let mut last = crowd.pop().unwrap();
    let press = |mut client: Client| async move {
        loop {
            ask(&mut client, "get slow\r\n").await;
        }
    };
    let mut crowd = tokio::task::JoinSet::<()>::from_iter(crowd.into_iter().map(press));
    tokio::time::sleep(WORK).await;
    let requests = String::from_iter((0..3000).map(|key| format!("mg key:{key}\r\n")));
    let replies = tokio::time::timeout(2 * timeout, ask(&mut last, &requests)).await;
    assert!(replies.expect("it waits again and again").iter().all(|it| it == BUSY || it == "EN"));
    crowd.shutdown().await;
    tokio::time::sleep(timeout).await;
    assert!(ask(&mut last, &requests).await.iter().all(|reply| reply == "EN"));
}

#[tokio::test(start_paused = true)]
async fn a_lone_request_passes_a_crowd_of_large_ones() {
    let store = Costly::default();
    let mut crowd = connect(&store, Duration::from_secs(60), 301).await;
    let mut last = crowd.pop().unwrap();
    let request = format!("get slow{}\r\n", " k".repeat(STEPS_PER_PASS));
    tokio::spawn(ask_all(crowd, request.leak()));
    while store.calls.load(Relaxed) < 20 {
        tokio::time::sleep(WORK).await;
    }
    assert_eq!(ask(&mut last, "get well\r\n").await, ["END"]);
    assert!(store.calls.load(Relaxed) < 200, "it waited for the others");
}

/// All that is read together has one timeout, however long it takes to do in turn.
#[tokio::test(start_paused = true)]
async fn what_follows_a_long_line_stays_in_the_socket_though_the_threads_are_behind() {
    for keys in [2000, 2500, 3000] {
        let store = Costly::default();
        let limits = Limits { timeout: Duration::from_secs(600), ..Limits::default() };
        let shared = Arc::new(Shared::new(limits, store.clone()));
        let mut client = connect_to(&shared, &store, 1).await.remove(0);
        let _anothers_turn = shared.turns.free.acquire().await;
        let requests = format!("get dead{}\r\n{}", " k".repeat(keys), "delete x\r\n".repeat(999));
        client.write_all(requests.as_bytes()).await.unwrap();
        while store.calls.load(Relaxed) == 0 {
            tokio::time::sleep(WORK).await;
        }
        // A short pipeline, and one read more.
        assert!(store.calls.load(Relaxed) <= 32 + 13, "{:?} were read", store.calls);
    }
}

#[tokio::test(start_paused = true)]
async fn the_line_of_a_short_pipeline_waits_for_its_thread_only_once() {
    let (store, (mut client, stream)) = (Costly::default(), duplex(1 << 20));
    client.write_all(format!("get{}\r\n", " profile:1".repeat(3000)).as_bytes()).await.unwrap();
    let limits = Limits { timeout: Duration::from_secs(600), ..Limits::default() };
    futures_lite::future::poll_once(crate::serve_one(stream, store.clone(), limits)).await;
    assert_eq!(store.calls.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn a_short_pipeline_waits_for_its_turn_in_the_socket_and_has_one_timeout_all_the_same() {
    let store = Costly::default();
    let limits = Limits { timeout: Duration::from_secs(600), ..Limits::default() };
    let shared = Arc::new(Shared::new(limits, store.clone()));
    let mut client = connect_to(&shared, &store, 1).await.remove(0);
    let all_turns = shared.turns.free.acquire_many(shared.turns.count as u32).await;
    let requests = format!("delete {}\r\n", "k".repeat(200)).repeat(32);
    let release = async {
        tokio::time::sleep(WORK).await;
        let (.., bytes_read) = shared.stats.counts().find(|it| it.0 == "bytes_read").unwrap();
        assert!(bytes_read < 1000, "{bytes_read} bytes were read");
        drop(all_turns);
    };
    assert_eq!(tokio::join!(ask(&mut client, &requests), release).0, ["NOT_FOUND"; 32]);
    let deadlines = store.write_deadlines.lock();
    assert!(deadlines.iter().all(|&it| it == deadlines[0]));
}
