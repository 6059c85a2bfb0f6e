//! Coverage-guided fuzzers for everything that reads bytes from outside.
//!
//! A target is a function that takes any bytes, and panics if a promise is broken.
//!
//! ```text
//! cargo xtask fuzz gateway_parser --seconds 600      # search; a failing input lands in inputs/
//! cargo xtask fuzz gateway_parser --keep             # save what reached new code in corpus/
//! cargo test --package oncue-fuzz                    # run everything in both
//! ```
//!
//! To add one, write its module, list it in [`TARGETS`], and put a first input in `inputs/NAME/`.
//! Words that help the search go in `dictionaries/NAME.txt`.

mod backup;
mod credentials;
mod disk;
mod forwarded;
mod gateway_binary;
mod gateway_connection;
mod gateway_parser;
mod gateway_store;
mod map_change;
mod page;
mod policy;
mod protocol;
mod store_messages;
mod stream;

// The files that `stream` compiles look for these here.
use oncue::{Buffer, CallError, ErrorKind, Failure, Refusal, Time};

pub use gateway_connection::CUT;

/// Runs one input.
pub type Target = fn(&[u8]);

/// Every target, by name.
pub const TARGETS: &[(&str, Target)] = &[
    // Datagrams, and the machines behind the encryption.
    ("packet", protocol::run_one_datagram),
    ("protocol", protocol::run),
    // The calls that carry a stream, at both of its sides.
    ("stream", stream::run),
    // A credential's file, and datagrams that are sealed with one pair's key.
    ("credential", credentials::run_file),
    ("pair_keys", credentials::run_datagram),
    // Who may call whom, and the credentials that follow.
    ("policy", policy::run),
    // The store's frames and requests, from a peer that has the secret.
    ("store_messages", store_messages::run),
    // A data folder's files, after any harm.
    ("log_reader", disk::log::run),
    ("snapshot_reader", disk::snapshot::run),
    ("folder", disk::folder::run),
    ("export", disk::export::run),
    // A backup's file behind its checksums, and the parts of a scan that it is made from.
    ("backup", backup::run),
    ("backup_order", backup::run_order),
    // A change to the shard map, as etcd holds it.
    ("map_change", map_change::run),
    // The memcached text protocol.
    ("gateway_parser", gateway_parser::run),
    ("gateway_limits", gateway_parser::run_with_long_runs),
    ("gateway_connection", gateway_connection::run),
    // Its binary protocol.
    ("gateway_binary", gateway_binary::run),
    // A forwarded gRPC server's answer, and a request to the gRPC gateway's page method.
    ("forwarded", forwarded::run),
    ("page", page::run),
];
