//! Generated clients and servers whose methods stream.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use oncue::Host;
use oncue_tonic::Schema;
use oncue_tonic_fixture::Note;
use oncue_tonic_fixture::notes_client::NotesClient;
use oncue_tonic_fixture::notes_server::{Notes, NotesServer};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tonic::{Code, Request, Response, Status, Streaming};

use crate::{Answer, NoteStream, caller, channel, connect, note, schema, start, within};

/// Tells how each chat's requests have ended, and when each stream that it follows is dropped.
struct Talker(UnboundedSender<Code>);

impl Drop for Talker {
    fn drop(&mut self) {
        let _ = self.0.send(Code::Cancelled);
    }
}

#[tonic::async_trait]
impl Notes for Talker {
    type FollowStream = NoteStream;
    type ChatStream = NoteStream;

    async fn get(&self, request: Request<Note>) -> Answer {
        crate::echo(request).await
    }

    async fn peek(&self, request: Request<Note>) -> Answer {
        crate::echo(request).await
    }

    async fn put(&self, request: Request<Note>) -> Answer {
        crate::echo(request).await
    }

    async fn follow(&self, request: Request<Note>) -> Result<Response<NoteStream>, Status> {
        let (metadata, _, Note { text }) = request.into_parts();
        let notes = stream::iter([note("one"), note(""), note(vec![7; 3 << 20])].map(Ok));
        let guard = Talker(self.0.clone());
        let end = stream::once(async move {
            let _guard = guard;
            match &text[..] {
                b"for ever" => std::future::pending().await,
                _ => Err(Status::unavailable("no more")),
            }
        });
        Ok(Response::from_parts(metadata, notes.chain(end).boxed(), <_>::default()))
    }

    /// It speaks first.
    async fn chat(
        &self,
        request: Request<Streaming<Note>>,
    ) -> Result<Response<NoteStream>, Status> {
        let (mut requests, ends) = (request.into_inner(), self.0.clone());
        let (sender, echoes) = unbounded_channel();
        sender.send(Ok(note("hello"))).unwrap();
        tokio::spawn(async move {
            let end = loop {
                match requests.message().await {
                    Ok(Some(note)) => _ = sender.send(Ok(note)),
                    end => break end.map_or_else(|status| status.code(), |_| Code::Ok),
                }
            };
            ends.send(end)
        });
        Ok(Response::new(all_of(echoes).boxed()))
    }
}

fn all_of<T>(mut receiver: UnboundedReceiver<T>) -> impl stream::Stream<Item = T> {
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

fn serve(schema: &Schema) -> (Host, UnboundedReceiver<Code>) {
    let (sender, ends) = unbounded_channel();
    (start(schema.service(NotesServer::new(Talker(sender))).unwrap()), ends)
}

#[tokio::test]
async fn a_server_stream_has_its_metadata_its_messages_and_its_status() {
    let reading = schema().with_reads(["notes.Notes/Follow"]).unwrap();
    // Clients retry UNAVAILABLE, so a write that has run never ends so.
    for (served, code) in [(schema(), Code::Internal), (reading, Code::Unavailable)] {
        let ((server, _), caller) = (serve(&served), caller());
        // The second channel is told by the host that the method streams, and then remembers.
        for known in [served, Schema::default()] {
            let mut client = NotesClient::new(channel(&caller, &known, &[&server]));
            for _ in 0..2 {
                let mut request = Request::new(note(""));
                request.metadata_mut().insert("topic", "news".parse().unwrap());
                let (metadata, mut notes, _) = client.follow(request).await.unwrap().into_parts();
                assert_eq!(metadata.get("topic").unwrap(), "news");
                for length in [3, 0, 3 << 20] {
                    assert_eq!(notes.message().await.unwrap().unwrap().text.len(), length);
                }
                let status = notes.message().await.unwrap_err();
                assert!(status.code() == code && status.message().contains("no more"), "{status}");
            }
        }
    }
}

#[tokio::test]
async fn both_sides_speak_in_turn_whether_or_not_the_caller_has_descriptors() {
    let ((server, mut ends), caller) = (serve(&schema()), caller());
    for (known, early) in [(schema(), 0), (Schema::default(), 0), (Schema::default(), 2)] {
        let (sender, requests) = unbounded_channel();
        (0..early).for_each(|number| sender.send(note([number])).unwrap());
        let mut client = NotesClient::new(channel(&caller, &known, &[&server]));
        let mut notes = client.chat(all_of(requests)).await.unwrap().into_inner();
        assert_eq!(notes.message().await.unwrap(), Some(note("hello")));
        for number in 0..50 {
            sender.send(note([number + early])).unwrap();
            assert_eq!(notes.message().await.unwrap(), Some(note([number])));
        }
        drop(sender);
        assert_eq!(notes.map(Result::unwrap).count().await, early as usize);
        assert_eq!(ends.recv().await, Some(Code::Ok));
    }
}

#[tokio::test]
async fn a_handler_hears_of_a_cancellation_and_does_not_take_it_for_the_end() {
    let ((server, mut ends), caller) = (serve(&schema()), caller());
    let mut client = connect(&caller, &server);
    drop(client.follow(note("for ever")).await.unwrap());
    assert_eq!(ends.recv().await, Some(Code::Cancelled));
    drop(client.chat(stream::pending()).await.unwrap());
    assert_eq!(ends.recv().await, Some(Code::Aborted));
}

#[tokio::test]
async fn a_stream_has_no_default_timeout_and_ends_at_its_own() {
    let ((server, _), caller) = (serve(&schema()), caller());
    let hasty = channel(&caller, &schema(), &[&server]).with_default_timeout(Duration::ZERO);
    let mut client = NotesClient::new(hasty);
    let mut lasting = client.follow(note("for ever")).await.unwrap().into_inner();
    let late = client.follow(within(Duration::from_millis(200), note("for ever"))).await;
    let status = match late {
        Ok(notes) => notes.into_inner().filter_map(async |it| it.err()).boxed().next().await,
        Err(status) => Some(status),
    };
    assert_eq!(status.unwrap().code(), Code::DeadlineExceeded);
    assert_eq!(lasting.message().await.unwrap(), Some(note("one")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_stream_is_unavailable_only_if_it_reads() {
    let reading = schema().with_reads(["notes.Notes/Chat"]).unwrap();
    for (schema, code) in [(schema(), Code::Internal), (reading, Code::Unavailable)] {
        let ((server, _), caller) = (serve(&schema), caller());
        let mut client = NotesClient::new(channel(&caller, &schema, &[&server]));
        let mut notes = client.chat(stream::pending()).await.unwrap().into_inner();
        assert_eq!(notes.message().await.unwrap(), Some(note("hello")));
        drop(caller);
        assert_eq!(notes.message().await.unwrap_err().code(), code);
    }
}
