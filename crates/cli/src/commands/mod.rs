//! One module for each command.

pub(crate) mod backup;
pub(crate) mod cache;
pub(crate) mod call;
pub(crate) mod cluster;
pub(crate) mod config;
pub(crate) mod doctor;
mod export;
pub(crate) mod gateway;
pub(crate) mod grpc_gateway;
pub(crate) mod host;
pub(crate) mod keys;
#[cfg(feature = "lab")]
pub(crate) mod lab;
pub(crate) mod names;
pub(crate) mod secret;
pub(crate) mod serve;
pub(crate) mod shard;
pub(crate) mod top;
pub(crate) mod up;
pub(crate) mod verify;
