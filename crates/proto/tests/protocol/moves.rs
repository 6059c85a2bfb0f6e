//! Reads that a server sends on to another replica.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use oncue_proto::{Call, MethodId, Replicas, Route, Settings};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::workers::{READ, WRITE};
use crate::world::{Weather, World, micros};

fn replicas_in(world: &World, count: u8) -> Arc<Replicas> {
    let route = |lane| Arc::new(Route::new(([10, 0, 0, 1], 9999).into(), 0, lane));
    Arc::new(Replicas::new(world.clients[0].origin.clone(), (0..count).map(route)))
}

/// Makes `calls`, one after another, to a shard whose replicas all have a queue of `start_us`.
/// All must be answered and run once. Returns how many were deflected.
fn deflected(calls: usize, method: MethodId, replicas: u8, start_us: u64, may_retry: bool) -> u64 {
    let world = World::new(1, Settings::default(), 1);
    deflected_in(world, calls, method, (replicas, start_us), may_retry)
}

fn deflected_in(
    mut world: World,
    calls: usize,
    method: MethodId,
    (replicas, start_us): (u8, u64),
    may_retry: bool,
) -> u64 {
    world.host.workers.set_start_us(method, start_us);
    let replicas = replicas_in(&world, replicas);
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
    assert_eq!(deflected(1, READ, 4, 600, true), 2);
    assert_eq!(deflected(1, READ, 2, 600, true), 1);
    assert_eq!(deflected(1, READ, 3, 400, true), 1);
    assert_eq!(deflected(1, READ, 3, 200, true), 0);
}

#[test]
fn a_host_that_is_short_of_cores_deflects_sooner() {
    let deflected = |replicas, start_us| {
        let world = World::new(1, Settings::default(), 1);
        world.host.workers.is_short.store(true, Relaxed);
        deflected_in(world, 1, READ, (replicas, start_us), true)
    };
    assert_eq!([0, 100, 280].map(|start_us| deflected(3, start_us)), [0, 1, 2]);
    assert_eq!(deflected(1, 400), 0);
}

#[test]
fn a_call_that_cannot_move_waits_instead() {
    assert_eq!(deflected(1, READ, 1, 400, true), 0);
    assert_eq!(deflected(1, READ, 3, 400, false), 0);
    assert_eq!(deflected(1, WRITE, 3, 400, true), 0);
}

#[test]
fn deflections_stay_within_their_budget() {
    assert!((100..=120).contains(&deflected(400, READ, 3, 320, true)));
}

#[test]
fn callers_avoid_a_server_that_has_been_deflecting_and_then_come_back() {
    let mut world = World::new(1, Settings::default(), 1);
    // The second replica is the other lane of the same host, and has a strain of its own.
    let replicas = replicas_in(&world, 2);
    let share_of_first = |now| {
        let mut random = StdRng::seed_from_u64(1);
        let is_first = |_: &u32| replicas.choose(now, READ.service, random.random()) == 0;
        (0..1000).filter(is_first).count() as f64 / 1000.0
    };
    world.host.workers.set_start_us(READ, 400);
    for _ in 0..8 {
        world.call_with(0, READ, (100, 100), |call| Call { replicas: replicas.clone(), ..call });
        world.run_for(micros(200));
    }
    assert_eq!(world.counters().deflected, 8);
    // Both times are long after the reports of queues have expired.
    assert!((0.05..0.25).contains(&share_of_first(world.now + micros(20_000))));
    assert!((0.45..0.55).contains(&share_of_first(world.now + micros(300_000))));
}

#[test]
fn a_read_that_has_moved_as_far_as_it_can_is_granted_without_being_held() {
    let took = |replicas| {
        let mut world = World::new(1, Settings::default(), 1);
        world.host.workers.is_short.store(true, Relaxed);
        world.host.workers.set_start_us(READ, 280);
        let replicas = replicas_in(&world, replicas);
        let call = world.call_with(0, READ, (5000, 100), |call| Call { replicas, ..call });
        world.assert_drains();
        world.records[call].runs[0] - world.records[call].started_at
    };
    assert!(took(3) < micros(300) && took(1) > micros(1000), "{:?}", [took(3), took(1)]);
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
