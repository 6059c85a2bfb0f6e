use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures_lite::future::poll_once;
use futures_lite::stream;
use oncue::{Outcome, Time};
use oncue_cache::{Change, Portion, Reply, Write};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::Notify;

use crate::connection::Connection;
use crate::seats::Progress;
use crate::socket::in_memory;
use crate::turns::{TURNS_PER_THREAD, Turn};
use crate::{Call, Limits, Portions, Shared, Store, clock, serve_one};

const GET: u8 = 0x00;
const INCREMENT: u8 = 0x05;
const NO_OP: u8 = 0x0a;
const GET_WITH_KEY: u8 = 0x0c;
const GET_WITH_KEY_QUIETLY: u8 = 0x0d;
const SET_QUIETLY: u8 = 0x11;
const DELETE_QUIETLY: u8 = 0x14;
const NOT_FOUND: u8 = 0x01;
const READ_FAILED: u8 = 0x84;

/// Reads of `bad` time out. A delete has the given outcome, once another write has run.
#[derive(Clone)]
struct Faulty(Outcome<Reply>, Arc<Notify>);

impl Store for Faulty {
    fn shards(&self) -> usize {
        1
    }

    fn write_by(&self, _: Time, _: usize, write: Write) -> Call<Outcome<Reply>> {
        let Self(outcome, has_run) = self.clone();
        Box::pin(async move {
            if write.change == Change::Delete {
                has_run.notified().await;
                return outcome;
            }
            has_run.notify_one();
            let reply = Reply::Counted { number: 1, cas: 1, old_ttl_s: None, is_new: false };
            Outcome::Response(Ok(reply))
        })
    }

    fn read_by(&self, _: Time, keys: Vec<Bytes>) -> Portions {
        Box::pin(stream::iter(keys.into_iter().enumerate().map(|(index, key)| {
            let outcome =
                if key == "bad" { Outcome::Timeout } else { Outcome::Response(Ok(vec![None])) };
            Portion { indexes: vec![index], outcome }
        })))
    }
}

fn connect(outcome_of_delete: Outcome<Reply>, timeout: Duration) -> DuplexStream {
    let ((client, stream), store) = (duplex(1 << 20), Faulty(outcome_of_delete, Arc::default()));
    tokio::spawn(serve_one(stream, store, Limits { timeout, ..Limits::default() }));
    client
}

fn request(opcode: u8, extras_bytes: u8, key: &str) -> Vec<u8> {
    let mut bytes = vec![0; 24 + usize::from(extras_bytes)];
    bytes[..5].copy_from_slice(&[0x80, opcode, 0, key.len() as u8, extras_bytes]);
    bytes[11] = extras_bytes + key.len() as u8;
    [&bytes, key.as_bytes()].concat()
}

/// The opcode and the status of the next reply, unless the gateway has hung up.
async fn reply(client: &mut DuplexStream) -> Option<(u8, u8)> {
    let mut header = [0; 24];
    client.read_exact(&mut header).await.ok()?;
    client.read_exact(&mut vec![0; header[11].into()]).await.unwrap();
    Some((header[1], header[7]))
}

#[tokio::test(start_paused = true)]
async fn a_count_that_has_run_gets_a_reply_though_a_quiet_write_ends_its_connection() {
    for outcome in [Outcome::Response(Ok(Reply::NotFound)), Outcome::Timeout] {
        let timeout = Duration::from_secs(1);
        let mut client = connect(outcome, timeout);
        client.write_all(&request(DELETE_QUIETLY, 0, "k")).await.unwrap();
        tokio::time::sleep(timeout * 3 / 2).await;
        client.write_all(&request(INCREMENT, 20, "n")).await.unwrap();
        while reply(&mut client).await.expect("its client would send it again").0 != INCREMENT {}
    }
}

/// While these are held, the gateway is crowded.
async fn take_all_turns(shared: &Shared) -> Vec<Turn<'_>> {
    let mut turns = Vec::new();
    for _ in 0..TURNS_PER_THREAD {
        turns.push(shared.turns.wait(clock::now() + 60 * shared.timeout).await.unwrap());
    }
    turns
}

#[tokio::test(start_paused = true)]
async fn a_count_that_waits_for_a_turn_as_its_connection_is_cut_does_not_run_unanswered() {
    for outcome in [Outcome::Response(Ok(Reply::NotFound)), Outcome::Timeout] {
        let (timeout, has_run) = (Duration::from_secs(1), Arc::new(Notify::new()));
        let (store, (mut client, stream)) =
            (Faulty(outcome, Arc::clone(&has_run)), duplex(1 << 10));
        let shared = Shared::new(Limits { timeout, ..Limits::default() }, store.clone());
        let (stream, progress) = (in_memory(stream), Progress::default());
        let mut serving = pin!(Connection::serve(stream, clock::now(), store, &shared, progress));
        client.write_all(&request(DELETE_QUIETLY, 0, "k")).await.unwrap();
        tokio::time::timeout(timeout * 3 / 2, &mut serving).await.unwrap_err();

        let turns = take_all_turns(&shared).await;
        client.write_all(&request(INCREMENT, 20, "n")).await.unwrap();
        assert!(poll_once(&mut serving).await.is_none());
        has_run.notify_waiters();
        assert!(poll_once(&mut serving).await.is_none());
        drop(turns);

        client.shutdown().await.unwrap();
        serving.await.unwrap();
        assert_eq!(reply(&mut client).await, None);
        assert!(poll_once(has_run.notified()).await.is_none(), "its client would send it again");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_batch_that_ends_with_a_read_has_one_error_and_keeps_its_connection() {
    let mut client = connect(Outcome::Timeout, Duration::from_secs(60));
    for count in [1, 3, 5000] {
        let quiet = ["bad", "good"].map(|key| request(GET_WITH_KEY_QUIETLY, 0, key));
        let batch = [quiet.concat().repeat(count), request(GET_WITH_KEY, 0, "good")];
        client.write_all(&batch.concat()).await.unwrap();
        assert_eq!(reply(&mut client).await, Some((GET_WITH_KEY, READ_FAILED)));
        client.write_all(&request(GET, 0, "good")).await.unwrap();
        assert_eq!(reply(&mut client).await, Some((GET, NOT_FOUND)));
    }
}

#[tokio::test(start_paused = true)]
async fn any_other_failed_batch_has_its_error_and_then_the_end() {
    let mut marked = request(GET_WITH_KEY, 0, "good");
    marked[12] = 1;
    for end in [request(NO_OP, 0, ""), request(GET, 0, "good"), marked, Vec::new()] {
        let mut client = connect(Outcome::Timeout, Duration::from_secs(60));
        let requests = [request(NO_OP, 0, ""), request(GET_WITH_KEY_QUIETLY, 0, "bad"), end];
        client.write_all(&requests.concat()).await.unwrap();
        assert_eq!(reply(&mut client).await, Some((NO_OP, 0)));
        assert_eq!(reply(&mut client).await, Some((GET_WITH_KEY_QUIETLY, READ_FAILED)));
        assert_eq!(reply(&mut client).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_failed_read_of_libmemcached_has_the_end_in_place_of_its_error() {
    for (opcode, opaque, has_error) in [
        (GET_WITH_KEY, [0, 1, 0, 0], false),
        (GET_WITH_KEY_QUIETLY, [7, 0, 0, 0], false),
        (GET_WITH_KEY, [0, 1, 0, 1], true),
        (GET_WITH_KEY, [0; 4], true),
        (GET, [0, 1, 0, 0], true),
    ] {
        let mut client = connect(Outcome::Timeout, Duration::from_secs(60));
        let mut requests = [request(GET_WITH_KEY, 0, "good"), request(opcode, 0, "bad")];
        requests.iter_mut().for_each(|it| it[12..16].copy_from_slice(&opaque));
        client.write_all(&requests.concat()).await.unwrap();
        assert_eq!(reply(&mut client).await, Some((GET_WITH_KEY, NOT_FOUND)));
        assert_eq!(reply(&mut client).await, has_error.then_some((opcode, READ_FAILED)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_binary_read_of_libmemcached_is_no_miss_when_its_count_wraps() {
    let mut client = connect(Outcome::Timeout, Duration::from_secs(60));
    let mut requests = [request(GET_WITH_KEY, 0, "good"), request(GET_WITH_KEY, 0, "bad")];
    requests[0][12..16].copy_from_slice(&[0xff, 0xff, 0, 0]);
    requests[1][12..16].copy_from_slice(&[0; 4]);
    client.write_all(&requests.concat()).await.unwrap();
    assert_eq!(reply(&mut client).await, Some((GET_WITH_KEY, NOT_FOUND)));
    assert_eq!(reply(&mut client).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_first_read_with_an_opaque_of_0_has_an_error_that_libmemcached_passes_over() {
    let mut client = connect(Outcome::Timeout, Duration::from_secs(60));
    for opcode in [SET_QUIETLY, GET_WITH_KEY] {
        client.write_all(&request(GET_WITH_KEY, 0, "bad")).await.unwrap();
        assert_eq!(reply(&mut client).await, Some((opcode, READ_FAILED)));
    }
    let mut counted = request(NO_OP, 0, "");
    counted[13] = 1;
    for end in [counted, Vec::new()] {
        let mut client = connect(Outcome::Timeout, Duration::from_secs(60));
        client.write_all(&[request(GET_WITH_KEY_QUIETLY, 0, "bad"), end].concat()).await.unwrap();
        assert_eq!(reply(&mut client).await, Some((SET_QUIETLY, READ_FAILED)));
        assert_eq!(reply(&mut client).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_that_times_out_has_its_close_in_the_same_step() {
    let (store, (mut client, stream)) = (Faulty(Outcome::Timeout, Arc::default()), duplex(1 << 10));
    let shared = Shared::new(Limits::default(), store.clone());
    let requests = [request(DELETE_QUIETLY, 0, "k"), request(NO_OP, 0, "")];
    client.write_all(&requests.concat()).await.unwrap();
    let (stream, progress) = (in_memory(stream), Progress::default());
    let mut serving = pin!(Connection::serve(stream, clock::now(), store, &shared, progress));
    poll_fn(|context| {
        assert!(serving.as_mut().poll(context).is_pending());
        if shared.stats.failures() > 0 { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    assert_eq!(poll_once(reply(&mut client)).await, Some(None));
}
