//! The server's part in finding a path's MTU. It reports loss, echoes probes, and uses the size
//! that it is told.

use crate::wire::{DATAGRAM_BYTES_DEFAULT, DATAGRAM_BYTES_MIN, Frame, Packer};

/// One session's. Sizes are of UDP payloads.
#[derive(Default)]
pub(super) struct PathMtu {
    /// What the caller has asked for, and the number of the datagram in which it did.
    asked: Option<(u64, u16)>,
    /// Whether that has been compared with this host's own limit.
    is_compared: bool,
    /// The count of lost datagrams that the caller was last sent.
    told_lost: u32,
    /// The round and the size of the last large probe, until it is echoed.
    large_probe: Option<(u32, usize)>,
    small_probe: Option<u32>,
}

impl PathMtu {
    /// The size of a full datagram, if this host's settings allow `bytes_max`.
    pub(super) fn bytes(&self, bytes_max: u16) -> u16 {
        self.asked_bytes().clamp(DATAGRAM_BYTES_MIN, bytes_max)
    }

    fn asked_bytes(&self) -> u16 {
        self.asked.map_or(DATAGRAM_BYTES_DEFAULT, |(_, bytes)| bytes)
    }

    /// Takes the size from the datagram with this `number`, unless a later one has overtaken it.
    pub(super) fn note_asked(&mut self, number: u64, bytes: u16) {
        (self.asked, self.is_compared) = (self.asked.max(Some((number, bytes))), false);
    }

    pub(super) fn note_probe(&mut self, round: u32, bytes: usize) {
        match bytes > DATAGRAM_BYTES_MIN.into() {
            true => self.large_probe = Some((round, bytes)),
            false => self.small_probe = Some(round),
        }
    }

    pub(super) fn owes_echo(&self) -> bool {
        self.large_probe.is_some() || self.small_probe.is_some()
    }

    /// An echo's round, and its size if it is a large one. That goes first, since the caller takes
    /// it for lost once the small one has come.
    pub(super) fn take_echo(&mut self) -> Option<(u32, Option<usize>)> {
        // The last report may have been lost itself, so each echo repeats it.
        self.told_lost = 0;
        let large = self.large_probe.take().map(|(round, bytes)| (round, Some(bytes)));
        large.or_else(|| Some((self.small_probe.take()?, None)))
    }

    /// Packs what the caller does not know yet, which on a sound path is nothing.
    pub(super) fn pack_news(&mut self, packer: &mut Packer<'_>, lost: u32, bytes_max: u16) {
        if std::mem::replace(&mut self.told_lost, lost) != lost {
            packer.frame(Frame::Lost { datagrams: lost });
        }
        if !std::mem::replace(&mut self.is_compared, true) && self.asked_bytes() > bytes_max {
            packer.frame(Frame::MaxDatagram { bytes: bytes_max });
        }
    }
}
