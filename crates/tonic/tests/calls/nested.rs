//! Handlers that make calls.

use std::future::{Ready, ready};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use oncue::{Config, Context, Cores, Host};
use oncue_tonic::{WholeBody, busy, page, unchanged};
use oncue_tonic_fixture::Note;
use oncue_tonic_fixture::notes_client::NotesClient;
use tonic::{Code, Request, Response, Status};

use crate::{Answer, caller, channel, connect, echo, note, schema, serve, within};

/// The seconds left, to the next twenty, and the page's rank.
fn describe(request: &Request<Note>) -> [u8; 2] {
    let context = request.extensions().get::<Context>().unwrap();
    let left = context.deadline() - oncue::now();
    [(left.as_secs_f32() / 20.0).ceil() as u8 * 20, context.page_rank()]
}

#[tokio::test]
async fn a_nested_call_has_its_parents_rank_and_at_most_its_deadline() {
    let leaf = serve(|request| async move { Ok(Response::new(note(describe(&request)))) });
    let caller = caller();
    let notes = connect(&caller, &leaf);
    let middle = serve(move |request| {
        let (mut notes, [_, rank]) = (notes.clone(), describe(&request));
        page(async move {
            assert_eq!(notes.get(note("")).await?.into_inner(), note([40, rank]));
            for (asked, given) in [(20, 20), (60, 40)] {
                let request = within(Duration::from_secs(asked), note(""));
                assert_eq!(notes.get(request).await?.into_inner(), note([given, rank]));
            }
            echo(request).await
        })
    });
    connect(&caller, &middle).put(within(Duration::from_secs(40), note(""))).await.unwrap();
}

/// Writes to a handler that calls `leaf` and treats its failure so. Returns the status, and how
/// often that handler ran.
async fn write_through(leaf: fn() -> Status, treat: fn(Status) -> Status) -> (Status, usize) {
    let (leaf, caller) = (serve(move |_| async move { Err(leaf()) }), caller());
    let (notes, runs) = (connect(&caller, &leaf), Arc::new(AtomicUsize::new(0)));
    let counted = Arc::clone(&runs);
    let middle = serve(move |request| {
        counted.fetch_add(1, SeqCst);
        let mut notes = notes.clone();
        async move { notes.put(request.into_inner()).await.map_err(treat) }
    });
    let status = connect(&caller, &middle).put(note("")).await.unwrap_err();
    (status, runs.load(SeqCst))
}

#[tokio::test]
async fn a_nested_refusal_is_a_refusal_only_where_the_handler_says_so() {
    let was_refused = |status: &Status| std::error::Error::source(status).is_some();
    let (status, runs) = write_through(busy, unchanged).await;
    assert!(status.code() == Code::Unavailable && was_refused(&status) && runs > 1);

    let own: fn() -> Status = || Status::unavailable("half done");
    let kept: fn(Status) -> Status = |status| status;
    for (leaf, treat) in [(busy as fn() -> Status, kept), (own, unchanged)] {
        let (status, runs) = write_through(leaf, treat).await;
        assert!(status.code() == Code::Internal && !was_refused(&status) && runs == 1, "{status}");
    }
}

#[tokio::test]
async fn a_write_moves_off_a_busy_replica() {
    let (busy, well) = (serve(|_| async { Answer::Err(busy()) }), serve(echo));
    let caller = Config { cores: Cores::Floating(1), ..crate::config() };
    let caller = Host::bind(caller).unwrap().start().unwrap();
    let mut notes = NotesClient::new(channel(&caller, &schema(), &[&busy, &well]));
    // A write is refused rather than left with a replica that is late with its first word to a
    // lane. So there is one lane, and it has had that word.
    connect(&caller, &well).get(note("")).await.unwrap();
    for number in 0..20 {
        assert_eq!(notes.put(note([number])).await.unwrap().into_inner(), note([number]));
    }
}

/// Whatever made the nested call's status, and on whichever task that call was made.
#[tokio::test]
async fn a_write_that_has_run_never_passes_unavailable_on_and_a_read_does() {
    let (refusing, failing) =
        (serve(|_| async { Err(busy()) }), serve(|_| async { Err(Status::unavailable("down")) }));
    let (caller, file) = (caller(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, "[services]").unwrap();
    let nobody = oncue_names::Names::open(&file).unwrap().find("nobody", &caller.client()).unwrap();
    let hostless = NotesClient::new(oncue_tonic::Channel::new(&caller.client(), &schema(), nobody));
    for mut leaf in [connect(&caller, &refusing), hostless.clone()] {
        assert_eq!(leaf.put(note("")).await.unwrap_err().code(), Code::Unavailable);
        let middle = serve(move |_| {
            let mut leaf = leaf.clone();
            async move { tokio::spawn(async move { leaf.put(note("")).await }).await.unwrap() }
        });
        check_that_only_a_read_is_unavailable(&caller, &middle).await;
    }
    for mut leaf in [connect(&caller, &refusing), connect(&caller, &failing), hostless] {
        assert_eq!(leaf.get(note("")).await.unwrap_err().code(), Code::Unavailable);
        let middle = serve(move |_| {
            let mut leaf = leaf.clone();
            async move { tokio::spawn(async move { leaf.get(note("")).await }).await.unwrap() }
        });
        check_that_only_a_read_is_unavailable(&caller, &middle).await;
    }
}

async fn check_that_only_a_read_is_unavailable(caller: &Host, middle: &Host) {
    let mut notes = connect(caller, middle);
    assert_eq!(notes.get(note("")).await.unwrap_err().code(), Code::Unavailable);
    let status = notes.put(note("")).await.unwrap_err();
    assert!(status.code() == Code::Internal && status.message().contains("has run"), "{status}");
}

/// Gives every call the same response, as a server or a proxy does over HTTP/2.
#[derive(Clone)]
struct Remote(fn() -> http::Response<WholeBody>);

impl tower_service::Service<http::Request<tonic::body::Body>> for Remote {
    type Response = http::Response<WholeBody>;
    type Error = Status;
    type Future = Ready<Result<Self::Response, Status>>;

    fn poll_ready(&mut self, _: &mut std::task::Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: http::Request<tonic::body::Body>) -> Self::Future {
        ready(Ok(self.0()))
    }
}

/// Its handler calls `remote` with tonic's client, and returns what that gives.
fn in_front_of(remote: Remote) -> Host {
    serve(move |_| {
        let mut leaf = NotesClient::new(remote.clone());
        async move { leaf.get(note("")).await }
    })
}

#[tokio::test]
async fn a_write_that_has_run_never_passes_unavailable_on_from_another_transport() {
    let proxy =
        Remote(|| http::Response::builder().status(503).body(WholeBody::default()).unwrap());
    for remote in [Remote(|| Status::unavailable("down").into_http()), proxy] {
        check_that_only_a_read_is_unavailable(&caller(), &in_front_of(remote)).await;
    }
}

#[tokio::test]
async fn a_write_that_has_run_passes_no_unavailable_on_from_another_transports_trailers() {
    let middle = in_front_of(Remote(|| {
        let mut body = WholeBody { data: Bytes::from_static(&[0; 5]), ..WholeBody::default() };
        Status::unavailable("down").add_header(&mut body.trailers).unwrap();
        http::Response::new(body)
    }));
    check_that_only_a_read_is_unavailable(&caller(), &middle).await;
}
