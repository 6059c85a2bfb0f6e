//! Checks the two things that a warrant is for, in every state that a small cluster can reach:
//! that an overruled pair has stopped before the new epoch begins, and that a pair cannot go on
//! saving writes of which nobody else keeps a trace. It shows that each weaker rule fails, and
//! where the rule ends. `--nocapture` prints each search's size, and each failure's steps.
//!
//! The model is of the rule, not of the code. The shard's own log is `restart_model`'s subject.

mod fencing;
mod recording;

use std::fmt::Debug;
use std::hash::Hash;

use fencing::{Bounds, Edit, FIFTH, FOURTH, Fencing, Rule, THIRD};
use recording::Recording;
use stateright::{Checker, HasDiscoveries, Model};

const FILE: Bounds = Bounds {
    is_timed: false,
    has_etcd: false,
    servers: 4,
    edits: &[Edit::Other],
    restores: 1,
    bad_disks: 1,
    is_mixed: false,
    judges_any_pair: false,
};
const ETCD: Bounds = Bounds { has_etcd: true, ..FILE };
const NEW_RECORDER: Bounds = Bounds { servers: 5, edits: &[Edit::ChangeRecorder], ..ETCD };
const MOVE: Bounds = Bounds { servers: 5, edits: &[Edit::Move], ..ETCD };
const LEAVER: Bounds = Bounds { servers: 5, edits: &[Edit::Drain(THIRD)], restores: 0, ..FILE };
const GROWTH: Bounds = Bounds { servers: 3, edits: &[Edit::Add(FOURTH)], ..ETCD };
const FIFTH_SERVER: Bounds = Bounds { edits: &[Edit::Add(FIFTH), Edit::ChangeRecorder], ..ETCD };
const UPGRADE: Bounds = Bounds { servers: 5, edits: &[Edit::Upgrade], ..ETCD };
const STRAGGLER: Bounds = Bounds { servers: 4, is_mixed: true, ..UPGRADE };

fn search<M>(model: M, name: impl Debug) -> impl Checker<M>
where
    M: Model<State: Clone + PartialEq + Hash + Send + Sync, Action: Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{name:?}: {} states", checker.unique_state_count());
    checker
}

fn assert_fences(bounds: Bounds) {
    search(Fencing { rule: Rule::Shipped, bounds }, bounds).assert_properties();
}

fn assert_serves_on(rule: Rule, bounds: Bounds) {
    let path = search(Fencing { rule, bounds }, bounds).assert_any_discovery(fencing::SAFETY);
    println!("{rule:?} fails after {:?}", path.into_actions());
}

fn with_either_home(bounds: Bounds) -> [Bounds; 2] {
    [true, false].map(|has_etcd| Bounds { has_etcd, ..bounds })
}

#[test]
fn among_four_servers_an_overruled_pair_stops_despite_a_restored_map_and_a_bad_disk() {
    for bounds in [FILE, ETCD, Bounds { servers: 5, ..ETCD }, Bounds { is_timed: true, ..ETCD }] {
        assert_fences(bounds);
    }
}

#[test]
fn it_stops_although_its_recorder_has_changed() {
    with_either_home(NEW_RECORDER).into_iter().for_each(assert_fences);
}

#[test]
fn it_stops_although_it_has_made_a_move_that_trust_cancels() {
    with_either_home(MOVE).into_iter().for_each(assert_fences);
    assert_fences(Bounds { is_timed: true, has_etcd: false, restores: 0, ..MOVE });
}

#[test]
fn it_stops_although_the_trusted_replica_was_being_drained() {
    with_either_home(LEAVER).into_iter().for_each(assert_fences);
}

#[test]
fn it_stops_in_a_cluster_that_grows_or_shrinks_and_grows_again() {
    with_either_home(GROWTH).into_iter().for_each(assert_fences);
    // A server that is added to a restored map knows no more than one whose disk is bad.
    assert_fences(Bounds { restores: 0, ..FIFTH_SERVER });
    assert_fences(Bounds { bad_disks: 0, ..FIFTH_SERVER });
    assert_fences(Bounds { edits: &[Edit::Drain(FOURTH), Edit::Add(FOURTH)], restores: 0, ..ETCD });
}

#[test]
fn it_stops_once_it_has_heard_of_the_upgrade_and_before_that_while_etcd_is_sound() {
    with_either_home(UPGRADE).into_iter().for_each(assert_fences);
    assert_fences(Bounds { restores: 0, ..UPGRADE });
    assert_fences(Bounds { restores: 0, ..STRAGGLER });
}

#[test]
fn each_weaker_rule_lets_an_overruled_pair_serve() {
    let sound = Bounds { is_timed: true, restores: 0, bad_disks: 0, ..FILE };
    assert_serves_on(Rule::CountsFromTheAnswer, sound);
    assert_serves_on(Rule::ForgetsReads, sound);
    assert_serves_on(Rule::AwaitsNoSave, sound);
    assert_serves_on(Rule::EtcdWarrants, Bounds { bad_disks: 0, ..ETCD });
    assert_serves_on(Rule::KeepsOnlyTheMap, ETCD);
    assert_serves_on(Rule::StaysSureWhenSetBack, ETCD);
    assert_serves_on(Rule::BelievesTheMapAfterAReboot, Bounds { restores: 0, ..FILE });
    assert_serves_on(Rule::BelievesTheMapAfterAReboot, ETCD);
    assert_serves_on(Rule::BelievesThePair, Bounds { restores: 0, ..FILE });
    assert_serves_on(Rule::PassesOverDrainedMembers, LEAVER);
    assert_serves_on(Rule::NeverChecks, Bounds { servers: 5, restores: 0, ..FILE });
    for bounds in [NEW_RECORDER, MOVE] {
        assert_serves_on(Rule::TellsOnlyRecorders, Bounds { restores: 0, bad_disks: 0, ..bounds });
    }
}

/// `journal/bugs/a-pair-that-reaches-nobody-serves-on.md` has each of these.
#[test]
fn an_overruled_pair_serves_on_at_each_stated_limit() {
    let sound = Bounds { restores: 0, bad_disks: 0, ..ETCD };
    let unaware = |bounds| Bounds { judges_any_pair: true, restores: 0, bad_disks: 0, ..bounds };
    for bounds in [
        // The pair was cut off before the fourth server came, or before the upgrade.
        unaware(GROWTH),
        unaware(Bounds { has_etcd: false, ..UPGRADE }),
        // `trust` runs on a restored map, which lacks the pair's recorder.
        Bounds { restores: 1, ..unaware(FIFTH_SERVER) },
        // The operator drains a recorder that still runs beside the pair.
        Bounds { servers: 5, edits: &[Edit::Drain(FOURTH)], ..sound },
        // The pair reads a map of three servers that lacks the epoch.
        Bounds { restores: 1, edits: &[Edit::Drain(FOURTH)], ..sound },
        // The trusted replica and the recorder both forget.
        Bounds { bad_disks: 2, ..FILE },
    ] {
        assert_serves_on(Rule::Shipped, bounds);
    }
}

fn record(rule: recording::Rule, recorders: usize, spare: usize) -> impl Checker<Recording> {
    search(Recording { rule, recorders, spare }, (rule, recorders, spare))
}

#[test]
fn a_pair_serves_only_while_its_writes_reach_enough_other_disks() {
    for (recorders, spare) in [(1, 0), (2, 0), (3, 1)] {
        record(recording::Rule::Shipped, recorders, spare).assert_properties();
    }
}

#[test]
fn each_weaker_rule_leaves_writes_unrecorded() {
    use recording::Rule::*;
    let fails = |rule, recorders, spare, property| {
        let path = record(rule, recorders, spare).assert_any_discovery(property);
        println!("{rule:?} fails after {:?}", path.into_actions());
    };
    for rule in [
        EtcdWarrants,
        AnyPeerWarrants,
        NeedsNoRound,
        NeedsNoSave,
        TimesUnsavedRecords,
        StoppedPairsReportNothing,
    ] {
        fails(rule, 1, 0, recording::SAFETY);
    }
    fails(OneRecorderWarrants, 3, 1, recording::SAFETY);
    fails(AwaitsReadyPairs, 1, 0, recording::LIVENESS);
}
