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
    /// The last large probe that came while the lane was behind.
    passed_over: Option<(u32, usize)>,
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
            false => {
                // The small echo alone would say that the path has dropped the large probe.
                let large_probe = self.passed_over.take_if(|(it, _)| *it == round);
                self.large_probe = large_probe.or(self.large_probe);
                self.small_probe = Some(round);
            }
        }
    }

    /// Takes a probe that gets no echo, unless the other of its round does.
    pub(super) fn pass_over(&mut self, round: u32, bytes: usize) {
        if bytes > DATAGRAM_BYTES_MIN.into() {
            self.passed_over = Some((round, bytes));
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
