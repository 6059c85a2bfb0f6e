//! A link between the hosts that carries less than is offered, of which neither has been told.

use std::time::Duration;

use oncue_proto::{Call, Ending, PageClass, Refusal, Settings};
use rand::Rng;

use crate::workers::{READ, WRITE};
use crate::world::{TIMEOUT, Weather, World, micros};

const CALLERS: usize = 4;

/// A response of 4,000 bytes takes about 100 µs of the link.
fn behind_a_link(queue_max: Duration) -> World {
    let mut world = World::new(1, Settings::default(), CALLERS);
    (world.answer_byte_time, world.queue_max) = (Duration::from_nanos(24), queue_max);
    world.warm_up();
    world
}

fn read(world: &mut World, client: usize, bytes: usize, timeout: Duration) -> usize {
    let (priority, deadline) =
        (PageClass::Normal.priority(world.random.random()), world.now + timeout);
    world.call_with(client, READ, (50, bytes), |call| Call { priority, deadline, ..call })
}

/// Offers `percent` of what that link carries, which is ten calls a millisecond.
fn offer(world: &mut World, percent: u64, millis: u64) -> Vec<usize> {
    let call = |number| {
        world.run_for(micros(10_000 / percent));
        read(world, number as usize % CALLERS, 4000, TIMEOUT)
    };
    (0..millis * percent / 10).map(call).collect()
}

fn count(calls: &[usize], has: impl Fn(usize) -> bool) -> usize {
    calls.iter().filter(|&&call| has(call)).count()
}

fn is_shed(world: &World, call: usize) -> bool {
    matches!(world.records[call].ending, Some((_, Ending::Busy(Refusal::CallerOverloaded))))
}

#[test]
fn a_full_link_stays_busy_with_calls_that_are_in_time_and_the_rest_are_refused() {
    for (queue_us, in_time_us) in [(500, 2000), (2000, 3000), (400_000, 10_000)] {
        for percent in [112, 150, 300] {
            let mut world = behind_a_link(micros(queue_us));
            offer(&mut world, percent, 300);
            let calls = offer(&mut world, percent, 2000);
            offer(&mut world, 50, 600);
            let after = offer(&mut world, 80, 100);
            world.assert_drains();
            let is_in_time = |it| world.is_answered(it) && world.latency(it) < micros(in_time_us);
            let in_time = count(&calls, is_in_time);
            let lost = count(&calls, |it| !world.is_answered(it) && !is_shed(&world, it));
            // A buffer of five responses overflows by chance well before the link is full.
            let least = if queue_us == 500 { 16_000 } else { 18_000 };
            let case = format!("{in_time} of 20,000, {lost} lost, at {percent}% of {queue_us} µs");
            assert!(in_time >= least && lost * 1000 <= calls.len(), "{case}");
            assert!(after.iter().all(|&call| world.is_answered(call)), "{case}");
        }
    }
}

#[test]
fn loss_stalls_and_a_path_that_becomes_longer_shed_nothing() {
    let troubles: [fn(&mut World); 4] = [
        |world| world.weather.loss = 0.05,
        |world| world.stall_server(micros(8000)),
        |world| world.weather = Weather { loss: 0.03, delay: 0.05, ..Weather::default() },
        |world| world.one_way = micros(3000),
    ];
    for (number, trouble) in troubles.into_iter().enumerate() {
        let mut world = behind_a_link(micros(400_000));
        let mut calls = Vec::new();
        for _ in 0..10 {
            calls.extend(offer(&mut world, 30, 50));
            trouble(&mut world);
        }
        world.run_for(TIMEOUT);
        assert_eq!(count(&calls, |it| is_shed(&world, it)), 0, "trouble {number}");
    }
}

/// How many of 2,000 calls are shed on an idle link, if `trouble` comes before each.
fn shed_of_one_caller(gap: Duration, trouble: impl Fn(&mut World)) -> usize {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    let call = |_| {
        trouble(&mut world);
        world.run_for(gap);
        read(&mut world, 0, 4000, 5 * TIMEOUT)
    };
    let calls = Vec::from_iter((0..2000).map(call));
    world.run_for(5 * TIMEOUT);
    count(&calls, |it| is_shed(&world, it))
}

#[test]
fn datagrams_that_overtake_each_other_shed_nothing() {
    assert_eq!(shed_of_one_caller(micros(200), |world| world.weather.delay = 1.0), 0);
}

/// Hosts that sleep between calls make round trips this uneven.
#[test]
fn a_light_caller_sheds_nothing_for_loss_on_a_noisy_path() {
    let trouble = |world: &mut World| {
        (world.weather.loss, world.one_way) = (0.04, micros(world.random.random_range(150..250)));
    };
    assert_eq!(shed_of_one_caller(micros(5000), trouble), 0);
}

#[test]
fn a_path_that_becomes_both_longer_and_lossy_sheds_nothing() {
    let trouble = |world: &mut World| {
        (world.weather.loss, world.one_way) = (0.04, micros(world.random.random_range(3000..3200)));
    };
    assert_eq!(shed_of_one_caller(micros(1000), trouble), 0);
}

/// Each caller keeps 16 open, which the link's buffer cannot hold.
#[test]
fn patient_calls_wait_for_a_full_link_and_none_is_refused() {
    let mut world = behind_a_link(micros(1000));
    let start =
        |world: &mut World, it: usize| read(world, it % CALLERS, 40_000, micros(10_000_000));
    let mut open = Vec::from_iter((0..16 * CALLERS).map(|it| start(&mut world, it)));
    let mut answered = 0;
    for _ in 0..30_000 {
        world.run_for(micros(100));
        for (place, call) in open.iter_mut().enumerate() {
            if world.records[*call].ending.is_some() {
                assert!(world.is_answered(*call), "{:?}", world.records[*call].ending);
                (*call, answered) = (start(&mut world, place), answered + 1);
            }
        }
    }
    assert!(answered >= 2400, "{answered} of 3,000");
}

/// The link carries 10 or 100 Mbit/s, and has a deep buffer or one of half a window. At 10, the
/// windows of two requests overflow even the deep one.
#[test]
fn large_messages_use_most_of_a_slow_link_in_either_direction() {
    for (byte_ns, queue_us) in [(800, 400_000), (80, 400_000), (80, 2500)] {
        for (method, sizes) in [(WRITE, (1_000_000, 8)), (READ, (8, 1_000_000))] {
            let mut world = World::new(1, Settings::default(), 1);
            world.byte_time = Duration::from_nanos(byte_ns);
            (world.answer_byte_time, world.queue_max) = (world.byte_time, micros(queue_us));
            world.warm_up();
            let (deadline, least) = (world.now + micros(10_000_000), world.byte_time * 2_000_000);
            let call = |()| world.call_with(0, method, sizes, |it| Call { deadline, ..it });
            let calls = [(); 2].map(call);
            world.run_for(micros(10_000_000));
            let time = world.latency(calls[0]).max(world.latency(calls[1]));
            let case = format!("{sizes:?} took {time:?} for {least:?}, queue {queue_us} µs");
            assert!(
                calls.iter().all(|&it| world.is_answered(it))
                    && time < least * if byte_ns == 800 { 7 } else { 5 } / 4,
                "{case}"
            );
        }
    }
}
