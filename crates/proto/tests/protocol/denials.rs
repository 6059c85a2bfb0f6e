//! A policy that changes while calls are open.

use std::time::Duration;

use oncue_proto::{Call, Ending, MESSAGE_BYTES_MAX, Settings, Status};

use crate::aftermath::{LONG_TIMEOUT, within};
use crate::workers::{READ, WRITE};
use crate::world::{TIMEOUT, World, micros};

fn is_denied(world: &World, call: usize) -> bool {
    matches!(world.records[call].ending, Some((_, Ending::Response(Status::Denied, _))))
}

/// Revokes the callers' access, and lets every call end. Returns how many ran and were then denied.
fn revoke_and_drain(world: &mut World, time: Duration) -> usize {
    let revoked_at = world.now;
    world.revoke();
    world.run_for(time);
    world.assert_drains();
    let denied = world.records.iter().enumerate().filter(|&(call, _)| is_denied(world, call));
    let last_runs = Vec::from_iter(denied.filter_map(|(_, it)| it.runs.last()));
    assert!(last_runs.iter().all(|&&at| at <= revoked_at), "one ran when it was not allowed");
    last_runs.len()
}

#[test]
fn a_denied_read_may_have_run_while_it_was_allowed_and_a_denied_write_has_not() {
    for (method, restarts) in [(READ, false), (READ, true), (WRITE, false), (WRITE, true)] {
        let mut world = World::new(1, Settings::default(), 1);
        world.run_reads_at_once();
        world.warm_up();
        let call = world.call(0, method, (8, 8));
        world.run_for(micros(30));
        world.clients[0].is_cut_off = true;
        world.run_for(micros(200));
        if restarts {
            world.restart_server();
        }
        let revoked_at = world.now;
        world.revoke();
        world.clients[0].is_cut_off = false;
        world.run_for(TIMEOUT);
        assert!(matches!(world.records[call].runs[..], [at] if at <= revoked_at));
        assert_eq!(is_denied(&world, call), method == READ, "{:?}", world.records[call].ending);
        assert!(!world.is_refused(call), "it ran, so it is not busy");
        let next = world.call(0, method, (8, 8));
        world.assert_drains();
        assert!(is_denied(&world, next) && world.records[next].runs.is_empty());
    }
}

/// Makes reads of a shard of three replicas, which are hedged since datagrams are lost.
fn read_with_hedges(world: &mut World, count: usize) -> Vec<usize> {
    let replicas = world.replicas(0, 3);
    world.weather.loss = 0.1;
    let read = |_| {
        world.run_for(micros(50));
        let (replicas, deadline) = (replicas.clone(), world.now + 25 * TIMEOUT);
        world.call_with(0, READ, (8, 8), |it| Call { replicas, deadline, ..it })
    };
    (0..count).map(read).collect()
}

#[test]
fn a_hedged_read_that_is_denied_ran_only_while_it_was_allowed() {
    let (mut hedges, mut denied_after_a_run) = (0, 0);
    for seed in 0..100 {
        let mut world = World::new(seed, Settings::default(), 1);
        if seed % 2 == 0 {
            world.run_reads_at_once();
        }
        world.warm_up();
        read_with_hedges(&mut world, 30);
        denied_after_a_run += revoke_and_drain(&mut world, Duration::ZERO);
        hedges += world.counters().hedges;
    }
    assert!(hedges > 100 && denied_after_a_run > 0, "{hedges}, {denied_after_a_run}");
}

#[test]
fn a_caller_that_was_never_allowed_is_told_so_although_its_reads_are_hedged() {
    let mut world = World::new(1, Settings::default(), 1);
    world.run_reads_at_once();
    world.warm_up();
    world.revoke();
    let reads = read_with_hedges(&mut world, 1000);
    world.assert_drains();
    assert_eq!(reads.iter().filter(|&&read| !is_denied(&world, read)).count(), 0);
    assert!(world.counters().hedges > 10);
}

#[test]
fn a_read_that_is_revoked_while_it_waits_to_run_again_does_not_run_again() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world.handler_time = micros(300_000);
    for _ in 0..40 {
        world.call_with(0, READ, (8, MESSAGE_BYTES_MAX), within(&world, LONG_TIMEOUT));
    }
    world.run_for(micros(310_000));
    assert!(world.records.iter().all(|it| it.runs.len() == 1));
    assert!(revoke_and_drain(&mut world, LONG_TIMEOUT) > 0);
    assert!(world.records.iter().all(|it| it.runs.len() == 1), "one ran again");
    assert!(is_denied(&world, 40), "its response should have found no room");
}
