//! A peer that has the secret but is broken harms only itself.

use oncue_proto::{Arrival, Call, MESSAGE_BYTES_MAX, Machine, Settings};

use crate::rogue::{DEAF_CLIENT, GREEDY, Rogue, empty_promise};
use crate::workers::{READ, WRITE};
use crate::world::{World, micros};

const LARGEST: u32 = MESSAGE_BYTES_MAX as u32;

fn world() -> (World, Rogue) {
    let mut world = World::new(1, Settings::default(), 2);
    world.clients[usize::from(DEAF_CLIENT)].is_cut_off = true;
    (world, Rogue::default())
}

/// While `mischief` is done every 100 µs, a sound caller on the same lane is answered at its first
/// try: on first contact, and for requests that need several grants.
fn assert_others_are_served(world: &mut World, mut mischief: impl FnMut(&mut World)) {
    let once = |call| Call { may_hedge: false, may_retry: false, ..call };
    let mut calls = Vec::new();
    for step in 0..1000 {
        mischief(world);
        // Grants are wasted for a few leases before that can be told from a stall.
        if step >= 400 && step % 10 == 0 {
            let sizes = [(50, 50), (200_000, 50), (50, 200_000)][calls.len() % 3];
            calls.push(world.call_with(0, [READ, WRITE][calls.len() % 2], sizes, once));
        }
        world.run_for(micros(100));
    }
    assert_eq!(calls.iter().filter(|&&call| !world.is_answered(call)).count(), 0);
}

/// Everything is given back, without a word from the peer.
fn assert_recovers(world: &mut World) {
    world.run_for(micros(200_000_000));
    world.assert_drains();
    assert_eq!(world.host.lanes[0].open_sessions(), 0);
}

#[test]
fn announcements_that_no_data_follows() {
    for size in [5000, LARGEST] {
        let (mut world, mut rogue) = world();
        let mut claims = 0;
        assert_others_are_served(&mut world, |world| {
            (0..8).for_each(|_| _ = rogue.announce(size, 0));
            rogue.send(world);
            claims = world.host.workers.open_claims();
        });
        assert!(claims <= 1, "it holds the workers' time for {claims} requests");
        assert!(world.counters().leases_expired > 0);
        assert_recovers(&mut world);
    }
}

#[test]
fn a_round_trip_that_is_claimed_in_order_to_keep_grants_for_longer() {
    for size in [5000, 1 << 20, LARGEST] {
        let (mut world, mut rogue) = world();
        rogue.round_trip_us = u16::MAX;
        assert_others_are_served(&mut world, |world| {
            (0..8).for_each(|_| _ = rogue.announce(size, 0));
            rogue.send(world);
        });
        assert_recovers(&mut world);
    }
}

#[test]
fn deferred_requests_that_never_come_when_they_are_called() {
    for size in [5000, 1 << 20, LARGEST] {
        let (mut world, mut rogue) = world();
        world.host.workers.set_cost_us(20);
        assert_others_are_served(&mut world, |world| {
            (0..8).for_each(|_| _ = rogue.announce(size, 0));
            rogue.send(world);
        });
        // Too few of the largest fit in a peer's share of memory for any to have to wait.
        assert!(world.counters().deferred > 0 || size == LARGEST);
        assert_recovers(&mut world);
    }
}

#[test]
fn probes_for_grants_that_are_never_used() {
    let (mut world, mut rogue) = world();
    assert_others_are_served(&mut world, |world| {
        (0..12).for_each(|attempt| rogue.announce_again(attempt, LARGEST, 0));
        rogue.send(world);
    });
    assert!(world.counters().refused_on_probation > 0);
    assert_recovers(&mut world);
}

#[test]
fn a_trickle_of_data_to_keep_its_grants() {
    let ((mut world, mut rogue), mut offset) = (world(), 0);
    (0..6).for_each(|_| _ = rogue.announce(LARGEST, 0));
    assert_others_are_served(&mut world, |world| {
        (1..=6).for_each(|attempt| rogue.data(attempt, offset, &[0]));
        rogue.send(world);
        offset += 1;
    });
    assert!(world.counters().refused_on_probation > 0);
    assert_recovers(&mut world);
}

#[test]
fn a_sender_that_only_stalled_is_not_put_on_probation() {
    assert!(leases_lost_in_a_stall(|call| 100 + call) >= 50);
    // Calls of one rank follow each other, and share leases.
    assert!(leases_lost_in_a_stall(|_| 100) >= 5);
}

fn leases_lost_in_a_stall(rank: fn(u8) -> u8) -> u64 {
    let (mut world, _) = world();
    for priority in (0..50).map(rank) {
        world.call_with(0, READ, (3000, 8), |it| oncue_proto::Call { priority, ..it });
    }
    world.run_for(micros(30));
    world.clients[0].is_cut_off = true;
    world.run_for(micros(25_000));
    world.clients[0].is_cut_off = false;
    let calls: Vec<_> = (0..50).map(|_| world.call(0, READ, (3000, 8))).collect();
    world.assert_drains();
    assert!(calls.iter().all(|&call| world.is_answered(call)));
    assert_eq!(world.counters().refused_on_probation, 0);
    world.counters().leases_expired
}

#[test]
fn a_sender_that_is_slower_than_its_leases_is_not_put_on_probation() {
    let (mut world, _) = world();
    world.call(0, READ, (8, 8));
    world.run_for(micros(100));
    world.one_way = micros(2000);
    let write = |_| {
        world.run_for(micros(500));
        let deadline = world.now + micros(200_000);
        world.call_with(0, WRITE, (256 << 10, 8), |call| Call { deadline, ..call })
    };
    let calls: Vec<_> = (0..600).map(write).collect();
    world.assert_drains();
    let counters = world.counters();
    assert!(counters.leases_expired > 16 && counters.refused_on_probation == 0, "{counters:?}");
    assert!(calls.iter().all(|&call| world.is_answered(call)));
}

#[test]
fn data_that_was_never_granted() {
    let (mut world, mut rogue) = world();
    assert_others_are_served(&mut world, |world| {
        // It claims that all of the request is a prefix.
        let attempt = rogue.announce(LARGEST, LARGEST);
        rogue.data(attempt, LARGEST - 1000, &[7; 1000]);
        rogue.data(attempt + 1_000_000, 0, &[7; 100]);
        rogue.send(world);
    });
    assert!(world.counters().stray_pieces > 0);
    assert_recovers(&mut world);
}

#[test]
fn pieces_that_overlap_contradict_or_leave_endless_gaps() {
    let (mut world, mut rogue) = world();
    assert_others_are_served(&mut world, |world| {
        let attempt = rogue.announce(1200, 1200);
        rogue.announce_again(attempt, 7, 7);
        (0..200).for_each(|piece| rogue.data(attempt, 2 * piece + 1, &[1]));
        for (offset, byte) in [(500, 2), (450, 3), (500, 4), (1150, 5), (u32::MAX, 6)] {
            rogue.data(attempt, offset, &[byte; 100]);
        }
        rogue.send(world);
    });
    assert!(world.counters().stray_pieces >= 200 - 128);
    assert_recovers(&mut world);
}

#[test]
fn absurd_sizes() {
    let (mut world, mut rogue) = world();
    assert_others_are_served(&mut world, |world| {
        for (size, prefix) in [(u32::MAX, 0), (u32::MAX, u32::MAX), (LARGEST + 1, 0)] {
            rogue.announce(size, prefix);
        }
        rogue.announce_again(u64::MAX, 0, 0);
        rogue.send(world);
    });
    assert_eq!((world.counters().oversized, world.counters().grants > 0), (3000, true));
    assert_recovers(&mut world);
}

#[test]
fn responses_that_are_never_collected() {
    let (mut world, mut rogue) = world();
    assert_others_are_served(&mut world, |world| {
        let attempt = rogue.announce(GREEDY.len() as u32, GREEDY.len() as u32);
        rogue.data(attempt, 0, GREEDY);
        rogue.send(world);
        assert!(world.host.lanes[0].held_bytes() <= 66 << 20);
    });
    assert!(world.counters().turned_away > 0);
    assert_recovers(&mut world);
}

#[test]
fn a_timeout_beyond_the_longest_keeps_no_refusal_for_longer() {
    let (mut world, mut rogue) = world();
    rogue.timeout_us = Some(u32::MAX);
    world.host.workers.set_start_us(READ, 2 * u64::from(u32::MAX));
    // The load rises until requests are refused on a forecast.
    for _ in 0..300 {
        rogue.announce(5000, 0);
        rogue.send(&mut world);
        world.run_for(micros(100));
    }
    assert!(world.counters().refused > 0);
    assert_recovers(&mut world);
}

#[test]
fn endless_attempts() {
    let (mut world, mut rogue) = world();
    assert_others_are_served(&mut world, |world| {
        rogue.restart();
        (0..200).for_each(|_| _ = rogue.announce(10, 10));
        rogue.send(world);
        assert!(world.host.lanes[0].open_requests() <= 33_000);
    });
    assert!(world.counters().turned_away > 0 && world.counters().unanswered > 0);
    assert_recovers(&mut world);
}

#[test]
fn endless_incarnations() {
    let (mut world, mut rogue) = world();
    assert_others_are_served(&mut world, |world| {
        for _ in 0..200 {
            rogue.restart();
            rogue.send(world);
        }
        assert!(world.host.lanes[0].open_sessions() <= 33_000);
    });
    assert!(world.counters().turned_away > 0);
    assert_recovers(&mut world);
}

#[test]
fn a_server_whose_replies_no_data_follows_leaves_its_caller_most_of_the_link() {
    let (mut world, _) = world();
    (world.is_down, world.recording) = (true, Some(Vec::new()));
    let once = |call| Call { may_hedge: false, may_retry: false, ..call };
    for attempt in 0..600 {
        world.call_with(0, READ, (8, 8), once);
        world.run_for(micros(100));
        let size = if attempt == 0 { u32::MAX } else { LARGEST };
        let reply = empty_promise(&world.recording.as_ref().unwrap()[0], attempt, size);
        let arrival = Arrival {
            remote: ([10, 6, 6, 6], 1).into(),
            local: None,
            at: world.now,
            has_more: false,
        };
        world.clients[0].caller.handle_datagram(world.now, arrival, &reply);
        assert!(attempt < 300 || world.clients[0].link.granted_bytes() <= 128 << 10);
    }
    assert!(world.counters().oversized == 1 && world.counters().leases_expired > 16);
    world.assert_drains();
}
