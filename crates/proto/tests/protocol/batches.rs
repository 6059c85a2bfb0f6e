//! A page's calls to one server: they share datagrams, and those that must wait share a record.

use oncue_proto::{Call, Commitment, Ending, MethodId, Refusal, Server, Settings, Workers};
use rand::Rng;

use crate::faults::{assert_promises, seeds};
use crate::workers::{OTHER_READ, READ, WRITE};
use crate::world::{TIMEOUT, Weather, World, micros};

const COST_US: u64 = 50;

/// Two callers, and a server of one core.
fn world(seed: u64) -> World {
    let mut world = World::new(seed, Settings::default(), 2);
    world.warm_up();
    world.host.workers.set_cost_us(COST_US);
    world
}

/// The same, and its methods are known to end in one turn.
fn world_with_runs(seed: u64) -> World {
    let mut world = world(seed);
    world.make_runs();
    world
}

fn both_worlds(seed: u64) -> [World; 2] {
    [world(seed), world_with_runs(seed)]
}

fn page(world: &mut World, client: usize, method: MethodId, calls: usize) -> Vec<usize> {
    sized_page(world, (client, method), calls, 50)
}

fn sized_page(
    world: &mut World,
    (client, method): (usize, MethodId),
    calls: usize,
    bytes: usize,
) -> Vec<usize> {
    let siblings = u8::try_from(calls - 1).unwrap_or(u8::MAX);
    let call = |_| world.call_with(client, method, (bytes, 64), |it| Call { siblings, ..it });
    (0..calls).map(call).collect()
}

#[test]
fn a_batch_takes_little_more_than_its_messages() {
    for method in [READ, WRITE] {
        let mut world = world(1);
        world.host.workers.set_cost_us(0);
        let (before, calls) = (world.sent, page(&mut world, 0, method, 100));
        world.assert_drains();
        assert!(calls.iter().all(|&call| world.is_answered(call)));
        let [out, back] = [0, 1].map(|way| world.sent[way].1 - before[way].1);
        assert!(out < 100 * (50 + 12) && back < 100 * (64 + 12), "{out} and {back} bytes");
    }
}

#[test]
fn a_long_page_keeps_the_core_busy_with_few_records() {
    for mut world in both_worlds(1) {
        let (calls, mut records_max) = (page(&mut world, 0, READ, 250), 0);
        for _ in 0..2000 {
            world.run_for(micros(10));
            records_max = records_max.max(world.host.lanes.iter().map(Server::open_requests).sum());
        }
        world.assert_drains();
        for &call in &calls {
            assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
            assert!(world.latency(call) < micros(250 * COST_US + 400), "the core idled");
        }
        let counters = world.counters();
        assert!(
            records_max < 60 && counters.grants < 40 && counters.deferred < 250,
            "{records_max} records, {counters:?}"
        );
        assert_eq!(counters.probes + counters.retries + counters.refused, 0);
    }
}

#[test]
fn a_long_page_takes_one_send_each_way_for_three_eighths_of_the_limit() {
    let mut world = world_with_runs(1);
    let (before, calls, mut records_max) = (world.sent, page(&mut world, 0, READ, 250), 0);
    for _ in 0..2000 {
        world.run_for(micros(10));
        records_max = records_max.max(world.host.lanes.iter().map(Server::open_requests).sum());
    }
    assert!(calls.iter().all(|&call| world.is_answered(call)));
    // Ten datagrams bring the page, and a recall's reads or answers fit in one.
    let [out, back] = [0, 1].map(|way| world.sent[way].0 - before[way].0);
    assert!(out <= 10 + 33 && back <= 33 && records_max <= 6, "{out}, {back}, {records_max}");
    world.assert_drains();
}

#[test]
#[ignore = "known bug: stalls-send-back-admitted-batches"]
fn a_batch_leaves_half_of_the_limit_for_a_stall() {
    let mut world = world_with_runs(1);
    let target = world.host.workers.find(READ, false).unwrap();
    page(&mut world, 0, READ, 60);
    for _ in 0..400 {
        world.run_for(micros(10));
        let admitted = world.host.workers.start_in(target, Commitment::Committed);
        assert!(admitted <= micros(500 + COST_US), "{admitted:?} of work is admitted");
    }
}

#[test]
fn single_calls_that_start_together_cost_about_as_few_datagrams_as_a_page() {
    let datagrams = |rank: fn(u8) -> u8| {
        let mut world = world_with_runs(1);
        let (before, mut calls) = (world.sent, Vec::new());
        for priority in (0..120).map(rank) {
            calls.push(world.call_with(0, READ, (50, 64), |it| Call { priority, ..it }));
            if calls.len().is_multiple_of(20) {
                world.run_for(micros(20));
            }
        }
        world.assert_drains();
        assert!(calls.iter().all(|&it| world.is_answered(it) && world.records[it].runs.len() == 1));
        [0, 1].map(|way| world.sent[way].0 - before[way].0)
    };
    let (alike, unlike) = (datagrams(|_| 100), datagrams(|call| 100 + call));
    assert!(alike.iter().all(|&it| it <= 28) && unlike[1] > 100, "{alike:?}, {unlike:?}");
}

#[test]
fn a_page_repairs_a_loss_although_its_host_lets_requests_wait_for_longer_than_its_timeout() {
    for lost_from_us in (0..3000).step_by(250) {
        let mut world = world_with_runs(1);
        world.add_client_with(Settings { core_wait_max: TIMEOUT, ..Settings::default() });
        world.call(2, READ, (8, 8));
        world.run_for(micros(1000));
        let calls = page(&mut world, 2, READ, 60);
        world.run_for(micros(lost_from_us));
        world.weather.loss = 1.0;
        world.run_for(micros(400));
        world.weather.loss = 0.0;
        world.assert_drains();
        assert!(calls.iter().all(|&call| world.is_answered(call)), "from {lost_from_us} µs");
    }
}

#[test]
fn a_lone_call_passes_a_long_page() {
    for mut world in both_worlds(1) {
        let calls = page(&mut world, 0, READ, 250);
        for _ in 0..10 {
            world.run_for(micros(130));
            let lone = world.call(1, READ, (50, 8));
            world.run_for(micros(1000));
            assert!(world.is_answered(lone));
        }
        assert!(!calls.iter().all(|&call| world.is_answered(call)));
        world.assert_drains();
    }
}

#[test]
fn requests_of_many_datagrams_are_granted_together() {
    for (bytes, grants_max) in [(300, 12), (1000, 13), (4000, 20)] {
        for mut world in both_worlds(1) {
            let calls = sized_page(&mut world, (0, READ), 100, bytes);
            world.assert_drains();
            for &call in &calls {
                assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
                assert!(world.latency(call) < micros(100 * COST_US + 400), "the core idled");
            }
            assert!(world.counters().grants <= grants_max, "{bytes}: {:?}", world.counters());
        }
    }
}

#[test]
fn runs_that_a_stall_has_made_late_wait_behind_one_read_and_run_once() {
    let mut world = world_with_runs(1);
    world.hold_core(micros(3000));
    let calls = page(&mut world, 0, READ, 11);
    world.assert_drains();
    assert!(calls.iter().all(|&it| world.is_answered(it) && world.records[it].runs.len() == 1));
    assert_eq!(world.counters().grants, 1);
}

#[test]
fn answers_do_not_wait_long_for_a_read_of_their_batch_that_is_stuck() {
    let mut world = world_with_runs(1);
    let calls = page(&mut world, 0, READ, 9);
    world.run_for(micros(30));
    world.hold_core(micros(5000));
    world.call_with(0, READ, (50, 64), |it| Call { siblings: 9, ..it });
    world.run_for(micros(100));
    // No probe gets through to ask for them.
    world.path_mtus[0] = 0;
    world.run_for(micros(900));
    assert!(calls.iter().all(|&call| world.is_answered(call)));
}

#[test]
fn the_host_hears_of_each_queued_read_that_is_given_up() {
    let mut world = world_with_runs(1);
    world.hold_core(micros(500));
    let calls = page(&mut world, 0, READ, 9);
    world.run_for(micros(30));
    // The floor tells of the first, and a frame of the second.
    [0, 4].into_iter().for_each(|place| world.cancel(0, calls[place]));
    world.run_for(micros(30));
    let lanes = world.host.lanes.iter_mut();
    assert_eq!(lanes.flat_map(|it| std::iter::from_fn(|| it.poll_abandoned())).count(), 2);
    world.assert_drains();
    assert_eq!(calls.iter().filter(|&&call| world.is_answered(call)).count(), 7);
}

#[test]
fn a_caller_that_dies_in_the_middle_of_a_page_holds_up_no_other() {
    let mut world = world_with_runs(1);
    page(&mut world, 0, READ, 40);
    world.run_for(micros(100));
    world.clients[0].is_cut_off = true;
    let calls = page(&mut world, 1, READ, 40);
    world.assert_drains();
    for call in calls {
        assert!(world.is_answered(call) && world.latency(call) < micros(80 * COST_US + 400));
    }
}

#[test]
fn a_page_that_waits_keeps_its_place_before_a_later_one() {
    for mut world in both_worlds(1) {
        let first = page(&mut world, 0, READ, 60);
        world.run_for(micros(100));
        let second = page(&mut world, 1, READ, 60);
        world.assert_drains();
        assert!(first.iter().chain(&second).all(|&call| world.is_answered(call)));
        let slowest = first.iter().map(|&call| world.latency(call)).max().unwrap();
        assert!(slowest < micros(80 * COST_US), "{slowest:?}");
    }
}

#[test]
fn what_a_page_has_too_many_is_refused_and_has_not_run() {
    for mut world in both_worlds(1) {
        world.host.workers.set_cost_us(100);
        let calls = page(&mut world, 0, READ, 250);
        world.assert_drains();
        let answered = calls.iter().filter(|&&call| world.is_answered(call)).count();
        assert!((165..250).contains(&answered), "{answered}");
        for record in calls.iter().map(|&call| &world.records[call]) {
            let (ended_at, ending) = record.ending.as_ref().unwrap();
            assert!(*ended_at <= record.started_at + TIMEOUT && *ending != Ending::Timeout);
            assert_eq!(record.runs.len(), usize::from(matches!(ending, Ending::Response(..))));
        }
    }
}

#[test]
fn a_call_that_is_given_up_takes_none_of_its_batch_along() {
    for given_up in 0..40 {
        let mut world = world(1);
        let mut calls = page(&mut world, 0, READ, 40);
        world.run_for(micros(60));
        world.cancel(0, calls.remove(given_up));
        world.assert_drains();
        assert!(calls.iter().all(|&call| world.is_answered(call)));
    }
}

#[test]
fn a_call_that_waits_behind_another_keeps_its_own_deadline() {
    let mut world = world(1);
    world.host.workers.set_start_us(READ, 5000);
    page(&mut world, 0, READ, 20);
    let deadline = world.now + micros(3000);
    let hasty = world.call_with(0, READ, (50, 64), |it| Call { siblings: 20, deadline, ..it });
    world.run_for(micros(3000));
    assert_eq!(world.records[hasty].ending, Some((deadline, Ending::Busy(Refusal::Deadline))));
    world.host.workers.set_start_us(READ, 0);
    world.assert_drains();
}

#[test]
fn answers_that_were_lost_together_are_asked_for_together() {
    let mut world = world(1);
    world.host.workers.set_cost_us(0);
    let mut calls = Vec::new();
    for _ in 0..8 {
        // They fall overdue one by one, and each answer shows that the server is there.
        calls.extend(page(&mut world, 0, READ, 1));
        world.run_for(micros(30));
        world.clients[0].is_cut_off = true;
        world.run_for(micros(45));
        world.clients[0].is_cut_off = false;
    }
    world.assert_drains();
    let slowest = calls.iter().map(|&call| world.latency(call)).max().unwrap();
    assert!(
        calls.iter().all(|&call| world.is_answered(call)) && slowest < micros(1200),
        "{slowest:?}"
    );
}

#[test]
fn loss_duplication_and_reordering_fail_no_call_of_a_page() {
    for mut world in seeds(100).flat_map(both_worlds) {
        world.weather = Weather { loss: 0.02, duplicate: 0.05, delay: 0.02, decline: 0.0 };
        for round in 0..10 {
            page(&mut world, round % 2, [READ, WRITE, OTHER_READ][round % 3], 40);
            world.run_for(micros(4000));
        }
        assert_promises(&mut world);
        for (call, record) in world.records.iter().enumerate() {
            assert!(world.is_answered(call), "call {call}: {:?}", record.ending);
        }
    }
}

#[test]
fn promises_hold_for_pages_through_restarts_stalls_and_cancellations() {
    for mut world in seeds(200).flat_map(both_worlds) {
        world.weather = Weather { loss: 0.15, duplicate: 0.2, delay: 0.2, decline: 0.05 };
        for round in 0..30 {
            let size = world.random.random_range(1..150);
            let calls = page(&mut world, round % 2, [READ, WRITE, OTHER_READ][round % 3], size);
            let [pause, stall] = [(); 2].map(|()| micros(world.random.random_range(0..3000)));
            world.run_for(pause);
            match world.random.random_range(0..8) {
                0 => world.restart_server(),
                1 => world.stall_server(stall),
                2 => calls.iter().step_by(3).for_each(|&call| world.cancel(round % 2, call)),
                _ => {}
            }
            world.host.workers.set_cost_us(COST_US);
        }
        assert_promises(&mut world);
    }
}
