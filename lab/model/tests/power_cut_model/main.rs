//! Checks the rule by which a shard starts although some servers are absent, in every state that a
//! small fleet can reach with old maps, old and empty disks and a restored etcd. It shows that each
//! weaker rule lets a shard's former servers answer. `--nocapture` prints each search's size.
//!
//! The model is of the rule in `oncue-cache`'s `roll_call`, not of the code. The shard's own log is
//! `restart_model`'s subject.

mod fleet;
mod quorum;
mod recorders;

use fleet::{Bounds, Fleet, GAIN, MOVES, RESTART_GAIN, Rule, SAFETY};
use stateright::{Checker, HasDiscoveries, Model};

const FIVE: Bounds = Bounds { moves: 2, others: &[], added: 0, old_disks: 0, is_upgraded: false };
const FOUR_THAT_GROW: Bounds = Bounds { moves: 3, added: 2, ..FIVE };
const FIVE_THAT_GROW: Bounds = Bounds { others: &[1], ..FOUR_THAT_GROW };
const SIX: Bounds = Bounds { moves: 3, ..FIVE };
const SIX_THAT_GROW: Bounds = Bounds { others: &[1, 1], added: 1, ..FIVE };
const SEVEN: Bounds = Bounds { others: &[1, 1], old_disks: 1, ..FIVE };
/// The smallest fleet in which both of the shard's new servers may be absent.
const TWENTY: Bounds = Bounds { others: &[2, 13], old_disks: 12, ..FIVE };
/// The smallest in which all three may be.
const THIRTY: Bounds = Bounds { moves: 3, others: &[24], old_disks: 1, ..FIVE };
const THOUSAND: Bounds = Bounds { others: &[98, 897], old_disks: 100, ..FIVE };
const UPGRADED: Bounds = Bounds { is_upgraded: true, others: &[2, 13], old_disks: 2, ..FIVE };

fn search(rule: Rule, bounds: Bounds) -> impl Checker<Fleet> {
    let builder = Fleet { rule, bounds }.checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    println!("{rule:?} within {bounds:?}: {} states", checker.unique_state_count());
    checker
}

fn assert_fails(rule: Rule, bounds: Bounds) {
    let path = search(rule, bounds).assert_any_discovery(SAFETY);
    println!("{rule:?} fails after {:?}", path.into_actions());
}

#[test]
fn a_small_cluster_starts_safely_without_one_server() {
    for bounds in [SIX, SIX_THAT_GROW, SEVEN] {
        search(Rule::Shipped, bounds).assert_properties();
    }
}

#[test]
fn a_fleet_starts_safely_without_the_very_servers_that_a_shard_has_moved_to() {
    for bounds in [TWENTY, THIRTY] {
        search(Rule::Shipped, bounds).assert_properties();
    }
}

#[test]
fn a_thousand_servers_start_safely_without_a_hundred() {
    search(Rule::Shipped, THOUSAND).assert_properties();
}

#[test]
fn an_upgraded_fleet_starts_safely() {
    for bounds in [UPGRADED, Bounds { is_upgraded: true, ..SIX }] {
        search(Rule::Shipped, bounds).assert_properties();
    }
}

#[test]
fn four_or_five_servers_wait_for_all() {
    for bounds in [FOUR_THAT_GROW, FIVE_THAT_GROW, Bounds { old_disks: 2, ..FIVE }] {
        let checker = search(Rule::Shipped, bounds);
        checker.assert_no_discovery(SAFETY);
        checker.assert_no_discovery(GAIN);
        checker.assert_any_discovery(MOVES);
    }
}

#[test]
fn five_servers_do_without_one_if_a_shards_machines_have_stayed_up() {
    search(Rule::Shipped, FIVE).assert_any_discovery(RESTART_GAIN);
    search(Rule::Shipped, FOUR_THAT_GROW).assert_no_discovery(RESTART_GAIN);
}

/// Each fails within bounds in which the shipped rule is checked.
#[test]
fn each_weaker_rule_lets_former_servers_answer() {
    assert_fails(Rule::BelievesEtcd, FIVE);
    assert_fails(Rule::MovesAtOnce, TWENTY);
    assert_fails(Rule::MovesAtOnce, SIX_THAT_GROW);
    assert_fails(Rule::AwaitsOnlyTheRequest, TWENTY);
    assert_fails(Rule::CountsAnyCopy, SIX);
    assert_fails(Rule::StaysCompleteWhenSetBack, TWENTY);
    assert_fails(Rule::StaysMarkedWhenSetBack, TWENTY);
    assert_fails(Rule::AgreesDespiteReplica, UPGRADED);
    assert_fails(Rule::CompletesWithoutAll, TWENTY);
    assert_fails(Rule::TrustsUpgradedFolders, UPGRADED);
    assert_fails(Rule::NeedsNoOutsider, FOUR_THAT_GROW);
    assert_fails(Rule::NeedsOneOutsider, FIVE_THAT_GROW);
    assert_fails(Rule::PassesOverAnyNumber, SIX);
    assert_fails(Rule::PassesOverNewcomer, SIX);
}

/// If every server that answers is as it was before the moves, nothing tells this from a power cut
/// at that time. So no rule is safe that does without a server after a power cut of all.
#[test]
fn any_number_of_disks_may_be_old_only_if_rebooted_servers_speak_for_nobody() {
    let nineteen = Bounds { others: &[1, 13], ..FIVE };
    let nineteen_that_grow = Bounds { others: &[1, 14], added: 1, ..FIVE };
    for bounds in [SIX, SEVEN, nineteen, nineteen_that_grow] {
        let bounds = Bounds { old_disks: usize::MAX, ..bounds };
        search(Rule::Shipped, bounds).assert_properties();
        assert_fails(Rule::TrustsRebootedDisks, bounds);
    }
}

/// That is the risk which a cluster of twenty or more accepts. The map is old too.
#[test]
fn a_large_fleet_is_misled_by_the_old_disks_of_most_of_its_servers_if_those_have_format_13() {
    assert_fails(Rule::Shipped, Bounds { old_disks: 13, ..TWENTY });
    search(Rule::Shipped, Bounds { old_disks: usize::MAX, ..UPGRADED }).assert_properties();
}

#[test]
#[ignore = "takes minutes on one core"]
fn no_fewer_old_disks_mislead_it() {
    let twenty = Bounds { others: &[2, 1, 12], ..FIVE };
    let thousand = Bounds { others: &[100, 99, 796], ..FIVE };
    for (bounds, old_disks) in [(twenty, 12), (thousand, 796)] {
        search(Rule::Shipped, Bounds { old_disks, ..bounds }).assert_properties();
        assert_fails(Rule::Shipped, Bounds { old_disks: old_disks + 1, ..bounds });
    }
}

#[test]
fn a_recovery_does_without_some_recorders_only_if_the_others_have_recorded_for_the_same_panel() {
    use quorum::Rule::*;
    let search = |rule| quorum::Quorum { rule }.checker().spawn_bfs().join();
    search(Shipped).assert_properties();
    for rule in [
        CountsAnyRecord,
        CountsAnyAnswer,
        PassesOverAQuorum,
        PanelLacksItsQuorum,
        KeepsEarlierPanels,
        RecorderMissesTwoPanels,
        PairKeepsItsMap,
    ] {
        let path = search(rule).assert_any_discovery(quorum::SAFETY);
        println!("{rule:?} fails after {:?}", path.into_actions());
    }
}

#[test]
fn recorders_stop_old_disks_whatever_they_lose_and_each_weaker_rule_fails() {
    use recorders::Rule::*;
    let search = |rule, count| recorders::Recorders { rule, count }.checker().spawn_bfs().join();
    (1..=3).for_each(|count| search(Shipped, count).assert_properties());
    for rule in [
        PassesOverRecorders,
        EmptyFoldersVouch,
        OnlyTheMapShowsALoss,
        LossIsNotSaved,
        MapVoidsRecords,
    ] {
        search(rule, 2).assert_any_discovery(recorders::SAFETY);
    }
    search(FoundingTellsNobody, 2).assert_any_discovery(recorders::LIVENESS);
}
