//! A client whose HPACK or stream tables have grown is asked to leave, and then made to.

use std::time::Duration;

use oncue_grpc_gateway::Limits;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::frames::{
    await_frame, await_room, call_and_read_nothing, ends_the_first_call, fill_hpack, frame,
    hold_up_a_response, late_puts, leave, let_pass, literal, outgrow, read_until_closed,
    small_site, start_put,
};
use crate::{PATIENCE, Site, note};

#[tokio::test]
async fn a_client_with_large_tables_is_asked_to_leave_and_its_calls_end_as_usual() {
    let (data, go_away, drain) = (0, 7, Duration::from_millis(1));
    let limits = Limits { buffer_bytes: 1 << 20, drain, ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let mut stream = start_put(&site).await;
    let release = site.puts.recv().await.unwrap();
    fill_hpack(&mut stream, 100).await;
    await_frame(&mut stream, go_away).await;
    let refusal = site.client(None).get(note(300 << 10)).await.unwrap_err();
    assert!(refusal.message().contains("--buffers-mib"), "{refusal}");
    sleep(100 * drain).await;
    drop(release);
    await_frame(&mut stream, data).await;
    drop(stream);
    while site.client(None).get(note(300 << 10)).await.is_err() {}
}

#[tokio::test]
async fn so_is_one_that_has_had_many_calls_open() {
    let (headers, go_away) = (1, 7);
    let site = Site::new(None, Limits { buffer_bytes: 16 << 20, ..Limits::default() }).await;
    let fields =
        [literal(":path", "/notes.Notes/Get"), literal("content-type", "application/grpc")];
    let (fields, mut idle) = ([vec![0x83, 0x86], fields.concat()].concat(), Vec::new());
    // Each is charged about 0.4 MiB, so ten pass a quarter of the limit.
    for _ in 0..10 {
        let mut stream = call_and_read_nothing(&site, 0, ("a", "b")).await;
        let ids = (0..1024).map(|number| 2 * number + 1);
        let heads = ids.clone().flat_map(|id| frame(headers, 4, id, &fields));
        let calls = Vec::from_iter(heads.chain(ids.flat_map(|id| frame(0, 1, id, &[]))));
        stream.write_all(&calls).await.unwrap();
        idle.push(stream);
        for _ in 0..1024 {
            await_frame(idle.last_mut().unwrap(), headers).await;
        }
    }
    await_frame(&mut idle[0], go_away).await;
}

/// They are more than the streams that a client may open which are no calls.
#[tokio::test]
async fn calls_that_cross_the_last_go_away_cost_no_other_its_outcome() {
    let limits = Limits { drain: 2 * PATIENCE, patience: 2 * PATIENCE, ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let stream = hold_up_a_response(&mut site).await;
    site.stop.take();
    assert_eq!(leave(stream, &late_puts(1..200)).await, 1);
    assert!(site.puts.try_recv().is_err());
}

#[tokio::test]
async fn a_client_whose_tables_outgrow_the_memory_opens_no_more_calls_and_learns_its_outcomes() {
    let mut site = Site::new(None, Limits { buffer_bytes: 512 << 10, ..Limits::default() }).await;
    let mut stream = hold_up_a_response(&mut site).await;
    fill_hpack(&mut stream, 100).await;
    stream.write_all(&late_puts(101..110)).await.unwrap();
    // 24 paths are free, and 43 more at 12 KiB each pass the limit.
    assert_eq!(leave(stream, &late_puts(110..120)).await, 2 * (24 + 43) + 1);
    assert!(site.puts.try_recv().is_err());
    let has_room = async { while site.client(None).get(note(100 << 10)).await.is_err() {} };
    timeout(PATIENCE / 2, has_room).await.expect("its tables go with it");
}

#[tokio::test]
async fn a_silent_client_with_no_call_open_soon_loses_its_tables() {
    let site = small_site(Limits::default()).await;
    let mut stream = call_and_read_nothing(&site, 0, ("a", "b")).await;
    outgrow(&mut stream).await;
    let_pass(Duration::from_secs(4)).await;
    read_until_closed(&mut stream).await;
    await_room(&site).await;
}

/// It answers no ping, and its call has 50 s.
#[tokio::test]
async fn the_tables_of_a_silent_client_do_not_wait_for_its_call_to_end() {
    let mut site = small_site(Limits::default()).await;
    let mut stream = start_put(&site).await;
    let running = site.puts.recv().await.unwrap();
    outgrow(&mut stream).await;
    let_pass(Duration::from_secs(10)).await;
    assert!(ends_the_first_call(&read_until_closed(&mut stream).await));
    await_room(&site).await;
    assert!(!running.is_closed());
}

/// The gateway's patience is so long that only the time to leave can end this connection.
#[tokio::test]
async fn a_client_that_keeps_its_tables_and_a_call_open_is_cut_off_in_the_end() {
    let limits = Limits { patience: 4 * PATIENCE, ..Limits::default() };
    let mut site = small_site(limits).await;
    let mut stream = hold_up_a_response(&mut site).await;
    outgrow(&mut stream).await;
    let_pass(limits.drain + oncue::TIMEOUT_MAX + limits.patience / 10).await;
    read_until_closed(&mut stream).await;
    await_room(&site).await;
}

#[tokio::test]
async fn one_whose_tables_leave_some_room_first_has_the_time_for_its_longest_call() {
    let limits = Limits { buffer_bytes: 1 << 20, patience: 2 * PATIENCE, ..Limits::default() };
    let mut site = Site::new(None, limits).await;
    let mut stream = hold_up_a_response(&mut site).await;
    fill_hpack(&mut stream, 100).await;
    for _ in 0..100 {
        await_frame(&mut stream, 1).await;
    }
    let_pass(limits.patience / 2).await;
    site.client(None).get(note(300 << 10)).await.expect_err("its tables have gone");
    let_pass(limits.patience * 9 / 20).await;
    assert!(ends_the_first_call(&read_until_closed(&mut stream).await));
    site.client(None).get(note(300 << 10)).await.unwrap();
}

#[tokio::test]
async fn a_silent_client_with_a_call_open_does_not_have_others_refused_for_long() {
    let mut site = small_site(Limits::default()).await;
    let mut stream = start_put(&site).await;
    let _running = site.puts.recv().await.unwrap();
    outgrow(&mut stream).await;
    let_pass(Duration::from_secs(10)).await;
    site.client(None).get(note(1)).await.unwrap();
}
