//! Reads go on beside two slow disks, since no election is begun that would wait for them.

use std::time::Duration;

use crate::world::World;

#[test]
fn reads_go_on_beside_the_slow_disks_of_a_leader_and_a_follower() {
    let flushes_ms = [(3_000, 3_000), (1_200, 1_200), (3_000, 1_100), (700, 3_000), (9_000, 9_000)];
    expect_reads(flushes_ms.into_iter().cycle().take(20).chain([(3_000, 900), (1_000, 300)]));
}

#[test]
#[ignore = "known bug: two-slow-disks-stop-reads"]
fn reads_go_on_while_a_far_slower_leader_hands_over_beside_a_slow_disk() {
    expect_reads(std::iter::repeat_n((3_000, 600), 24));
}

fn expect_reads(cases: impl Iterator<Item = (u64, u64)>) {
    for (seed, (leader_ms, follower_ms)) in (0..).zip(cases) {
        let mut world = World::new(seed, 3);
        world.run_ms(1_000 + 7 * seed);
        world.servers[0].flush_time = Some(Duration::from_millis(leader_ms));
        world.servers[1 + seed as usize % 2].flush_time = Some(Duration::from_millis(follower_ms));
        for _ in 0..8_000 {
            world.run_ms(1);
            let is_read = world.servers.iter().any(|it| it.readable_view(world.now).is_some());
            assert!(is_read, "seed {seed} at {:?}", world.now);
        }
        world.servers.iter_mut().for_each(|server| server.flush_time = None);
        world.check();
    }
}

#[test]
fn a_leader_whose_disk_still_hangs_hands_over_once_both_others_work() {
    for seed in 0..10 {
        let mut world = World::new(seed, 3);
        world.run_ms(1_000 + 7 * seed);
        world.servers[0].disk_hangs_until = world.now + Duration::from_secs(6);
        world.servers[1 + seed as usize % 2].disk_hangs_until = world.now + Duration::from_secs(3);
        world.run_ms(3_000);
        assert!(world.await_write() < Duration::from_millis(400), "seed {seed}");
        world.check();
    }
}

#[test]
fn a_leader_whose_disk_hangs_hands_over_beside_one_that_is_merely_slow() {
    for (seed, follower_ms) in (0..9).zip([160, 250, 400].into_iter().cycle()) {
        let mut world = World::new(seed, 3);
        world.run_ms(1_000 + 7 * seed);
        world.servers[0].disk_hangs_until = world.now + Duration::from_secs(8);
        world.servers[1 + seed as usize % 2].flush_time = Some(Duration::from_millis(follower_ms));
        world.run_ms(7_000);
        assert!((1..3).any(|rank| world.status(rank).unwrap().leads), "seed {seed}");
        world.servers.iter_mut().for_each(|server| server.flush_time = None);
        world.check();
    }
}
