//! Replicas that are up to the longest round trip apart.

use std::time::Duration;

use oncue_store::{ROUND_TRIP_MAX, WarrantNeed};

use crate::moves::Mover;
use crate::scenarios::leader;
use crate::world::World;

/// All are far from each other, or only one is from the others.
fn far_world(seed: u64) -> World {
    let mut world = World::new(seed, 3);
    (0..3).for_each(|rank| world.servers[rank].need_warrants(WarrantNeed::AfterPauses));
    world.network.distances = match seed as usize % 6 {
        rank @ 0..3 => std::array::from_fn(|it| ROUND_TRIP_MAX * u32::from(it == rank)),
        _ => [ROUND_TRIP_MAX / 2; 3],
    };
    world.clients.writing = (seed / 6).is_multiple_of(2);
    world.run_ms(5_000);
    world
}

fn all_answer(world: &World) -> bool {
    let mut running = world.servers.iter().filter(|it| it.process.is_some());
    running.all(|server| server.readable_view(world.now).is_some())
}

fn come_near_and_check(mut world: World) {
    (world.network.distances, world.clients.writing) = (Default::default(), true);
    world.check();
}

#[test]
fn far_replicas_keep_their_leader_and_answer_without_a_break() {
    for seed in 0..24 {
        let mut world = far_world(seed);
        let term = world.status(0).unwrap().last_term;
        for _ in 0..10_000 {
            world.run_ms(1);
            assert!(all_answer(&world) && leader(&world) == Some(0), "seed {seed}");
        }
        assert_eq!(world.status(0).unwrap().last_term, term, "seed {seed}");
        come_near_and_check(world);
    }
}

#[test]
fn far_replicas_replace_a_dead_leader_and_give_the_lead_back() {
    let mut times = Vec::new();
    for seed in 0..48 {
        let mut world = far_world(seed);
        let term = world.status(0).unwrap().last_term;
        world.crash(0);
        let took = world.run_until("another leads", |world| {
            (1..3).all(|rank| world.status(rank).unwrap().last_term > term)
        });
        times.push(took.as_millis());
        world.start(0);
        world.run_until("the first leads", |it| leader(it) == Some(0) && all_answer(it));
        come_near_and_check(world);
    }
    // A few votes in a hundred are split, and each of those takes a second more.
    times.sort_unstable();
    assert!(times[40] < 1_500 && times[47] < 5_000, "{times:?}");
}

#[test]
fn far_replicas_recover_from_a_power_cut_and_move() {
    for seed in 0..24 {
        let mut world = far_world(seed);
        (0..3).for_each(|rank| world.crash(rank));
        (0..3).for_each(|rank| world.start(rank));
        let took = world.settle();
        assert!(took < Duration::from_secs(4), "seed {seed}: {took:?}");
        let mut mover = Mover::new(&world);
        mover.begin(&mut world, seed as usize / 2 % 3);
        mover.tell_all(&mut world);
        mover.await_settled(&mut world);
        assert_eq!(mover.made, 1, "seed {seed}");
        come_near_and_check(world);
    }
}

#[test]
#[ignore = "known bug: a-slow-server-keeps-the-lead"]
fn a_leader_whose_inbound_link_has_a_standing_queue_hands_over() {
    let mut world = World::new(0, 3);
    world.settle();
    assert!(world.status(0).unwrap().leads);
    world.clients.writing = true;
    // The queue grows slowly, so that nobody hears a silence.
    for queue_ms in 1..=400 {
        (1..4).for_each(|from| world.network.queues[from][0] = Duration::from_millis(queue_ms));
        world.run_ms(10);
    }
    world.run_ms(30_000);
    assert!(!world.status(0).unwrap().leads, "it still leads, and each write takes over 400 ms");
}
