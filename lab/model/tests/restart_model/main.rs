//! Checks the rules for restarts, moves and epochs in every state that a small shard can reach, and
//! shows that each weaker rule breaks a promise. `--nocapture` prints the sizes of the searches.
//!
//! The model is of the rule, not of the code: it has no snapshots, timers or unflushed writes.
//! `tests/simulation` runs the code. `properties` has the promises, and `bad_disks` what they
//! assume.

mod bad_disks;
mod confirmation;
mod evidence;
mod forks;
mod log;
mod marks;
mod moves;
mod offers;
mod properties;
mod renewal;
mod replica;
mod rule;
mod shard;
mod start;
mod state;
mod steward;

use moves::Invitation;
use properties::{Promise, SAFETY, broken_promise};
use rule::Rule;
use shard::{Bounds, Shard};
use start::Start;
use state::ANY;
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};
use steward::Steward;

/// All the bounds cannot be large at once, so each search widens a few of these. Only the terms
/// limit elections, so any number of candidates may compete in each.
const BASE: Bounds = Bounds {
    terms: 2,
    entries: 2,
    restarts: 0,
    elections: ANY,
    recoveries: ANY,
    delayed: 0,
    twins: &[],
    migrants: &[],
    has_marks: false,
    may_fork: false,
    forks_late: false,
    has_rollback: false,
    has_clients: false,
    steward: Steward::Absent,
    leaver: None,
    invitation: Invitation::Never,
    chosen: &[],
    written_off: &[],
    start: Start::Elected,
};
const TWIN: Bounds = Bounds { twins: &[2], ..BASE };
const MOVE: Bounds = Bounds { leaver: Some(1), restarts: 1, ..BASE };
const FORCE: Bounds = Bounds { chosen: &[0], ..BASE };
const FOUND: Bounds = Bounds { start: Start::EmptyDisks, entries: 1, ..FORCE };
const MARKS: Bounds = Bounds { has_marks: true, ..BASE };

// The shipped rule is checked within the very bounds in which a weaker one fails.
const TWO_RESTARTS: Bounds = Bounds { restarts: 2, ..BASE };
const TWIN_AND_RESTART: Bounds = Bounds { restarts: 1, ..TWIN };
const TWIN_IN_THREE_TERMS: Bounds = Bounds { terms: 3, ..TWIN };
const MOVE_AND_TWO_RESTARTS: Bounds = Bounds { restarts: 2, ..MOVE };
const INVITED: Bounds = Bounds { invitation: Invitation::Made, ..MOVE };
const INVITED_AND_RECOVERY: Bounds = with_elections(Bounds { restarts: 2, ..INVITED }, 0, 1);
const INVITED_AND_ELECTION: Bounds = with_elections(INVITED, 1, 0);
const INVITED_BY_TWIN: Bounds = Bounds { twins: &[0], restarts: 0, ..INVITED_AND_ELECTION };
const FORCE_AND_RESTART: Bounds = Bounds { entries: 1, restarts: 1, ..FORCE };
/// Machine 2 stays away in its own epoch while the others begin another, and then returns.
const FORCE_TWICE: Bounds = Bounds { chosen: &[2, 0], start: Start::Written, ..FORCE };
const FORCE_THE_LEAVER: Bounds = Bounds { chosen: &[1], leaver: Some(1), ..FORCE };
const FOUND_AND_RESTART: Bounds = Bounds { restarts: 1, ..FOUND };
const FOUND_WITH_TWIN: Bounds = with_elections(Bounds { terms: 3, twins: &[0], ..FOUND }, 0, 3);
const TWO_MIGRANTS: Bounds = Bounds { migrants: &[0, 1], entries: 1, ..MARKS };
const PAIR_REPLACED: Bounds = Bounds { start: Start::PairReplaced, terms: 3, ..MARKS };
const PAIR_FORKS: Bounds = Bounds { may_fork: true, elections: 2, recoveries: 1, ..PAIR_REPLACED };
const PAIR_FORKS_UNKNOWN: Bounds = Bounds { start: Start::PairWrote, ..PAIR_FORKS };
const PAIR_RESTARTS: Bounds = Bounds { has_rollback: true, ..PAIR_REPLACED };
const MIGRANTS_RESTART: Bounds = Bounds { has_rollback: true, entries: 2, ..TWO_MIGRANTS };
/// The operator needs a second replica, so only a twin can leave two behind.
const FORCE_BESIDE_TWIN: Bounds = Bounds {
    chosen: &[2],
    twins: &[1],
    has_clients: true,
    entries: 1,
    elections: 1,
    recoveries: 1,
    ..BASE
};

/// Some searches are too large unless they begin only so many elections of each kind.
const fn with_elections(bounds: Bounds, elections: u8, recoveries: u8) -> Bounds {
    Bounds { elections, recoveries, ..bounds }
}

fn checker(shard: Shard) -> CheckerBuilder<Shard> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    shard.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures)
}

/// A search in depth needs far less memory than one in breadth.
fn assert_keeps(rule: Rule, promises: &'static [Promise], bounds: &[Bounds]) {
    for &bounds in bounds {
        let checker = checker(Shard { rule, bounds, promises }).spawn_dfs().join();
        println!("{rule:?} within {bounds:?}: {} states", checker.unique_state_count());
        if let Some(path) = checker.discovery(SAFETY) {
            println!("it breaks {:?}", broken_promise(checker.model(), path.last_state()));
        }
        checker.assert_properties();
    }
}

fn assert_safe(rule: Rule, bounds: &[Bounds]) {
    assert_keeps(rule, Promise::ALL, bounds);
}

/// A search in breadth finds a short counterexample.
fn assert_breaks(rules: &[Rule], promises: &'static [Promise], bounds: Bounds) {
    for &rule in rules {
        let checker = checker(Shard { rule, bounds, promises }).spawn_bfs().join();
        let found = checker.discovery(SAFETY);
        let path = found.unwrap_or_else(|| panic!("{rule:?} passed within {bounds:?}"));
        let promise = broken_promise(checker.model(), path.last_state()).expect("it broke one");
        println!("{rule:?} takes {} steps to break {promise:?}", path.into_actions().len());
    }
}

fn assert_unsafe(rules: &[Rule], bounds: Bounds) {
    assert_breaks(rules, Promise::ALL, bounds);
}

#[test]
fn the_shipped_rule_is_safe_and_lets_replicas_back_in() {
    let delayed = Bounds { restarts: 1, delayed: 1, ..BASE };
    let short_and_delayed = Bounds { entries: 1, delayed: 1, ..TWO_RESTARTS };
    let three_terms = Bounds { terms: 3, restarts: 1, ..BASE };
    assert_safe(Rule::Shipped, &[TWO_RESTARTS, delayed, short_and_delayed, three_terms]);
    assert_safe(Rule::Shipped, &[Bounds { restarts: 1, ..MARKS }]);
}

/// The machine that is written off goes on voting, leading and restarting.
#[test]
fn an_election_that_does_without_a_machine_is_safe_if_its_voters_have_good_disks() {
    let any = Bounds { written_off: &[0, 1, 2], ..TWO_RESTARTS };
    let three_terms = Bounds { terms: 3, restarts: 1, written_off: &[0], ..BASE };
    assert_safe(Rule::Shipped, &[any, three_terms, Bounds { restarts: 1, has_marks: true, ..any }]);
    assert_unsafe(&[Rule::WriteOffBesideABadDisk], any);
}

#[test]
fn so_is_one_that_does_without_any_of_the_four_machines_of_a_move() {
    let written_off = &[0, 1, 2, log::NEWCOMER];
    let invited = with_elections(Bounds { written_off, ..INVITED }, 0, 1);
    assert_safe(Rule::Shipped, &[Bounds { written_off, ..MOVE }, invited]);
}

#[test]
fn a_twin_of_a_follower_is_safe() {
    assert_safe(Rule::Shipped, &[TWIN_AND_RESTART, TWIN_IN_THREE_TERMS]);
}

#[test]
fn a_twin_of_the_leader_is_safe() {
    assert_safe(Rule::Shipped, &[Bounds { twins: &[0], ..TWIN_IN_THREE_TERMS }]);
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
    assert_breaks(&[NoFence], &[Promise::BarrierIsCurrent], TWIN_AND_RESTART);
}

#[test]
fn a_rolled_back_pair_stops_once_it_is_told() {
    let followers = Bounds { migrants: &[1, 2], ..TWO_MIGRANTS };
    assert_safe(Rule::Shipped, &[TWO_MIGRANTS, followers, PAIR_REPLACED]);
}

#[test]
fn a_rolled_back_pair_that_ran_unheard_does_not_overwrite_the_third() {
    use Rule::*;
    assert_safe(
        Shipped,
        &[PAIR_FORKS, Bounds { may_fork: true, forks_late: true, ..TWO_MIGRANTS }],
    );
    let weaker = [MarksLackAdmissions, ReplacedSendersAreBelieved, ForkedLogsStand];
    assert_breaks(&weaker, &[Promise::ThirdKeepsItsLog], PAIR_FORKS);
}

#[test]
fn a_third_that_knows_of_no_admission_does_not_follow_a_fork() {
    assert_safe(Rule::Shipped, &[PAIR_FORKS_UNKNOWN]);
    let weaker = [Rule::LogsAreNotCompared, Rule::AppendsAreNotChecked];
    assert_breaks(&weaker, &[Promise::AppliedIsKept], PAIR_FORKS_UNKNOWN);
    assert_breaks(&[Rule::LogsAreNotCompared], &[Promise::ForkIsFound], PAIR_FORKS_UNKNOWN);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn two_migrants_may_fork_at_any_moment() {
    assert_safe(Rule::Shipped, &[with_elections(Bounds { may_fork: true, ..TWO_MIGRANTS }, 1, 1)]);
}

#[test]
fn a_rolled_back_pair_that_has_just_started_need_not_be_told() {
    assert_safe(Rule::Shipped, &[PAIR_RESTARTS]);
    assert_breaks(&[Rule::PairGoesOnAlone], &[Promise::LeaderIsComplete], PAIR_RESTARTS);
}

#[test]
fn a_third_that_missed_how_an_admission_ended_stops_a_rolled_back_pair() {
    assert_safe(Rule::Shipped, &[MIGRANTS_RESTART]);
    assert_unsafe(&[Rule::VotesLeaveNoRecord], MIGRANTS_RESTART);
}

#[test]
fn a_rolled_back_pair_outvotes_the_third_if_proofs_outrank_marks() {
    assert_breaks(&[Rule::ProofOutranksEverything], &[Promise::LeaderIsComplete], TWO_MIGRANTS);
    assert_unsafe(&[Rule::ProofOutranksMarks], TWO_MIGRANTS);
}

#[test]
fn a_stewards_record_stops_no_sound_shard() {
    let watched = Bounds { steward: Steward::Watches, ..MARKS };
    let restart = with_elections(Bounds { restarts: 1, entries: 1, ..watched }, 1, 1);
    let moved = with_elections(Bounds { leaver: Some(1), ..watched }, 0, 0);
    let forced = with_elections(Bounds { chosen: &[2], entries: 1, ..watched }, 0, 1);
    assert_safe(Rule::Shipped, &[restart, moved, forced]);
    assert_breaks(&[Rule::StewardsRecordLogEnds], &[Promise::RecordHindersNobody], restart);
    assert_breaks(&[Rule::RecordsCrossEpochs], &[Promise::RecordHindersNobody], forced);
}

#[test]
fn no_number_of_old_disks_answers_without_a_recorded_entry() {
    use Rule::*;
    let any_disks = Bounds { steward: Steward::WatchesAnyDisks, restarts: 2, ..MARKS };
    let bounds = with_elections(Bounds { entries: 1, ..any_disks }, 0, 1);
    assert_breaks(
        &[StartsDoNotAsk, ShortLogsLead, RecordsAreNotPassedOn],
        &[Promise::RecordIsHeeded],
        bounds,
    );
    assert_keeps(Shipped, &[Promise::RecordIsHeeded], &[bounds]);
}

#[test]
fn a_move_that_old_disks_know_only_from_the_map_voids_no_record() {
    let any_disks = Bounds { steward: Steward::WatchesAnyDisks, restarts: 2, ..MARKS };
    let bounds = with_elections(
        Bounds { leaver: Some(1), start: Start::Moved, entries: 1, ..any_disks },
        0,
        1,
    );
    assert_breaks(&[Rule::MapVoidsRecords], &[Promise::RecordIsHeeded], bounds);
    assert_keeps(Rule::Shipped, &[Promise::RecordIsHeeded], &[bounds]);
}

#[test]
fn a_running_pair_stops_once_it_is_shown_a_record_of_another_log() {
    let bounds = with_elections(Bounds { steward: Steward::Watches, ..PAIR_FORKS_UNKNOWN }, 1, 0);
    assert_safe(Rule::Shipped, &[bounds]);
    let weaker = [Rule::RecordsHaveNoHash, Rule::StewardsTakeAnyLongerLog];
    assert_breaks(&weaker, &[Promise::RecordIsHeeded], bounds);
}

#[test]
fn an_overruled_pair_serves_no_client_of_the_new_epoch() {
    assert_safe(Rule::Shipped, &[FORCE_BESIDE_TWIN]);
}

#[test]
fn an_overruled_pair_saves_writes_if_requests_carry_no_epoch() {
    let weaker = [Rule::ProofOutranksEverything, Rule::RequestsCarryNoEpoch];
    assert_breaks(&weaker, &[Promise::ClientsWriteLasts], FORCE_BESIDE_TWIN);
    assert_breaks(&weaker, &[Promise::ClientReadsNothingGivenUp], FORCE_BESIDE_TWIN);
    assert_unsafe(&[Rule::PeersEpochIsIgnored, Rule::OverruledReplicasGoOn], FORCE_BESIDE_TWIN);
}

#[test]
fn a_move_is_safe_and_lets_the_newcomer_in() {
    let first_leader_leaves = Bounds { leaver: Some(0), ..MOVE };
    let longer = Bounds { entries: 3, restarts: 0, ..MOVE };
    let with_twin = Bounds { twins: &[2], restarts: 0, ..MOVE };
    let with_marks = Bounds { has_marks: true, restarts: 0, ..MOVE };
    assert_safe(Rule::Shipped, &[MOVE, first_leader_leaves, longer, with_twin, with_marks]);
}

#[test]
fn every_weaker_rule_for_moves_is_unsafe() {
    assert_unsafe(&[Rule::LeaverAcknowledges, Rule::LeaverVotes, Rule::RosterNeedsNoCommit], MOVE);
}

#[test]
fn a_roster_that_is_not_saved_is_unsafe() {
    assert_unsafe(&[Rule::RosterIsNotSaved], with_elections(MOVE_AND_TWO_RESTARTS, 1, 1));
}

#[test]
fn leaver_and_newcomer_safely_stand_in_for_a_stayer() {
    let first_leader_leaves = Bounds { leaver: Some(0), ..INVITED };
    let longer = Bounds { entries: 3, restarts: 0, ..INVITED };
    assert_safe(Rule::Shipped, &[first_leader_leaves, longer, INVITED]);
    assert_unsafe(&[Rule::LeaverAcknowledges, Rule::LeaverVotes], INVITED_AND_ELECTION);
}

#[test]
fn so_they_do_beside_twins_marks_and_an_operator() {
    let brief = with_elections(Bounds { restarts: 0, ..INVITED }, 1, 1);
    let either_way = Bounds { invitation: Invitation::Possible, entries: 3, ..INVITED_BY_TWIN };
    let delayed = Bounds { delayed: 1, recoveries: 0, ..brief };
    let with_marks = with_elections(Bounds { has_marks: true, ..brief }, 0, 0);
    let forced = Bounds { chosen: &[1], elections: 0, ..brief };
    let twins = Bounds { twins: &[0], ..brief };
    assert_safe(Rule::Shipped, &[with_marks, forced, delayed, twins, either_way]);
}

#[test]
fn a_stayer_that_missed_a_move_does_not_recover_with_two_old_disks() {
    use Rule::{MovesNeedNoInvitation, NewcomerVotesForAnyLog, RecoveryIgnoresNewcomer};
    assert_safe(Rule::Shipped, &[INVITED_AND_RECOVERY]);
    let weaker = [RecoveryIgnoresNewcomer, MovesNeedNoInvitation, NewcomerVotesForAnyLog];
    assert_unsafe(&weaker, INVITED_AND_RECOVERY);
}

#[test]
fn only_the_disk_that_took_the_invitation_stands_in() {
    use Rule::*;
    assert_safe(Shipped, &[INVITED_BY_TWIN]);
    assert_unsafe(&[UnfilledNewcomerStandsIn, InvitedNewcomerIsPassedOver], INVITED_BY_TWIN);
    assert_unsafe(&[AnyNewcomerStandsIn, OldInvitationsCount], INVITED_AND_ELECTION);
}

#[test]
fn founding_is_safe_and_starts_the_shard() {
    assert_safe(Rule::Shipped, &[FOUND_AND_RESTART, with_elections(FOUND_WITH_TWIN, ANY, ANY)]);
}

#[test]
fn forcing_is_safe_and_starts_the_shard() {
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
    ];
    assert_safe(Rule::Shipped, &bounds);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn twins_are_safe_within_wider_bounds() {
    let bounds = [
        Bounds { restarts: 1, ..TWIN_IN_THREE_TERMS },
        Bounds { entries: 3, twins: &[0], ..TWIN_IN_THREE_TERMS },
        Bounds { delayed: 1, ..TWIN },
        Bounds { has_marks: true, ..TWIN },
    ];
    assert_safe(Rule::Shipped, &bounds.map(|it| with_elections(it, 1, 1)));
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn a_rolled_back_pair_is_safe_within_wider_bounds() {
    let bounds = [
        Bounds { restarts: 1, ..with_elections(PAIR_REPLACED, 1, 1) },
        Bounds { entries: 3, ..with_elections(PAIR_REPLACED, 1, 1) },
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
        Bounds { terms: 3, leaver: Some(0), ..MOVE },
        Bounds { terms: 3, ..MOVE },
        Bounds { twins: &[1], restarts: 0, ..MOVE },
    ];
    assert_safe(Rule::Shipped, &bounds);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn an_operators_commands_are_safe_within_wider_bounds() {
    let force = with_elections(FORCE, 0, 1);
    let force_the_leaver = with_elections(FORCE_THE_LEAVER, 0, 1);
    let bounds = [
        Bounds { entries: 2, ..FOUND_AND_RESTART },
        with_elections(FORCE_BESIDE_TWIN, ANY, ANY),
        Bounds { restarts: 1, ..force },
        Bounds { terms: 3, elections: 1, ..force },
        Bounds { entries: 1, delayed: 1, ..force },
        Bounds { entries: 1, twins: &[0], ..force },
        Bounds { has_marks: true, has_clients: true, ..force },
        Bounds { chosen: &[2], ..force_the_leaver },
        Bounds { entries: 1, restarts: 1, chosen: &[0], ..force_the_leaver },
    ];
    assert_safe(Rule::Shipped, &bounds);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn a_late_call_from_an_abandoned_map_is_refused() {
    let bounds = with_elections(Bounds { chosen: &[2, 0], ..FORCE_AND_RESTART }, 0, 1);
    assert_safe(Rule::Shipped, &[bounds]);
    assert_unsafe(&[Rule::LateCallIsObeyed], bounds);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn an_overruled_epoch_does_not_act_on_the_next_ones_roster() {
    let bounds = with_elections(Bounds { restarts: 1, ..FORCE_THE_LEAVER }, 0, 1);
    assert_safe(Rule::Shipped, &[bounds]);
    // This failed as long as an old copy of the map could undo the news of an epoch.
    assert_safe(Rule::RosterCrossesEpochs, &[bounds]);
}

/// Within these bounds, no promise of the model rests on either of these clauses.
#[test]
#[ignore = "takes minutes on eight cores"]
fn some_clauses_are_only_precautions() {
    assert_safe(Rule::EmptyPeersAreBelieved, &[FORCE_AND_RESTART, FORCE_TWICE]);
    assert_safe(Rule::ChosenOutlastsVote, &[FORCE_AND_RESTART, FOUND_WITH_TWIN]);
}

#[test]
#[ignore = "takes minutes on eight cores"]
fn a_stewards_record_is_safe_within_wider_bounds() {
    let moved = Bounds { steward: Steward::Watches, leaver: Some(1), ..MARKS };
    assert_safe(Rule::Shipped, &[with_elections(moved, 1, 0)]);
}
