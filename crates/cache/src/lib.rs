//! A sharded, replicated cache on oncue: `oncue-store` with real threads, disks and calls.
//!
//! A [`ShardMap`] places shards on servers. A [`Server`] holds the replicas that the map gives it, and adds its
//! services to an [`oncue::Host`]. A [`Cache`] makes [`Session`]s, which read and write.
//!
//! ```no_run
//! use oncue_cache::{Cache, ShardMap, Write};
//!
//! # async fn example(client: oncue::Client) -> Result<(), Box<dyn std::error::Error>> {
//! let map = ShardMap::load("map.toml".as_ref())?;
//! let session = Cache::new(&map, "profiles")?.session(client);
//! session.write(Write::set("ada", "Ada Lovelace")).await.into_result()?;
//! let item = session.get(b"ada").await.into_result()?;
//! assert_eq!(item.unwrap().value, b"Ada Lovelace");
//! # Ok(()) }
//! ```
//!
//! `docs/store.md` states what is promised.

pub mod admin;
mod client;
mod error;
mod map;
mod server;
mod wire;

pub use admin::ReplicaStatus;
pub use client::{Cache, Item, Position, ReadSink, Reader, Session};
pub use error::Error;
pub use map::{CacheEntry, EtcdEntry, MoveEntry, RosterEntry, ServerEntry, ServerState, ShardMap};
pub use oncue_store::{
    Change, Disk, ItemRef, KEY_BYTES_MAX, REPLICAS_MAX, Reply, Roster, VALUE_BYTES_MAX, Value,
    Write, shard_of,
};
/// The data folder's files, for the fuzzers. They may change in any release.
#[doc(hidden)]
pub use server::disk::{Log, snapshots};
pub use server::{Preload, ReadHook, Server, ServerConfig};

/// The host's clock, as the store's core takes it.
fn now() -> oncue_store::Time {
    oncue_store::Time::from_nanos(oncue::now().as_nanos())
}
