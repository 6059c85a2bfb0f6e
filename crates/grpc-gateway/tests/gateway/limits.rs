//! What one client may take of a gateway and of its servers: calls, memory and a place.

use std::time::Duration;

use bytes::Bytes;
use oncue_grpc_gateway::Limits;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::frames::{call_and_read_nothing, frame, let_pass, literal, read_frame};
use crate::{EMPTY_NOTE, PATIENCE, Site, crowded, note, status_of};

/// One client, with one call open at a time, gives up each once its handler has started.
#[tokio::test]
async fn calls_that_are_given_up_take_bounded_memory_of_their_server() {
    const MIB_A_CALL: usize = 3;
    let mut site = Site::new(None, Limits::default()).await;
    let (mut notes, request, mut handlers) = (site.client(None), note(MIB_A_CALL << 20), vec![]);
    for _ in 0..200 {
        tokio::select! {
            _refused = notes.put(request.clone()) => {}
            handler = site.puts.recv() => handlers.push(handler.unwrap()),
            () = sleep(Duration::from_secs(5)) => break,
        }
    }
    sleep(Duration::from_secs(1)).await;
    // That is all of the gateway's memory, and four times what a server takes in of one machine's.
    let held_mib = MIB_A_CALL * handlers.iter().filter(|it| !it.is_closed()).count();
    assert!(held_mib <= 256, "handlers hold {held_mib} MiB of requests that nobody waits for");
}

#[tokio::test]
async fn a_client_that_takes_only_its_small_responses_is_cut_off() {
    let patience = Duration::from_secs(1);
    let site = Site::new(None, crowded(patience)).await;
    let stream = TcpStream::connect(site.address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    let mut builder = h2::client::Builder::new();
    let handshake = builder.initial_connection_window_size(1 << 30).handshake::<_, Bytes>(stream);
    let (sender, connection) = handshake.await.unwrap();
    let connection = tokio::spawn(connection);
    let call = |method: &str| {
        let request = http::Request::post(format!("http://gateway/notes.Notes/{method}"));
        let request = request.header("content-type", "application/grpc").body(()).unwrap();
        let (response, mut body) = sender.clone().send_request(request, false).ok()?;
        body.send_data(EMPTY_NOTE.into(), true).ok().map(|()| response)
    };
    let mut unread = call("Peek").unwrap().await.unwrap().into_body();
    for _ in 0..100 {
        sleep(patience / 10).await;
        let Some(small) = call("Get") else { break };
        let _ = small.await;
    }
    // To end only the stream would do as well.
    let is_reset = async { while let Some(Ok(_)) = unread.data().await {} };
    let is_over = connection.is_finished() || timeout(patience, is_reset).await.is_ok();
    assert!(is_over, "a response of 1 MiB is still held after ten times the gateway's patience");
}

/// No request has any bytes to speak of, so only their number can stop them.
#[tokio::test]
async fn a_client_has_a_bounded_number_of_calls_that_it_has_given_up() {
    let mut site = Site::new(None, Limits::default()).await;
    let (mut notes, mut handlers) = (site.client(None), Vec::new());
    let refusal = loop {
        tokio::select! {
            outcome = notes.put(note(0)) => break outcome.unwrap_err(),
            handler = site.puts.recv() => handlers.push(handler),
        }
        assert!(handlers.len() <= 2048, "they have no bound");
    };
    assert!(refusal.code() == Code::Unavailable && refusal.message().contains("given up"));
    site.client(None).get(note(1)).await.unwrap();
    drop(handlers);
    while notes.get(note(1)).await.is_err() {}
}

#[tokio::test]
async fn a_connection_that_never_finishes_its_preface_loses_its_place() {
    let limits = Limits { patience: Duration::from_millis(200), ..Limits::default() };
    let site = Site::new(None, limits).await;
    let mut silent = TcpStream::connect(site.address).await.unwrap();
    silent.write_all(b"PRI").await.unwrap();
    let _ = timeout(PATIENCE / 2, silent.read_to_end(&mut Vec::new())).await.expect("it is closed");
}

#[tokio::test]
async fn a_refusal_quotes_little_of_its_request() {
    let site = Site::new(None, Limits::default()).await;
    let (raw, long) = (site.raw().await.0, "\"".repeat(30_000));
    let response = raw.call("/notes.Notes/Get", ("grpc-timeout", &long), EMPTY_NOTE).await;
    assert!(status_of(&response).message().len() <= 400);
}

/// The responses are only statuses, and are far more than the sockets hold.
#[tokio::test]
async fn a_client_that_reads_no_status_loses_its_place() {
    let limits = Limits { connections: 1, patience: Duration::from_secs(1), ..Limits::default() };
    let site = Site::new(None, limits).await;
    let _deaf = call_and_read_nothing(&site, 1000, ("fail", "1")).await;
    let gets_in = async {
        while site.client(None).get(note(1)).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE / 2, gets_in).await.expect("it is cut off");
}

#[tokio::test]
async fn a_client_that_reads_nothing_and_has_had_only_refusals_loses_its_place() {
    let limits = Limits::default();
    let mut site = Site::new(None, limits).await;
    let mut deaf = call_and_read_nothing(&site, 1000, ("grpc-timeout", "soon")).await;
    let is_closed = async {
        while deaf.write_all(&frame(8, 0, 0, &[0, 0, 0, 1])).await.is_ok() {
            let_pass(limits.patience).await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(50 * limits.patience, is_closed).await.expect("it is cut off");
    assert!(site.puts.try_recv().is_err());
}

/// A call of 3 MiB needs 6 MiB to be free, which the statuses leave no longer.
#[tokio::test]
async fn statuses_that_are_not_read_are_charged_for() {
    let limits = Limits { buffer_bytes: 16 << 20, patience: 20 * PATIENCE, ..Limits::default() };
    let site = Site::new(None, limits).await;
    let mut deaf = Vec::new();
    while site.client(None).get(note(3 << 20)).await.is_ok() {
        assert!(deaf.len() < 20, "they hold hundreds of MiB, and nothing is refused");
        deaf.push(call_and_read_nothing(&site, 1000, ("fail", "1")).await);
        sleep(Duration::from_millis(500)).await;
    }
    drop(deaf);
    while site.client(None).get(note(3 << 20)).await.is_err() {}
}

/// Its library answers every ping, and it has a call open at first.
#[tokio::test]
async fn an_idle_client_makes_way_for_one_that_finds_no_place() {
    let patience = Duration::from_secs(2);
    let mut site = Site::new(None, Limits { connections: 1, patience, ..Limits::default() }).await;
    let (idle, next) = (site.client(None), site.client(None));
    let mut busy = idle.clone();
    let call = tokio::spawn(async move { busy.put(note(1)).await });
    let release = site.puts.recv().await.unwrap();
    let gets_in = || async {
        while next.clone().get(note(1)).await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(2 * patience, gets_in()).await.expect_err("one with an open call has made way");
    drop(release);
    call.await.unwrap().unwrap();
    timeout(PATIENCE / 2, gets_in()).await.expect("it makes way");
}

/// Its first statuses fill its sockets. The refusals behind them would fill the room for responses.
#[tokio::test]
async fn a_client_that_pauses_at_a_full_gateway_learns_every_outcome() {
    let (calls, headers, reset, end_of_stream) = (1000, 1, 3, 1);
    let mut site = Site::new(None, Limits { buffer_bytes: 512 << 10, ..Limits::default() }).await;
    let mut notes = site.client(None);
    let write = tokio::spawn(async move { notes.put(note(7)).await });
    let release = site.puts.recv().await.unwrap();

    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4 << 10).unwrap();
    socket2::SockRef::from(&socket).set_tcp_mss(200).unwrap();
    let mut paused = socket.connect(site.address).await.unwrap();
    let fields =
        [(":path", "/notes.Notes/Get"), ("content-type", "application/grpc"), ("fail", "1")];
    // They go into HPACK's table, so that the sockets have room for all the later calls.
    let entries = fields.map(|(name, value)| [&[0x40], &literal(name, value)[1..]].concat());
    let call = |number: u32| {
        let fields = if number == 0 { entries.concat() } else { vec![0xc0, 0xbf, 0xbe] };
        let (id, fields) = (2 * number + 1, [vec![0x83, 0x86], fields].concat());
        [frame(headers, 4, id, &fields), frame(0, end_of_stream, id, EMPTY_NOTE)].concat()
    };
    let mut bytes = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &frame(4, 0, 0, &[])[..]].concat();
    for (numbers, pause_seconds) in [(0..12, 1), (12..calls, 4)] {
        bytes.extend(numbers.flat_map(call));
        paused.write_all(&std::mem::take(&mut bytes)).await.unwrap();
        sleep(Duration::from_secs(pause_seconds)).await;
    }

    drop(release);
    assert_eq!(write.await.unwrap().unwrap().into_inner(), note(7));
    let mut outcomes = 0;
    while outcomes < calls {
        let (kind, flags, payload) = read_frame(&mut paused).await.expect("it is not cut off");
        assert!(kind != reset || payload == [0; 4], "a stream was reset with {payload:?}");
        outcomes += u32::from(kind == headers && flags & end_of_stream != 0);
    }
    site.client(None).get(note(1)).await.unwrap();
}

/// As tonic does, it sends each short message and the end of its stream in frames of their own.
#[tokio::test]
async fn a_client_whose_calls_are_refused_before_their_bodies_come_keeps_its_connection() {
    let (data, headers, settings, go_away, end_of_stream, end_of_headers) = (0, 1, 4, 7, 1, 4);
    let mut site = Site::new(None, Limits { patience: PATIENCE, ..Limits::default() }).await;
    let mut stream = TcpStream::connect(site.address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    let head = |id, path, kind| {
        let fields = [vec![0x83, 0x86], literal(":path", path), literal("content-type", kind)];
        frame(headers, end_of_headers, id, &fields.concat())
    };
    let body = |id| [frame(data, 0, id, EMPTY_NOTE), frame(data, end_of_stream, id, &[])].concat();
    let preface = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &frame(settings, 0, 0, &[])[..]].concat();
    let write = [preface, head(1, "/notes.Notes/Put", "application/grpc"), body(1)].concat();
    stream.write_all(&write).await.unwrap();
    let release = site.puts.recv().await.unwrap();

    let await_outcomes = async |stream: &mut TcpStream, mut count| {
        while count > 0 {
            let (kind, flags, payload) = read_frame(stream).await.expect("it is not cut off");
            assert!(kind != go_away, "{}", String::from_utf8_lossy(&payload));
            count -= u32::from(kind == headers && flags & end_of_stream != 0);
        }
    };
    for round in 0..60 {
        // The first kind is refused at once, and the second in its own task.
        let kind = ["text/html", "application/grpc"][round as usize % 2];
        let ids = (1..=100).map(|number| 2 * (100 * round + number) + 1);
        let heads = Vec::from_iter(ids.clone().flat_map(|id| head(id, "/nothing", kind)));
        stream.write_all(&heads).await.unwrap();
        await_outcomes(&mut stream, 100).await;
        stream.write_all(&Vec::from_iter(ids.flat_map(body))).await.unwrap();
    }
    drop(release);
    await_outcomes(&mut stream, 1).await;
}
