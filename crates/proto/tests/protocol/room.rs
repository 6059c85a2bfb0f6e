//! A server's memory: what is charged, who waits for it, and when it is given back.

use std::time::Duration;

use oncue_proto::{Ending, MESSAGE_BYTES_MAX, Refusal, Settings, Status};

use crate::aftermath::{LONG_TIMEOUT, within};
use crate::workers::{OTHER_READ, READ, WRITE};
use crate::world::{World, micros};

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

fn world() -> World {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world
}

fn held_bytes(world: &World) -> usize {
    world.host.lanes[0].held_bytes()
}

fn page(
    world: &mut World,
    method: oncue_proto::MethodId,
    sizes: (usize, usize),
    calls: usize,
) -> Vec<usize> {
    (0..calls).map(|_| world.call_with(0, method, sizes, within(world, LONG_TIMEOUT))).collect()
}

/// Returns the most that was held meanwhile.
fn watch(world: &mut World, time: Duration) -> usize {
    let step = |_| {
        world.run_for(micros(1000));
        held_bytes(world)
    };
    (0..time.as_millis()).map(step).max().unwrap()
}

/// Opens a call that is never let in, and so holds its session's floor down.
fn hold_floor(world: &mut World) {
    world.host.workers.set_start_us(OTHER_READ, 5000);
    world.call_with(0, OTHER_READ, (8, 8), within(world, LONG_TIMEOUT));
}

#[test]
fn a_burst_that_is_larger_than_its_share_waits_for_room_and_is_served() {
    for (method, sizes) in [(WRITE, (MESSAGE_BYTES_MAX, 8)), (READ, (8, MESSAGE_BYTES_MAX))] {
        let mut world = world();
        world.handler_time = micros(300_000);
        let calls = page(&mut world, method, sizes, 40);
        assert!(watch(&mut world, 4 * SECOND) <= 32 * MIB);
        assert!(calls.iter().all(|&call| world.is_answered(call)));
        let runs_max = if method == WRITE { 1 } else { 2 };
        assert!(calls.iter().all(|&call| world.records[call].runs.len() <= runs_max));
        world.run_for(LONG_TIMEOUT);
        world.assert_drains();
    }
}

#[test]
fn a_request_that_never_finds_room_is_refused_for_that_and_others_pass_it() {
    let mut world = world();
    world.handler_time = 2 * LONG_TIMEOUT;
    let calls = page(&mut world, WRITE, (MESSAGE_BYTES_MAX, 8), 20);
    world.run_for(SECOND);
    let held = held_bytes(&world);
    page(&mut world, OTHER_READ, (MESSAGE_BYTES_MAX, 8), 1);
    page(&mut world, READ, (1000, 8), 1);
    world.run_for(SECOND);
    assert_eq!(held_bytes(&world), held + MESSAGE_BYTES_MAX + 1000);
    world.run_for(LONG_TIMEOUT);
    assert_eq!(world.records[calls[19]].ending.as_ref().unwrap().1, Ending::Busy(Refusal::Full));
    world.run_for(2 * LONG_TIMEOUT);
    world.assert_drains();
    assert!(world.records[calls[19]].runs.is_empty());
}

#[test]
fn a_handler_is_charged_until_it_ends_although_its_caller_has_gone() {
    let mut world = world();
    world.handler_time = 5 * SECOND;
    let calls: Vec<_> = (0..100)
        .map(|_| {
            let call = page(&mut world, WRITE, (MIB, 8), 1)[0];
            world.run_for(micros(5000));
            world.cancel(0, call);
            call
        })
        .collect();
    world.run_for(SECOND);
    let held = held_bytes(&world);
    world.run_for(5 * SECOND);
    let runs: usize = calls.iter().map(|&call| world.records[call].runs.len()).sum();
    assert!((16..=32).contains(&runs) && held >= runs * MIB, "{runs} ran, and held {held} bytes");
    world.assert_drains();
}

#[test]
fn the_responses_of_writes_may_go_far_beyond_their_share_and_take_none_of_a_neighbours() {
    let mut world = world();
    world.handler_time = micros(300_000);
    let calls = page(&mut world, WRITE, (8, 4 * MIB), 60);
    world.run_for(micros(301_000));
    world.handler_time = micros(20);
    let neighbour = world.call(0, OTHER_READ, (MIB, 8));
    world.run_for(SECOND);
    assert!(calls.iter().chain([&neighbour]).all(|&call| world.is_answered(call)));
    world.assert_drains();
}

#[test]
fn a_write_whose_response_finds_no_room_at_all_is_said_to_have_run() {
    let mut world = world();
    world.handler_time = micros(300_000);
    world.may_lack_room = true;
    let calls = page(&mut world, WRITE, (8, 4 * MIB), 100);
    assert!(watch(&mut world, SECOND) <= (32 + 256) * MIB);
    let has_status = |call: usize, status| matches!(world.records[call].ending, Some((_, Ending::Response(it, _))) if it == status);
    let count = |status| calls.iter().filter(|&&call| has_status(call, status)).count();
    assert!(count(Status::Ok) >= 60 && count(Status::Ok) + count(Status::TooLarge) == 100);
    assert!(calls.iter().all(|&call| world.records[call].runs.len() == 1));
    world.assert_drains();
}

#[test]
fn what_a_dead_caller_held_is_freed_within_seconds() {
    for (method, sizes, left_max) in
        [(WRITE, (4 * MIB, 8), 0), (READ, (8, 4 * MIB), 0), (WRITE, (8, 4 * MIB), 22 * MIB)]
    {
        let mut world = world();
        page(&mut world, method, sizes, 30);
        world.run_for(micros(500));
        world.clients[0].is_cut_off = true;
        assert!(held_bytes(&world) > 24 * MIB);
        world.run_for(3 * SECOND + micros(100_000));
        assert!(held_bytes(&world) <= left_max, "{sizes:?}: {} bytes", held_bytes(&world));
        assert_eq!(world.host.workers.open_claims(), 0);
    }
}

#[test]
fn a_caller_that_is_restarted_is_not_kept_out_by_the_records_of_its_last_life() {
    // The first and the third use the same lane, and all have one address.
    let mut world = World::new(1, Settings::default(), 3);
    world.warm_up();
    world.host.workers.set_start_us(WRITE, 5000);
    for _ in 0..170 {
        page(&mut world, WRITE, (8, 8), 100);
        world.run_for(micros(200));
    }
    assert!(world.host.lanes[0].open_requests() > 16_000);
    world.clients[0].is_cut_off = true;
    world.run_for(4 * SECOND + micros(100_000));
    world.host.workers.set_start_us(WRITE, 0);
    let call = world.call(2, WRITE, (8, 8));
    world.run_for(SECOND);
    assert!(world.is_answered(call), "{:?}", world.records[call].ending);
}

/// Each has fewer calls than one caller may have, and the core needs 2 s for those of both.
#[test]
#[ignore = "known bug: servable-bursts-have-holes"]
fn the_patient_bursts_of_two_callers_on_one_machine_are_served() {
    // The first and the third use the same lane, and all have one address.
    let mut world = World::new(1, Settings::default(), 3);
    world.warm_up();
    world.host.workers.set_cost_us(100);
    let mut calls = Vec::new();
    for client in [0, 2].repeat(10_000) {
        calls.push(world.call_with(client, WRITE, (8, 8), within(&world, LONG_TIMEOUT)));
    }
    world.run_for(LONG_TIMEOUT);
    assert_eq!(calls.iter().filter(|&&call| !world.is_answered(call)).count(), 0);
}

#[test]
fn responses_are_freed_as_they_arrive_although_an_older_call_is_open() {
    let mut world = world();
    hold_floor(&mut world);
    for bytes in [8, 2000, 60_000].into_iter().cycle().take(300) {
        let call = page(&mut world, READ, (8, bytes), 1)[0];
        world.run_for(micros(500));
        assert!(world.is_answered(call));
        assert!(world.host.lanes[0].open_requests() <= 2 && held_bytes(&world) <= bytes);
    }
}

#[test]
fn a_cancellation_that_was_lost_is_asked_for_again() {
    for sizes in [(4 * MIB, 8), (8, 4 * MIB)] {
        let mut world = world();
        hold_floor(&mut world);
        let call = page(&mut world, WRITE, sizes, 1)[0];
        world.run_for(micros(500));
        world.clients[0].is_cut_off = true;
        world.cancel(0, call);
        world.run_for(micros(1000));
        world.clients[0].is_cut_off = false;
        assert_eq!(held_bytes(&world), 4 * MIB);
        world.run_for(3 * SECOND);
        assert_eq!(held_bytes(&world), 0, "{sizes:?}");
    }
}

#[test]
fn handlers_that_never_end_leave_room_for_the_other_methods_of_their_service() {
    let mut world = world();
    world.handler_time = 3600 * SECOND;
    for bytes in [[MIB; 40], [60_000; 40], [1000; 40], [8; 40]].concat() {
        world.call(0, WRITE, (bytes, 8));
        world.run_for(micros(100_000));
    }
    let held = held_bytes(&world);
    assert!((31 * MIB..33 * MIB).contains(&held), "{held} bytes");
    page(&mut world, WRITE, (8, 8), 1);
    page(&mut world, READ, (MIB, 8), 1);
    world.run_for(SECOND);
    assert_eq!(held_bytes(&world), held + MIB, "the read alone should have been let in");
}

#[test]
fn every_write_that_finds_its_table_full_is_refused() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world.handler_time = micros(2_000_000);
    let call = |_| world.call_with(0, WRITE, (8, 8), within(&world, micros(9_000_000)));
    let calls = Vec::from_iter((0..20_000).map(call));
    world.run_for(micros(9_000_000));
    let (refused, others): (Vec<_>, Vec<_>) = calls.iter().partition(|&&it| world.is_refused(it));
    assert_eq!(others.iter().filter(|&&call| !world.is_answered(call)).count(), 0);
    assert!(refused.len() > 1000 && refused.iter().all(|&it| world.records[it].runs.is_empty()));
}

#[test]
fn a_page_that_finds_its_table_full_is_refused_at_once_although_it_is_read_in_one_go() {
    for method in [WRITE, READ] {
        let mut world = World::new(1, Settings::default(), 1);
        world.warm_up();
        world.handler_time = 2 * SECOND;
        for _ in 0..16_384 {
            world.call_with(0, WRITE, (8, 8), within(&world, 9 * SECOND));
        }
        world.run_for(SECOND);
        world.stall_server(micros(200));
        let calls = [(); 100].map(|()| world.call(0, method, (8, 8)));
        world.run_for(micros(1000));
        let refused = calls.iter().filter(|&&call| world.is_refused(call)).count();
        assert_eq!((refused, world.counters().unanswered), (100, 0), "{method:?}");
    }
}
