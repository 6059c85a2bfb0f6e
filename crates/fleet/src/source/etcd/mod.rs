//! One key in etcd.

#[cfg(feature = "etcd")]
mod client;

#[cfg(not(feature = "etcd"))]
#[path = "absent.rs"]
mod client;

pub(super) use client::Etcd;

/// The key at one moment.
pub(super) struct Stored {
    /// `None` if the key does not exist.
    pub(super) text: Option<String>,
    /// The revision at which it was last written, or zero.
    #[cfg(feature = "etcd")]
    written_at: i64,
    /// A revision at which it was still so.
    pub(super) seen_at: i64,
}
