//! Restarts that can prove their disks current.

use std::time::Duration;

use oncue_store::Problem;
use rand::prelude::*;

use crate::disk::Disk;
use crate::scenarios::problem;
use crate::stopped_image::LEASE;
use crate::world::World;

/// Until the death has been noticed, the dead one might only be cut off, and hold a lease.
#[test]
fn a_proved_restart_beside_a_dead_replica_goes_on_at_once_or_when_its_lease_is_over() {
    for (seed, is_noticed) in (0..30).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = World::new(seed, 3);
        let [dead, restarted] = [seed, seed + 1 + seed / 3 % 2].map(|rank| rank as usize % 3);
        world.crash(dead);
        world.await_write();
        world.run_ms(if is_noticed { 330 } else { 0 });
        world.kill(restarted);
        world.start(restarted);
        let limit = Duration::from_millis(400) + if is_noticed { Duration::ZERO } else { LEASE };
        assert!(world.await_write() < limit, "seed {seed}");
        world.check();
    }
}

/// A disk can be the very one that was left, and still have lost something.
#[test]
fn a_proof_does_not_cover_damage() {
    let mut waits = 0;
    for seed in 0..60 {
        let mut world = World::new(seed, 3);
        world.run_ms(2_000);
        world.crash(2);
        world.await_write();
        world.crash(0);
        world.kill(1);
        world.servers[1].disk.corrupt(&mut world.random);
        [1, 2].into_iter().for_each(|rank| world.kill(rank));
        [1, 2].into_iter().for_each(|rank| world.start(rank));
        world.run_ms(1_000);
        waits += u32::from(problem(&world, 1) == Some(Problem::WaitingFor(vec![0])));
        world.start(0);
        world.check();
    }
    assert!(waits > 50, "{waits}");
}

/// A server's name moves to a second machine and back. The first machine can prove that its disk is
/// as it was left there, and yet that disk lacks writes that only replica 0 still has.
#[test]
fn a_disk_that_was_replaced_does_not_vote_although_it_has_a_proof() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        world.kill(1);
        let first_machine = std::mem::take(&mut world.servers[1].disk);
        world.start(1);
        world.settle();
        world.kill(2);
        world.await_write();
        world.kill(0);
        world.swap_disk(1, first_machine);
        world.servers[1].has_proof = true;
        [1, 2].into_iter().for_each(|rank| world.start(rank));
        world.run_ms(1_000);
        assert_eq!(problem(&world, 2), Some(Problem::WaitingFor(vec![0])), "seed {seed}");
        world.start(0);
        world.check();
    }
}

/// One rank goes back and forth between machines, each with its own disk and its own proof.
#[test]
fn a_rank_that_changes_machines_at_random_loses_nothing() {
    for seed in 0..200 {
        let mut world = World::new(seed, 3);
        world.proof_odds = 0.7;
        let (wanderer, mut other_machine) = (seed as usize % 3, (Disk::default(), false));
        while world.now.as_secs() < 8 {
            let rank = world.random.random_range(0..3);
            match world.random.random_range(0..10) {
                0..=2 => {
                    world.crash(wanderer);
                    let server = &mut world.servers[wanderer];
                    std::mem::swap(&mut server.disk, &mut other_machine.0);
                    std::mem::swap(&mut server.has_proof, &mut other_machine.1);
                    world.start(wanderer);
                }
                3 | 4 => world.crash(rank),
                5 => world.network.cut[rank][world.random.random_range(0..3)] = true,
                6 => world.network.cut = Default::default(),
                _ => world.start(rank),
            }
            let gap_ms = world.random.random_range(0..[30, 300][seed as usize % 2]);
            world.run_ms(gap_ms);
        }
        crate::faults::heal(&mut world);
        world.check();
    }
}

/// A leader that has just restarted does not yet know that its last entries were committed.
#[test]
fn a_follower_answers_no_read_on_a_new_leaders_old_commit() {
    for seed in 0..40 {
        let mut world = World::new(seed, 3);
        world.network.severed.extend([(0, 2), (1, 2)]);
        world.run_ms(100);
        world.await_write();
        let saved = world.status(0).unwrap().applied;
        (0..2).for_each(|rank| world.kill(rank));
        world.run_ms(1_000);
        world.network.severed.clear();
        world.start(0);
        world.run_until("it answers again", |world| world.status(2).unwrap().ready);
        assert!(world.status(2).unwrap().applied >= saved, "seed {seed}");
    }
}

/// What reached it as its pause began says nothing of the time when it wakes.
#[test]
fn a_replica_that_wakes_cut_off_answers_no_read_on_messages_that_waited() {
    for (seed, sleeper) in (0..20).flat_map(|seed| [(seed, 0), (seed, 2)]) {
        let mut world = World::new(seed, 3);
        world.run_until("the first leads", |world| world.status(0).unwrap().leads);
        world.await_write();
        world.servers[sleeper].paused_until = world.now + Duration::from_secs(2);
        world.run_ms(50);
        world.network.severed.extend((0..3).flat_map(|other| [(other, sleeper), (sleeper, other)]));
        for _ in 0..2_500 {
            world.run_ms(1);
            let is_awake = world.now >= world.servers[sleeper].paused_until;
            let answers = world.status(sleeper).unwrap().ready;
            assert!(!(is_awake && answers), "seed {seed}, replica {sleeper}");
        }
    }
}
