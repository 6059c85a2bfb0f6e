//! A policy that changes while calls are open.

use oncue_proto::{Call, Ending, MESSAGE_BYTES_MAX, Settings, Status};

use crate::aftermath::{LONG_TIMEOUT, within};
use crate::workers::READ;
use crate::world::{TIMEOUT, World, micros};

fn is_denied(world: &World, call: usize) -> bool {
    matches!(world.records[call].ending, Some((_, Ending::Response(Status::Denied, _))))
}

fn denied_after_a_run(world: &World) -> usize {
    let calls = world.records.iter().enumerate();
    calls.filter(|(call, it)| is_denied(world, *call) && !it.runs.is_empty()).count()
}

#[test]
#[ignore = "known bug: a-read-runs-and-is-then-denied"]
fn a_read_that_ran_before_its_caller_was_revoked_does_not_end_as_denied() {
    for restarts in [false, true] {
        let mut world = World::new(1, Settings::default(), 1);
        world.run_reads_at_once();
        world.warm_up();
        let read = world.call(0, READ, (8, 8));
        world.run_for(micros(30));
        world.clients[0].is_cut_off = true;
        world.run_for(micros(200));
        if restarts {
            world.restart_server();
        }
        world.revoke();
        world.clients[0].is_cut_off = false;
        world.run_for(TIMEOUT);
        assert_eq!(world.records[read].runs.len(), 1);
        assert!(world.is_refused(read), "{:?}", world.records[read].ending);
        let next = world.call(0, READ, (8, 8));
        world.assert_drains();
        assert!(is_denied(&world, next));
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
#[ignore = "known bug: a-read-runs-and-is-then-denied"]
fn a_hedge_is_no_denial_of_a_read_that_has_run_on_another_replica() {
    let mut hedges = 0;
    for seed in 0..100 {
        let mut world = World::new(seed, Settings::default(), 1);
        if seed % 2 == 0 {
            world.run_reads_at_once();
        }
        world.warm_up();
        read_with_hedges(&mut world, 30);
        world.revoke();
        world.assert_drains();
        assert_eq!(denied_after_a_run(&world), 0, "seed {seed}");
        hedges += world.counters().hedges;
    }
    assert!(hedges > 100, "{hedges}");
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
#[ignore = "known bug: a-read-runs-and-is-then-denied"]
fn a_read_that_is_revoked_while_it_waits_to_run_again_does_not_end_as_denied() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world.handler_time = micros(300_000);
    for _ in 0..40 {
        world.call_with(0, READ, (8, MESSAGE_BYTES_MAX), within(&world, LONG_TIMEOUT));
    }
    world.run_for(micros(310_000));
    assert!(world.records.iter().all(|it| it.runs.len() == 1));
    world.revoke();
    world.run_for(LONG_TIMEOUT);
    world.assert_drains();
    assert_eq!(denied_after_a_run(&world), 0);
    assert!(world.is_refused(40), "its response should have found no room");
}
