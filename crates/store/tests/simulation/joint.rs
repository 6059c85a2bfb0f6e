//! Moves in which the leaver and the newcomer take the place of a stayer.

use oncue_store::Problem;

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
