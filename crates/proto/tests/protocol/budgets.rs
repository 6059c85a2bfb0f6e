//! What a caller may send unasked, to a server that is silent, new or slow.

use oncue_proto::{Call, Refusal, Settings};

use crate::overload::{CALLERS, offer, refusal, world};
use crate::workers::{OTHER_READ, READ, WRITE};
use crate::world::{World, micros};

#[test]
fn a_silent_server_is_sent_next_to_nothing_and_is_found_again() {
    let mut world = world();
    world.is_down = true;
    offer(&mut world, 90, 100);
    let (sent_before, calls) = (world.sent[0].0, offer(&mut world, 90, 1000));
    assert!(world.sent[0].0 - sent_before <= 60 * CALLERS, "only pings should go");
    world.is_down = false;
    offer(&mut world, 50, 50);
    let after = offer(&mut world, 50, 100);
    world.assert_drains();
    let early = &calls[..calls.len() * 9 / 10];
    assert!(early.iter().all(|&(call, _)| refusal(&world, call) == Some(Refusal::Unreachable)));
    assert!(after.iter().all(|&(call, _)| world.is_answered(call)));
}

#[test]
fn a_cold_caller_starts_thousands_of_calls_and_sends_them_as_answers_come() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world.one_way = micros(300);
    let calls = [(); 4000].map(|()| world.call(0, READ, (8, 8)));
    world.run_for(micros(500));
    let started = calls.iter().filter(|&&call| !world.records[call].runs.is_empty()).count();
    assert!((100..=300).contains(&started), "{started}");
    world.assert_drains();
    assert!(
        calls.iter().all(|&call| world.latency(call) < micros(4000) && world.is_answered(call))
    );
    assert_eq!(world.counters().probes + world.counters().hedges, 0);
}

#[test]
fn a_long_message_on_a_lossy_path_never_runs_out_of_probes() {
    for seed in 0..8 {
        let mut world = World::new(seed, Settings::default(), 1);
        world.weather.loss = 0.3;
        let deadline = world.now + micros(30_000_000);
        let call = world.call_with(0, READ, (1 << 20, 1 << 20), |it| Call { deadline, ..it });
        world.run_for(micros(30_000_000));
        assert!(world.is_answered(call), "seed {seed}: {:?}", world.counters());
    }
}

#[test]
fn calls_to_slow_handlers_take_no_credit_from_the_calls_beside_them() {
    let mut world = World::new(1, Settings::default(), 1);
    world.handler_time = micros(200_000);
    let slow = |world: &mut World| {
        let deadline = world.now + micros(2_000_000);
        world.call_with(0, READ, (8, 8), |call| Call { deadline, ..call })
    };
    // Its caller learns that a long silence is usual, and so does not probe.
    for _ in 0..100 {
        slow(&mut world);
        world.run_for(micros(10_000));
    }
    let calls = [(); 4000].map(|()| slow(&mut world));
    world.run_for(micros(210_000));
    assert!(calls.iter().all(|&call| world.is_answered(call)));
}

#[test]
fn one_slow_call_does_not_fill_its_sessions_table_with_those_that_have_finished() {
    let mut world = world();
    world.host.workers.set_cost_us(0);
    let deadline = world.now + micros(5_000_000);
    world.host.workers.set_start_us(OTHER_READ, 2_000_000);
    world.call_with(0, OTHER_READ, (8, 8), |call| Call { deadline, ..call });
    for _ in 0..20_000 {
        let call = world.call_with(0, WRITE, (8, 8), |call| Call { deadline, ..call });
        world.run_for(micros(100));
        assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    }
}
