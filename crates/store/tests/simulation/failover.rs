//! Elections that are brought forward by the news of a silent server.

use std::time::Duration;

use rand::prelude::*;

use crate::faults::{self, Faults};
use crate::scenarios::leader;
use crate::world::World;

fn settled(seed: u64) -> World {
    let mut world = World::new(seed, 3);
    world.run_until("the first leads", |world| leader(world) == Some(0));
    world.run_ms(seed % 40);
    world
}

pub(crate) fn report_silence(world: &mut World, to: usize, server: u32) {
    let now = world.clock(to);
    if let Some(process) = &mut world.servers[to].process {
        process.replica.handle_silence(server, now);
    }
}

fn last_term(world: &World, rank: usize) -> u64 {
    world.status(rank).unwrap().last_term
}

/// Each message and each flush takes a millisecond here. A disk draws any number more at random, so
/// those are allowed for one by one. Each seed also runs with disks that draw none.
#[test]
fn one_election_replaces_a_dead_leader_whoever_notices_first_and_whichever_log_is_better() {
    for (seed, draws) in (0..240).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut world = settled(seed);
        let (first, lagging) = (1 + seed as usize % 2, [None, Some(1), Some(2)][seed as usize % 3]);
        let term = last_term(&world, 0);
        if let Some(lagging) = lagging {
            world.network.severed.insert((0, lagging));
            world.run_ms(2);
            world.await_write();
        }
        world.crash(0);
        world.run_ms(8);
        report_silence(&mut world, first, 0);
        world.run_ms(seed / 6 % 5);
        report_silence(&mut world, 3 - first, 0);
        if !draws {
            world.servers.iter_mut().for_each(|it| it.flush_odds = 1.0);
        }
        let drawn_ms =
            |world: &World| world.servers.iter().map(|it| it.steps_unflushed).sum::<u64>();
        let drawn_before_ms = drawn_ms(&world);
        let took = world.run_until("another leads", |world| leader(world).is_some());
        let winner = leader(&world).unwrap();
        let delays_ms = if draws { drawn_ms(&world) - drawn_before_ms } else { 0 };
        let allowed = Duration::from_millis(9 + delays_ms);
        assert!(took <= allowed, "seed {seed}: {took:?}, where {allowed:?} are allowed");
        assert_eq!(last_term(&world, winner), term + 1, "seed {seed}");
        assert_eq!(winner, if lagging == Some(1) { 2 } else { 1 }, "seed {seed}");
        world.check();
    }
}

#[test]
fn one_followers_wrong_reports_unseat_no_leader() {
    for seed in 0..20 {
        let mut world = settled(seed);
        let term = last_term(&world, 0);
        for _ in 0..200 {
            report_silence(&mut world, 1 + seed as usize % 2, 0);
            world.run_ms(7);
        }
        assert_eq!((leader(&world), last_term(&world, 0)), (Some(0), term), "seed {seed}");
        world.check();
    }
}

/// Returns how many writes were saved, and how many silences were reported.
pub(crate) fn run(seed: u64) -> [u64; 2] {
    let (mut world, mut faults, mut reports) = (World::new(seed, 3), Faults::default(), 0);
    world.proof_odds = [0.0, 0.7][seed as usize % 2];
    while world.now.as_secs() < 10 {
        if world.random.random_bool(0.1) {
            faults.strike(&mut world);
        }
        let server = world.random.random_range(0..3);
        for to in 0..3 {
            if world.random.random_bool(0.8) {
                report_silence(&mut world, to, server);
                reports += 1;
            }
        }
        let gap_ms = world.random.random_range(0..[10, 60][seed as usize / 2 % 2]);
        world.run_ms(gap_ms);
    }
    faults::heal(&mut world);
    let saved = world.saved_since(0) as u64;
    world.run_ms(1_500);
    world.check();
    [saved, reports]
}

#[test]
fn the_lead_returns_to_a_server_only_once_all_its_replicas_have_caught_up() {
    for (seed, must_go) in [(0, false), (1, true)] {
        let mut world = settled(seed);
        world.crash(0);
        world.run_until("another leads", |world| leader(world).is_some());
        world.start(0);
        world.replica(0).set_server_catching_up(true);
        world.run_until("it has caught up", |world| world.status(0).unwrap().ready);
        world.run_ms(2_000);
        let other = leader(&world).unwrap();
        assert!(other != 0 && !world.replica(0).is_catching_up());
        match must_go {
            true => world.replica(other).prepare_to_stop(),
            false => world.replica(0).set_server_catching_up(false),
        }
        let took = world.run_until("the first leads", |world| leader(world) == Some(0));
        assert!(took < Duration::from_millis(200), "{took:?}");
    }
}
