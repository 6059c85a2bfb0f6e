//! A version that a client holds is never given to another value, however the log goes back.

use std::collections::BTreeSet;

use oncue_store::{Ending, Epoch, Reply};
use rand::prelude::*;

use crate::clients::Clients;
use crate::disk::Disk;
use crate::gateway::Gateway;
use crate::world::World;

/// Fails if two saved writes have one version, through all the leaders, moves and epochs of a run.
pub(crate) fn check(world: &World, gateways: &[Gateway]) {
    let counts = gateways.iter().flat_map(|it| &it.sent).filter_map(|sent| match sent.end {
        Some((Ending::Saved(Reply::Counted { cas, .. }), ..)) => Some(cas),
        _ => None,
    });
    let mut given = BTreeSet::new();
    for version in counts.chain(world.clients.versions()) {
        assert!(given.insert(version), "version {version} is given twice");
    }
}

/// Gives up saved writes again and again, by trusting an old or an empty disk, with changes of
/// leader in between. Returns how many versions were given.
pub(crate) fn run(seed: u64) -> [u64; 1] {
    let (mut world, mut given) = (World::new(seed, 3), BTreeSet::new());
    let mut kept = vec![Disk::default(), world.servers[0].disk.clone()];
    for _ in 0..4 {
        for _ in 0..world.random.random_range(1..3) {
            let versions = write(&mut world);
            assert!(versions.first() > given.last(), "a version may have come again");
            given.extend(versions);
            kept.push(world.servers[0].disk.clone());
            let rank = world.random.random_range(0..3);
            world.kill(rank);
            world.start(rank);
        }
        let trusted = kept.choose(&mut world.random).unwrap().clone();
        go_back_to(&mut world, &[trusted, Disk::default(), Disk::default()]);
        world.force(0);
    }
    [given.len() as u64]
}

/// Lets new clients write for a while, and returns the versions that they are given.
fn write(world: &mut World) -> BTreeSet<u64> {
    world.clients = Clients::new(3, &mut world.random);
    world.await_write();
    world.run_ms(300);
    world.clients.writing = false;
    world.run_ms(200);
    world.clients.versions().collect()
}

fn go_back_to(world: &mut World, disks: &[Disk; 3]) {
    world.rules = Some(Default::default());
    (0..3).for_each(|rank| world.swap_disk(rank, disks[rank].clone()));
    world.run_ms(1);
    world.clients = Clients::new(3, &mut world.random);
    world.clients.writing = false;
    (0..3).for_each(|rank| world.start(rank));
}

fn disks(world: &World) -> [Disk; 3] {
    [0, 1, 2].map(|rank| world.servers[rank].disk.clone())
}

#[test]
fn versions_of_a_forced_epoch_are_above_all_that_it_gave_up() {
    for (seed, is_founded_again) in (0..10).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(seed, 3);
        let kept = if is_founded_again { Disk::default() } else { world.servers[0].disk.clone() };
        let given_up = write(&mut world);
        go_back_to(&mut world, &[kept, Disk::default(), Disk::default()]);
        world.force(0);
        assert!(write(&mut world).first() > given_up.last(), "seed {seed}");
    }
}

#[test]
fn a_forced_epoch_begins_above_the_recorded_versions_of_many_lost_leaders() {
    for (seed, is_founded_again) in (0..4).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(seed, 3);
        let kept = if is_founded_again { Disk::default() } else { world.servers[0].disk.clone() };
        while world.status(0).unwrap().last_version < 3 << 26 {
            let leader = (0..3).find(|&it| world.status(it).unwrap().leads);
            leader.into_iter().for_each(|it| world.kill(it));
            (0..3).for_each(|it| world.start(it));
            world.await_write();
        }
        let recorded = world.status(0).unwrap().last_version;
        let given_up = write(&mut world);
        go_back_to(&mut world, &[kept, Disk::default(), Disk::default()]);
        let (chosen, next) = (world.status(0).unwrap(), Epoch::FIRST.next(0).unwrap());
        let epoch = next.past_version(recorded, (chosen.epoch, chosen.last_version));
        world.skipped_epochs = epoch.number - next.number;
        world.force(0);
        assert!(write(&mut world).first() > given_up.last(), "seed {seed}");
    }
}

#[test]
fn versions_do_not_repeat_when_an_epochs_number_does() {
    for seed in 0..10 {
        let mut world = World::new(seed, 3);
        let left = [world.servers[0].disk.clone(), Disk::default(), Disk::default()];
        let [first, second] = [(); 2].map(|()| {
            world.servers.iter_mut().for_each(|server| server.epoch = Epoch::FIRST);
            go_back_to(&mut world, &left);
            world.force(0);
            write(&mut world)
        });
        assert!(first.is_disjoint(&second), "seed {seed}");
    }
}

#[test]
fn versions_do_not_repeat_when_the_disks_go_back_unnoticed() {
    for seed in 0..10 {
        let mut world = World::new(seed, 3);
        write(&mut world);
        let old = disks(&world);
        let lost = write(&mut world);
        go_back_to(&mut world, &old);
        assert!(write(&mut world).is_disjoint(&lost), "seed {seed}");
    }
}
