//! Hosts of different releases. The later ones are made for these tests: they name higher versions,
//! and send frames and fields that this release does not know.

use oncue_proto::{Ending, Settings, Versions, WIRE_VERSION, header_bytes, is_version_query};
use rand::Rng;

use crate::faults::seeds;
use crate::workers::{READ, WRITE};
use crate::world::{TIMEOUT, Weather, World, micros};

const V: u8 = WIRE_VERSION;
/// This release, one that adds a version, and one that drops the old one.
const RELEASES: [Versions; 3] = [
    Versions { oldest: V, newest: V },
    Versions { oldest: V, newest: V + 1 },
    Versions { oldest: V + 1, newest: V + 1 },
];

fn world(seed: u64, caller: Versions, server: Versions) -> World {
    let mut world = World::new(seed, Settings { versions: server, ..Settings::default() }, 0);
    world.add_client_with(Settings { versions: caller, ..Settings::default() });
    world
}

/// The version of each datagram of a small read, which must be answered.
#[track_caller]
fn versions_of_a_read(world: &mut World) -> Vec<u8> {
    world.recording = Some(Vec::new());
    let call = world.call(0, READ, (8, 8));
    world.run_for(TIMEOUT);
    assert!(world.is_answered(call));
    world.recording.take().unwrap().iter().map(|datagram| datagram[0]).collect()
}

#[test]
fn a_pair_agrees_on_its_newest_common_version_without_a_handshake() {
    let [old, new, _] = RELEASES;
    for (caller, server, agreed) in [(old, new, V), (new, old, V), (new, new, V + 1)] {
        let mut world = world(1, caller, server);
        assert_eq!(versions_of_a_read(&mut world), [V, agreed]);
        assert_eq!(versions_of_a_read(&mut world), [agreed, agreed]);
    }
}

#[test]
fn a_server_that_changes_its_release_costs_no_more_than_one_that_restarts() {
    let [old, new, later] = RELEASES;
    let mut world = world(1, new, old);
    world.warm_up();
    for (server, agreed) in [(new, V + 1), (later, V + 1), (new, V + 1), (old, V), (later, V + 1)] {
        world.restart_server_as(server);
        assert_eq!(versions_of_a_read(&mut world).len(), 4);
        assert_eq!(versions_of_a_read(&mut world), [agreed, agreed]);
    }
}

#[test]
fn rolling_forward_and_back_on_a_bad_wire_runs_no_write_twice() {
    for seed in seeds(20) {
        let mut world = world(seed, RELEASES[1], RELEASES[0]);
        world.weather = Weather { loss: 0.02, duplicate: 0.2, delay: 0.1, decline: 0.0 };
        for call in 0..1000 {
            if call % 50 == 49 {
                let release = RELEASES[world.random.random_range(..RELEASES.len())];
                world.restart_server_as(release);
            }
            world.call(0, [READ, WRITE][call % 2], (call * 3, 2000));
            world.run_for(micros(300));
        }
        world.assert_drains();
        for record in world.records.iter().filter(|record| record.is_write) {
            let is_refused = matches!(record.ending, Some((_, Ending::Busy(_))));
            assert!(record.runs.len() <= usize::from(!is_refused));
        }
        assert!((0..1000).filter(|&call| world.is_answered(call)).count() > 900);
    }
}

#[test]
fn hosts_with_no_common_version_run_nothing_and_the_server_names_its_own() {
    let [old, _, later] = RELEASES;
    for (caller, server) in [(old, later), (later, old)] {
        let mut world = world(1, caller, server);
        world.recording = Some(Vec::new());
        let calls = [READ, WRITE].map(|method| world.call(0, method, (8, 8)));
        world.assert_drains();
        assert!(
            calls.iter().all(|&it| !world.is_answered(it) && world.records[it].runs.is_empty())
        );
        assert!(world.host.lanes.iter().all(|lane| lane.open_sessions() == 0));
        let answers = Vec::from_iter(world.recording.iter().flatten().filter(|it| it[1] == 2));
        assert!(!answers.is_empty() && answers.iter().all(|it| it[0] == server.newest));
    }
}

#[test]
fn frames_and_fields_that_are_not_known_are_skipped() {
    let mut world = World::new(1, Settings::default(), 1);
    world.warm_up();
    world.clients[0].tamper = |datagram| {
        // A new frame that holds what looks like a `Reset`, and a longer `MaxDatagram` of 1,000.
        let additions = [200, 2, 0, 11, 11, 128, 5, 0, 0xe8, 0x03, 11, 11, 11];
        let at = header_bytes(datagram);
        drop(datagram.splice(at..at, additions));
    };
    world.recording = Some(Vec::new());
    let call = world.call(0, WRITE, (5000, 5000));
    world.assert_drains();
    let answers = world.recording.iter().flatten().filter(|datagram| datagram[1] == 2);
    assert_eq!(answers.map(Vec::len).max(), Some(1000));
    assert!(world.is_answered(call) && world.counters().probes == 0);
}

#[test]
fn the_last_releases_query_for_version_10_gets_no_answer() {
    fn as_query(datagram: &mut Vec<u8>) {
        datagram[0] = 10;
        datagram.drain(header_bytes(datagram)..datagram.len() - 16);
        assert!(is_version_query(datagram));
    }
    let with_frames: fn(&mut Vec<u8>) = |datagram| datagram[0] = 10;
    for (tamper, is_answered) in [(with_frames, true), (as_query, false)] {
        let mut world = World::new(1, Settings::default(), 1);
        (world.clients[0].tamper, world.recording) = (tamper, Some(Vec::new()));
        world.call(0, READ, (8, 8));
        world.assert_drains();
        assert_eq!(world.recording.iter().flatten().any(|it| it[1] == 2), is_answered);
    }
}
