//! The page method's calls. The command's own tests add the store.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_grpc_gateway::messages::call::Place;
use oncue_grpc_gateway::messages::{
    Busy, Call, Metadata, Outcome, Outcomes, Page, Priority, Read, Shard,
};
use oncue_grpc_gateway::{Limits, PAGE_PATH};
use oncue_tonic::Schema;
use oncue_tonic_fixture::{DESCRIPTORS, Note};
use prost::Message;
use tokio::time::{sleep, timeout};
use tonic::client::Grpc;
use tonic::transport::Channel;
use tonic::{Code, IntoRequest, Request, Status, Streaming};

use crate::{NO_HEADER, PATIENCE, Site, crowded, note, status_of};

fn call(method: &str, bytes: usize) -> Call {
    let request = note(bytes).encode_to_vec().into();
    Call { method: format!("/notes.Notes/{method}"), request, ..Call::default() }
}

fn with(name: &str, value: &[u8], mut call: Call) -> Call {
    call.metadata.push(Metadata { name: name.into(), value: value.to_vec().into() });
    call
}

fn page(calls: impl IntoIterator<Item = Call>) -> Page {
    Page { calls: calls.into_iter().collect(), ..Page::default() }
}

fn connect(site: &Site) -> Channel {
    Channel::from_shared(format!("http://{}", site.address)).unwrap().connect_lazy()
}

async fn send(to: Channel, page: impl IntoRequest<Page>) -> Result<Streaming<Outcomes>, Status> {
    let (mut client, codec) = (Grpc::new(to), tonic_prost::ProstCodec::default());
    client.ready().await.unwrap();
    let response = client.server_streaming(page.into_request(), PAGE_PATH.parse().unwrap(), codec);
    Ok(response.await?.into_inner())
}

/// The calls' outcomes in order, and how many messages they took. Each must come once.
async fn all(to: Channel, page: impl IntoRequest<Page>) -> (Vec<Outcome>, usize) {
    let (mut stream, mut calls, mut messages) = (send(to, page).await.unwrap(), BTreeMap::new(), 0);
    while let Some(outcomes) = stream.message().await.unwrap() {
        messages += 1;
        outcomes.calls.into_iter().for_each(|it| assert!(calls.insert(it.index, it).is_none()));
    }
    assert!(calls.keys().copied().eq(0..calls.len() as u32));
    (calls.into_values().collect(), messages)
}

fn code(outcome: &Outcome) -> Code {
    Code::from_i32(outcome.code as i32)
}

fn framed(message: &[u8]) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
}

#[tokio::test]
async fn each_call_of_the_largest_page_gets_its_own_answer_and_they_share_one_message() {
    let site = Site::new(None, Limits::default()).await;
    let full = Page { gather_ms: 60_000, ..page((0..1024).map(|at| call("Get", at % 100))) };
    let (outcomes, messages) = all(connect(&site), full).await;
    assert_eq!((outcomes.len(), messages), (1024, 1));
    for (at, outcome) in outcomes.into_iter().enumerate() {
        assert_eq!((code(&outcome), Note::decode(outcome.value)), (Code::Ok, Ok(note(at % 100))));
    }
    assert_eq!(all(connect(&site), page([])).await, (vec![], 0));
}

#[tokio::test]
async fn an_outcome_does_not_wait_for_a_slow_call_beyond_its_gathering() {
    let mut site = Site::new(None, Limits::default()).await;
    for gather_ms in [0, 5] {
        let calls = Page { gather_ms, ..page([call("Put", 1), call("Get", 1)]) };
        let mut stream = send(connect(&site), calls).await.unwrap();
        assert_eq!(stream.message().await.unwrap().unwrap().calls[0].index, 1);
        drop(site.puts.recv().await);
        assert_eq!(stream.message().await.unwrap().unwrap().calls[0].index, 0);
        assert_eq!(stream.message().await.unwrap(), None);
    }
}

#[tokio::test]
async fn a_bad_call_fails_only_itself_and_reaches_no_more_than_a_lone_one() {
    let schema = Schema::new(DESCRIPTORS).unwrap();
    let site = Site::with_schemas(None, Limits::default(), [schema.clone(), schema]).await;
    let (get, at) = (|| call("Get", 1), |it: &str| Call { method: it.into(), ..Call::default() });
    let numbered = Some(Place::Shard(Shard { number: 1, count: 2 }));
    let many = (0..2000).fold(get(), |call, _| with("a", b"", call));
    let cases = [
        (call("Chat", 1), Code::Unimplemented, "stream"),
        (call("Follow", 1), Code::Unimplemented, "stream"),
        (call("Nope", 1), Code::Unimplemented, "no such method"),
        (call("Get6riGdG", 1), Code::Unimplemented, "no such method"),
        (at("notes.Notes/Get"), Code::Unimplemented, "/package.Service/Method"),
        (at("/notes.Notes/Get?a b"), Code::Unimplemented, "/package.Service/Method"),
        (at("/store/replicate"), Code::PermissionDenied, "the store's servers"),
        (Call { place: numbered, ..get() }, Code::InvalidArgument, "numbered shards"),
        (with("Capital", b"", get()), Code::InvalidArgument, "name"),
        (with("connection", b"close", get()), Code::InvalidArgument, "name"),
        (with("grpc-timeout", b"1H", get()), Code::InvalidArgument, "name"),
        (with("text", b"\n", get()), Code::InvalidArgument, "-bin"),
        (with("long", &[b'x'; 33 << 10], get()), Code::ResourceExhausted, "metadata"),
        (many, Code::ResourceExhausted, "metadata"),
        (with("fail", b"", get()), Code::Aborted, "xxx"),
        (with("fail", b"", call("Put", 1)), Code::Internal, "half done"),
        (call("Get", (4 << 20) - 5), Code::ResourceExhausted, "over 4 MiB"),
    ];
    for (bad, expected, reason) in cases {
        let (outcomes, _) = all(connect(&site), page([get(), bad, get()])).await;
        let error = &outcomes[1].error;
        assert_eq!(Vec::from_iter(outcomes.iter().map(code)), [Code::Ok, expected, Code::Ok]);
        assert!(error.contains(reason) && !error.contains("Peek"), "{error}");
    }
}

#[tokio::test]
async fn a_call_has_the_streams_metadata_and_trace_under_its_own_and_cannot_hide_its_address() {
    let site = Site::new(None, Limits::default()).await;
    let trace = |digit: &str| format!("00-{}-{}-01", digit.repeat(32), digit.repeat(16));
    let own = with("x-forwarded-for", b"10.0.0.1", with("data-bin", &[0, 255], call("Get", 1)));
    let own = with("traceparent", trace("2").as_bytes(), with("who", b"call", own));
    let mut request = Request::new(page([call("Get", 1), own]));
    request.metadata_mut().insert("who", "page".parse().unwrap());
    request.metadata_mut().insert("traceparent", trace("1").parse().unwrap());
    let (outcomes, _) = all(connect(&site), request).await;
    let seen = |at: usize, name: &str| {
        let fields = outcomes[at].metadata.iter().filter(|it| it.name == name);
        Vec::from_iter(fields.map(|it| it.value.escape_ascii().to_string()))
    };
    assert_eq!([seen(0, "who"), seen(1, "who")], [["page"], ["call"]]);
    assert_eq!([seen(0, "traceparent"), seen(1, "traceparent")], [[trace("1")], [trace("2")]]);
    assert_eq!(seen(1, "data-bin"), ["\\x00\\xff"]);
    assert_eq!(seen(1, "x-forwarded-for"), ["10.0.0.1", "127.0.0.1"]);
}

#[tokio::test]
async fn a_gateway_without_a_store_says_so_for_each_read() {
    let site = Site::new(None, Limits::default()).await;
    let reads = Page { reads: vec![Read { key: "a".into(), ..Read::default() }], ..page([]) };
    let outcomes = send(connect(&site), reads).await.unwrap().message().await.unwrap().unwrap();
    assert_eq!(code(&outcomes.reads[0]), Code::Unimplemented);
    assert!(outcomes.reads[0].error.contains("--map"));
}

#[tokio::test]
async fn a_page_that_cannot_be_read_or_is_too_large_is_refused_whole() {
    let mut site = Site::new(None, Limits::default()).await;
    let (raw, _) = site.raw().await;
    let put = page([call("Put", 1)]).encode_to_vec();
    let after_put = |rest: &[u8]| framed(&[&put[..], rest].concat());
    for (header, bytes, code, reason) in [
        (NO_HEADER, after_put(&[10, 0].repeat(1 << 20)), Code::InvalidArgument, "in parts"),
        (NO_HEADER, after_put(&[10, 9]), Code::InvalidArgument, "cannot decode"),
        (NO_HEADER, after_put(&[32, 9]), Code::InvalidArgument, "priority"),
        (NO_HEADER, vec![1, 0, 0, 0, 0], Code::Unimplemented, "compressed"),
        (NO_HEADER, vec![0, 1, 0, 0, 0], Code::ResourceExhausted, "in parts"),
        (("grpc-timeout", "20m"), vec![0, 0], Code::DeadlineExceeded, "none of it ran"),
    ] {
        let status = status_of(&raw.call(PAGE_PATH, header, &bytes).await);
        assert!(status.code() == code && status.message().contains(reason), "{status}");
        assert_eq!(status.metadata().get("grpc-accept-encoding").unwrap(), "identity");
    }
    assert!(site.puts.try_recv().is_err());
}

#[tokio::test]
async fn a_call_that_outlasts_the_pages_time_has_an_outcome_and_runs_once_at_most() {
    let mut site = Site::new(None, Limits::default()).await;
    let late = Page { timeout_us: 200_000, ..page([call("Put", 1)]) };
    let (outcomes, _) = all(connect(&site), late).await;
    let allowed = if outcomes[0].busy() == Busy::None { 0..=1 } else { 0..=0 };
    assert!(matches!(code(&outcomes[0]), Code::DeadlineExceeded | Code::Unavailable));
    assert!(allowed.contains(&std::iter::from_fn(|| site.puts.try_recv().ok()).count()));
}

#[tokio::test]
async fn the_reads_of_a_page_that_is_given_up_are_dropped_at_their_server() {
    let schema = Schema::new(DESCRIPTORS).unwrap().with_reads(["notes.Notes/Put"]).unwrap();
    let mut site = Site::with_schemas(None, Limits::default(), [schema.clone(), schema]).await;
    // The second has begun its response.
    for calls in [vec![call("Put", 1)], vec![call("Put", 1), call("Nope", 1)]] {
        let mut release = tokio::select! {
            outcome = all(connect(&site), page(calls)) => panic!("it ended: {outcome:?}"),
            release = site.puts.recv() => release.unwrap(),
        };
        timeout(PATIENCE / 2, release.closed()).await.unwrap();
    }
}

#[tokio::test]
async fn the_writes_of_pages_that_were_given_up_count_against_their_connection() {
    let mut site = Site::new(None, Limits::default()).await;
    let (channel, mut releases) = (connect(&site), Vec::new());
    for _ in 0..2 {
        let writes = page(vec![call("Put", 1); 900].into_iter().chain([call("Nope", 1)]));
        drop(send(channel.clone(), writes).await.unwrap());
        for _ in 0..900 {
            releases.push(site.puts.recv().await.unwrap());
        }
    }
    let gets = || page(vec![call("Get", 1); 300]);
    assert_eq!(send(channel.clone(), gets()).await.unwrap_err().code(), Code::Unavailable);
    assert_eq!(all(connect(&site), gets()).await.0.len(), 300);
    drop(releases);
    while send(channel.clone(), gets()).await.is_err() {
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn inherited_metadata_is_charged_for_each_call() {
    let site = Site::new(None, Limits { buffer_bytes: 16 << 20, ..Limits::default() }).await;
    let mut request = Request::new(page(vec![call("Get", 1); 1000]));
    request.metadata_mut().insert("long", "x".repeat(10_000).parse().unwrap());
    assert!(send(connect(&site), request).await.unwrap_err().message().contains("is full"));
}

#[tokio::test]
async fn a_client_that_reads_nothing_holds_bounded_memory_and_then_gets_every_outcome() {
    let site = Site::new(None, Limits { buffer_bytes: 8 << 20, ..Limits::default() }).await;
    let (raw, _) = site.raw().await;
    let large = page(vec![call("Peek", 1); 30]);
    let response = raw.call(PAGE_PATH, NO_HEADER, &framed(&large.encode_to_vec())).await;
    while !site.monitor.metrics().to_string().contains("gateway_page_seconds_count 1") {
        sleep(Duration::from_millis(10)).await;
    }
    let (mut body, mut bytes) = (response.into_body(), Vec::new());
    while let Some(data) = body.data().await.transpose().unwrap() {
        body.flow_control().release_capacity(data.len()).unwrap();
        bytes.extend(data);
    }
    assert!((4 << 20..8 << 20).contains(&bytes.len()), "{}", bytes.len());
    let (mut rest, mut outcomes) = (&bytes[..], Outcomes::default());
    while let Some(([_, length @ ..], after)) = rest.split_first_chunk::<5>() {
        let (message, after) = after.split_at(u32::from_be_bytes(*length) as usize);
        outcomes.merge(message).unwrap();
        rest = after;
    }
    assert_eq!(outcomes.calls.len(), 30);
    assert!(outcomes.calls.iter().all(|it| it.value.len() > 1 << 20 || it.error.contains("room")));
}

#[tokio::test]
async fn a_stopping_gateway_says_that_a_pages_open_writes_may_have_run() {
    let limits = Limits { drain: Duration::from_millis(50), ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let mut stream = send(connect(&site), page([call("Put", 1), call("Nope", 1)])).await.unwrap();
    let _release = site.puts.recv().await;
    drop(site.stop.take());
    assert_eq!(stream.message().await.unwrap().unwrap().calls.len(), 1);
    assert_eq!(stream.message().await.unwrap_err().code(), Code::DeadlineExceeded);
}

#[tokio::test]
async fn a_client_that_reads_nothing_is_cut_off_in_a_crowded_gateway_and_its_outcomes_are_freed() {
    let site = Site::new(None, crowded(Duration::from_millis(500))).await;
    let (raw, _) = site.raw().await;
    let large = framed(&page(vec![call("Peek", 1); 10]).encode_to_vec());
    let mut body = raw.call(PAGE_PATH, NO_HEADER, &large).await.into_body();
    while !site.monitor.metrics().to_string().contains("gateway_buffer_bytes 0\n") {
        sleep(Duration::from_millis(10)).await;
    }
    while body.data().await.expect("it ended as if it were whole").is_ok() {}
}

#[tokio::test]
async fn handlers_get_the_pages_priority_its_views_rank_and_the_earlier_of_its_deadlines() {
    let site = Site::new(None, Limits::default()).await;
    let terms = async |(priority, view): (Priority, u64), timeout_us, stream_seconds| {
        let calls = page([with("terms", b"", call("Get", 1))]);
        let mut request =
            Request::new(Page { priority: priority.into(), view, timeout_us, ..calls });
        request.set_timeout(Duration::from_secs(stream_seconds));
        let error = all(connect(&site), request).await.0.remove(0).error;
        let [class, rank, seconds] = error.split(' ').collect::<Vec<_>>()[..] else {
            panic!("{error}")
        };
        assert!(seconds.parse::<u64>().unwrap() <= 20, "{error}");
        (class.to_string(), rank.to_string())
    };
    let first = terms((Priority::Normal, 7), 20_000_000, 45).await;
    assert_eq!(
        (&*first.0, &first),
        ("Normal", &terms((Priority::Normal, 7), 45_000_000, 20).await)
    );
    assert_ne!(first, terms((Priority::Normal, 8), 0, 20).await);
    assert_eq!(terms((Priority::Background, 0), 0, 20).await.0, "Background");
    assert_eq!(terms((Priority::Critical, 7), 0, 20).await.0, "Critical");
}
