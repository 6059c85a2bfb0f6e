//! Prefixes, grants and refusals, on a wire that loses nothing.

use oncue_proto::{Call, Ending, Grants, MESSAGE_BYTES_MAX, Prefix, Refusal, Settings};

use crate::workers::{OTHER_READ, READ, WRITE};
use crate::world::{TIMEOUT, World, micros};

fn world(grants: Grants, clients: usize) -> World {
    World::new(1, Settings { grants, ..Settings::default() }, clients)
}

fn once(call: Call) -> Call {
    Call { may_hedge: false, may_retry: false, ..call }
}

/// The bytes that a caller sends of a large request before it hears anything.
fn unscheduled_bytes(world: &mut World) -> usize {
    let before = world.sent[0].1;
    world.call_with(0, READ, (5000, 8), once);
    world.run_for(micros(1));
    world.sent[0].1 - before
}

#[test]
fn a_small_call_is_one_datagram_each_way_even_on_first_contact() {
    let mut world = world(Grants::Cpu, 1);
    for (count, method) in (1..).zip([READ, WRITE, READ]) {
        let call = world.call(0, method, (100, if count == 1 { 600 } else { 1200 }));
        world.run_for(micros(70));
        assert!(world.is_answered(call));
        world.run_for(micros(100_000));
        assert_eq!((world.sent[0].0, world.sent[1].0), (count, count));
    }
}

#[test]
fn a_response_of_a_few_packets_needs_no_grant_of_its_own() {
    let mut world = world(Grants::Cpu, 1);
    world.call(0, READ, (50, 1000));
    world.run_for(micros(100));
    let page: Vec<_> =
        (0..300).map(|at| world.call(0, READ, (50, [5000, 500][1.min(at % 9)]))).collect();
    // That is the time that the responses take on the server's link, and a round trip.
    world.run_for(micros(330));
    assert!(page.iter().all(|&call| world.is_answered(call)));
    assert_eq!(world.counters().grants, 1, "only the first contact needed one");
    assert!(world.sent[0].0 < 30, "a page's requests share datagrams");
}

#[test]
fn the_prefix_shrinks_with_the_queue_and_recovers() {
    let mut world = world(Grants::Cpu, 1);
    let mut prefix_at = |start_us| {
        world.host.workers.set_start_us(READ, start_us);
        world.call(0, READ, (8, 8));
        world.run_for(micros(100));
        let bytes = unscheduled_bytes(&mut world);
        world.run_for(micros(2000));
        bytes
    };
    let [idle, busy, full, idle_again] = [0, 175, 350, 0].map(&mut prefix_at);
    assert!(idle > busy && busy > full && idle_again == idle, "{idle} {busy} {full} {idle_again}");
    assert!(500 * (idle + 42) <= 384 << 10, "500 prefixes fit beside the granted bytes");

    assert_eq!(prefix_at(350), full);
    world.run_for(micros(5000));
    assert_eq!(unscheduled_bytes(&mut world), idle, "a small budget expires too");

    let mut fixed = World::new(1, Settings { prefix: Prefix::Fixed, ..Settings::default() }, 1);
    assert!((1400..=1472).contains(&unscheduled_bytes(&mut fixed)));
}

#[test]
fn short_writes_often_need_no_grant_and_together_send_no_more_than_prefixes() {
    for (size, grants) in [(600, 0..=0), (800, 80..=140), (2400, 340..=400), (2500, 500..=500)] {
        let mut world = world(Grants::Cpu, 1);
        world.call(0, WRITE, (8, 8));
        world.run_for(micros(200));
        let mut unasked_bytes = 0;
        for _ in 0..500 {
            let (packets, bytes) = world.sent[0];
            let call = world.call(0, WRITE, (size, 8));
            world.run_for(micros(1));
            unasked_bytes += world.sent[0].1 - bytes + 42 * (world.sent[0].0 - packets);
            world.run_for(micros(200));
            assert!(world.is_answered(call));
        }
        assert!(grants.contains(&world.counters().grants), "{size}: {:?}", world.counters());
        assert!(unasked_bytes <= 448 << 10, "{size}: {unasked_bytes}");
    }
}

/// As a server of the last release does with any prefix that is over a packet.
#[test]
fn a_whole_write_that_is_too_long_for_its_server_is_asked_for_again() {
    let mut world = World::new(1, Settings { port_buffer_bytes: 128 << 10, ..<_>::default() }, 0);
    let client = world.add_client_with(Settings::default());
    for _ in 0..50 {
        let call = world.call(client, WRITE, (1500, 8));
        world.run_for(micros(300));
        assert!(world.is_answered(call) && world.records[call].runs.len() == 1);
    }
    assert!(world.counters().grants == 50 && world.counters().stray_pieces > 0);
}

#[test]
fn cpu_grants_by_start_and_size_grants_by_size() {
    for (grants, small_runs_first) in [(Grants::Cpu, false), (Grants::Size, true)] {
        let mut world = world(grants, 4);
        world.host.workers.set_start_us(OTHER_READ, 90);
        // Two requests fill the link, so that the next two have to take turns, on different lanes.
        world.call(0, READ, (65_000, 8));
        world.call(1, READ, (66_000, 8));
        world.run_for(micros(5));
        let small = world.call(2, OTHER_READ, (40_000, 8));
        let large = world.call(3, READ, (60_000, 8));
        world.run_for(micros(25));
        world.clients[1].is_cut_off = true;
        world.run_for(micros(400));
        let ran_at = |call: usize| world.records[call].runs[0];
        assert_ne!(ran_at(small), ran_at(large));
        assert_eq!(ran_at(small) < ran_at(large), small_runs_first, "{grants}");
    }
}

#[test]
fn a_grant_waits_until_a_core_is_about_to_be_free() {
    let mut world = world(Grants::Cpu, 1);
    world.host.workers.set_start_us(READ, 600);
    let call = world.call(0, READ, (20_000, 8));
    world.run_for(micros(300));
    assert_eq!(world.counters().grants, 0);
    world.host.workers.set_start_us(READ, 100);
    world.run_for(micros(110));
    assert!(world.is_answered(call));
}

/// The wait never grows shorter. Where the refusal is early, under `bytes` have been sent.
fn assert_refused_before_its_bytes(start_us: u64, bytes: usize) {
    for (grants, is_early) in [
        (Grants::Cpu, true),
        (Grants::SizeEarly, true),
        (Grants::Size, false),
        (Grants::None, false),
    ] {
        let mut world = world(grants, 1);
        world.host.workers.set_start_us(READ, start_us);
        let call = world.call_with(0, READ, (50_000, 8), once);
        world.assert_drains();
        assert!(matches!(world.records[call].ending, Some((_, Ending::Busy(_)))));
        assert!(world.records[call].runs.is_empty());
        assert_eq!(world.sent[0].1 < bytes, is_early, "{grants}");
    }
}

#[test]
fn a_hopeless_request_is_refused_before_its_bytes_cross_the_link() {
    // An idle host waits to see its forecast come true, which may draw a few probes.
    assert_refused_before_its_bytes(25_000, 1500);
}

#[test]
fn a_hopeless_request_costs_the_link_no_more_than_its_prefix() {
    for start_us in [1500, 25_000] {
        assert_refused_before_its_bytes(start_us, 1000);
    }
}

#[test]
fn a_server_that_says_busy_is_not_asked_again() {
    let mut world = world(Grants::Cpu, 1);
    world.host.workers.set_start_us(READ, 25_000);
    for _ in 0..10_000 {
        world.call(0, WRITE, (8, 8));
        world.run_for(micros(10));
    }
    world.assert_drains();
    assert!((0..10_000).all(|call| world.is_refused(call)));
    assert_eq!((world.counters().refused, world.counters().retries), (10_000, 0));
}

#[test]
fn granted_bytes_stay_within_the_budget_in_both_directions() {
    let mut world = world(Grants::Cpu, 3);
    let calls: Vec<_> = (0..9).map(|at| world.call(at % 3, READ, (300_000, 1 << 20))).collect();
    for _ in 0..2000 {
        world.run_for(micros(5));
        assert!(world.host.link.granted_bytes() <= 128 << 10);
        assert!(world.clients[0].origin.credit_held_bytes() <= 512 << 10);
    }
    assert!(calls.iter().all(|&call| world.is_answered(call)));
}

#[test]
fn the_credit_of_a_sender_that_dies_expires() {
    let mut world = world(Grants::Cpu, 7);
    (0..6).for_each(|client| _ = world.call(client, READ, (MESSAGE_BYTES_MAX, 8)));
    world.run_for(micros(30));
    world.clients[..6].iter_mut().for_each(|client| client.is_cut_off = true);
    world.run_for(micros(300));
    assert_eq!(world.host.link.granted_bytes(), 384 << 10);
    let call = world.call(6, READ, (10_000, 8));
    world.run_for(micros(700));
    assert!(world.is_answered(call));
    assert_eq!((world.host.link.granted_bytes(), world.host.workers.open_claims()), (0, 0));
}

#[test]
fn a_receiver_that_dies_in_mid_message_costs_a_timeout() {
    let mut world = world(Grants::Cpu, 1);
    let calls = [(MESSAGE_BYTES_MAX, 8), (8, MESSAGE_BYTES_MAX)].map(|it| world.call(0, READ, it));
    world.run_for(micros(200));
    world.is_down = true;
    world.assert_drains();
    // The first cannot have run, since its last byte never left.
    let endings = [Ending::Busy(Refusal::Unreachable), Ending::Timeout];
    for (record, ending) in calls.map(|call| &world.records[call]).into_iter().zip(endings) {
        assert_eq!(record.ending, Some((record.started_at + TIMEOUT, ending)));
    }
}

#[test]
fn a_dropped_call_frees_both_ends_at_once() {
    for sizes in [(MESSAGE_BYTES_MAX, 8), (8, MESSAGE_BYTES_MAX)] {
        let mut world = world(Grants::Cpu, 1);
        let call = world.call(0, READ, sizes);
        world.run_for(micros(200));
        assert_eq!(world.host.lanes[0].held_bytes(), MESSAGE_BYTES_MAX);
        world.cancel(0, call);
        world.run_for(micros(30));
        assert_eq!(world.clients[0].origin.credit_held_bytes(), 0);
        assert_eq!((world.host.lanes[0].held_bytes(), world.host.link.granted_bytes()), (0, 0));
    }
}

#[test]
fn idle_sessions_end_without_a_failed_call() {
    let mut world = world(Grants::Cpu, 1);
    for idle_seconds in [29, 31, 59, 61, 89, 91, 200] {
        let call = world.call(0, WRITE, (8, 8));
        world.run_for(micros(idle_seconds * 1_000_000));
        assert!(world.is_answered(call));
    }
    assert_eq!(world.counters().resets, 0);
}
