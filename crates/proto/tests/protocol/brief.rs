//! Reads that run at once, and leave nothing at their server.

use oncue_proto::{Call, Server, Settings};

use crate::workers::{READ, WRITE};
use crate::world::{World, micros};

fn world() -> World {
    let mut world = World::new(0, Settings::default(), 1);
    world.run_reads_at_once();
    world.warm_up();
    world
}

fn records(world: &World) -> usize {
    world.host.lanes.iter().map(Server::open_requests).sum()
}

/// Makes a read whose first answer is lost.
fn lose_an_answer(world: &mut World, response_bytes: usize) -> usize {
    let call =
        world.call_with(0, READ, (8, response_bytes), |call| Call { may_retry: false, ..call });
    world.run_for(micros(50));
    world.clients[0].is_cut_off = true;
    world.run_for(micros(100));
    world.clients[0].is_cut_off = false;
    world.run_for(micros(2000));
    call
}

#[test]
fn a_brief_read_never_has_a_record_and_a_write_does() {
    let mut world = world();
    let calls = [8, 8, 1200].map(|bytes| world.call(0, READ, (50, bytes)));
    for _ in 0..100 {
        world.run_for(micros(1));
        assert_eq!(records(&world), 0);
    }
    assert!(calls.iter().all(|&call| world.is_answered(call)));
    world.call(0, WRITE, (8, 8));
    world.run_for(micros(100));
    assert_eq!(records(&world), 1);
}

#[test]
fn a_read_that_needed_a_grant_leaves_no_record_and_a_write_does() {
    let mut world = world();
    let records_left = [READ, WRITE].map(|method| {
        let call = world.call(0, method, (10_000, 400));
        world.run_for(micros(300));
        assert!(world.is_answered(call));
        records(&world)
    });
    assert_eq!(records_left, [0, 1]);
}

#[test]
fn the_answers_to_a_batch_share_datagrams() {
    let mut world = world();
    let before = world.sent[1].0;
    let calls = Vec::from_iter((0..75).map(|_| world.call(0, READ, (20, 8))));
    world.run_for(micros(100));
    assert!(calls.iter().all(|&call| world.is_answered(call)));
    assert!(world.sent[1].0 - before <= 3 && records(&world) == 0);
}

#[test]
fn an_answer_that_needs_a_grant_is_kept_and_not_made_twice() {
    let mut world = world();
    let call = world.call(0, READ, (8, 300_000));
    world.assert_drains();
    assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
}

#[test]
fn a_lost_answer_is_made_again_even_without_retries_and_later_ones_are_kept_for_a_while() {
    let mut world = world();
    let mut runs_after = |pause_us| {
        world.run_for(micros(pause_us));
        let call = lose_an_answer(&mut world, 100);
        assert!(world.is_answered(call));
        world.records[call].runs.len()
    };
    assert_eq!([0, 0, 1_100_000].map(&mut runs_after), [2, 1, 2]);
}

#[test]
fn a_probe_does_not_start_a_slow_one_again() {
    let mut world = world();
    world.handler_time = micros(8000);
    let call = world.call(0, READ, (8, 8));
    world.assert_drains();
    assert!(world.counters().probes > 0);
    assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
}

#[test]
fn one_that_has_waited_too_long_in_its_socket_comes_again_and_is_not_refused() {
    let mut world = world();
    world.stall_server(micros(3000));
    let call = world.call(0, READ, (8, 8));
    world.assert_drains();
    assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    assert_eq!(world.counters().refused, 0);
}

#[test]
fn one_whose_probe_has_not_waited_too_long_needs_no_grant() {
    let mut world = world();
    let before = world.counters();
    world.stall_server(micros(1200));
    let call = world.call(0, READ, (8, 8));
    world.run_for(micros(1300));
    assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    let after = world.counters();
    assert_eq!((after.deferred - before.deferred, after.grants - before.grants), (1, 0));
    assert_eq!(records(&world), 0);
}

#[test]
fn a_probe_that_crosses_its_answer_draws_nothing() {
    for handler_us in (600..900).step_by(10) {
        let mut world = world();
        let (sent, probes) = (world.sent[1].0, world.counters().probes);
        world.handler_time = micros(handler_us);
        let call = world.call(0, READ, (8, 8));
        world.run_for(micros(3000));
        assert!(world.is_answered(call));
        // One that comes before the answer has left draws a pong.
        let may_pong = world.counters().probes > probes && handler_us >= 750;
        assert!(world.sent[1].0 - sent <= 1 + usize::from(may_pong), "{handler_us} µs");
    }
}
