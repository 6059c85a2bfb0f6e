//! Callers that tamper with their datagrams, to pass others in a queue.

use std::sync::Arc;

use oncue_proto::{Call, Replicas, Route};
use rand::Rng;

use crate::overload::world;
use crate::workers::READ;
use crate::world::{address, micros};

/// Where the `count` varints that start `at` this place end.
fn after_varints(datagram: &[u8], at: usize, count: usize) -> usize {
    (at..).filter(|&at| datagram[at] < 128).nth(count - 1).unwrap() + 1
}

/// Where a datagram's first announcement begins, if one follows the header and the floor.
fn announce_at(datagram: &[u8]) -> Option<usize> {
    let floor_at = Some(oncue_proto::header_bytes(datagram)).filter(|&at| datagram[at] == 8)?;
    Some(after_varints(datagram, floor_at + 1, 1)).filter(|&at| datagram[at] == 1)
}

/// The mean latency of a caller that tampers, over that of an honest one in the same queue.
fn latency_ratio(lanes: [u8; 2], tamper: fn(&mut Vec<u8>), request_bytes: usize) -> f64 {
    let (mut world, mut calls) = (world(), [Vec::new(), Vec::new()]);
    world.clients[1].tamper = tamper;
    let replicas = [0, 1].map(|client| {
        let route = Arc::new(Route::new(address(9999), 0, lanes[client]));
        Arc::new(Replicas::new(world.clients[client].origin.clone(), [route]))
    });
    for _ in 0..200 {
        for _ in 0..40 {
            let client = world.random.random_range(0..2);
            let on_its_lane = |call| Call { replicas: replicas[client].clone(), ..call };
            calls[client].push(world.call_with(client, READ, (request_bytes, 8), on_its_lane));
            world.run_for(micros(10));
        }
        world.run_for(micros(10_000));
    }
    let seconds = |&call: &usize| world.latency(call).as_secs_f64();
    let [honest, other] = calls.map(|it| it.iter().map(seconds).sum::<f64>() / it.len() as f64);
    other / honest
}

/// On the same lane or another, it gains neither on the honest caller nor on being honest itself.
fn assert_gains_nothing(tamper: fn(&mut Vec<u8>), request_bytes: usize) {
    for lanes in [[0, 0], [0, 1], [1, 0]] {
        let [fair, ratio] =
            [|_: &mut _| {}, tamper].map(|it| latency_ratio(lanes, it, request_bytes));
        assert!(ratio > 0.95 * fair, "{ratio} against {fair} on {lanes:?}");
        assert!(ratio > 0.95, "{ratio} on {lanes:?}");
    }
}

#[test]
fn a_caller_gains_nothing_by_overstating_its_round_trip() {
    let claim_5_ms = |datagram: &mut Vec<u8>| {
        if let Some(at) = announce_at(datagram) {
            let priority_at = after_varints(datagram, at + 2, 1);
            let clock_at = after_varints(datagram, priority_at + 1, 1);
            datagram[clock_at + 2..][..2].copy_from_slice(&5000_u16.to_le_bytes());
        }
    };
    assert_gains_nothing(claim_5_ms, 5000);
}

#[test]
fn a_caller_gains_nothing_by_probing() {
    let probe_twice = |datagram: &mut Vec<u8>| {
        if announce_at(datagram).is_some() && datagram.len() < 1000 {
            let bare = &oncue_proto::split_frames(datagram, true, &mut <_>::default())[1];
            let announce = &bare[oncue_proto::header_bytes(bare)..bare.len() - 16];
            let end = datagram.len() - 16;
            datagram.splice(end..end, announce.repeat(2));
        }
    };
    assert_gains_nothing(probe_twice, 50);
}
