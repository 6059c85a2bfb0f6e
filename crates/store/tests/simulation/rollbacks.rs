//! Two replicas that come back with proofs that fit, after the shard has gone on without them.

use oncue_store::{Epoch, Problem};

use crate::clients::Clients;
use crate::disk::Disk;
use crate::scenarios::{leader, problem};
use crate::world::World;

pub(crate) const PAIR: [usize; 2] = [0, 1];

/// Runs the pair on copies of its disks for a while, and returns the disks that it left. With
/// proofs the copies are restored images of the same machines, and without they are on new ones.
pub(crate) fn go_on_from_copies(world: &mut World, have_proofs: bool) -> [Disk; 2] {
    PAIR.into_iter().for_each(|rank| world.kill(rank));
    let left = PAIR.map(|rank| world.servers[rank].disk.clone());
    for rank in PAIR {
        world.servers[rank].has_proof = have_proofs;
        world.start(rank);
    }
    world.settle();
    world.await_write();
    world.clients.writing = false;
    world.run_ms(200);
    left
}

pub(crate) fn put_back(world: &mut World, disks: [Disk; 2]) {
    for (rank, disk) in PAIR.into_iter().zip(disks) {
        world.swap_disk(rank, disk);
        world.servers[rank].has_proof = true;
        world.start(rank);
    }
}

/// The pair has just started, and would wait for the third. A stand-in with an empty disk, which
/// knows no better, answers for it and is gone again before the pair has a leader.
pub(crate) fn mislead_pair(world: &mut World) {
    world.rules = None;
    let own_disk = std::mem::take(&mut world.servers[2].disk);
    let has_proof = world.servers[2].has_proof;
    world.start(2);
    world.run_until("the pair is confirmed", |world| {
        PAIR.iter().all(|&rank| problem(world, rank) == Some(Problem::CatchingUp))
    });
    assert_eq!(leader(world), None);
    world.swap_disk(2, own_disk);
    world.servers[2].has_proof = has_proof;
}

pub(crate) fn expect_standstill(world: &mut World, seed: u64) {
    let log = world.status(2).unwrap().log_end();
    world.run_ms(2_000);
    assert_eq!(problem(world, 2), Some(Problem::DisksLost(PAIR.into())), "seed {seed}");
    for rank in 0..3 {
        assert!(problem(world, rank).is_some_and(|it| it.needs_operator()), "seed {seed}");
        assert_eq!(world.servers[rank].disk.set_aside, 0);
    }
    assert_eq!(world.status(2).unwrap().log_end(), log, "seed {seed}");
}

/// The clients hold every read against what they have saved, so not even a moment may be wrong.
#[test]
fn a_rolled_back_pair_does_not_outvote_the_replica_that_knows_better() {
    for (seed, have_proofs) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(seed, 3);
        let left = go_on_from_copies(&mut world, have_proofs);
        // The third is slower to speak than the pair would be to elect a leader.
        world.network.severed.extend([(2, 0), (2, 1)]);
        put_back(&mut world, left);
        world.run_ms(150);
        assert!(PAIR.iter().all(|&rank| !world.status(rank).unwrap().leads), "seed {seed}");
        world.network.severed.clear();
        expect_standstill(&mut world, seed);
        world.force(2);
        world.clients.writing = true;
        world.check();
    }
}

/// Nobody could stop the pair while the third was away, and its log is now the longest. It may have
/// rebooted since. Once one of the true disks is back, the other false one must stay out.
#[test]
fn a_rolled_back_pair_that_has_run_by_itself_stops_when_the_third_returns() {
    for seed in 0..24 {
        let mut world = World::new(seed, 3);
        let left = go_on_from_copies(&mut world, false);
        let true_index = world.status(2).unwrap().last_index;
        (0..3).for_each(|rank| world.kill(rank));
        // A heartbeat that is still on its way would warn the pair, which then never runs by
        // itself.
        world.run_ms(1);
        let true_disk = world.servers[1].disk.clone();
        put_back(&mut world, left);
        let clients = std::mem::replace(&mut world.clients, Clients::new(3, &mut world.random));
        mislead_pair(&mut world);
        world.run_until("it is ahead", |world| world.status(1).unwrap().applied > true_index + 20);
        world.clients.writing = false;
        world.run_ms(200);
        PAIR[..seed as usize % 3].iter().for_each(|&rank| world.crash(rank));
        (0..3).for_each(|rank| world.start(rank));
        expect_standstill(&mut world, seed);

        world.swap_disk(1, true_disk);
        (world.servers[1].has_proof, world.clients) = (true, clients);
        world.start(1);
        world.clients.writing = true;
        world.run_ms(2_000);
        assert_eq!(problem(&world, 0), Some(Problem::Diverged), "seed {seed}");
        world.swap_disk(0, Disk::default());
        world.start(0);
        world.check();
    }
}

/// The pair holds elections by itself but commits nothing, so its log is short and ends in the
/// latest term. Then the power fails, and one of the true disks is put back.
#[test]
fn an_old_disk_with_the_latest_term_does_not_win_a_recovery_election() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        let left = go_on_from_copies(&mut world, false);
        let true_term = world.status(2).unwrap().last_term;
        (0..3).for_each(|rank| world.crash(rank));
        // The marks on any envelope from before the cut would tell the pair that it is old.
        world.network.lose_all_in_flight();
        let true_disks = PAIR.map(|rank| world.servers[rank].disk.clone());
        put_back(&mut world, left);
        let clients = std::mem::replace(&mut world.clients, Clients::new(3, &mut world.random));
        world.clients.writing = false;
        let mut winner = 0;
        while world.servers[winner].disk.entries.values().all(|entry| entry.term <= true_term) {
            mislead_pair(&mut world);
            world.run_until("one leads", |world| leader(world).is_some());
            winner = leader(&world).unwrap();
            world.kill(1 - winner);
            world.run_ms(20);
            world.kill(winner);
            PAIR.into_iter().for_each(|rank| world.start(rank));
        }
        world.crash(winner);
        world.swap_disk(1 - winner, true_disks[1 - winner].clone());
        world.clients = clients;
        (0..3).for_each(|rank| world.start(rank));
        world.clients.writing = true;
        world.check();
    }
}

/// The pair's map never names the new epoch, and only replica 0 can hear the chosen replica.
#[test]
fn an_overruled_pair_stops_for_good_once_one_of_them_hears_of_the_later_epoch() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        world.clients.writing = false;
        world.run_ms(200);
        PAIR.into_iter().for_each(|rank| world.kill(rank));
        let left = PAIR.map(|rank| world.servers[rank].disk.clone());
        world.swap_disk(1, Disk::default());
        world.start(1);
        world.force(2);
        world.clients.writing = true;
        world.await_write();
        world.clients.writing = false;
        world.run_ms(200);
        PAIR.into_iter().for_each(|rank| world.servers[rank].epoch = Epoch::FIRST);
        world.network.severed.insert((2, 1));
        put_back(&mut world, left);
        world.run_ms(1_000);
        assert_eq!(problem(&world, 0), Some(Problem::MapLacksEpoch), "seed {seed}");

        (0..3).for_each(|rank| world.kill(rank));
        PAIR.into_iter().for_each(|rank| world.start(rank));
        let first = world.clients.sent.len();
        world.clients.writing = true;
        world.run_ms(1_000);
        assert_eq!(world.saved_since(first), 0, "seed {seed}");
        assert!(PAIR.iter().all(|&rank| world.servers[rank].disk.set_aside == 0));
    }
}
