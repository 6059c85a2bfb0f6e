//! What a recording can do when it is played again, and what it shows.

use std::collections::BTreeSet;

use oncue_proto::{Call, DIRECTION_OFFSET, Direction, Settings, Time, header_bytes};
use rand::Rng;

use crate::workers::{READ, WRITE};
use crate::world::{TIMEOUT, Weather, World, micros};

/// A header, a `Reply` and a trailer.
const REPLY_BYTES: usize = 44 + 15 + 16;

/// A first-contact read, and then large and small calls of both kinds.
fn recorded() -> World {
    let mut world = World::new(1, Settings::default(), 1);
    world.recording = Some(Vec::new());
    for (method, size) in [(READ, 50), (WRITE, 50), (READ, 20_000), (WRITE, 20_000)] {
        let call = world.call(0, method, (size, 30_000));
        world.run_for(micros(1000));
        assert!(world.is_answered(call));
    }
    world
}

fn runs(world: &World) -> Vec<&[Time]> {
    world.records.iter().map(|record| &record.runs[..]).collect()
}

/// A hedge would take another session.
fn unhedged(call: Call) -> Call {
    Call { may_hedge: false, ..call }
}

fn play(world: &mut World, recording: &[Vec<u8>]) {
    for datagram in recording {
        world.inject(0, datagram.clone());
        world.run_for(micros(100));
    }
}

#[test]
fn a_replay_within_its_session_draws_nothing() {
    let mut world = recorded();
    let (recording, sent) = (world.recording.take().unwrap(), world.sent);
    play(&mut world, &recording);
    assert_eq!((world.sent, world.counters().replayed), (sent, recording.len() as u64));
    assert!(runs(&world).iter().all(|runs| runs.len() == 1));
}

#[test]
fn after_a_restart_only_a_first_contact_read_runs_and_it_draws_only_its_size() {
    let mut world = recorded();
    let recording = world.recording.replace(Vec::new()).unwrap();
    world.restart_server();
    (0..3).for_each(|_| play(&mut world, &recording));
    assert_eq!(runs(&world).iter().map(|runs| runs.len()).collect::<Vec<_>>(), [2, 1, 1, 1]);

    assert!(recording.iter().all(|it| it[1] == 2 || it.len() >= 61), "a reset would be larger");
    let answers = world.recording.take().unwrap();
    let is_reset = |datagram: &&Vec<u8>| datagram.len() == 61 && datagram[44] == 11;
    let replies: Vec<_> = answers.iter().filter(|it| !is_reset(it)).map(Vec::len).collect();
    assert_eq!(replies, [REPLY_BYTES]);
}

#[test]
fn no_nonce_is_used_twice_through_restarts_and_replays() {
    let mut world = World::new(1, Settings::default(), 3);
    world.recording = Some(Vec::new());
    world.weather = Weather { loss: 0.1, duplicate: 0.3, delay: 0.3, decline: 0.1 };
    for call in 0..3000 {
        let size = world.random.random_range(0..5000);
        world.call(call % 3, [READ, WRITE][call % 2], (size, size));
        world.run_for(micros(100));
        if call % 100 == 0 {
            world.restart_server();
        }
    }
    assert!(world.counters().resets > 50);
    let mut nonces = BTreeSet::new();
    for datagram in world.recording.unwrap() {
        let (incarnation, number) = match (header_bytes(&datagram), datagram[1]) {
            (28, _) => (8..20, 4..8),
            (_, 1) => (12..24, 4..12),
            _ => (28..40, 4..12),
        };
        let nonce = [&datagram[incarnation], &datagram[number], &datagram[1..2]].concat();
        assert!(nonces.insert(nonce));
    }
}

/// The player has client 1's address.
#[test]
fn a_first_contact_that_is_played_from_elsewhere_does_not_divert_its_session() {
    let mut world = World::new(1, Settings::default(), 2);
    (world.recording, world.is_down) = (Some(Vec::new()), true);
    let call = world.call_with(0, READ, (50, 50), unhedged);
    world.run_for(micros(100));
    let first_contact = world.recording.replace(Vec::new()).unwrap().remove(0);
    world.is_down = false;
    world.inject(1, first_contact);
    world.run_for(TIMEOUT);
    assert!(world.is_answered(call));
}

#[test]
fn an_answer_from_an_earlier_life_does_not_end_a_write() {
    let mut world = World::new(1, Settings::default(), 1);
    world.recording = Some(Vec::new());
    let read = world.call_with(0, READ, (50, 50), unhedged);
    world.run_for(micros(30));
    world.clients[0].is_cut_off = true;
    world.run_for(micros(100));
    let lost_answer = world.recording.take().unwrap().remove(1);
    world.clients[0].is_cut_off = false;
    world.restart_server();
    world.run_for(TIMEOUT);
    assert!(world.is_answered(read));

    let write = world.call(0, WRITE, (50, 50));
    world.run_for(micros(10));
    world.inject(0, lost_answer);
    world.run_for(TIMEOUT);
    assert!(world.is_answered(write));
}

/// Each life of the server draws what the last one did, as two copies of one image would.
#[test]
fn a_caller_repeats_no_nonce_although_its_server_repeats_an_incarnation() {
    let mut world = World::new(1, Settings::default(), 1);
    world.recording = Some(Vec::new());
    for _ in 0..3 {
        world.random = rand::SeedableRng::seed_from_u64(7);
        world.restart_server();
        let call = world.call(0, WRITE, (50, 8));
        // By then the caller has closed its idle session.
        world.run_for(micros(100_000_000));
        assert!(world.is_answered(call));
    }
    let mut headers = BTreeSet::new();
    for datagram in world.recording.iter().flatten() {
        let is_callers = datagram[DIRECTION_OFFSET] == Direction::ToServer as u8;
        assert!(!is_callers || headers.insert(&datagram[..header_bytes(datagram)]));
    }
}
