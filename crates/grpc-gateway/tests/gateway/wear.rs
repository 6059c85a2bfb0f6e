//! HTTP/2 has limits for a connection's whole life. None may cost an open write its outcome.

use oncue_grpc_gateway::Limits;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::frames::{frame, literal, read_frame, start_put};
use crate::{EMPTY_NOTE, Site};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const PING: u8 = 6;
const GO_AWAY: u8 = 7;
const END_OF_FIELDS: u8 = 4;

/// A call for no service, which is refused.
fn fields() -> Vec<u8> {
    [vec![0x83, 0x86], literal(":path", "/nothing"), literal("content-type", "application/grpc")]
        .concat()
}

/// Reads up to a frame of this kind, and tells whether the client was asked to leave meanwhile.
async fn read_up_to(stream: &mut TcpStream, last_kind: u8) -> bool {
    let mut is_asked = false;
    loop {
        let (kind, flags, payload) = read_frame(stream).await.expect("it is not cut off");
        if kind == GO_AWAY {
            assert!(payload[4..] == [0; 4], "{}", String::from_utf8_lossy(&payload[8..]));
            is_asked = true;
        }
        // The gateway's own ping is no answer to the client's.
        if kind == last_kind && (kind != PING || flags == 1) {
            return is_asked;
        }
    }
}

/// Sends each piece, and reads up to a frame of its kind, while a write is open. That then gets its
/// response. Tells whether the client was asked to leave.
async fn send_beside_a_write(pieces: impl IntoIterator<Item = (Vec<u8>, u8)>) -> bool {
    let mut site = Site::new(None, Limits::default()).await;
    let mut stream = start_put(&site).await;
    stream.set_nodelay(true).unwrap();
    let (release, mut is_asked) = (site.puts.recv().await.unwrap(), false);
    for (bytes, last_kind) in pieces {
        stream.write_all(&bytes).await.expect("it is not cut off");
        is_asked |= read_up_to(&mut stream, last_kind).await;
    }
    drop(release);
    // No other call has a response with a body.
    read_up_to(&mut stream, DATA).await || is_asked
}

fn with_ping(bytes: Vec<u8>) -> (Vec<u8>, u8) {
    ([bytes, frame(PING, 0, 0, &[0; 8])].concat(), PING)
}

/// These frames were on their way when their call was refused, and its stream was reset.
fn late_frames(id: u32, payload: &[u8], count: usize) -> [(Vec<u8>, u8); 2] {
    let call = [frame(HEADERS, END_OF_FIELDS, id, &fields()), frame(DATA, 0, id, EMPTY_NOTE)];
    [(call.concat(), RESET), with_ping(frame(DATA, 0, id, payload).repeat(count))]
}

#[tokio::test]
async fn messages_for_a_call_that_was_refused_do_not_cost_its_connection() {
    assert!(!send_beside_a_write(late_frames(3, EMPTY_NOTE, 10_000)).await);
}

#[tokio::test]
async fn empty_frames_do_not_cost_their_connection() {
    assert!(!send_beside_a_write(late_frames(3, &[], 1000)).await);
}

#[tokio::test]
async fn a_client_is_asked_to_leave_after_a_million_frames_that_nobody_read() {
    let pieces = (1..=11).flat_map(|number| late_frames(2 * number + 1, &[0], 100_000));
    assert!(send_beside_a_write(pieces).await);
}

/// As tonic does, it sends each short message and the end of its stream in frames of their own.
#[tokio::test]
async fn calls_with_too_much_metadata_do_not_cost_their_connection() {
    // One field of 4,000 bytes goes into HPACK's table, and is named ten times.
    let entry = [&b"\x40\x01a\x7f\xa1\x1e"[..], &[b'a'; 4000]].concat();
    let pieces = (0..2500).flat_map(|number| {
        let (id, entry) = (4 * number + 3, if number == 0 { &entry[..] } else { &[] });
        let oversized = [&fields(), entry, &[0xbe; 10]].concat();
        let frames = [
            frame(HEADERS, END_OF_FIELDS, id + 2, &oversized),
            frame(DATA, 0, id + 2, EMPTY_NOTE),
            frame(DATA, 1, id + 2, &[]),
        ];
        // Only so many requests may be oversized for each that is not.
        [(frame(HEADERS, END_OF_FIELDS | 1, id, &fields()), HEADERS), (frames.concat(), RESET)]
    });
    assert!(!send_beside_a_write(pieces).await);
}

/// Every other call has a field that HTTP/2 forbids. The client goes on as if it had not heard.
#[tokio::test]
async fn a_client_is_asked_to_leave_before_its_malformed_calls_cost_its_connection() {
    let malformed = [fields(), literal("connection", "close")].concat();
    let pair = |number: u32| {
        let calls = [(4 * number + 3, &fields()), (4 * number + 5, &malformed)];
        calls.map(|(id, fields)| frame(HEADERS, END_OF_FIELDS | 1, id, fields)).concat()
    };
    let round = |round: u32| with_ping((100 * round..100 * (round + 1)).flat_map(pair).collect());
    assert!(send_beside_a_write((0..15).map(round)).await);
}

/// grpcio 1.51 sends that for a call which is cancelled before it has left.
#[tokio::test]
async fn a_reset_of_a_stream_that_was_never_opened_costs_no_other_call() {
    let mut site = Site::new(None, Limits::default()).await;
    let mut stream = start_put(&site).await;
    let running = site.puts.recv().await.unwrap();
    let frames = [frame(RESET, 0, 3, &[0, 0, 0, 8]), frame(PING, 0, 0, &[0; 8])];
    stream.write_all(&frames.concat()).await.unwrap();
    read_up_to(&mut stream, PING).await;
    drop(running);
    read_up_to(&mut stream, DATA).await;
}
