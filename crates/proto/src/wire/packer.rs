//! Packs frames into a run of datagrams that the kernel takes in one segmented send.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use super::field::Field;
use super::frame::FRAME_BYTES_MAX;
use super::header::LONG_HEADER_BYTES;
use super::heads::{HEAD_BYTES_MAX, Heads};
use super::{Direction, Frame, Header, TRAILER_BYTES, address_of, open};

/// The kernel's limits on one segmented send.
const TRANSMIT_BYTES_MAX: usize = 65_000;
const DATAGRAMS_MAX: usize = 64;

/// Data is not cut into pieces smaller than this, so that a small message stays in one datagram.
const PIECE_BYTES_MIN: usize = 128;

/// A recorded datagram may draw a `Reset`, so none that a caller sends is smaller than that.
const RESET_BYTES: usize = LONG_HEADER_BYTES + 1 + TRAILER_BYTES;

/// Of Ethernet, IPv4 and UDP.
const LOWER_HEADERS_BYTES: usize = 42;

/// Datagrams for one peer, back to back. All but the last are `datagram_bytes` long.
pub struct Transmit {
    /// The peer.
    pub remote: SocketAddr,
    /// The address to send from, where a host has several.
    pub local: Option<IpAddr>,
    /// The size of a full datagram.
    pub datagram_bytes: usize,
    /// Whether the path has just been found to drop larger ones, which is worth a line in a log.
    pub is_mtu_lowered: bool,
    /// Those that a first contact is sealed for.
    pub(crate) callees: Option<&'static crate::Callees>,
    storage: Box<[u8]>,
    len: usize,
}

impl Default for Transmit {
    fn default() -> Self {
        Self {
            remote: (Ipv4Addr::UNSPECIFIED, 0).into(),
            local: None,
            datagram_bytes: TRANSMIT_BYTES_MAX,
            is_mtu_lowered: false,
            callees: None,
            storage: vec![0; TRANSMIT_BYTES_MAX].into(),
            len: 0,
        }
    }
}

impl Transmit {
    /// All the datagrams as one run of bytes.
    pub fn bytes(&self) -> &[u8] {
        &self.storage[..self.len]
    }

    /// The datagrams one by one.
    pub fn datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes().chunks(self.datagram_bytes)
    }

    /// What they take on an Ethernet link.
    pub(crate) fn wire_bytes(&self) -> usize {
        self.len + self.len.div_ceil(self.datagram_bytes) * LOWER_HEADERS_BYTES
    }

    pub(super) fn datagrams_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.storage[..self.len].chunks_mut(self.datagram_bytes)
    }
}

/// Fills one [`Transmit`], and starts a new datagram whenever the last is full.
pub(crate) struct Packer<'a> {
    transmit: &'a mut Transmit,
    /// The session's header, whose number goes up with each datagram.
    header: &'a mut Header,
    /// Where the open datagram's frames must end.
    limit: usize,
    datagrams_left: usize,
    heads: Heads,
}

impl<'a> Packer<'a> {
    pub(crate) fn new(
        transmit: &'a mut Transmit,
        header: &'a mut Header,
        (remote, local): (SocketAddr, Option<IpAddr>),
        datagram_bytes: u16,
    ) -> Self {
        let datagram_bytes = usize::from(datagram_bytes);
        (transmit.remote, transmit.local, transmit.is_mtu_lowered) = (remote, local, false);
        (transmit.datagram_bytes, transmit.len) = (datagram_bytes, 0);
        let datagrams_left = DATAGRAMS_MAX.min(TRANSMIT_BYTES_MAX / datagram_bytes);
        Self { transmit, header, limit: 0, datagrams_left, heads: Heads::default() }
    }

    /// Whether one more message's control frames are sure to fit. They take less than a datagram.
    pub(crate) fn has_room(&self) -> bool {
        self.datagrams_left > 0
    }

    /// Whether a head and all these `bytes` are sure to fit, and leave that room.
    pub(crate) fn has_room_for(&self, bytes: usize) -> bool {
        // Half of the smallest datagram is more than its header, frames and padding can take.
        (self.datagrams_left.saturating_sub(2)) * self.transmit.datagram_bytes > 2 * bytes
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.transmit.len == 0
    }

    pub(crate) fn datagram_bytes(&self) -> usize {
        self.transmit.datagram_bytes
    }

    /// Writes any frame but a message's head.
    #[inline]
    pub(crate) fn frame(&mut self, frame: Frame) {
        assert!(self.make_room(FRAME_BYTES_MAX), "has_room was not checked");
        self.transmit.len += frame.write(&mut self.transmit.storage[self.transmit.len..self.limit]);
    }

    /// Writes an `Announce` or a `Reply`, and as much as fits of the `bytes` that its message
    /// starts with. Says how much that was.
    #[inline]
    pub(crate) fn message(&mut self, head: Frame, bytes: &[u8]) -> u32 {
        let has_room = self.make_room(HEAD_BYTES_MAX + PIECE_BYTES_MIN.min(bytes.len()))
            || self.make_room(HEAD_BYTES_MAX);
        assert!(has_room, "has_room was not checked");
        let mut out = &mut self.transmit.storage[self.transmit.len..self.limit];
        let carried = self.heads.write(&head, bytes, &mut out);
        self.transmit.len = self.limit - out.len();
        if carried == bytes.len() {
            return carried as u32;
        }
        let attempt = match head {
            Frame::Announce { announce } => announce.attempt,
            _ => head.attempt().expect("a reply has one"),
        };
        carried as u32 + self.data(attempt, carried as u32, &bytes[carried..])
    }

    /// Writes as much of `bytes` as fits, and says how much that was.
    pub(crate) fn data(&mut self, attempt: u64, offset: u32, bytes: &[u8]) -> u32 {
        let mut rest = bytes;
        while !rest.is_empty() && self.make_room(FRAME_BYTES_MAX + PIECE_BYTES_MIN.min(rest.len()))
        {
            let offset = offset + (bytes.len() - rest.len()) as u32;
            rest = &rest[self.piece(Frame::Data { attempt, offset, length: 0 }, rest)..];
        }
        (bytes.len() - rest.len()) as u32
    }

    /// Writes a whole note, in datagrams that follow each other.
    pub(crate) fn note(&mut self, bytes: &[u8]) {
        let (size, mut rest) = (bytes.len() as u16, bytes);
        loop {
            assert!(self.make_room(FRAME_BYTES_MAX), "the largest note fits in one send");
            let offset = size - rest.len() as u16;
            rest = &rest[self.piece(Frame::Note { size, offset, length: 0 }, rest)..];
            if rest.is_empty() {
                return;
            }
        }
    }

    /// Writes a frame that ends with a length, and as many of `bytes` as it has left room for.
    fn piece(&mut self, frame: Frame, bytes: &[u8]) -> usize {
        self.frame(frame);
        let (end, length) = (self.transmit.len, bytes.len().min(self.limit - self.transmit.len));
        self.transmit.storage[end - 2..end].copy_from_slice(&(length as u16).to_le_bytes());
        self.advance(length).copy_from_slice(&bytes[..length]);
        length
    }

    /// Fills the open datagram with padding.
    pub(crate) fn pad(&mut self) {
        self.advance(self.limit - self.transmit.len).fill(0);
    }

    /// Closes the last datagram. Returns whether anything was written.
    pub(crate) fn finish(mut self) -> bool {
        if self.transmit.len > 0 {
            let bytes = self.transmit.datagram_bytes - (self.limit - self.transmit.len);
            let is_padded = self.header.is_short && self.header.direction == Direction::ToServer;
            let padding = if is_padded { RESET_BYTES.saturating_sub(bytes) } else { 0 };
            self.advance(padding + TRAILER_BYTES).fill(0);
        }
        self.transmit.len > 0
    }

    #[inline]
    fn make_room(&mut self, bytes: usize) -> bool {
        self.transmit.len + bytes <= self.limit || self.open_datagram()
    }

    fn open_datagram(&mut self) -> bool {
        if !self.has_room() {
            return false;
        }
        if self.transmit.len > 0 {
            self.advance(self.limit - self.transmit.len + TRAILER_BYTES).fill(0);
        }
        self.datagrams_left -= 1;
        self.limit = self.transmit.len + self.transmit.datagram_bytes - TRAILER_BYTES;
        let mut out = &mut self.transmit.storage[self.transmit.len..self.limit];
        self.header.write(&mut out);
        self.transmit.len = self.limit - out.len();
        self.header.number += 1;
        self.heads = Heads::default();
        true
    }

    fn advance(&mut self, bytes: usize) -> &mut [u8] {
        self.transmit.len += bytes;
        &mut self.transmit.storage[self.transmit.len - bytes..self.transmit.len]
    }
}

/// Puts each frame of a datagram that is in clear into a copy of its own, for tools. The bytes that
/// an `Announce` or a `Reply` carries can be parted from it too.
pub fn split_frames(datagram: &[u8], parts_heads: bool, room: &mut Transmit) -> Vec<Vec<u8>> {
    let opened = address_of(datagram).and_then(|address| open(datagram, address.direction));
    let Some((header, frames)) = opened else { return Vec::new() };
    let mut parts = Vec::new();
    let mut part = |pack: &dyn Fn(&mut Packer<'_>)| {
        let (mut header, path) = (header, (room.remote, None));
        let mut packer = Packer::new(room, &mut header, path, TRANSMIT_BYTES_MAX as u16);
        pack(&mut packer);
        if packer.finish() {
            parts.push(room.bytes().to_vec());
        }
    };
    for (frame, bytes) in frames {
        match frame {
            Frame::Announce { announce: super::Announce { attempt, .. } }
            | Frame::Reply { attempt, .. } => {
                let (carried, apart) =
                    if parts_heads { (&[][..], bytes) } else { (bytes, &[][..]) };
                part(&|packer| _ = packer.message(frame, carried));
                part(&|packer| _ = packer.data(attempt, 0, apart));
            }
            _ if bytes.is_empty() => part(&|packer| packer.frame(frame)),
            _ => part(&|packer| _ = packer.piece(frame, bytes)),
        }
    }
    parts
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proptest::prelude::*;

    use super::*;
    use crate::wire::{Announce, DATAGRAM_BYTES_MIN, Kind, LANE_OFFSET, Report};
    use crate::{MethodId, Status};

    /// Each bit of `unlike` takes one field from its usual value to its largest.
    fn announce(attempt: u64, size: u32, unlike: u16) -> Frame {
        let is = |bit: u32| unlike >> bit & 1 == 1;
        let number = |bit, usual: u32| if is(bit) { u32::MAX } else { usual };
        let announce = Announce {
            attempt,
            method: MethodId { service: number(0, 1), method: number(1, 2) },
            kind: if is(2) { Kind::Hedge } else { Kind::Read },
            is_traced: is(3),
            priority: number(5, 9) as u8,
            size,
            prefix: number(6, size),
            response_grant: number(7, 30_000),
            timeout: Duration::from_micros(number(8, 20_000).into()),
            sent_at: number(9, 5) as u16,
            round_trip_us: number(10, 50) as u16,
            moves_after_us: number(11, 300) as u16,
            siblings: number(12, 0) as u8,
        };
        Frame::Announce { announce }
    }

    fn reply(attempt: u64, size: u32, unlike: u16) -> Frame {
        let status = if unlike & 1 == 0 { Status::Ok } else { Status::Undecodable };
        let report = Report { echo: unlike >> 8, ..Report::NONE };
        Frame::Reply { attempt, status, size, report, is_final: unlike & 2 != 0 }
    }

    fn short_header() -> Header {
        Header { is_short: true, server: 9, ..Header::first(9, 3, 4) }
    }

    #[test]
    fn a_further_call_of_a_batch_adds_three_bytes_each_way() {
        for (head, lone_bytes) in [(announce as fn(_, _, _) -> _, 72), (reply, 57)] {
            let bytes = |calls: u64| {
                let (mut transmit, mut header) = (Transmit::default(), short_header());
                let path = (transmit.remote, None);
                let mut packer = Packer::new(&mut transmit, &mut header, path, 1472);
                (0..calls).for_each(|it| _ = packer.message(head(20_000 + it, 40, 0), &[0; 40]));
                packer.finish();
                transmit.bytes().len() - 40 * calls as usize
            };
            assert_eq!([bytes(1), bytes(21)], [lone_bytes, lone_bytes + 20 * 3]);
        }
    }

    proptest! {
        #[test]
        fn what_is_packed_is_read_back(
            messages in prop::collection::vec(
                (
                    prop_oneof![0..200_u32, 0..9000_u32],
                    prop_oneof![Just(0), (0..16_u16).prop_map(|bit| 1 << bit), any::<u16>()],
                    1..3_u64,
                    any::<bool>(),
                ),
                1..40,
            ),
            mut attempt in prop::sample::select(&[0, 120, u64::MAX - 100]),
            first_number in prop::sample::select(&[0_u64, (1 << 32) - 3]),
            datagram_bytes in DATAGRAM_BYTES_MIN..9188,
        ) {
            let mut transmit = Transmit::default();
            let mut header = Header { number: first_number, ..short_header() };
            let path = (transmit.remote, None);
            let mut packer = Packer::new(&mut transmit, &mut header, path, datagram_bytes);
            let mut written = Vec::new();
            for (size, unlike, step, is_reply) in messages {
                if packer.has_room() {
                    attempt += step;
                    let head = if is_reply { reply } else { announce }(attempt, size, unlike);
                    let bytes: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
                    let sent = packer.message(head, &bytes) as usize;
                    written.push((head, bytes[..sent].to_vec()));
                }
            }
            prop_assert!(packer.finish());

            let mut read: Vec<(Frame, Vec<u8>)> = Vec::new();
            for (number, datagram) in (first_number..).zip(transmit.datagrams()) {
                let (header, frames) = open(datagram, Direction::ToServer).unwrap();
                prop_assert_eq!((header.number, header.server, datagram[LANE_OFFSET]), (number, 9, 3));
                prop_assert_eq!(header.is_short, number <= u32::MAX.into());
                prop_assert!(!header.is_short || datagram.len() >= RESET_BYTES);
                for (frame, bytes) in frames {
                    let Frame::Data { offset, .. } = frame else {
                        read.push((frame, bytes.to_vec()));
                        continue;
                    };
                    let (_, message) = read.last_mut().unwrap();
                    prop_assert_eq!(message.len(), offset as usize);
                    message.extend_from_slice(bytes);
                }
            }
            prop_assert_eq!(read, written);
        }
    }
}
