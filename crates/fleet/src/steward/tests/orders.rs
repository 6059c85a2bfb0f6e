//! What the commands refuse, put off and announce. The [search](super::search) mixes all of it.

use oncue_cache::admin::Recording;

use super::*;
use crate::steward::{Order, fatal_domains, shards_without_recorders, waiting_newcomers};

impl Fleet {
    /// Every server says that it is a sound recorder.
    fn full_survey(&self) -> Survey {
        let mut survey = self.survey();
        survey
            .recordings
            .extend(survey.servers.keys().map(|it| (it.clone(), Recording::default())));
        survey
    }

    fn order(&mut self, order: Order) -> Result<String, String> {
        let survey = self.full_survey();
        order.carry_out(&mut self.map, &survey).map(|it| it.join("\n")).map_err(|it| it.to_string())
    }
}

fn recorder(number: u16) -> ServerEntry {
    ServerEntry { recorder_only: true, ..server(number, 99) }
}

#[test]
fn a_corrected_replacement_leaves_the_count_as_it_was() {
    for servers in [3, 4] {
        let mut fleet = Fleet::new(servers, 99);
        fleet.down.extend(["s2", "s8", "s9"].map(String::from));
        for heir in [8, 9] {
            fleet.order(Order::Replace("s2".into(), server(heir, 99))).unwrap();
            fleet.run(5);
            assert_eq!(fleet.map.has_recorder_quorum(), servers == 4);
        }
        fleet.down.remove("s9");
        fleet.run(20);
        assert_eq!(fleet.map.counted().count(), usize::from(servers));
        assert_eq!(*fleet.state("s9"), ServerState::Active);
    }
}

#[test]
fn a_server_that_answers_keeps_its_duties_until_both_it_and_its_heir_do() {
    let mut fleet = Fleet::new(4, 99);
    fleet.map.repair_after_seconds = None;
    let held = fleet.held_by("s3");
    fleet.down.insert("s9".into());
    fleet.order(Order::Replace("s3".into(), server(9, 99))).unwrap();
    for (silent, advice) in [("s9", "no answer from s9"), ("s3", "s3 does not answer")] {
        fleet.down = [silent.into()].into();
        fleet.run(20);
        assert_eq!((fleet.state("s3"), fleet.held_by("s9")), (&ServerState::Active, 0));
        assert!(waiting_newcomers(&fleet.map, &fleet.survey())[0].contains(advice));
    }
    fleet.down.clear();
    fleet.run(20);
    assert!(fleet.map.server_index("s3").is_err() && fleet.map.addenda.heirs.is_empty());
    assert_eq!(fleet.spread(), (held, held));
}

#[test]
fn the_last_recorder_stays_beside_a_full_disk_unless_it_is_silent() {
    let mut fleet = Fleet::new(3, 99);
    fleet.map.servers.extend([recorder(3), recorder(4)]);
    fleet.capacities.insert("s2".into(), Capacity { has_disk_room: false, ..CAPACITY });
    fleet.down.insert("s4".into());
    let refusal = fleet.order(Order::Drain(vec!["s3".into()])).unwrap_err();
    assert!(refusal.contains("s2 has a disk that is full"), "{refusal}");
    fleet.order(Order::Drain(vec!["s4".into()])).unwrap();
}

#[test]
fn a_command_that_is_denied_the_servers_health_changes_nothing() {
    let (mut map, mut survey) = (Fleet::new(5, 99).map, Survey::default());
    survey.denials.insert("s0".into(), "it has no right".into());
    assert!(Order::Drain(vec!["s1".into()]).carry_out(&mut map, &survey).is_err());
}

#[test]
fn a_new_recorder_counts_once_it_has_saved_unless_a_steward_cannot_wait() {
    let (fleet, add) = (&mut Fleet::new(3, 99), Order::Add(vec![recorder(3)]));
    for (survey, counts) in [(fleet.survey(), true), (Survey::default(), false)] {
        let mut map = fleet.map.clone();
        add.carry_out(&mut map, &survey).unwrap();
        assert_eq!(map.has_recorder_quorum(), counts);
    }
    fleet.order(add.clone()).unwrap();
    let mut survey = fleet.full_survey();
    survey
        .recordings
        .insert("s3".into(), Recording { lacks_records: true, ..Recording::default() });
    plan::step(&mut fleet.map, &survey, &fleet.ages);
    assert!(waiting_newcomers(&fleet.map, &survey)[0].contains("s3 has yet to save"));
    assert!(!fleet.map.has_recorder_quorum());
    // A repeat of the command does what a steward would.
    fleet.order(add).unwrap();
    assert!(fleet.map.has_recorder_quorum());
}

#[test]
fn a_fourth_server_that_needs_no_replica_counts_only_once_it_has_saved() {
    let mut fleet = Fleet::new(3, 99);
    fleet.map.caches = ShardMap::spread(fleet.map.servers.clone(), &["a"], 1).caches;
    fleet.order(Order::Add(vec![server(3, 99)])).unwrap();
    for lacks_records in [true, false] {
        let mut survey = fleet.full_survey();
        survey.recordings.insert("s3".into(), Recording { lacks_records, ..Recording::default() });
        plan::step(&mut fleet.map, &survey, &fleet.ages);
        assert_eq!(fleet.map.has_recorder_quorum(), !lacks_records);
    }
}

#[test]
fn with_copies_of_the_map_a_repeat_of_the_command_finishes_a_recorders_replacement() {
    let (mut fleet, replace) = (Fleet::new(3, 99), Order::Replace("s3".into(), server(4, 99)));
    fleet.map.servers.push(recorder(3));
    fleet.order(replace.clone()).unwrap();
    let mut survey = fleet.full_survey();
    let copy = |inode| oncue_cache::MapSeen { version: 1, file: Some((inode, 0, 0)) };
    survey.maps = survey.servers.keys().cloned().zip((0..).map(copy)).collect();
    assert!(waiting_newcomers(&fleet.map, &survey)[0].contains("run the command again"));
    replace.carry_out(&mut fleet.map, &survey).unwrap();
    assert!(fleet.map.server_index("s3").is_err() && *fleet.state("s4") == ServerState::Active);
}

#[test]
fn a_recorder_stays_until_its_heir_has_saved() {
    let mut fleet = Fleet::new(3, 99);
    fleet.map.servers.push(recorder(3));
    fleet.order(Order::Replace("s3".into(), server(4, 99))).unwrap();
    for lacks_records in [true, false] {
        let mut survey = fleet.full_survey();
        survey.recordings.insert("s4".into(), Recording { lacks_records, ..Recording::default() });
        plan::step(&mut fleet.map, &survey, &fleet.ages);
        assert_eq!(fleet.map.server_index("s3").is_ok(), lacks_records);
    }
}

#[test]
fn a_server_stays_until_its_heir_has_shown_that_it_records_the_pairs() {
    let mut fleet = Fleet::new(4, 99);
    fleet.down.insert("s2".into());
    fleet.order(Order::Replace("s0".into(), server(4, 99))).unwrap();
    for reached in [&[0][..], &[0, 1, 3]] {
        let mut survey = fleet.full_survey();
        let records_only = Some(reached.iter().map(|&it| server(it, 99).id()).collect());
        survey.recordings.insert("s4".into(), Recording { records_only, ..Recording::default() });
        plan::step(&mut fleet.map, &survey, &fleet.ages);
        assert_eq!(fleet.state("s0").is_vacating(), reached.len() > 1);
    }
}

#[test]
fn a_replacement_that_leaves_three_servers_says_so() {
    let said = Fleet::new(4, 99).order(Order::Replace("s0".into(), server(3, 99))).unwrap();
    assert!(said.starts_with("three servers are left"), "{said}");
}

#[test]
fn a_rack_that_has_every_recorder_is_named_by_add_and_by_the_status() {
    for (second, is_fatal) in [(6, true), (4, false)] {
        let mut fleet = Fleet::new(3, 3);
        let said = fleet.order(Order::Add(vec![server(3, 3), server(second, 3)])).unwrap();
        assert_eq!(said.starts_with("the loss of rack0 would stop shards"), is_fatal, "{said}");
        fleet.run(30);
        assert_eq!(fatal_domains(&fleet.map).is_some(), is_fatal);
    }
}

#[test]
fn a_recorder_that_answers_and_gives_no_warrant_fails_the_status() {
    let mut fleet = Fleet::new(3, 99);
    fleet.map.servers.push(recorder(3));
    let mut survey = fleet.full_survey();
    assert_eq!(shards_without_recorders(&fleet.map, &survey), None);
    for (recording, trouble) in [
        (Recording { cannot_save: true, ..Recording::default() }, "s3 cannot save"),
        (Recording { unheard: vec![server(1, 99).id()], ..Recording::default() }, "not reach s1"),
    ] {
        survey.recordings.insert("s3".into(), recording);
        assert!(shards_without_recorders(&fleet.map, &survey).unwrap().contains(trouble));
    }
}

#[test]
fn a_server_that_is_gone_gets_a_new_address_only_after_a_drain() {
    let mut map = Fleet::new(5, 99).map;
    map.set_state(2, ServerState::Gone);
    let elsewhere = ServerEntry { name: "s2".into(), ..server(9, 99) };
    assert!(edits::add(&mut map, &elsewhere).is_err());
    edits::drain(&mut map, "s2").and_then(|()| edits::add(&mut map, &elsewhere)).unwrap();
}

#[test]
fn a_cluster_with_too_many_replicas_takes_no_more_and_can_still_be_changed() {
    let mut fleet = Fleet::new(5, 99);
    let cache = |shards| oncue_cache::CacheEntry::spread("c", &fleet.map.servers, shards);
    let (small, large) = (cache(1), cache(12_000));
    let refusal = edits::add_cache(&mut fleet.map.clone(), large.clone()).unwrap_err();
    assert!(refusal.to_string().contains("the limit is 1000"));
    fleet.map.caches.push(oncue_cache::CacheEntry { name: "d".into(), ..large });
    assert!(edits::add_cache(&mut fleet.map.clone(), small).is_err());
    for order in [Order::Drain(vec!["s0".into()]), Order::Add(vec![server(5, 99)])] {
        order.carry_out(&mut fleet.map, &Survey::default()).unwrap();
    }
}
