//! What all of a process's sessions of one cache share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use oncue::{TIMEOUT_MAX, Time};
use oncue_sync::plain::Mutex;

use super::first_looks::FirstLooks;
use super::gates::Gates;
use super::locality::{Locality, ReadOrder, Readers};
use super::pause;
use super::place::{FirstCalls, Holder, ShardPlace};
use crate::wire::{Methods, Whereabouts};
use crate::{CacheEntry, Class, Error, ShardMap};

/// Both leave room under the promised 50 ms for a machine that stalls just as they fall due.
const READ_TIMEOUT: Duration = Duration::from_millis(20);
const WRITE_TIMEOUT: Duration = Duration::from_millis(22);

/// One cache of a map. Make it once in a process, and make [sessions](Self::session) from it.
#[derive(Clone)]
pub struct Cache {
    pub(super) name: &'static str,
    pub(super) class: Class,
    pub(super) methods: Methods,
    pub(super) shards: Arc<[ShardPlace]>,
    followed: Arc<Mutex<Followed>>,
    reads: Arc<Reads>,
    pub(super) gates: Arc<Gates>,
    /// Those of linearizable reads. They take less time than writes, so are judged apart.
    pub(super) barrier_gates: Arc<Gates>,
    pub(super) first_looks: Arc<FirstLooks>,
    pub(super) answered_at_caller: Arc<AtomicU64>,
    /// That of its last map, which decides what writes say of how long they have waited.
    format: Arc<AtomicU32>,
    /// For reads and for writes, if they were chosen.
    timeouts: Option<(Duration, Duration)>,
}

/// The last map that a cache took.
struct Followed {
    /// It is kept so that only what the next one changes need be looked at.
    map: ShardMap,
    near_servers: Vec<SocketAddr>,
}

/// Where a caller's reads start.
struct Reads {
    locality: Locality,
    /// The one server that has them while it holds their shard, if they are confined.
    server: Option<SocketAddr>,
}

impl Reads {
    /// The near servers, and each shard's first calls. In a large fleet this takes tens of
    /// milliseconds.
    fn plan(&self, map: &ShardMap, cache: &CacheEntry) -> (Vec<SocketAddr>, Vec<FirstCalls>) {
        let layout = map.copy_layout(cache);
        let order = ReadOrder::new(map, &layout, &self.locality);
        let near = map.servers.iter().enumerate().filter(|it| order.is_near(&layout, it.0));
        let first_calls = (0..cache.shards.len()).map(|shard| {
            let is_it = |&copy: &usize| Some(map.servers[copy].address) == self.server;
            let confined = self.server.and_then(|_| layout.read_copies(shard).find(is_it));
            let Readers { servers, near } = match confined {
                Some(copy) => Readers { servers: [copy].into_iter().collect(), near: 0 },
                None => order.readers((map, cache, &layout), shard),
            };
            let holder =
                |server: usize| match cache.shards[shard].iter().position(|&it| it == server) {
                    Some(rank) => Holder::Voter(rank),
                    None => Holder::Copy(map.servers[server].address),
                };
            FirstCalls { holders: servers.into_iter().map(holder).collect(), near }
        });
        (near.map(|(_, server)| server.address).collect(), first_calls.collect())
    }
}

impl Cache {
    /// The cache of this name.
    pub fn new(map: &ShardMap, name: &str) -> Result<Self, Error> {
        Self::near(map, name, Locality::default())
    }

    /// The same, for a caller that knows where it is. Give all of a process's caches one locality.
    pub fn near(map: &ShardMap, name: &str, locality: Locality) -> Result<Self, Error> {
        Self::build(map, name, Reads { locality, server: None })
    }

    /// The same, but reads of the shards that `server` holds go only to it. This is for measuring
    /// one server: such reads fail when it does.
    pub fn reading_from(map: &ShardMap, name: &str, server: usize) -> Result<Self, Error> {
        let server = map.servers.get(server).map(|it| it.address);
        Self::build(map, name, Reads { locality: Locality::default(), server })
    }

    fn build(map: &ShardMap, name: &str, reads: Reads) -> Result<Self, Error> {
        map.check()?;
        let cache = map.cache(name)?;
        let place = |(shard, first_calls)| {
            let holders = (Whereabouts::of(map, cache, shard), first_calls);
            let place = ShardPlace::new(map.shard_id(cache, shard), holders, reads.server);
            place.take_epoch_from_map(cache.epoch(shard));
            place
        };
        let (near_servers, first_calls) = reads.plan(map, cache);
        let shards = first_calls.into_iter().enumerate().map(place).collect();
        pause::start();
        Ok(Self {
            name: Methods::of(name).service,
            class: cache.class,
            methods: Methods::of(cache.service()),
            shards,
            followed: Arc::new(Mutex::new(Followed { map: map.clone(), near_servers })),
            reads: Arc::new(reads),
            gates: Arc::default(),
            barrier_gates: Arc::default(),
            first_looks: Arc::default(),
            answered_at_caller: Arc::default(),
            format: Arc::new(map.format().into()),
            timeouts: None,
        })
    }

    /// Takes a later map, for all its sessions. They also learn of moves and epochs from the
    /// servers, but only from those that they reach.
    pub fn follow(&self, map: &ShardMap) -> Result<(), Error> {
        let Followed { map: before, near_servers } = &mut *self.followed.lock();
        map.check_since(Some(before))?;
        let (name, count) = (self.name, self.shards.len());
        let cache = map.cache(name)?;
        if cache.shards.len() != count || map.shard_id(cache, 0) != self.shards[0].id {
            let advice = "the map must keep both";
            return Err(Error::Invalid(format!(
                "{name} has its cluster and {count} shards; {advice}"
            )));
        }
        let changed = map.changed_shards(cache, before);
        let places = changed.iter().map(|&shard| (shard, &self.shards[shard]));
        if places.clone().any(|(shard, place)| place.known().is_foreign_to(cache.epoch(shard))) {
            return Err(Error::Invalid(format!(
                "this map is of another founding of {name}; if the cluster was wiped and founded \
                 again, restart this process"
            )));
        }
        for (shard, place) in places {
            place.follow(cache.epoch(shard), Whereabouts::of(map, cache, shard));
        }
        // Most changes of a map are moves, and most caches have only voters, which are all alike.
        let has_copies = |map: &ShardMap| map.cache(name).is_ok_and(|it| it.copies.is_some());
        if has_copies(map) || has_copies(before) || self.reads.locality.domain.is_some() {
            let (near, first_calls) = self.reads.plan(map, cache);
            *near_servers = near;
            let places = self.shards.iter().zip(first_calls);
            places.for_each(|(place, first_calls)| place.follow_copies(first_calls));
        }
        self.format.store(map.format(), Ordering::Relaxed);
        *before = map.clone();
        Ok(())
    }

    /// The servers of the cell that it reads, by its latest map, or none if it has no read copies.
    /// A page takes the fewest sends if it also calls other services on those machines.
    pub fn near_servers(&self) -> Vec<SocketAddr> {
        self.followed.lock().near_servers.clone()
    }

    /// Gives reads and writes this long, instead of 20 and 22 ms. Linearizable reads count as
    /// writes.
    #[must_use]
    pub fn with_timeouts(self, read: Duration, write: Duration) -> Self {
        Self { timeouts: Some((read, write)), ..self }
    }

    /// How long each write is given.
    pub fn write_timeout(&self) -> Duration {
        self.timeouts.map_or(WRITE_TIMEOUT, |(_, write)| write)
    }

    pub(super) fn format(&self) -> u32 {
        self.format.load(Ordering::Relaxed)
    }

    /// What a write of this `connection` that starts now may say of itself.
    pub(super) fn source(&self, connection: u32) -> Option<oncue_store::Source> {
        let format = self.format();
        let has_base = format >= 14;
        (format >= 13).then(|| oncue_store::Source { at: crate::now(), connection, has_base })
    }

    /// When a read and a write that start now must end, in a session that has this `deadline`.
    pub(super) fn deadlines(&self, deadline: Time) -> (Time, Time) {
        let (read, write) = self.timeouts.unwrap_or(match deadline {
            Time::NEVER => (READ_TIMEOUT, WRITE_TIMEOUT),
            _ => (TIMEOUT_MAX, TIMEOUT_MAX),
        });
        let now = oncue::now();
        (deadline.min(now + read), deadline.min(now + write))
    }

    /// How many reads of its sessions were given the answer to another's call, because a server had
    /// called their key hot.
    pub fn reads_answered_at_caller(&self) -> u64 {
        self.answered_at_caller.load(Ordering::Relaxed)
    }

    /// Whether it may lose keys.
    pub fn class(&self) -> Class {
        self.class
    }

    /// How many shards it has.
    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    /// The shard that holds `key`.
    pub fn shard_of(&self, key: &[u8]) -> usize {
        crate::shard_of(key, self.shard_count())
    }
}
