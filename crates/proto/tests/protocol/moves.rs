//! Reads that a server sends on to another replica.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use oncue_proto::{Call, MethodId, Replicas, Route, Settings};

use crate::workers::{READ, WRITE};
use crate::world::{World, micros};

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
    let route = |lane| Arc::new(Route::new(([10, 0, 0, 1], 9999).into(), 0, lane));
    let replicas = Replicas::new(world.clients[0].origin.clone(), (0..replicas).map(route));
    let replicas = Arc::new(replicas);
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
