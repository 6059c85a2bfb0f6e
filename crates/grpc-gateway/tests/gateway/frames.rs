//! A client that writes HTTP/2's frames itself, and so can misbehave as no library does.

use std::time::Duration;

use oncue_grpc_gateway::Limits;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::{EMPTY_NOTE, PATIENCE, Site, note};

pub(crate) fn frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

pub(crate) fn literal(name: &str, value: &str) -> Vec<u8> {
    [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
}

pub(crate) async fn read_frame(stream: &mut TcpStream) -> std::io::Result<(u8, u8, Vec<u8>)> {
    let mut head = [0; 9];
    stream.read_exact(&mut head).await?;
    let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
    stream.read_exact(&mut payload).await?;
    Ok((head[3], head[4], payload))
}

/// Makes these calls of `Get`, each with one more field, and reads nothing after the settings.
pub(crate) async fn call_and_read_nothing(
    site: &Site,
    calls: u32,
    (name, value): (&str, &str),
) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4 << 10).unwrap();
    let mut stream = socket.connect(site.address).await.unwrap();
    let fields =
        [(":path", "/notes.Notes/Get"), ("content-type", "application/grpc"), (name, value)];
    let fields =
        [vec![0x83, 0x86], fields.map(|(name, value)| literal(name, value)).concat()].concat();
    let mut bytes = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &frame(4, 0, 0, &[])[..]].concat();
    for id in (0..calls).map(|call| 2 * call + 1) {
        bytes.extend([frame(1, 4, id, &fields), frame(0, 1, id, EMPTY_NOTE)].concat());
    }
    stream.write_all(&bytes).await.unwrap();
    stream
}

/// Calls for no service, each of which puts its path into HPACK's table.
pub(crate) async fn fill_hpack(stream: &mut TcpStream, entries: u32) {
    let calls = (1..=entries).flat_map(|it| frame(1, 5, 2 * it + 1, b"\x83\x86\x44\x01/"));
    stream.write_all(&Vec::from_iter(calls)).await.unwrap();
}

/// A connection with a call of `Put` open.
pub(crate) async fn start_put(site: &Site) -> TcpStream {
    let mut stream = TcpStream::connect(site.address).await.unwrap();
    let fields =
        [literal(":path", "/notes.Notes/Put"), literal("content-type", "application/grpc")];
    let call = frame(1, 4, 1, &[vec![0x83, 0x86], fields.concat()].concat());
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let bytes = [preface, frame(4, 0, 0, &[]), call, frame(0, 1, 1, EMPTY_NOTE)].concat();
    stream.write_all(&bytes).await.unwrap();
    stream
}

pub(crate) async fn await_frame(stream: &mut TcpStream, kind: u8) {
    let comes = async { while read_frame(stream).await.unwrap().0 != kind {} };
    timeout(PATIENCE / 2, comes).await.expect("it comes");
}

/// A connection whose `Put` has run, and whose response has no window.
pub(crate) async fn hold_up_a_response(site: &mut Site) -> TcpStream {
    let (headers, settings, ack) = (1, 4, 1);
    let mut stream = start_put(site).await;
    let release = site.puts.recv().await.unwrap();
    stream.write_all(&frame(settings, 0, 0, &[0, 4, 0, 0, 0, 0])).await.unwrap();
    for _ in 0..2 {
        while !matches!(read_frame(&mut stream).await.unwrap(), (4, flags, _) if flags == ack) {}
    }
    drop(release);
    await_frame(&mut stream, headers).await;
    stream
}

/// Answers the ping that follows a GOAWAY, with `queued` right behind. Then it opens the window of
/// that response, and checks that it comes. Returns the last stream that the gateway has taken.
pub(crate) async fn leave(mut stream: TcpStream, queued: &[u8]) -> u32 {
    let (data, ping, go_away, window_update, ack) = (0, 6, 7, 8, 1);
    let (mut last_stream, mut response) = (u32::MAX, Vec::new());
    let reading = async {
        while let Ok((kind, _, payload)) = read_frame(&mut stream).await {
            if kind == ping {
                let window = frame(window_update, 0, 1, &[0, 0, 1, 0]);
                let reply = [&frame(ping, ack, 0, &payload), queued, &window].concat();
                stream.write_all(&reply).await.unwrap();
            } else if kind == go_away {
                assert_eq!(payload[4..], [0; 4], "the connection ends with an error");
                last_stream = u32::from_be_bytes(*payload.first_chunk().unwrap());
            } else if kind == data {
                response.extend(payload);
            }
        }
    };
    timeout(PATIENCE, reading).await.expect("it is closed");
    assert_eq!(response, EMPTY_NOTE, "the write has run, and its response is lost");
    last_stream
}

/// Calls of `Put` as grpcio sends them, each with a WINDOW_UPDATE.
pub(crate) fn late_puts(numbers: std::ops::Range<u32>) -> Vec<u8> {
    let fields =
        [literal(":path", "/notes.Notes/Put"), literal("content-type", "application/grpc")];
    let fields = [vec![0x83, 0x86], fields.concat()].concat();
    let call = |id| {
        [frame(1, 4, id, &fields), frame(8, 0, id, &[0, 0, 0, 5]), frame(0, 1, id, EMPTY_NOTE)]
    };
    Vec::from_iter(numbers.flat_map(|number| call(2 * number + 1).concat()))
}

/// Moves the gateway's clock on, with each of its timers in turn.
pub(crate) async fn let_pass(time: Duration) {
    tokio::time::pause();
    sleep(time).await;
    tokio::time::resume();
}

pub(crate) async fn read_until_closed(stream: &mut TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    let _ = timeout(PATIENCE / 2, stream.read_to_end(&mut bytes)).await.expect("it is closed");
    bytes
}

/// Whether these frames end or reset the first stream.
pub(crate) fn ends_the_first_call(mut bytes: &[u8]) -> bool {
    while let Some((&[high, middle, low, kind, flags, id @ ..], rest)) =
        bytes.split_first_chunk::<9>()
    {
        if id == [0, 0, 0, 1] && matches!((kind, flags & 1), (1, 1) | (3, _)) {
            return true;
        }
        bytes = rest.get(u32::from_be_bytes([0, high, middle, low]) as usize..).unwrap_or(&[]);
    }
    false
}

/// A gateway whose memory the tables of one connection can fill.
pub(crate) async fn small_site(limits: Limits) -> Site {
    Site::new(None, Limits { buffer_bytes: 512 << 10, ..limits }).await
}

/// Returns once the tables have filled the memory of a `small_site`.
pub(crate) async fn outgrow(stream: &mut TcpStream) {
    fill_hpack(stream, 100).await;
    for _ in 0..24 + 43 {
        await_frame(stream, 1).await;
    }
}

pub(crate) async fn await_room(site: &Site) {
    let has_room = async { while site.client(None).get(note(100 << 10)).await.is_err() {} };
    timeout(PATIENCE / 2, has_room).await.expect("the tables are freed");
}

pub(crate) const PEEKS: u32 = 16;

/// A connection whose `Put` is still running, with far more responses than the sockets hold.
pub(crate) async fn fill_the_sockets(site: &mut Site) -> (TcpStream, oneshot::Sender<()>) {
    let (data, headers, settings, window_update) = (0, 1, 4, 8);
    let mut stream = start_put(site).await;
    let running = site.puts.recv().await.unwrap();
    let fields =
        [literal(":path", "/notes.Notes/Peek"), literal("content-type", "application/grpc")];
    let fields = [vec![0x83, 0x86], fields.concat()].concat();
    let mut bytes = frame(settings, 0, 0, &[0, 4, 0, 0, 0, 0]);
    for id in (1..=PEEKS).map(|number| 2 * number + 1) {
        bytes.extend([frame(headers, 4, id, &fields), frame(data, 1, id, EMPTY_NOTE)].concat());
    }
    stream.write_all(&bytes).await.unwrap();
    for _ in 0..PEEKS {
        await_frame(&mut stream, headers).await;
    }
    let more = frame(window_update, 0, 0, &[4, 0, 0, 0]);
    let windows = [&frame(settings, 0, 0, &[0, 4, 4, 0, 0, 0])[..], &more].concat();
    stream.write_all(&windows).await.unwrap();
    await_frame(&mut stream, data).await;
    (stream, running)
}

/// Reads until all the calls of `fill_the_sockets` have ended. Returns the codes of the resets.
pub(crate) async fn read_every_outcome(stream: &mut TcpStream) -> Vec<Vec<u8>> {
    let (headers, reset, end_of_stream) = (1, 3, 1);
    let (mut statuses, mut resets) = (0, Vec::new());
    while statuses + resets.len() < 1 + PEEKS as usize {
        let (kind, flags, payload) =
            read_frame(stream).await.expect("calls have run, and only their connection ends");
        statuses += usize::from(kind == headers && flags & end_of_stream != 0);
        resets.extend((kind == reset).then_some(payload));
    }
    resets
}
