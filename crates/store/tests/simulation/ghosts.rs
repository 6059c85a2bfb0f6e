//! A shard's former servers, all of which may forget. The other simulations allow one bad disk
//! among all servers.

use std::time::Duration;

use rand::prelude::*;

use crate::disk::Disk;
use crate::moves::Mover;
use crate::world::World;

/// Moves the shard off its founders, and then lets them restart at random with their first map.
/// Says whether they made a second shard.
fn haunts(seed: u64, doubts: bool) -> bool {
    let mut world = World::new(seed, 3);
    let (first_map, mut mover) = (world.servers[0].map, Mover::new(&world));
    let copies = [0, 1, 2].map(|rank| world.servers[rank].disk.clone());
    // In half of the runs one has been frozen since before the moves, and so has no doubt.
    let frozen = seed.is_multiple_of(2).then(|| world.servers[0].process.take().expect("it runs"));
    for rank in 0..3 {
        mover.begin(&mut world, rank);
        mover.tell_all(&mut world);
        mover.await_settled(&mut world);
        world.settle();
    }
    world.rules.take_if(|_| !doubts);
    let forgetful = usize::from(frozen.is_some())..3;
    world.servers[0].process = frozen;
    // It takes a moment to find that it no longer leads.
    world.clients.writing = false;
    world.run_ms(1_000);
    let until = world.now + Duration::from_secs(5);
    while world.now < until {
        let index = world.random.random_range(forgetful.clone());
        world.crash(index);
        let server = &mut world.servers[index];
        server.disk = if world.random.random() { copies[index].clone() } else { Disk::default() };
        server.map = first_map;
        if world.random.random_bool(0.8) {
            world.start(index);
            world.replica(index).set_map_in_doubt(doubts);
        }
        for _ in 0..world.random.random_range(1..500) {
            world.run_ms(1);
            if (0..3).filter_map(|index| world.status(index)).any(|status| status.leads) {
                return true;
            }
        }
    }
    (0..3).for_each(|index| world.crash(index));
    world.clients.writing = true;
    world.check();
    false
}

#[test]
fn former_servers_make_a_second_shard_only_if_they_believe_their_map() {
    (0..40).for_each(|seed| assert!(!haunts(seed, true), "seed {seed}"));
    assert!([0, 1].iter().all(|first| (*first..40).step_by(2).any(|seed| haunts(seed, false))));
}
