//! A leader that its peers hear, and its clients do not.

use std::time::Duration;

use crate::network::CLIENTS;
use crate::world::World;

fn leader(world: &World) -> Option<usize> {
    (0..3).find(|&rank| world.status(rank).unwrap().leads)
}

#[test]
fn a_leader_that_clients_cannot_reach_hands_over_and_tries_again_ever_more_rarely() {
    for seed in 0..3 {
        let mut world = World::new(seed, 3);
        world.run_ms(1_000);
        world.network.cut[CLIENTS][0] = true;
        assert!(world.await_write() < Duration::from_secs(1), "seed {seed}");
        let mut led_ms = 0;
        for _ in 0..80_000 {
            world.run_ms(1);
            led_ms += u64::from(leader(&world) == Some(0));
        }
        assert!((1..1_000).contains(&led_ms), "seed {seed}: {led_ms}");
        world.network.cut = Default::default();
        world.run_ms(13_000);
        assert_eq!(leader(&world), Some(0), "seed {seed}");
        world.check();
    }
}

#[test]
fn writers_that_are_merely_redirected_move_no_lead() {
    let mut world = World::new(0, 3);
    world.run_ms(1_000);
    let term = world.status(0).unwrap().last_term;
    for _ in 0..20 {
        // A writer whose attempt goes unanswered asks a follower next.
        (world.network.cut[CLIENTS][0], world.clients.writing) = (true, true);
        world.run_ms(30);
        world.network.cut = Default::default();
        world.run_ms(10);
        world.clients.writing = false;
        world.run_ms(700);
    }
    assert_eq!(world.status(0).unwrap().last_term, term);
}
