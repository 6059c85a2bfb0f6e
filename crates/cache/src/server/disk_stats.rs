//! What a server says of its disk, for monitoring.

use serde::{Deserialize, Serialize};

/// The room and the speed of a server's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskStats {
    /// What the data folder's file system has left for the server's user.
    pub free_bytes: u64,
    /// The size of that file system.
    pub size_bytes: u64,
    /// See [`ServerConfig::disk_reserve_bytes`](crate::ServerConfig::disk_reserve_bytes).
    pub reserve_bytes: u64,
    /// The disk is not full, and the log is not blocked.
    pub has_room: bool,
    /// How long each batch of the log took to write and flush.
    pub flush_times: oncue::Times,
}
