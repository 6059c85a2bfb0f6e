//! Hosts stop without warning under load, and what clients were told is held against what ran.

use std::collections::HashMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use oncue::{Config, Host, Secret};
use oncue_tonic::{Schema, busy};
use oncue_tonic_fixture::notes_client::NotesClient;
use oncue_tonic_fixture::notes_server::{Notes, NotesServer};
use oncue_tonic_fixture::{DESCRIPTORS, Note};
use tokio::net::TcpListener;
use tonic::transport::Channel;
use tonic::{Code, Request, Response, Status, Streaming};

use crate::{Answer, NoteStream, PATIENCE};

const CLIENTS: usize = 16;
const CALLS_BETWEEN_FAULTS: u64 = 500;
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);

/// How often each write has run, on any host.
#[derive(Clone, Default)]
struct Ledger(Arc<Mutex<HashMap<Vec<u8>, u32>>>);

#[tonic::async_trait]
impl Notes for Ledger {
    type FollowStream = NoteStream;
    type ChatStream = NoteStream;

    async fn get(&self, _: Request<Note>) -> Answer {
        unreachable!()
    }

    /// Both handlers pause, so that a host always has calls open when it stops.
    async fn peek(&self, request: Request<Note>) -> Answer {
        tokio::time::sleep(Duration::from_millis(1)).await;
        Ok(Response::new(request.into_inner()))
    }

    async fn put(&self, request: Request<Note>) -> Answer {
        if request.get_ref().text[0].is_multiple_of(16) {
            return Err(busy());
        }
        *self.0.lock().unwrap().entry(request.get_ref().text.clone()).or_default() += 1;
        self.peek(request).await
    }

    async fn follow(&self, _: Request<Note>) -> Result<Response<NoteStream>, Status> {
        unreachable!()
    }

    async fn chat(&self, _: Request<Streaming<Note>>) -> Result<Response<NoteStream>, Status> {
        unreachable!()
    }
}

#[derive(Default)]
struct Load {
    calls: AtomicU64,
    is_over: AtomicBool,
}

/// Every read must be answered. Returns the writes, each with its code.
async fn call_until_over(mut notes: NotesClient<Channel>, load: Arc<Load>) -> Vec<(Note, Code)> {
    let mut writes = Vec::new();
    while !load.is_over.load(SeqCst) {
        let note = Note { text: load.calls.fetch_add(1, SeqCst).to_le_bytes().into() };
        assert_eq!(notes.peek(note.clone()).await.unwrap().into_inner(), note);
        let mut request = Request::new(note.clone());
        request.set_timeout(WRITE_TIMEOUT);
        let outcome = notes.put(request).await.inspect(|it| assert_eq!(*it.get_ref(), note));
        writes.push((note, outcome.map_or_else(|status| status.code(), |_| Code::Ok)));
    }
    writes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn grpc_reads_go_on_and_writes_run_at_most_once_while_hosts_die() {
    let (ledger, schema) = (Ledger::default(), Schema::new(DESCRIPTORS).unwrap());
    let config = Config { core_wait_max: PATIENCE, ..Config::new(([127, 0, 0, 1], 0).into()) };
    // Another test's host may get a dead one's port, and must not answer in its place.
    let config = Config { secret: Secret::generate(), ..config };
    let start = || {
        let service = schema.service(NotesServer::new(ledger.clone())).unwrap();
        Host::bind(config.clone()).unwrap().service(service).start().unwrap()
    };
    let (mut hosts, own) = (vec![start(), start(), start()], start());
    let client = own.client().with_timeout(PATIENCE);
    let shard = client.shard(&Vec::from_iter(hosts.iter().map(Host::address))).unwrap();
    let channel = oncue_tonic::Channel::new(&client, &schema, shard);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let never = std::future::pending();
    tokio::spawn(oncue_grpc_gateway::serve(listener, channel, Default::default(), never));

    let notes = NotesClient::new(Channel::from_shared(url).unwrap().connect_lazy());
    let load = Arc::new(Load::default());
    let clients =
        [(); CLIENTS].map(|()| tokio::spawn(call_until_over(notes.clone(), load.clone())));
    for round in 1..=3 {
        while load.calls.load(SeqCst) < round * CALLS_BETWEEN_FAULTS {
            assert!(!clients.iter().any(|it| it.is_finished()), "a client has failed");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        hosts.truncate(hosts.len().max(2) - 1);
    }
    load.is_over.store(true, SeqCst);

    let mut writes = Vec::new();
    for client in clients {
        writes.extend(client.await.unwrap());
    }
    for (note, code) in &writes {
        let runs = ledger.0.lock().unwrap().get(&note.text).copied().unwrap_or(0);
        // tonic's own channel keeps the deadline too, and calls it `CANCELLED`.
        let is_kept = matches!(
            (code, runs),
            (Code::Ok, 1)
                | (Code::Unavailable, 0)
                | (Code::DeadlineExceeded | Code::Cancelled, 0..=1)
        );
        assert!(is_kept, "{note:?} ended as {code:?}, and ran {runs} times");
    }
    for code in [Code::Ok, Code::Unavailable] {
        assert!(writes.iter().any(|write| write.1 == code), "no write ended as {code:?}");
    }
}
