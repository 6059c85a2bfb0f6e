//! The `oncue` command, run as a user runs it.

mod errors;
mod gateway;
mod restart;
mod shard;
mod support;
mod up;
