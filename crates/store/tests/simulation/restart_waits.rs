//! One death and one restart, in the orders for which the restart rule makes a shard wait.

use std::time::Duration;

use crate::expiry::{expect_no_read, has_key, idle_world, set};
use crate::world::World;

#[test]
#[ignore = "known bug: a-restart-beside-a-dead-replica-waits"]
fn a_proved_restart_just_after_a_death_goes_on_at_once() {
    for seed in 0..30 {
        let mut world = World::new(seed, 3);
        let [dead, restarted] = [seed, seed + 1 + seed / 3 % 2].map(|rank| rank as usize % 3);
        world.crash(dead);
        world.await_write();
        world.kill(restarted);
        world.start(restarted);
        assert!(world.await_write() < Duration::from_millis(400), "seed {seed}");
        world.check();
    }
}

#[test]
#[ignore = "known bug: a-restart-beside-a-dead-replica-waits"]
fn two_replicas_with_sound_disks_serve_whichever_of_the_deaths_came_first() {
    for returning in [0, 2] {
        assert_eq!(has_key(&after_an_outage(returning), 1), Some(false), "{returning}");
    }
}

#[test]
fn an_outage_is_not_forgiven_a_value_whose_shard_then_waits_for_its_third() {
    for returning in [0, 2] {
        let mut world = after_an_outage(returning);
        world.start(2 - returning);
        expect_no_read(&mut world, 2_000);
        assert_eq!(has_key(&world, 1), Some(false), "{returning}");
    }
}

/// Replica 2 dies, and the leader just as it has saved a value. One is back when that is overdue.
fn after_an_outage(returning: usize) -> World {
    let mut world = idle_world();
    world.kill(2);
    set(&mut world, 0, "lock", Duration::from_secs(4));
    world.run_until("it is saved", |world| has_key(world, 0) == Some(true));
    world.kill(0);
    if returning == 2 {
        // So the next leader has yet to apply it.
        world.network.lose_all_in_flight();
    }
    world.run_ms(8_000);
    world.start(returning);
    expect_no_read(&mut world, 2_000);
    world
}

#[test]
fn a_leader_that_waits_beside_a_replica_that_lacks_its_last_write_takes_no_clock_from_it() {
    let mut world = idle_world();
    world.network.severed.extend([(0, 2), (2, 0), (1, 2), (2, 1)]);
    world.run_ms(3_000);
    let due_at = set(&mut world, 0, "lock", Duration::from_secs(2));
    // The next tick saves the news that it is committed.
    world.run_ms(600);
    world.kill(0);
    world.kill(1);
    world.network.severed.clear();
    world.start(0);
    world.run_ms(500);
    world.start(1);
    world.run_until("it shows the value", |world| has_key(world, 0) == Some(true));
    world.run_until("it has expired", |world| has_key(world, 0) == Some(false));
    assert!(world.now >= due_at, "it went {:?} early", due_at - world.now);
}
