//! How much of a server's [usable disk](oncue_cache::admin::usable_disk_bytes) replicas need.

/// A server gives its log back by whole files, so about two of them stay beside the snapshots.
const LOG_BYTES_KEPT: u64 = 32 << 20;

/// The durable replicas of one server, by their sizes in memory.
#[derive(Clone, Copy, Default)]
pub struct Footprint {
    pub(super) total_bytes: u64,
    largest_bytes: u64,
}

impl Footprint {
    /// With one more replica.
    pub(super) fn with(self, bytes: u64) -> Self {
        Self { total_bytes: self.total_bytes + bytes, largest_bytes: self.largest_bytes.max(bytes) }
    }

    /// What keeps a disk from being full, if `written_bytes` may yet pass through its log.
    pub fn disk_bytes(self, written_bytes: u64) -> u64 {
        // The largest snapshot is there twice while it is being replaced.
        self.total_bytes + self.largest_bytes + written_bytes.min(LOG_BYTES_KEPT)
    }
}

impl FromIterator<u64> for Footprint {
    fn from_iter<Sizes: IntoIterator<Item = u64>>(sizes: Sizes) -> Self {
        sizes.into_iter().fold(Self::default(), Self::with)
    }
}
