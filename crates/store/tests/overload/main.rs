//! A shard that is offered more writes than it can save, or that has a slow disk or follower.
//! Every run also checks that no write which was `Busy` ran, and that there was no election.

mod server;
mod shard;

use std::time::Duration;

use server::Costs;
use shard::{Shard, Tally};

const SECOND: Duration = Duration::from_secs(1);
const FAST: Costs = Costs {
    apply: Duration::from_micros(5),
    flush: Duration::from_micros(200),
    flush_per_entry: Duration::ZERO,
};

fn share(part: u32, whole: u32) -> f64 {
    f64::from(part) / f64::from(whole)
}

/// `capacity` is what the slowest part can do in a second.
fn expect_refusals_and_no_collapse(costs: Costs, capacity: u32) {
    let mut shard = Shard::start(costs);
    for times in [1.2, 2.0, 5.0] {
        let tally = shard.run((f64::from(capacity) * times) as u32, 2 * SECOND);
        println!("{capacity} x {times}: {tally:?}");
        assert!(share(tally.saved_within_10_ms, 2 * capacity) > 0.8, "{times}: {tally:?}");
        assert!(share(tally.timeouts, tally.offered) < 0.005, "{times}: {tally:?}");
        assert!(share(tally.attempts, tally.offered) < 1.5, "{times}: {tally:?}");
    }
    let Tally { offered, saved, .. } = shard.run(capacity / 2, SECOND);
    assert_eq!(saved, offered, "the overload is over");
}

#[test]
fn a_shard_whose_cores_are_full_refuses_the_excess_and_saves_the_rest_promptly() {
    for (apply_us, capacity) in [(20, 50_000), (50, 20_000)] {
        let apply = Duration::from_micros(apply_us);
        expect_refusals_and_no_collapse(Costs { apply, ..FAST }, capacity);
    }
}

#[test]
fn so_does_one_whose_cores_are_very_slow() {
    expect_refusals_and_no_collapse(Costs { apply: Duration::from_micros(200), ..FAST }, 5_000);
}

#[test]
fn so_does_one_whose_disks_are_full_of_work() {
    let flush_per_entry = Duration::from_micros(50);
    expect_refusals_and_no_collapse(Costs { flush_per_entry, ..FAST }, 20_000);
}

#[test]
fn disks_that_turn_slow_make_rounds_larger_and_not_fewer_writes() {
    for flush_ms in [2, 5, 8] {
        let mut shard = Shard::start(FAST);
        shard.run(40_000, SECOND / 4);
        shard.servers.iter_mut().for_each(|it| it.costs.flush = Duration::from_millis(flush_ms));
        let tally = shard.run(40_000, 2 * SECOND);
        println!("{flush_ms} ms: {tally:?}");
        assert!(share(tally.saved, tally.offered) > 0.8, "{flush_ms} ms: {tally:?}");
    }
}

/// The slowest disk costs a write one and a half flushes, and the hops and the applying about
/// 300 µs. Waiting for an earlier round would add 350.
#[test]
fn a_busy_shards_write_waits_for_no_earlier_round() {
    let mut shard = Shard::start(Costs { apply: Duration::from_micros(12), ..FAST });
    for (server, flush_us) in shard.servers.iter_mut().zip([300, 500, 550]) {
        server.costs.flush = Duration::from_micros(flush_us);
    }
    let tally = shard.run(40_000, SECOND / 4);
    assert_eq!(tally.saved, tally.offered);
    assert!(tally.saving_time / tally.saved < Duration::from_micros(1_300), "{tally:?}");
}

#[test]
fn one_slow_disk_or_follower_costs_no_write() {
    let slow_disk = Costs { flush: Duration::from_millis(50), ..FAST };
    let slow_core = Costs { apply: Duration::from_micros(100), ..FAST };
    for (rank, costs) in [(0, slow_disk), (1, slow_disk), (1, slow_core), (2, slow_core)] {
        let mut shard = Shard::start(FAST);
        shard.servers[rank].costs = costs;
        let tally = shard.run(40_000, 2 * SECOND);
        assert_eq!(tally.saved_within_10_ms, tally.offered, "rank {rank}: {tally:?}");
    }
}

#[test]
fn a_burst_that_can_be_saved_by_its_deadline_is_saved() {
    let mut shard = Shard::start(Costs { apply: Duration::from_micros(20), ..FAST });
    let tally = shard.run(600_000, Duration::from_millis(1));
    assert_eq!(tally.saved, tally.offered, "{tally:?}");
}

#[test]
fn a_stall_that_holds_up_many_small_rounds_costs_no_write_after_it() {
    let (mut shard, mut timeouts) = (Shard::start(FAST), 0);
    for _ in 0..5 {
        let from = shard.now + SECOND / 10;
        for follower in &mut shard.servers[1..] {
            follower.disk_stall = from..from + Duration::from_millis(40);
        }
        // The writes stop half way through it, so that each of their rounds is long.
        let (during, after) = (SECOND / 10 + Duration::from_millis(20), SECOND / 10);
        let tally =
            shard.run_in_parts(&[(400, during), (0, Duration::from_millis(21)), (400, after)]);
        assert_eq!(tally.busy, 0, "{tally:?}");
        timeouts += tally.timeouts;
    }
    assert!(timeouts > 0, "nothing was held up");
}
