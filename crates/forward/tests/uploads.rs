//! A stock tonic server takes an upload that is reset with `CANCEL` for a whole one.

use std::time::Duration;

use futures_util::stream::{self, Empty, StreamExt};
use oncue::{Config, Host};
use oncue_forward::Forwarder;
use oncue_tonic::{Channel, Schema};
use oncue_tonic_fixture::notes_client::NotesClient;
use oncue_tonic_fixture::notes_server::{Notes, NotesServer};
use oncue_tonic_fixture::{DESCRIPTORS, Note};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Status, Streaming};

const PATIENCE: Duration = Duration::from_secs(30);

type Answer<T> = Result<Response<T>, Status>;
type NoNotes = Empty<Result<Note, Status>>;

/// Hands each upload to the test.
struct Uploads(mpsc::UnboundedSender<Streaming<Note>>);

#[tonic::async_trait]
impl Notes for Uploads {
    type FollowStream = NoNotes;
    type ChatStream = stream::Pending<Result<Note, Status>>;

    async fn chat(&self, request: Request<Streaming<Note>>) -> Answer<Self::ChatStream> {
        let answers = request.metadata().contains_key("answers");
        self.0.send(request.into_inner()).unwrap();
        if answers { Ok(Response::new(stream::pending())) } else { std::future::pending().await }
    }

    async fn get(&self, _: Request<Note>) -> Answer<Note> {
        unreachable!()
    }

    async fn peek(&self, _: Request<Note>) -> Answer<Note> {
        unreachable!()
    }

    async fn put(&self, _: Request<Note>) -> Answer<Note> {
        unreachable!()
    }

    async fn follow(&self, _: Request<Note>) -> Answer<NoNotes> {
        unreachable!()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tonic_server_takes_no_cancelled_upload_for_a_whole_one() {
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, (taken, mut uploads)) =
        (incoming.local_addr().unwrap(), mpsc::unbounded_channel());
    tokio::spawn(Server::builder().serve_with_incoming(NotesServer::new(Uploads(taken)), incoming));
    let (schema, slots) = (Schema::new(DESCRIPTORS).unwrap(), 1.try_into().unwrap());
    let forwarder = Forwarder::start("notes.Notes", &[address], slots, Some(schema.clone()));
    forwarder.is_up().wait_for(|&it| it).await.unwrap();
    let binding = Host::bind(Config::new("127.0.0.1:0".parse().unwrap())).unwrap();
    let host = binding.service(forwarder.service().unwrap()).start().unwrap();
    let shard = host.client().shard(&[host.address()]).unwrap();
    let notes = NotesClient::new(Channel::new(&host.client(), &schema, shard));

    for key in ["waits", "answers"] {
        let mut request = Request::new(stream::iter([Note::default()]).chain(stream::pending()));
        request.metadata_mut().insert(key, 1.into());
        let mut notes = notes.clone();
        let call =
            tokio::spawn(async move { notes.chat(request).await?.get_mut().message().await });
        let mut upload = timeout(PATIENCE, uploads.recv()).await.unwrap().unwrap();
        assert!(upload.message().await.unwrap().is_some());
        call.abort();
        let end = timeout(PATIENCE, upload.message()).await.unwrap();
        assert!(end.is_err(), "a server that {key} saw {end:?}");
    }
}
