//! Servers and newcomers that are silent or unwell.

use super::*;

#[test]
fn a_silent_server_is_given_up_only_after_the_wait_and_is_filled_if_it_returns() {
    let mut fleet = Fleet::new(12, 4);
    fleet.down.insert("s5".into());
    fleet.run(REPAIR_SECONDS - 1);
    assert_eq!((fleet.held_by("s5"), fleet.moves().count()), (12, 0));
    fleet.run(30);
    assert_eq!((fleet.held_by("s5"), fleet.spread()), (0, (13, 14)));
    fleet.down.clear();
    fleet.run(30);
    assert!(fleet.spread().0 >= 11 && fleet.held_by("s5") >= 11);
}

#[test]
fn nothing_is_copied_if_many_are_silent_or_only_the_steward_misses_one() {
    let names = |numbers: &[u16]| numbers.iter().map(|number| format!("s{number}")).collect();
    for (down, hidden) in [(&[0, 4, 8][..], &[][..]), (&[], &[5]), (&[], &[0, 1, 2, 3, 4, 5, 6])] {
        let mut fleet = Fleet::new(24, 4);
        (fleet.down, fleet.hidden) = (names(down), names(hidden));
        let before = fleet.map.clone();
        fleet.run(3 * REPAIR_SECONDS);
        assert_eq!(fleet.map, before);
    }
}

#[test]
fn a_move_whose_newcomer_dies_is_called_off_and_made_to_another() {
    let mut fleet = Fleet::new(8, 4);
    edits::drain(&mut fleet.map, "s0").unwrap();
    fleet.run(1);
    let newcomer = fleet.map.servers[fleet.moves().next().unwrap()].name.clone();
    fleet.down.insert(newcomer.clone());
    fleet.run(MOVE_PATIENCE.as_secs() as u32 + 5);
    assert_eq!(fleet.held_by(&newcomer), 12);
    fleet.down.clear();
    fleet.run(30);
    assert_eq!((fleet.held_by("s0"), fleet.moves().count()), (0, 0));
}

#[test]
fn a_filled_newcomer_outwaits_a_stayer_that_is_away() {
    let mut fleet = Fleet::new(12, 4);
    fleet.are_fills_slow = true;
    edits::drain(&mut fleet.map, "s0").unwrap();
    fleet.run(1);
    let cache = fleet.map.caches[0].clone();
    let (&shard, entry) = cache.moves.first_key_value().unwrap();
    fleet.down.insert(fleet.map.servers[cache.shards[shard][(entry.rank + 1) % 3]].name.clone());
    let mut survey = fleet.survey();
    survey.servers.values_mut().flatten().for_each(|replica| replica.is_filling = false);
    for _ in 0..2 * MOVE_PATIENCE.as_secs() {
        fleet.now += Duration::from_secs(1);
        fleet.ages.update(&fleet.map, &survey, fleet.now);
        plan::step(&mut fleet.map, &survey, &fleet.ages);
    }
    assert_eq!(fleet.map.caches[0].moves.get(&shard), Some(entry));
}

#[test]
fn a_long_fill_is_called_off_only_to_repair_its_shard() {
    let mut fleet = Fleet::new(12, 4);
    fleet.are_fills_slow = true;
    edits::drain(&mut fleet.map, "s0").unwrap();
    fleet.run(1);
    let asked = fleet.map.clone();
    fleet.run(10 * MOVE_PATIENCE.as_secs() as u32);
    assert_eq!(fleet.map, asked);

    let (&shard, entry) = asked.caches[0].moves.first_key_value().unwrap();
    let stayer_rank = (entry.rank + 1) % 3;
    fleet.down.insert(asked.servers[asked.caches[0].shards[shard][stayer_rank]].name.clone());
    fleet.run(REPAIR_SECONDS - 1);
    assert_eq!(fleet.map.caches[0].moves.get(&shard), Some(entry));
    fleet.run(5);
    assert_ne!(fleet.map.caches[0].moves.get(&shard), Some(entry));
}

#[test]
fn a_server_that_stays_unready_is_given_up_and_gets_nothing_until_it_is_well() {
    let mut fleet = Fleet::new(12, 4);
    fleet.unready.insert("s5".into(), 0);
    fleet.capacities.insert("s5".into(), Capacity { has_disk_room: false, ..CAPACITY });
    fleet.run(REPAIR_SECONDS - 1);
    assert_eq!((fleet.held_by("s5"), fleet.moves().count()), (12, 0));
    fleet.run(30);
    assert_eq!((fleet.held_by("s5"), fleet.state("s5")), (0, &ServerState::Gone));
    fleet.unready.clear();
    fleet.capacities.clear();
    fleet.run(30);
    assert!(fleet.held_by("s5") >= 11);
}

#[test]
fn a_server_that_cannot_read_the_maps_format_gets_nothing_until_it_is_upgraded() {
    let mut fleet = Fleet::new(12, 4);
    fleet.down.insert("s5".into());
    fleet.run(REPAIR_SECONDS + 30);
    let upgraded = Capacity { newest_format: CAPACITY.newest_format + 1, ..CAPACITY };
    fleet.capacities.extend(fleet.map.servers.iter().map(|it| (it.name.clone(), upgraded)));
    fleet.capacities.remove("s5");
    fleet.map.format = Some(upgraded.newest_format);
    fleet.down.clear();
    fleet.run(30);
    assert_eq!((fleet.held_by("s5"), fleet.state("s5")), (0, &ServerState::Gone));
    edits::add(&mut fleet.map, &server(5, 4)).unwrap();
    edits::drain(&mut fleet.map, "s1").unwrap();
    fleet.run(30);
    assert_eq!((fleet.held_by("s5"), fleet.held_by("s1"), fleet.moves().count()), (0, 0, 0));
    fleet.capacities.insert("s5".into(), upgraded);
    fleet.run(30);
    assert!(fleet.held_by("s5") >= 11);
}

#[test]
fn a_server_that_catches_up_is_left_alone_but_not_one_that_keeps_crashing_or_starting_over() {
    for (chunks_max, crashes, is_kept) in
        [(u64::MAX, false, true), (20, false, false), (1, true, false)]
    {
        let mut fleet = Fleet::new(12, 4);
        for second in 0..u64::from(3 * REPAIR_SECONDS) {
            fleet.unready.insert("s5".into(), second % chunks_max);
            fleet.down = (crashes && second % 2 == 0).then(|| "s5".into()).into_iter().collect();
            fleet.run(1);
        }
        assert_eq!(fleet.map.caches.iter().all(|cache| cache.rosters.is_empty()), is_kept);
    }
}

#[test]
fn a_server_that_waits_for_its_peers_is_left_alone() {
    let mut fleet = Fleet::new(3, 3);
    fleet.unready.insert("s1".into(), 0);
    fleet.capacities.insert("s2".into(), Capacity { has_disk_room: false, ..CAPACITY });
    fleet.run(3 * REPAIR_SECONDS);
    assert_eq!(fleet.state("s1"), &ServerState::Active);
}

#[test]
fn a_replica_whose_log_differs_is_left_for_an_operator() {
    let mut fleet = Fleet { have_diverged: true, ..Fleet::new(12, 4) };
    fleet.unready.insert("s5".into(), 0);
    fleet.run(3 * REPAIR_SECONDS);
    assert_eq!(fleet.state("s5"), &ServerState::Active);
}

#[test]
fn a_repair_stops_short_of_memory_limits_and_says_so_and_goes_on_when_there_is_room() {
    let mut fleet = Fleet::new(4, 4);
    fleet.shard_bytes = 75;
    fleet.down.insert("s3".into());
    fleet.run(2 * REPAIR_SECONDS);
    assert_eq!((fleet.held_by("s3"), fleet.spread()), (9, (13, 13)));
    assert_eq!(replicas_without_room(&fleet.map, &fleet.survey()).len(), 9);
    edits::add(&mut fleet.map, &server(7, 4)).unwrap();
    fleet.run(30);
    assert_eq!(
        (fleet.held_by("s3"), replicas_without_room(&fleet.map, &fleet.survey())),
        (0, vec![])
    );
}

#[test]
fn a_repair_gets_past_newcomers_that_answer_and_cannot_be_filled() {
    let mut fleet = Fleet::new(12, 12);
    // With nothing on them, they are the lightest.
    for number in 12..14 {
        fleet.map.servers.push(server(number, 99));
        fleet.unfillable.insert(format!("s{number}"));
    }
    fleet.down.insert("s5".into());
    fleet.run(REPAIR_SECONDS + 3 * MOVE_PATIENCE.as_secs() as u32);
    assert_eq!((fleet.held_by("s5"), fleet.moves().count()), (0, 0));
}

#[test]
#[ignore = "known bug: a-slow-disk-is-never-repaired"]
fn an_unready_server_that_falls_ever_further_behind_is_given_up() {
    let mut fleet = Fleet::new(12, 4);
    fleet.unready.insert("s5".into(), 0);
    for second in 1..=u64::from(10 * REPAIR_SECONDS) {
        let mut survey = fleet.survey();
        for replica in survey.servers.values_mut().flatten() {
            let applied = if replica.server == "s5" { second } else { 100 * second };
            (replica.applied, replica.lag) = (applied, 100 * second - applied);
        }
        fleet.now += Duration::from_secs(1);
        fleet.ages.update(&fleet.map, &survey, fleet.now);
        plan::step(&mut fleet.map, &survey, &fleet.ages);
    }
    assert_eq!(fleet.held_by("s5"), 0);
}
