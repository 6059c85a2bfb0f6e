//! Checks the rules for restarts, moves and epochs in every state that a small shard can reach, and
//! shows that each weaker rule breaks a promise. `--nocapture` prints the sizes of the searches.
//!
//! The model is of the rule, not of the code: it has no reads, snapshots, marks, timers or
//! unflushed writes. `tests/simulation` runs the code.

mod log;
mod properties;
mod replica;
mod rule;
mod shard;
mod state;

use properties::{SAFETY, broken_promise};
use rule::Rule;
use shard::{Bounds, Shard, Start};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

/// All the bounds cannot be large at once, so each search widens a few of these.
const BASE: Bounds = Bounds {
    terms: 2,
    entries: 2,
    restarts: 0,
    elections: 1,
    recoveries: 1,
    delayed: 0,
    twin: None,
    leaver: None,
    chosen: &[],
    start: Start::Elected,
};
const TWIN: Bounds = Bounds { twin: Some(2), ..BASE };
const MOVE: Bounds = Bounds { leaver: Some(1), restarts: 1, ..BASE };
const FORCE: Bounds = Bounds { chosen: &[0], elections: 0, ..BASE };
const FOUND: Bounds = Bounds { start: Start::EmptyDisks, entries: 1, ..FORCE };

// The shipped rule is checked within the very bounds in which a weaker one fails.
const TWO_RESTARTS: Bounds = Bounds { restarts: 2, elections: 2, recoveries: 2, ..BASE };
const TWIN_AND_RESTART: Bounds = Bounds { restarts: 1, ..TWIN };
const TWIN_IN_THREE_TERMS: Bounds = Bounds { terms: 3, ..TWIN };
const MOVE_AND_TWO_RESTARTS: Bounds = Bounds { restarts: 2, ..MOVE };
const FORCE_AND_RESTART: Bounds = Bounds { entries: 1, restarts: 1, recoveries: 2, ..FORCE };
/// Machine 2 stays away in its own epoch while the others begin another, and then returns.
const FORCE_TWICE: Bounds = Bounds { chosen: &[2, 0], start: Start::Written, ..FORCE };
const FORCE_THE_LEAVER: Bounds = Bounds { chosen: &[1], leaver: Some(1), ..FORCE };
const FOUND_AND_RESTART: Bounds = Bounds { restarts: 1, recoveries: 2, ..FOUND };
const FOUND_WITH_TWIN: Bounds = Bounds { terms: 3, recoveries: 3, twin: Some(0), ..FOUND };

fn checker(rule: Rule, bounds: Bounds) -> CheckerBuilder<Shard> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    Shard { rule, bounds }.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures)
}

/// A search in depth needs far less memory than one in breadth.
fn assert_safe(rule: Rule, bounds: &[Bounds]) {
    for &bounds in bounds {
        let checker = checker(rule, bounds).spawn_dfs().join();
        println!("{rule:?} within {bounds:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

/// A search in breadth finds a short counterexample.
fn assert_unsafe(rules: &[Rule], bounds: Bounds) {
    for &rule in rules {
        let found = checker(rule, bounds).spawn_bfs().join().discovery(SAFETY);
        let path = found.unwrap_or_else(|| panic!("{rule:?} passed within {bounds:?}"));
        let promise = broken_promise(path.last_state()).expect("a counterexample breaks one");
        println!("{rule:?} takes {} steps to break: {promise}", path.into_actions().len());
    }
}

#[test]
fn the_shipped_rule_is_safe_and_lets_replicas_back_in() {
    let delayed = Bounds { restarts: 1, elections: 2, delayed: 1, ..BASE };
    let three_terms = Bounds { terms: 3, restarts: 1, elections: 2, ..BASE };
    let twin_of_leader = Bounds { twin: Some(0), ..TWIN_IN_THREE_TERMS };
    assert_safe(Rule::Shipped, &[TWO_RESTARTS, delayed, three_terms]);
    assert_safe(Rule::Shipped, &[TWIN_AND_RESTART, TWIN_IN_THREE_TERMS, twin_of_leader]);
}

#[test]
fn every_weaker_rule_is_unsafe() {
    use Rule::*;
    assert_unsafe(&[TrustAtOnce, TrustOnceCaughtUp, SuspectsAcknowledge], TWO_RESTARTS);
    assert_unsafe(&[MajorityRecovers, RecoveryVotesRepeat, TwoBadDisks], TWO_RESTARTS);
    assert_unsafe(&[NoFence, FenceIgnoresUnapplied, LeaderSendsToAnyone], TWIN_AND_RESTART);
    assert_unsafe(&[RecoveryAsksLatecomers], TWIN_AND_RESTART);
    assert_unsafe(&[VotersStayTrusted, EarlierAdmissionsCount], TWIN_AND_RESTART);
    assert_unsafe(&[SeparateAdmissions, RecoveryVotersAlwaysCount], TWIN_IN_THREE_TERMS);
}

#[test]
fn a_move_is_safe_and_lets_the_newcomer_in() {
    let first_leader_leaves = Bounds { leaver: Some(0), ..MOVE };
    let longer = Bounds { entries: 3, restarts: 0, ..MOVE };
    let with_twin = Bounds { twin: Some(2), restarts: 0, ..MOVE };
    assert_safe(Rule::Shipped, &[MOVE, first_leader_leaves, longer, with_twin]);
}

#[test]
fn every_weaker_rule_for_moves_is_unsafe() {
    assert_unsafe(&[Rule::LeaverAcknowledges, Rule::LeaverVotes, Rule::RosterNeedsNoCommit], MOVE);
}

#[test]
fn an_operators_commands_are_safe_and_start_the_shard() {
    assert_safe(Rule::Shipped, &[FOUND_AND_RESTART, FOUND_WITH_TWIN]);
    assert_safe(Rule::Shipped, &[FORCE_AND_RESTART, FORCE_TWICE, FORCE_THE_LEAVER]);
}

#[test]
fn every_weaker_rule_for_epochs_is_unsafe() {
    use Rule::*;
    assert_unsafe(&[EmptyDisksFound], FOUND_AND_RESTART);
    assert_unsafe(&[FounderNeedsOnlyMajority], FOUND_WITH_TWIN);
    assert_unsafe(&[CallRepeats, RecoveryIgnoresEmptyDisks], FORCE_AND_RESTART);
    assert_unsafe(&[AnyLaterEpochIsBelieved, AbandonedMapReturns], FORCE_TWICE);
    assert_unsafe(&[NoRosterBump], FORCE_THE_LEAVER);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn the_shipped_rule_is_safe_within_wider_bounds() {
    let bounds = [
        Bounds { restarts: 2, delayed: 1, ..BASE },
        Bounds { restarts: 2, entries: 3, ..BASE },
        Bounds { restarts: 3, ..BASE },
        Bounds { terms: 3, ..TWO_RESTARTS },
        Bounds { restarts: 1, ..TWIN_IN_THREE_TERMS },
        Bounds { entries: 3, twin: Some(0), ..TWIN_IN_THREE_TERMS },
        Bounds { delayed: 1, ..TWIN },
    ];
    assert_safe(Rule::Shipped, &bounds);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn a_move_is_safe_within_wider_bounds() {
    let bounds = [
        MOVE_AND_TWO_RESTARTS,
        Bounds { entries: 3, ..MOVE },
        Bounds { entries: 3, leaver: Some(0), ..MOVE },
        Bounds { delayed: 1, ..MOVE },
        Bounds { terms: 3, elections: 2, leaver: Some(0), ..MOVE },
        Bounds { terms: 3, elections: 2, ..MOVE },
        Bounds { twin: Some(1), restarts: 0, ..MOVE },
    ];
    assert_safe(Rule::Shipped, &bounds);
    assert_unsafe(&[Rule::RosterIsNotSaved], MOVE_AND_TWO_RESTARTS);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn an_operators_commands_are_safe_within_wider_bounds() {
    let bounds = [
        Bounds { entries: 2, elections: 1, ..FOUND_AND_RESTART },
        Bounds { restarts: 1, ..FORCE },
        Bounds { terms: 3, elections: 1, ..FORCE },
        Bounds { entries: 1, delayed: 1, ..FORCE },
        Bounds { entries: 1, twin: Some(0), ..FORCE },
        Bounds { chosen: &[2], ..FORCE_THE_LEAVER },
        Bounds { entries: 1, restarts: 1, chosen: &[0], ..FORCE_THE_LEAVER },
    ];
    assert_safe(Rule::Shipped, &bounds);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn a_late_call_from_an_abandoned_map_is_refused() {
    let bounds = Bounds { entries: 1, restarts: 1, chosen: &[2, 0], ..FORCE };
    assert_safe(Rule::Shipped, &[bounds]);
    assert_unsafe(&[Rule::LateCallIsObeyed], bounds);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn an_overruled_epoch_does_not_act_on_the_next_ones_roster() {
    let bounds = Bounds { restarts: 1, ..FORCE_THE_LEAVER };
    assert_safe(Rule::Shipped, &[bounds]);
    assert_unsafe(&[Rule::RosterCrossesEpochs], bounds);
}

/// Within these bounds, no promise of the model rests on any one of these clauses.
#[test]
#[ignore = "takes minutes on eight cores"]
fn some_clauses_are_only_precautions() {
    assert_safe(Rule::EmptyPeersAreBelieved, &[FORCE_AND_RESTART, FORCE_TWICE]);
    assert_safe(Rule::OverruledReplicasGoOn, &[FORCE_AND_RESTART, FORCE_TWICE]);
    assert_safe(Rule::ChosenOutlastsVote, &[FORCE_AND_RESTART, FOUND_WITH_TWIN]);
}
