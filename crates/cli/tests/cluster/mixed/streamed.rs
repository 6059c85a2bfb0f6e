//! Streams to the forwarded service, from tonic on oncue and through the gRPC gateway, while those
//! suffer their faults. Some readers are slow, some cancel, and some streams run out of time.
//!
//! What each caller received is held against the servers' record of what they began.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use futures_lite::{StreamExt, stream};
use oncue_testing::wait_until;
use oncue_tonic_fixture::Note;
use oncue_tonic_fixture::notes_client::NotesClient;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tonic::client::GrpcService;
use tonic::codegen::{Body, Bytes, StdError};
use tonic::{Code, Request, Status};

use crate::forward::site::Site;
use crate::page_method::connect;
use crate::support::http;

/// Far longer than any stream's work, with its faults and its patience.
const STREAM_TIME_MAX: Duration = Duration::from_secs(120);

pub(super) struct Streamed {
    callers: Vec<JoinHandle<Vec<Record>>>,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    /// How many have ended well, directly and through the gateway.
    whole: [AtomicU32; 2],
    is_over: AtomicBool,
}

struct Record {
    /// The messages that its caller had for the server, in order.
    texts: Vec<String>,
    code: Code,
    is_direct: bool,
}

impl Streamed {
    pub(super) fn start(site: &Site, gateway: SocketAddr) -> Self {
        let (_entered, state) = (site.runtime.enter(), Arc::<State>::default());
        let start = |caller| {
            let random = SmallRng::seed_from_u64(oncue_testing::seed() ^ (caller + 1));
            let (own, state) = ((caller, random), Arc::clone(&state));
            match caller % 2 {
                0 => tokio::spawn(call(site.notes.0.clone(), own, state)),
                _ => tokio::spawn(call(NotesClient::new(connect(gateway)), own, state)),
            }
        };
        Self { callers: (0..4).map(start).collect(), state }
    }

    pub(super) fn await_progress(&self) {
        for whole in &self.state.whole {
            let before = whole.load(SeqCst);
            wait_until("streams end well", || {
                assert!(!self.callers.iter().any(JoinHandle::is_finished), "a caller has failed");
                whole.load(SeqCst) > before
            });
        }
    }

    pub(super) fn check(self, site: &Site) {
        self.state.is_over.store(true, SeqCst);
        let ended = self.callers.into_iter().map(|it| site.runtime.block_on(it).unwrap());
        let (records, runs) = (Vec::from_iter(ended.flatten()), site.runs());
        let mut codes = HashMap::<_, usize>::new();
        for Record { texts, code, is_direct } in records {
            let counts = Vec::from_iter(texts.iter().map(|it| runs.get(it).copied().unwrap_or(0)));
            let begun = counts.iter().take_while(|&&count| count == 1).count();
            let is_allowed = match code {
                Code::Ok => begun == texts.len(),
                // A client's own library also says this of a gateway that has died.
                Code::Unavailable if is_direct => begun == 0,
                _ => true,
            };
            let is_in_order = counts[begun..].iter().all(|&count| count == 0);
            assert!(is_allowed && is_in_order, "{} ended as {code:?}: {counts:?}", texts[0]);
            *codes.entry(code).or_default() += 1;
        }
        println!("the streams: {codes:?}");
        wait_until("the host has freed every stream", || {
            http(site.http, "/metrics").contains("open_streams{service=\"notes.Notes\"} 0\n")
        });
    }
}

trait Transport:
    GrpcService<
        tonic::body::Body,
        Future: Send,
        Error: Into<StdError>,
        ResponseBody: Body<Data = Bytes, Error: Into<StdError> + Send> + Send + 'static,
    > + Send
{
}

impl Transport for oncue_tonic::Channel {}

impl Transport for tonic::transport::Channel {}

async fn call(
    mut notes: NotesClient<impl Transport>,
    (caller, mut random): (u64, SmallRng),
    state: Arc<State>,
) -> Vec<Record> {
    let mut records = Vec::new();
    for number in (0u64..).take_while(|_| !state.is_over.load(SeqCst)) {
        let (count, bytes) = (random.random_range(1..40), [0, 50_000][random.random_range(0..2)]);
        // The record has only a text's start.
        let text =
            |verb, part| format!("{:<100}", format!("{verb} stream {caller} {number} {part}"));
        let (texts, outcome) = if random.random() {
            let text = text(format!("count {count} {bytes}"), 0);
            let following = follow(&mut notes, (&text, count, bytes), &mut random);
            (vec![text.clone()], timeout(STREAM_TIME_MAX, following).await)
        } else {
            let texts = Vec::from_iter((0..count).map(|part| text("sleep 2".into(), part)));
            let uploading = upload(&mut notes, (&texts, bytes), &mut random);
            (texts.clone(), timeout(STREAM_TIME_MAX, uploading).await)
        };
        let code = outcome.expect("a stream has not ended").err().map_or(Code::Ok, |it| it.code());
        state.whole[caller as usize % 2].fetch_add((code == Code::Ok).into(), SeqCst);
        records.push(Record { texts, code, is_direct: caller.is_multiple_of(2) });
        sleep(Duration::from_millis(50)).await;
    }
    records
}

fn sometimes_hasty<T>(message: T, random: &mut SmallRng) -> Request<T> {
    let mut request = Request::new(message);
    if random.random_ratio(1, 4) {
        request.set_timeout(Duration::from_millis(random.random_range(1..300)));
    }
    request
}

async fn follow(
    notes: &mut NotesClient<impl Transport>,
    (text, count, bytes): (&str, usize, usize),
    random: &mut SmallRng,
) -> Result<(), Status> {
    let request = sometimes_hasty(Note { text: text.into() }, random);
    let (mut followed, mut number) = (notes.follow(request).await?.into_inner(), 0);
    let (pause, cancel_at) = (random.random_range(0..30), random.random_range(0..5 * count));
    while let Some(note) = followed.message().await? {
        let wanted = format!("{text} {number} {}", "x".repeat(bytes));
        assert!(note.text == wanted.as_bytes(), "{text} got a wrong message in place {number}");
        if number == cancel_at {
            return Err(Status::cancelled(""));
        }
        number += 1;
        sleep(Duration::from_millis(pause)).await;
    }
    assert_eq!(number, count, "{text} ended well, and is not whole");
    Ok(())
}

async fn upload(
    notes: &mut NotesClient<impl Transport>,
    (texts, bytes): (&[String], usize),
    random: &mut SmallRng,
) -> Result<(), Status> {
    let texts = Vec::from_iter(texts.iter().map(|text| text.clone() + &"x".repeat(bytes)));
    let wanted = Note { text: texts.join(" ").into() };
    let request = sometimes_hasty(stream::iter(texts).map(|it| Note { text: it.into() }), random);
    let answers: Vec<_> = notes.chat(request).await?.into_inner().try_collect().await?;
    assert!(answers == [wanted], "an upload ended well, and its server got something else");
    Ok(())
}
