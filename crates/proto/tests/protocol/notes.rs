//! One-way messages.

use oncue_proto::{NOTE_BYTES_MAX, Settings, Transmit};
use rand::prelude::*;

use crate::world::{World, micros};

fn bound(settings: Settings) -> World {
    let mut world = World::new(1, settings, 1);
    assert!(pack(&mut world, b"early").is_none(), "it would name no incarnation");
    world.warm_up();
    world
}

fn pack(world: &mut World, note: &[u8]) -> Option<Vec<Vec<u8>>> {
    let (client, mut transmit) = (&mut world.clients[0], Transmit::default());
    let is_packed = client.caller.pack_note(world.now, &client.replicas, note, &mut transmit);
    is_packed.then(|| transmit.datagrams().map(Vec::from).collect())
}

fn deliver(world: &mut World, datagrams: impl IntoIterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
    for datagram in datagrams {
        world.inject(0, datagram);
        world.run_for(micros(10));
    }
    let lanes = world.host.lanes.iter_mut();
    let notes = lanes.flat_map(|lane| std::iter::from_fn(|| lane.poll_note()));
    notes.map(|note| note.bytes.to_vec()).collect()
}

#[test]
fn a_note_of_any_size_comes_whole_and_once_and_is_not_answered() {
    for mtu in [576, 1500, 9000] {
        let mut world = bound(Settings { mtu, ..Settings::default() });
        let answers = world.sent[1];
        for size in (0..NOTE_BYTES_MAX).step_by(97).chain([NOTE_BYTES_MAX]) {
            let note: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
            let datagrams = pack(&mut world, &note).unwrap();
            assert_eq!(deliver(&mut world, datagrams.clone()), [note]);
            assert!(deliver(&mut world, datagrams).is_empty());
        }
        assert_eq!(world.sent[1], answers);
        assert!(pack(&mut world, &[0; NOTE_BYTES_MAX + 1]).is_none());
    }
}

#[test]
fn notes_come_whole_although_their_pieces_overtake_each_other() {
    let mut random = StdRng::seed_from_u64(1);
    for mtu in [576, 1500, 9000] {
        let mut world = bound(Settings { mtu, ..Settings::default() });
        for sizes in [&[NOTE_BYTES_MAX][..], &[2000, 2000, 2000, 100, 4000]].repeat(50) {
            let mut draw = |&size| Vec::from_iter((0..size).map(|_| random.random::<u8>()));
            let mut notes = Vec::from_iter(sizes.iter().map(&mut draw));
            let mut datagrams =
                Vec::from_iter(notes.iter().flat_map(|note| pack(&mut world, note).unwrap()));
            datagrams.shuffle(&mut random);
            let mut delivered = deliver(&mut world, datagrams);
            notes.sort();
            delivered.sort();
            assert!(delivered == notes, "{sizes:?} at an MTU of {mtu}");
        }
    }
}

#[test]
fn the_pieces_of_two_notes_are_never_joined() {
    let (mut world, mut random) = (bound(Settings::default()), StdRng::seed_from_u64(1));
    let datagrams = (0..=255).flat_map(|fill| pack(&mut world, &[fill; 2000]).unwrap());
    let survivors: Vec<_> = datagrams.filter(|_| random.random_bool(0.6)).collect();
    let notes = deliver(&mut world, survivors);
    assert!(notes.len() > 50 && notes.iter().all(|note| *note == [note[0]; 2000]));
}

#[test]
fn a_server_that_has_restarted_takes_no_note_for_its_last_life() {
    let mut world = bound(Settings::default());
    let datagrams = pack(&mut world, b"old").unwrap();
    world.restart_server();
    assert!(deliver(&mut world, datagrams).is_empty());
    world.run_for(micros(100));
    assert!(pack(&mut world, b"new").is_none(), "the reset has ended its session");
}
