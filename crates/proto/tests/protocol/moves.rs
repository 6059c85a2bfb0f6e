//! Reads that a server sends on to another replica.

use std::sync::Arc;

use oncue_proto::{Call, MethodId, Replicas, Route, Settings};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::workers::{READ, WRITE};
use crate::world::{NOBODY, Weather, World, micros};

/// Makes `calls`, one after another, to a shard whose replicas all have a queue of `start_us`.
/// All must be answered and run once. Returns how many were deflected.
fn deflected(calls: usize, method: MethodId, replicas: u8, start_us: u64, may_retry: bool) -> u64 {
    let mut world = World::new(1, Settings::default(), 1).on_a_large_host();
    world.host.workers.set_start_us(method, start_us);
    let replicas = world.replicas(0, replicas);
    for _ in 0..calls {
        let change = |call| Call { replicas: replicas.clone(), may_retry, ..call };
        let call = world.call_with(0, method, (100, 100), change);
        world.run_for(micros(if calls == 1 { 200 } else { 130 }));
        assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    }
    world.assert_drains();
    world.counters().deflected
}

#[test]
fn a_read_is_deflected_once_from_a_long_queue_and_twice_from_longer_ones() {
    assert_eq!(deflected(1, READ, 4, 540, true), 2);
    assert_eq!(deflected(1, READ, 2, 540, true), 1);
    assert_eq!(deflected(1, READ, 3, 400, true), 1);
    assert_eq!(deflected(1, READ, 3, 200, true), 0);
}

#[test]
fn a_call_that_cannot_move_waits_instead() {
    assert_eq!(deflected(1, READ, 1, 400, true), 0);
    assert_eq!(deflected(1, READ, 3, 400, false), 0);
    assert_eq!(deflected(1, WRITE, 3, 400, true), 0);
}

#[test]
fn a_brief_read_is_not_sent_on_since_that_costs_as_much_as_its_answer() {
    let mut world = World::new(1, Settings::default(), 1).on_a_large_host();
    world.host.workers.set_cost_us(10);
    world.host.workers.set_start_us(READ, 540);
    let replicas = world.replicas(0, 3);
    let call = world.call_with(0, READ, (100, 100), |call| Call { replicas, ..call });
    world.assert_drains();
    assert!(world.is_answered(call) && world.counters().deflected == 0);
}

#[test]
fn reads_stop_moving_when_every_replica_has_the_same_queue() {
    let [at_first, in_all] = [100, 400].map(|calls| deflected(calls, READ, 3, 320, true));
    assert!((1..=40).contains(&at_first) && in_all == at_first, "{at_first} {in_all}");
}

#[test]
fn callers_avoid_a_server_that_reports_a_load_and_then_come_back() {
    let mut world = World::new(1, Settings::default(), 1).on_a_large_host();
    // Every call goes to the first replica, so only that one reports.
    let replicas = world.replicas(0, 2);
    let share_of_first = |now| {
        let mut random = StdRng::seed_from_u64(1);
        let is_first = |_: &u32| replicas.choose(now, READ.service, random.random()) == 0;
        (0..1000).filter(is_first).count() as f64 / 1000.0
    };
    world.host.workers.set_start_us(READ, 400);
    for _ in 0..150 {
        let change = |call| Call { replicas: replicas.clone(), may_retry: false, ..call };
        world.call_with(0, READ, (100, 100), change);
        world.run_for(micros(200));
    }
    assert!((0.05..0.25).contains(&share_of_first(world.now + micros(20_000))));
    assert!((0.45..0.55).contains(&share_of_first(world.now + micros(300_000))));
}

#[test]
fn a_read_that_has_moved_as_far_as_it_can_waits_there() {
    let mut world = World::new(1, Settings::default(), 1);
    world.host.workers.set_start_us(READ, 3000);
    let replicas = world.replicas(0, 3);
    let call = world.call_with(0, READ, (5000, 100), |call| Call { replicas, ..call });
    world.run_for(micros(3000));
    assert_eq!((world.counters().deflected, world.counters().deferred), (2, 1));
    world.host.workers.set_start_us(READ, 0);
    world.run_for(micros(150));
    assert!(world.is_answered(call));
}

#[test]
fn a_shard_may_name_one_server_twice() {
    let mut world = World::new(1, Settings::default(), 1);
    let route = Arc::new(Route::new(([10, 0, 0, 1], 9999).into(), 0, 0));
    let replicas = Arc::new(Replicas::new(world.clients[0].origin.clone(), [route.clone(), route]));
    // Hedges then share a session with first attempts, and a restart closes them together.
    world.weather = Weather { loss: 0.4, ..Weather::default() };
    for _ in 0..2000 {
        world.call_with(0, READ, (100, 100), |call| Call { replicas: replicas.clone(), ..call });
        world.run_for(micros(1500));
        world.restart_server();
    }
    world.assert_drains();
}

#[test]
fn a_read_that_was_sent_on_to_a_dead_replica_comes_back() {
    let mut world = World::new(1, Settings::default(), 1).on_a_large_host();
    world.host.workers.set_start_us(READ, 400);
    let route = |port| Arc::new(Route::new(([10, 0, 0, 1], port).into(), 0, 0));
    let replicas =
        Arc::new(Replicas::new(world.clients[0].origin.clone(), [9999, NOBODY].map(route)));
    let call = world.call_with(0, READ, (100, 100), |call| Call { replicas, ..call });
    world.run_for(micros(100));
    assert_eq!(world.counters().deflected, 1);
    world.host.workers.set_start_us(READ, 0);
    world.assert_drains();
    assert!(world.is_answered(call));
}

#[test]
fn a_write_that_was_never_sent_gets_past_seven_dead_replicas_and_runs_once() {
    for seed in 0..20 {
        let mut world = World::new(seed, Settings::default(), 1);
        world.warm_up();
        let route = |(host, port)| Arc::new(Route::new(([10, 0, 0, host], port).into(), 0, 0));
        let routes = (1..=7).map(|host| (host, NOBODY)).chain([(1, 9999)]).map(route);
        let replicas = Arc::new(Replicas::new(world.clients[0].origin.clone(), routes));
        let deadline = world.now + micros(1_000_000);
        let call = world.call_with(0, WRITE, (100, 100), |it| Call { replicas, deadline, ..it });
        world.run_for(micros(1_000_000));
        assert!(world.is_answered(call), "seed {seed}");
        assert_eq!(world.records[call].runs.len(), 1);
    }
}

#[test]
fn a_write_with_the_default_timeout_leaves_a_replica_that_has_never_answered_in_time() {
    let mut world = World::new(1, Settings::default(), 1);
    let route = |port| Arc::new(Route::new(([10, 0, 0, 1], port).into(), 0, 0));
    let replicas =
        Arc::new(Replicas::new(world.clients[0].origin.clone(), [NOBODY, 9999].map(route)));
    let deadline = world.now + micros(20_000);
    let call = world.call_with(0, WRITE, (100, 100), |it| Call { replicas, deadline, ..it });
    world.assert_drains();
    assert!(world.is_answered(call));
}
