//! A cache, as the map describes it.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use oncue_store::{Epoch, REPLICAS_MAX};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{MoveEntry, RosterEntry, ServerEntry, ShardTable, SparseShardTable, spread};

/// The servers of one shard, by rank, as indices into the map's servers.
pub type Replicas = SmallVec<[usize; REPLICAS_MAX]>;

/// One cache: a space of keys, with its own class and quota.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheEntry {
    /// Its name.
    pub name: String,
    /// It is chosen for good. A server refuses a map that changes it.
    #[serde(default, skip_serializing_if = "Class::is_durable")]
    pub class: Class,
    /// The memory for one copy of its keys, of which each shard has an equal part. Without one, it
    /// is bound only by its servers' limits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quota_mib: Option<NonZeroU32>,
    // Off by default. More copies let a page read from fewer servers, and cost memory in
    // proportion. Turn it on where pages are wide and servers are many. See journal/placement.md.
    /// How many copies each shard has in all, from 3 to [16](super::COPIES_MAX). Those beyond its
    /// voters [only serve reads](super::CopyLayout). It needs format 13.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies: Option<u8>,
    /// Shards that are this far apart have their read copies together, since they began with the
    /// same leader. It is [recorded](super::ShardMap::record_cells) once, so leave it as it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_groups: Option<NonZeroU32>,
    /// Another cache, whose service takes this one's calls. A host's services are fixed as it
    /// starts, so this lets a cache be added with no restart. Without it, a cache has a service of
    /// its own name, and so its own share of the cores.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub served_by: Option<String>,
    /// For each shard, its replicas as indices into `servers`. The first leads whenever it is
    /// healthy. With fewer than three, a shard stops when any of them does.
    pub shards: ShardTable<Replicas>,
    /// For each shard, the latest epoch that an operator gave it, as a number, a nonce and a
    /// founding. It is empty until the cache is founded. Never write one by hand: servers give up
    /// data on its word.
    #[serde(default, skip_serializing_if = "ShardTable::is_empty")]
    pub epochs: ShardTable<Epoch>,
    /// For each shard that has ever been asked to move.
    #[serde(default, skip_serializing_if = "SparseShardTable::is_empty")]
    pub rosters: SparseShardTable<RosterEntry>,
    /// By shard.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub moves: BTreeMap<usize, MoveEntry>,
}

/// Whether a cache may lose keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// It keeps every saved write, and refuses those that it has no room for.
    #[default]
    Durable,
    /// It is for data that can be recomputed. It evicts, keeps no keys on disk, and comes back
    /// empty where a durable cache would stop. A read may miss, but gives no replaced value.
    Volatile,
}

impl Class {
    fn is_durable(&self) -> bool {
        *self == Self::Durable
    }
}

impl std::fmt::Display for Class {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.pad(if self.is_durable() { "durable" } else { "volatile" })
    }
}

impl CacheEntry {
    /// A new, durable cache, [spread](super::ShardMap::spread) over those of a map's `servers` that
    /// take shards.
    pub fn spread(name: &str, servers: &[ServerEntry], shards: usize) -> Self {
        let takers = servers.iter().cloned().enumerate().filter(|(_, it)| it.takes_replicas());
        let (indices, takers): (Vec<_>, Vec<_>) = takers.unzip();
        let mut shards = spread::spread(&takers, shards);
        shards.iter_mut().flatten().for_each(|server| *server = indices[*server]);
        Self { name: name.into(), shards, ..Self::default() }
    }

    /// The latest epoch that the shard was given. The default means that it was never founded.
    pub fn epoch(&self, shard: usize) -> Epoch {
        self.epochs.get(shard).copied().unwrap_or_default()
    }

    /// Whether more copies are asked for than its voters.
    pub fn has_read_copies(&self) -> bool {
        self.copies() > REPLICAS_MAX
    }

    /// How many copies of each shard are asked for, its voters included.
    pub fn copies(&self) -> usize {
        self.copies.map_or(REPLICAS_MAX, usize::from)
    }

    /// The service that takes its calls.
    pub fn service(&self) -> &str {
        self.served_by.as_ref().unwrap_or(&self.name)
    }

    /// Whether it is of that class.
    pub fn is_volatile(&self) -> bool {
        self.class == Class::Volatile
    }

    /// Each shard's part of its quota, or `u64::MAX` if it has none.
    pub fn shard_quota_bytes(&self) -> u64 {
        let part = |mib: NonZeroU32| (u64::from(mib.get()) << 20) / self.shards.len() as u64;
        self.quota_mib.map_or(u64::MAX, part)
    }
}
