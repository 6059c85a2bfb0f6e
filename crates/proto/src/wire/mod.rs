//! The bytes on the wire: a header, then frames, then a trailer.

mod field;
mod frame;
mod header;
mod heads;
mod packer;
mod pairs;
mod seal;
mod version;

use field::Field;
pub(crate) use frame::{Announce, Frame, Frames, Kind, Reason, Report, short_micros};
pub use frame::{Status, frame_table};
pub use header::{
    Address, DIRECTION_OFFSET, Direction, LANE_OFFSET, VERSION_OFFSET, address_of, header_bytes,
};
pub(crate) use header::{Header, Incarnation};
pub(crate) use packer::Packer;
pub use packer::{Transmit, split_frames};
pub use pairs::{Callees, Mark, Marks, PairKeys};
pub(crate) use pairs::{caller_incarnation, server_incarnation};
pub use seal::{KEYS_MAX, Key, Keys, Rejection};
pub use version::{Versions, WIRE_VERSION, is_version_query};

/// Machines leave room here for the tag that sealing adds.
const TRAILER_BYTES: usize = 16;

/// Every path is taken to carry this much. It is under the least MTU that ICMP can give a route.
pub(crate) const DATAGRAM_BYTES_MIN: u16 = 512;

/// The size that a caller uses unless it names one: that of IPv4 on an MTU of 1,500.
pub(crate) const DATAGRAM_BYTES_DEFAULT: u16 = 1472;

/// Splits a datagram that is in clear into its header and its frames.
pub(crate) fn open(datagram: &[u8], direction: Direction) -> Option<(Header, Frames<'_>)> {
    let mut body = &datagram[..datagram.len().checked_sub(TRAILER_BYTES)?];
    let header = Header::read(&mut body).filter(|header| header.direction == direction)?;
    Some((header, Frames::new(body)))
}
