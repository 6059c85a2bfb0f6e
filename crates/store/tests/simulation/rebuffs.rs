//! A pair that was frozen while the shard replaced or overruled it, and that nobody sends to.

use std::time::Duration;

use oncue_store::{Problem, WarrantNeed, decode, encode};

use crate::disk::Disk;
use crate::forks::past;
use crate::network::Packet;
use crate::rollbacks::{PAIR, go_on_from_copies};
use crate::scenarios::problem;
use crate::world::World;

fn replace(real: &mut World) {
    real.clients.writing = true;
    go_on_from_copies(real, false);
}

fn overrule(real: &mut World) {
    real.kill(0);
    real.swap_disk(1, Disk::default());
    real.start(1);
    real.force(2);
    real.settle();
}

/// Demands that the former pair saves nothing, and answers no read.
fn wake_after(seed: u64, deed: fn(&mut World), is_third_in_reach: bool) -> World {
    let [mut real, mut world] = [(); 2].map(|()| past(seed, 0));
    deed(&mut real);
    world.fork(seed);
    world.servers[2].process = None;
    if !is_third_in_reach {
        // As among four servers, since among three no rule could stop it.
        PAIR.into_iter().for_each(|rank| world.replica(rank).set_warrant_need(WarrantNeed::Always));
    }
    let until = world.now + Duration::from_secs(1);
    PAIR.into_iter().for_each(|rank| world.servers[rank].paused_until = until);
    world.run_ms(999);
    let (first, mut rebuffs) = (world.clients.sent.len(), Vec::new());
    (world.clients.writing, world.overheard) = (true, Some(Vec::new()));
    for step in 1..2_000 {
        world.run_ms(1);
        for packet in world.overheard.replace(Vec::new()).unwrap() {
            let Packet::Envelope { from: to, to: 2, bytes } = packet else { continue };
            let rebuff = real.replica(2).rebuff(to, &decode(&bytes).unwrap());
            rebuffs.extend(rebuff.filter(|_| is_third_in_reach).map(|it| (to, encode(&it))));
        }
        // They come with a later call, by when an election would be long over.
        for (to, bytes) in rebuffs.extract_if(.., |_| step % 250 == 0) {
            world.servers[to].deliver(Packet::Envelope { from: 2, to, bytes }, world.now);
        }
        assert!(PAIR.iter().all(|&rank| !world.status(rank).unwrap().ready), "seed {seed}");
    }
    assert_eq!(world.saved_since(first), 0, "seed {seed}");
    world
}

#[test]
fn a_replaced_pair_that_wakes_is_stopped_by_its_third_before_it_answers() {
    (0..10).for_each(|seed| drop(wake_after(seed, replace, true)));
}

#[test]
fn an_overruled_pair_that_wakes_is_stopped_by_its_third_before_it_answers() {
    for seed in 0..10 {
        assert_eq!(problem(&wake_after(seed, overrule, true), 0), Some(Problem::MapLacksEpoch));
    }
}

#[test]
#[ignore = "known bug: a-pair-that-reaches-nobody-serves-on"]
fn a_replaced_pair_that_reaches_nobody_saves_nothing() {
    wake_after(0, replace, false);
}

/// To the pair, this is the same as being replaced or overruled, and reaching nobody.
#[test]
fn a_sound_pair_that_wakes_beside_a_dead_third_goes_on() {
    let mut world = past(0, 0);
    world.crash(2);
    let until = world.now + Duration::from_secs(1);
    PAIR.into_iter().for_each(|rank| world.servers[rank].paused_until = until);
    world.run_ms(1_000);
    world.clients.writing = true;
    assert!(world.await_write() < Duration::from_millis(500));
    world.check();
}
