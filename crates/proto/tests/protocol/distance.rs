//! A network whose round trip is milliseconds long.

use std::time::Duration;

use oncue_proto::{Call, MESSAGE_BYTES_MAX, Settings};

use crate::workers::{READ, WRITE};
use crate::world::{TIMEOUT, World, micros};

#[test]
fn a_long_round_trip_is_not_mistaken_for_loss() {
    let mut world = World::new(1, Settings::default(), 1);
    world.one_way = micros(2000);
    for call in 0..2000 {
        world.call(0, [READ, WRITE][call % 2], (50, 50));
        world.run_for(micros(1000));
    }
    world.assert_drains();
    assert!((0..2000).all(|call| world.is_answered(call)));
    let counters = world.counters();
    assert!(counters.probes + counters.hedges < 30, "{counters:?}");
}

/// Its caller has measured a round trip of 2 ms.
fn far_world() -> World {
    let mut world = World::new(1, Settings::default(), 1);
    world.one_way = micros(1000);
    world.warm_up();
    world
}

#[test]
fn at_a_round_trip_of_2_ms_nothing_is_refused_or_probed() {
    let mut world = far_world();
    world.host.workers.set_cost_us(30);
    for page in 0..100 {
        // Every tenth page is a burst of 3 ms.
        for call in 0..if page % 10 == 9 { 100 } else { 9 } {
            let sizes = [(50, 50), (5000, 50), (50, 5000)][call % 3];
            world.call(0, [READ, WRITE][call % 2], sizes);
        }
        world.run_for(micros(5000));
        assert!(page >= 9 || world.counters().probes == 0);
    }
    world.assert_drains();
    assert!((0..world.records.len()).all(|call| world.is_answered(call)));
    let counters = world.counters();
    assert!(
        counters.refused + counters.leases_expired == 0 && counters.deferred > 0,
        "{counters:?}"
    );
    // The last call of a burst to be admitted waits for as long as its caller does, at any
    // distance.
    assert!(counters.probes <= 10, "{counters:?}");
}

#[test]
fn at_a_round_trip_of_2_ms_the_largest_message_fills_the_link() {
    // A round trip for the call, one for the grant, and 0.9 ms on the link for each MiB.
    let limits = [(1 << 20, 5100), (MESSAGE_BYTES_MAX, 7900)];
    for (sizes, limit_us) in limits.into_iter().flat_map(|(it, us)| [((it, 8), us), ((8, it), us)])
    {
        let mut world = far_world();
        // A link learns its peers' round trip from its first grants.
        let calls = [(); 3].map(|()| {
            let call = world.call(0, READ, sizes);
            world.run_for(TIMEOUT);
            call
        });
        assert!(calls.iter().all(|&call| world.is_answered(call)));
        let latencies = calls.map(|call| world.latency(call));
        assert!(latencies[2] < micros(limit_us), "{latencies:?}");
        assert_eq!(world.counters().probes, 0);
    }
}

#[test]
fn a_response_whose_pieces_overtake_its_head_takes_one_round_trip() {
    let mut world = far_world();
    // Its caller learns to let responses of this size come unasked.
    for _ in 0..100 {
        world.call(0, READ, (50, 5000));
        world.run_for(micros(1000));
    }
    world.run_for(TIMEOUT);
    world.reverses_answers = true;
    let calls = [(); 10].map(|()| world.call(0, READ, (50, 5000)));
    world.assert_drains();
    assert!(calls.iter().all(|&call| world.is_answered(call)));
    let latencies = calls.map(|call| world.latency(call));
    assert!(latencies.iter().all(|&it| it < micros(2200)), "{latencies:?}");
}

#[test]
fn word_of_a_stall_that_is_a_millisecond_old_draws_no_hedge() {
    let mut world = far_world();
    let calls = [(); 100].map(|()| world.call(0, READ, (50, 50)));
    world.run_for(micros(50));
    world.handler_time = micros(300);
    let stuck = world.call(0, READ, (50, 50));
    world.run_for(micros(990));
    world.stuck_lane = Some(0);
    world.run_for(micros(30));
    world.stuck_lane = None;
    world.assert_drains();
    assert!(calls.into_iter().chain([stuck]).all(|call| world.is_answered(call)));
    let counters = world.counters();
    assert_eq!((counters.hedges, counters.probes), (0, 1), "the world drops the stuck datagram");
}

#[test]
fn responses_that_fill_a_fifth_of_a_long_path_need_no_grants() {
    let mut world = far_world();
    let mut grants_for = |calls| {
        let before = world.counters().grants;
        for _ in 0..calls {
            world.call(0, READ, (50, 3000));
            world.run_for(micros(12));
        }
        world.run_for(TIMEOUT);
        world.counters().grants - before
    };
    // The first teach their caller their size.
    grants_for(100);
    assert_eq!(grants_for(1000), 0);
    world.assert_drains();
    assert!((0..world.records.len()).all(|call| world.is_answered(call)));
}

/// The link carries 10 Mbit/s, so they need under 2 s of their 10.
#[test]
fn large_writes_cross_a_link_that_is_far_slower_than_its_setting() {
    let mut world = World::new(1, Settings::default(), 1);
    world.byte_time = Duration::from_nanos(800);
    world.warm_up();
    let deadline = world.now + Duration::from_secs(10);
    let call = |()| world.call_with(0, WRITE, (1_000_000, 8), |it| Call { deadline, ..it });
    let calls = [(); 2].map(call);
    world.run_for(Duration::from_secs(10));
    let (answered, sent_bytes) = (calls.map(|call| world.is_answered(call)), world.sent[0].1);
    assert!(answered == [true; 2] && sent_bytes < 6_000_000, "{answered:?}, {sent_bytes} bytes");
}
