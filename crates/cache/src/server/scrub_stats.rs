//! The scrubber's counts.

use serde::{Deserialize, Serialize};

/// What scrubbing has done since the server started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ScrubStats {
    /// How many times it has read the whole log and every snapshot.
    pub passes: u64,
    /// How much it has read from the device.
    pub read_bytes: u64,
    /// How many times it has found a snapshot, the log or the stamp damaged.
    pub found: u64,
    /// How many of those it has mended. It tries again for the others in its next pass.
    pub mended: u64,
}
