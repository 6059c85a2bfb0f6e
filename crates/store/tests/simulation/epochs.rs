//! Founding, and an operator's choices.

use std::task::Poll;

use oncue_store::{Epoch, NewEpoch, Problem, ReplicaChanged};

use crate::clients::Clients;
use crate::disk::Disk;
use crate::scenarios::{expect_busy, problem};
use crate::world::World;

fn empty(world: &mut World, rank: usize) {
    world.swap_disk(rank, Disk::default());
    world.start(rank);
}

#[test]
fn three_empty_disks_found_nothing() {
    let mut world = World::new(1, 3);
    (0..3).for_each(|rank| world.crash(rank));
    world.run_ms(100);
    (0..3).for_each(|rank| empty(&mut world, rank));
    expect_busy(&mut world);
    assert!((0..3).all(|rank| problem(&world, rank) == Some(Problem::WaitingForEpoch)));
    assert!(world.servers.iter().all(|server| server.readable_view(world.now).is_none()));
}

/// Replica 0 is chosen twice, and then replica 2, which has heard of neither choice. If the map was
/// set back meanwhile, the last choice even has a lower number than replica 0's. No replica can
/// tell that from being overruled, so the shard keeps its data and waits for another choice.
#[test]
fn a_replica_that_was_chosen_earlier_takes_nothing_from_a_later_choice() {
    for is_map_set_back in [false, true] {
        let mut world = World::new(1, 3);
        world.clients.writing = false;
        world.run_ms(200);
        world.crash(2);
        for _ in 0..2 {
            empty(&mut world, 1);
            world.force(0);
            world.settle();
        }
        world.crash(0);
        if is_map_set_back {
            world.servers.iter_mut().for_each(|server| server.epoch = Epoch::FIRST);
        }
        empty(&mut world, 1);
        world.start(2);
        world.force(2);
        world.clients = Clients::new(3, &mut world.random);
        world.await_write();
        world.start(0);
        world.run_ms(1_000);
        assert_eq!(world.status(0).unwrap().ready, !is_map_set_back);
        assert_eq!(world.servers[0].disk.set_aside, usize::from(!is_map_set_back));
        assert!((1..3).all(|rank| world.servers[rank].disk.set_aside == 0));
        if is_map_set_back {
            assert!((1..3).all(|rank| problem(&world, rank) == Some(Problem::MapLacksEpoch)));
            world.servers[2].epoch = world.status(2).unwrap().latest_epoch;
            let best = (1..3).max_by_key(|&rank| world.status(rank).unwrap().log_end());
            world.force(best.unwrap());
            world.settle();
        }
        world.await_write();
        world.crash(0);
        world.run_ms(1_000);
        world.await_write();
    }
}

#[test]
fn disks_of_an_earlier_epoch_stay_stopped_even_with_their_proofs() {
    let mut world = World::new(1, 3);
    (0..3).for_each(|rank| world.kill(rank));
    let former = [0, 1].map(|rank| world.servers[rank].disk.clone());
    (0..3).for_each(|rank| empty(&mut world, rank));
    world.clients = Clients::new(3, &mut world.random);
    world.force(0);
    world.await_write();
    world.crash(2);
    for (rank, disk) in former.into_iter().enumerate() {
        world.swap_disk(rank, disk);
        world.servers[rank].has_proof = true;
        world.start(rank);
    }
    for _ in 0..1_000 {
        world.run_ms(1);
        assert!((0..2).all(|rank| !world.status(rank).unwrap().leads));
    }
    assert!(world.servers.iter().all(|server| server.readable_view(world.now).is_none()));
}

#[test]
fn a_replica_that_was_emptied_after_it_was_chosen_declines() {
    let mut world = World::new(1, 3);
    let seen = world.status(0).unwrap().log_end();
    empty(&mut world, 0);
    let (clock, epoch) = (world.clock(0), Epoch::FIRST.next(0).unwrap());
    assert_eq!(
        world.replica(0).begin_epoch(NewEpoch { epoch, roster: None, seen }, clock),
        Err(ReplicaChanged)
    );
}

/// The operator's command ends after it has told replica 1, and no server's map has the epoch.
/// Replica 0 has rebooted, so the old epoch can go on only if replica 1 takes part.
#[test]
fn an_awaited_epoch_outlasts_a_restart_and_an_old_map() {
    for is_restarted in [false, true] {
        let mut world = World::new(1, 3);
        world.clients.writing = false;
        world.run_ms(200);
        world.crash(0);
        world.kill(2);
        let (epoch, seen) = (Epoch::FIRST.next(0).unwrap(), world.status(1).unwrap().log_end());
        let order = NewEpoch { epoch, roster: None, seen };
        assert_eq!(world.replica(1).await_epoch(order), Poll::Pending);
        world.run_ms(50);
        assert_eq!(world.replica(1).await_epoch(order), Poll::Ready(Ok(())));
        if is_restarted {
            world.kill(1);
            world.start(1);
        } else {
            let server = &mut world.servers[1];
            server.take_map(server.map);
        }
        [0, 2].into_iter().for_each(|rank| world.start(rank));
        world.clients.writing = true;
        let first = world.clients.sent.len();
        world.run_ms(2_500);
        assert_eq!(world.saved_since(first), 0, "restarted: {is_restarted}");
        assert_eq!(world.status(1).unwrap().latest_epoch, epoch);

        // The operator runs the command again, which takes an epoch after the awaited one.
        world.servers.iter_mut().for_each(|server| server.epoch = epoch);
        world.force(1);
        world.await_write();
    }
}

/// Replica 0 is chosen with an old disk. The power fails before it has written any snapshot in the
/// new epoch, and it comes back with one that holds the writes which were given up.
#[test]
fn a_snapshot_of_given_up_writes_is_void_from_the_moment_of_the_choice() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        // In half of the runs the old disk depends on a snapshot of its own.
        world.run_ms(seed % 2 * 4_000);
        let old = world.servers[0].disk.clone();
        world.run_until("it has another", |world| world.servers[0].disk.snapshot != old.snapshot);
        world.run_ms(4_000);
        world.clients.writing = false;
        world.run_ms(200);
        let given_up = world.servers[0].disk.snapshot.clone();
        (0..3).for_each(|rank| world.crash(rank));
        world.swap_disk(0, old);
        world.start(0);
        (1..3).for_each(|rank| empty(&mut world, rank));
        world.clients = Clients::new(3, &mut world.random);
        world.clients.writing = false;
        world.servers[0].fails_snapshots = true;
        world.force(0);
        world.settle();
        let value = |world: &World| {
            let view = world.servers[0].readable_view(world.now).unwrap();
            view.get(&[0]).unwrap().value.len()
        };
        let (chosen, chosen_index) = (value(&world), world.status(0).unwrap().applied);
        for snapshot in [world.servers[0].disk.snapshot.clone(), given_up] {
            let is_own = snapshot == world.servers[0].disk.snapshot;
            (0..3).for_each(|rank| world.crash(rank));
            (world.servers[0].disk.snapshot, world.servers[0].fails_snapshots) = (snapshot, is_own);
            (0..3).for_each(|rank| world.start(rank));
            let status = world.status(0).unwrap();
            assert!(!is_own || status.disk == oncue_store::Disk::Whole);
            assert!(status.applied < chosen_index + 100, "seed {seed}: given-up writes are back");
            world.settle();
            assert_eq!(value(&world), chosen, "seed {seed}");
        }
    }
}
