//! More load than a server can take: when an overload begins, what it refuses, and when it ends.

use std::sync::Arc;

use oncue_proto::{Call, Ending, MethodId, Refusal, Replicas, Route, Settings};
use rand::Rng;

use crate::workers::{READ, WRITE};
use crate::world::{World, address, micros};

pub(crate) const COST_US: u64 = 100;
pub(crate) const CALLERS: usize = 4;

/// A server of one core.
pub(crate) fn world() -> World {
    let mut world = World::new(1, Settings::default(), CALLERS);
    world.warm_up();
    world.host.workers.set_cost_us(COST_US);
    world
}

fn call_of_any_page(world: &mut World, client: usize, method: MethodId) -> (usize, u8) {
    let priority = world.random.random_range(..u8::MAX);
    (world.call_with(client, method, (50, 8), |call| Call { priority, ..call }), priority)
}

/// Offers `percent` of what the core can do. Returns each call and its priority.
pub(crate) fn offer(world: &mut World, percent: u64, millis: u64) -> Vec<(usize, u8)> {
    let call = |number| {
        world.run_for(micros(COST_US * 100 / percent));
        call_of_any_page(world, number as usize % CALLERS, WRITE)
    };
    (0..millis * 10 * percent / COST_US).map(call).collect()
}

pub(crate) fn refusal(world: &World, call: usize) -> Option<Refusal> {
    let Some((_, Ending::Busy(why))) = world.records[call].ending else { return None };
    Some(why)
}

#[test]
fn a_lasting_overload_is_refused_at_once_and_a_burst_after_it_is_served() {
    for percent in [200, 500] {
        let mut world = world();
        offer(&mut world, percent, 1000);
        let calls = offer(&mut world, percent, 500);
        world.run_for(micros(100_000));
        let is_prompt = |&&(call, _): &&(usize, u8)| world.latency(call) < micros(1000);
        let (answered, refused): (Vec<_>, Vec<_>) =
            calls.iter().partition(|&&(call, _)| world.is_answered(call));
        let prompt = answered.iter().filter(is_prompt).count();
        assert!(prompt >= 4000, "{prompt} of 5,000 at {percent}%");
        let is_shed =
            |&&(call, _): &&(usize, u8)| refusal(&world, call) == Some(Refusal::Overloaded);
        let is_at_once = |it: &&(usize, u8)| is_shed(it) && world.latency(it.0) < micros(100);
        assert!(refused.iter().filter(is_at_once).count() > refused.len() * 99 / 100);
        for (call, _) in refused {
            assert!(world.is_refused(call) && world.records[call].runs.is_empty());
        }
        offer(&mut world, 10, 100);
        let after = [(); 100].map(|()| call_of_any_page(&mut world, 0, WRITE).0);
        world.assert_drains();
        assert!(after.iter().all(|&call| world.is_answered(call)));
    }
}

/// It loses a few calls at a time, and each such run could pass for that of a stall.
#[test]
fn a_mild_overload_is_not_taken_for_a_row_of_stalls() {
    for percent in [103, 105, 110] {
        let mut world = world();
        offer(&mut world, percent, 2000);
        let calls = offer(&mut world, percent, 1000);
        world.run_for(micros(100_000));
        let late = calls.iter().filter(|it| world.latency(it.0) >= micros(2000)).count();
        assert!(late < 100, "{late} at {percent}%");
    }
}

/// Offers `percent` of what the core can do for 2 s, in even pages. Returns each page's calls.
fn offer_pages(world: &mut World, calls: u64, percent: u64) -> Vec<Vec<usize>> {
    let gap_us = calls * COST_US * 100 / percent;
    let page = |_| {
        world.run_for(micros(gap_us));
        let priority = world.random.random_range(..u8::MAX);
        let call = |_| world.call_with(0, READ, (50, 8), |call| Call { priority, ..call });
        (0..calls).map(call).collect()
    };
    (0..2_000_000 / gap_us).map(page).collect()
}

/// A page takes the core 10 ms, so no call comes for most of the time.
#[test]
fn a_lasting_overload_by_large_pages_sheds_some_and_serves_others_whole() {
    for percent in [110, 150] {
        let mut world = world();
        let pages = offer_pages(&mut world, 100, percent);
        world.run_for(micros(100_000));
        let count = |has: &dyn Fn(usize) -> bool| {
            pages.iter().filter(|page| page.iter().all(|&call| has(call))).count()
        };
        let whole = count(&|call| world.is_answered(call));
        let shed = count(&|call| refusal(&world, call) == Some(Refusal::Overloaded));
        assert!(whole >= 90 && shed >= 20, "{whole} whole of 200, {shed} shed at {percent}%");
        offer(&mut world, 10, 1000);
        let after = offer_pages(&mut world, 100, 80);
        world.assert_drains();
        assert!(after.iter().flatten().all(|&call| world.is_answered(call)));
    }
}

/// The core has time for 200 of them.
#[test]
fn an_overload_by_large_pages_leaves_four_fifths_of_those_that_could_be_whole() {
    let mut world = world();
    let pages = offer_pages(&mut world, 100, 150);
    world.run_for(micros(100_000));
    let whole = pages.iter().filter(|page| page.iter().all(|&call| world.is_answered(call)));
    let whole = whole.count();
    assert!(whole >= 160, "{whole} are whole");
}

/// Every page finds a queue of over half of its timeout, and yet is in time.
#[test]
fn large_pages_that_are_all_in_time_are_not_shed_for_a_queue_that_never_empties() {
    let mut world = world();
    let deadline = world.now + micros(1_000_000);
    for _ in 0..164 {
        world.call_with(1, READ, (50, 8), |call| Call { deadline, ..call });
    }
    offer_pages(&mut world, 60, 100);
    world.assert_drains();
    assert!((0..world.records.len()).all(|call| world.is_answered(call)));
}

#[test]
#[ignore = "known bug: calls-wait-in-a-lasting-overload"]
fn after_100_ms_of_overload_by_all_ranks_every_answer_is_prompt() {
    let mut world = world();
    offer(&mut world, 200, 100);
    let calls = offer(&mut world, 200, 100);
    world.run_for(micros(100_000));
    let answered = Vec::from_iter(calls.iter().filter(|it| world.is_answered(it.0)));
    let late = answered.iter().filter(|it| world.latency(it.0) >= micros(1000)).count();
    assert_eq!(late, 0, "of {} answers", answered.len());
}

/// Keeps 40 calls open for a time. Returns how many were not answered.
fn loop_closed(world: &mut World, millis: u64) -> usize {
    let (first, mut open) = (world.records.len(), Vec::new());
    for _ in 0..millis * 10 {
        open.retain(|&call: &usize| world.records[call].ending.is_none());
        while open.len() < 40 {
            open.push(call_of_any_page(world, 0, READ).0);
        }
        world.run_for(micros(100));
    }
    let has_failed =
        |&call: &usize| world.records[call].ending.is_some() && !world.is_answered(call);
    (first..world.records.len()).filter(has_failed).count()
}

#[test]
fn callers_that_wait_for_their_answers_are_not_shed_for_the_queue_that_they_keep() {
    let mut world = world();
    assert_eq!(loop_closed(&mut world, 500), 0);
}

#[test]
fn loss_and_delay_on_the_path_to_one_server_shed_no_page() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    (world.weather.loss, world.one_way) = (0.1, micros(500));
    for _ in 0..10_000 {
        call_of_any_page(&mut world, 0, READ);
        world.run_for(micros(50));
    }
    assert!(world.counters().probes > 500 && world.counters().shed == 0, "{:?}", world.counters());
}

/// Neither path is full: each loses datagrams at any load, and its round trip varies.
fn calls_shed_for_two_bad_paths(seed: u64, loss: f64) -> u64 {
    let mut world = World::new(seed, Settings::default(), 1);
    let shards = [9999, 9997].map(|port| {
        let route = Arc::new(Route::new(address(port), 0, 0));
        Arc::new(Replicas::new(world.clients[0].origin.clone(), [route]))
    });
    world.weather.loss = loss;
    for number in 0..10_000 {
        world.one_way = micros(25 + (number % 100).min(100 - number % 100) * 8);
        let (replicas, priority) =
            (shards[number as usize % 2].clone(), world.random.random_range(..u8::MAX));
        world.call_with(0, READ, (50, 8), |call| Call { replicas, priority, ..call });
        world.run_for(micros(100));
    }
    world.counters().shed
}

#[test]
fn loss_and_jitter_on_the_paths_to_two_servers_shed_no_page() {
    assert_eq!([1, 2, 3, 4].map(|seed| calls_shed_for_two_bad_paths(seed, 0.03)), [0; 4]);
}

#[test]
fn heavy_loss_and_jitter_on_the_paths_to_two_servers_shed_no_page() {
    assert_eq!(calls_shed_for_two_bad_paths(1, 0.1), 0);
}
