//! A fixed part of the search for bursts that could be served and are not.
//!
//! The aim is no hole in any of them. `docs/promises.md` says how far short of that we are.

use oncue_bench::bursts::{SERVABLE_SHARE, TRIGGERS};
use oncue_sim::bursts::Trial;
use rayon::prelude::*;

const REPEAT: &str = "to repeat it: cargo run --release -p oncue-sim --example bursts -- --seed N";

#[test]
fn the_bursts_that_once_had_holes_on_idle_hosts_are_whole() {
    for trial in (0..TRIGGERS).map(Trial::run) {
        assert!(trial.oracle_share <= SERVABLE_SHARE && trial.is_whole(), "{trial}\n{REPEAT}");
    }
}

#[test]
fn of_the_first_seeds_the_easy_bursts_are_whole_and_so_are_most_hard_ones() {
    let trials: Vec<_> = (TRIGGERS..200).into_par_iter().map(Trial::run).collect();
    let (easy, hard): (Vec<_>, Vec<_>) = trials.iter().partition(|it| it.oracle_share <= 0.5);
    let at_the_line = hard.iter().filter(|it| it.oracle_share > SERVABLE_SHARE - 0.05).count();
    assert!(easy.len() > 30 && at_the_line > 90, "{} easy, {at_the_line} at the line", easy.len());
    for trial in easy {
        assert!(trial.is_whole(), "{trial}\n{REPEAT}");
    }
    let rounds = || hard.iter().flat_map(|trial| &trial.rounds);
    let (with_holes, all) = (rounds().filter(|it| !it.is_whole()).count(), rounds().count());
    assert!(with_holes * 8 <= all, "{with_holes} of {all} rounds had holes");
}

#[test]
fn a_seed_repeats_a_burst_exactly() {
    let text = |seed| Trial::run(seed).to_string();
    assert_eq!(text(7), text(7));
}

#[test]
#[ignore = "known bug: servable-bursts-have-holes"]
fn every_burst_that_could_be_served_is_whole() {
    let trials: Vec<_> = (TRIGGERS..200).into_par_iter().map(Trial::run).collect();
    for trial in trials.iter().filter(|it| it.oracle_share <= SERVABLE_SHARE) {
        assert!(trial.is_whole(), "{trial}\n{REPEAT}");
    }
}
