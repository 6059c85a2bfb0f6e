//! The way into etcd, which the shard map and the names of services share.
//!
//! An [`EtcdEntry`] is only settings. The `client` feature adds a blocking client, which sees to
//! TLS, logins and members that fail.

#[cfg(feature = "client")]
mod client;
#[cfg(feature = "client")]
mod connection;
mod entry;
#[cfg(feature = "client")]
mod security;

#[cfg(feature = "client")]
pub use client::Etcd;
pub use entry::EtcdEntry;
#[cfg(feature = "client")]
pub use etcd_client as api;

/// The settings are wrong, no endpoint answered, or all refused. The text says what to do.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);
