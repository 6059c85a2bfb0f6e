//! A sharded, replicated cache on oncue: `oncue-store` with real threads, disks and calls.
//!
//! A [`ShardMap`] places shards on servers. A [`Server`] holds the replicas that the map gives it,
//! and adds its services to an [`oncue::Host`]. A [`Cache`] makes [`Session`]s, which read and
//! write.
//!
//! ```
//! use oncue::{Binding, Config, Host};
//! use oncue_cache::{Cache, Server, ServerConfig, ServerEntry, ShardMap, Write};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> { futures_lite::future::block_on(async {
//! # let (folder, patience) = (tempfile::tempdir()?, std::time::Duration::from_secs(30));
//! let config = Config::new("127.0.0.1:0".parse()?);
//! # let config = Config { core_wait_max: patience, ..config };
//! let binding = Host::bind(config)?;
//! let map = ShardMap::spread(vec![ServerEntry::new("s0", binding.address())], &["profiles"], 1);
//! let map_file = folder.path().join("map.toml");
//! map.save(&map_file)?; // Once. Keep it apart from the data, and read it at each later start.
//! let config = ServerConfig::new(map, "s0", folder.path().join("s0"));
//! let server = Server::start(config, binding.client())?;
//! let host = server.services().into_iter().fold(binding, Binding::service).start()?;
//! let source = oncue_fleet::MapSource::open(&map_file, None)?;
//! oncue_fleet::found(&source, &host.client(), Default::default())?;
//! let map = source.latest();
//! server.follow(&map)?;
//! # oncue_testing::wait_until("it is ready", || server.is_ready());
//!
//! let cache = Cache::new(&map, "profiles")?;
//! # let cache = cache.with_timeouts(patience, patience);
//! let session = cache.session(host.client());
//! session.write(Write::set("ada", "Ada Lovelace")).await.into_result()?;
//! let item = session.get(b"ada").await.into_result()?;
//! assert_eq!(item.unwrap().value, b"Ada Lovelace");
//! # Ok(()) }) }
//! ```
//!
//! `docs/store-client.md` is the guide, and `docs/promises.md` states what is promised.

pub mod admin;
mod client;
mod error;
mod format;
mod map;
mod scan;
mod server;
mod tr; // TR
mod unique;
mod wire;

pub use admin::{Capacity, MapSeen, ReplicaState, ReplicaStatus};
pub use client::{
    Batch, Cache, Entry, Found, Item, Locality, OVERTAKEN, Portion, Position, Quota, ReadOrder,
    ReadSink, Reader, Readers, SUPERSEDED, Session,
};
pub use error::Error;
pub use format::{act_as_next_release, newest_format};
pub use map::{
    Addenda, COPIES_MAX, CacheEntry, Class, CopyLayout, EtcdEntry, MapChange, MoveEntry, Replicas,
    RosterEntry, ServerEntry, ServerState, ShardMap, ShardTable, SparseShardTable,
};
pub use oncue_store::copy::CopyState;
pub use oncue_store::{
    Change, Claim, Conditional, Disk, Edit, Epoch, InvalidWrite, ItemRef, KEY_BYTES_MAX,
    KEY_OVERHEAD_BYTES_MAX, Latest, Marks, NewEpoch, PROMPT_TIME, Problem, REPLICAS_MAX,
    RETRY_TIME, Reply, Retry, Roster, Table, Timing, Ttl, VALUE_BYTES_MAX, Value, WARRANT_WAIT,
    Write, check_key, key_overhead_bytes, shard_of,
};
pub use scan::Scan;
pub use server::disk::{Export, import, read_set_aside};
/// The data folder's files, for the fuzzers. They may change in any release.
#[doc(hidden)]
pub use server::disk::{Log, opens_with_a_whole_log, snapshots};
/// For a restore, which must foresee what a server will allow its volatile replicas.
#[doc(hidden)]
pub use server::lent_ceiling_bytes;
/// For simulations, which play servers by the rules that ship.
#[doc(hidden)]
pub use server::rules;
pub use server::{
    CopyStats, DiskStats, MapHook, ReadCopyStatus, ReadHook, ScrubStats, Server, ServerConfig,
    exit_on_panic,
};
/// For rigs that play holders of read copies.
#[doc(hidden)]
pub use wire::PULL;

/// The host's clock, as the store's core takes it.
fn now() -> oncue_store::Time {
    oncue_store::Time::from_nanos(oncue::now().as_nanos())
}
