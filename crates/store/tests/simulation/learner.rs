//! A newcomer that takes seconds to fill.

use std::time::Duration;

use oncue_store::Problem;

use crate::catch_up::Load;
use crate::moves::Mover;
use crate::world::World;

/// The newcomer's index in the world.
const NEWCOMER: usize = 3;

fn busy_shard(seed: u64) -> (World, Load, Mover) {
    let mut world = World::new(seed, 3);
    let (load, mover) = (Load::start(&mut world, 300), Mover::new(&world));
    (world, load, mover)
}

fn move_rank(world: &mut World, mover: &mut Mover, rank: usize) {
    assert_eq!(mover.begin(world, rank), NEWCOMER);
    mover.tell_all(world);
}

fn is_ready(world: &World, index: usize) -> bool {
    world.status(index).is_some_and(|status| status.ready)
}

fn has_moved(world: &World) -> bool {
    (0..world.servers.len())
        .filter_map(|index| world.status(index))
        .any(|status| status.roster.version > 0)
}

#[test]
fn a_move_leaves_a_large_shard_a_replica_short_for_only_a_moment() {
    for rank in 0..3 {
        let (mut world, mut load, mut mover) = busy_shard(rank as u64);
        move_rank(&mut world, &mut mover, rank);
        load.run_ms(&mut world, 1_500);
        assert!(is_ready(&world, rank));
        assert_eq!(world.status(NEWCOMER).unwrap().problem, Some(Problem::Joining));
        assert!((0..3).any(|index| world.status(index).unwrap().is_filling));
        load.run_until(&mut world, "it moves", has_moved);
        let moved_at = world.now;
        load.run_until(&mut world, "the newcomer is ready", |world| is_ready(world, NEWCOMER));
        assert!(world.now - moved_at < Duration::from_millis(150), "{:?}", world.now - moved_at);
        assert_eq!(world.servers[NEWCOMER].snapshots_installed, 1);
        mover.await_settled(&mut world);
        world.check();
    }
}

#[test]
fn a_shard_goes_on_if_a_stayer_dies_while_the_newcomer_is_filled() {
    for (seed, (leaver, stayer)) in (0..).zip([(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)]) {
        let (mut world, mut load, mut mover) = busy_shard(seed);
        move_rank(&mut world, &mut mover, leaver);
        load.run_ms(&mut world, 1_000);
        world.crash(stayer);
        load.run_ms(&mut world, 300);
        let end = world.now + Duration::from_secs(5);
        assert!(load.run_until(&mut world, "time passes", |world| world.now >= end) > 0.95);
        assert!(!has_moved(&world));
        world.start(stayer);
        mover.await_settled(&mut world);
        assert_eq!(world.roster.members[leaver].server as usize, NEWCOMER);
        world.check();
    }
}

#[test]
fn a_busy_shard_moves_though_a_stayer_or_the_newcomer_has_a_slow_disk() {
    for (slow, flush_ms) in [(1, 60), (NEWCOMER, 100)] {
        let (mut world, mut load, mut mover) = busy_shard(1);
        move_rank(&mut world, &mut mover, 2);
        world.servers[slow].flush_time = Some(Duration::from_millis(flush_ms));
        load.run_until(&mut world, "it moves", has_moved);
        load.run_until(&mut world, "the newcomer is ready", |world| is_ready(world, NEWCOMER));
        mover.await_settled(&mut world);
        world.check();
    }
}

#[test]
fn a_learner_helps_to_save_no_write() {
    let mut world = World::new(1, 3);
    let mut mover = Mover::new(&world);
    world.crash(2);
    move_rank(&mut world, &mut mover, 1);
    world.run_ms(1_000);
    let last_index = |world: &World, index| world.status(index).unwrap().last_index;
    assert!(last_index(&world, NEWCOMER) + 5 > last_index(&world, 0));
    world.crash(1);
    let first = world.clients.sent.len();
    world.run_ms(1_000);
    assert_eq!(world.saved_since(first), 0);
}

/// The measure is a replica that restarts with an empty disk, which needs no move at all.
#[test]
fn a_dead_replica_is_replaced_as_fast_as_an_empty_one_is_filled() {
    let time_to_ready = |dead_for_ms, index| {
        let (mut world, mut load, mut mover) = busy_shard(1);
        world.crash(2);
        load.run_ms(&mut world, dead_for_ms);
        world.servers[2].disk = Default::default();
        if index == NEWCOMER {
            move_rank(&mut world, &mut mover, 2)
        } else {
            world.start(2)
        }
        let start = world.now;
        load.run_ms(&mut world, 200);
        assert_eq!(has_moved(&world), index == NEWCOMER && dead_for_ms > 2_000);
        load.run_until(&mut world, "it is ready", |world| is_ready(world, index));
        world.now - start
    };
    for dead_for_ms in [100, 1_000, 3_000] {
        let [restart, replacement] = [2, NEWCOMER].map(|index| time_to_ready(dead_for_ms, index));
        println!("{dead_for_ms}: {replacement:?} against {restart:?}");
        assert!(replacement < restart + Duration::from_millis(100));
    }
}

#[test]
fn a_newcomer_whose_snapshots_are_far_behind_is_sent_nothing_until_they_catch_up() {
    let (mut world, mut load, mut mover) = busy_shard(1);
    move_rank(&mut world, &mut mover, 2);
    world.replica(NEWCOMER).set_intake(oncue_store::Intake::Nothing);
    load.run_ms(&mut world, 1_000);
    assert_eq!(world.status(NEWCOMER).unwrap().chunks_received, 0);
    world.replica(NEWCOMER).set_intake(oncue_store::Intake::All);
    load.run_until(&mut world, "the newcomer is ready", |world| is_ready(world, NEWCOMER));
}
