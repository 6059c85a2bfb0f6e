//! An admission shuts out the disk before it, so one that cannot be committed must not be proposed.

use std::time::Duration;

use crate::server::Server;
use crate::world::World;

/// Replica 2's former machine boots again. It greets the others, who send only to its successor.
#[test]
fn a_former_machine_that_can_only_send_shuts_out_no_healthy_replica() {
    for (seed, has_proof) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(seed, 3);
        world.crash(2);
        let (disk, epoch) = (std::mem::take(&mut world.servers[2].disk), world.servers[2].epoch);
        world.start(2);
        world.settle();
        world.servers.push(Server { disk, epoch, has_proof, ..Server::new(2, 3) });
        world.start(3);
        for _ in 0..1_000 {
            world.run_ms(1);
            assert!(world.status(2).unwrap().ready, "seed {seed}: the successor was shut out");
        }
        world.crash(seed as usize / 2 % 2);
        assert!(world.await_write() < Duration::from_millis(400), "seed {seed}");
        world.crash(3);
        world.check();
    }
}

/// Replica 1 starts once without its mount, while replica 2 can save nothing.
#[test]
fn a_start_on_an_empty_disk_beside_a_full_one_does_not_shut_out_the_intact_disk() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        world.servers[2].disk_hangs_until = Duration::MAX;
        world.run_ms(1_500);
        world.kill(1);
        let intact = std::mem::take(&mut world.servers[1].disk);
        world.start(1);
        world.run_ms(1_000);
        world.swap_disk(1, intact);
        world.servers[1].has_proof = true;
        world.start(1);
        assert!(world.await_write() < Duration::from_secs(1), "seed {seed}");
        world.servers[2].disk_hangs_until = world.now;
        world.check();
    }
}
