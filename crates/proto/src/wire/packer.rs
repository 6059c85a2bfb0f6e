//! Packs frames into a run of datagrams that the kernel takes in one segmented send.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use super::field::Field;
use super::{Frame, Header, TRAILER_BYTES};

/// The kernel's limits on one segmented send.
const TRANSMIT_BYTES_MAX: usize = 65_000;
const DATAGRAMS_MAX: usize = 64;

/// Data is not cut into pieces smaller than this, so that a small message stays in one datagram.
const PIECE_BYTES_MIN: usize = 128;
const DATA_FRAME_BYTES: usize = 15;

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
        Self { transmit, header, limit: 0, datagrams_left }
    }

    /// Whether one more message's control frames are sure to fit. They take less than a datagram.
    pub(crate) fn has_room(&self) -> bool {
        self.datagrams_left > 0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.transmit.len == 0
    }

    pub(crate) fn datagram_bytes(&self) -> usize {
        self.transmit.datagram_bytes
    }

    pub(crate) fn frame(&mut self, frame: Frame) {
        assert!(self.make_room(frame.encoded_bytes()), "has_room was not checked");
        frame.write(&mut self.advance(frame.encoded_bytes()));
    }

    /// Writes a message's first frame so that the start of its `data_bytes` can follow at once.
    pub(crate) fn head(&mut self, frame: Frame, data_bytes: u32) {
        let piece_bytes = DATA_FRAME_BYTES + PIECE_BYTES_MIN.min(data_bytes as usize);
        self.make_room(frame.encoded_bytes() + piece_bytes);
        self.frame(frame);
    }

    /// Writes as much of `bytes` as fits, and says how much that was.
    pub(crate) fn data(&mut self, attempt: u64, offset: u32, bytes: &[u8]) -> u32 {
        let mut rest = bytes;
        while !rest.is_empty() && self.make_room(DATA_FRAME_BYTES + PIECE_BYTES_MIN.min(rest.len()))
        {
            let length = rest.len().min(self.limit - self.transmit.len - DATA_FRAME_BYTES);
            let offset = offset + (bytes.len() - rest.len()) as u32;
            self.frame(Frame::Data { attempt, offset, length: length as u16 });
            self.advance(length).copy_from_slice(&rest[..length]);
            rest = &rest[length..];
        }
        (bytes.len() - rest.len()) as u32
    }

    /// Writes a whole note, in datagrams that follow each other.
    pub(crate) fn note(&mut self, bytes: &[u8]) {
        let (size, mut rest) = (bytes.len() as u16, bytes);
        let frame_bytes = Frame::Note { size, offset: 0, length: 0 }.encoded_bytes();
        loop {
            assert!(self.make_room(frame_bytes + 1), "the largest note fits in one send");
            let length = rest.len().min(self.limit - self.transmit.len - frame_bytes);
            let offset = size - rest.len() as u16;
            self.frame(Frame::Note { size, offset, length: length as u16 });
            self.advance(length).copy_from_slice(&rest[..length]);
            rest = &rest[length..];
            if rest.is_empty() {
                return;
            }
        }
    }

    /// Begins a datagram, although no frame may follow.
    pub(crate) fn begin(&mut self) {
        self.make_room(1);
    }

    /// Fills the open datagram with padding.
    pub(crate) fn pad(&mut self) {
        self.advance(self.limit - self.transmit.len).fill(0);
    }

    /// Closes the last datagram. Returns whether anything was written.
    pub(crate) fn finish(mut self) -> bool {
        if self.transmit.len > 0 {
            self.advance(TRAILER_BYTES).fill(0);
        }
        self.transmit.len > 0
    }

    fn make_room(&mut self, bytes: usize) -> bool {
        if self.transmit.len + bytes <= self.limit {
            return true;
        }
        if !self.has_room() {
            return false;
        }
        if self.transmit.len > 0 {
            self.advance(self.limit - self.transmit.len + TRAILER_BYTES).fill(0);
        }
        self.datagrams_left -= 1;
        self.limit = self.transmit.len + self.transmit.datagram_bytes - TRAILER_BYTES;
        let header = *self.header;
        self.header.number += 1;
        header.write(&mut self.advance(Header::BYTES));
        true
    }

    fn advance(&mut self, bytes: usize) -> &mut [u8] {
        self.transmit.len += bytes;
        &mut self.transmit.storage[self.transmit.len - bytes..self.transmit.len]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::wire::{DATAGRAM_BYTES_MIN, Direction, LANE_OFFSET, open};

    proptest! {
        #[test]
        fn what_is_packed_is_read_back(
            sizes in prop::collection::vec(0..9000_usize, 1..40),
            datagram_bytes in DATAGRAM_BYTES_MIN..9188,
        ) {
            let (mut transmit, mut header) = (Transmit::default(), Header::first(9, 3, 4));
            let path = (transmit.remote, None);
            let mut packer = Packer::new(&mut transmit, &mut header, path, datagram_bytes);
            let mut written = Vec::new();
            for (attempt, size) in (0..).zip(sizes) {
                if packer.has_room() {
                    let bytes: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
                    packer.head(Frame::Floor { attempt }, size as u32);
                    written.push(bytes[..packer.data(attempt, 0, &bytes) as usize].to_vec());
                }
            }
            prop_assert!(packer.finish());

            let mut read: Vec<Vec<u8>> = Vec::new();
            for (number, datagram) in (0..).zip(transmit.datagrams()) {
                let (header, frames) = open(datagram, Direction::ToServer).unwrap();
                prop_assert_eq!((header.number, header.caller, datagram[LANE_OFFSET]), (number, 9, 3));
                for (frame, bytes) in frames {
                    let Frame::Data { attempt, offset, .. } = frame else {
                        read.push(Vec::new());
                        continue;
                    };
                    prop_assert_eq!(read[attempt as usize].len(), offset as usize);
                    read[attempt as usize].extend_from_slice(bytes);
                }
            }
            prop_assert_eq!(read, written);
        }
    }
}
