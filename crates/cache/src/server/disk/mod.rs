//! A server's data folder.
//!
//! ```text
//! stamp        the folder's format, and how far the log is known to have come
//! owner        whose folder it is, for when the log no longer says
//! log/         one log for all the shards, so that they share its flushes
//! log-id       the secret in the log's batches, for when its start no longer says
//! snapshots/   one file for each shard
//! spare        holds blocks back, for when the disk has no others
//! last.toml    the last map used: for a start without etcd, or an operator who has lost the map
//! confirmed    empty, and there if etcd has confirmed that map
//! complete     empty, and there if that map can speak for absent servers; see `completeness`
//! records      on a recorder: how far other servers' shards have come; see `records`
//! damaged/     the logs and snapshots that were found corrupt; see `export`
//! set-aside/   a folder like this one for each replica that gave up its data; see `export`
//! ```
//!
//! Corruption is never an error here. What cannot be read is set aside, and the replica is told, so
//! that it is repaired from the others and does not vote meanwhile.

mod batches;
mod budget;
mod chunks;
mod completeness;
mod device;
mod export;
mod filler;
mod floor;
mod folder;
mod format;
mod given_up;
mod headers;
mod identity;
mod import;
mod ledger;
mod log;
mod log_file;
mod log_files;
mod log_id;
mod open;
mod owner;
mod pins;
mod proof;
mod purge;
mod records;
mod remains;
mod rescue;
mod room;
mod runs;
mod salvage;
mod scrub;
mod search;
pub mod snapshots;
mod spare;
mod stamp;
mod tail;
mod tally;
#[cfg(test)]
mod tests;
mod unreadable;

pub(super) use self::budget::{Sizes, Verdict};
pub use self::export::{Export, read_set_aside};
pub(super) use self::folder::MAP_FILE;
pub use self::import::import;
pub use self::log::Log;
pub(super) use self::log::DEFER;
pub(super) use self::log_file::LOG_FILE_BYTES;
pub(super) use self::open::{Change, Disk, Estates, OTHER_FOUNDING, SavedMap};
pub(super) use self::pins::COPIES;

/// Opens a folder's log and small files as a start does, for the fuzzers, with no server.
pub fn opens_with_a_whole_log(config: &crate::ServerConfig) -> Result<bool, crate::Error> {
    let disk = Disk::open(config)?;
    disk.load_records(&config.map).map(|_| !disk.log_was_damaged)
}
