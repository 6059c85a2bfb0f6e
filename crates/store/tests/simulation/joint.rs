//! Moves in which the leaver and the newcomer take the place of a stayer.

use oncue_store::Problem;
use rand::prelude::*;

use crate::moves::{CASTS, Mover, started};
use crate::world::World;

/// The newcomer's index in the world.
const NEWCOMER: usize = 3;

fn has_moved(world: &World, index: usize) -> bool {
    world.status(index).is_some_and(|status| status.roster.version > 0)
}

/// A move that has come to `lead_ms` before the first replica would have its new roster.
fn about_to_move(seed: u64, leaver: usize, lead_ms: u64) -> (World, Mover) {
    let begin = || {
        let (mut world, mover, _) = started(seed, leaver);
        mover.tell_all(&mut world);
        (world, mover)
    };
    let took = begin().0.run_until("it moves", |world| (0..3).any(|it| has_moved(world, it)));
    let (mut world, mover) = begin();
    world.run_ms(took.as_millis() as u64 - lead_ms);
    (world, mover)
}

/// Any of the other three may then have the longest log, or alone know of the new roster.
#[test]
fn a_shard_goes_on_whoever_has_heard_the_last_words_of_a_stayer() {
    let mut leaders = [0; 3];
    for (leaver, dead) in CASTS {
        let roles = [3 - leaver - dead, leaver, NEWCOMER];
        for (lead_ms, unheard) in (0..6).flat_map(|ms| (1..7).map(move |bits| (ms, bits))) {
            let (mut world, mut mover) = about_to_move(unheard, leaver, lead_ms);
            let deaf = (0..3).filter(|at| unheard >> at & 1 == 1);
            world.network.severed.extend(deaf.map(|at| (dead, roles[at])));
            world.run_ms(12);
            world.crash(dead);
            let leads = |world: &World, index| world.status(index).unwrap().leads;
            world.run_until("one leads", |world| roles.iter().any(|&it| leads(world, it)));
            leaders[roles.iter().position(|&it| leads(&world, it)).unwrap()] += 1;
            world.await_write();
            world.network.severed.clear();
            world.start(dead);
            mover.await_settled(&mut world);
            world.check();
        }
    }
    assert!(leaders.iter().all(|&count| count > 0), "{leaders:?}");
}

/// The third never hears of the roster. The two others come back as they were before the move.
#[test]
fn the_old_roster_does_not_recover_without_a_newcomer_that_may_have_saved_writes() {
    let mut cases = 0;
    for lead_ms in 0..8 {
        let (mut world, mut mover) = about_to_move(1, 1, lead_ms);
        let old = [0, 1].map(|index| (world.servers[index].disk.clone(), world.servers[index].map));
        world.crash(2);
        world.run_ms(500);
        if !has_moved(&world, 0) {
            continue;
        }
        world.await_write();
        world.kill(NEWCOMER);
        for (index, (disk, map)) in old.into_iter().enumerate() {
            world.swap_disk(index, disk);
            world.servers[index].map = map;
        }
        world.run_ms(5);
        (0..3).for_each(|index| world.start(index));
        world.run_ms(2_000);
        assert!((0..3).all(|index| !world.status(index).unwrap().ready));
        let waits = Some(Problem::WaitingForNewcomer(NEWCOMER as u32));
        cases += u32::from(world.status(2).unwrap().problem == waits);
        world.start(NEWCOMER);
        mover.await_settled(&mut world);
        world.check();
    }
    assert!(cases > 0);
}

#[test]
fn a_power_cut_at_any_moment_of_a_move_needs_no_operator() {
    for (seed, lead_ms) in (0..6).flat_map(|seed| (0..10).map(move |ms| (seed, ms))) {
        let (mut world, mut mover) = about_to_move(seed, seed as usize % 3, lead_ms);
        (0..=NEWCOMER).for_each(|index| world.crash(index));
        (0..=NEWCOMER).for_each(|index| world.start(index));
        mover.await_settled(&mut world);
        world.check();
    }
}

/// So a host must not keep a newcomer in doubt where the members' hosts are sure.
#[test]
fn a_recovery_waits_for_an_invited_newcomer_until_its_map_is_beyond_doubt() {
    let mut waits = 0;
    for lead_ms in 0..10 {
        let (mut world, mut mover) = about_to_move(1, 0, lead_ms);
        (0..=NEWCOMER).for_each(|index| world.crash(index));
        (0..=NEWCOMER).for_each(|index| world.start(index));
        world.replica(NEWCOMER).set_map_in_doubt(true);
        world.run_ms(5_000);
        let waits_unaware =
            |index| world.status(index).unwrap().problem == Some(Problem::CatchingUp);
        waits += u32::from((0..3).all(waits_unaware));
        world.replica(NEWCOMER).set_map_in_doubt(false);
        mover.await_settled(&mut world);
        world.check();
    }
    assert!(waits > 0);
}

/// The newcomer's disk has a new name after its reboot, so it cannot stand in for the stayer.
#[test]
#[ignore = "known bug: a-write-off-does-not-end-a-moves-last-step"]
fn a_shard_goes_on_without_a_stayer_that_is_written_off_as_a_move_ends() {
    for (seed, lead_ms) in (0..4).flat_map(|seed| (0..8).map(move |ms| (seed, ms))) {
        let (mut world, _) = about_to_move(seed, 0, lead_ms);
        [2, NEWCOMER].into_iter().for_each(|index| world.crash(index));
        world.start(NEWCOMER);
        for server in &mut world.servers {
            server.written_off = Some(2);
            server.take_map(server.map);
        }
        world.run_ms(5_000);
        let problems = [0, 1].map(|index| world.status(index).unwrap().problem);
        // The move was made, and left the shard with one whole disk.
        if matches!(problems[1], Some(Problem::DisksLost(_))) {
            continue;
        }
        let waits = Some(Problem::WaitingFor(vec![2]));
        assert!(!problems.contains(&waits), "seed {seed}, {lead_ms} ms: {problems:?}");
        world.await_write();
    }
}

/// The leaver wins the election after a power cut, and one stayer goes on following it. But the
/// newcomer's disk has a new name, so it can commit nothing without the other, which reboots again.
#[test]
fn a_leaver_that_cannot_commit_gives_up_the_lead() {
    let mut cases = 0;
    for (seed, lead_ms) in (0..4).flat_map(|seed| (0..5).map(move |ms| (seed, ms))) {
        let (mut world, mut mover) = about_to_move(seed, 0, lead_ms);
        (0..=NEWCOMER).for_each(|index| world.crash(index));
        (0..=NEWCOMER).for_each(|index| world.start(index));
        let leads = |world: &World, index| world.status(index).unwrap().leads;
        world.run_until("one leads", |world| (0..=NEWCOMER).any(|it| leads(world, it)));
        cases += u32::from(leads(&world, 0));
        world.crash(2);
        world.start(2);
        mover.await_settled(&mut world);
        world.check();
    }
    assert!(cases > 0);
}

/// The image was taken during the fill, so its proof fits the disk that the roster's entry names.
#[test]
fn a_restored_image_of_a_newcomer_does_not_stand_in() {
    for (seed, delay_ms) in (0..60).step_by(2).enumerate() {
        let (mut world, mut mover, _) = started(seed as u64, 1);
        mover.tell_all(&mut world);
        world.run_ms(20 + delay_ms);
        let image = world.servers[NEWCOMER].disk.clone();
        mover.await_settled(&mut world);
        world.settle();
        world.run_ms(300);
        world.network.severed.extend([(0, 2), (NEWCOMER, 2)]);
        world.await_write();
        world.run_ms(50);
        world.kill(0);
        world.swap_disk(NEWCOMER, image);
        world.run_ms(5);
        world.servers[NEWCOMER].has_proof = true;
        world.start(NEWCOMER);
        world.network.severed.clear();
        world.run_ms(2_000);
        assert!(!world.status(2).unwrap().leads, "seed {seed}");
        world.start(0);
        world.check();
    }
}

/// `trust` declines as long as any member says that it needs no operator.
#[test]
fn a_member_that_lacks_the_invitation_also_says_that_it_waits_for_the_newcomer() {
    let mut cases = 0;
    for lead_ms in 0..8 {
        let (mut world, mut mover) = about_to_move(1, 1, 10);
        world.crash(1);
        world.run_ms(10 - lead_ms);
        (0..=NEWCOMER).for_each(|index| world.crash(index));
        (0..3).for_each(|index| world.start(index));
        world.run_ms(2_000);
        let waits = Some(Problem::WaitingForNewcomer(NEWCOMER as u32));
        let problems = [0, 1, 2].map(|index| world.status(index).unwrap().problem);
        if problems.contains(&waits) {
            assert!(problems.iter().all(|problem| *problem == waits), "{problems:?}");
            let best = (0..3).max_by_key(|&index| world.status(index).unwrap().log_end());
            mover.force(&mut world, best.unwrap());
            cases += 1;
        }
        world.start(NEWCOMER);
        mover.await_settled(&mut world);
        world.check();
    }
    assert!(cases > 0);
}

/// Faults come thick and fast from just before the invitation. Returns how many moves were made or
/// called off, and how many writes were saved.
pub(crate) fn run(seed: u64) -> [u64; 2] {
    let (mut world, mut mover) = about_to_move(seed, seed as usize % 3, seed / 3 % 8);
    world.proof_odds = [0.0, 0.7][seed as usize / 24 % 2];
    // These keep the move from ending before the other faults have come.
    for _ in 0..world.random.random_range(1..5) {
        let [from, to] = [(); 2].map(|()| world.random.random_range(0..=NEWCOMER));
        world.network.severed.insert((from, to));
        world.run_ms(seed % 2);
    }
    for gap_ms_max in [3, 30, 200] {
        for _ in 0..12 {
            mover.strike(&mut world);
            let gap_ms = world.random.random_range(0..gap_ms_max);
            world.run_ms(gap_ms);
        }
    }
    mover.finish(&mut world);
    world.check();
    [mover.made + mover.called_off, world.saved_since(0) as u64]
}

/// The newcomer restarts, the move is called off, and one stayer has lost the invitation.
#[test]
fn a_restarted_newcomer_is_answered_by_a_stayer_that_knows_nothing_of_its_move() {
    for seed in [1140, 1617] {
        assert!(run(seed)[0] > 0);
    }
}

/// The first move is made or called off, and the second begins as soon as anyone knows which.
pub(crate) fn lose_one_in_two_moves(seed: u64) -> [u64; 1] {
    let (mut world, mut mover) = about_to_move(seed, seed as usize % 3, seed / 3 % 8);
    let [is_called_off, is_early] = [(); 2].map(|()| world.random.random_bool(0.3));
    let dead = world.random.random_range(0..=NEWCOMER + usize::from(!is_early));
    if is_called_off {
        mover.call_off();
        mover.tell_all(&mut world);
    }
    if !is_early {
        mover.await_settled(&mut world);
        let rank = world.random.random_range(0..3);
        mover.begin(&mut world, rank);
        mover.tell_all(&mut world);
    }
    let delay_ms = world.random.random_range(0..if is_early { 10 } else { 150 });
    world.run_ms(delay_ms);
    world.crash(dead);
    world.await_write();
    world.start(dead);
    mover.await_settled(&mut world);
    world.check();
    [world.saved_since(0) as u64]
}
