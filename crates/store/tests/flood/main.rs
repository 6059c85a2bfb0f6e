//! Floods of writes that fill the cores of servers or of their caller, and no one shard.

mod world;

use std::time::Duration;

use oncue_store::gate::{Gate, Notice, Sample, Sign, Verdict, Want};
use world::{SHARDS, Setup, Tally, World};

const SECOND: Duration = Duration::from_secs(1);
/// Three such servers can save [`CAPACITY`] writes a second.
const USUAL: Setup = Setup {
    callers: 1,
    has_gates: true,
    timeout: Duration::from_millis(22),
    caller_cost: Duration::from_micros(2),
    server_cost: Duration::from_micros(100),
    trip: Duration::from_micros(50),
    flush: Duration::from_micros(500),
    value_bytes: 1,
    cpu_wait: Duration::ZERO,
};
const CAPACITY: u32 = 30_000;

fn sum(tallies: impl IntoIterator<Item = Tally>) -> Tally {
    tallies.into_iter().fold(Tally::default(), |sum, it| Tally {
        offered: sum.offered + it.offered,
        saved: sum.saved + it.saved,
        timeouts: sum.timeouts + it.timeouts,
        attempts: sum.attempts + it.attempts,
    })
}

fn expect_whole(tally: Tally) {
    assert!(tally.offered > 0 && tally.saved == tally.offered, "{tally:?}");
}

/// More may time out just as an overload begins, so `onset` is not judged.
fn expect_refusals_and_no_collapse(setup: Setup, onset: Duration) {
    let mut world = World::new(setup);
    world.run(CAPACITY / 2, SECOND);
    expect_whole(sum(world.run(CAPACITY * 9 / 10, SECOND)));
    for rate in [CAPACITY * 6 / 5, 2 * CAPACITY, 5 * CAPACITY] {
        world.run(rate, onset);
        let tally = sum(world.run(rate, SECOND));
        println!("{} callers, {rate}: {tally:?}", setup.callers);
        assert!(tally.saved >= CAPACITY * 8 / 10, "{rate}: {tally:?}");
        assert!(tally.timeouts <= tally.offered * 4 / 1000, "{rate}: {tally:?}");
    }
    world.run(CAPACITY / 2, SECOND);
    expect_whole(sum(world.run(CAPACITY / 2, SECOND)));
}

#[test]
fn without_gates_a_flood_leaves_next_to_nothing_saved() {
    let mut world = World::new(Setup { has_gates: false, ..USUAL });
    let tally = sum(world.run(2 * CAPACITY, SECOND));
    assert!(tally.saved < CAPACITY / 10 && tally.timeouts > tally.offered / 2, "{tally:?}");
}

#[test]
fn a_flood_that_fills_the_servers_is_refused_and_the_rest_is_saved() {
    for timeout in [22, 40].map(Duration::from_millis) {
        expect_refusals_and_no_collapse(Setup { timeout, ..USUAL }, SECOND / 10);
    }
}

#[test]
fn so_is_a_flood_from_many_callers_with_a_few_writes_each() {
    for callers in [10, 100, 300] {
        expect_refusals_and_no_collapse(Setup { callers, ..USUAL }, SECOND);
    }
}

#[test]
fn so_is_a_flood_from_a_thousand_callers() {
    expect_refusals_and_no_collapse(Setup { callers: 1_000, ..USUAL }, SECOND);
}

#[test]
fn so_is_a_flood_that_fills_only_its_caller() {
    let (caller_cost, server_cost) = (SECOND / CAPACITY, Duration::from_micros(2));
    expect_refusals_and_no_collapse(Setup { caller_cost, server_cost, ..USUAL }, SECOND / 10);
}

/// Ending a write can take a caller's core 10 µs, and those that came together are due together.
#[test]
fn a_caller_keeps_no_more_writers_waiting_than_it_can_refuse_in_time() {
    let (mut gate, mut crowd, timeout) = (Gate::default(), 0, USUAL.timeout);
    for number in 0..100_000 {
        let want = Want {
            shard: number % SHARDS,
            deadline: SECOND + timeout,
            timeout,
            crowd,
            size_time: Duration::ZERO,
        };
        crowd += usize::from(gate.enter(want, SECOND, || ()).is_none());
    }
    assert!(crowd > 0 && Duration::from_micros(10) * crowd as u32 <= timeout, "{crowd} wait");
    let verdicts = std::iter::from_fn(|| gate.poll(SECOND + timeout));
    assert_eq!(verdicts.filter(|(_, it)| matches!(it, Verdict::Refuse { .. })).count(), crowd);
}

#[test]
fn a_caller_that_was_late_with_its_refusals_keeps_fewer_writers_waiting_for_a_while() {
    let (mut gate, timeout) = (Gate::default(), USUAL.timeout);
    let mut crowd_at = |now: Duration, poll_gap: Duration| {
        let mut crowd = 0;
        for number in 0..10_000 {
            let (shard, deadline, size_time) = (number % SHARDS, now + timeout, Duration::ZERO);
            let want = Want { shard, deadline, timeout, crowd, size_time };
            crowd += usize::from(gate.enter(want, now, || ()).is_none());
        }
        for step in 1..=timeout.div_duration_f32(poll_gap) as u32 + 1 {
            while gate.poll(now + poll_gap * step).is_some() {}
        }
        crowd
    };
    let (prompt, late) = (Duration::from_millis(1), 2 * timeout);
    let full = crowd_at(SECOND, prompt);
    assert!(crowd_at(SECOND + 2 * timeout, late) > full / 2, "it has been prompt so far");
    assert!(crowd_at(SECOND + 5 * timeout, prompt) < full / 4);
    assert!(crowd_at(SECOND + 12 * timeout, prompt) > full / 2, "it has been prompt again");
}

/// The stall is too short for its server to count as away, which would open the gate.
#[test]
fn one_stall_that_fails_every_open_attempt_shuts_a_gate_only_briefly() {
    let (mut gate, timeout, size_time) = (Gate::default(), USUAL.timeout, Duration::ZERO);
    let goes = |gate: &mut Gate<()>, shard, now| {
        let want = Want { shard, deadline: now + timeout, timeout, crowd: 0, size_time };
        matches!(gate.enter(want, now, || ()), Some(Verdict::Go { .. }))
    };
    assert!((0..SHARDS).all(|shard| goes(&mut gate, shard, SECOND)));
    let sample = Sample { sign: Sign::Silence, sent_at: SECOND, size_time, timeout };
    (0..SHARDS).for_each(|shard| gate.leave(shard, Some(sample), SECOND + timeout));
    assert!(goes(&mut gate, 0, SECOND + timeout + Duration::from_millis(10)));
}

/// Its disk has stalled, so the server never counts as away.
#[test]
fn a_gate_makes_a_stall_of_any_length_only_a_third_longer() {
    let (timeout, size_time) = (USUAL.timeout, Duration::ZERO);
    for stall in (25..1_000).step_by(5).map(Duration::from_millis) {
        let (mut gate, mut now) = (Gate::default(), SECOND);
        loop {
            let want = Want { shard: 0, deadline: now + timeout, timeout, crowd: 0, size_time };
            let mut places = Vec::new();
            for shard in 0..2 {
                let verdict = gate.enter(Want { shard, ..want }, now, || shard);
                places.extend(matches!(verdict, Some(Verdict::Go { .. })).then_some(shard));
            }
            while let Some((shard, verdict)) = gate.poll(now) {
                places.extend(matches!(verdict, Verdict::Go { .. }).then_some(shard));
            }
            if places.is_empty() {
                now += Duration::from_millis(1);
            } else if now < SECOND + stall {
                let sample = Sample { sign: Sign::Silence, sent_at: now, size_time, timeout };
                now += timeout;
                places.into_iter().for_each(|shard| gate.leave(shard, Some(sample), now));
            } else {
                break;
            }
        }
        let gap = now - SECOND;
        assert!(gap <= (stall + timeout) * 4 / 3 + Duration::from_millis(1), "{stall:?}: {gap:?}");
    }
}

#[test]
fn a_gate_lets_about_as_many_writes_through_however_they_are_gathered() {
    let (timeout, size_time) = (USUAL.timeout, Duration::ZERO);
    let [in_pairs, in_dozens] = [2, 24].map(|writes| {
        let mut gate = Gate::default();
        let goes = |&shard: &usize| {
            let want = Want { shard, deadline: SECOND + timeout, timeout, crowd: 0, size_time };
            gate.enter(want, SECOND, || ()).inspect(|_| gate.weigh(shard, writes, SECOND)).is_some()
        };
        (0..).take_while(goes).count() * writes
    });
    assert!((in_pairs..in_pairs + 24).contains(&in_dozens), "{in_pairs} and {in_dozens}");
}

#[test]
fn writers_gather_at_a_server_that_stays_slow_and_not_after_a_stall() {
    let (mut gate, mut now, timeout) = (Gate::<()>::default(), SECOND, USUAL.timeout);
    let size_time = Duration::ZERO;
    // Says whether the first writer had to wait.
    let mut wave = |(writers, held): (usize, Duration)| {
        let want = Want { shard: 0, deadline: now + timeout, timeout, crowd: 0, size_time };
        let waits = Vec::from_iter((0..writers).map(|_| gate.enter(want, now, || ()).is_none()));
        while gate.poll(now).is_some() {}
        let sign = Sign::Saved(Notice { held, ..Notice::default() });
        let sample = Sample { sign, sent_at: now, size_time, timeout };
        (0..writers).for_each(|_| gate.leave(0, Some(sample), now + held));
        now += SECOND;
        waits[0]
    };
    let (quick, slow) = (timeout / 12, timeout / 3);
    let stalls = [(1, quick), (1, quick), (9, slow), (1, quick), (1, slow), (1, slow), (1, quick)];
    assert_eq!(stalls.map(&mut wave), [false; 7]);
    let lasting = [slow, slow, slow, slow, quick, quick].map(|held| wave((1, held)));
    assert_eq!(lasting, [false, false, false, true, true, false]);
}

#[test]
fn a_patient_write_that_has_waited_behind_one_slow_flush_is_still_sent() {
    let (mut gate, mut now, timeout) = (Gate::<()>::default(), SECOND, SECOND);
    let (size_time, mut made_at) = (Duration::ZERO, now);
    for held in [2, 2, 2, 2, 400, 2].map(Duration::from_millis) {
        let want = Want { shard: 0, deadline: made_at + timeout, timeout, crowd: 0, size_time };
        assert!(matches!(gate.enter(want, now, || ()), Some(Verdict::Go { .. })), "at {now:?}");
        let sign = Sign::Saved(Notice { held, ..Notice::default() });
        gate.leave(0, Some(Sample { sign, sent_at: now, size_time, timeout }), now + held);
        (made_at, now) = (now, now + held);
    }
}

#[test]
fn disks_that_turn_slow_close_no_gate() {
    let mut world = World::new(USUAL);
    world.run(CAPACITY * 2 / 3, SECOND / 4);
    world.setup.flush = Duration::from_millis(8);
    let tally = sum(world.run(CAPACITY * 2 / 3, SECOND));
    assert!(tally.saved >= tally.offered * 999 / 1000, "{tally:?}");
}

#[test]
fn a_patient_caller_is_served_whole_where_every_attempt_is_slow() {
    let (server_cost, flush) = (Duration::from_micros(1_500), Duration::from_millis(40));
    let mut world = World::new(Setup { timeout: SECOND, server_cost, flush, ..USUAL });
    expect_whole(sum(world.run(1_700, 10 * SECOND)));
}

/// Fewer attempts would be no quicker, so a gate that closes only fails writes.
#[test]
fn a_light_load_on_servers_that_wait_for_cpus_is_saved_as_well_as_without_gates() {
    let [with, without] = [true, false].map(|has_gates| {
        let cpu_wait = Duration::from_micros(2_500);
        sum(World::new(Setup { has_gates, cpu_wait, ..USUAL }).run(CAPACITY / 5, 2 * SECOND))
    });
    assert!(without.saved >= without.offered * 8 / 10, "the servers are too slow: {without:?}");
    assert!(with.saved >= without.saved * 95 / 100, "{with:?} against {without:?}");
}

/// One attempt in fifty is too slow however few are open, so the gate must send fewer than it may.
#[test]
fn few_writes_time_out_in_a_flood_of_servers_that_wait_for_cpus() {
    let mut world = World::new(Setup { cpu_wait: Duration::from_micros(2_800), ..USUAL });
    world.run(CAPACITY, SECOND);
    let tally = sum(world.run(CAPACITY, 2 * SECOND));
    println!("{tally:?}");
    assert!(tally.timeouts <= tally.offered * 4 / 1000, "{tally:?}");
    world.run(CAPACITY / 5, SECOND);
    let tally = sum(world.run(CAPACITY / 5, SECOND));
    assert!(tally.saved >= tally.offered * 8 / 10, "it stayed closed: {tally:?}");
}

/// There is no time for a second attempt after the first.
#[test]
fn a_pipeline_to_a_slow_shard_is_saved_whole() {
    let mut world = World::new(Setup { flush: Duration::from_millis(12), ..USUAL });
    world.run(CAPACITY / 100, SECOND);
    expect_whole(sum(world.pipeline(&[0, 1, 0, 0, 1])));
}

/// Many of its attempts are given up and repeated, as on a machine with ten threads for each CPU.
#[test]
fn a_patient_caller_is_served_whole_by_servers_that_wait_long_for_cpus() {
    let cpu_wait = Duration::from_millis(25);
    let mut world = World::new(Setup { timeout: SECOND, cpu_wait, ..USUAL });
    let tally = sum(world.run(100, 30 * SECOND));
    assert!(tally.saved >= tally.offered * 99 / 100, "{tally:?}");
}

#[test]
fn a_flood_from_patient_callers_is_refused_and_the_rest_is_saved() {
    for callers in [10, 100, 300] {
        let mut world = World::new(Setup { callers, timeout: SECOND, ..USUAL });
        world.run(2 * CAPACITY, 2 * SECOND);
        let tally = sum(world.run(2 * CAPACITY, SECOND));
        println!("{callers} callers: {tally:?}");
        assert!(tally.saved >= CAPACITY * 8 / 10, "{callers}: {tally:?}");
    }
}

#[test]
fn a_stuck_shard_costs_the_others_no_write() {
    for rate in [CAPACITY / 100, CAPACITY * 2 / 3] {
        let mut world = World::new(USUAL);
        world.stuck_shards = vec![0];
        expect_whole(sum(world.run(rate, SECOND).into_iter().skip(1)));
    }
}

/// Few answers come between their silences, so the server might be taken for a flooded one.
#[test]
fn nor_do_many_stuck_shards_on_a_server_whose_other_writes_are_sparse() {
    for timeout in [USUAL.timeout, 2 * SECOND] {
        for (count, rate) in [(2, 300), (5, 30), (5, 300), (5, 3_000), (9, 30), (9, 300)] {
            let mut world = World::new(Setup { timeout, ..USUAL });
            world.run(rate, SECOND);
            let stuck = Vec::from_iter((0..SHARDS).step_by(3).take(count));
            world.stuck_shards.clone_from(&stuck);
            let tallies = world.run(rate, 5 * SECOND);
            expect_whole(sum((0..SHARDS).filter(|it| !stuck.contains(it)).map(|it| tallies[it])));
        }
    }
}

#[test]
fn nor_do_patient_writes_to_all_the_other_shards_of_a_server() {
    let mut world = World::new(USUAL);
    world.other_timeout = Some(2 * SECOND);
    world.run(3_000, SECOND);
    world.stuck_shards = Vec::from_iter((0..SHARDS).step_by(3).skip(1));
    expect_whole(world.run(3_000, 5 * SECOND)[0]);
}

/// Few large writes are saved in a flood of them, so it is the refusals that show the queue.
#[test]
fn a_shard_is_not_taken_for_stuck_where_refusals_meet_a_queue() {
    let passes_a_full_gate = |refusal_time| {
        let (mut gate, mut now, timeout) = (Gate::default(), SECOND, USUAL.timeout);
        let want = |shard, now| Want {
            shard,
            deadline: now + timeout,
            timeout,
            crowd: 0,
            size_time: Duration::ZERO,
        };
        let mut attempt = |shard, sign, time| {
            assert!(matches!(gate.enter(want(shard, now), now, || ()), Some(Verdict::Go { .. })));
            let sample = Sample { sign, sent_at: now, size_time: Duration::ZERO, timeout };
            now += time;
            gate.leave(shard, Some(sample), now);
            now += timeout;
        };
        attempt(0, Sign::Silence, timeout);
        (0..5).for_each(|_| attempt(1, Sign::Answered(Notice::default()), refusal_time));
        attempt(2, Sign::Saved(Notice::default()), 2 * USUAL.trip);
        while gate.enter(want(3, now), now, || ()).is_some() {}
        gate.enter(want(0, now), now, || ()).is_some()
    };
    assert!(passes_a_full_gate(2 * USUAL.trip));
    assert!(!passes_a_full_gate(Duration::from_millis(10)));
}

#[test]
fn a_dead_server_costs_the_others_shards_no_write_and_its_own_only_the_election() {
    for (callers, rate) in [(1, CAPACITY / 100), (1, CAPACITY / 4), (100, CAPACITY / 4)] {
        let mut world = World::new(Setup { callers, ..USUAL });
        world.run(rate, SECOND / 4);
        world.kill(0);
        let tallies = world.run(rate, Duration::from_millis(130));
        expect_whole(sum((0..SHARDS).filter(|shard| shard % 3 > 0).map(|shard| tallies[shard])));
        let tally = sum(world.run(rate, SECOND));
        assert!(tally.saved >= tally.offered * 99 / 100, "{callers}, {rate}: {tally:?}");
    }
}

fn expect_quick_failover_for_the_patient(flush: Duration) {
    for rate in [CAPACITY / 100, CAPACITY / 10] {
        let mut world = World::new(Setup { timeout: SECOND, flush, ..USUAL });
        world.run(rate, SECOND);
        world.kill(0);
        expect_whole(sum(world.run(rate, SECOND)));
        assert!(world.slowest <= SECOND / 5, "{rate}, {flush:?}: {:?}", world.slowest);
    }
}

#[test]
fn a_patient_caller_gets_past_a_dead_server_within_200_ms() {
    expect_quick_failover_for_the_patient(USUAL.flush);
}

#[test]
fn a_patient_caller_gets_past_a_dead_server_with_a_slow_disk_as_quickly() {
    (1..=20).map(Duration::from_millis).for_each(expect_quick_failover_for_the_patient);
}

#[test]
fn a_large_write_on_a_long_path_needs_only_one_attempt() {
    let (trip, timeout) = (Duration::from_micros(2_500), Duration::from_millis(40));
    let mut world = World::new(Setup { trip, timeout, value_bytes: 32 << 10, ..USUAL });
    world.run(1_000, SECOND);
    let tally = sum(world.run(100, SECOND));
    expect_whole(tally);
    assert!(tally.attempts <= tally.offered + 5, "{tally:?}");
}

/// Each of three servers can take in 125 of these writes a second.
fn world_of_large_writes(callers: usize) -> World {
    let timeout = Duration::from_millis(40);
    let mut world = World::new(Setup { callers, timeout, value_bytes: 500_000, ..USUAL });
    world.intake = Duration::from_micros(1_600);
    world
}

/// One attempt from each caller is already too many. These bounds are short of the promise: see
/// `journal/bugs/flood-on-shared-cpus-times-out.md`.
#[test]
fn callers_space_out_a_flood_of_large_writes_until_it_is_over() {
    for callers in [4, 8, 16] {
        let mut world = world_of_large_writes(callers);
        world.run(2_000, SECOND);
        let tally = sum(world.run(2_000, 3 * SECOND));
        println!("{callers} callers: {tally:?}");
        assert!(tally.timeouts <= tally.offered * 3 / 100, "{callers}: {tally:?}");
        assert!(tally.saved >= 3 * 375 / 2, "{callers}: {tally:?}");
        world.run(30, 3 * SECOND);
        let tally = sum(world.run(30, 3 * SECOND));
        println!("afterwards: {tally:?}");
        assert!(tally.saved >= tally.offered * 98 / 100, "it stayed closed: {tally:?}");
    }
}

#[test]
fn small_writes_pass_the_large_ones_that_their_gate_spaces_out() {
    let mut world = world_of_large_writes(8);
    world.light_shards = vec![0, 1, 2];
    world.run(2_000, SECOND);
    let tally = sum(world.run(2_000, 3 * SECOND).into_iter().take(3));
    println!("{tally:?}");
    assert!(tally.saved >= tally.offered * 8 / 10, "{tally:?}");
}
