//! Checks the rules for restarts and moves in every state that a small shard can reach, and shows
//! that each weaker rule loses a write or elects two leaders.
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
    /// A move is committed by any two, as a write is.
    LeaverAcknowledges,
    /// The leaver helps to elect a replica whose log would replace it.
    LeaverVotes,
    /// A new roster holds from the moment that it is proposed, as it would if the map decided.
    RosterNeedsNoCommit,
    /// A restart goes back to the first roster, as it would if only the map held it.
    RosterIsNotSaved,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    terms: u8,
    entries: usize,
    restarts: u8,
    delayed: usize,
}

/// All the bounds cannot be large at once, so they take turns. Every weaker rule fails within
/// these.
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

/// Each with the rank that leaves. Rank 0 is the first leader, so it can leave only in a later
/// term.
const MOVE_BOUNDS: [(Bounds, u8); 3] = [
    (Bounds { terms: 2, entries: 2, restarts: 1, delayed: 0 }, 1),
    (Bounds { terms: 2, entries: 2, restarts: 1, delayed: 0 }, 0),
    (Bounds { terms: 2, entries: 3, restarts: 0, delayed: 0 }, 1),
];

const WIDE_MOVE_BOUNDS: [(Bounds, u8); 6] = [
    (Bounds { terms: 2, entries: 2, restarts: 2, delayed: 0 }, 1),
    (Bounds { terms: 2, entries: 3, restarts: 1, delayed: 0 }, 1),
    (Bounds { terms: 2, entries: 3, restarts: 1, delayed: 0 }, 0),
    (Bounds { terms: 2, entries: 2, restarts: 1, delayed: 1 }, 1),
    (Bounds { terms: 3, entries: 2, restarts: 1, delayed: 0 }, 0),
    (Bounds { terms: 3, entries: 2, restarts: 1, delayed: 0 }, 1),
];

fn check(rule: Rule, bounds: Bounds) -> impl Checker<Shard> {
    search(Shard { rule, bounds, leaver: None })
}

fn check_move(rule: Rule, (bounds, leaver): (Bounds, u8)) -> impl Checker<Shard> {
    search(Shard { rule, bounds, leaver: Some(leaver) })
}

fn search(shard: Shard) -> impl Checker<Shard> {
    let Shard { rule, bounds, leaver } = shard;
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker = shard.checker().threads(threads).spawn_bfs().join();
    println!(
        "{rule:?} within {bounds:?}, leaver {leaver:?}: {} states",
        checker.unique_state_count()
    );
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

#[test]
fn a_move_is_safe_and_lets_the_newcomer_in() {
    check_move(Rule::Shipped, MOVE_BOUNDS[0]).assert_properties();
    for bounds in &MOVE_BOUNDS[1..] {
        check_move(Rule::Shipped, *bounds).assert_no_discovery(SAFETY);
    }
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn a_move_is_safe_within_wider_bounds() {
    for bounds in WIDE_MOVE_BOUNDS {
        check_move(Rule::Shipped, bounds).assert_no_discovery(SAFETY);
    }
    // This weaker rule needs two restarts to fail.
    check_move(Rule::RosterIsNotSaved, WIDE_MOVE_BOUNDS[0]).assert_any_discovery(SAFETY);
}

#[test]
fn every_weaker_rule_for_moves_is_unsafe() {
    for rule in [Rule::LeaverAcknowledges, Rule::LeaverVotes, Rule::RosterNeedsNoCommit] {
        let found = MOVE_BOUNDS.iter().find_map(|&it| check_move(rule, it).discovery(SAFETY));
        let steps = found.unwrap_or_else(|| panic!("{rule:?} passed")).into_actions();
        println!("  it fails in {} steps", steps.len());
    }
}
