//! Only an operator takes a cluster from the rules for four servers to those for three.

use oncue_cache::ServerState;

use super::{Fleet, REPAIR_SECONDS, server};
use crate::edits;
use crate::steward::{absent_servers, shards_without_recorders};

impl Fleet {
    #[track_caller]
    fn run_with_quorum(&mut self, seconds: u32, has_quorum: bool) {
        for _ in 0..seconds {
            assert_eq!(self.map.has_recorder_quorum(), has_quorum, "{:?}", self.map.servers);
            self.run(1);
        }
    }
}

#[test]
fn four_servers_keep_their_recorders_through_a_repair_and_a_return() {
    for do_replicas_fit in [false, true] {
        let mut fleet = Fleet::new(4, 4);
        // Each holds 12 of the 16 shards, and would need room for all.
        fleet.shard_bytes = if do_replicas_fit { 1 } else { 80 };
        fleet.down.insert("s2".into());
        fleet.run_with_quorum(REPAIR_SECONDS + 60, true);
        assert_eq!(*fleet.state("s2"), ServerState::Gone);
        assert_eq!(fleet.held_by("s2") == 0, do_replicas_fit);
        let advice = shards_without_recorders(&fleet.map, &fleet.survey()).unwrap();
        assert!(advice.ends_with("start or drain s2"), "{advice}");
        fleet.down.clear();
        fleet.run_with_quorum(60, true);
        assert!(fleet.map.servers.iter().all(|it| it.state == ServerState::Active));
        assert!(fleet.held_by("s2") > 0 && !fleet.map.servers[2].stays_counted);
    }
}

#[test]
fn four_servers_keep_their_recorders_while_one_is_replaced_or_added_again() {
    let mut fleet = Fleet::new(4, 4);
    edits::replace(&mut fleet.map, "s1", &server(5, 4)).unwrap();
    fleet.run_with_quorum(60, true);
    assert!(fleet.map.server_index("s1").is_err());
    edits::add(&mut fleet.map, &server(0, 4)).unwrap();
    fleet.run_with_quorum(60, true);
}

#[test]
fn a_drain_or_a_removal_ends_the_count_of_a_server_that_is_gone() {
    for edit in [edits::drain, edits::remove] {
        let mut fleet = Fleet::new(4, 4);
        fleet.down.insert("s2".into());
        fleet.run_with_quorum(REPAIR_SECONDS + 60, true);
        edit(&mut fleet.map, "s2").unwrap();
        fleet.run_with_quorum(10, false);
    }
}

/// The new server could not catch up as a recorder, so their shards would stop.
#[test]
fn three_servers_of_which_one_is_gone_do_not_come_to_need_the_one_that_is_added() {
    let mut fleet = Fleet::new(3, 3);
    fleet.down.insert("s2".into());
    fleet.run_with_quorum(REPAIR_SECONDS + 10, false);
    edits::add(&mut fleet.map, &server(5, 3)).unwrap();
    fleet.run_with_quorum(60, false);
    assert_eq!((fleet.held_by("s2"), fleet.state("s5")), (0, &ServerState::Active));
}

/// `s2` is given up under the rules for three, so the repair of its replicas changes no rule.
#[test]
fn a_server_that_was_gone_before_the_fourth_was_filled_counts_once_it_is_filled_again() {
    let mut fleet = Fleet::new(4, 4);
    fleet.down.insert("s2".into());
    edits::drain(&mut fleet.map, "s3").unwrap();
    fleet.run_with_quorum(REPAIR_SECONDS + 10, false);
    assert_eq!(*fleet.state("s2"), ServerState::Gone);
    // It answers and is not well yet, when the fourth has been added again and filled.
    fleet.down.clear();
    fleet.unready.insert("s2".into(), 0);
    fleet.map.set_state(3, ServerState::Active);
    let mut rules = Vec::new();
    for second in 0..120 {
        rules.push(fleet.map.has_recorder_quorum());
        fleet.unready.retain(|_, _| second < 60);
        fleet.run(1);
    }
    rules.dedup();
    assert_eq!((rules, fleet.state("s2")), (vec![false, true], &ServerState::Active));
}

#[test]
fn a_fourth_server_that_dies_as_it_is_filled_never_counts() {
    let mut fleet = Fleet::new(3, 3);
    fleet.make_shards_large();
    fleet.capacities.insert("s3".into(), fleet.capacity("s0"));
    edits::add(&mut fleet.map, &server(3, 4)).unwrap();
    fleet.run_with_quorum(2, false);
    assert!(fleet.held_by("s3") > 0);
    fleet.down.insert("s3".into());
    fleet.run_with_quorum(REPAIR_SECONDS + 60, false);
    assert_eq!((fleet.held_by("s3"), fleet.state("s3")), (0, &ServerState::Gone));
    // A power cut still waits for it.
    assert!(absent_servers(&fleet.map, &fleet.survey()).unwrap().starts_with("absent: s3;"));
}

#[test]
fn a_server_that_was_gone_before_the_format_was_raised_goes_on_counting() {
    let mut fleet = Fleet::new(4, 4);
    (fleet.map.format, fleet.are_fills_slow) = (Some(12), true);
    fleet.down.insert("s2".into());
    fleet.run_with_quorum(REPAIR_SECONDS + 10, false);
    assert_eq!(*fleet.state("s2"), ServerState::Gone);
    edits::upgrade(&mut fleet.map, 13);
    fleet.are_fills_slow = false;
    fleet.run_with_quorum(60, true);
    assert_eq!(fleet.held_by("s2"), 0);
}
