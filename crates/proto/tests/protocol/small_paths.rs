//! Paths that drop large packets without a word.

use std::time::Duration;

use oncue_proto::{Call, MESSAGE_BYTES_MAX, Settings, TIMEOUT_MAX};
use rand::Rng;

use crate::faults::seeds;
use crate::workers::{READ, WRITE};
use crate::world::{TIMEOUT, Weather, World, micros};

const ANY: usize = usize::MAX;
const LARGE: (usize, usize) = (30_000, 30_000);

fn world(seed: u64, mtu: usize) -> World {
    World::new(seed, Settings { mtu, ..Settings::default() }, 1)
}

fn patient(call: Call) -> Call {
    Call { deadline: call.started_at + TIMEOUT_MAX, ..call }
}

/// Makes a call every 10 ms.
fn keep_calling(world: &mut World, time: Duration) {
    for _ in 0..time.as_millis() / 10 {
        world.call_with(0, WRITE, (3000, 3000), patient);
        world.run_for(micros(10_000));
    }
}

/// The largest packet of a large call, which must need no repair.
#[track_caller]
fn mtu_in_use(world: &mut World) -> usize {
    let probes = world.counters().probes;
    world.recording = Some(Vec::new());
    let call = world.call(0, WRITE, LARGE);
    world.run_for(TIMEOUT);
    assert!(world.is_answered(call) && world.counters().probes == probes);
    world.recording.take().unwrap().iter().map(Vec::len).max().unwrap() + 28
}

#[test]
fn a_first_call_on_a_small_path_is_answered_in_time_whichever_way_it_is_small() {
    for (configured, real) in [(1500, 1450), (1500, 1499), (1500, 552), (9000, 1500), (9000, 8896)]
    {
        for path_mtus in [[real, ANY], [ANY, real], [real, real]] {
            for method in [READ, WRITE] {
                let mut world = world(1, configured);
                world.path_mtus = path_mtus;
                let call = world.call(0, method, LARGE);
                world.run_for(2 * TIMEOUT);
                assert!(world.is_answered(call), "{path_mtus:?}");
                assert!((real - 16..=real).contains(&mtu_in_use(&mut world)), "{path_mtus:?}");
                world.run_for(Duration::from_millis(100));
                mtu_in_use(&mut world);
                assert_eq!(world.counters().mtu_reductions, 1);
                world.assert_drains();
            }
        }
    }
}

/// Nothing that the call itself sends or draws is small, so it looks like a dead server.
#[test]
fn a_call_of_one_datagram_that_is_too_large_is_answered_in_time() {
    for (sizes, path_mtus) in [((600, 8), [576, ANY]), ((8, 600), [ANY, 576])] {
        let mut world = world(1, 1500);
        world.path_mtus = path_mtus;
        let call = world.call(0, READ, sizes);
        world.assert_drains();
        assert!(world.is_answered(call));
    }
}

#[test]
fn small_calls_that_share_large_datagrams_stop_being_late() {
    let mut world = world(1, 1500);
    world.warm_up();
    world.path_mtus = [1400, ANY];
    let mut slowest_of_a_page = || {
        let calls = [(); 27].map(|()| world.call(0, READ, (50, 50)));
        world.run_for(TIMEOUT);
        assert!(calls.iter().all(|&call| world.is_answered(call)));
        calls.map(|call| world.latency(call)).into_iter().max().unwrap()
    };
    let slowest = [(); 2].map(|()| slowest_of_a_page());
    assert!(slowest[0] > micros(200) && slowest[1] < micros(200), "{slowest:?}");
}

#[test]
fn messages_under_way_go_on_when_their_path_shrinks() {
    for sizes in [(MESSAGE_BYTES_MAX, 8), (8, MESSAGE_BYTES_MAX)] {
        let mut world = world(1, 1500);
        world.warm_up();
        let call = world.call_with(0, WRITE, sizes, patient);
        world.run_for(micros(1500));
        assert!(!world.is_answered(call));
        world.path_mtus = [1280; 2];
        world.run_for(TIMEOUT);
        assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    }
}

#[test]
fn a_path_that_heals_gets_large_packets_again_and_one_that_stays_small_costs_few_probes() {
    let mut world = world(1, 9000);
    world.path_mtus = [1400; 2];
    // By then the gaps between probes have their full length.
    keep_calling(&mut world, Duration::from_secs(7));
    let before = world.counters();
    keep_calling(&mut world, Duration::from_secs(60));
    assert!(world.counters().mtu_probes - before.mtu_probes <= 36);
    assert_eq!(world.counters().probes, before.probes);
    for real in [1500, 9000] {
        world.path_mtus = [real; 2];
        keep_calling(&mut world, Duration::from_millis(5100));
        assert!((real - 16..=real).contains(&mtu_in_use(&mut world)));
    }
    assert_eq!(world.counters().mtu_reductions, 1);
}

#[test]
fn ordinary_loss_and_outages_are_not_taken_for_a_small_path() {
    for seed in seeds(30) {
        let mut world = world(seed, 1500);
        let loss = [0.01, 0.03, 0.1][seed as usize % 3];
        world.weather = Weather { loss, duplicate: loss, delay: loss / 2.0, decline: 0.0 };
        world.recording = Some(Vec::new());
        for is_down in [false, true, false, true, false] {
            world.is_down = is_down;
            keep_calling(&mut world, Duration::from_millis(if is_down { 300 } else { 3000 }));
        }
        assert!(world.counters().mtu_probes > 0);
        assert_eq!(world.counters().mtu_reductions, 0);
        // Each probe begins with the size in use.
        let sent = world.recording.iter().flatten().filter(|it| it[1] == 1);
        let probes = sent.map(|it| &it[oncue_proto::header_bytes(it)..]).filter(|it| it[0] == 128);
        assert!(probes.map(|it| u16::from_le_bytes([it[3], it[4]])).all(|bytes| bytes == 1472));
    }
}

/// A switch's buffer that is nearly full has room only for small packets.
#[test]
fn congestion_that_drops_only_large_packets_is_soon_forgotten_and_not_reported() {
    let mut world = world(1, 1500);
    world.warm_up();
    world.path_mtus = [600, ANY];
    keep_calling(&mut world, Duration::from_millis(50));
    world.path_mtus = [ANY; 2];
    keep_calling(&mut world, Duration::from_millis(70));
    assert_eq!((mtu_in_use(&mut world), world.counters().mtu_reductions), (1500, 0));
}

#[test]
fn a_small_path_is_found_through_heavy_loss() {
    for seed in seeds(30) {
        let mut world = world(seed, 1500);
        world.weather = Weather { loss: 0.2, duplicate: 0.1, delay: 0.1, decline: 0.0 };
        keep_calling(&mut world, Duration::from_secs(1));
        world.path_mtus = [[1000, ANY], [ANY, 1000]][seed as usize % 2];
        keep_calling(&mut world, Duration::from_secs(1));
        assert_eq!(world.counters().mtu_reductions, 1);
        let last_calls = world.records.len() - 50..world.records.len();
        assert!(last_calls.filter(|&call| world.is_answered(call)).count() >= 40);
        world.weather = Weather::default();
        keep_calling(&mut world, Duration::from_secs(7));
        assert!((984..=1000).contains(&mtu_in_use(&mut world)));
    }
}

#[test]
fn hosts_with_different_mtus_use_the_smaller_without_a_probe() {
    for (server, caller) in [(9000, 1500), (1500, 9000)] {
        let mut world = World::new(1, Settings { mtu: server, ..Settings::default() }, 0);
        world.add_client_with(Settings { mtu: caller, ..Settings::default() });
        assert_eq!(mtu_in_use(&mut world), 1500);
        assert_eq!(world.counters().mtu_probes, 0);
    }
}

#[test]
fn answers_that_are_only_late_draw_no_probe_of_the_path() {
    let mut world = world(1, 1500);
    world.warm_up();
    world.stall_server(micros(1500));
    world.call(0, READ, (8, 8));
    world.assert_drains();
    assert_eq!((world.counters().probes.min(1), world.counters().mtu_probes), (1, 0));
}

/// The announcement is itself too large, so nothing reports a loss. Stalls have drawn checks of the
/// path that found nothing, or slow handlers have made the call wait long before it is overdue.
#[test]
fn a_large_call_is_answered_in_time_on_a_path_that_has_just_shrunk_whatever_came_before() {
    let is_answered = |(one_way_us, path_mtus), (stall_us, handler_us)| {
        let mut world = world(1, 1500);
        world.one_way = micros(one_way_us);
        keep_calling(&mut world, Duration::from_millis(300));
        world.handler_time = micros(handler_us);
        for _ in 0..20 {
            world.stall_server(micros(stall_us));
            world.call_with(0, READ, (8, 8), patient);
            world.run_for(TIMEOUT);
        }
        (world.path_mtus, world.handler_time) = (path_mtus, Duration::ZERO);
        let call = world.call(0, READ, (100_000, 100_000));
        world.run_for(2 * TIMEOUT);
        world.is_answered(call)
    };
    let ways = |one_way_us| [[552, ANY], [ANY, 552], [552; 2]].map(|mtus| (one_way_us, mtus));
    for path in [10, 25, 100, 250].into_iter().flat_map(ways) {
        let pasts = (0..16).flat_map(|step| [(500 * step, 0), (0, 500 * step)]);
        let failures = Vec::from_iter(pasts.filter(|&past| !is_answered(path, past)));
        assert_eq!(failures, [], "{path:?}");
    }
}

#[test]
fn a_caller_is_not_declined_for_the_grants_that_a_small_path_has_wasted() {
    let failed = Vec::from_iter((0..40).map(|seed| {
        let mut world = world(seed, 1500);
        world.warm_up();
        world.weather = Weather { loss: 0.2, delay: 0.1, ..Weather::default() };
        world.path_mtus = [1280, ANY];
        let call = |_| {
            world.run_for(micros(500));
            world.call_with(0, WRITE, LARGE, patient)
        };
        let calls = Vec::from_iter((0..100).map(call));
        world.run_for(TIMEOUT_MAX);
        calls.iter().filter(|&&call| !world.is_answered(call)).count()
    }));
    assert!(failed.iter().all(|&it| it == 0), "{failed:?}");
}

/// What a session has been through must not slow a later search.
#[test]
fn calls_are_answered_in_time_on_a_small_path_that_was_lossy_a_while_ago() {
    let mut failed = Vec::new();
    for seed in 0..200 {
        let mut world = world(seed, 1500);
        let call = |world: &mut World| {
            let [request, response] = [(); 2].map(|()| {
                [8, 8, 8, 600, 1300, 3000, 30_000, 100_000][world.random.random_range(0..8)]
            });
            let method = [READ, WRITE][world.random.random_range(0..2)];
            let call = world.call(0, method, (request, response));
            let gap_us = [100, 1000, 10_000][world.random.random_range(0..3)];
            world.run_for(micros(gap_us));
            (call, request, response)
        };
        for _ in 0..world.random.random_range(1..5) {
            world.weather.loss = [0.0, 0.01, 0.2, 1.0][world.random.random_range(0..4)];
            (0..world.random.random_range(0..10)).for_each(|_| _ = call(&mut world));
            world.path_mtus[world.random.random_range(0..2)] =
                [552, 1280, 1450][world.random.random_range(0..3)];
            (0..world.random.random_range(0..3)).for_each(|_| _ = call(&mut world));
        }
        world.weather.loss = 0.0;
        world.run_for(Duration::from_millis(1500));
        let calls = [(); 20].map(|()| call(&mut world));
        world.assert_drains();
        let ending = |it: &(usize, usize, usize)| {
            format!("seed {seed}: {it:?} {:?}", world.records[it.0].ending)
        };
        failed.extend(calls.iter().find(|it| !world.is_answered(it.0)).map(ending));
    }
    assert!(failed.is_empty(), "{} {failed:#?}", failed.len());
}

/// Its handler and a search of the path together need 16 ms of its 20.
#[test]
fn the_first_large_call_of_a_slow_method_is_in_time_on_a_path_that_shrank_long_ago() {
    let answered = [ANY, 1450].map(|mtu| {
        let mut world = world(1, 1500);
        (world.one_way, world.handler_time) = (micros(110), micros(13_000));
        world.path_mtus = [mtu, ANY];
        for _ in 0..100 {
            world.call(0, WRITE, (8, 8));
            world.run_for(TIMEOUT);
        }
        let call = world.call(0, WRITE, (3000, 8));
        world.run_for(2 * TIMEOUT);
        world.is_answered(call)
    });
    assert_eq!(answered, [true; 2]);
}

#[test]
fn slow_requests_that_fit_a_small_path_draw_few_probes_and_hide_no_loss_of_a_larger_one() {
    for (method, bytes) in [(READ, 1000), (WRITE, 1000), (READ, 30_000), (WRITE, 30_000)] {
        let mut world = world(1, 1500);
        (world.one_way, world.handler_time) = (micros(110), micros(13_000));
        world.path_mtus = [900, ANY];
        let mut probes = Vec::new();
        for fitting_bytes in [8, 8, 600] {
            let before = world.counters().mtu_probes;
            for _ in 0..950 {
                world.call(0, method, (fitting_bytes, 8));
                world.run_for(micros(1000));
            }
            probes.push(world.counters().mtu_probes - before);
        }
        assert!(probes[1] == 0 && probes[2] <= 3, "{probes:?}");
        world.run_for(TIMEOUT);
        let call = world.call(0, method, (bytes, 8));
        world.assert_drains();
        assert!(world.is_answered(call), "{method:?} of {bytes} bytes");
    }
}

#[test]
fn a_healed_path_is_found_by_a_lane_that_is_behind_for_the_large_probe_and_not_for_the_small() {
    let mut world = world(1, 1500);
    world.path_mtus = [1400; 2];
    keep_calling(&mut world, Duration::from_secs(1));
    // This acknowledges the patient calls, so the session is silent until a try is due.
    world.warm_up();
    world.run_for(Duration::from_secs(6));
    world.path_mtus = [ANY; 2];
    world.call(0, READ, (8, 8));
    world.run_for(micros(60));
    // Each round's two probes are read together, so the first has more behind it.
    for _ in 0..100 {
        world.stall_server(micros(100));
        world.run_for(micros(100));
    }
    assert_eq!(mtu_in_use(&mut world), 1500);
}
