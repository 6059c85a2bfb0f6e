//! Handlers that make calls.

use std::future::{Ready, ready};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;
use std::time::Duration;

use oncue::Context;
use oncue_tonic::{busy, page, unchanged};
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
    let (busy, well, caller) = (serve(|_| async { Answer::Err(busy()) }), serve(echo), caller());
    let mut notes = NotesClient::new(channel(&caller, &schema(), &[&busy, &well]));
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
    for mut leaf in [connect(&caller, &refusing), connect(&caller, &failing), hostless] {
        assert_eq!(leaf.put(note("")).await.unwrap_err().code(), Code::Unavailable);
        let middle = serve(move |_| {
            let mut leaf = leaf.clone();
            async move { tokio::spawn(async move { leaf.put(note("")).await }).await.unwrap() }
        });
        let mut notes = connect(&caller, &middle);
        let status = notes.put(note("")).await.unwrap_err();
        assert!(
            status.code() == Code::Internal && status.message().contains("has run"),
            "{status}"
        );
        assert_eq!(notes.get(note("")).await.unwrap_err().code(), Code::Unavailable);
    }
}

/// Gives every call the same response with no body, as a server or a proxy does over HTTP/2.
#[derive(Clone)]
struct Remote(http::Response<()>);

impl tower_service::Service<http::Request<tonic::body::Body>> for Remote {
    type Response = http::Response<tonic::body::Body>;
    type Error = Status;
    type Future = Ready<Result<Self::Response, Status>>;

    fn poll_ready(&mut self, _: &mut std::task::Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: http::Request<tonic::body::Body>) -> Self::Future {
        ready(Ok(self.0.clone().map(|()| tonic::body::Body::empty())))
    }
}

#[tokio::test]
async fn a_write_that_has_run_never_passes_unavailable_on_from_another_transport() {
    let of_proxy = http::Response::builder().status(503).body(()).unwrap();
    for response in [Status::unavailable("down").into_http(), of_proxy] {
        let leaf = NotesClient::new(Remote(response));
        let middle = serve(move |_| {
            let mut leaf = leaf.clone();
            async move { leaf.get(note("")).await }
        });
        let caller = caller();
        let mut notes = connect(&caller, &middle);
        let status = notes.put(note("")).await.unwrap_err();
        assert!(
            status.code() == Code::Internal && status.message().contains("has run"),
            "{status}"
        );
        assert_eq!(notes.get(note("")).await.unwrap_err().code(), Code::Unavailable);
    }
}

/// tonic's client makes such a status of the trailers that follow a message.
#[tokio::test]
#[ignore = "known bug: unavailable-after-a-nested-message-is-passed-on"]
async fn a_write_that_has_run_passes_no_unavailable_on_from_another_transports_trailers() {
    let middle = serve(|_| async {
        let trailers = [(Status::GRPC_STATUS, http::HeaderValue::from_static("14"))];
        Err(Status::from_header_map(&trailers.into_iter().collect()).unwrap())
    });
    let caller = caller();
    let status = connect(&caller, &middle).put(note("")).await.unwrap_err();
    assert_eq!(status.code(), Code::Internal);
}
