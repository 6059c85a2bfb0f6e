//! A fixed part of the swarm. `cargo xtask swarm` runs any other.

use oncue_sim::swarm::{Coverage, run_seed};
use rayon::prelude::*;

/// A request that had lost its lease and rejoined the line kept its claim until its deadline.
#[test]
fn a_seed_that_once_failed() {
    oncue_sim::swarm::run_seed(8203, |_| {}).unwrap();
}

/// A method that had turned slow still passed for short, and held both cores of a host for 2.7 s.
/// Such handlers outlast the time for recovery, which excuses their own service and nothing else.
#[test]
fn a_seed_with_three_slowdowns_at_once() {
    run_seed(8_211_747, |_| {}).unwrap();
}

#[test]
fn a_small_path_is_found_within_its_first_large_call() {
    oncue_sim::swarm::run_lasting(4626, |_| {}).unwrap();
}

/// A request that had begun again had only eight of its gaps repaired in each second.
#[test]
fn a_quiet_callers_large_request_ends_soon_after_its_faults() {
    oncue_sim::swarm::run_lasting(3011, |_| {}).unwrap();
}

#[test]
fn no_call_fails_after_faults_that_leave_a_small_path() {
    let errors = [9_102_707, 9_107_374, 9_117_400].map(|seed| run_seed(seed, |_| {}).err());
    assert!(errors.iter().all(Option::is_none), "{errors:?}");
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let seeds = oncue_testing::seeds(0..200);
    let runs: Vec<_> = seeds.par_iter().map(|&seed| run_seed(seed, |_| {})).collect();
    for (seed, run) in seeds.iter().zip(&runs) {
        let Err(error) = run else { continue };
        println!("{error}\n{}", oncue_testing::how_to_repeat(*seed));
        println!("to see all that it did: cargo xtask swarm --seed {seed}");
    }
    let coverage: Coverage = runs.into_iter().map(Result::unwrap).sum();
    if seeds.len() < 200 {
        return;
    }
    assert!(coverage.disks_lost > 100 && coverage.unanswered > 1000, "too gentle: {coverage:?}");
    assert!(coverage.deferred > 5000 && coverage.small_paths > 100, "too gentle: {coverage:?}");
    assert!(coverage.long_calls > 10_000 && coverage.deaths > 100, "too gentle: {coverage:?}");
}

#[test]
fn a_quiet_callers_thousand_calls_end_soon_after_loss_and_a_partition() {
    oncue_sim::swarm::run_lasting(3_006_244_211, |_| {}).unwrap();
}
