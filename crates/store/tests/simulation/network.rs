//! A network that loses, repeats, delays and reorders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use oncue_store::{Answer, Time, WriteRequest};
use rand::prelude::*;

#[derive(Clone)]
pub(crate) enum Packet {
    /// From a rank, to a server.
    Envelope {
        from: usize,
        to: usize,
        bytes: Vec<u8>,
    },
    Write {
        ticket: u64,
        request: WriteRequest,
    },
    Barrier {
        ticket: u64,
    },
    Answer {
        ticket: u64,
        answer: Answer,
    },
}

/// The address of all clients. Those of the replicas are their ranks.
pub(crate) const CLIENTS: usize = 3;

#[derive(Default)]
pub(crate) struct Network {
    /// The chance of each kind of harm to a packet.
    pub(crate) harm: f64,
    /// By sender, then receiver.
    pub(crate) cut: [[bool; 4]; 4],
    /// Pairs of servers, whatever their ranks, between which envelopes are lost. The sender is
    /// first.
    pub(crate) severed: BTreeSet<(usize, usize)>,
    pub(crate) sent: u64,
    in_flight: BTreeMap<(Time, u64), (usize, Packet)>,
}

impl Network {
    pub(crate) fn send(
        &mut self,
        from: usize,
        to: usize,
        packet: Packet,
        now: Time,
        random: &mut StdRng,
    ) {
        if self.cut[from][to] || random.random_bool(self.harm) {
            return;
        }
        // The transport delivers an attempt at a write at most once.
        let repeated = matches!(packet, Packet::Envelope { .. }) && random.random_bool(self.harm);
        for _ in 0..=u8::from(repeated) {
            let delay_us_max = match random.random_bool(self.harm) {
                true => *[5_000, 50_000, 500_000, 5_000_000].choose(random).unwrap(),
                false => 100,
            };
            self.sent += 1;
            let arrival = now + Duration::from_micros(random.random_range(1..delay_us_max));
            self.in_flight.insert((arrival, self.sent), (to, packet.clone()));
        }
    }

    pub(crate) fn receive(&mut self, now: Time) -> Option<(usize, Packet)> {
        self.in_flight
            .first_entry()
            .filter(|first| first.key().0 <= now)
            .map(|first| first.remove())
    }
}
