//! What a single call carries, and how it fails.

use std::error::Error;
use std::future::pending;
use std::time::Duration;

use oncue::{Context, Unanswered};
use oncue_tonic::{Channel, Schema, keyed};
use oncue_tonic_fixture::notes_client::NotesClient;
use oncue_tonic_fixture::notes_server::NotesServer;
use oncue_tonic_fixture::{DESCRIPTORS, Note};
use tokio::sync::mpsc;
use tonic::metadata::{MetadataMap, MetadataValue};
use tonic::{Code, Request, Response, Status};

use crate::{
    Handler, PATIENCE, caller, channel, connect, echo, note, schema, serve, start, within,
};

#[tokio::test]
async fn metadata_passes_both_ways_and_through_interceptors() {
    let mirror = Handler(|request: Request<Note>| async move {
        let (metadata, _, note) = request.into_parts();
        Ok(Response::from_parts(metadata, note, Default::default()))
    });
    let guard = |request: Request<()>| match request.metadata().get("token") {
        Some(_) => Ok(request),
        None => Err(Status::unauthenticated("no token")),
    };
    let server = start(schema().service(NotesServer::with_interceptor(mirror, guard)).unwrap());
    let caller = caller();
    let refusal = connect(&caller, &server).put(note("a")).await.unwrap_err();
    assert_eq!((refusal.code(), refusal.message()), (Code::Unauthenticated, "no token"));

    let sign = |mut request: Request<()>| {
        let metadata = request.metadata_mut();
        ["one", "two"].into_iter().for_each(|it| _ = metadata.append("token", it.parse().unwrap()));
        metadata.insert_bin("raw-bin", MetadataValue::from_bytes(&[0, 255, 10]));
        Ok(request)
    };
    let mut notes = NotesClient::with_interceptor(channel(&caller, &schema(), &[&server]), sign);
    let response = notes.put(note("a")).await.unwrap();
    assert_eq!(Vec::from_iter(response.metadata().get_all("token")), ["one", "two"]);
    assert_eq!(
        response.metadata().get_bin("raw-bin").unwrap().to_bytes().unwrap()[..],
        [0, 255, 10]
    );
    assert_eq!(response.into_inner(), note("a"));
}

#[tokio::test]
async fn a_status_keeps_its_message_details_and_metadata() {
    let (server, caller) = (serve(fail_as_asked), caller());
    let mut notes = connect(&caller, &server);
    // A channel adds advice to the message of a missed deadline.
    for code in (1..=16).map(Code::from_i32).filter(|&code| code != Code::DeadlineExceeded) {
        let mut outcomes = vec![notes.get(note([code as u8])).await];
        if code != Code::Unavailable {
            outcomes.push(notes.put(note([code as u8])).await);
        }
        for status in outcomes.into_iter().map(Result::unwrap_err) {
            assert_eq!((status.code(), status.message()), (code, "☂\n"));
            assert_eq!(status.details(), b"why");
            assert_eq!(status.metadata().get("retry").unwrap(), "never");
            assert!(status.source().is_none(), "only a call that oncue itself ended has a source");
        }
    }
}

#[tokio::test]
async fn a_writes_own_unavailable_becomes_internal_with_its_message() {
    let (server, caller) = (serve(fail_as_asked), caller());
    let status = connect(&caller, &server).put(note([Code::Unavailable as u8])).await.unwrap_err();
    assert_eq!(status.code(), Code::Internal);
    assert!(status.message().contains("UNAVAILABLE: ☂\n"), "{status}");
    assert_eq!(status.metadata().get("retry").unwrap(), "never");
    assert!(status.details().is_empty(), "details may repeat the code");
}

async fn fail_as_asked(request: Request<Note>) -> crate::Answer {
    let mut metadata = MetadataMap::new();
    metadata.insert("retry", "never".parse().unwrap());
    let code = Code::from_i32(request.get_ref().text[0].into());
    Err(Status::with_details_and_metadata(code, "☂\n", "why".into(), metadata))
}

#[tokio::test]
async fn messages_of_4_mib_pass_beside_their_metadata() {
    let (server, caller) = (serve(echo), caller());
    // The field's number and length take the other five bytes.
    let largest = note(Vec::from_iter((0..(4 << 20) - 5).map(|at: u32| (at ^ at >> 11) as u8)));
    let mut request = Request::new(largest.clone());
    request.metadata_mut().insert("padding", "x".repeat(60_000).parse().unwrap());
    let mut notes = connect(&caller, &server);
    assert!(notes.put(request).await.unwrap().into_inner() == largest);
    assert!(oncue_tonic::page(notes.get(largest.clone())).await.unwrap().into_inner() == largest);

    let inflating = serve(|_| async { Ok(Response::new(note(vec![0; 5 << 20]))) });
    let too_large = notes.put(note(vec![0; 5 << 20])).await;
    for outcome in [too_large, connect(&caller, &inflating).put(note("")).await] {
        let status = outcome.map(drop).unwrap_err();
        assert!(status.code() == Code::ResourceExhausted && status.message().contains("in parts"));
    }
}

#[tokio::test]
async fn a_call_has_the_shortest_timeout_that_was_set() {
    let server = serve(|request: Request<Note>| async move {
        let left = request.extensions().get::<Context>().unwrap().deadline() - oncue::now();
        Ok(Response::new(note([(left.as_secs_f32() / 15.0).ceil() as u8 * 15])))
    });
    let caller = caller();
    let seconds = |it: u8| Duration::from_secs(it.into());
    for (of_client, of_request, given) in [
        (None, None, 15),
        (None, Some(45), 45),
        (None, Some(200), 60),
        (Some(30), None, 30),
        (Some(30), Some(45), 30),
        (Some(45), Some(30), 30),
    ] {
        let client =
            of_client.map_or(caller.client(), |it| caller.client().with_timeout(seconds(it)));
        let shard = client.shard(&[server.address()]).unwrap();
        let mut notes = NotesClient::new(crate::patient(Channel::new(&client, &schema(), shard)));
        let request = of_request.map_or(Request::new(note("")), |it| within(seconds(it), note("")));
        assert_eq!(notes.put(request).await.unwrap().into_inner(), note([given]));
    }
}

#[tokio::test]
async fn a_read_that_waits_past_its_deadline_is_dropped() {
    let (sender, mut started) = mpsc::unbounded_channel();
    let server = serve(move |_| {
        let (held, released) = tokio::sync::oneshot::channel::<()>();
        sender.send(released).unwrap();
        async move {
            let _held = held;
            pending().await
        }
    });
    let (caller, mut timeout) = (caller(), Duration::from_millis(50));
    // On a loaded machine the first calls may end before they reach the handler.
    let (status, released) = loop {
        let status = connect(&caller, &server).get(within(timeout, note(""))).await.unwrap_err();
        match started.try_recv() {
            Ok(released) if status.code() != Code::Unavailable => break (status, released),
            _ => timeout *= 2,
        }
    };
    assert_eq!(status.code(), Code::DeadlineExceeded);
    tokio::time::timeout(PATIENCE, released).await.unwrap().unwrap_err();
}

#[tokio::test]
async fn a_write_runs_to_its_end_past_its_deadline() {
    let (sender, mut ended) = mpsc::unbounded_channel();
    let server = serve(move |request: Request<oncue_tonic_fixture::Note>| {
        let sender = sender.clone();
        async move {
            let context = request.extensions().get::<oncue::Context>().unwrap();
            tokio::time::sleep(context.deadline() - oncue::now() + Duration::from_millis(100))
                .await;
            sender.send(context.is_cancelled()).unwrap();
            echo(request).await
        }
    });
    let (caller, request) = (caller(), within(Duration::from_secs(1), note("")));
    let status = connect(&caller, &server).put(request).await.unwrap_err();
    assert_eq!(status.code(), Code::DeadlineExceeded);
    assert_eq!(tokio::time::timeout(PATIENCE, ended.recv()).await, Ok(Some(true)));
}

#[tokio::test]
async fn methods_are_writes_unless_listed_as_reads() {
    let (server, caller) = (serve(echo), caller());
    let client = caller.client().with_timeout(PATIENCE);
    let shard = client.shard(&[server.address()]).unwrap();
    let list =
        client.call(&shard, oncue::Method::raw_read("oncue", "services"), Default::default());
    let list = String::from_utf8(list.await.into_result().unwrap().to_vec()).unwrap();
    assert!(list.contains("Get, Peek, Put (write)"), "{list}");
    assert!(list.contains("Chat (write)"), "{list}");

    let mut careful = NotesClient::new(channel(&caller, &Schema::default(), &[&server]));
    assert_eq!(careful.get(note("a")).await.unwrap().into_inner(), note("a"));
    let rash = schema().with_reads(["notes.Notes/Put"]).unwrap();
    let refusal = NotesClient::new(channel(&caller, &rash, &[&server])).put(note("a")).await;
    assert!(refusal.unwrap_err().message().contains("make them agree"));
}

#[tokio::test]
async fn a_key_chooses_the_shard() {
    let names = ["first", "second"];
    let servers = names.map(|name| serve(move |_| async move { Ok(Response::new(note(name))) }));
    let caller = caller();
    let shards = servers.each_ref().map(|it| caller.client().shard(&[it.address()]).unwrap());
    let by_last_byte = move |service: &str, key: Option<&[u8]>| {
        let key = key.ok_or_else(|| Status::invalid_argument(service))?;
        Ok(shards[usize::from(key[key.len() - 1] % 2)].clone())
    };
    let mut notes =
        NotesClient::new(crate::patient(Channel::new(&caller.client(), &schema(), by_last_byte)));
    for (key, name) in [([255, 0], "first"), ([255, 1], "second")] {
        assert_eq!(notes.get(keyed(key, note(""))).await.unwrap().into_inner(), note(name));
    }
    let mut request = Request::new(note(""));
    request.metadata_mut().insert("oncue-key", "user-7".parse().unwrap());
    assert_eq!(notes.get(request).await.unwrap().into_inner(), note("second"));
    assert_eq!(notes.get(note("")).await.unwrap_err().message(), "notes.Notes");
}

#[tokio::test]
async fn mistakes_get_statuses_that_say_what_to_change() {
    let (panicking, caller) = (serve(|_| async { panic!("on purpose") }), caller());
    let status = connect(&caller, &panicking).put(note("")).await.unwrap_err();
    assert!(status.code() == Code::Internal && status.message().contains("on purpose"));
    let status = connect(&caller, &caller).put(note("")).await.unwrap_err();
    assert!(status.code() == Code::Unimplemented && status.message().contains("no such service"));

    let mut orphan = connect(&caller, &panicking);
    drop(caller);
    let status = orphan.put(note("")).await.unwrap_err();
    assert_eq!(status.code(), Code::Unavailable);
    assert!(matches!(status.source().unwrap().downcast_ref(), Some(Unanswered::Busy(_))));

    let error = Schema::new(DESCRIPTORS).unwrap().with_reads(["Get"]).unwrap_err();
    assert!(error.to_string().contains("notes.Notes/Get, notes.Notes/Peek"), "{error}");
    let error = Schema::default().service(NotesServer::new(Handler(echo))).err().unwrap();
    assert!(error.to_string().contains("descriptors"), "{error}");
}

/// As `oncue call` and C callers send it.
#[tokio::test]
async fn a_request_that_is_not_grpc_fails_in_a_way_that_its_caller_knows() {
    let (server, caller) = (serve(echo), caller());
    let client = caller.client().with_timeout(PATIENCE);
    let shard = client.shard(&[server.address()]).unwrap();
    let plain_protobuf = b"\x0a\x0cHello, world";
    let get = oncue::Method::raw_read("notes.Notes", "Get");
    for method in [get, oncue::Method::raw_write("notes.Notes", "Follow")] {
        for request in [&b""[..], plain_protobuf] {
            let error =
                client.call(&shard, method, request.into()).await.into_result().unwrap_err();
            assert!(error.to_string().contains("not gRPC's"), "{error}");
        }
    }
}

#[tokio::test]
async fn no_native_handler_runs_on_a_grpc_request() {
    use oncue::{Method, Service, StreamMethod};
    let native = Service::new("notes.Notes")
        .handle(Method::raw_read("notes.Notes", "Get"), |_, _| panic!("it ran"))
        .handle(Method::raw_write("notes.Notes", "Put").batched(), |_, _| panic!("it ran"))
        .handle_stream(StreamMethod::raw_write("notes.Notes", "Follow"), async |_, _, _| {
            panic!("it ran")
        });
    let (server, caller) = (start(native), caller());
    let mut notes = connect(&caller, &server);
    for status in [
        notes.get(note("text")).await.unwrap_err(),
        notes.put(note(vec![0; 1000])).await.unwrap_err(),
        notes.follow(note("text")).await.unwrap_err(),
    ] {
        assert_eq!(status.code(), Code::Unimplemented, "{status}");
        assert!(status.message().contains("gRPC cannot call"), "{status}");
    }
}
