//! Pairs that go back in time while their third is away, beside a steward that remembers.

use std::time::Duration;

use oncue_store::{Epoch, Problem, Status};

use crate::clients::Clients;
use crate::disk::Disk;
use crate::fingerprints::{
    restore_and_lose_one, restore_in_the_midst_of_a_catch_up, without_the_third,
};
use crate::forks::{FORGOTTEN, long_past, write_entries};
use crate::moves::Mover;
use crate::rollbacks::{PAIR, go_on_from_copies, mislead_pair, put_back};
use crate::scenarios::{leader, problem};
use crate::steward::Steward;
use crate::world::World;

/// A steward that has just called every server that runs.
fn steward_of(world: &mut World) -> Steward {
    let mut steward = Steward::calling_every(800);
    world.servers.iter_mut().for_each(|server| steward.call(server, world.now));
    steward
}

/// Gives the `real` future three more entries, and its steward's last look. In the other future,
/// that of the restored images, the third is never heard and the steward has not called yet.
fn lose_three_entries(past: fn() -> World) -> (Steward, World) {
    let [mut real, mut world] = [past(), past()];
    write_entries(&mut real, 3);
    world.fork(0);
    world.servers[2].process = None;
    (steward_of(&mut real), world)
}

fn is_silent(world: &World) -> bool {
    (0..3).filter_map(|rank| world.status(rank)).all(|it| !it.ready && !it.leads)
}

/// Demands that nobody answers from now on, and that every log stays where it is.
fn expect_stopped(world: &mut World) {
    let log_ends = |world: &World| [0, 1, 2].map(|it| world.status(it).map(|it| it.log_end()));
    let (first, before) = (world.clients.sent.len(), log_ends(world));
    world.clients.writing = true;
    for _ in 0..2_000 {
        world.run_ms(1);
        assert!(is_silent(world));
    }
    assert_eq!((world.saved_since(first), log_ends(world)), (0, before));
    for (rank, server) in world.servers.iter().enumerate() {
        assert_eq!(server.disk.set_aside, 0);
        let Some(Status { problem, .. }) = world.status(rank) else { continue };
        assert!(problem.as_ref().is_some_and(Problem::needs_operator), "{rank}: {problem:?}");
    }
}

fn expect_to_be_stopped_by(steward: Steward, world: &mut World) {
    world.stewards = vec![steward];
    assert!(world.run_until("the pair stops", is_silent) < Duration::from_secs(1));
    world.run_ms(10);
    expect_stopped(world);
}

/// The steward is still there, with its record of the old epoch.
fn expect_trust_to_work(world: &mut World, rank: usize) {
    world.force(rank);
    world.clients = Clients::new(3, &mut world.random);
    world.settle();
    world.await_write();
    world.run_ms(800);
    assert_eq!(world.stewards[0].record.unwrap().epoch, world.status(rank).unwrap().epoch);
}

#[test]
fn restored_images_stop_whether_their_log_is_shorter_than_the_record_or_longer() {
    for (entries, why) in [(0, Problem::BehindRecord), (50, Problem::Diverged)] {
        let (steward, mut world) = lose_three_entries(|| long_past(0));
        write_entries(&mut world, entries);
        expect_to_be_stopped_by(steward.clone(), &mut world);
        assert_eq!(PAIR.map(|rank| problem(&world, rank).unwrap()), [why.clone(), why]);

        // The stop is saved, so it outlasts the steward. An empty third is no help.
        world.stewards.clear();
        PAIR.into_iter().for_each(|rank| world.kill(rank));
        world.swap_disk(2, Disk::default());
        (0..3).for_each(|rank| world.start(rank));
        world.run_until("it has the epoch", |world| world.status(2).unwrap().epoch == Epoch::FIRST);
        expect_stopped(&mut world);
        world.stewards.push(steward);
        expect_trust_to_work(&mut world, 0);
    }
}

#[test]
fn a_steward_need_reach_only_the_follower_of_a_restored_pair() {
    for entries in [0, 50] {
        let (mut steward, mut world) = lose_three_entries(|| long_past(0));
        write_entries(&mut world, entries);
        steward.call(&mut world.servers[1], world.now);
        world.run_ms(500);
        expect_stopped(&mut world);
    }
}

/// No hash is left by which to check the record, so it is the receipts that show the pair up.
#[test]
fn restored_images_answer_no_position_next_to_a_fork_that_they_have_forgotten() {
    let (steward, mut world) = lose_three_entries(without_the_third);
    write_entries(&mut world, FORGOTTEN);
    assert!(world.replica(0).view().unwrap().continues(steward.record.unwrap(), false));
    expect_to_be_stopped_by(steward, &mut world);
}

#[test]
fn restored_images_whose_clocks_are_put_right_answer_no_position_that_they_cannot_check() {
    let (steward, mut world) = lose_three_entries(without_the_third);
    write_entries(&mut world, FORGOTTEN);
    world.replica(0).handle_clock_step();
    world.run_ms(100);
    expect_to_be_stopped_by(steward, &mut world);
    world.start(2);
    expect_stopped(&mut world);
}

/// The steward of the `real` future reaches the restored pair, and then so does its third.
fn expect_the_third_to_keep_its_log(mut real: World, mut world: World) {
    let steward = steward_of(&mut real);
    world.clients.reading = false;
    world.servers[2].process = None;
    expect_to_be_stopped_by(steward, &mut world);
    std::mem::swap(&mut world.servers[2], &mut real.servers[2]);
    world.network.severed.clear();
    expect_stopped(&mut world);
    expect_trust_to_work(&mut world, 2);
}

#[test]
fn a_restored_image_whose_fellow_is_dead_is_not_followed() {
    let (real, world) = restore_and_lose_one();
    expect_the_third_to_keep_its_log(real, world);
}

#[test]
fn restored_images_from_the_midst_of_a_catch_up_are_not_followed() {
    let (real, world) = restore_in_the_midst_of_a_catch_up();
    expect_the_third_to_keep_its_log(real, world);
}

/// The clients hold every read against what they have saved, so not even a moment may be wrong.
#[test]
fn two_old_disks_beside_a_third_that_knows_no_better_wait_until_one_is_put_back() {
    for seed in 0..10 {
        let mut world = World::new(seed, 3);
        world.stewards = vec![Steward::calling_every(800)];
        world.crash(2);
        world.run_ms(500);
        let old = PAIR.map(|rank| world.servers[rank].disk.clone());
        world.run_ms(1_000);
        PAIR.into_iter().for_each(|rank| world.crash(rank));
        let true_disk = world.servers[1].disk.clone();
        PAIR.into_iter().zip(old).for_each(|(rank, disk)| world.swap_disk(rank, disk));
        world.run_ms(100);
        (0..3).for_each(|rank| world.start(rank));
        expect_stopped(&mut world);
        assert!((0..3).all(|rank| problem(&world, rank) == Some(Problem::BehindRecord)));

        world.swap_disk(1, true_disk);
        world.start(1);
        world.check();
    }
}

#[test]
fn a_replaced_pair_that_runs_by_itself_is_stopped() {
    for seed in 0..10 {
        let mut world = World::new(seed, 3);
        let left = go_on_from_copies(&mut world, false);
        let steward = steward_of(&mut world);
        (0..3).for_each(|rank| world.kill(rank));
        world.run_ms(1);
        put_back(&mut world, left);
        world.clients = Clients::new(3, &mut world.random);
        mislead_pair(&mut world);
        world.await_write();
        expect_to_be_stopped_by(steward, &mut world);
    }
}

/// One of the pair was only frozen, and so was the other's former machine.
#[test]
fn an_overruled_pair_that_never_stopped_is_stopped() {
    let [mut real, mut world] = [(); 2].map(|()| long_past(0));
    real.kill(0);
    real.swap_disk(1, Disk::default());
    real.start(1);
    real.force(2);
    real.settle();
    world.servers[2].process = None;
    write_entries(&mut world, 10);
    expect_to_be_stopped_by(steward_of(&mut real), &mut world);
    assert_eq!(problem(&world, 0), Some(Problem::MapLacksEpoch));
}

/// The steward is back at once, or only when no hash is left to check its record by.
#[test]
fn one_restored_image_is_filled_again_whenever_a_steward_shows_it_up() {
    for (rank, entries) in [(0, 0), (1, 0), (0, FORGOTTEN), (1, FORGOTTEN)] {
        let [mut world, mut image] = [(); 2].map(|()| long_past(0));
        write_entries(&mut world, 600);
        let steward = steward_of(&mut world);
        write_entries(&mut world, 600);
        std::mem::swap(&mut world.servers[rank], &mut image.servers[rank]);
        write_entries(&mut world, entries);
        world.stewards = vec![steward];
        world.clients.writing = true;
        world.run_ms(1_000);
        world.check();
    }
}

#[test]
fn a_record_of_a_second_shard_on_former_servers_does_not_stop_the_true_one() {
    let (steward, _) = lose_three_entries(|| long_past(0));
    let mut world = long_past(0);
    let mut mover = Mover::new(&world);
    for rank in 0..3 {
        mover.begin(&mut world, rank);
        mover.tell_all(&mut world);
        mover.await_settled(&mut world);
        world.settle();
    }
    (world.stewards, world.clients.writing) = (vec![steward], true);
    world.run_ms(1_000);
    world.check();
    assert_eq!(world.stewards[0].record.unwrap().roster_version, 3);
}

#[test]
fn a_record_that_is_old_or_of_another_log_stops_no_sound_shard() {
    let mut world = long_past(0);
    let mut stewards = vec![steward_of(&mut world)];
    let other = steward_of(&mut long_past(1));
    let recorded = other.record.unwrap();
    write_entries(&mut world, FORGOTTEN);
    for (number, nonce, founding) in [(1, 7, 7), (9, 7, 7), (0, 0, 0)] {
        stewards.push(other.clone());
        let mut record = recorded;
        record.epoch = Epoch { number, nonce, founding };
        stewards.last_mut().unwrap().record = Some(record);
    }
    let term = world.status(0).unwrap().last_term;
    (world.stewards, world.clients.writing) = (stewards, true);
    world.run_ms(2_000);
    world.check();
    assert_eq!((leader(&world), world.status(0).unwrap().last_term), (Some(0), term));
    let last = world.replica(0).view().unwrap().checkpoint();
    assert!(world.stewards.iter().all(|steward| steward.record == Some(last)));
}
