//! A pair that has lost its third, on hosts that have somebody outside the shard to ask.

use std::time::Duration;

use oncue_store::{Problem, WARRANT_WAIT, WarrantNeed};

use crate::forks::past;
use crate::rollbacks::PAIR;
use crate::scenarios::problem;
use crate::world::World;

fn world_with(seed: u64, need: WarrantNeed) -> World {
    let mut world = past(seed, 0);
    (0..3).for_each(|rank| world.replica(rank).set_warrant_need(need));
    world.clients.writing = true;
    world.run_ms(1_000);
    world
}

fn run_beside_an_outsider(world: &mut World, ms: u32, check: impl Fn(&mut World)) {
    for _ in 0..ms / 100 {
        for rank in PAIR {
            if world.status(rank).unwrap().wants_warrant {
                let asked_at = world.now + world.servers[rank].clock_offset;
                world.replica(rank).take_warrant(asked_at);
            }
        }
        world.run_ms(100);
        check(world);
    }
}

fn assert_stands_still(world: &mut World) {
    let first = world.clients.sent.len();
    for _ in 0..2_000 {
        world.run_ms(1);
        assert!(PAIR.iter().all(|&rank| !world.status(rank).unwrap().ready));
    }
    assert_eq!(world.saved_since(first), 0);
    assert_eq!(problem(world, 0), Some(Problem::Unwarranted(vec![2])));
}

#[test]
fn a_pair_that_is_cut_off_from_everybody_stops_before_an_operator_has_waited() {
    for seed in 0..4 {
        let mut world = world_with(seed, WarrantNeed::Always);
        world.network.severed.extend([(0, 2), (1, 2), (2, 0), (2, 1)]);
        let serves = |world: &mut World| assert!(world.status(0).unwrap().ready);
        run_beside_an_outsider(&mut world, seed as u32 * 1_700, serves);
        world.run_ms(WARRANT_WAIT.as_millis() as _);
        assert_stands_still(&mut world);
        world.network.severed.clear();
        world.await_write();
        world.check();
    }
}

#[test]
fn a_pair_whose_disks_were_replaced_stops_like_any_other() {
    for seed in 0..4 {
        let mut world = world_with(seed, WarrantNeed::Always);
        for rank in PAIR {
            world.crash(rank);
            world.swap_disk(rank, Default::default());
            world.start(rank);
            world.replica(rank).set_warrant_need(WarrantNeed::Always);
            world.run_until("it is ready", |world| world.status(rank).unwrap().ready);
            world.run_ms(3_000);
        }
        world.network.severed.extend([(0, 2), (1, 2), (2, 0), (2, 1)]);
        world.run_ms(WARRANT_WAIT.as_millis() as _);
        assert_stands_still(&mut world);
        world.network.severed.clear();
        world.await_write();
        world.check();
    }
}

#[test]
fn a_pair_that_wakes_from_a_long_pause_serves_only_once_somebody_has_answered() {
    for need in [WarrantNeed::AfterPauses, WarrantNeed::Always] {
        let mut world = world_with(0, need);
        world.network.severed.extend([(0, 2), (1, 2), (2, 0), (2, 1)]);
        let until = world.now + WARRANT_WAIT;
        PAIR.into_iter().for_each(|rank| world.servers[rank].paused_until = until);
        world.run_ms(WARRANT_WAIT.as_millis() as _);
        assert_stands_still(&mut world);
        run_beside_an_outsider(&mut world, 100, |_| {});
        world.await_write();
    }
}

#[test]
fn a_pair_whose_third_is_written_off_holds_no_recovery_election_without_a_warrant() {
    for seed in 0..4 {
        let mut world = world_with(seed, WarrantNeed::Always);
        (0..3).for_each(|rank| world.crash(rank));
        for rank in PAIR {
            let server = &mut world.servers[rank];
            (server.written_off, server.warrant_need) = (Some(2), WarrantNeed::Always);
            world.start(rank);
        }
        assert_stands_still(&mut world);
        run_beside_an_outsider(&mut world, 1_000, |_| {});
        world.await_write();
        world.start(2);
        world.check();
    }
}

#[test]
fn a_pair_with_one_kind_of_outsider_needs_no_word_while_it_runs() {
    let mut world = world_with(0, WarrantNeed::AfterPauses);
    world.crash(0);
    world.run_ms(5_000);
    assert!(world.await_write() < Duration::from_millis(200));
}

#[test]
fn three_replicas_need_no_outsider_and_replace_a_leader_as_quickly() {
    for seed in 0..4 {
        let mut world = world_with(seed, WarrantNeed::Always);
        world.clients.writing = seed % 2 == 0;
        for _ in 0..400 {
            world.run_ms(10);
            assert!((0..3).all(|rank| !world.status(rank).unwrap().wants_warrant), "seed {seed}");
        }
        world.clients.writing = true;
        world.crash(0);
        assert!(world.await_write() < Duration::from_millis(200), "seed {seed}");
    }
}

#[test]
fn a_pause_from_before_there_was_an_outsider_needs_no_word() {
    let mut world = world_with(0, WarrantNeed::Never);
    world.crash(2);
    let until = world.now + WARRANT_WAIT;
    PAIR.into_iter().for_each(|rank| world.servers[rank].paused_until = until);
    world.run_ms(WARRANT_WAIT.as_millis() as _);
    world.await_write();
    PAIR.into_iter()
        .for_each(|rank| world.replica(rank).set_warrant_need(WarrantNeed::AfterPauses));
    world.run_ms(2_000);
    assert!(PAIR.iter().all(|&rank| world.status(rank).unwrap().ready));
}

#[test]
#[ignore = "known bug: the-lead-goes-to-a-replica-without-a-lease"]
fn the_lead_stays_with_the_only_replica_that_gets_warrants() {
    let mut world = world_with(0, WarrantNeed::Always);
    world.crash(2);
    let (mut handovers, mut has_led) = (0, false);
    for _ in 0..1_200 {
        if world.status(1).unwrap().wants_warrant {
            let asked_at = world.now + world.servers[1].clock_offset;
            world.replica(1).take_warrant(asked_at);
        }
        world.run_ms(10);
        let leads = world.status(1).unwrap().leads;
        handovers += u32::from(std::mem::replace(&mut has_led, leads) && !leads);
    }
    assert!(handovers <= 1, "it gave up the lead {handovers} times in 12 s");
}
