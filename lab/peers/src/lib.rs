//! gRPC and memcached, as systems for oncue to be compared with.
//!
//! Each is a real server, tuned as its own users would, and the lightest client that speaks its
//! protocol. The load, the checks and the report are those of [`oncue_bench::peer`].
//! This crate's README says what was tuned, and what the comparison leaves out.

mod grpc;
mod memcached;
mod senders;
mod server;

pub use grpc::{Grpc, service_main as grpc_service_main};
pub use memcached::Memcached;
