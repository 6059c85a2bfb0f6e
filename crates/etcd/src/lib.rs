//! The way into etcd, which the shard map and the names of services share.
//!
//! An [`EtcdEntry`] is only settings. The `client` feature adds a blocking client, which sees to
//! TLS, logins and members that fail.

#[cfg(feature = "client")]
pub mod api;
mod backoff;
#[cfg(feature = "client")]
mod client;
#[cfg(feature = "client")]
mod connection;
mod entry;
#[cfg(feature = "client")]
mod failure;
#[cfg(feature = "client")]
mod security;
#[cfg(feature = "client")]
mod watch;

pub use backoff::Backoff;
#[cfg(feature = "client")]
pub use client::Etcd;
pub use entry::EtcdEntry;
#[cfg(feature = "client")]
pub use watch::Watch;

/// The settings are wrong, no endpoint answered, or all refused. The text says what to do.
#[derive(Debug, thiserror::Error)]
#[error("{text}")]
pub struct Error {
    text: String,
    kind: ErrorKind,
}

impl Error {
    /// Of the endpoint that came nearest to answering.
    pub fn kind(&self) -> ErrorKind {
        self.kind
    }
}

/// How far a call came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ErrorKind {
    /// Nothing listens at the endpoint.
    Down,
    /// etcd was silent, too busy or without a leader, or the connection broke.
    Unavailable,
    /// The request, the credentials or the settings are at fault.
    Refused,
}
