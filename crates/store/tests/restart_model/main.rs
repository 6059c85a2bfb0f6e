//! Checks the restart rule in every state that a small shard can reach, and shows that each weaker
//! rule loses a write or elects two leaders.
//!
//! The model is of the rule, not of the code: it has no snapshots, timers or unflushed writes.
//! `tests/simulation` runs the code.

mod replica;
mod shard;

use shard::{SAFETY, Shard};
use stateright::{Checker, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Shipped,
    /// Plain Raft: a restarted replica believes its disk.
    TrustAtOnce,
    /// A suspect is trusted once it has reached the leader's commit index.
    TrustOnceCaughtUp,
    /// A suspect helps to commit its own admission.
    SuspectsAcknowledge,
    /// Two replicas may reform without the third.
    MajorityReforms,
    /// A replica that voted for a reform does so again when asked again, as in an election.
    ReformVotesRepeat,
    /// A reform also asks replicas that restarted after it began.
    ReformAsksLatecomers,
    /// The shipped rule, beyond what it promises.
    TwoBadDisks,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    terms: u8,
    entries: usize,
    restarts: u8,
    delayed: usize,
}

/// All the bounds cannot be large at once, so they take turns. Every weaker rule fails within these.
const BOUNDS: [Bounds; 4] = [
    Bounds { terms: 2, entries: 2, restarts: 2, delayed: 0 },
    Bounds { terms: 2, entries: 2, restarts: 1, delayed: 1 },
    Bounds { terms: 2, entries: 1, restarts: 2, delayed: 1 },
    Bounds { terms: 3, entries: 2, restarts: 1, delayed: 0 },
];

const WIDE_BOUNDS: [Bounds; 3] = [
    Bounds { terms: 2, entries: 2, restarts: 2, delayed: 1 },
    Bounds { terms: 2, entries: 3, restarts: 2, delayed: 0 },
    Bounds { terms: 2, entries: 2, restarts: 3, delayed: 0 },
];

fn check(rule: Rule, bounds: Bounds) -> impl Checker<Shard> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker = Shard { rule, bounds }.checker().threads(threads).spawn_bfs().join();
    println!("{rule:?} within {bounds:?}: {} states", checker.unique_state_count());
    checker
}

#[test]
fn the_shipped_rule_is_safe_and_lets_replicas_back_in() {
    check(Rule::Shipped, BOUNDS[0]).assert_properties();
    BOUNDS[1..].iter().for_each(|&bounds| check(Rule::Shipped, bounds).assert_no_discovery(SAFETY));
}

#[test]
#[ignore = "takes up to a minute on eight cores"]
fn the_shipped_rule_is_safe_within_wider_bounds() {
    WIDE_BOUNDS.into_iter().for_each(|bounds| check(Rule::Shipped, bounds).assert_properties());
}

#[test]
fn every_weaker_rule_is_unsafe() {
    for rule in [
        Rule::TrustAtOnce,
        Rule::TrustOnceCaughtUp,
        Rule::SuspectsAcknowledge,
        Rule::MajorityReforms,
        Rule::ReformVotesRepeat,
        Rule::ReformAsksLatecomers,
        Rule::TwoBadDisks,
    ] {
        let found = BOUNDS.iter().find_map(|&bounds| check(rule, bounds).discovery(SAFETY));
        let steps = found.unwrap_or_else(|| panic!("{rule:?} passed")).into_actions();
        println!("  it fails in {} steps", steps.len());
    }
}
