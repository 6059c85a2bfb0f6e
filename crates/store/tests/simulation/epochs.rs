//! Founding, and an operator's choices.

use std::task::Poll;
use std::time::Duration;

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
            // All of a world's epochs have one nonce, so the next has the name of an earlier one.
            world.rules = None;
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
        Poll::Ready(Err(ReplicaChanged))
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

/// An operator who is asked for another choice makes one, and that would undo the first.
#[test]
fn a_replica_that_was_chosen_asks_for_no_other_choice_while_the_shard_forms_again() {
    for empties_both in [false, true] {
        let mut world = World::new(1, 3);
        empty(&mut world, 1);
        if empties_both {
            empty(&mut world, 2)
        } else {
            world.crash(2)
        }
        world.run_ms(1_000);
        let asks = |world: &World| problem(world, 0).is_some_and(|it| it.needs_operator());
        assert!(asks(&world));
        world.force(0);
        while !world.status(1).unwrap().ready {
            assert!(!asks(&world), "{:?}", problem(&world, 0));
            world.run_ms(1);
        }
    }
}

#[test]
#[ignore = "known bug: a-restart-undoes-a-fresh-trust"]
fn a_chosen_replica_that_restarts_while_it_fills_its_peers_needs_no_second_choice() {
    for are_peers_filled in [true, false] {
        let mut world = World::new(1, 3);
        (1..3).for_each(|rank| empty(&mut world, rank));
        world.run_ms(1_000);
        world.force(0);
        let are_all_ready = |world: &World| (0..3).all(|rank| world.status(rank).unwrap().ready);
        world.run_until("it leads", |world| world.status(0).unwrap().leads);
        if are_peers_filled {
            world.run_ms(2_000);
        }
        assert_eq!(are_all_ready(&world), are_peers_filled);
        world.kill(0);
        world.start(0);
        world.run_ms(5_000);
        assert!(are_all_ready(&world), "filled: {are_peers_filled}; {:?}", problem(&world, 0));
    }
}

/// Kills a server in the instant after its disk has taken the snapshot that it is writing, if any.
fn expect_whole_after_a_kill(world: &mut World, rank: usize) {
    let (before, last_index) =
        (world.servers[rank].disk.snapshot.clone(), world.status(rank).unwrap().last_index);
    world.run_ms(100);
    world.servers[rank].finish_snapshot_unnoticed();
    world.kill(rank);
    world.start(rank);
    let status = world.status(rank).unwrap();
    assert!(before.is_some(), "its log is not compacted");
    assert!(
        status.disk == oncue_store::Disk::Whole && status.last_index >= last_index,
        "{status:?}"
    );
}

#[test]
fn a_replica_that_is_chosen_again_does_not_void_the_snapshot_that_it_is_writing() {
    let mut world = World::new(1, 3);
    world.run_ms(4_000);
    world.crash(2);
    world.servers[0].snapshot_save_time = Duration::from_secs(10);
    empty(&mut world, 1);
    world.clients.writing = false;
    world.run_ms(11_000);
    world.force(0);
    world.run_until("it goes on", |world| world.status(1).unwrap().ready);
    world.crash(1);
    world.force(0);
    expect_whole_after_a_kill(&mut world, 0);
}

/// Replica 2 is being sent a snapshot, and its sender dies. It is chosen while it writes that, or
/// once it has written it.
#[test]
fn a_chosen_replica_does_not_depend_on_a_leaders_snapshot_that_it_has_voided() {
    for wait_ms in [0, 130_000] {
        let mut world = World::new(1, 3);
        world.run_ms(4_000);
        world.kill(2);
        world.run_ms(30_000);
        world.servers[2].snapshot_save_time = Duration::from_secs(120);
        world.start(2);
        world.run_until("it writes one", |world| world.servers[2].snapshot_saved_at > world.now);
        (0..2).for_each(|rank| world.crash(rank));
        world.clients.writing = false;
        world.run_ms(wait_ms);
        world.force(2);
        expect_whole_after_a_kill(&mut world, 2);
    }
}
