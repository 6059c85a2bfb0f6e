//! Requests that wait at their sender for a core, and those that are refused instead.

use oncue_proto::{Call, MethodId, Settings};

use crate::workers::{READ, WRITE};
use crate::world::{World, micros};

const COST_US: u64 = 100;

/// Two callers, and a server of one core.
fn world() -> World {
    let mut world = World::new(1, Settings::default(), 2);
    world.warm_up();
    world.host.workers.set_cost_us(COST_US);
    world
}

fn burst(world: &mut World, calls: usize, method: MethodId, bytes: usize) -> Vec<usize> {
    let call = |call| match bytes {
        0 => world.call_empty(call % 2, method),
        _ => world.call(call % 2, method, (bytes, 8)),
    };
    (0..calls).map(call).collect()
}

#[test]
fn a_burst_that_can_be_served_by_its_deadline_is_served() {
    for method in [READ, WRITE] {
        for bytes in [0, 50, 5000, 80_000] {
            let mut world = world();
            let calls = burst(&mut world, 150, method, bytes);
            world.assert_drains();
            let counters = world.counters();
            for &call in &calls {
                assert!(world.is_answered(call), "{bytes} bytes: {counters:?}");
                assert_eq!(world.records[call].runs.len(), 1);
                assert!(world.latency(call) < micros(150 * COST_US + 400), "the core idled");
            }
            assert!(counters.deferred > 130 && counters.retries == 0, "{counters:?}");
        }
    }
}

#[test]
fn a_deferred_request_holds_no_bytes_at_its_receiver() {
    for bytes in [50, 5000, 200_000] {
        let mut world = world();
        world.host.workers.set_start_us(READ, 5000);
        let calls = burst(&mut world, 20, WRITE, bytes);
        world.run_for(micros(5000));
        assert_eq!(world.counters().deferred, 20);
        assert!(world.host.lanes.iter().all(|lane| lane.held_bytes() == 0));
        assert_eq!((world.host.link.granted_bytes(), world.counters().probes), (0, 0));
        assert!(world.sent[0].1 < 20 * 1000, "only prefixes have crossed the link");
        world.host.workers.set_start_us(READ, 0);
        world.assert_drains();
        assert!(calls.iter().all(|&call| world.is_answered(call)));
    }
}

#[test]
fn a_request_that_its_core_finds_too_late_is_sent_again_and_runs_once() {
    let mut world = world();
    let late = [0, 50, 5000].map(|bytes| burst(&mut world, 1, WRITE, bytes)[0]);
    world.hold_core(micros(2000));
    world.assert_drains();
    for call in late {
        assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    }
    assert_eq!((world.counters().deferred, world.counters().retries), (3, 0));
}

#[test]
fn a_deferred_call_that_is_dropped_leaves_the_line() {
    let mut world = world();
    world.host.workers.set_start_us(READ, 5000);
    let call = world.call(0, WRITE, (50, 8));
    world.run_for(micros(1000));
    assert_eq!(world.host.workers.open_claims(), 1);
    world.cancel(0, call);
    world.run_for(micros(30));
    assert_eq!(world.host.workers.open_claims(), 0);
    world.host.workers.set_start_us(READ, 0);
    world.assert_drains();
    assert!(world.records[call].runs.is_empty());
}

fn assert_excess_of_a_burst_is_refused_within(limit_us: u64) {
    let mut world = world();
    // Until its caller knows that the responses are small, a part of the burst would be held there.
    burst(&mut world, 2, WRITE, 50);
    world.assert_drains();
    let calls = burst(&mut world, 400, WRITE, 50);
    world.assert_drains();
    let (answered, rest): (Vec<_>, Vec<_>) = calls.iter().partition(|&&it| world.is_answered(it));
    assert!(answered.len() >= 170, "{}", answered.len());
    assert!(rest.iter().all(|&it| world.is_refused(it) && world.records[it].runs.is_empty()));
    let late = rest.iter().filter(|&&call| world.latency(call) > micros(limit_us)).count();
    assert!(late <= 2, "{late} refusals were late");
}

#[test]
fn what_a_burst_has_beyond_its_deadline_is_refused_with_a_margin() {
    assert_excess_of_a_burst_is_refused_within(17_600);
}

#[test]
fn what_a_burst_has_beyond_its_deadline_is_refused_at_once() {
    assert_excess_of_a_burst_is_refused_within(100);
}

#[test]
fn an_idle_host_refuses_nothing_on_a_forecast_that_proves_wrong() {
    let mut world = world();
    world.host.workers.set_start_us(READ, 1_000_000);
    let calls = burst(&mut world, 20, READ, 50);
    world.run_for(micros(5000));
    world.host.workers.set_start_us(READ, 0);
    world.assert_drains();
    assert!(calls.iter().all(|&call| world.is_answered(call)));
}

#[test]
fn a_wait_that_was_wrongly_predicted_ends_as_busy_before_the_deadline() {
    let mut world = world();
    world.host.workers.set_start_us(READ, 2000);
    let calls = [0, 50, 5000].map(|bytes| burst(&mut world, 1, WRITE, bytes)[0]);
    world.assert_drains();
    assert!(calls.iter().all(|&it| world.is_refused(it) && world.records[it].runs.is_empty()));
}

#[test]
fn a_host_of_two_cores_admits_only_what_one_of_them_could_start() {
    let deferred = [350, 400].map(|start_us| {
        let mut world = World::new(1, Settings::default(), 1);
        world.host.workers.set_start_us(READ, start_us);
        world.call(0, READ, (8, 8));
        world.run_for(micros(100));
        world.counters().deferred
    });
    assert_eq!(deferred, [0, 1]);
}

#[test]
fn a_deferred_request_comes_back_by_one_grant_and_not_by_its_probes() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world.host.workers.set_start_us(READ, 600);
    let call = world.call(0, READ, (8, 8));
    world.run_for(micros(100));
    // This queue is too long for a grant, until the request has waited for half of its time.
    world.host.workers.set_start_us(READ, 300);
    world.assert_drains();
    assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    assert_eq!((world.counters().deferred, world.counters().grants), (1, 1));
}

/// Its grant brings it to a core that has stalled. By then its time is shorter than the line.
#[test]
fn a_request_that_is_deferred_again_is_not_refused_for_the_line_behind_it() {
    let mut world = world();
    world.host.workers.set_start_us(READ, 2000);
    let eldest = world.call(0, READ, (50, 8));
    world.run_for(micros(8000));
    burst(&mut world, 130, READ, 50);
    world.run_for(micros(500));
    world.host.workers.set_start_us(READ, 0);
    while world.counters().grants == 0 {
        world.run_for(micros(5));
    }
    world.host.workers.set_start_us(READ, 2000);
    world.run_for(micros(200));
    world.host.workers.set_start_us(READ, 0);
    world.assert_drains();
    assert!(world.counters().deferred > 131 && world.is_answered(eldest), "{:?}", world.counters());
}

#[test]
fn prompt_calls_pass_deferred_ones() {
    for bytes in [50, 5000] {
        let mut world = world();
        let deferred = burst(&mut world, 100, READ, 50);
        world.run_for(micros(1000));
        for _ in 0..8 {
            let prompt = world.call(1, READ, (bytes, 8));
            world.run_for(micros(1000));
            assert!(world.is_answered(prompt));
        }
        assert!(!deferred.iter().all(|&call| world.is_answered(call)));
        world.assert_drains();
        assert!(deferred.iter().all(|&call| world.is_answered(call)));
    }
}

#[test]
fn a_stall_leaves_no_call_unanswered_and_makes_none_run_twice() {
    for stall_us in [2000, 5000, 10_000] {
        let mut world = world();
        world.host.workers.set_cost_us(5);
        for call in 0..5000 {
            if call == 1000 {
                world.stall_server(micros(stall_us));
            }
            let change = |call| Call { priority: 0, ..call };
            world.call_with(call % 2, [READ, READ, WRITE][call % 3], (50, 50), change);
            world.run_for(micros(10));
        }
        world.assert_drains();
        let counters = world.counters();
        for (call, record) in world.records.iter().enumerate() {
            assert!(world.is_answered(call) && record.runs.len() == 1, "{stall_us}: {counters:?}");
        }
        let late = (2..5002).filter(|&call| world.latency(call) > micros(1000)).count() as u64;
        assert!((stall_us / 20..=stall_us / 10 * 5 / 4).contains(&late), "{late} calls were late");
    }
}

#[test]
fn a_rush_is_refused_although_its_server_stalls_before_it_says_so() {
    // The stall begins before the callers look again at half of their time, or just after.
    for (stall_at_us, bytes) in [(5000, 50), (5000, 5000), (15_000, 50), (15_000, 5000)] {
        let mut world = world();
        burst(&mut world, 2, WRITE, 50);
        world.assert_drains();
        let calls = burst(&mut world, 800, WRITE, bytes);
        world.run_for(micros(stall_at_us));
        world.stall_server(micros(30_000));
        world.assert_drains();
        let refused: Vec<_> = calls.iter().filter(|&&call| world.is_refused(call)).collect();
        assert!(refused.iter().all(|&&call| world.records[call].runs.is_empty()));
        let answered = calls.iter().filter(|&&call| world.is_answered(call)).count();
        // Only those whose turn had come are in doubt, since their bytes have been sent again.
        let timeouts = calls.len() - answered - refused.len();
        assert!(
            timeouts <= calls.len() / 40,
            "{timeouts} timed out: {stall_at_us} µs, {bytes} bytes"
        );
    }
}

#[test]
fn a_late_copy_cannot_run_a_write_that_its_caller_has_called_busy() {
    for bytes in [0, 50] {
        let mut world = world();
        world.host.workers.set_start_us(READ, 8000);
        let call = burst(&mut world, 1, WRITE, bytes)[0];
        // The notice takes so long that the caller probes, and the network holds that probe back.
        world.one_way = micros(600);
        world.run_for(micros(690));
        (world.one_way, world.recording) = (micros(1_000_000), Some(Vec::new()));
        world.run_for(micros(500));
        let probe = world.recording.take().unwrap().pop().expect("it has probed");
        world.run_for(micros(500));
        // The grant is lost, and the probe comes as if it were the answer to that.
        world.host.workers.set_start_us(READ, 0);
        world.run_for(micros(100));
        assert_eq!(world.counters().grants, 1);
        world.inject(0, probe);
        world.run_for(micros(20_000));
        assert!(world.is_refused(call), "{:?}", world.records[call].ending);
        assert!(world.records[call].runs.is_empty());
    }
}

#[test]
fn a_write_that_was_deferred_when_its_server_restarted_runs_once_in_the_new_one() {
    let mut world = world();
    world.host.workers.set_start_us(READ, 50_000);
    let calls = [0, 50, 5000].map(|bytes| burst(&mut world, 1, WRITE, bytes)[0]);
    world.run_for(micros(1000));
    world.restart_server();
    world.assert_drains();
    assert!(calls.iter().all(|&it| world.is_answered(it) && world.records[it].runs.len() == 1));
}

#[test]
fn a_write_whose_last_byte_never_left_is_refused_although_its_server_has_died() {
    let mut world = world();
    world.is_down = true;
    let calls = [50, 50_000].map(|bytes| burst(&mut world, 1, WRITE, bytes)[0]);
    world.assert_drains();
    assert_eq!(calls.map(|call| world.is_refused(call)), [false, true]);
}

/// Callers that wait for their answers bring a call for each that ends, and a few more are deferred
/// at the start. The core reads its socket only between turns, so every datagram has waited.
/// Before all of them come some `patient` calls.
fn failures_beside_calls_that_fill_each_turn(
    method: MethodId,
    cost_us: u64,
    patient: u64,
) -> usize {
    let mut world = world();
    world.host.workers.set_cost_us(cost_us);
    let calls_a_turn = 300_u64.div_ceil(cost_us);
    for turn in 0..100 {
        world.stall_server(micros(calls_a_turn * cost_us));
        for _ in 0..if turn == 0 { patient } else { 0 } {
            let deadline = world.now + micros(500_000);
            world.call_with(0, method, (50, 8), |it| Call { priority: 128, deadline, ..it });
        }
        for _ in 0..calls_a_turn + if turn == 0 { 6 } else { 0 } {
            world.call_with(0, method, (50, 8), |it| Call { priority: 128, ..it });
        }
        world.run_for(micros(calls_a_turn * cost_us));
        while world.clients[0].caller.open_calls() as u64 > patient + 6 + 2 * calls_a_turn {
            world.stall_server(micros(cost_us));
            world.run_for(micros(cost_us));
        }
    }
    world.assert_drains();
    (0..world.records.len()).filter(|&call| !world.is_answered(call)).count()
}

#[test]
fn deferred_requests_are_recalled_although_handlers_keep_each_datagram_waiting() {
    let failures = [READ, WRITE].map(|method| {
        [200, 300, 400, 600].map(|cost| failures_beside_calls_that_fill_each_turn(method, cost, 0))
    });
    assert_eq!(failures, [[0; 4]; 2]);
}

#[test]
fn only_a_higher_class_passes_slow_requests_that_have_waited_for_half_of_their_time() {
    let passes = |priority, after_us| {
        let mut world = world();
        world.host.workers.set_cost_us(600);
        let call = |()| world.call_with(0, WRITE, (50, 8), |it| Call { priority: 128, ..it });
        let [.., last] = [(); 24].map(call);
        world.run_for(micros(after_us));
        let new = world.call_with(0, WRITE, (50, 8), |it| Call { priority, ..it });
        world.assert_drains();
        assert!((0..=new).all(|call| world.is_answered(call)));
        world.records[new].runs < world.records[last].runs
    };
    let ever_passes = |priority| (0..20).any(|step| passes(priority, 10_500 + 30 * step));
    assert_eq!([200, 250, u8::MAX].map(ever_passes), [false, true, true]);
}

#[test]
fn a_patient_request_at_the_head_of_the_line_hides_no_starving_one() {
    for method in [READ, WRITE] {
        let mut world = world();
        world.host.workers.set_cost_us(200);
        world.host.workers.set_start_us(method, 2000);
        let deadline = world.now + micros(500_000);
        let patient =
            world.call_with(0, method, (50, 8), |it| Call { priority: 128, deadline, ..it });
        world.run_for(micros(100));
        let hasty = world.call_with(0, method, (50, 8), |it| Call { priority: 128, ..it });
        world.run_for(micros(1000));
        // New requests may join a queue this long, and of the deferred only those that starve.
        world.host.workers.set_start_us(method, 340);
        world.run_for(micros(20_000));
        assert_eq!([patient, hasty].map(|call| world.is_answered(call)), [false, true]);
        world.run_for(micros(480_000));
        assert!(world.is_answered(patient));
    }
}

/// At its deepest the queue needs half of the shorter timeout.
#[test]
#[ignore = "known bug: a-deep-closed-loop-has-holes"]
fn a_deep_loop_of_slow_calls_with_mixed_timeouts_loses_none() {
    let failures = [READ, WRITE].map(|method| {
        [200, 300, 400, 600].map(|cost| {
            [4, 8].map(|patient| failures_beside_calls_that_fill_each_turn(method, cost, patient))
        })
    });
    assert_eq!(failures, [[[0; 2]; 4]; 2]);
}
