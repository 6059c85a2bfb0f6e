//! The `oncue` command, run as a user runs it.

mod config;
mod damage;
mod errors;
mod fleet;
mod gateway;
mod hostile;
mod restart;
mod secret;
mod services;
mod shard;
mod support;
mod up;
mod watch;
