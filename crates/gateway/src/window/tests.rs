use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Waker;

use bytes::Bytes;
use futures_lite::future::poll_once;
use futures_lite::stream;
use futures_util::future::join_all;
use oncue::{Outcome, Refusal};
use oncue_cache::{Portion, Reply, Retry, Write, shard_of};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream, duplex};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep};

use super::limit::BYTES_MIN;
use super::*;
use crate::background::{Permit, Share};
use crate::seats::Progress;
use crate::tests::serve_in_memory;
use crate::{Call, Limits, Portions, Shared, Store, serve_one, serve_tcp};

const TIMEOUT: Duration = Duration::from_millis(40);
const MS: Duration = Duration::from_millis(1);

/// The window's sizes over many round trips, once it has settled, if they take these times.
fn settled_sizes(time_of: impl Fn(usize) -> Duration) -> (usize, usize) {
    let (mut limit, mut now, mut sizes) = (Limit::new(TIMEOUT), Time::ZERO, Vec::new());
    for _ in 0..2000 {
        let began_at = now;
        now = now + time_of(limit.bytes());
        limit.note((began_at, now), true, true);
        sizes.push(limit.bytes());
    }
    (sizes[1000..].iter().sum::<usize>() / 1000, *sizes[1000..].iter().max().unwrap())
}

#[test]
fn the_window_holds_what_the_store_saves_in_a_quarter_of_a_timeout() {
    let (mean, most) = settled_sizes(|bytes| MS * (1 + bytes / 200_000) as u32);
    assert!(mean > 1_500_000 && most < 2_500_000, "{mean} and {most}");
}

/// The mean window and the slowest write, once it has settled, if the writes of each round take
/// from half to one and a half times what `time_of` gives for its number and size.
fn with_spread(time_of: impl Fn(u32, usize) -> Duration) -> (usize, Duration) {
    let (mut limit, mut now, mut total, mut worst) = (Limit::new(TIMEOUT), Time::ZERO, 0, MS);
    for round in 0..2000 {
        let (began_at, mean) = (now, time_of(round, limit.bytes()));
        now = now + mean * 3 / 2;
        if limit.bytes() > BYTES_MIN {
            limit.note((began_at - mean / 4, began_at + mean / 4), true, true);
            limit.note((began_at - mean / 4, now - mean / 4), true, true);
        }
        limit.note((now - mean, now), true, true);
        if round >= 1000 {
            (total, worst) = (total + limit.bytes(), worst.max(mean * 3 / 2));
        }
    }
    (total / 1000, worst)
}

#[test]
fn a_store_that_at_times_has_a_third_of_its_rate_saves_all_of_the_window_in_time() {
    let slowness = |round| if round % 50 == 49 { 3 } else { 1 };
    let (mean, worst) =
        with_spread(|round, bytes| (MS + MS * bytes as u32 / 20_000) * slowness(round));
    assert!(worst < TIMEOUT * 3 / 4 && mean > 40_000, "{worst:?} with {mean}");
}

#[test]
fn times_that_spread_whatever_the_load_do_not_keep_the_window_small() {
    let (mean, _) = with_spread(|_, bytes| 6 * MS + MS * bytes as u32 / 200_000);
    assert!(mean > 600_000, "{mean}");
}

#[test]
fn a_flush_that_is_slow_whatever_the_load_does_not_keep_the_window_at_its_least() {
    let (mean, most) = settled_sizes(|bytes| MS * (11 + bytes / 50_000) as u32);
    assert!(mean > 20 * BYTES_MIN && most < 400_000, "{mean} and {most}");
}

#[test]
fn a_flush_of_over_half_of_a_timeout_is_given_one_write_at_a_time() {
    assert_eq!(settled_sizes(|_| 25 * MS), (BYTES_MIN, BYTES_MIN));
}

#[tokio::test(start_paused = true)]
async fn connections_take_turns_and_one_that_is_held_up_otherwise_leaves_the_line() {
    let (window, now) = (Window::new(TIMEOUT), clock::now() + Duration::from_secs(60));
    let [mut first, mut deaf, mut last] = [(); 3].map(|()| Pacer::new(&window));
    let poll = |pacer: &mut Pacer| {
        let has_room = pacer.poll_room(&mut Context::from_waker(Waker::noop()), true, now);
        pacer.suspend();
        has_room
    };
    let ticket = window.take(BYTES_MIN, now);
    assert!(!poll(&mut first) && !poll(&mut deaf) && !poll(&mut last));
    ticket.give_back(true, now);
    assert!(!poll(&mut last) && poll(&mut first) && !poll(&mut first));
    deaf.suspend();
    assert!(poll(&mut last) && poll(&mut first));
}

/// Has two shards. Each write takes a moment, and the first shard may be away.
#[derive(Clone, Default)]
struct Disk(Arc<(AtomicBool, AtomicUsize, AtomicUsize)>);

impl Disk {
    fn set_away(&self, is_away: bool) {
        self.0.0.store(is_away, Relaxed);
    }

    fn most_bytes_under_way(&self) -> usize {
        self.0.2.load(Relaxed)
    }
}

impl Store for Disk {
    fn shards(&self) -> usize {
        2
    }

    fn write_by(&self, deadline: Time, shard: usize, write: Write) -> Call<Outcome<Reply>> {
        self.write_retrying(deadline, shard, write, Retry::Briefly)
    }

    fn write_retrying(
        &self,
        deadline: Time,
        shard: usize,
        write: Write,
        retry: Retry,
    ) -> Call<Outcome<Reply>> {
        let (disk, bytes) = (Arc::clone(&self.0), write.value_bytes());
        disk.2.fetch_max(disk.1.fetch_add(bytes, Relaxed) + bytes, Relaxed);
        Box::pin(async move {
            sleep(MS).await;
            while shard == 0 && disk.0.load(Relaxed) {
                if retry == Retry::Briefly && deadline < clock::now() {
                    return Outcome::Busy(Refusal::Deadline);
                }
                sleep(5 * MS).await;
            }
            disk.1.fetch_sub(bytes, Relaxed);
            Outcome::Response(Ok(Reply::Stored { cas: 1 }))
        })
    }

    fn read_by(&self, _: Time, keys: Vec<Bytes>) -> Portions {
        let outcome = Outcome::Response(Ok(vec![None; keys.len()]));
        Box::pin(stream::once(Portion { indexes: (0..keys.len()).collect(), outcome }))
    }
}

fn sets(count: usize, bytes: usize, ending: &str) -> String {
    let value = "v".repeat(bytes);
    (0..count).map(|key| format!("set k{key} 0 0 {bytes}{ending}\r\n{value}\r\n")).collect()
}

/// Sends the requests on a new connection, which is served once its socket holds much of them.
async fn ask(shared: &Arc<Shared>, disk: &Disk, requests: String) -> Vec<String> {
    let (input, mut output) = tokio::io::split(serve_in_memory(shared, disk.clone()).0);
    let mut send = Box::pin(async move {
        output.write_all(requests.as_bytes()).await?;
        output.shutdown().await
    });
    if poll_once(&mut send).await.is_none() {
        tokio::spawn(send);
    }
    let (mut lines, mut replies) = (BufReader::new(input).lines(), Vec::new());
    while let Some(line) = lines.next_line().await.unwrap() {
        replies.push(line);
    }
    replies
}

fn gateway(timeout: Duration) -> (Arc<Shared>, Disk) {
    let (disk, limits) = (Disk::default(), Limits { timeout, ..Limits::default() });
    (Arc::new(Shared::new(limits, disk.clone())), disk)
}

#[tokio::test(start_paused = true)]
async fn loaders_share_one_window_however_many_they_are() {
    for ending in ["", " noreply"] {
        let (shared, disk) = gateway(Duration::from_secs(60));
        let held = shared.window.take(1 << 30, clock::now() + Duration::from_secs(60));
        let loads = join_all((0..20).map(|_| ask(&shared, &disk, sets(100, 4000, ending))));
        let release = async {
            sleep(200 * MS).await;
            // Each has read the write by which it was known as a load.
            assert!(disk.most_bytes_under_way() <= 20 * 4000);
            held.give_back(true, clock::now());
        };
        let (replies, ()) = tokio::join!(loads, release);
        assert_eq!(replies.concat(), vec!["STORED"; if ending.is_empty() { 2000 } else { 0 }]);
        assert!(
            disk.most_bytes_under_way() <= shared.window.limit_bytes().max(BOLD_BYTES) + 21 * 4000
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_pipeline_and_a_lone_large_value_do_not_wait_for_the_window() {
    let (shared, disk) = gateway(Duration::from_secs(60));
    let _held = shared.window.take(1 << 30, clock::now() + Duration::from_secs(600));
    for (count, bytes) in [(32, 990), (1, 1_000_000)] {
        let replies =
            tokio::time::timeout(20_000 * MS, ask(&shared, &disk, sets(count, bytes, "")));
        assert_eq!(replies.await.unwrap(), vec!["STORED"; count]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_bulk_load_waits_once_for_a_dead_shard_and_saves_all_the_rest() {
    let (shared, disk) = gateway(Duration::from_secs(2));
    disk.set_away(true);
    let began = Instant::now();
    let replies = ask(&shared, &disk, sets(5000, 1000, "")).await;
    assert!(began.elapsed() < Duration::from_secs(20), "it waits again and again");
    assert_eq!(replies.len(), 5000);
    for (key, reply) in replies.iter().enumerate() {
        let is_dead = shard_of(format!("k{key}").as_bytes(), 2) == 0;
        assert!(
            reply.starts_with(if is_dead { "SERVER_ERROR " } else { "STORED" }),
            "{key}: {reply}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_stall_fails_only_the_writes_of_a_bulk_load_that_are_under_way() {
    let (shared, disk) = gateway(TIMEOUT);
    let stall = async {
        while disk.most_bytes_under_way() < 40_000 {
            sleep(MS).await;
        }
        disk.set_away(true);
        sleep(2 * TIMEOUT).await;
        disk.set_away(false);
    };
    let (replies, ()) = tokio::join!(ask(&shared, &disk, sets(5000, 4000, "")), stall);
    let failed = replies.iter().filter(|reply| *reply != "STORED").count();
    assert!(replies.len() == 5000 && failed <= 128, "{failed} failed");
}

#[tokio::test(start_paused = true)]
async fn others_writes_to_a_dead_shard_hold_up_no_connection_that_uses_a_live_one() {
    let (shared, disk) = gateway(Duration::from_secs(60));
    let others = crate::background::Share::new(&shared.background);
    let _waiting = Vec::from_iter((0..100).map(|_| others.admit(0, 1_000_000, clock::now())));
    let key_in =
        |shard| (0..).map(|it| format!("k{it}")).find(|it| shard_of(it.as_bytes(), 2) == shard);
    let [dead, live] = [0, 1].map(|shard| key_in(shard).unwrap());
    assert!(!shared.background.has_room_for(dead.as_bytes(), 500_000));
    let requests =
        format!("set {live} 0 0 500000 noreply\r\n{}\r\nget {live}\r\n", "v".repeat(500_000));
    let replies = tokio::time::timeout(20_000 * MS, ask(&shared, &disk, requests)).await;
    assert_eq!(replies.expect("the connection is not read"), ["END"]);
}

/// A gateway whose first shard is away, and whose backlog is full of others' writes to that.
fn full_gateway() -> (Arc<Shared>, Disk, Permit, [String; 2]) {
    let (shared, disk) = gateway(Duration::from_secs(2));
    disk.set_away(true);
    let waiting = Share::new(&shared.background).admit(0, 65 << 20, Time::ZERO);
    let key_in =
        |shard| (0..).map(|it| format!("k{it}")).find(|it| shard_of(it.as_bytes(), 2) == shard);
    (shared, disk, waiting, [0, 1].map(|shard| key_in(shard).unwrap()))
}

#[tokio::test(start_paused = true)]
async fn a_full_backlog_holds_up_no_request_that_adds_nothing_to_a_dead_shard() {
    let (shared, disk, _waiting, [dead, live]) = full_gateway();
    let set = |key, bytes| format!("set {key} 0 0 {bytes} noreply\r\n{}\r\n", "v".repeat(bytes));
    let rest = set(&live, 1) + &set(&live, 50_000) + &format!("get {live}\r\n");
    let replies = ask(&shared, &disk, set(&dead, 4000).repeat(2) + &rest.repeat(10));
    let replies = tokio::time::timeout(20_000 * MS, replies).await;
    assert_eq!(replies.expect("the connection is not read"), ["END"; 10]);
}

#[tokio::test(start_paused = true)]
async fn writes_that_a_full_backlog_has_no_room_for_wait_and_are_all_taken_later() {
    let (shared, disk, waiting, [dead, _]) = full_gateway();
    let large = format!("set {dead} 0 0 9000 noreply\r\n{}", "v".repeat(9000));
    let writes = [format!("delete {dead} noreply"), "flush_all noreply".into(), large];
    let loads = writes.map(|write| ask(&shared, &disk, format!("{write}\r\n").repeat(200)));
    let recovery = async {
        sleep(300 * MS).await;
        assert!(shared.background.writes() < 30);
        disk.set_away(false);
        drop(waiting);
    };
    tokio::join!(join_all(loads), recovery);
    while shared.background.writes() > 0 {
        sleep(MS).await;
    }
    let stats = ask(&shared, &disk, "stats\r\n".into()).await;
    for line in ["STAT cmd_set 200", "STAT cmd_flush 200"] {
        assert!(stats.contains(&line.into()), "{stats:?}");
    }
}

#[tokio::test]
#[ignore = "known bug: a-full-backlog-stops-its-connection"]
async fn a_read_behind_a_full_backlog_of_noreply_writes_is_answered() {
    let (disk, (client, stream)): (Disk, (DuplexStream, _)) = (Disk::default(), duplex(8 << 20));
    disk.set_away(true);
    tokio::spawn(serve_one(stream, disk, Limits::default()));
    let mut client = BufReader::new(client);
    client.write_all((sets(80_000, 1, " noreply") + "get x\r\n").as_bytes()).await.unwrap();
    let reply = tokio::time::timeout(10_000 * MS, client.lines().next_line()).await;
    assert_eq!(reply.expect("the connection is not read").unwrap().unwrap(), "END");
}

/// Counts reads, and answers none.
#[derive(Clone, Default)]
struct Distant(Arc<AtomicUsize>);

impl Store for Distant {
    fn shards(&self) -> usize {
        1
    }

    fn write_by(&self, _: Time, _: usize, _: Write) -> Call<Outcome<Reply>> {
        unreachable!("it is only read")
    }

    fn write_retrying(&self, _: Time, _: usize, _: Write, _: Retry) -> Call<Outcome<Reply>> {
        unreachable!("it is only read")
    }

    fn read_by(&self, _: Time, keys: Vec<Bytes>) -> Portions {
        self.0.fetch_add(keys.len(), Relaxed);
        Box::pin(stream::pending())
    }
}

/// The gateway's first read from the socket brings five of these requests.
#[tokio::test]
async fn a_long_pipeline_starts_only_a_few_reads_of_unknown_size() {
    assert_eq!(reads_started(100, 19).await, 5);
}

/// How many reads a new connection starts, of so many `gets`, while none is answered.
async fn reads_started(gets: usize, key_bytes: usize) -> usize {
    let store = Distant::default();
    let limits = Limits { timeout: Duration::from_secs(60), ..Limits::default() };
    let shared = Shared::new(limits, store.clone());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let gets = String::from_iter((0..gets).map(|key| format!("get {key:0key_bytes$}\r\n")));
    client.write_all(gets.as_bytes()).await.unwrap();
    let stream = listener.accept().await.unwrap().0;
    let serving = serve_tcp(stream, store.clone(), &shared, Progress::default());
    assert!(tokio::time::timeout(500 * MS, serving).await.is_err());
    store.0.load(Relaxed)
}

#[tokio::test]
async fn a_short_pipeline_starts_all_of_its_reads_and_a_long_one_few_whatever_its_keys() {
    for (key_bytes, few) in [(2, 5), (250, 4)] {
        assert_eq!(reads_started(32, key_bytes).await, 32);
        assert_eq!(reads_started(33, key_bytes).await, few);
    }
}
