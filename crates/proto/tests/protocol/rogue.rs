//! A peer that has the secret and follows no rule.

use oncue_proto::{Arrival, Machine};

use crate::workers::READ;
use crate::world::World;

/// A request that starts so is answered with the largest response.
pub(crate) const GREEDY: &[u8] = b"greedy";

/// Its answers go to this client of the world, which must be cut off.
pub(crate) const DEAF_CLIENT: u16 = 1;

const TIMEOUT_US: u32 = 60_000_000;

pub(crate) fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 128 {
        bytes.push(128 + (number % 128) as u8);
        number /= 128;
    }
    bytes.push(number as u8);
    bytes
}

/// An `Announce` of a read that carries no bytes.
pub(crate) struct Announce {
    pub(crate) attempt: u64,
    pub(crate) priority: u8,
    pub(crate) timeout_us: u32,
    pub(crate) round_trip_us: u16,
    pub(crate) response_grant: u32,
    pub(crate) size: u32,
    pub(crate) prefix: u32,
}

impl Announce {
    pub(crate) fn empty(attempt: u64, timeout_us: u32) -> Self {
        let (priority, round_trip_us, response_grant) = (0, 0, 2000);
        Self { attempt, priority, timeout_us, round_trip_us, response_grant, size: 0, prefix: 0 }
    }

    pub(crate) fn bytes(&self) -> Vec<u8> {
        let parts: [&[u8]; _] = [
            &[1, 0],
            &varint(self.attempt),
            &[self.priority],
            &varint(self.timeout_us.into()),
            &[0, 0],
            &self.round_trip_us.to_le_bytes(),
            &READ.service.to_le_bytes(),
            &READ.method.to_le_bytes(),
            &varint(self.response_grant.into()),
            &[u8::MAX, u8::MAX, 0],
            &varint(self.size.into()),
            &varint(self.prefix.into()),
            &[0, 0],
        ];
        parts.concat()
    }
}

/// As a server: answers the header of a caller's datagram with a `Reply` of `size`, and no data.
pub(crate) fn empty_promise(datagram: &[u8], attempt: u64, size: u32) -> Vec<u8> {
    let (number, server) = (attempt.to_le_bytes(), 1_u128.to_le_bytes());
    let header = [&[oncue_proto::WIRE_VERSION, 2, 0, 0], &number[..], &datagram[12..28], &server];
    let reply = [&[2, 0], &varint(attempt)[..], &[0; 7], &varint(size.into()), &[0, 0], &[0; 16]];
    [header.concat(), reply.concat()].concat()
}

#[derive(Default)]
pub(crate) struct Rogue {
    /// What it says that it has measured.
    pub(crate) round_trip_us: u16,
    /// If not a minute.
    pub(crate) timeout_us: Option<u32>,
    incarnation: u128,
    number: u64,
    attempt: u64,
    frames: Vec<u8>,
}

impl Rogue {
    pub(crate) fn restart(&mut self) {
        *self = Self { incarnation: self.incarnation + 1, ..Self::default() };
    }

    /// Announces its next attempt, and returns that.
    pub(crate) fn announce(&mut self, size: u32, prefix: u32) -> u64 {
        self.attempt += 1;
        self.announce_again(self.attempt, size, prefix);
        self.attempt
    }

    pub(crate) fn announce_again(&mut self, attempt: u64, size: u32, prefix: u32) {
        let announce = Announce {
            attempt,
            priority: u8::MAX,
            timeout_us: self.timeout_us.unwrap_or(TIMEOUT_US),
            round_trip_us: self.round_trip_us,
            response_grant: 0,
            size,
            prefix,
        };
        self.frames.extend(announce.bytes());
    }

    pub(crate) fn data(&mut self, attempt: u64, offset: u32, bytes: &[u8]) {
        let length = (bytes.len() as u16).to_le_bytes();
        let parts = [&[3], &varint(attempt)[..], &varint(offset.into()), &length, bytes];
        self.frames.extend(parts.concat());
    }

    /// Sends the frames so far in one datagram, to the lane that client 0 uses.
    pub(crate) fn send(&mut self, world: &mut World) {
        self.number += 1;
        let start = [oncue_proto::WIRE_VERSION, 1, 0, 0];
        let names = [self.incarnation, 0].map(u128::to_le_bytes);
        let frames = std::mem::take(&mut self.frames);
        let parts =
            [&start, &self.number.to_le_bytes()[..], names.as_flattened(), &frames, &[0; 16]];
        let remote = ([10, 6, 6, 6], DEAF_CLIENT).into();
        let arrival = Arrival { remote, local: None, at: world.now, has_more: false };
        world.host.lanes[0].handle_datagram(world.now, arrival, &parts.concat());
    }
}
