//! One machine is imaged while its server is stopped, and is later restored, proof and all.

use oncue_store::{Intake, Problem, Time};
use rand::prelude::*;

use crate::disk::Disk;
use crate::network::Packet;
use crate::scenarios::{leader, problem};
use crate::world::World;

/// For this long a replica that is cut off may vouch for a start.
pub(crate) const LEASE: Time = Time::from_secs(2);

/// The imaged replica, the one that runs beside it, and the one that misses it all.
const CASTS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

fn settled(seed: u64) -> World {
    let mut world = World::new(seed, 3);
    world.run_until("the first leads", |world| leader(world) == Some(0));
    world
}

fn cut_off(world: &mut World, rank: usize) {
    world.network.severed.extend((0..3).flat_map(|other| [(rank, other), (other, rank)]));
}

/// The third is cut off long before the image is taken, or just after it has heard the imaged life
/// end, or just after it has vouched for the next.
#[test]
fn a_restored_image_of_a_stopped_server_goes_on_only_with_the_replica_that_knows_better() {
    for (seed, [imaged, partner, absent]) in (0..108).zip(CASTS.into_iter().cycle()) {
        let (mut world, when) = (settled(seed), seed / 6 % 3);
        if when != 1 {
            cut_off(&mut world, if when == 0 { absent } else { partner });
            world.run_ms(1_000);
        }
        world.kill(imaged);
        let image = world.servers[imaged].disk.clone();
        world.start(imaged);
        if when == 2 {
            world.run_until("it is confirmed", |it| {
                problem(it, imaged) == Some(Problem::CatchingUp)
            });
            world.network.severed.clear();
        }
        cut_off(&mut world, absent);
        world.await_write();
        [imaged, partner].into_iter().for_each(|rank| world.kill(rank));
        world.servers[imaged].disk = image;
        world.run_ms(if when == 0 { 5 } else { 2_000 });
        world.network.severed.clear();
        let first = world.clients.sent.len();
        for _ in 0..2 {
            world.kill(imaged);
            world.start(imaged);
            world.run_ms(1_000);
            assert_eq!(world.saved_since(first), 0, "seed {seed}");
            for rank in [imaged, absent] {
                let waits = Some(Problem::Unconfirmed(vec![partner]));
                assert_eq!(problem(&world, rank), waits, "seed {seed}");
            }
        }
        world.servers[partner].has_proof = seed < 54;
        world.start(partner);
        world.check();
    }
}

#[test]
fn a_peer_that_was_paused_vouches_for_no_start_however_quick_the_restore_was() {
    for (seed, [imaged, partner, paused]) in (0..).zip(CASTS) {
        let mut world = settled(seed);
        world.kill(imaged);
        let image = world.servers[imaged].disk.clone();
        world.servers[paused].paused_until = Time::MAX;
        cut_off(&mut world, paused);
        world.start(imaged);
        world.await_write();
        world.run_ms(300);
        [imaged, partner].into_iter().for_each(|rank| world.kill(rank));
        world.run_ms(5);
        (world.servers[imaged].disk, world.servers[paused].paused_until) = (image, world.now);
        world.network.severed.clear();
        world.start(imaged);
        world.run_ms(1_000);
        assert_eq!(problem(&world, imaged), Some(Problem::Unconfirmed(vec![partner])));
        world.start(partner);
        world.check();
    }
}

#[test]
fn a_restart_beside_a_dead_replica_may_take_any_time() {
    for (seed, [one, other, dead]) in (0..).zip(CASTS) {
        let mut world = settled(seed);
        world.crash(dead);
        for rank in [one, one, other, one] {
            world.run_ms(400);
            world.kill(rank);
            world.run_ms(5_000);
            world.start(rank);
            assert!(world.await_write().as_millis() < 400, "seed {seed}");
        }
        world.check();
    }
}

#[test]
fn a_replica_that_was_long_down_goes_on_beside_one_that_has_only_just_died() {
    for (seed, [restarted, _, unheard]) in (0..).zip(CASTS) {
        let mut world = settled(seed);
        world.kill(restarted);
        world.run_ms(5_000);
        world.crash(unheard);
        world.start(restarted);
        world.check();
    }
}

#[test]
fn an_image_of_a_server_that_was_stopped_cleanly_waits_however_quick_the_restore_is() {
    expect_a_quick_restore_to_wait(true);
}

#[test]
fn an_image_of_a_server_that_was_killed_waits_however_quick_the_restore_is() {
    expect_a_quick_restore_to_wait(false);
}

fn expect_a_quick_restore_to_wait(is_stop_clean: bool) {
    let mut restores = 0;
    for (seed, [imaged, partner, absent]) in (0..24).zip(CASTS.into_iter().cycle()) {
        let mut world = settled(seed);
        if is_stop_clean {
            world.replica(imaged).prepare_to_stop();
        }
        world.run_ms(15);
        world.kill(imaged);
        let (image, first) = (world.servers[imaged].disk.clone(), world.clients.sent.len());
        cut_off(&mut world, absent);
        world.start(imaged);
        // The restore follows the first write at once, or else comes after 600 ms.
        world.run_ms(if seed < 12 { 0 } else { 600 });
        let give_up_at = world.now + 2 * LEASE;
        world.run_until("it saves", |it| it.saved_since(first) > 0 || it.now > give_up_at);
        // Otherwise it has named the one that is cut off, and waits for that.
        if world.saved_since(first) > 0 {
            [imaged, partner].into_iter().for_each(|rank| world.kill(rank));
            world.run_ms(5);
            world.servers[imaged].disk = image;
            world.network.severed.clear();
            world.start(imaged);
            world.run_ms(3_000);
            assert_eq!(problem(&world, imaged), Some(Problem::Unconfirmed(vec![partner])));
            restores += 1;
        }
        world.network.severed.clear();
        world.start(partner);
        world.check();
    }
    assert!(restores >= 8, "{restores}");
}

#[test]
fn starts_that_are_cut_short_or_lack_their_mount_stop_no_shard_beside_a_dead_replica() {
    for (seed, [restarted, _, dead]) in (0..60).zip(CASTS.into_iter().cycle()) {
        let mut world = settled(seed);
        world.crash(dead);
        world.run_ms(400);
        world.kill(restarted);
        world.run_ms(3_000);
        let own = std::mem::take(&mut world.servers[restarted].disk);
        world.start(restarted);
        world.run_ms(300);
        world.kill(restarted);
        world.servers[restarted].disk = own;
        for _ in 0..8 {
            world.start(restarted);
            world.run_ms(seed);
            world.kill(restarted);
            world.run_ms(300);
        }
        world.start(restarted);
        world.check();
    }
}

#[test]
fn starts_that_nobody_hears_stop_no_shard_beside_a_dead_replica() {
    for (seed, [restarted, peer, dead]) in (0..60).zip(CASTS.into_iter().cycle()) {
        let mut world = settled(seed);
        world.crash(dead);
        world.run_ms(400);
        // With some seeds the peer hears this start, and it dies before it is confirmed.
        world.kill(restarted);
        world.start(restarted);
        world.run_ms(seed / 6);
        cut_off(&mut world, peer);
        for _ in 0..3 {
            world.kill(restarted);
            world.start(restarted);
            world.run_ms(20);
        }
        world.network.severed.clear();
        world.check();
    }
}

#[test]
fn a_crash_loop_that_begins_as_a_peer_dies_stops_no_shard() {
    for (seed, [restarted, _, dead]) in (0..60).zip(CASTS.into_iter().cycle()) {
        let mut world = settled(seed);
        world.crash(dead);
        for life in 0..100 {
            world.kill(restarted);
            world.start(restarted);
            let life_ms = if life == 5 { 200 } else { world.random.random_range(0..120) };
            world.run_ms(life_ms);
        }
        world.check();
    }
}

#[test]
fn a_peer_that_did_not_confirm_a_start_can_confirm_the_next_and_hears_no_more_meanwhile() {
    for (seed, [restarted, named, other]) in (0..60).zip(CASTS.into_iter().cycle()) {
        let mut world = settled(seed);
        cut_off(&mut world, other);
        world.run_ms(400);
        world.kill(restarted);
        world.network.severed.clear();
        world.start(restarted);
        world.settle();
        world.run_ms(3_000);
        world.overheard = Some(Vec::new());
        world.run_ms(500);
        let is_between_followers =
            |it: &_| matches!(it, Packet::Envelope { from: 1.., to: 1.., .. });
        assert!(!world.overheard.take().unwrap().iter().any(is_between_followers), "seed {seed}");
        world.crash(named);
        world.kill(restarted);
        world.start(restarted);
        world.check();
    }
}

/// Replica 1 has missed writes and a restart of 2, so both peers confirm it. It takes no entries.
fn confirmed_from_behind(seed: u64) -> World {
    let mut world = settled(seed);
    world.kill(1);
    world.run_ms(1_000);
    for rank in [2, 0] {
        world.kill(rank);
        world.start(rank);
        world.settle();
        world.run_ms(1_500);
    }
    world.start(1);
    world.replica(1).set_intake(Intake::Nothing);
    world.run_ms(500);
    world
}

#[test]
fn a_replica_that_is_catching_up_keeps_its_vote_through_a_pause_beside_a_dead_one() {
    for seed in 0..10 {
        let mut world = confirmed_from_behind(seed);
        world.crash(2);
        world.run_ms(1_000);
        world.servers[0].paused_until = world.now + Time::from_millis(400);
        world.run_ms(400);
        world.replica(1).set_intake(Intake::All);
        world.check();
    }
}

#[test]
fn two_replicas_that_may_not_go_on_without_a_longer_log_say_whose_it_is() {
    for seed in 0..10 {
        let mut world = settled(seed);
        world.kill(1);
        world.run_ms(1_000);
        world.kill(2);
        world.run_ms(100);
        world.kill(0);
        (0..3).for_each(|rank| world.start(rank));
        world.run_until("they are confirmed", |it| {
            (1..3).all(|rank| problem(it, rank) == Some(Problem::CatchingUp))
        });
        world.kill(0);
        world.run_ms(1_000);
        if world.status(1).unwrap().ready {
            // The longer log had reached one of them.
            continue;
        }
        assert!((1..3).all(|rank| problem(&world, rank) == Some(Problem::WaitingFor(vec![0]))));
        world.start(0);
        return world.check();
    }
    panic!("no seed reached the case");
}

/// The machine wins a term, goes back to an image from before that, and then to one from after.
#[test]
fn a_restored_image_does_not_lead_the_term_of_a_life_that_it_has_forgotten() {
    run(4380);
}

/// The same, but in between it helps the replica that missed that term to win it.
#[test]
fn a_restored_image_elects_no_other_in_the_term_of_a_life_that_it_has_forgotten() {
    restore_twice(Between::Nothing);
}

#[test]
fn a_restored_image_that_restarts_still_shuns_the_term_of_a_forgotten_life() {
    restore_twice(Between::Restart);
}

#[test]
fn a_restored_image_shuns_that_term_even_if_its_disk_hung_as_it_heard_of_it() {
    restore_twice(Between::HangAndRestart);
}

#[derive(Clone, Copy, PartialEq)]
enum Between {
    Nothing,
    Restart,
    HangAndRestart,
}

fn restore_twice(between: Between) {
    let [imaged, voter, absent] = [0, 2, 1];
    let leads = |world: &World, rank| world.status(rank).is_some_and(|it| it.leads);
    for seed in 0..100 {
        let mut world = settled(seed);
        world.clients.writing = false;
        world.run_ms(500);
        cut_off(&mut world, absent);
        // Given time, the disk names the voter as the only peer that may vouch for it.
        world.run_ms(if between == Between::HangAndRestart { 0 } else { 1_000 });
        world.kill(imaged);
        let earlier = world.servers[imaged].disk.clone();
        world.start(imaged);
        world.run_until("one leads", |it| leads(it, imaged) || leads(it, voter));
        world.kill(voter);
        world.clients.writing = true;
        world.run_ms(150);
        world.kill(imaged);
        let later = std::mem::replace(&mut world.servers[imaged].disk, earlier);

        world.network.severed.clear();
        [imaged, voter].into_iter().for_each(|rank| world.start(rank));
        let mut hung_disk = None;
        if between == Between::HangAndRestart {
            world.network.severed.extend([(voter, absent), (absent, voter)]);
            world.run_until("it has heard", |it| problem(it, imaged) == Some(Problem::CatchingUp));
            world.servers[imaged].disk_hangs_until = world.now + Time::from_millis(201);
            world.run_ms(200);
            hung_disk = Some(world.servers[imaged].disk.clone());
        } else {
            world.run_ms(5 + seed);
        }
        cut_off(&mut world, voter);
        if between != Between::Nothing {
            world.kill(imaged);
            hung_disk.into_iter().for_each(|disk| world.servers[imaged].disk = disk);
            world.start(imaged);
        }
        let (first, give_up_at) = (world.saved_since(0), world.now + 2 * LEASE);
        world.run_until("it saves", |it| it.saved_since(0) > first || it.now > give_up_at);

        (0..3).for_each(|rank| world.kill(rank));
        world.servers[imaged].disk = later;
        world.network.severed.clear();
        for rank in 0..3 {
            world.servers[rank].has_proof = false;
            world.start(rank);
        }
        world.check();
    }
}

/// One machine keeps being restored from any of its images, amid crashes, reboots, pauses and
/// partitions. Returns how many restores there were, and how many writes were saved.
pub(crate) fn run(seed: u64) -> [u64; 2] {
    run_with(seed, |world, _, gap_ms| world.run_ms(gap_ms))
}

/// The same, but the machine is also restored just as an election is won, when its disk has the
/// most to forget and its peers have the least to tell by.
pub(crate) fn run_aimed(seed: u64) -> [u64; 2] {
    run_with(seed, |world, images, gap_ms| {
        let imaged = seed as usize % 3;
        for _ in 0..gap_ms {
            let before = leader(world);
            world.run_ms(1);
            let is_won = leader(world).is_some_and(|it| Some(it) != before);
            if let Some(image) = images.last().filter(|_| is_won && world.random.random_bool(0.3)) {
                world.swap_disk(imaged, image.clone());
                world.servers[imaged].has_proof = true;
                world.network.lose_all_in_flight();
                world.start(imaged);
            }
        }
    })
}

/// `pass_time` gets the images so far, and the milliseconds until the next fault.
fn run_with(seed: u64, pass_time: impl Fn(&mut World, &[Disk], u64)) -> [u64; 2] {
    let (mut world, imaged) = (World::new(seed, 3), seed as usize % 3);
    let (mut images, mut restores) = (Vec::new(), 0);
    world.proof_odds = 0.8;
    while world.now.as_secs() < 20 {
        let rank = world.random.random_range(0..3);
        match world.random.random_range(0..14) {
            0..=2 if world.status(imaged).is_some() => {
                if seed % 4 >= 2 {
                    world.replica(imaged).prepare_to_stop();
                    world.run_ms(15);
                }
                world.kill(imaged);
                images.push(world.servers[imaged].disk.clone());
                world.start(imaged);
            }
            3 if !images.is_empty() => {
                world.crash(rank);
                let image = images.iter().rev().take(2).choose(&mut world.random).unwrap();
                world.swap_disk(imaged, image.clone());
                world.servers[imaged].has_proof = true;
                world.run_ms([2_000, 0][seed as usize / 12 % 2]);
                world.start(imaged);
                restores += 1;
            }
            4 => world.crash(rank),
            5 | 6 => cut_off(&mut world, rank),
            7 => {
                let pause = Time::from_millis(world.random.random_range(0..3_000));
                world.servers[rank].paused_until = world.now + pause;
            }
            8..=10 => world.network.severed.clear(),
            _ => (0..3).for_each(|rank| world.start(rank)),
        }
        let gap_ms = world.random.random_range(0..[60, 400][seed as usize % 2]);
        pass_time(&mut world, &images, gap_ms);
    }
    world.network.severed.clear();
    (0..3).for_each(|rank| world.start(rank));
    world.check();
    [restores, world.saved_since(0) as u64]
}
