//! The part of a datagram that says which session it belongs to.
//!
//! The long form names both incarnations. Once the caller knows the server's, that alone names the
//! session, in both directions, and the short form is used.

use std::ops::Range;

use rand::Rng;

use super::WIRE_VERSION;
use super::field::{Field, code};

/// Where the version is in a datagram. It is in clear.
pub const VERSION_OFFSET: usize = 0;

/// Where the [`Direction`] is in a datagram. It is in clear.
pub const DIRECTION_OFFSET: usize = 1;

/// Where the lane is in a datagram, so that the kernel can steer it to that lane's socket.
pub const LANE_OFFSET: usize = 2;

/// 96 random bits that name one end of one session. Zero stands for "not known yet".
pub(crate) type Incarnation = u128;

pub(super) const LONG_HEADER_BYTES: usize = 44;
pub(super) const SHORT_HEADER_BYTES: usize = 28;

/// The bit that marks a short header, and the byte that it shares with the sender's own lane.
const SHORT: u8 = 0x80;
const FORM_OFFSET: usize = 3;

/// The size of the header that `datagram` starts with, if it is long enough to have one.
pub fn header_bytes(datagram: &[u8]) -> usize {
    let is_short = datagram.get(FORM_OFFSET).is_some_and(|byte| byte & SHORT != 0);
    if is_short { SHORT_HEADER_BYTES } else { LONG_HEADER_BYTES }
}

pub(super) fn is_to_server(datagram: &[u8]) -> bool {
    datagram[DIRECTION_OFFSET] == Direction::ToServer as u8
}

/// Where a header of this size has the halves of its salt. Machines leave them zero, and a half
/// that follows an incarnation is read as its high bytes.
pub(super) fn salt_places(header_bytes: usize) -> [Range<usize>; 2] {
    if header_bytes == SHORT_HEADER_BYTES { [20..24, 24..28] } else { [24..28, 40..44] }
}

pub(super) fn new_incarnation(random: &mut impl Rng) -> Incarnation {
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub(crate) version: u8,
    pub(crate) direction: Direction,
    /// The receiver's lane, modulo however many it has.
    pub(crate) lane: u8,
    /// From a caller, the lane that it wants its answers on. From a server, how many it has.
    pub(crate) own_lane: u8,
    /// Whether it leaves the caller out. One whose number has outgrown that form is sent long.
    pub(crate) is_short: bool,
    /// Counts this direction's datagrams in this session. It is part of the nonce.
    pub(crate) number: u64,
    /// A short header is read with the server's incarnation here too.
    pub(crate) caller: Incarnation,
    pub(crate) server: Incarnation,
}

impl Field for Header {
    #[inline]
    fn write(&self, out: &mut &mut [u8]) {
        let short_number = u32::try_from(self.number).ok().filter(|_| self.is_short);
        let form = short_number.map_or(self.own_lane & !SHORT, |_| self.own_lane | SHORT);
        [self.version, self.direction as u8, self.lane, form].write(out);
        if let Some(number) = short_number {
            number.to_le_bytes().write(out);
            self.server.write(out);
            [0; 4].write(out);
        } else {
            self.number.to_le_bytes().write(out);
            self.caller.write(out);
            self.server.write(out);
        }
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Option<Self> {
        let (version, direction, [lane, form]) =
            (u8::read(input)?, Direction::read(input)?, Field::read(input)?);
        let (own_lane, is_short) = (form & !SHORT, form & SHORT != 0);
        let (number, caller, server) = if is_short {
            let (number, server) = (u32::from_le_bytes(Field::read(input)?), u128::read(input)?);
            <[u8; 4]>::read(input)?;
            (number.into(), server, server)
        } else {
            (u64::from_le_bytes(Field::read(input)?), u128::read(input)?, u128::read(input)?)
        };
        Some(Self { version, direction, lane, own_lane, is_short, number, caller, server })
    }
}

impl Header {
    /// The header of a new session's first datagram.
    pub(crate) fn first(caller: Incarnation, lane: u8, own_lane: u8) -> Self {
        let (version, direction, is_short) = (WIRE_VERSION, Direction::ToServer, false);
        Self { version, direction, lane, own_lane, is_short, number: 0, caller, server: 0 }
    }

    /// The header of the first datagram that answers this one, from a server of this many `lanes`.
    pub(crate) fn answer(&self, server: Incarnation, lanes: u8) -> Self {
        let (direction, lane, own_lane) = (Direction::ToCaller, self.own_lane, lanes);
        Self { direction, lane, own_lane, is_short: false, number: 0, server, ..*self }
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
