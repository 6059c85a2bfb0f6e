//! The server's part in finding a path's MTU. It echoes probes, and uses the size that it is told.

use crate::wire::DATAGRAM_BYTES_MIN;

/// One session's. Sizes are of UDP payloads.
pub(super) struct PathMtu {
    bytes: u16,
    /// The number of the datagram that gave that size.
    told_by: u64,
    /// The round and the size of the last large probe, until it is echoed.
    large_probe: Option<(u32, usize)>,
    small_probe: Option<u32>,
}

impl Default for PathMtu {
    fn default() -> Self {
        Self { bytes: u16::MAX, told_by: 0, large_probe: None, small_probe: None }
    }
}

impl PathMtu {
    /// The largest datagram that the caller has asked for.
    pub(super) fn bytes(&self) -> u16 {
        self.bytes
    }

    /// Takes the size from the datagram with this `number`, unless a later one has overtaken it.
    pub(super) fn set(&mut self, number: u64, bytes: u16) {
        if number >= self.told_by {
            (self.bytes, self.told_by) = (bytes.max(DATAGRAM_BYTES_MIN), number);
        }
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
        let large = self.large_probe.take().map(|(round, bytes)| (round, Some(bytes)));
        large.or_else(|| Some((self.small_probe.take()?, None)))
    }
}
