//! Calls with long timeouts, whose callers start no others while they wait.

use std::sync::Arc;
use std::time::Duration;

use oncue_proto::{Call, MethodId, Replicas, Route, Settings};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::aftermath::within;
use crate::workers::{READ, WRITE};
use crate::world::{TIMEOUT, World, address, micros};

const PATIENCE: Duration = Duration::from_secs(20);

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn call_patiently(world: &mut World, method: MethodId, sizes: (usize, usize)) -> usize {
    world.call_with(0, method, sizes, |call| Call { deadline: call.started_at + PATIENCE, ..call })
}

#[test]
fn open_calls_end_promptly_once_a_cut_has() {
    for seed in 0..400 {
        let mut world = World::new(seed, Settings::default(), 1);
        let mut pick = |choices: &[u64]| *choices.choose(&mut world.random).unwrap();
        let (replicas, calls) = (pick(&[1, 1, 3, 8]), pick(&[1, 8, 20, 300]));
        let (cut_ms, cut_at_us) = (pick(&[10, 50, 200, 300, 1500]), pick(&[0, 30, 60, 120]));
        let sizes = [(); 2].map(|()| pick(&[8, 8, 1000, 20_000]) as usize).into();
        world.clients[0].replicas = world.replicas(0, replicas as u8);
        world.warm_up();
        for _ in 0..calls {
            let method = if world.random.random() { READ } else { WRITE };
            call_patiently(&mut world, method, sizes);
        }
        world.run_for(micros(cut_at_us));
        world.clients[0].is_cut_off = true;
        world.run_for(millis(cut_ms));
        world.clients[0].is_cut_off = false;
        world.run_for(millis(100));
        let open = world.clients[0].caller.open_calls();
        assert_eq!(open, 0, "seed {seed}: {calls} of {sizes:?} to {replicas}, cut for {cut_ms} ms");
        assert!((0..world.records.len()).all(|call| world.is_answered(call)), "seed {seed}");
        assert!(world.records.iter().all(|it| !it.is_write || it.runs.len() == 1), "seed {seed}");
    }
}

#[test]
fn a_read_that_has_gone_round_a_lane_can_still_be_hedged_to_seven_more_replicas() {
    assert_eq!((0..200).map(attempts_after_a_detour).max(), Some(9));
}

/// A slow read finds its lane stuck while the other replicas are silent, and then meets heavy loss.
fn attempts_after_a_detour(seed: u64) -> u64 {
    let mut world = World::new(seed, Settings::default(), 1);
    let origin = world.clients[0].origin.clone();
    let routes =
        [0, 1, 3, 5, 7, 9, 11, 13].map(|lane| Arc::new(Route::new(address(9999), 0, lane)));
    let ask_each = |world: &mut World, routes: &[Arc<Route>], time| {
        for route in routes {
            let replicas = Arc::new(Replicas::new(origin.clone(), [route.clone()]));
            world.call_with(0, READ, (8, 8), |call| Call { replicas, ..call });
        }
        world.run_for(time);
    };
    ask_each(&mut world, &routes, TIMEOUT);
    world.is_down = true;
    ask_each(&mut world, &routes[1..], millis(2));
    (world.is_down, world.stuck_lane) = (false, Some(0));
    let replicas = Arc::new(Replicas::new(origin.clone(), routes.clone()));
    let deadline = world.now + PATIENCE;
    world.handler_time = millis(3000);
    let call = world.call_with(0, READ, (100, 8), |call| Call { replicas, deadline, ..call });
    world.run_for(micros(60));
    world.stuck_lane = None;
    assert_eq!(world.counters().hedges, 1);
    world.weather.loss = 0.7;
    world.run_for(millis(3000));
    world.weather.loss = 0.0;
    world.run_for(millis(5000));
    assert!(world.is_answered(call));
    world.counters().hedges + 1
}

#[test]
fn reads_that_are_known_to_be_running_are_hedged_only_within_the_budget() {
    let mut world = World::new(0, Settings::default(), 1);
    world.clients[0].replicas = world.replicas(0, 3);
    world.warm_up();
    world.handler_time = millis(15);
    for _ in 0..200 {
        (0..20).for_each(|_| _ = world.call(0, READ, (8, 8)));
        world.run_for(millis(20));
    }
    world.assert_drains();
    assert!((0..world.records.len()).all(|call| world.is_answered(call)));
    let hedges = world.counters().hedges;
    assert!(hedges <= 256 + 4000 / 256 + 1, "{hedges} hedges");
}

#[test]
fn a_dead_callers_running_reads_are_given_up_and_its_writes_are_not() {
    let mut world = World::new(0, Settings::default(), 1);
    world.warm_up();
    world.handler_time = PATIENCE / 2;
    for method in [READ, READ, WRITE] {
        call_patiently(&mut world, method, (8, 8));
    }
    let open = |world: &World| world.host.lanes.iter().map(|it| it.open_requests()).sum::<usize>();
    world.run_for(millis(4000));
    assert_eq!(open(&world), 3, "its caller is alive");
    world.clients[0].is_cut_off = true;
    world.run_for(millis(4000));
    assert_eq!(open(&world), 1);
}

#[test]
#[ignore = "known bug: many-slow-writes-time-out-under-heavy-loss"]
fn thousands_of_slow_writes_outlast_the_loss_of_a_fifth_of_their_datagrams() {
    let timeout = micros(9_000_000);
    let loads = [(5000, 100, 200_000), (16_000, 10, 2_000_000), (16_000, 0, 2_000_000)];
    let failures = loads.map(|(writes, gap_us, handler_us)| {
        let mut world = World::new(3, Settings::default(), 1);
        world.warm_up();
        world.handler_time = micros(handler_us);
        // The first teach the caller that the method is slow.
        for (count, gap_us, loss) in [(40, 2 * handler_us, 0.0), (writes, gap_us, 0.2)] {
            world.weather.loss = loss;
            for _ in 0..count {
                world.call_with(0, WRITE, (8, 8), within(&world, timeout));
                if gap_us > 0 {
                    world.run_for(micros(gap_us));
                }
            }
        }
        world.run_for(timeout);
        (0..world.records.len()).filter(|&call| !world.is_answered(call)).count()
    });
    assert_eq!(failures, [0; 3]);
}
