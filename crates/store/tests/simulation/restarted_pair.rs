//! Two replicas that have both just started, and the third that would know better.

use std::time::Duration;

use oncue_store::{Epoch, Problem};

use crate::disk::Disk;
use crate::moves::Mover;
use crate::rollbacks::{PAIR, expect_standstill, go_on_from_copies, put_back};
use crate::scenarios::problem;
use crate::stopped_image::LEASE;
use crate::world::World;

fn expect_to_wait(world: &mut World, pair: [usize; 2], silent_rank: usize) {
    let first = world.clients.sent.len();
    world.clients.writing = true;
    for _ in 0..2_000 {
        world.run_ms(1);
        assert!(pair.iter().all(|&it| world.status(it).is_some_and(|it| !it.leads && !it.ready)));
    }
    assert_eq!(world.saved_since(first), 0);
    for index in pair {
        assert_eq!(problem(world, index), Some(Problem::Unconfirmed(vec![silent_rank])));
    }
}

fn restart(world: &mut World, servers: &[usize]) {
    servers.iter().for_each(|&index| world.kill(index));
    world.run_ms(5);
    servers.iter().for_each(|&index| world.start(index));
}

/// The third is dead, or it hears the pair and answers to their successors' addresses.
#[test]
fn a_rolled_back_pair_waits_for_a_third_that_it_cannot_hear() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        let left = go_on_from_copies(&mut world, seed % 2 == 0);
        (0..2 + seed as usize / 2 % 2).for_each(|rank| world.kill(rank));
        world.network.severed.extend([(2, 0), (2, 1)]);
        world.run_ms(5);
        put_back(&mut world, left);
        expect_to_wait(&mut world, PAIR, 2);
        world.network.severed.clear();
        world.start(2);
        expect_standstill(&mut world, seed);
    }
}

/// Their maps never name the new epoch, and the chosen replica is down.
#[test]
fn an_overruled_pair_that_restarts_waits_for_the_chosen_replica() {
    let mut world = World::new(1, 3);
    world.clients.writing = false;
    world.run_ms(200);
    PAIR.into_iter().for_each(|rank| world.kill(rank));
    let left = PAIR.map(|rank| world.servers[rank].disk.clone());
    world.swap_disk(1, Disk::default());
    world.start(1);
    world.force(2);
    world.settle();
    (0..3).for_each(|rank| world.kill(rank));
    world.run_ms(5);
    PAIR.into_iter().for_each(|rank| world.servers[rank].epoch = Epoch::FIRST);
    put_back(&mut world, left);
    expect_to_wait(&mut world, PAIR, 2);
}

#[test]
fn a_waiting_pair_goes_on_once_the_third_answers_from_any_disk_or_an_operator_chooses() {
    for seed in 0..40 {
        let mut world = World::new(seed, 3);
        world.kill(2);
        restart(&mut world, &PAIR);
        expect_to_wait(&mut world, PAIR, 2);
        match seed % 4 {
            0 => {}
            1 => world.servers[2].has_proof = false,
            2 => world.swap_disk(2, Disk::default()),
            _ => {
                let best = PAIR.into_iter().max_by_key(|&it| world.status(it).unwrap().log_end());
                world.force(best.unwrap());
                world.await_write();
            }
        }
        world.start(2);
        assert!(world.await_write() < Duration::from_secs(1), "seed {seed}");
        world.check();
    }
}

/// Each is confirmed by the other within three beats, whether or not they have a leader yet.
#[test]
fn restarts_one_after_the_other_beside_a_dead_replica_stop_no_shard() {
    for (seed, is_noticed) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = World::new(seed, 3);
        world.crash(2);
        world.run_ms(if is_noticed { 330 } else { 0 });
        for rank in [0, 1, 0, 1] {
            restart(&mut world, &[rank]);
            world.run_ms(130);
        }
        let limit = Duration::from_millis(400) + if is_noticed { Duration::ZERO } else { LEASE };
        assert!(world.await_write() < limit, "seed {seed}");
        world.check();
    }
}

#[test]
fn a_leaver_does_not_stand_in_for_the_newcomer_that_a_pair_waits_for() {
    let mut world = World::new(1, 3);
    let mut mover = Mover::new(&world);
    let newcomer = mover.begin(&mut world, 2);
    mover.tell_all(&mut world);
    world.network.severed.extend([(2, newcomer), (newcomer, 2)]);
    world.run_until("it has moved", |world| world.status(newcomer).unwrap().ready);
    world.kill(newcomer);
    restart(&mut world, &PAIR);
    expect_to_wait(&mut world, PAIR, 2);
    world.start(newcomer);
    mover.await_settled(&mut world);
    world.check();
}

/// All three may be servers that the shard has left, which only a witness would know.
#[test]
fn three_proved_starts_wait_for_their_witnesses_and_one_does_not() {
    let mut world = World::new(1, 3);
    restart(&mut world, &[0]);
    world.replica(0).set_witnesses_awaited(true);
    world.settle();
    restart(&mut world, &[0, 1, 2]);
    (0..3).for_each(|rank| world.replica(rank).set_witnesses_awaited(true));
    world.run_ms(2_000);
    assert!((0..3).all(|rank| problem(&world, rank) == Some(Problem::WaitingForMap)));
    world.replica(1).set_witnesses_awaited(false);
    world.check();
}
