//! Second copies of a read that is late.

use oncue_proto::{Call, Settings};
use rand::Rng;

use crate::workers::READ;
use crate::world::{World, micros};

/// Loses a read on its way to the first of two replicas, whose service has had a queue for
/// `queued_ms`, and now has one of `start_us`. Returns the world once the read has been answered.
fn lose_a_read(queued_ms: u64, start_us: u64, may_retry: bool) -> World {
    let mut world = World::new(1, Settings::default(), 2);
    world.warm_up();
    // The load is another caller's, so the one that hedges has not heard of it.
    world.host.workers.set_start_us(READ, 350);
    for _ in 0..5 * queued_ms {
        world.call(1, READ, (8, 8));
        world.run_for(micros(200));
    }
    world.host.workers.set_start_us(READ, start_us);
    let replicas = world.replicas(0, 2);
    let call = world.call_with(0, READ, (8, 8), |call| Call { replicas, may_retry, ..call });
    world.is_down = true;
    world.run_for(micros(100));
    world.is_down = false;
    world.assert_drains();
    assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    world
}

#[test]
fn a_hedge_runs_on_spare_capacity_and_is_ignored_without_it() {
    for (queued_ms, may_retry) in [(0, false), (30, true)] {
        let counters = [0, 260].map(|it| lose_a_read(queued_ms, it, may_retry).counters());
        let [idle, loaded] = counters.map(|it| (it.hedges, it.hedges_ignored > 0, it.probes > 0));
        assert_eq!((idle, loaded), ((1, false, false), (1, true, true)));
        assert_eq!(counters[1].refused, 0);
    }
}

#[test]
fn a_hedge_that_cannot_wait_does_not_end_its_call() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    let replicas = world.replicas(0, 2);
    let call = world.call_with(0, READ, (8, 8), |call| Call { replicas, ..call });
    world.is_down = true;
    world.run_for(micros(100));
    world.is_down = false;
    world.host.workers.set_start_us(READ, 600);
    world.run_for(micros(3000));
    world.host.workers.set_start_us(READ, 0);
    world.assert_drains();
    assert!(world.is_answered(call));
    assert_eq!((world.counters().hedges, world.counters().refused), (1, 0));
}

#[test]
fn a_read_with_one_replica_is_probed_and_not_hedged() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    let call = world.call(0, READ, (8, 8));
    world.stall_server(micros(5000));
    world.assert_drains();
    assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    assert!(world.counters().hedges == 0 && world.counters().probes > 0);
}

#[test]
fn on_a_jittery_path_at_most_one_read_in_a_hundred_is_hedged() {
    for calls_a_page in [1, 50] {
        let mut world = World::new(1, Settings::default(), 1);
        let replicas = world.replicas(0, 2);
        for _ in 0..2000 {
            // Half a millisecond each way, and an exponential tail of that mean on top.
            let jitter_us = -500.0 * world.random.random::<f64>().ln();
            world.one_way = micros(500 + jitter_us as u64);
            for _ in 0..calls_a_page {
                world.call_with(0, READ, (8, 8), |it| Call { replicas: replicas.clone(), ..it });
            }
            world.run_for(micros(10_000));
        }
        let hedges = world.counters().hedges;
        assert!(hedges <= 20 * calls_a_page, "{hedges} in 2,000 pages of {calls_a_page}");
    }
}

#[test]
fn reads_go_round_a_stuck_lane_of_their_only_server_and_writes_do_not() {
    let mut world = World::new(0, Settings::default(), 1);
    world.warm_up();
    world.stuck_lane = Some(0);
    let reads = [8, 9000].map(|bytes| world.call(0, READ, (bytes, 2000)));
    let write = world.call(0, crate::workers::WRITE, (8, 8));
    let unhedged = world.call_with(0, READ, (8, 8), |it| Call { may_hedge: false, ..it });
    world.run_for(micros(500));
    assert!(reads.iter().all(|&read| world.is_answered(read)));
    assert!([write, unhedged].iter().all(|&call| world.records[call].runs.is_empty()));
    world.stuck_lane = None;
    world.assert_drains();
    assert!((1..world.records.len()).all(|call| world.is_answered(call)));
    assert!(world.records.iter().all(|record| record.runs.len() == 1));
}

#[test]
fn word_of_a_stuck_lane_is_no_larger_than_what_drew_it_and_works_only_once() {
    let mut world = World::new(0, Settings::default(), 1);
    world.warm_up();
    (world.stuck_lane, world.recording) = (Some(0), Some(Vec::new()));
    world.call(0, READ, (8, 8));
    world.run_for(micros(500));
    let recording = world.recording.take().unwrap();
    assert!(recording[1].len() <= recording[0].len());
    (world.stuck_lane, world.handler_time) = (None, micros(300));
    world.call(0, READ, (8, 8));
    world.run_for(micros(100));
    world.inject(0, recording[1].clone());
    world.assert_drains();
    assert_eq!(world.counters().hedges, 1);
}

#[test]
#[ignore = "known bug: reads-stay-on-a-congested-server"]
fn a_read_leaves_a_replica_whose_round_trip_is_over_its_timeout() {
    let is_answered_after = |usual_one_way| {
        let mut world = World::new(1, Settings::default(), 1);
        let (replicas, near, far) = (world.replicas(0, 2), world.one_way, micros(80_000));
        for (first_replica, one_way) in [(1, near), (0, usual_one_way)] {
            world.one_way = one_way;
            for _ in 0..50 {
                let (replicas, deadline) = (replicas.clone(), world.now + micros(1_000_000));
                let change =
                    |it| Call { replicas, first_replica, deadline, may_hedge: false, ..it };
                world.call_with(0, READ, (8, 8), change);
                world.run_for(4 * one_way + micros(1000));
            }
        }
        // Only what goes to the first replica meets the queue.
        world.one_way = far;
        let call = world.call_with(0, READ, (8, 8), |it| Call { replicas, ..it });
        world.run_for(micros(1));
        world.one_way = near;
        world.run_for(micros(1_000_000));
        world.is_answered(call)
    };
    assert!(is_answered_after(micros(10)), "a sudden queue is hedged");
    assert!(is_answered_after(micros(80_000)), "a standing queue is not");
}
