//! Moves to servers whose disks are not full, but small.

use oncue_cache::{Capacity, ServerState};

use super::{CAPACITY, Fleet, REPAIR_SECONDS, replicas_without_room, server};
use crate::edits;

const SHARD_BYTES: u64 = 10;

/// Twelve servers with twelve replicas each, and a thirteenth disk with room for `replicas`.
fn beside_disk_for(replicas: u64) -> Fleet {
    let mut fleet = Fleet { shard_bytes: SHARD_BYTES, ..Fleet::new(12, 4) };
    fleet.disks.insert("s12".into(), room_for(replicas));
    fleet
}

/// One more shard's worth is for a new snapshot, and another for the log.
fn room_for(replicas: u64) -> Option<u64> {
    Some((replicas + 2) * SHARD_BYTES)
}

fn complaints(fleet: &Fleet) -> Vec<String> {
    replicas_without_room(&fleet.map, &fleet.survey())
}

#[test]
fn a_server_that_is_added_or_replaces_another_gets_only_what_its_disk_holds() {
    let mut fleet = beside_disk_for(5);
    edits::add(&mut fleet.map, &server(12, 4)).unwrap();
    fleet.run(30);
    assert_eq!((fleet.held_by("s12"), fleet.state("s12")), (5, &ServerState::Active));

    let mut fleet = beside_disk_for(5);
    edits::replace(&mut fleet.map, "s0", &server(12, 4)).unwrap();
    fleet.run(30);
    assert!(fleet.map.server_index("s0").is_err());
    assert_eq!(fleet.held_by("s12"), 5);
}

#[test]
fn a_repair_uses_the_room_that_disks_have_and_says_what_is_missing() {
    let mut fleet = Fleet { shard_bytes: SHARD_BYTES, ..Fleet::new(4, 4) };
    fleet.disks.extend(["s0", "s1", "s2"].map(|name| (name.into(), room_for(13))));
    fleet.down.insert("s3".into());
    fleet.run(2 * REPAIR_SECONDS);
    assert_eq!((fleet.held_by("s3"), fleet.spread()), (9, (13, 13)));
    let lines = complaints(&fleet);
    assert_eq!(lines.iter().filter(|it| it.contains(" 1 MiB more on its disk")).count(), 9);
    fleet.disks.values_mut().for_each(|disk| *disk = room_for(16));
    fleet.run(5);
    assert_eq!((fleet.held_by("s3"), complaints(&fleet)), (0, vec![]));
}

#[test]
fn a_move_whose_disk_has_lost_its_room_goes_elsewhere() {
    let mut fleet = Fleet { are_fills_slow: true, ..beside_disk_for(12) };
    edits::replace(&mut fleet.map, "s0", &server(12, 4)).unwrap();
    fleet.run(1);
    // The log may use what was allowed for it.
    fleet.disks.insert("s12".into(), room_for(11));
    fleet.run(30);
    assert_eq!(Vec::from_iter(fleet.moves()), [12; 12]);
    fleet.disks.insert("s12".into(), Some(SHARD_BYTES));
    fleet.run(30);
    assert_eq!(fleet.moves().filter(|&to| to != 12).count(), 12);
}

#[test]
fn a_server_whose_room_is_unknown_gets_nothing_and_holds_up_no_drain() {
    for answer in [None, Some(0)] {
        let mut fleet = beside_disk_for(0);
        fleet.disks.insert("s12".into(), answer);
        edits::add(&mut fleet.map, &server(12, 4)).unwrap();
        edits::drain(&mut fleet.map, "s0").unwrap();
        fleet.run(30);
        assert_eq!((fleet.held_by("s0"), fleet.held_by("s12")), (0, 0));
        fleet.disks.insert("s12".into(), room_for(100));
        fleet.run(30);
        assert!(fleet.held_by("s12") >= 11);
    }
}

#[test]
fn the_status_says_that_a_new_server_waits_for_its_disk() {
    let mut fleet = Fleet::new(12, 4);
    fleet.capacities.insert("s12".into(), Capacity { has_disk_room: false, ..CAPACITY });
    edits::add(&mut fleet.map, &server(12, 4)).unwrap();
    fleet.run(5);
    assert_eq!(complaints(&fleet), ["s12 cannot be filled: its disk is full; free space on it"]);
}
