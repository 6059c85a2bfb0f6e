//! Envelopes that keep coming, but late, must not keep a replica answering with old values.

use std::time::Duration;

use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);
const TO_FOLLOWER: [(usize, usize); 2] = [(0, 2), (1, 2)];
const FROM_FOLLOWER: [(usize, usize); 2] = [(2, 0), (2, 1)];
const TO_LEADER: [(usize, usize); 2] = [(1, 0), (2, 0)];

/// A shard that rank 0 leads, and that nobody writes to.
fn idle_world(seed: u64) -> World {
    let mut world = World::new(seed, 3);
    world.clients.writing = false;
    world.run_ms(1_000);
    assert!(world.status(0).unwrap().leads);
    world
}

/// Lets a queue grow on these links, so slowly that nobody is taken to be away.
fn congest(world: &mut World, links: &[(usize, usize)], ms: u64) {
    for ms in 1..=ms {
        for &(from, to) in links {
            world.network.queues[from][to] = Duration::from_millis(ms);
        }
        world.run_ms(4);
    }
}

/// Writes for a while. Returns for how long after it was applied elsewhere a write was missed.
fn longest_miss(world: &mut World) -> Duration {
    world.clients.writing = true;
    let (first, mut applied, mut longest) = (world.clients.sent.len(), Vec::new(), Duration::ZERO);
    for _ in 0..5_000 {
        world.run_ms(1);
        let latest = (0..3).map(|rank| world.replica(rank).progress().position).max().unwrap();
        applied.push((latest, world.now));
        for view in world.servers.iter().filter_map(|server| server.readable_view(world.now)) {
            let missed = applied.get(applied.partition_point(|it| it.0 <= view.position()));
            longest = longest.max(missed.map_or(Duration::ZERO, |it| world.now - it.1));
        }
    }
    assert!(world.saved_since(first) > 100, "nothing was there to miss");
    longest
}

fn all_answer(world: &World) -> bool {
    world.servers.iter().all(|server| server.readable_view(world.now).is_some())
}

fn heal_and_check(mut world: World) {
    (world.network.queues, world.network.cut) = Default::default();
    assert!(world.run_until("all answer", all_answer) < SECOND);
    world.clients.writing = true;
    world.check();
}

#[test]
fn a_follower_behind_a_queue_misses_no_write_for_a_second() {
    let both_ways = [TO_FOLLOWER, FROM_FOLLOWER].concat();
    for links in [&TO_FOLLOWER[..], &FROM_FOLLOWER, &both_ways] {
        for ms in [300, 600, 850, 1_100, 3_000] {
            let mut world = idle_world(ms);
            congest(&mut world, links, ms);
            let missed_for = longest_miss(&mut world);
            assert!(missed_for < SECOND, "{missed_for:?} behind {ms} ms on {links:?}");
            heal_and_check(world);
        }
    }
}

#[test]
fn a_leader_behind_a_queue_misses_no_write_of_its_successor_for_a_second() {
    for ms in [300, 600, 850, 3_000] {
        let mut world = idle_world(ms);
        congest(&mut world, &TO_LEADER, ms);
        (world.network.cut[0][1], world.network.cut[0][2]) = (true, true);
        let missed_for = longest_miss(&mut world);
        assert!(missed_for < SECOND, "{missed_for:?} behind {ms} ms");
        heal_and_check(world);
    }
}

#[test]
fn sound_replicas_answer_without_a_break_through_losses_pauses_queues_and_handovers() {
    let watch = |world: &mut World, ms, what: &str| {
        for _ in 0..ms {
            world.run_ms(1);
            assert!(all_answer(world), "{what}, at {:?}", world.now);
        }
    };
    for seed in 0..8 {
        let mut world = idle_world(seed);
        world.clients.writing = seed % 2 == 0;
        // Two followers say nothing to each other, so the next leader has only an old echo.
        watch(&mut world, 3_000, "at rest");
        for rank in [0, 1, 2] {
            world.servers[rank].paused_until = world.now + Duration::from_millis(300);
            watch(&mut world, 2_000, "with a pause");
        }
        world.network.harm = 0.02;
        watch(&mut world, 3_000, "with losses");
        world.network.harm = 0.0;
        watch(&mut world, 1_000, "after losses");
        world.clients.writing = false;
        congest(&mut world, &[TO_FOLLOWER, FROM_FOLLOWER].concat(), 150);
        watch(&mut world, 2_000, "with short queues");
    }
}

#[test]
fn a_leader_behind_a_queue_hands_over_so_that_the_other_two_answer() {
    for (ms, is_written) in [(850, false), (1_100, false), (3_000, false), (1_100, true)] {
        let mut world = idle_world(ms);
        world.clients.writing = is_written;
        congest(&mut world, &TO_LEADER, ms);
        world.run_ms(5_000);
        for _ in 0..3_000 {
            world.run_ms(1);
            let answers = |rank: usize| world.servers[rank].readable_view(world.now).is_some();
            assert!(answers(1) && answers(2), "behind {ms} ms, with writes: {is_written}");
        }
        heal_and_check(world);
    }
}
