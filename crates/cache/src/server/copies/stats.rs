//! What an operator is told of a server's read copies.

use oncue_store::copy::CopyState;
use serde::{Deserialize, Serialize};

/// A server's read copies as of a tenth of a second ago, and its work for copies since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyStats {
    /// In the order of their caches' names and their shards.
    pub copies: Vec<ReadCopyStatus>,
    /// The calls that those have answered.
    pub answered: u64,
    /// The calls that they have left to voters.
    pub passed_on: u64,
    /// The entries that they have applied.
    pub applied: u64,
    /// The writes in those entries.
    pub applied_writes: u64,
    /// The entries that its voters have given to other servers' copies, once for each copy.
    pub fed: u64,
    /// Its calls for entries.
    pub pulls: u64,
    /// How often it has begun to fill a copy.
    pub fills: u64,
    /// What those fills have brought.
    pub filled_bytes: u64,
}

/// How one read copy is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadCopyStatus {
    /// The name of its cache.
    pub cache: String,
    /// The number of its shard.
    pub shard: usize,
    /// Whether it answers reads, and if not, why.
    pub state: CopyState,
    /// The index of the last entry that it applied.
    pub applied: u64,
    /// How many keys it holds.
    pub keys: u64,
    /// What it takes of its server's memory.
    pub memory_bytes: u64,
}
