//! The replicated store, with no I/O, clock, threads or randomness of its own.
//!
//! A [`Replica`] is one of the (usually three) copies of a shard. It takes the time and an input,
//! and gives back [`Output`]s: messages to send, things to flush, and answers. Reads do not go
//! through it: they use an immutable [`View`], which any thread may hold. A [`Writer`] is a
//! client's half of the write protocol, and a [`Reading`] of a read. An [`Engine`] runs a group
//! of one server's replicas, and a [`copy::Holder`] its read copies.
//!
//! `docs/promises.md` states the promises, and `docs/recovery.md` the restart rule.

pub mod batch;
mod checkpoint;
mod codec;
mod compactor;
pub mod copy;
mod copy_backoff;
mod date;
mod dates;
mod distance;
mod edit;
mod engine;
mod epoch;
pub mod failover;
mod format;
pub mod gate;
mod history;
pub mod hot;
pub mod link;
mod origins;
mod reading;
mod replica;
mod request;
mod roster;
mod state;
mod table;
mod usage;
mod vouching;
pub mod wire;
mod write;
mod writer;

pub use checkpoint::{Checkpoint, Receipts, ReportReceipt};
pub use codec::{Malformed, decode, decode_record, encode};
pub use copy_backoff::CopyBackoff;
pub use date::HostClocks;
pub use dates::{Stamp, Waits};
pub use distance::ROUND_TRIP_MAX;
pub use edit::{Claim, Conditional, Edit, Marks, Ttl};
pub use engine::{Conditions, Engine, Surroundings};
pub use epoch::{Epoch, UNRECORDED_VERSIONS};
pub use format::{format_of_entry, format_of_snapshot};
pub use history::{Holds, SPANS_MAX, Seen};
pub use origins::{Origins, Sighting};
pub use raft::eraftpb::Entry;
pub use reading::{Heard, NextCall, PAUSE, Reading, Target, is_passed_on};
pub use replica::{
    Disk, Envelope, Estate, Glance, Headroom, Intake, Limits, NewEpoch, Output, Problem, Promises,
    RESTORE_EXCESS_BYTES, Recovery, Replica, ReplicaChanged, Room, Save, Settings, Stamping,
    Status, Urgency, WARRANT_WAIT, WRITE_WEIGHT_BYTES, WarrantNeed,
};
pub use request::{Answer, Delays, FlushWait, PROMPT_TIME, Progress, Refusal, WriteRequest};
pub use roster::{Latest, Member, Move, Roster};
pub use state::{ScanCursor, ScanPart, Snapshot, SnapshotReader, Unsure, View};
pub use table::{FIRST_CAS, ItemRef, KEY_OVERHEAD_BYTES_MAX, Table, key_overhead_bytes};
pub use usage::{Footprint, Usage};
pub use vouching::{
    HandedEpochs, LARGE_CLUSTER, RECORDS_REST_MAX, RecordsSave, Vouching, Withheld, warrant_quorum,
};
pub use write::{
    Change, InvalidWrite, KEY_BYTES_MAX, Reply, VALUE_BYTES_MAX, Value, Write, check_key,
};
pub use writer::{
    Attempt, Ending, Hints, RETRY_TIME, Retry, Source, Step, Timing, Writer, WriterSet,
};

#[doc(hidden)] #[macro_export] macro_rules! knob { ($n:literal, $d:expr) => {{ static K: std::sync::LazyLock<Vec<u64>> = std::sync::LazyLock::new(|| std::env::var($n).map_or(vec![$d], |v| v.split(',').map(|it| it.parse().unwrap()).collect())); if K.len() == 1 { K[0] } else { K[(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / 100) as usize % K.len()] } }}; } // TR
/// The most replicas that a shard can have.
pub const REPLICAS_MAX: usize = 3;

/// A reading of the caller's monotonic clock, from any origin. Readings of two machines are never
/// compared.
pub type Time = std::time::Duration;

/// The shard, out of `shard_count`, that holds `key`. It is the same on every machine and in every
/// release.
pub fn shard_of(key: &[u8], shard_count: usize) -> usize {
    ((u128::from(xxhash_rust::xxh3::xxh3_64(key)) * shard_count as u128) >> 64) as usize
}
