//! Long reads that wait at several replicas. Here those are lanes of one server with one core.

use oncue_proto::{Call, MethodId, Settings};
use rand::Rng;

use crate::faults::{assert_promises, seeds};
use crate::workers::{READ, WRITE};
use crate::world::{Weather, World, micros};

const COST_US: u64 = 1500;

/// Its callers have learned that both methods are long.
fn taught(seed: u64, clients: usize) -> World {
    let mut world = World::new(seed, Settings::default(), clients);
    world.host.workers.set_cost_us(COST_US);
    for (client, method) in (0..clients).flat_map(|it| [(it, READ), (it, WRITE)].repeat(8)) {
        world.call(client, method, (8, 8));
        world.run_for(micros(2 * COST_US));
    }
    world
}

fn call(world: &mut World, method: MethodId, change: fn(Call) -> Call) -> usize {
    let replicas = world.replicas(0, 2);
    world.call_with(0, method, (8, 8), |it| change(Call { replicas, ..it }))
}

#[test]
fn a_long_read_that_starts_at_once_has_no_standby() {
    let mut world = taught(1, 1);
    let call = call(&mut world, READ, |it| it);
    world.assert_drains();
    assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    assert_eq!((world.counters().standbys, world.counters().hedges), (0, 0));
}

#[test]
fn a_long_read_whose_replica_does_not_look_runs_on_another_within_three_round_trips() {
    for is_empty in [false, true] {
        let mut world = taught(1, 1);
        let replicas = world.replicas(0, 2);
        // Its datagrams are lost, which to a caller is like a core that is in a handler.
        world.is_down = true;
        let (payload, priority) = (<_>::default(), world.records.len() as u8);
        let call = match is_empty {
            true => {
                world.call_with(0, READ, (0, 8), |it| Call { replicas, payload, priority, ..it })
            }
            false => world.call_with(0, READ, (8, 8), |it| Call { replicas, ..it }),
        };
        world.run_for(micros(50));
        world.is_down = false;
        world.assert_drains();
        let record = &world.records[call];
        assert!(world.is_answered(call) && record.runs.len() == 1);
        assert!(record.runs[0] - record.started_at <= micros(COST_US + 200));
        assert_eq!(world.counters().standbys_granted, 1);
    }
}

#[test]
fn reads_that_wait_at_two_replicas_run_once_each() {
    let mut world = taught(1, 1);
    let calls = [(); 8].map(|()| call(&mut world, READ, |it| it));
    world.assert_drains();
    assert!(calls.iter().all(|&it| world.is_answered(it) && world.records[it].runs.len() == 1));
    assert_eq!(world.counters().standbys, 7);
}

#[test]
fn a_write_has_no_standby_and_nor_has_a_read_that_may_not_be_retried() {
    let mut world = taught(1, 1);
    for _ in 0..4 {
        call(&mut world, WRITE, |it| it);
        call(&mut world, READ, |it| Call { may_retry: false, ..it });
    }
    assert_promises(&mut world);
    assert!(world.counters().deferred > 0 && world.counters().standbys == 0);
}

#[test]
fn a_method_that_has_turned_quick_soon_has_no_standbys() {
    let mut world = taught(1, 1);
    world.host.workers.set_cost_us(100);
    for _ in 0..20 {
        world.call(0, READ, (8, 8));
        world.run_for(micros(500));
    }
    (0..40).for_each(|_| _ = call(&mut world, READ, |it| it));
    world.assert_drains();
    assert!(world.counters().deferred > 0 && world.counters().standbys == 0);
}

#[test]
fn standbys_leave_nothing_behind_whatever_the_wire_the_server_and_their_callers_do() {
    let (mut standbys, mut granted, mut answered) = (0, 0, 0);
    for seed in seeds(150) {
        let mut world = taught(seed, 2);
        let first = world.records.len();
        let replicas = [0, 1].map(|client| world.replicas(client, 4));
        world.weather = Weather { loss: 0.05, duplicate: 0.05, delay: 0.05, decline: 0.05 };
        for _ in 0..60 {
            let (client, dice) =
                (world.random.random_range(0..2), world.random.random_range(0..60));
            let sizes = [(); 2].map(|()| [8, 3000, 90_000][world.random.random_range(0..3)]).into();
            let (replicas, method) = (replicas[client].clone(), [READ, READ, WRITE][dice % 3]);
            let call = world.call_with(client, method, sizes, |it| Call { replicas, ..it });
            let gap = micros(world.random.random_range(0..3 * COST_US));
            world.run_for(gap);
            match dice {
                0 if seed % 2 == 0 => {
                    world.restart_server();
                    world.host.workers.set_cost_us(COST_US);
                }
                1 => world.stall_server(micros(4000)),
                2..6 => world.cancel(client, call),
                _ => {}
            }
        }
        assert_promises(&mut world);
        answered += (first..world.records.len()).filter(|&it| world.is_answered(it)).count();
        standbys += world.counters().standbys;
        granted += world.counters().standbys_granted;
    }
    assert!(answered > 150 * 40, "{answered} calls were answered");
    assert!(granted > 0 && standbys > granted, "{granted} of {standbys}");
}
