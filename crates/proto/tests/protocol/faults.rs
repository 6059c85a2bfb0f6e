//! The promises, on a wire that does its worst. `ONCUE_SEED=n` repeats one run.

use oncue_proto::{Counters, Ending, Grants, Machine, Settings};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::workers::{OTHER_READ, READ, WRITE};
use crate::world::{Record, TIMEOUT, Weather, World, micros};

const CLIENTS: usize = 3;

pub(crate) fn seeds(count: u64) -> impl Iterator<Item = u64> {
    let chosen = std::env::var("ONCUE_SEED").ok().map(|seed| seed.parse().unwrap());
    chosen.map_or(0..count, |seed| seed..seed + 1).inspect(|seed| println!("ONCUE_SEED={seed}"))
}

fn world(seed: u64) -> World {
    let grants = [Grants::Cpu, Grants::Size, Grants::SizeEarly, Grants::None][seed as usize % 4];
    let mtu = [1500, 9000, 576][seed as usize % 3];
    World::new(seed, Settings { grants, mtu, ..Settings::default() }, CLIENTS)
}

fn random_call(world: &mut World) -> usize {
    let mut size = || {
        let longest = *[50, 50, 2000, 2000, 20_000, 150_000].choose(&mut world.random).unwrap();
        world.random.random_range(0..longest)
    };
    let (sizes, client) = ((size(), size()), world.random.random_range(0..CLIENTS));
    let method = *[READ, WRITE, OTHER_READ].choose(&mut world.random).unwrap();
    world.call(client, method, sizes)
}

pub(crate) fn assert_promises(world: &mut World) {
    world.assert_drains();
    for record in &world.records {
        let (ended_at, ending) = record.ending.as_ref().unwrap();
        assert!(*ended_at <= record.started_at + TIMEOUT);
        assert!(!record.is_write || record.runs.len() <= 1, "a write ran twice");
        assert!(
            !record.is_write || !matches!(ending, Ending::Busy(_)) || record.runs.is_empty(),
            "Busy ran"
        );
    }
}

#[test]
fn loss_duplication_and_reordering_fail_no_call() {
    assert_no_call_fails(|_| {});
}

#[test]
fn loss_duplication_and_reordering_fail_no_brief_read() {
    assert_no_call_fails(World::run_reads_at_once);
}

fn assert_no_call_fails(prepare: fn(&mut World)) {
    for seed in seeds(60) {
        let mut world = world(seed);
        prepare(&mut world);
        world.weather = Weather { loss: 0.01, duplicate: 0.02, delay: 0.01, decline: 0.0 };
        for _ in 0..100 {
            random_call(&mut world);
            world.run_for(micros(200));
        }
        assert_promises(&mut world);
        assert!((0..100).all(|call| world.is_answered(call)));
    }
}

#[test]
fn lasting_loss_is_not_mistaken_for_a_slow_server() {
    assert_lasting_loss_slows_few_calls(world(0));
}

#[test]
fn lasting_loss_slows_no_more_calls_when_reads_are_brief() {
    let mut world = world(0);
    world.run_reads_at_once();
    assert_lasting_loss_slows_few_calls(world);
}

fn assert_lasting_loss_slows_few_calls(mut world: World) {
    world.weather.loss = 0.015;
    for call in 0..20_000 {
        world.call(0, [READ, WRITE][call % 2], (50, 50));
        world.run_for(micros(100));
    }
    assert_promises(&mut world);
    let is_slow = |it: &&Record| it.ending.as_ref().unwrap().0 - it.started_at > micros(2000);
    assert!((0..20_000).all(|call| world.is_answered(call)));
    assert!(world.records.iter().filter(is_slow).count() < 40);
}

#[test]
fn a_write_that_the_server_has_forgotten_is_not_tried_again() {
    let mut world = world(0);
    world.call(0, READ, (8, 8));
    world.run_for(micros(100));
    let write = world.call(0, WRITE, (8, 8));
    world.run_for(micros(50));
    world.clients[0].is_cut_off = true;
    world.run_for(micros(100));
    // The response is lost, and the server's clock runs ahead of the caller's.
    world.host.lanes[0].handle_timers(world.now + micros(100_000));
    world.clients[0].is_cut_off = false;
    assert_promises(&mut world);
    assert_eq!(world.records[write].runs.len(), 1);
    assert!(matches!(world.records[write].ending, Some((_, Ending::Timeout))));
}

#[test]
fn promises_hold_through_restarts_overload_and_a_terrible_network() {
    assert_promises_through_everything(|_| {});
}

#[test]
fn promises_hold_through_the_same_when_reads_are_brief() {
    assert_promises_through_everything(World::run_reads_at_once);
}

#[test]
fn promises_hold_through_the_same_when_a_lane_sticks() {
    assert_promises_through_everything(|world| {
        world.run_reads_at_once();
        world.warm_up();
        world.stuck_lane = Some(0);
    });
}

#[test]
fn promises_hold_when_reads_are_hedged_and_moved_between_replicas_of_one_core() {
    let total = assert_promises_through_everything(|world| {
        (0..CLIENTS).for_each(|client| world.clients[client].replicas = world.replicas(client, 3));
        world.host.workers.set_cost_us(100);
    });
    let reached = [total.hedges, total.hedges_ignored, total.deflected];
    assert!(seeds(2).count() == 1 || !reached.contains(&0), "some path was never taken: {total:?}");
}

pub(crate) fn assert_promises_through_everything(prepare: fn(&mut World)) -> Counters {
    let mut counters = Vec::new();
    for seed in seeds(300) {
        let mut world = world(seed);
        prepare(&mut world);
        let mut chance = || *[0.0, 0.02, 0.3].choose(&mut world.random).unwrap();
        world.weather =
            Weather { loss: chance(), duplicate: chance(), delay: chance(), decline: chance() };
        for _ in 0..150 {
            let (call, client) = (random_call(&mut world), world.random.random_range(0..CLIENTS));
            let pause = micros(world.random.random_range(0..300));
            world.run_for(pause);
            match world.random.random_range(0..60) {
                0 => world.restart_server(),
                1 => world.is_down = true,
                2 => world.clients[client].is_cut_off = true,
                3..6 => world.cancel(client, call),
                6..10 => world.host.workers.set_start_us(READ, world.random.random_range(0..1500)),
                10..20 => (world.is_down, world.clients[client].is_cut_off) = (false, false),
                20 => world.run_for(micros(60_000)),
                _ => {}
            }
        }
        counters.push(world.counters());
        assert_promises(&mut world);

        (world.weather, world.is_down, world.clients[0].is_cut_off) = Default::default();
        world.stuck_lane = None;
        world.host.workers.set_start_us(READ, 0);
        for method in [READ, WRITE] {
            let call = world.call(0, method, (5000, 5000));
            world.run_for(TIMEOUT);
            assert!(world.is_answered(call), "a healed network serves calls");
        }
    }
    let total: Counters = counters.iter().copied().sum();
    let Counters { leases_expired, deferred, refused, resends, probes, retries, resets, .. } =
        total;
    let reached = [leases_expired, deferred, refused, resends, probes, retries, resets];
    assert!(counters.len() == 1 || !reached.contains(&0), "some path was never taken: {total:?}");
    total
}

#[test]
fn a_deferred_write_runs_once_whatever_is_lost_repeated_or_late() {
    let (mut deferred, mut answered) = (0, 0);
    for seed in seeds(200) {
        let mut world = World::new(seed, Settings::default(), CLIENTS);
        world.warm_up();
        world.host.workers.set_cost_us(100);
        let chance = [0.01, 0.1, 0.3][seed as usize % 3];
        world.weather = Weather { loss: chance, duplicate: chance, delay: chance, decline: 0.0 };
        for call in 0..60 {
            match [0, 50, 2000, 100_000][call % 4] {
                0 => world.call_empty(call % CLIENTS, WRITE),
                bytes => world.call(call % CLIENTS, WRITE, (bytes, 50)),
            };
        }
        assert_promises(&mut world);
        if chance == 0.01 {
            answered += (CLIENTS..CLIENTS + 60).filter(|&call| world.is_answered(call)).count();
        }
        deferred += world.counters().deferred;
    }
    assert!(seeds(2).count() == 1 || deferred > 200 * 20 && answered > 67 * 60 * 99 / 100);
}

#[test]
fn damaged_datagrams_never_panic_or_leak_credit() {
    use oncue_proto::{Arrival, Transmit, Workers};

    for seed in seeds(200) {
        let (mut world, mut transmit) = (world(seed), Transmit::default());
        let arrival =
            Arrival { remote: transmit.remote, local: None, at: world.now, has_more: false };
        (0..20).for_each(|_| _ = random_call(&mut world));
        let World { now, random, host, clients, .. } = &mut world;
        let (caller, server) = (&mut clients[0].caller, &mut host.lanes[0]);
        for round in 0..200 {
            *now = *now + micros(100);
            let (from, to): (&mut dyn Machine, &mut dyn Machine) =
                if round % 2 == 0 { (caller, server) } else { (server, caller) };
            from.handle_timers(*now);
            while from.poll_transmit(*now, &mut transmit) {
                for mut datagram in transmit.datagrams().map(<[u8]>::to_vec) {
                    let at = random.random_range(0..datagram.len().min(130));
                    datagram[at] = *[0, 1, 255, random.random()].choose(random).unwrap();
                    to.handle_datagram(*now, Arrival { at: *now, ..arrival }, &datagram);
                }
            }
            while let Some(job) = server.poll_job() {
                let body = vec![0; job.requests[0].payload.len()].into();
                server.answer(
                    *now,
                    job.requests[0].handle,
                    oncue_proto::Answer::Response(oncue_proto::Status::Ok, body),
                );
                host.workers.release(job.claim);
            }
        }
        let later = *now + micros(100_000_000);
        caller.handle_timers(later);
        server.handle_timers(later);
        assert_eq!((caller.open_calls(), server.open_requests(), server.held_bytes()), (0, 0, 0));
        assert_eq!((host.link.granted_bytes(), host.workers.open_claims()), (0, 0));
        assert_eq!(clients[0].origin.credit_held_bytes(), 0);
    }
}
