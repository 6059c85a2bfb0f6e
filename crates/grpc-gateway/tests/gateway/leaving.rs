//! A client learns its outcomes when its gateway stops, or cuts it off.

use std::time::Duration;

use oncue_grpc_gateway::Limits;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::frames::{
    await_frame, call_and_read_nothing, ends_the_first_call, fill_hpack, fill_the_sockets, frame,
    hold_up_a_response, late_puts, leave, let_pass, literal, read_every_outcome, read_frame,
    read_until_closed, start_put,
};
use crate::{PATIENCE, Site, crowded, note};

/// The client is like any other on a real network: it acknowledges each piece as it reads it, a
/// little after that was sent. On loopback, a library reads too soon to show this every time.
#[tokio::test]
async fn a_gateway_that_stops_delivers_the_last_of_its_responses() {
    let (data, headers, settings, ping, go_away, window_update) = (0, 1, 4, 6, 7, 8);
    let (end_of_stream, ack, end_of_headers) = (1, 1, 4);
    let limits = Limits { drain: PATIENCE, patience: PATIENCE, ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(32 << 10).unwrap();
    let mut stream = socket.connect(site.address).await.unwrap();

    let (post, window) = (vec![0x83, 0x86], (4_u32 << 20).to_be_bytes());
    let fields =
        [post, literal(":path", "/notes.Notes/Put"), literal("content-type", "application/grpc")];
    // gRPC's prefix, and a note of 2¹⁸ bytes.
    let message = [&[0, 0, 4, 0, 4, 0x0a, 0x80, 0x80, 0x10][..], &vec![0; 1 << 18]].concat();
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(settings, 0, 0, &[&[0, 4], &window[..]].concat()));
    bytes.extend(frame(window_update, 0, 0, &window));
    // The gateway's settings are its first frame, and its larger window holds once they are taken.
    stream.write_all(&std::mem::take(&mut bytes)).await.unwrap();
    read_frame(&mut stream).await.unwrap();
    bytes.extend(frame(settings, ack, 0, &[]));
    bytes.extend(frame(headers, end_of_headers, 1, &fields.concat()));
    bytes.extend(message.chunks(1 << 14).flat_map(|piece| frame(data, 0, 1, piece)));
    bytes.extend(frame(data, end_of_stream, 1, &[]));
    stream.write_all(&bytes).await.unwrap();

    let (mut release, mut received_bytes) = (timeout(PATIENCE, site.puts.recv()).await.unwrap(), 0);
    site.stop.take();
    let reading = async {
        loop {
            let ((kind, flags, payload), mut reply) = (read_frame(&mut stream).await?, vec![]);
            if kind == headers && flags & end_of_stream != 0 {
                return std::io::Result::Ok(());
            } else if kind == go_away {
                release.take();
            } else if kind == ping && flags & ack == 0 {
                reply = frame(ping, ack, 0, &payload);
            } else if kind == data && !payload.is_empty() {
                received_bytes += payload.len();
                sleep(Duration::from_millis(10)).await;
                reply = frame(window_update, 0, 0, &(payload.len() as u32).to_be_bytes());
            }
            let _ = stream.write_all(&reply).await;
        }
    };
    let ending = timeout(PATIENCE, reading).await.unwrap();
    assert!(
        ending.is_ok() && received_bytes == message.len(),
        "the write ran, and {received_bytes} of its response's {} bytes came: {ending:?}",
        message.len()
    );
}

#[tokio::test]
async fn a_write_that_outlasts_its_gateway_is_told_that_it_may_have_run() {
    let limits =
        Limits { drain: Duration::from_millis(100), patience: 2 * PATIENCE, ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let mut notes = site.client(None);
    let call = tokio::spawn(async move { notes.put(note(7)).await });
    let _running = site.puts.recv().await.unwrap();
    site.stop.take();
    let status = call.await.unwrap().unwrap_err();
    assert_eq!(status.code(), Code::DeadlineExceeded, "{status}");
    site.serving.await.unwrap();
}

#[tokio::test]
async fn a_gateway_that_stops_runs_no_late_call_of_a_client_that_has_yet_to_answer() {
    let limits = Limits { drain: 2 * PATIENCE, patience: 2 * PATIENCE, ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let mut stream = hold_up_a_response(&mut site).await;
    site.stop.take();
    await_frame(&mut stream, 7).await;
    let_pass(limits.patience / 10).await;
    stream.write_all(&late_puts(1..10)).await.unwrap();
    tokio::select! {
        last_stream = leave(stream, &[]) => assert_eq!(last_stream, 1),
        Some(_) = site.puts.recv() => panic!("a late call has run"),
    }
}

/// The status of its write waits behind far more than the sockets hold.
#[tokio::test]
async fn a_slow_reader_that_is_cut_off_learns_that_its_write_may_have_run() {
    let patience = 2 * PATIENCE;
    let mut site = Site::new(None, crowded(patience)).await;
    let (mut stream, _running) = fill_the_sockets(&mut site).await;
    let_pass(patience + patience / 5).await;
    let (mut bytes, mut piece) = (Vec::new(), vec![0; 1 << 20]);
    while !ends_the_first_call(&bytes) {
        let count = stream.read(&mut piece).await.unwrap();
        assert!(count > 0, "the write has run, and its status is lost");
        bytes.extend(&piece[..count]);
    }
    let reset = frame(3, 0, 1, &[0, 0, 0, 2]);
    assert!(!bytes.windows(reset.len()).any(|it| it == reset), "it was reset, and has no status");
}

/// A reset would have the gateway's kernel drop the outcomes that it has yet to send.
#[tokio::test]
async fn a_client_that_is_cut_off_and_still_sends_is_not_reset() {
    let patience = 2 * PATIENCE;
    let mut site = Site::new(None, crowded(patience)).await;
    let mut stream = hold_up_a_response(&mut site).await;
    let_pass(patience + patience / 5).await;
    read_until_closed(&mut stream).await;
    for _ in 0..5 {
        stream.write_all(&frame(8, 0, 0, &[0, 0, 0, 1])).await.expect("it is not reset");
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_silent_client_whose_kernel_has_taken_its_outcome_is_not_reset() {
    let limits = Limits::default();
    let mut site = Site::new(None, limits).await;
    let mut stream = start_put(&site).await;
    drop(site.puts.recv().await.unwrap());
    while !matches!(read_frame(&mut stream).await.unwrap(), (1, flags, _) if flags & 1 == 1) {}
    let_pass(100 * limits.patience).await;
    stream.write_all(&late_puts(1..2)).await.unwrap();
    timeout(PATIENCE, site.puts.recv()).await.expect("its next call runs").unwrap();
}

#[tokio::test]
async fn a_write_whose_response_has_begun_has_an_outcome_when_the_time_to_leave_ends() {
    let limits = Limits { drain: Duration::from_millis(100), ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let mut stream = hold_up_a_response(&mut site).await;
    site.stop.take();
    let bytes = read_until_closed(&mut stream).await;
    assert!(ends_the_first_call(&bytes), "the write has run, and only its connection ends");
}

/// HTTP/2 is given up in the midst of a frame.
#[tokio::test]
async fn calls_are_reset_if_their_client_is_too_slow_even_for_a_cut_off() {
    let (patience, internal_error) = (2 * PATIENCE, [0, 0, 0, 2]);
    // Its responses take over half of this, and its place is not wanted.
    let limits = Limits { patience, buffer_bytes: 20 << 20, ..Limits::default() };
    // The memory is freed early, and the resets are kept however late they are read.
    for pause in [5 * patience, 50 * patience] {
        let mut site = Site::new(None, limits).await;
        let (mut stream, _running) = fill_the_sockets(&mut site).await;
        let_pass(pause).await;
        let resets = read_every_outcome(&mut stream).await;
        assert!(!resets.is_empty() && resets.iter().all(|it| *it == internal_error), "{resets:?}");
    }
}

#[tokio::test]
async fn a_slow_reader_is_not_waited_for_once_tables_have_filled_the_memory() {
    let limits = Limits { buffer_bytes: 40 << 20, patience: 2 * PATIENCE, ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let (mut stream, _running) = fill_the_sockets(&mut site).await;
    let calls = (100..130).flat_map(|it| frame(1, 5, 2 * it + 1, b"\x83\x86\x44\x01/"));
    stream.write_all(&Vec::from_iter(calls)).await.unwrap();
    // Each is charged 0.9 MiB.
    let mut others = Vec::new();
    for _ in 0..50 {
        let mut other = call_and_read_nothing(&site, 0, ("a", "b")).await;
        fill_hpack(&mut other, 100).await;
        await_frame(&mut other, 1).await;
        others.push(other);
    }
    let_pass(limits.patience * 3 / 4).await;
    assert!(!read_every_outcome(&mut stream).await.is_empty(), "no call was reset");
}

#[tokio::test]
async fn a_gateway_that_stops_waits_until_a_slow_reader_has_its_outcomes() {
    let limits = Limits { patience: 2 * PATIENCE, ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let (mut stream, _running) = fill_the_sockets(&mut site).await;
    site.stop.take();
    let_pass(limits.drain + limits.patience).await;
    read_every_outcome(&mut stream).await;
    assert!(!site.serving.is_finished());
    drop(stream);
    timeout(PATIENCE / 2, site.serving).await.expect("it stops").unwrap();
}

#[tokio::test]
async fn a_stop_does_not_wait_for_ever_for_a_client_that_reads_nothing() {
    let limits = Limits { patience: 2 * PATIENCE, ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let _deaf = fill_the_sockets(&mut site).await;
    site.stop.take();
    let_pass(limits.drain + 10 * limits.patience).await;
    assert!(site.serving.is_finished());
}

/// It needs many times the gateway's patience for what the sockets hold, and never stops reading.
#[tokio::test]
async fn a_client_that_is_cut_off_is_waited_for_as_long_as_it_reads() {
    let patience = 2 * PATIENCE;
    let mut site = Site::new(None, crowded(patience)).await;
    let (mut stream, _running) = fill_the_sockets(&mut site).await;
    socket2::SockRef::from(&stream).set_recv_buffer_size(64 << 10).unwrap();
    let (mut bytes, mut piece) = (Vec::new(), vec![0; 8 << 20]);
    while !ends_the_first_call(&bytes) {
        let_pass(patience).await;
        let _ = stream.write_all(&frame(8, 0, 0, &[0, 0, 0, 1])).await;
        let count = stream.read(&mut piece).await.unwrap_or(0);
        assert!(count > 0, "the write has run, and its outcome is lost");
        bytes.extend(&piece[..count]);
        // The kernel keeps real time.
        let _ = timeout(Duration::from_secs(2), stream.peek(&mut [0])).await;
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_write_has_an_outcome_however_long_its_client_takes_to_read() {
    let patience = 2 * PATIENCE;
    let mut site = Site::new(None, Limits { patience, ..Limits::default() }).await;
    let (mut stream, _running) = fill_the_sockets(&mut site).await;
    let_pass(11 * patience).await;
    assert_eq!(read_every_outcome(&mut stream).await, [[0; 4]; 0], "calls were reset");
}
