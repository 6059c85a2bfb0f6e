//! What a host does about its own link, in both directions.

use oncue_proto::{Call, Settings};
use rand::Rng;

use crate::workers::{OTHER_READ, READ, WRITE};
use crate::world::{Record, TIMEOUT, World, micros};

/// Its callers have sessions, and know that `READ` answers with `response_bytes`.
fn warm_world(clients: usize, response_bytes: usize) -> World {
    let mut world = World::new(1, Settings::default(), clients);
    for client in 0..clients {
        world.call(client, READ, (8, response_bytes));
        world.run_for(micros(1000));
    }
    world
}

#[test]
fn calls_are_held_until_the_port_has_room_for_their_responses() {
    let mut world = warm_world(1, 4000);
    let calls: Vec<_> = (0..300).map(|_| world.call(0, READ, (8, 4000))).collect();
    world.run_for(micros(60));
    let started = calls.iter().filter(|&&call| !world.records[call].runs.is_empty()).count();
    assert!((120 << 10..=210 << 10).contains(&(started * 4200)), "{started}");
    world.cancel(0, calls[299]);
    world.assert_drains();
    assert!(calls[..299].iter().all(|&call| world.is_answered(call)));
    assert!(world.records[calls[299]].runs.is_empty());
    assert!(world.counters().grants < 5, "their first grants did not have to shrink");
}

#[test]
fn calls_to_a_dead_server_do_not_hold_the_others_for_long() {
    let mut world = warm_world(1, 4000);
    world.is_down = true;
    (0..100).for_each(|_| _ = world.call(0, READ, (8, 4000)));
    world.run_for(micros(400));
    world.is_down = false;
    let call = world.call(0, READ, (8, 4000));
    world.run_for(micros(200));
    assert!(world.is_answered(call));
}

#[test]
fn granted_bytes_leave_no_faster_than_the_link() {
    let slow = Settings { link_gbit: 1.0, ..Settings::default() };
    let mut world = World::new(1, slow, 1);
    let calls = [(); 3].map(|()| world.call(0, READ, (30_000, 8)));
    world.run_for(micros(200));
    assert_eq!(world.counters().grants, 3);
    assert!((30_000..40_000).contains(&world.sent[0].1));
    world.assert_drains();
    assert!(calls.iter().all(|&call| world.is_answered(call)));
    assert_eq!(world.counters().probes + world.counters().hedges, 0);
}

#[test]
fn large_reads_pay_for_a_full_outgoing_link_and_small_ones_do_not() {
    let mut world = warm_world(20, 30_000);
    let before = world.sent[1].1;
    (0..20).for_each(|client| _ = world.call(client, OTHER_READ, (8, 1000)));
    world.run_for(micros(100));
    let mut small = Vec::new();
    // Twice what the link can carry, for 12 ms.
    for call in 0..1000 {
        world.call(call % 20, READ, (8, 30_000));
        small.push(world.call(call % 20, OTHER_READ, (8, 1000)));
        world.run_for(micros(12));
    }
    let is_prompt = |record: &Record| {
        record.ending.as_ref().is_some_and(|(at, _)| *at - record.started_at < micros(200))
    };
    assert!(small[..980].iter().all(|&call| is_prompt(&world.records[call])));
    let link_bytes = 12_000 * 1250;
    assert!((link_bytes * 95 / 100..link_bytes).contains(&(world.sent[1].1 - before)));
    world.assert_drains();
    assert!(world.records.iter().any(|it| !is_prompt(it)));
    assert!((0..world.records.len()).all(|call| world.is_answered(call)));
}

#[test]
fn a_read_that_waited_in_vain_for_the_link_is_refused_in_time_and_not_tried_again() {
    let mut world = warm_world(20, 30_000);
    // Twice what the link can carry, for 24 ms.
    for call in 0..2000 {
        world.call(call % 20, READ, (8, 30_000));
        world.run_for(micros(12));
    }
    world.assert_drains();
    assert!(world.counters().refused > 100);
    assert_eq!(world.counters().retries, 0);
    assert!((0..2020).all(|call| world.is_answered(call) || world.is_refused(call)));
}

#[test]
fn a_link_that_is_full_of_responses_still_carries_granted_requests() {
    let mut world = warm_world(20, 30_000);
    let uplink = world.host.link.clone();
    world.add_client_on(uplink);
    let mut write = None;
    for call in 0..400 {
        world.call(call % 20, READ, (8, 30_000));
        if call == 100 {
            write = Some(world.call(20, WRITE, (200_000, 8)));
        }
        world.run_for(micros(12));
    }
    assert!(world.is_answered(write.unwrap()));
}

#[test]
fn callers_stop_probing_and_hedging_into_a_congested_path() {
    let mut world = warm_world(20, 100);
    world.one_way = micros(12_000);
    let mut offer = |calls: usize| {
        for call in 0..calls {
            world.call_with(call % 20, READ, (8, 100), |it| Call { priority: 0, ..it });
            world.run_for(micros(150));
        }
        world.counters()
    };
    let (before, after) = (offer(1000), offer(2000));
    let extras = after.probes + after.hedges - before.probes - before.hedges;
    assert!(extras < 200, "{extras} for 2,000 calls");
    assert!(after.shed > before.shed);
}

#[test]
fn a_small_granted_request_passes_large_ones() {
    let slow = Settings { link_gbit: 1.0, ..Settings::default() };
    let mut world = World::new(1, slow, 1);
    let calls = [30_000, 30_000, 30_000, 3000].map(|bytes| world.call(0, READ, (bytes, 8)));
    world.run_for(micros(400));
    assert!(world.is_answered(calls[3]) && !world.is_answered(calls[2]));
    world.assert_drains();
}

/// It stands for a leader's heartbeats, which followers must have within 50 ms.
#[test]
fn a_small_call_of_the_top_rank_that_was_deferred_does_not_wait_out_a_flood_of_large_ones() {
    let mut world = World::new(1, Settings { link_gbit: 1.0, ..Settings::default() }, 9);
    world.warm_up();
    let patient = |call: Call| Call { deadline: call.started_at + 5 * TIMEOUT, ..call };
    let mut heartbeats = Vec::new();
    for step in 0..100 {
        world.call_with(1 + step % 8, WRITE, (300_000, 8), patient);
        if step % 10 == 9 {
            heartbeats.push(world.call_with(0, WRITE, (2_000, 8), patient));
            world.stall_server(micros(1_500));
        }
        world.run_for(micros(2_000));
    }
    world.assert_drains();
    let longest = heartbeats.iter().map(|&call| world.latency(call)).max().unwrap();
    assert!(heartbeats.iter().all(|&call| world.is_answered(call)), "{longest:?}");
    assert!(longest < micros(8_000), "{longest:?}");
}

#[test]
fn writes_beyond_their_callers_link_are_refused_and_have_not_run() {
    let mut world = warm_world(1, 8);
    // Half as much again as the link can carry.
    let call = |_| {
        world.run_for(micros(58));
        let priority = world.random.random_range(..u8::MAX);
        world.call_with(0, WRITE, (100_000, 8), |call| Call { priority, ..call })
    };
    let calls: Vec<_> = (0..5000).map(call).collect();
    world.assert_drains();
    let (answered, rest): (Vec<_>, Vec<_>) = calls.iter().partition(|&&it| world.is_answered(it));
    let is_refused = |&&it: &&usize| world.is_refused(it) && world.records[it].runs.is_empty();
    let timeouts = rest.len() - rest.iter().filter(is_refused).count();
    assert!(answered.len() > 2700 && timeouts <= 5, "{} and {timeouts}", answered.len());
}
