//! Versions of the wire format. `docs/protocol.md` says how two hosts agree on one.

use super::header::LONG_HEADER_BYTES;
use super::{TRAILER_BYTES, header_bytes};

/// The newest version that this release speaks.
pub const WIRE_VERSION: u8 = 11;

/// The versions that a host speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// The one in which it first calls a server of which it knows nothing.
    pub oldest: u8,
    /// The one that it prefers.
    pub newest: u8,
}

/// Those of this release.
impl Default for Versions {
    fn default() -> Self {
        Self { oldest: 11, newest: WIRE_VERSION }
    }
}

impl Versions {
    /// Whether `version` is one of them.
    pub fn contains(self, version: u8) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// If a peer that speaks `version` has any of them, it has this one.
    pub(crate) fn nearest_to(self, version: u8) -> u8 {
        version.clamp(self.oldest, self.newest)
    }
}

/// Whether `datagram` has no frames. Release `0d5881fc` sends such a one to a silent server, to ask
/// whether it is of version 10. It says nothing of its sender's version, so it is not reported.
pub fn is_version_query(datagram: &[u8]) -> bool {
    datagram.len() == LONG_HEADER_BYTES + TRAILER_BYTES
        && header_bytes(datagram) == LONG_HEADER_BYTES
}
