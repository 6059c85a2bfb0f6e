//! A write waits for one flush while all three logs are prompt, and for stamps when they are not.
//!
//! `rules` holds every commit of every simulation to three logs, or two with their stamps.

use std::time::Duration;

use oncue_store::{Envelope, Problem, decode_record, encode};
use rand::prelude::*;

use crate::disk::Disk;
use crate::network::Packet;
use crate::world::World;

/// Long enough that a world's steps of a millisecond make no third log late.
pub(crate) const STEADY_FLUSH: Duration = Duration::from_millis(3);

fn steady_world(seed: u64) -> World {
    let mut world = World::new(seed, 3);
    world.servers.iter_mut().for_each(|it| it.flush_time = Some(STEADY_FLUSH));
    world.run_ms(1_000);
    world
}

fn unstamped_saves(world: &World) -> u64 {
    world.servers.iter().map(|it| it.ledger.saves_unstamped).sum()
}

/// The share of the saves of entries that go without a stamp.
fn unstamped_share(world: &mut World, milliseconds: u64) -> f64 {
    unstamped_share_of(&[0, 1, 2], world, milliseconds)
}

fn unstamped_share_of(ranks: &[usize], world: &mut World, milliseconds: u64) -> f64 {
    let count = |world: &World| {
        let ledgers = ranks.iter().map(|&rank| &world.servers[rank].ledger);
        ledgers.fold([0, 0], |[unstamped, all], it| {
            [unstamped + it.saves_unstamped, all + it.saves_of_entries]
        })
    };
    let [unstamped_before, all_before] = count(world);
    world.run_ms(milliseconds);
    let [unstamped, all] = count(world);
    (unstamped - unstamped_before) as f64 / (all - all_before) as f64
}

#[test]
fn beside_three_prompt_disks_most_saves_wait_for_no_stamp() {
    for seed in 0..10 {
        let mut world = steady_world(seed);
        let share = unstamped_share(&mut world, 2_000);
        assert!(share > 0.6, "seed {seed}: {share}");
        world.check();
    }
}

#[test]
fn a_stamp_that_nobody_waits_for_is_flushed_within_100_ms() {
    let mut lagged = 0;
    for seed in 0..10 {
        let mut world = steady_world(seed);
        world.clients.writing = false;
        world.run_ms(100);
        lagged += unstamped_saves(&world);
        for server in &world.servers {
            assert_eq!(server.disk.clone().undo_unstamped(), 0, "seed {seed}");
        }
    }
    assert!(lagged > 0);
}

#[test]
fn no_stamp_waits_beside_a_dead_slow_or_distant_replica_and_they_do_again_afterwards() {
    let faults: [fn(&mut World, usize); 3] = [
        World::crash,
        |world, rank| world.servers[rank].flush_time = Some(Duration::from_millis(60)),
        |world, rank| world.network.queues[rank][0] = Duration::from_millis(10),
    ];
    for (seed, fault) in (0..9).zip(faults.into_iter().cycle()) {
        let (mut world, rank) = (steady_world(seed), 1 + seed as usize % 2);
        fault(&mut world, rank);
        let end = world.status(0).unwrap().last_index;
        world.run_until("there is an entry", |world| world.status(0).unwrap().last_index > end);
        let took = world.run_until("it is applied", |world| world.status(0).unwrap().applied > end);
        // Its log and its stamp may each wait behind another flush, with the grace in between.
        assert!(took < Duration::from_millis(30), "seed {seed}: {took:?}");
        world.run_ms(500);
        let share = unstamped_share_of(&[0, 3 - rank], &mut world, 1_000);
        assert!(share < 0.01, "seed {seed}: {share}");

        (world.servers[rank].flush_time, world.network.queues) =
            (Some(STEADY_FLUSH), Default::default());
        world.start(rank);
        world.run_ms(2_000);
        assert!(unstamped_share(&mut world, 1_000) > 0.6, "seed {seed}");
        world.check();
    }
}

#[test]
fn a_replica_that_is_always_last_stamps_only_once_another_has_died() {
    for seed in 0..10 {
        let (mut world, slow) = (steady_world(seed), 1 + seed as usize % 2);
        world.servers[slow].flush_time = Some(4 * STEADY_FLUSH);
        world.run_ms(500);
        let share = unstamped_share_of(&[slow], &mut world, 1_000);
        assert!(share > 0.9, "seed {seed}: {share}");

        world.crash(3 - slow);
        let end = world.status(0).unwrap().last_index;
        world.run_until("there is an entry", |world| world.status(0).unwrap().last_index > end);
        let took = world.run_until("it is applied", |world| world.status(0).unwrap().applied > end);
        // Its own timer could take 80 ms to ask for the stamp.
        assert!(took < Duration::from_millis(70), "seed {seed}: {took:?}");
        let share = unstamped_share_of(&[0, slow], &mut world, 1_000);
        assert!(share < 0.01, "seed {seed}: {share}");
        world.start(3 - slow);
        world.check();
    }
}

#[test]
fn no_stamp_waits_before_format_13_or_with_fewer_than_three_replicas() {
    for (replicas, format) in [(3, 12), (2, 13), (1, 13)] {
        let mut world = World::unformed(0, replicas);
        for server in &mut world.servers {
            (server.format, server.flush_time) = (format, Some(STEADY_FLUSH));
            server.take_map(server.map);
        }
        world.run_ms(2_000);
        world.check();
        assert_eq!(unstamped_saves(&world), 0);
    }
}

#[test]
fn stamps_stop_waiting_when_the_map_is_set_back_to_format_12() {
    let mut world = steady_world(0);
    for server in &mut world.servers {
        server.format = 12;
        server.take_map(server.map);
    }
    world.run_ms(100);
    assert_eq!(unstamped_share(&mut world, 1_000), 0.0);
    world.check();
}

/// Such a release stamps all that it acknowledges, and its envelopes end before the news of stamps.
#[test]
fn an_envelope_of_an_earlier_release_is_read_as_one_that_needs_no_stamp() {
    let mut world = World::volatile(0, 3, u64::MAX);
    world.overheard = Some(Vec::new());
    world.run_ms(200);
    let Some(Packet::Envelope { bytes, .. }) = world.overheard.unwrap().pop() else { panic!() };
    // No stamp, a flush of 2,000 µs, and no waiting.
    let earlier = bytes.strip_suffix(&encode(&(None::<()>, 2_000_u32, false))[..]).unwrap();
    let read = encode(&decode_record::<Envelope>(earlier).unwrap());
    assert_eq!(read, [earlier, &encode(&(None::<()>, 0_u32, false))].concat());
}

/// Hiccups, and then a power cut in which two disks go bad. A shard that goes on must have every
/// write, and it must go on if no disk is known to be bad.
pub(crate) fn run(seed: u64) -> [u64; 2] {
    let mut world = steady_world(seed);
    for _ in 0..world.random.random_range(0..4) {
        hiccup(&mut world);
    }
    (0..3).for_each(|rank| world.crash(rank));
    let spared = world.random.random_range(0..3);
    for (server, harm) in world.servers.iter_mut().filter(|it| it.rank != spared).zip([0, seed % 3])
    {
        match harm {
            1 => server.disk = Disk::default(),
            2 => server.disk.undo_stamped(3),
            _ => _ = server.disk.undo_unstamped(),
        }
    }
    crate::faults::heal(&mut world);
    world.run_ms(1_500);
    let is_lost = |rank| matches!(world.status(rank).unwrap().problem, Some(Problem::DisksLost(_)));
    if (0..3).all(is_lost) {
        // The third's marks have shown the undone disk up. It or the third has every write.
        let end = |&rank: &usize| world.status(rank).map(|it| (it.last_term, it.last_index));
        world.force((0..3).max_by_key(end).unwrap());
    }
    world.check();
    [unstamped_saves(&world), world.saved_since(0) as u64]
}

fn hiccup(world: &mut World) {
    let (rank, now) = (world.random.random_range(0..3), world.now);
    let span = Duration::from_millis(world.random.random_range(0..60));
    match world.random.random_range(0..4) {
        0 => world.servers[rank].paused_until = now + span,
        1 => world.servers[rank].disk_hangs_until = now + span,
        2 => world.network.cut[world.random.random_range(0..3)][rank] = true,
        _ => world.network.harm = 0.05,
    }
    let gap_ms = world.random.random_range(0..60);
    world.run_ms(gap_ms);
}
