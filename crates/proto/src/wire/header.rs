//! The part of a datagram that says which session it belongs to.

use std::ops::Range;

use rand::Rng;

use super::WIRE_VERSION;
use super::field::{Field, code, record};

/// Where the version is in a datagram. It is in clear.
pub const VERSION_OFFSET: usize = 0;

/// Where the [`Direction`] is in a datagram. It is in clear.
pub const DIRECTION_OFFSET: usize = 1;

/// Where the lane is in a datagram, so that the kernel can steer it to that lane's socket.
pub const LANE_OFFSET: usize = 2;

/// 96 random bits that name one end of one session. Zero stands for "not known yet".
pub(crate) type Incarnation = u128;

/// The high bytes of the two incarnations. Machines leave them zero, for the salt of sealing.
pub(super) const SALT_PLACES: [Range<usize>; 2] = [24..28, 40..44];

pub(crate) fn new_incarnation(random: &mut impl Rng) -> Incarnation {
    (random.random::<Incarnation>() >> 32).max(1)
}

code! {
    /// Which half of a host a datagram is for.
    pub enum Direction {
        /// For a [`Server`](crate::Server).
        ToServer = 1,
        /// For a [`Caller`](crate::Caller).
        ToCaller = 2,
    }
}

record! {
    struct Header {
        version: u8,
        direction: Direction,
        /// The receiver's lane, modulo however many it has.
        lane: u8,
        /// From a caller, the lane that it wants its answers on. From a server, how many it has.
        own_lane: u8,
        /// Counts this direction's datagrams in this session. It is part of the nonce.
        number: u64,
        caller: Incarnation,
        server: Incarnation,
    }
}

impl Header {
    /// The header of a new session's first datagram.
    pub(crate) fn first(caller: Incarnation, lane: u8, own_lane: u8) -> Self {
        let direction = Direction::ToServer;
        Self { version: WIRE_VERSION, direction, lane, own_lane, number: 0, caller, server: 0 }
    }

    /// The header of the first datagram that answers this one, from a server of this many `lanes`.
    pub(crate) fn answer(&self, server: Incarnation, lanes: u8) -> Self {
        let (lane, own_lane) = (self.own_lane, lanes);
        Self { direction: Direction::ToCaller, lane, own_lane, number: 0, server, ..*self }
    }

    pub(super) fn address(&self) -> Address {
        Address { direction: self.direction, lane: self.lane.into() }
    }
}

/// The machine, among a host's, that a datagram is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    /// A caller or a server.
    pub direction: Direction,
    /// Which one, modulo however many the host has.
    pub lane: usize,
}

/// Says who a datagram is for, or `None` if it is not of this protocol.
pub fn address_of(mut datagram: &[u8]) -> Option<Address> {
    Header::read(&mut datagram).map(|header| header.address())
}
