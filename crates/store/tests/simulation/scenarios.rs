//! Particular faults, and what exactly must follow. All times are simulated.

use std::time::Duration;

use oncue_store::{Ending, Problem, Room};
use rand::Rng;

use crate::clients::Clients;
use crate::disk::Disk;
use crate::world::World;

pub(crate) fn problem(world: &World, rank: usize) -> Option<Problem> {
    world.status(rank).unwrap().problem
}

pub(crate) fn leader(world: &World) -> Option<usize> {
    (0..3).find(|&rank| world.status(rank).is_some_and(|status| status.leads))
}

/// Runs for a while, and checks that every write sent is refused.
pub(crate) fn expect_busy(world: &mut World) {
    world.run_ms(1_000);
    let first = world.clients.sent.len();
    world.run_ms(300);
    let endings: Vec<_> =
        world.clients.sent[first..].iter().filter_map(|sent| sent.ending).collect();
    assert!(!endings.is_empty() && endings.iter().all(|(ending, _)| *ending == Ending::Busy));
}

#[test]
fn writes_resume_within_200_ms_of_a_leaders_death_and_the_lead_returns() {
    for seed in 0..50 {
        let mut world = World::new(seed, 3);
        world.network.harm = 0.001;
        let wait_ms = world.random.random_range(0..25);
        world.run_ms(wait_ms);
        world.crash(0);
        let gap = world.await_write();
        assert!(gap <= Duration::from_millis(200), "seed {seed}: {gap:?}");
        world.start(0);
        world.run_until("the first replica leads again", |world| leader(world) == Some(0));
        world.check();
    }
}

#[test]
fn writes_resume_within_550_ms_of_a_leader_going_deaf() {
    for seed in 0..50 {
        let mut world = World::new(seed, 3);
        let wait_ms = world.random.random_range(0..400);
        world.run_ms(wait_ms);
        world.network.cut.iter_mut().for_each(|from| from[0] = true);
        let gap = world.await_write();
        assert!(gap <= Duration::from_millis(550), "seed {seed}: {gap:?}");
        world.network.cut = Default::default();
        world.check();
    }
}

#[test]
fn a_split_vote_is_followed_by_another_election() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        world.clients.writing = false;
        world.run_ms(200);
        world.crash(0);
        // Both are overdue when they wake, so they campaign at the same moment.
        for rank in [1, 2] {
            world.servers[rank].paused_until = world.now + Duration::from_millis(200);
        }
        world.clients.writing = true;
        assert!(world.await_write() < Duration::from_secs(1));
    }
}

#[test]
fn an_idle_shard_stays_ready_under_one_leader() {
    let mut world = World::new(1, 3);
    world.clients.writing = false;
    world.run_ms(500);
    let idle: Vec<_> = (0..3).map(|rank| world.status(rank)).collect();
    for _ in 0..5_000 {
        world.run_ms(1);
        assert!((0..3).all(|rank| world.status(rank) == idle[rank]));
    }
    world.clients.writing = true;
    assert!(world.await_write() < Duration::from_millis(40));
}

#[test]
fn a_power_cut_of_all_three_with_one_disk_emptied_loses_nothing() {
    for emptied in 0..3 {
        let mut world = World::new(1, 3);
        world.run_ms(2_000);
        (0..3).for_each(|rank| world.crash(rank));
        world.servers[emptied].disk = Disk::default();
        (0..3).for_each(|rank| world.start(rank));
        assert!(world.settle() < Duration::from_secs(1));
        world.check();
    }
}

#[test]
fn a_restart_beside_a_dead_replica_waits_for_it_and_says_so() {
    let mut world = World::new(1, 3);
    world.crash(2);
    world.crash(1);
    world.start(1);
    world.run_ms(1_000);
    assert_eq!(problem(&world, 0), Some(Problem::WaitingFor(vec![2])));
    assert!(world.servers.iter().all(|server| server.readable_view(world.now).is_none()));
    world.start(2);
    world.check();
}

#[test]
fn two_empty_disks_wait_for_an_operator() {
    let mut world = World::new(1, 3);
    world.clients.writing = false;
    world.run_ms(200);
    for rank in [0, 1] {
        world.crash(rank);
        world.servers[rank].disk = Disk::default();
        world.start(rank);
    }
    world.clients.writing = true;
    expect_busy(&mut world);
    assert_eq!(problem(&world, 2), Some(Problem::DisksLost(vec![0, 1])));
    world.force(2);
    world.check();
}

/// The third was away for the last writes, and then lost its memory too. All that is left is on its
/// disk.
#[test]
fn two_bad_disks_wait_for_an_operator_if_the_third_remembers_more_of_them() {
    for (seed, is_one_empty) in (0..12).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(seed, 3);
        let third = seed as usize % 3;
        let [first, second] = [(third + 1) % 3, (third + 2) % 3];
        let mut copies = [first, second].map(|rank| world.servers[rank].disk.clone());
        if is_one_empty {
            copies[0] = Disk::default();
        }
        world.run_ms(300);
        world.crash(third);
        world.await_write();
        world.clients.writing = false;
        world.run_ms(200);
        (0..3).for_each(|rank| world.crash(rank));
        let current = world.servers[first].disk.clone();
        [world.servers[first].disk, world.servers[second].disk] = copies;
        (0..3).for_each(|rank| world.start(rank));
        world.run_ms(1_000);
        for rank in 0..3 {
            let Some(Problem::DisksLost(lost)) = problem(&world, rank) else {
                panic!("seed {seed}: it goes on without saved writes")
            };
            assert!(lost.len() == 2 && !lost.contains(&third));
        }
        world.crash(first);
        world.servers[first].disk = current;
        world.start(first);
        world.clients.writing = true;
        world.check();
    }
}

#[test]
fn a_replica_that_was_away_during_the_choice_gives_up_its_own_history() {
    for (seed, stays_up) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(seed, 3);
        // Replicas 0 and 1 get far ahead of 2. Then 0 is cut off, and 1 loses its disk.
        world.servers[2].paused_until = world.now + Duration::from_secs(2);
        world.network.cut[0][2] = true;
        world.run_ms(2_000);
        (world.network.cut[0], world.network.cut[1][0], world.network.cut[2][0]) =
            ([true; 4], true, true);
        world.crash(1);
        if !stays_up {
            world.crash(0);
        }
        world.run_ms(1_000);
        world.servers[1].disk = Disk::default();
        world.start(1);
        world.run_ms(500);
        world.force(2);
        // Saved writes are lost, as the operator was warned. Check only what is written from here
        // on.
        world.clients = Clients::new(3, &mut world.random);
        world.clients.writing = false;
        world.run_until("two are ready", |world| {
            (1..3).all(|rank| world.status(rank).unwrap().ready)
        });
        crate::faults::heal(&mut world);
        world.run_ms(100);
        world.settle();
        (0..3).for_each(|rank| world.crash(rank));
        crate::faults::heal(&mut world);
        world.settle();
        let value = |rank: usize| {
            world.servers[rank].readable_view(world.now).unwrap().get(&[0]).unwrap().value.to_vec()
        };
        assert!(value(0) == value(2) && value(1) == value(2) && !value(2).is_empty());
    }
}

#[test]
fn a_leader_whose_disk_fills_or_hangs_hands_over() {
    let mut world = World::new(1, 3);
    world.replica(0).set_room(Room { disk: false, memory: true });
    world.run_until("another leads", |world| leader(world) == Some(1));
    world.await_write();
    world.replica(0).set_room(Room { disk: true, memory: true });
    world.run_until("the first leads", |world| leader(world) == Some(0));
    world.run_ms(1_000);
    world.servers[0].disk_hangs_until = world.now + Duration::from_secs(3);
    assert!(world.await_write() < Duration::from_millis(400));
    world.run_ms(3_000);
    world.check();
}

#[test]
fn a_write_waits_for_any_two_disks_and_never_for_fewer() {
    let hang = |world: &mut World, rank: usize| {
        world.servers[rank].disk_hangs_until = world.now + Duration::from_secs(3);
    };
    for slow in 0..3 {
        let mut world = World::new(1, 3);
        world.run_ms(1_000);
        hang(&mut world, slow);
        assert!(world.await_write() < Duration::from_millis(20));
        assert_eq!(leader(&world), Some(0));
        world.run_until("a working disk leads", |world| {
            leader(world).is_some_and(|leader| leader != slow)
        });
        world.await_write();

        hang(&mut world, (slow + 1) % 3);
        let first = world.clients.sent.len();
        world.run_ms(500);
        assert_eq!(world.saved_since(first), 0);
        (0..3).for_each(|rank| world.crash(rank));
        crate::faults::heal(&mut world);
        world.check();
    }
}

#[test]
fn a_leader_that_is_about_to_stop_hands_over_for_good() {
    let mut world = World::new(1, 3);
    world.run_until("the first leads", |world| leader(world) == Some(0));
    world.replica(0).prepare_to_stop();
    world.run_until("another leads", |world| leader(world) == Some(1));
    for _ in 0..300 {
        world.run_ms(10);
        assert_eq!(leader(&world), Some(1));
    }
    world.crash(0);
    assert!(world.await_write() < Duration::from_millis(40));
}

#[test]
fn full_disks_or_memory_refuse_writes_and_keep_reads() {
    let (no_disk, no_memory) =
        (Room { disk: false, memory: true }, Room { disk: true, memory: false });
    for (room, full, expected) in
        [(no_disk, 1..3, Problem::DiskFull), (no_memory, 2..3, Problem::MemoryFull)]
    {
        let mut world = World::new(1, 3);
        full.clone().for_each(|rank| world.replica(rank).set_room(room));
        expect_busy(&mut world);
        assert_eq!(problem(&world, 0), Some(expected));
        assert!(world.servers.iter().all(|server| server.readable_view(world.now).is_some()));
        full.for_each(|rank| world.replica(rank).set_room(Room { disk: true, memory: true }));
        world.check();
    }
}

#[test]
fn the_log_on_disk_stays_bounded_while_a_replica_is_away() {
    let mut world = World::new(1, 3);
    world.crash(2);
    world.run_ms(30_000);
    assert!(world.status(0).unwrap().applied > 5_000 && world.servers[0].disk.entries.len() < 500);
    world.start(2);
    world.check();
    assert_eq!(world.servers[2].snapshots_installed, 1);
}
