//! What a steward asks of the map's home, and waits for there.

use super::*;
use crate::steward::{check_refill, unshared_file};

/// That look is what mends an etcd which has lost the map. A file shows when it is taken.
#[test]
fn a_steward_with_nothing_to_do_looks_at_the_maps_home_every_ten_seconds() {
    let (mut fleet, folder) = (Fleet::new(3, 3), tempfile::tempdir().unwrap());
    let path = folder.path().join("map.toml");
    fleet.map.save(&path).unwrap();
    let source = MapSource::open(&path, None).unwrap();
    let mut steward = Steward::new(source.clone(), fleet.now);
    for _ in 0..3 {
        fleet.map.version += 1;
        fleet.map.save(&path).unwrap();
        let changed_at = fleet.now;
        while source.latest().version < fleet.map.version {
            assert!(fleet.now - changed_at < Duration::from_secs(10), "it has not looked");
            fleet.now += IDLE_INTERVAL;
            steward.act(&source.latest(), &fleet.survey(), fleet.now);
        }
    }
}

#[test]
fn a_steward_asks_for_moves_only_in_a_file_that_most_servers_read() {
    for (readers, heard, asks) in [(5, 5, true), (3, 5, true), (2, 5, false), (1, 1, false)] {
        let (mut fleet, folder) = (Fleet::new(5, 5), tempfile::tempdir().unwrap());
        edits::drain(&mut fleet.map, "s4").unwrap();
        let (path, mut survey) = (folder.path().join("map.toml"), fleet.survey());
        fleet.map.save(&path).unwrap();
        for number in 0..heard {
            let copy = folder.path().join(number.to_string());
            std::fs::copy(&path, &copy).unwrap();
            let source = MapSource::open(if number < readers { &path } else { &copy }, None);
            survey.maps.insert(format!("s{number}"), source.unwrap().hook()());
        }
        let source = MapSource::open(&path, None).unwrap();
        Steward::new(source, fleet.now).act(&fleet.map, &survey, fleet.now);
        assert_eq!(ShardMap::load(&path).unwrap() != fleet.map, asks, "{readers} of {heard}");
        assert_eq!(unshared_file(&fleet.map, &survey).is_some(), readers == 2);
    }
}

#[test]
fn a_shard_moves_again_only_once_all_but_a_few_servers_have_saved_its_last_move() {
    let mut fleet = Fleet::new(12, 4);
    let stuck = Capacity { saved_map_digest: Some(fleet.map.digest()), ..CAPACITY };
    fleet.capacities.extend(["s10", "s11"].map(|name| (name.into(), stuck)));
    for name in ["s0", "s1"] {
        edits::drain(&mut fleet.map, name).unwrap();
    }
    for _each_of_two_stewards in 0..2 {
        fleet.ages = Ages::default();
        fleet.run(30);
        let rosters = fleet.map.caches.iter().flat_map(|cache| cache.rosters.iter());
        assert_eq!(rosters.map(|(_, roster)| roster.version).max(), Some(1));
    }
    let trouble = unsaved_map(&fleet.map, &fleet.survey()).unwrap();
    assert!(trouble.contains("s10, s11"), "{trouble}");
    fleet.capacities.remove("s10");
    fleet.run(30);
    assert_eq!(fleet.held_by("s0") + fleet.held_by("s1"), 0);
    assert_eq!(unsaved_map(&fleet.map, &fleet.survey()), None);
}

#[test]
fn etcd_is_not_refilled_at_once_beside_a_server_that_may_have_a_later_map() {
    let server = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
    let (map, mut survey) =
        (ShardMap::spread((0..4).map(server).collect(), &["a"], 1), Survey::default());
    survey.servers.extend((0..3).map(|it| (format!("s{it}"), Vec::new())));
    assert!(check_refill(&map, &survey, Duration::ZERO).is_err());
}

#[test]
#[ignore = "known bug: a-refill-can-tie-with-a-later-map"]
fn a_server_that_returns_with_a_rival_of_the_map_is_given_a_later_one() {
    let (mut fleet, folder) = (Fleet::new(3, 3), tempfile::tempdir().unwrap());
    let path = folder.path().join("map.toml");
    fleet.map.save(&path).unwrap();
    let rival = ShardMap { repair_after_seconds: Some(77), ..fleet.map.clone() };
    let capacity = Capacity { saved_map_digest: Some(rival.digest()), ..CAPACITY };
    fleet.capacities.insert("s2".into(), capacity);
    let source = MapSource::open(&path, None).unwrap();
    let mut steward = Steward::new(source.clone(), fleet.now);
    for _ in 0..120 {
        fleet.now += IDLE_INTERVAL;
        let mut survey = fleet.survey();
        survey.maps.extend((0..3).map(|it| (format!("s{it}"), source.seen())));
        steward.act(&source.latest(), &survey, fleet.now);
    }
    assert!(source.latest().version > rival.version);
}

#[test]
fn a_round_that_does_not_look_at_etcd_ends_the_wait_for_a_refill() {
    let server = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
    let mut map = ShardMap::spread((0..4).map(server).collect(), &["a"], 1);
    let (folder, now) = (tempfile::tempdir().unwrap(), Instant::now());
    let path = folder.path().join("map.toml");
    map.save(&path).unwrap();
    let mut steward = Steward::new(MapSource::open(&path, None).unwrap(), now);
    steward.lacking_since = Some(now);
    map.caches[0].moves.insert(0, oncue_cache::MoveEntry { rank: 0, to: 3, is_called_off: false });
    steward.act(&map, &Survey::default(), now);
    assert_eq!(steward.lacking_since, None);
}
