//! The client. It runs on callbacks from the host's cores, so it needs no executor: a future here
//! only waits for something that is already under way.

mod barrier;
mod lane;
mod pause;
mod position;
mod read;
mod routes;
mod session;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use oncue_store::Hints;
pub use position::Position;
pub use read::{Item, ReadSink, Reader};
pub use session::Session;

use crate::wire::Methods;
use crate::{Error, ShardMap};

/// Both leave room under the promised 50 ms for a machine that stalls just as they fall due.
const READ_TIMEOUT: Duration = Duration::from_millis(20);
const WRITE_TIMEOUT: Duration = Duration::from_millis(22);

/// One cache of a map. Make it once in a process, and make [`Session`]s from it.
#[derive(Clone)]
pub struct Cache {
    methods: Methods,
    shards: Arc<[ShardPlace]>,
    read_timeout: Duration,
    write_timeout: Duration,
}

/// Where a shard is, and what this process has learned of it. No promise rests on the hints.
struct ShardPlace {
    id: u64,
    replicas: Vec<SocketAddr>,
    /// The one rank that reads go to, if they are confined.
    read_rank: Option<usize>,
    leader_hint: AtomicUsize,
    time_hint_ms: AtomicU64,
    /// Zero for never.
    time_heard_at_ns: AtomicU64,
}

impl ShardPlace {
    fn hints(&self) -> Hints {
        // Read first and written last, so that a log time is never older than it seems.
        let heard_at_ns = self.time_heard_at_ns.load(Acquire);
        let heard_at = (heard_at_ns > 0).then(|| Duration::from_nanos(heard_at_ns));
        Hints {
            leader: self.leader_hint.load(Relaxed),
            time_ms: self.time_hint_ms.load(Relaxed),
            heard_at,
        }
    }

    fn share(&self, hints: Hints) {
        self.leader_hint.store(hints.leader, Relaxed);
        self.time_hint_ms.fetch_max(hints.time_ms, Relaxed);
        self.time_heard_at_ns
            .fetch_max(hints.heard_at.unwrap_or_default().as_nanos() as u64, Release);
    }
}

impl Cache {
    /// The cache of this name.
    pub fn new(map: &ShardMap, name: &str) -> Result<Self, Error> {
        Self::build(map, name, None)
    }

    /// The same, but reads of the shards that `server` holds go only to it. This is for measuring
    /// one server: such reads fail when it does.
    pub fn reading_from(map: &ShardMap, name: &str, server: usize) -> Result<Self, Error> {
        Self::build(map, name, Some(server))
    }

    fn build(map: &ShardMap, name: &str, read_server: Option<usize>) -> Result<Self, Error> {
        map.check()?;
        let cache = map.cache(name)?;
        let place = |(shard, servers): (usize, &Vec<usize>)| ShardPlace {
            id: map.shard_id(cache, shard),
            replicas: servers.iter().map(|&server| map.servers[server].address).collect(),
            read_rank: servers.iter().position(|&server| Some(server) == read_server),
            leader_hint: AtomicUsize::new(0),
            time_hint_ms: AtomicU64::new(0),
            time_heard_at_ns: AtomicU64::new(0),
        };
        pause::start();
        Ok(Self {
            methods: Methods::of(name),
            shards: cache.shards.iter().enumerate().map(place).collect(),
            read_timeout: READ_TIMEOUT,
            write_timeout: WRITE_TIMEOUT,
        })
    }

    /// Gives reads and writes this long, instead of 20 and 22 ms. Linearizable reads count as writes.
    #[must_use]
    pub fn with_timeouts(self, read: Duration, write: Duration) -> Self {
        Self { read_timeout: read, write_timeout: write, ..self }
    }

    /// How many shards it has.
    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    /// The shard that holds `key`.
    pub fn shard_of(&self, key: &[u8]) -> usize {
        crate::shard_of(key, self.shard_count())
    }

    /// A new client in the sense of the promises, which calls through `client`.
    pub fn session(&self, client: oncue::Client) -> Session {
        Session::new(routes::Routes::new(self.clone(), client))
    }
}
