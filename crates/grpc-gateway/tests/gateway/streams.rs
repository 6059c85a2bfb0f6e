//! Calls that stream. The gateway has no descriptors here, so it learns that from the host.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use oncue_grpc_gateway::Limits;
use oncue_testing::wait_until;
use tonic::Code;

use crate::{EMPTY_NOTE, Site, note, status_of};

fn buffer_bytes(site: &Site) -> usize {
    let page = site.monitor.metrics().to_string();
    let line = page.lines().find_map(|it| it.strip_prefix("oncue_gateway_buffer_bytes "));
    line.unwrap().parse().unwrap()
}

async fn unread_download(site: &Site) -> h2::RecvStream {
    let (raw, _) = site.raw().await;
    let request = http::Request::post("http://gateway/notes.Notes/Follow");
    let request = request.header("content-type", "application/grpc").body(()).unwrap();
    let (response, mut body) = raw.0.ready().await.unwrap().send_request(request, false).unwrap();
    body.send_data(EMPTY_NOTE.into(), true).unwrap();
    let response = response.await.unwrap();
    assert_eq!(status_of(&response).code(), Code::Ok);
    response.into_body()
}

/// Returns once `count` has stood still.
async fn settled(count: impl Fn() -> usize) -> usize {
    loop {
        let before = count();
        tokio::time::sleep(Duration::from_millis(300)).await;
        if before > 0 && count() == before {
            return before;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upload_that_is_not_read_waits_at_its_client_and_holds_up_no_other_call() {
    const NOTES: usize = 1000;
    let mut site = Site::new(None, Limits { buffer_bytes: 16 << 20, ..Limits::default() }).await;
    let (mut client, sent) = (site.client(None), Arc::new(AtomicUsize::new(0)));
    let counted = Arc::clone(&sent);
    let notes = stream::iter(0..NOTES).map(move |_| note(60_000 + counted.fetch_add(1, SeqCst)));
    let mut echoes = client.chat(notes).await.unwrap().into_inner();
    let release = site.puts.recv().await.unwrap();
    assert!(settled(|| sent.load(SeqCst)).await < NOTES / 10);
    assert!(buffer_bytes(&site) > 500_000, "what HTTP/2 keeps is not charged for");
    assert!(client.get(note(200_000)).await.unwrap().into_inner() == note(200_000));

    drop(release);
    for number in 0..NOTES {
        assert!(echoes.message().await.unwrap() == Some(note(60_000 + number)));
    }
    assert_eq!(echoes.message().await.unwrap(), None);
    wait_until("all is given back", || buffer_bytes(&site) == 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_that_stops_reading_takes_little_memory_and_can_cancel() {
    let mut site = Site::new(None, Limits::default()).await;
    let mut notes = site.client(None).follow(note(0)).await.unwrap().into_inner();
    assert!(notes.message().await.unwrap() == Some(note(1 << 16)));
    assert!(settled(|| buffer_bytes(&site)).await < 2 << 20);
    drop(notes);
    site.puts.recv().await.unwrap().closed().await;
    wait_until("all is given back", || buffer_bytes(&site) == 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unread_frames_of_one_byte_take_little_room_and_all_arrive() {
    const NOTES: usize = 20_000;
    let mut site = Site::new(None, Limits { buffer_bytes: 1 << 20, ..Limits::default() }).await;
    let (raw, _) = site.raw().await;
    let request = http::Request::post("http://gateway/notes.Notes/Chat");
    let request = request.header("content-type", "application/grpc").body(()).unwrap();
    let (response, mut body) = raw.0.ready().await.unwrap().send_request(request, false).unwrap();
    let mut response = response.await.unwrap().into_body();
    let release = site.puts.recv().await.unwrap();
    body.send_data(vec![0; 400_000].into(), false).unwrap();
    (0..NOTES * EMPTY_NOTE.len()).for_each(|_| _ = body.send_data(Bytes::from_static(&[0]), false));
    assert!(settled(|| buffer_bytes(&site)).await < 700_000);

    drop(release);
    // The last frames must come out although nothing follows them.
    let mut bytes_left = 400_000 + NOTES * EMPTY_NOTE.len();
    while bytes_left > 0 {
        let data = response.data().await.expect("the stream goes on").unwrap();
        response.flow_control().release_capacity(data.len()).unwrap();
        bytes_left -= data.len();
    }
    body.send_data(Bytes::new(), true).unwrap();
    let trailers = poll_fn(|context| response.poll_trailers(context)).await.unwrap().unwrap();
    assert_eq!(Code::from_bytes(trailers["grpc-status"].as_bytes()), Code::Ok);
    wait_until("all is given back", || buffer_bytes(&site) == 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn downloads_that_are_not_read_leave_room_for_calls_and_for_another_download() {
    const LIMIT_BYTES: usize = 8 << 20;
    let site = Site::new(None, Limits { buffer_bytes: LIMIT_BYTES, ..Limits::default() }).await;
    let (mut reader, mut open) =
        (site.client(None).follow(note(0)).await.unwrap().into_inner(), vec![]);
    for _ in 0..48 {
        open.push(unread_download(&site).await);
    }
    assert!(settled(|| buffer_bytes(&site)).await < LIMIT_BYTES / 4 * 3);
    site.client(None).get(note(100_000)).await.unwrap();
    for _ in 0..100 {
        assert!(reader.message().await.unwrap() == Some(note(1 << 16)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_streams_status_follows_a_whole_message() {
    assert_only_whole_messages_come(Limits::default()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "known bug: a-status-follows-half-a-long-message"]
async fn a_lost_streams_status_follows_a_whole_message_that_there_is_no_room_for() {
    assert_only_whole_messages_come(Limits { buffer_bytes: 200_000, ..Limits::default() }).await;
}

async fn assert_only_whole_messages_come(limits: Limits) {
    let site = Site::new(None, limits).await;
    let mut body = unread_download(&site).await;
    settled(|| buffer_bytes(&site)).await;
    tokio::task::block_in_place(|| site._host.drain(Duration::ZERO));
    let mut bytes = Vec::new();
    while let Some(data) = body.data().await.transpose().unwrap() {
        body.flow_control().release_capacity(data.len()).unwrap();
        bytes.extend(data);
    }
    let message_bytes = 5 + u32::from_be_bytes(bytes[1..5].try_into().unwrap()) as usize;
    assert_eq!(bytes.len() % message_bytes, 0);
    assert_ne!(body.trailers().await.unwrap().unwrap()["grpc-status"], "0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uploads_that_are_not_read_leave_room_for_other_clients_calls() {
    const LIMIT_BYTES: usize = 8 << 20;
    let site = Site::new(None, Limits { buffer_bytes: LIMIT_BYTES, ..Limits::default() }).await;
    let mut open = Vec::new();
    // All are open before any sends, since new ones would be refused.
    for _ in 0..20 {
        let (raw, _) = site.raw().await;
        let request = http::Request::post("http://gateway/notes.Notes/Chat");
        let request = request.header("content-type", "application/grpc").body(()).unwrap();
        let mut sender = raw.0.ready().await.unwrap();
        let (response, body) = sender.send_request(request, false).unwrap();
        open.push((sender, response.await.unwrap(), body));
    }
    open.iter_mut().for_each(|(.., body)| body.send_data(vec![0; 4 << 20].into(), false).unwrap());
    let ends = open
        .iter_mut()
        .map(|(_, response, _)| poll_fn(|context| response.body_mut().poll_trailers(context)));
    // Each would hold a megabyte, so over half of them must end.
    let ends = stream::FuturesUnordered::from_iter(ends)
        .take(14)
        .map(|trailers| Code::from_bytes(trailers.unwrap().unwrap()["grpc-status"].as_bytes()));
    let ends = tokio::time::timeout(Duration::from_secs(60), ends.collect::<Vec<_>>()).await;
    assert_eq!(ends.expect("too few have ended"), [Code::ResourceExhausted; 14]);
    wait_until("theirs is given back", || buffer_bytes(&site) < LIMIT_BYTES / 8 * 7);
    site.client(None).get(note(100_000)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_are_refused_while_calls_still_have_room() {
    let site = Site::new(None, Limits { buffer_bytes: 1 << 20, ..Limits::default() }).await;
    let mut open = Vec::new();
    let status = loop {
        let (raw, _) = site.raw().await;
        let response = raw.call("/notes.Notes/Chat", crate::NO_HEADER, &EMPTY_NOTE.repeat(2)).await;
        match status_of(&response) {
            status if status.code() == Code::Ok => open.push((raw, response)),
            status => break status,
        }
    };
    assert!(status.code() == Code::Unavailable && open.len() > 10, "{status}");
    site.client(None).get(note(100_000)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_stops_ends_its_streams_with_a_status() {
    let limits = Limits { drain: Duration::from_millis(100), ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let mut echoes = site.client(None).chat(stream::pending()).await.unwrap().into_inner();
    site.stop.take();
    let status = echoes.message().await.unwrap_err();
    assert!(status.code() == Code::Internal && status.message().contains("closing"), "{status}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_that_has_had_no_headers_is_not_called_late_when_its_gateway_stops() {
    let limits = Limits { drain: Duration::from_millis(100), ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let mut client = site.client(None);
    let follow = tokio::spawn(async move { client.follow(note(1)).await.map(drop) });
    let _release = site.puts.recv().await.unwrap();
    site.stop.take();
    let status = follow.await.unwrap().unwrap_err();
    assert!(status.code() == Code::Internal && status.message().contains("closing"), "{status}");
}
