//! What the search does not demand of copies: that they are prompt, and seldom filled.

use std::time::Duration;

use oncue_store::copy::{Ask, CALL_TIMEOUT, Means, Ration, answer_fill, answer_pull};
use oncue_store::{Headroom, Latest, Time, Write, WriteRequest};

use super::{Copies, Leg};
use crate::network::Packet;
use crate::world::World;

fn with_copies(mut world: World, seed: u64) -> World {
    world.copies = Copies::new(2, seed, true);
    world.settle();
    world.await_copies();
    world
}

fn fills(world: &World) -> u64 {
    world.copies.servers.iter().map(|server| server.holder.counts().fills).sum()
}

/// Sends the leader a request that sets these keys.
fn set(world: &mut World, keys: impl Iterator<Item = u32>, bytes: usize) {
    let writes = keys.map(|key| Write::set(key.to_le_bytes(), vec![key as u8; bytes])).collect();
    let (sequence, time) = (world.now.as_millis() as u64, Duration::from_secs(1));
    let request = WriteRequest { client: 1, sequence, expires_ms: u64::MAX / 2, writes };
    let leader = (0..3).find(|&rank| world.status(rank).is_some_and(|it| it.leads)).unwrap();
    world.servers[leader].deliver(Packet::Write { ticket: 0, request, time }, world.now);
}

#[test]
fn a_copy_of_a_busy_shard_is_a_few_milliseconds_behind_and_that_of_an_idle_one_asks_seldom() {
    let mut world = with_copies(World::new(1, 3), 1);
    let lags = Vec::from_iter((0..200).map(|_| (world.run_ms(7), world.await_copies()).1));
    assert!(lags.iter().sum::<Duration>() < 200 * Duration::from_millis(3), "{lags:?}");
    world.clients.writing = false;
    world.run_ms(1_000);
    let pulls = |world: &World| world.copies.servers[0].holder.counts().pulls;
    let before = pulls(&world);
    for _ in 0..1_000 {
        world.run_ms(1);
        assert_eq!(world.copies.readable_views(world.now).count(), 2);
    }
    assert!(pulls(&world) - before <= 26);
}

#[test]
fn a_copy_outlives_each_voter_without_another_fill_or_a_pause_in_its_answers() {
    for seed in 0..10 {
        let mut world = with_copies(World::new(seed, 3), seed);
        for rank in 0..3 {
            world.kill(rank);
            for _ in 0..1_000 {
                world.run_ms(1);
                assert_eq!(world.copies.readable_views(world.now).count(), 2, "seed {seed}");
            }
            assert!(world.await_copies() < Duration::from_millis(20), "seed {seed}");
            world.start(rank);
            world.settle();
            world.run_ms(3_000);
        }
        assert_eq!(fills(&world), 2, "seed {seed}");
    }
}

#[test]
fn a_copy_that_falls_far_behind_holds_up_no_write_and_is_filled_again() {
    let mut world = with_copies(World::new(1, 3), 1);
    world.copies.servers[0].paused_until = Time::MAX;
    world.run_ms(1_000);
    assert_eq!(world.copies.readable_views(world.now).count(), 1);
    assert!(world.await_write() < Duration::from_millis(20));
    world.copies.heal();
    assert!(world.await_copies() < Duration::from_millis(300));
    assert_eq!(fills(&world), 3);
}

#[test]
fn a_large_shard_is_filled_at_its_pace_through_losses_while_it_is_written_to() {
    let mut world = World::new(1, 3);
    for first in (0..5_000).step_by(50) {
        set(&mut world, first..first + 50, 1_000);
        world.run_ms(50);
    }
    assert!(world.status(0).unwrap().keys > 5_000);
    world.copies = Copies::new(2, 1, true);
    world.copies.servers[1].harm = 0.1;
    world.run_ms(400);
    assert_eq!(world.copies.readable_views(world.now).count(), 0, "5 MB take half a second");
    world.await_copies();
    assert_eq!(world.copies.servers[0].holder.counts().fills, 1);
}

#[test]
fn a_fill_is_charged_for_the_values_that_it_keeps_and_gives_way_to_the_voters() {
    let mut world = World::new(1, 3);
    let overwrite = |world: &mut World, keys| {
        for first in (0..keys).step_by(50) {
            set(world, first..first + 50, 1_000);
            world.run_ms(20);
        }
    };
    overwrite(&mut world, 5_000);
    world.copies = Copies::new(1, 1, true);
    let held_bytes = |world: &mut World| -> u64 {
        (0..3).map(|rank| oncue_store::Usage::of(world.replica(rank)).catch_up_bytes).sum()
    };
    overwrite(&mut world, 500);
    assert!(held_bytes(&mut world) > 300_000);
    let crowded = Headroom { is_crowded: true, ..Headroom::default() };
    (0..3).for_each(|rank| world.replica(rank).set_headroom(crowded));
    world.run_ms(50);
    assert!(held_bytes(&mut world) < 10_000);
    (0..3).for_each(|rank| world.replica(rank).set_headroom(Headroom::default()));
    world.await_copies();
}

#[test]
fn keys_that_are_read_only_at_a_copy_are_kept_by_a_shard_that_evicts() {
    let mut world = with_copies(World::volatile(1, 3, 100_000), 1);
    set(&mut world, 0..20, 100);
    for first in (100..4_000).step_by(10) {
        world.run_ms(20);
        set(&mut world, first..first + 10, 100);
        let view = world.copies.readable_views(world.now).next().unwrap();
        (0..10u32).for_each(|key| _ = view.get(&key.to_le_bytes()));
    }
    let view = world.copies.readable_views(world.now).next().unwrap();
    let kept = (0..20u32).filter(|key| view.get(&key.to_le_bytes()).is_some());
    assert_eq!(Vec::from_iter(kept), Vec::from_iter(0..10));
}

/// The search never makes two logs in one epoch, since that takes two bad disks.
#[test]
fn a_copy_whose_voters_come_to_have_another_log_shows_no_mixture_and_is_filled_again() {
    for (seed, is_other_longer) in (0..10).zip([true, false].into_iter().cycle()) {
        let [mut world, mut twin] = [(); 2].map(|()| with_copies(World::new(seed, 3), seed));
        twin.fork(seed);
        for (world, is_longer) in [(&mut world, !is_other_longer), (&mut twin, is_other_longer)] {
            world.run_ms(30);
            world.clients.writing = is_longer;
            world.run_ms(60);
            (world.clients.writing, world.clients.reading) = (false, false);
            world.run_ms(50);
        }
        (world.servers, world.rules) = (twin.servers, None);
        world.network.lose_all_in_flight();
        world.run_ms(3_000);
        let seen = world.replica(0).view().unwrap().seen();
        let views = world.copies.readable_views(world.now);
        assert!(views.map(|view| view.seen()).eq([seen; 2]), "seed {seed}");
        assert_eq!(fills(&world), 4, "seed {seed}");
    }
}

#[test]
fn a_copy_stops_as_soon_as_it_hears_that_its_voters_have_been_stopped() {
    let mut world = with_copies(World::new(1, 3), 1);
    let epoch = world.servers[0].epoch.next(1).unwrap();
    (0..3).for_each(|rank| world.replica(rank).hear_of(Latest { epoch, ..Latest::default() }));
    world.run_ms(90);
    assert_eq!(world.copies.readable_views(world.now).count(), 0);
}

/// What the voters are about to answer to calls of one kind: the server, and the bytes.
fn answers_to(world: &World, kind: Ask) -> Vec<(usize, usize)> {
    let calls = world.copies.servers.iter().flat_map(|server| server.calls.values());
    let answers = calls.filter_map(|call| {
        let (Leg::Request(ask, request), server) = (&call.leg, &world.servers[call.server]) else {
            return None;
        };
        let feed_of = |_| server.process.as_ref()?.replica.feed().cloned();
        let (ration, clock) = (&Ration::new(super::VOTER), world.now + server.clock_offset);
        let answer = match ask {
            _ if *ask != kind => return None,
            Ask::Pull => answer_pull(request, feed_of, ration, clock).unwrap().0,
            Ask::Fill => answer_fill(request, feed_of, ration, clock).unwrap(),
        };
        Some((call.server, answer.len()))
    });
    answers.collect()
}

#[test]
fn a_leader_sends_its_copies_less_than_it_sends_its_followers() {
    let (writes, value_bytes) = (250, 10_000);
    let mut world = World::new(1, 3);
    world.copies = Copies::new(13, 1, true);
    world.settle();
    world.await_copies();
    let mut fed_bytes = [0; 3];
    for ms in 0..4 * writes {
        if ms % 4 == 0 {
            set(&mut world, std::iter::once(0), value_bytes);
        }
        world.run_ms(1);
        for (server, bytes) in answers_to(&world, Ask::Pull) {
            fed_bytes[server] += bytes;
        }
    }
    let leader = (0..3).find(|&rank| world.status(rank).unwrap().leads).unwrap();
    let times = fed_bytes[leader] / (writes * value_bytes);
    assert!(times < 2, "the leader sends each write at least {times} times more");
}

#[test]
fn the_parts_of_eight_fills_of_large_values_cross_a_slow_link_in_time() {
    let mut world = World::new(1, 3);
    world.settle();
    for key in 0..4 {
        set(&mut world, std::iter::once(key), 1_000_000);
        world.run_ms(100);
    }
    world.copies = Copies::new(1, 1, true);
    let mut largest_bytes = 0;
    while world.copies.readable_views(world.now).count() == 0 {
        world.run_ms(1);
        let parts = answers_to(&world, Ask::Fill).into_iter().map(|(_, bytes)| bytes);
        largest_bytes = parts.fold(largest_bytes, usize::max);
    }
    let at_300_mbit = Duration::from_micros(8 * largest_bytes as u64 * 8 / 300);
    assert!(at_300_mbit < CALL_TIMEOUT, "a part has {largest_bytes} bytes");
}

#[test]
fn copies_fall_behind_rather_than_take_over_a_quarter_of_a_voters_link() {
    let mut world = World::new(1, 3);
    world.copies = Copies::new(13, 1, true);
    world.settle();
    world.await_copies();
    let (link_gbit, seconds) = (0.1, 2_u32);
    world.copies.rations.fill_with(|| Ration::new(Means { link_gbit, ..super::VOTER }));
    let pulls = |world: &World| -> u64 {
        world.copies.servers.iter().map(|server| server.holder.counts().pulls).sum()
    };
    let (before, mut fed_bytes) = (pulls(&world), [0; 3]);
    for ms in 0..1000 * seconds {
        if ms % 4 == 0 {
            set(&mut world, std::iter::once(0), 10_000);
        }
        world.run_ms(1);
    }
    for (&voter, bytes) in world.copies.servers.iter().flat_map(|server| &server.fed_bytes) {
        fed_bytes[voter] += bytes;
    }
    let shares = fed_bytes.map(|bytes| 8.0 * bytes as f64 / (link_gbit * 1e9 * f64::from(seconds)));
    let fullest = shares.into_iter().fold(0.0, f64::max);
    assert!((0.2..0.26).contains(&fullest), "{shares:?}");
    assert!(pulls(&world) - before < u64::from(13 * 500 * seconds), "they ask again at once");
    world.await_copies();
}

/// Each voter's ration feeds two of the four copies, and with some seeds more prefer the same.
#[test]
fn copies_that_one_voter_keeps_behind_turn_to_another() {
    for seed in 0..6 {
        let mut world = World::new(1, 3);
        world.copies = Copies::new(4, seed, true);
        world.settle();
        world.await_copies();
        world.copies.rations.fill_with(|| Ration::new(Means { link_gbit: 0.2, ..super::VOTER }));
        for ms in 0..3000 {
            if ms % 4 == 0 {
                set(&mut world, std::iter::once(0), 10_000);
            }
            world.run_ms(1);
            assert_eq!(world.copies.readable_views(world.now).count(), 4, "seed {seed}, {ms} ms");
        }
    }
}

#[test]
fn a_copy_is_filled_although_pulls_would_use_up_each_voters_ration() {
    let mut world = World::new(1, 3);
    world.copies = Copies::new(13, 1, true);
    world.settle();
    for key in 0..100 {
        set(&mut world, std::iter::once(key), 10_000);
        world.run_ms(4);
    }
    world.await_copies();
    world.copies.rations.fill_with(|| Ration::new(Means { link_gbit: 0.3, ..super::VOTER }));
    for ms in 0..1500 {
        if ms == 500 {
            world.copies.servers[0] = super::CopyServer::new(&mut world.copies.random);
        }
        if ms % 4 == 0 {
            set(&mut world, std::iter::once(0), 10_000);
        }
        world.run_ms(1);
    }
    let filled_bytes = world.copies.servers[0].holder.counts().filled_bytes;
    assert!(filled_bytes >= 100 * 10_000, "it got {filled_bytes} bytes");
}
