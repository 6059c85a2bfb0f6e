//! Servers that an operator adds, drains or replaces.

use super::*;
use crate::steward::stewards;

#[test]
fn new_servers_get_their_share_and_a_drained_one_gives_all_up() {
    let mut fleet = Fleet::new(12, 4);
    (12..16).for_each(|number| edits::add(&mut fleet.map, &server(number, 4)).unwrap());
    fleet.run(30);
    let (fewest, most) = fleet.spread();
    assert!(fewest >= 8 && most <= 10, "{fewest} to {most}");
    assert!(fleet.map.servers.iter().all(|server| server.state == ServerState::Active));
    assert!(edits::remove(&mut fleet.map, "s3").is_err());
    edits::drain(&mut fleet.map, "s3").unwrap();
    fleet.run(30);
    assert!(fleet.spread().1 <= 11);
    edits::remove(&mut fleet.map, "s3").unwrap();
}

#[test]
fn a_replacement_is_waited_for_and_gets_exactly_the_old_servers_shards() {
    let mut fleet = Fleet::new(6, 3);
    fleet.down.insert("s7".into());
    edits::replace(&mut fleet.map, "s1", &server(7, 3)).unwrap();
    fleet.run(100);
    assert_eq!(fleet.held_by("s1"), 12);
    fleet.down.clear();
    fleet.run(30);
    assert!(fleet.map.server_index("s1").is_err());
    assert_eq!(fleet.spread(), (12, 12));
}

#[test]
fn the_heir_of_a_server_that_repair_has_emptied_gets_its_share() {
    for is_removed_by_hand in [false, true] {
        let mut fleet = Fleet::new(4, 3);
        fleet.down.insert("s2".into());
        fleet.run(REPAIR_SECONDS + 60);
        assert_eq!(fleet.held_by("s2"), 0);
        edits::replace(&mut fleet.map, "s2", &server(5, 3)).unwrap();
        if is_removed_by_hand {
            edits::remove(&mut fleet.map, "s2").unwrap();
        }
        fleet.run(60);
        // That also checks each shard's domains.
        assert!(fleet.spread().0 > 0 && *fleet.state("s5") == ServerState::Active);
    }
}

#[test]
fn the_last_three_servers_cannot_be_drained() {
    let error = edits::drain(&mut Fleet::new(3, 3).map, "s0").unwrap_err();
    assert!(error.to_string().contains("add one first"));
}

#[test]
fn draining_the_stewards_passes_their_duty_on_at_once() {
    let mut map = Fleet::new(12, 4).map;
    assert_eq!(stewards(&map), [0, 1, 2]);
    ["s0", "s1", "s2"].iter().for_each(|name| edits::drain(&mut map, name).unwrap());
    assert_eq!(stewards(&map), [3, 4, 5]);
}

#[test]
fn among_a_thousand_servers_a_rack_is_swapped_for_a_new_one() {
    let mut fleet = Fleet::new(1000, 25);
    for number in (0..1000).step_by(25) {
        edits::drain(&mut fleet.map, &format!("s{number}")).unwrap();
        edits::add(&mut fleet.map, &server(1000 + number, 25)).unwrap();
    }
    fleet.run(30);
    let (fewest, most) = fleet.spread();
    assert!(fewest >= 11 && most <= 13, "{fewest} to {most}");
    assert_eq!((fleet.held_by("s0"), fleet.held_by("s975")), (0, 0));
}

#[test]
fn a_small_server_that_is_added_or_replaces_another_gets_only_what_fits() {
    let mut fleet = Fleet::new(12, 4);
    fleet.shard_bytes = 50;
    for name in ["s12", "s13"] {
        fleet.capacities.insert(name.into(), Capacity { memory_limit_bytes: 260, ..CAPACITY });
    }
    edits::add(&mut fleet.map, &server(12, 4)).unwrap();
    fleet.run(30);
    assert_eq!((fleet.held_by("s12"), fleet.state("s12")), (3, &ServerState::Active));
    edits::replace(&mut fleet.map, "s1", &server(13, 4)).unwrap();
    fleet.run(30);
    assert!(fleet.map.server_index("s1").is_err());
    assert_eq!(fleet.held_by("s13"), 5);
}

#[test]
fn a_server_that_comes_while_replicas_are_leaving_its_domain_is_filled() {
    for (is_drained, comer) in [(false, 1), (true, 1), (true, 4)] {
        let mut fleet = Fleet::new(4, 3);
        fleet.map.caches = ShardMap::spread(fleet.map.servers.clone(), &["a"], 2).caches;
        (fleet.are_fills_slow, fleet.shard_bytes) = (true, 400);
        for name in ["s0", "s3"] {
            fleet.capacities.insert(name.into(), Capacity { memory_limit_bytes: 9000, ..CAPACITY });
        }
        match is_drained {
            true => edits::drain(&mut fleet.map, "s1").unwrap(),
            false => fleet.down = ["s1".into()].into(),
        }
        fleet.run(REPAIR_SECONDS + 5);
        assert_eq!(fleet.moves().count(), 2);
        fleet.down.clear();
        if is_drained {
            edits::add(&mut fleet.map, &server(comer, 3)).unwrap();
        }
        fleet.run(5);
        fleet.are_fills_slow = false;
        fleet.run(30);
        let name = format!("s{comer}");
        assert_eq!((fleet.held_by(&name), fleet.state(&name)), (2, &ServerState::Active));
        fleet.spread();
    }
}

#[test]
fn a_new_domain_parts_every_shard_although_one_of_its_servers_dies_as_it_is_filled() {
    let mut fleet = Fleet::new(4, 2);
    for number in [5, 8] {
        edits::add(&mut fleet.map, &server(number, 3)).unwrap();
    }
    fleet.run(1);
    fleet.down.insert("s8".into());
    fleet.run(MOVE_PATIENCE.as_secs() as u32 + 2 * REPAIR_SECONDS);
    assert_eq!(fleet.state("s5"), &ServerState::Active);
    fleet.spread();
}

#[test]
fn no_replica_is_sent_to_a_server_that_started_without_its_cache() {
    let mut fleet = Fleet::new(12, 12);
    fleet.map.servers.push(server(12, 99));
    edits::drain(&mut fleet.map, "s5").unwrap();
    let mut survey = fleet.survey();
    survey.caches.insert("s12".into(), vec!["b".into()]);
    plan::step(&mut fleet.map, &survey, &fleet.ages);
    let comes = |cache: usize| fleet.map.caches[cache].moves.values().any(|entry| entry.to == 12);
    assert_eq!([comes(0), comes(1)], [false, true]);
}

#[test]
fn volatile_replicas_that_fill_their_servers_move_to_a_new_one_and_off_a_drained_one() {
    let mut fleet = Fleet::new(3, 4);
    fleet.map = ShardMap::spread((0..3).map(|it| server(it, 4)).collect(), &["a"], 4);
    fleet.map.caches[0].class = oncue_cache::Class::Volatile;
    fleet.shard_bytes = CAPACITY.memory_limit_bytes / 4;
    // `Fleet::run` would take a server that is at its limit for a failure.
    let settle = |fleet: &mut Fleet| {
        for _ in 0..60 {
            fleet.now += Duration::from_secs(1);
            let survey = fleet.survey();
            fleet.ages.update(&fleet.map, &survey, fleet.now);
            plan::step(&mut fleet.map, &survey, &fleet.ages);
        }
        fleet.spread()
    };
    edits::add(&mut fleet.map, &server(3, 4)).unwrap();
    assert_eq!(settle(&mut fleet), (3, 3));
    fleet.map.servers[0].state = ServerState::Draining;
    assert_eq!(settle(&mut fleet), (4, 4));
}

#[test]
fn an_heir_that_is_in_the_map_keeps_its_domain_and_a_new_one_takes_the_old_servers() {
    let mut map = Fleet::new(5, 3).map;
    let before = map.servers.clone();
    edits::replace(&mut map, "s0", &ServerEntry { domain: None, ..before[4].clone() }).unwrap();
    edits::replace(&mut map, "s2", &ServerEntry { domain: None, ..server(5, 3) }).unwrap();
    assert_ne!(before[0].domain, before[4].domain);
    assert_eq!([4, 5].map(|it| &map.servers[it].domain), [4, 2].map(|it| &before[it].domain));
}

#[test]
fn a_server_that_was_never_in_the_map_cannot_be_replaced() {
    let mut map = Fleet::new(4, 3).map;
    assert!(edits::replace(&mut map, "so", &server(3, 3)).is_err());
}

#[test]
fn no_server_is_added_without_a_name_or_an_address() {
    let mut map = Fleet::new(3, 3).map;
    for (name, address) in [("", "127.0.0.1:7"), ("s9", "0.0.0.0:7"), ("s9", "127.0.0.1:0")] {
        assert!(edits::add(&mut map, &ServerEntry::new(name, address.parse().unwrap())).is_err());
    }
}
