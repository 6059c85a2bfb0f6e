//! The `oncue` command, run as a user runs it.

mod clean_start;
mod config;
mod damage;
mod epochs;
mod errors;
mod etcd;
mod export;
mod fleet;
mod gateway;
mod grpc_gateway;
mod hostile;
mod identity;
mod meta;
mod pipelines;
mod readiness;
mod restart;
mod restore;
mod secret;
mod secure_etcd;
mod services;
mod shard;
mod stored_map;
mod support;
mod up;
mod upgrade;
mod watch;
