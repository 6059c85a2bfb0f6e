//! No copy is given up before its replacement is whole, whenever an operator begins an epoch.

use oncue_store::{Epoch, Headroom, NewEpoch, Problem, Time};
use rand::Rng;

use crate::disk::Disk;
use crate::faults::{Faults, heal};
use crate::moves::Mover;
use crate::scenarios::{leader, problem};
use crate::steward::Steward;
use crate::world::World;

pub(crate) fn stop_epoch(world: &mut World) {
    for server in &mut world.servers {
        server.epoch = server.epoch.next(0).unwrap();
        server.take_map(server.map);
    }
}

/// Stops the present epoch, and begins another from the most advanced log that runs.
fn trust_the_best(world: &mut World) {
    stop_epoch(world);
    let end = |&rank: &usize| world.status(rank).map(|it| (it.last_term, it.last_index));
    world.force((0..3).max_by_key(end).unwrap());
}

/// Replica 2 is dead, and lacks saved writes. The other two have restarted, and wait for it.
/// Replica 0 has further entries, which were never saved.
fn stopped_pair(seed: u64) -> World {
    let mut world = World::new(seed, 3);
    world.run_until("the first leads", |world| leader(world) == Some(0));
    world.kill(2);
    world.run_ms(300);
    world.network.severed.insert((0, 1));
    world.run_ms(40);
    world.clients.writing = false;
    (0..2).for_each(|rank| world.kill(rank));
    world.network.severed.clear();
    (0..2).for_each(|rank| world.start(rank));
    world.run_ms(300);
    assert!(world.status(0).unwrap().last_index > world.status(1).unwrap().last_index);
    world
}

#[test]
fn a_log_that_is_a_prefix_of_the_chosen_one_is_kept_and_any_other_is_set_aside() {
    for chosen in 0..2 {
        let mut world = stopped_pair(1);
        world.force(chosen);
        world.settle();
        let other = &world.servers[1 - chosen];
        assert_eq!((other.disk.set_aside, other.snapshots_installed), (chosen, chosen as u64));
        world.clients.writing = true;
        world.start(2);
        world.check();
    }
}

#[test]
fn the_chosen_disk_can_be_lost_at_any_moment_of_the_new_epoch() {
    for (seed, wait_ms) in (0..).zip((0..360).step_by(3)) {
        let (mut world, chosen) = (stopped_pair(seed), seed as usize % 2);
        world.force(chosen);
        world.clients.writing = true;
        world.run_ms(wait_ms);
        world.swap_disk(chosen, Disk::default());
        if seed % 4 >= 2 {
            world.crash(1 - chosen);
        }
        (0..3).for_each(|rank| world.start(rank));
        world.run_ms(500);
        trust_the_best(&mut world);
        world.check();
    }
}

#[test]
fn a_replica_with_no_memory_for_two_copies_keeps_its_own_until_two_others_are_whole() {
    let mut world = stopped_pair(1);
    world.replica(0).set_headroom(Headroom { snapshot_bytes_max: 1, ..Headroom::default() });
    let log_end = world.status(0).unwrap().log_end();
    world.force(1);
    world.run_ms(1_000);
    assert_eq!(problem(&world, 0), Some(Problem::MemoryFull));
    assert_eq!(world.status(0).unwrap().log_end(), log_end);
    world.start(2);
    world.run_until("it makes room", |world| world.servers[0].disk.set_aside == 1);
    world.replica(0).set_headroom(Headroom::default());
    world.clients.writing = true;
    world.check();
}

#[test]
fn a_log_says_in_which_epoch_it_was_last_written_even_if_damage_cuts_it_back() {
    let mut world = stopped_pair(1);
    let inherited = world.status(0).unwrap().last_index;
    world.servers[1].fails_snapshots = true;
    world.force(0);
    world.settle();
    assert_eq!(world.status(1).unwrap().written_in, (2, 2));
    (0..2).for_each(|rank| world.crash(rank));
    world.servers[1].disk.entries.split_off(&inherited);
    world.start(1);
    let status = world.status(1).unwrap();
    assert_eq!((status.epoch.number, status.written_in), (2, (1, 1)));
}

/// The other has as good a log and the lower rank, so it stands too. Their requests cross.
#[test]
fn the_chosen_one_of_two_replicas_wins_although_the_other_keeps_standing_with_it() {
    for (seed, delay_ms) in (0..).zip((0..100).step_by(5)) {
        let mut world = World::new(seed, 2);
        world.clients.writing = false;
        world.run_ms(500);
        let delay = Time::from_millis(delay_ms);
        (world.network.queues[0][1], world.network.queues[1][0]) = (delay, delay);
        stop_epoch(&mut world);
        world.force(1);
        world.settle();
    }
}

/// The leader saves writes with the leaver and the newcomer, and then both it and the newcomer lose
/// their disks.
#[test]
fn the_last_writes_of_a_leaver_are_copied_only_once_an_epoch_is_awaited() {
    for seed in 0..10 {
        let mut world = World::new(seed, 3);
        world.run_until("the first leads", |world| leader(world) == Some(0));
        let mut mover = Mover::new(&world);
        let old = world.servers[1].disk.clone();
        world.run_ms(10);
        world.clients.writing = false;
        let newcomer = mover.begin(&mut world, 2);
        mover.tell_all(&mut world);
        world.run_until("it has moved", |world| world.status(newcomer).unwrap().ready);
        world.crash(0);
        for (index, disk) in [(1, old), (newcomer, Disk::default())] {
            world.swap_disk(index, disk);
            world.start(index);
        }
        let seen = world.status(1).unwrap().log_end();
        world.run_ms(500);
        let leavers = world.status(2).unwrap().log_end();
        assert!(seen < leavers && world.status(1).unwrap().log_end() == seen, "seed {seed}");

        let order = NewEpoch { epoch: Epoch::FIRST.next(0).unwrap(), roster: None, seen };
        assert!(world.replica(1).await_epoch(order).is_pending());
        world.run_until("it has them", |world| world.status(1).unwrap().log_end() == leavers);
        world.crash(2);
        world.force(1);
        world.clients.writing = true;
        world.check();
    }
}

/// Random faults, while an operator keeps trusting the best log of any two good disks. Returns how
/// many epochs were begun, how many copies set aside, and how many writes saved.
pub(crate) fn run(seed: u64) -> [u64; 3] {
    run_beside(Vec::new(), seed)
}

pub(crate) fn run_beside(stewards: Vec<Steward>, seed: u64) -> [u64; 3] {
    let (mut world, mut faults, mut epochs) = (World::new(seed, 3), Faults::default(), 0);
    (world.stewards, world.proof_odds) = (stewards, 0.5);
    while world.now.as_secs() < 8 {
        faults.strike(&mut world);
        let is_good = |&rank: &usize| world.status(rank).is_some() && faults.bad_disk != Some(rank);
        let is_stalled = world.servers.iter().any(|it| it.disk_hangs_until > world.now);
        if (0..3).filter(is_good).count() >= 2 && !is_stalled && world.random.random_bool(0.15) {
            trust_the_best(&mut world);
            epochs += 1;
        }
        let gap_ms = world.random.random_range(0..[100, 400][seed as usize % 2]);
        world.run_ms(gap_ms);
    }
    heal(&mut world);
    world.run_ms(3_000);
    if (0..3).all(|rank| problem(&world, rank).is_some_and(|it| it.needs_operator())) {
        trust_the_best(&mut world);
    }
    world.check();
    let set_aside = world.servers.iter().map(|it| it.disk.set_aside as u64).sum();
    [epochs, set_aside, world.saved_since(0) as u64]
}
