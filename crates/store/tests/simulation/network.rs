//! A network that loses, repeats, delays and reorders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use oncue_store::wire::Known;
use oncue_store::{Answer, Delays, Envelope, Seen, Time, Urgency, WriteRequest};
use rand::prelude::*;

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "a run holds few at once")]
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
        /// How long its caller waits.
        time: Time,
    },
    /// The same, with what it says of its delays.
    Attempt {
        ticket: u64,
        attempt: (WriteRequest, Delays),
        /// What its caller knows of the shard, and has seen of it.
        header: Option<(Known, Seen)>,
        time: Time,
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

const JITTER_US: u64 = 100;

/// How fast envelopes travel to each server.
#[derive(Clone, Copy)]
pub(crate) struct Speeds {
    pub(crate) entries_bytes_per_ms: u32,
    pub(crate) snapshot_bytes_per_ms: u32,
}

#[derive(Default)]
pub(crate) struct Network {
    /// With them, envelopes stay in order, as on a real link. Without them, size costs no time.
    pub(crate) speeds: Option<Speeds>,
    /// A server with speeds of its own.
    pub(crate) slow_server: Option<(usize, Speeds)>,
    /// By server, and whether it is for snapshots.
    busy_until: BTreeMap<(usize, bool), Time>,
    /// The chance of each kind of harm to a packet.
    pub(crate) harm: f64,
    /// By sender, then receiver.
    pub(crate) cut: [[bool; 4]; 4],
    /// Pairs of servers, whatever their ranks, between which envelopes are lost. The sender is
    /// first.
    pub(crate) severed: BTreeSet<(usize, usize)>,
    /// How long packets wait in a standing queue, by sender and then receiver.
    pub(crate) queues: [[Duration; 4]; 4],
    /// By rank. The round trip between two servers is the sum of theirs.
    pub(crate) distances: [Duration; 3],
    /// When the last envelope between far servers arrives, by sender and then receiver.
    far_until: [[Time; 3]; 3],
    pub(crate) sent: u64,
    in_flight: BTreeMap<(Time, u64), (usize, Packet)>,
}

impl Network {
    /// When an envelope of this size has been sent in full.
    pub(crate) fn pace(&mut self, to: usize, envelope: &Envelope, bytes: usize, now: Time) -> Time {
        let own_speeds = self.slow_server.filter(|it| it.0 == to).map(|it| it.1);
        let (is_snapshot, bytes_per_ms) = match (own_speeds.or(self.speeds), envelope.urgency()) {
            (Some(speeds), Urgency::Entries) => (false, speeds.entries_bytes_per_ms),
            (Some(speeds), Urgency::Snapshot) => (true, speeds.snapshot_bytes_per_ms),
            _ => return now,
        };
        let busy_until = self.busy_until.entry((to, is_snapshot)).or_default();
        *busy_until = now.max(*busy_until) + Duration::from_millis(bytes as u64) / bytes_per_ms;
        *busy_until
    }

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
        let now = self.cross_distance(from, to, now, random);
        // The transport delivers an attempt at a write at most once.
        let repeated = matches!(packet, Packet::Envelope { .. }) && random.random_bool(self.harm);
        for _ in 0..=u8::from(repeated) {
            let delay_us_max = match random.random_bool(self.harm) {
                true => *[5_000, 50_000, 500_000, 5_000_000].choose(random).unwrap(),
                false if self.speeds.is_some() => 2,
                false => JITTER_US,
            };
            self.sent += 1;
            let delay = Duration::from_micros(random.random_range(1..delay_us_max));
            let arrival = now + self.queues[from][to] + delay;
            self.in_flight.insert((arrival, self.sent), (to, packet.clone()));
        }
    }

    /// A frame that needs a grant crosses three times, and holds up those behind it.
    fn cross_distance(&mut self, from: usize, to: usize, now: Time, random: &mut StdRng) -> Time {
        let ends = self.distances.get(from).zip(self.distances.get(to));
        let one_way = ends.map_or(Duration::ZERO, |(one, other)| (*one + *other) / 2);
        if one_way.is_zero() {
            return now;
        }
        let crossings = if random.random_bool(0.2) { 3 } else { 1 };
        let in_order = self.far_until[from][to] + Duration::from_micros(JITTER_US);
        self.far_until[from][to] = in_order.max(now + crossings * one_way);
        self.far_until[from][to]
    }

    pub(crate) fn lose_all_in_flight(&mut self) {
        self.in_flight.clear();
    }

    pub(crate) fn receive(&mut self, now: Time) -> Option<(usize, Packet)> {
        self.in_flight
            .first_entry()
            .filter(|first| first.key().0 <= now)
            .map(|first| first.remove())
    }
}
