//! What a server is told.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::{Error, MapSeen, ShardMap};

/// An engine does about a third of the work on a write.
const CORES_AN_ENGINE: usize = 3;
const ENGINES_MAX: usize = 16;

/// Runs in the handler of each read that is answered, with its key.
pub type ReadHook = Arc<dyn Fn(&oncue::Context, &[u8]) + Send + Sync>;

/// Says which map the process has read. It runs in a handler, and must not block.
pub type MapHook = Arc<dyn Fn() -> MapSeen + Send + Sync>;

/// What a [`Server`](crate::Server) is told. [`ServerConfig::new`] gives the shipped defaults.
#[derive(Clone)]
pub struct ServerConfig {
    /// The whole cluster's map.
    pub map: ShardMap,
    /// Which of the map's servers this is.
    pub name: String,
    /// A folder of its own, made if it is missing.
    pub data_dir: PathBuf,
    /// Once its keys and values take this much, its durable shards accept only writes that need no
    /// more. Its volatile ones evict to stay under it.
    pub memory_limit_bytes: u64,
    /// Its read copies take what that limit leaves, up to this. Those that do not fit pass their
    /// reads on.
    pub copy_memory_limit_bytes: u64,
    /// With less free disk than this, besides what its next snapshots need, it counts as full. The
    /// rest is for deletes, elections and expiry. Half as much again is held back in a file.
    pub disk_reserve_bytes: u64,
    /// The rest between two readings of the whole data folder, which find and mend damage.
    pub scrub_interval: Duration,
    /// By service: each cache's name, and `store` for replication.
    pub guaranteed_cores: BTreeMap<String, f64>,
    /// Where its own threads may run; best not on the host's polling cores. Empty: wherever the
    /// thread that starts it may.
    pub background_cpus: Vec<usize>,
    /// How many groups its replicas are divided into, from 1 to 16. The groups apply writes side by
    /// side. `None`: one for every three of the host's cores.
    pub engines: Option<usize>,
    /// A tmpfs that outlives the process. The server keeps a count of its flushes there, by which
    /// the next start can prove that the disk is current. In a container, mount one of the host's.
    pub memory_dir: PathBuf,
    /// The least time for which a shard waits after all its servers have started, while they ask
    /// the others whether it has moved and the stewards may call. A few silent servers, and any
    /// that are draining, are waited for two and a half times as long, and more without limit.
    /// Zero is safe only where shards never move.
    pub steward_wait: Duration,
    // Off by default. Huge pages may make reads of a table that grows a little quicker, which was
    // not measured. It is off because they made turns and flushes of 30 to 58 ms: at 60,000 writes
    // a second, 96% were within 10 ms with them, and 99.95% or more without. Turn it on if the rest
    // of the process needs them, and a first touch is quick on its machine. See
    // journal/write-rate.md.
    /// Whether the process may go on taking transparent huge pages once its keys are loaded. A
    /// thread that first touches one waits while 2 MiB are cleared, on a virtual machine for tens
    /// of milliseconds, and every write waits with it. `false` turns them off for the process,
    /// except while it fills read copies in its first five minutes.
    pub allows_huge_pages: bool,
    // Off by default. It lets a benchmark give reads the work that its workload asks for, and gains
    // a server nothing. Set it only to measure or to test. No journal entry covers it.
    /// Extra work for each read.
    pub read_hook: Option<ReadHook>,
    // Off by default, only because this crate does not read maps; `oncue serve` turns it on, and so
    // should any program that follows one. It gains no speed, and nothing was measured. See
    // journal/bugs/stewards-move-shards-in-their-own-copies.md.
    /// `oncue_fleet::MapSource::hook`. Without it, stewards cannot tell that they read copies of
    /// the map, nor commands that its file was set back.
    pub map_hook: Option<MapHook>,
}

impl ServerConfig {
    /// A memory limit of 4 GiB, a disk reserve of 64 MiB, and an hour between scrubs.
    pub fn new(map: ShardMap, name: &str, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            map,
            name: name.into(),
            data_dir: data_dir.into(),
            memory_limit_bytes: 4 << 30,
            copy_memory_limit_bytes: u64::MAX,
            disk_reserve_bytes: 64 << 20,
            scrub_interval: Duration::from_secs(3600),
            guaranteed_cores: BTreeMap::new(),
            background_cpus: Vec::new(),
            engines: None,
            memory_dir: "/dev/shm".into(),
            steward_wait: Duration::from_secs(2),
            allows_huge_pages: false,
            read_hook: None,
            map_hook: None,
        }
    }

    pub(super) fn engines_for(&self, cores: usize) -> Result<usize, Error> {
let cores = cores.max(3 * oncue_store::knob!("ENG", 0) as usize); // TR
        match self.engines.unwrap_or(cores.div_ceil(CORES_AN_ENGINE).min(ENGINES_MAX)) {
            count @ 1..=ENGINES_MAX => Ok(count),
            count => Err(Error::Invalid(format!("engines is {count}; use 1 to {ENGINES_MAX}"))),
        }
    }
}
