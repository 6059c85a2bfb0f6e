//! A session's ways to its shards, and how far it has seen each come.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use oncue::{Buffer, CallError, Client, ErrorKind, Outcome, RawMethod, Shard, Sink, Time};
use parking_lot::Mutex;

use super::{Cache, ShardPlace};
use crate::wire::call_error;

/// Which of a shard's replicas a call may go to, by rank.
#[derive(Clone, Copy)]
pub(super) enum Target {
    Any,
    Only(usize),
    AllBut(usize),
}

/// What a session shares with its siblings.
pub(super) struct Routes {
    pub(super) cache: Cache,
    pub(super) client: Client,
    shards: Box<[ShardRoutes]>,
}

/// Made when first used: most sessions use few of a large cache's shards.
#[derive(Default)]
struct ShardRoutes {
    position: AtomicU64,
    any: OnceLock<Shard>,
    /// By the bit mask of ranks.
    subsets: OnceLock<Box<[OnceLock<Shard>; 8]>>,
}

impl Routes {
    pub(super) fn new(cache: Cache, client: Client) -> Arc<Self> {
        let shards = cache.shards.iter().map(|_| ShardRoutes::default()).collect();
        // Deadlines are what limit a call; the timeout only has to allow the longest.
        let client = client.with_timeout(cache.read_timeout.max(cache.write_timeout));
        Arc::new(Self { cache, client, shards })
    }

    pub(super) fn place(&self, shard: usize) -> &ShardPlace {
        &self.cache.shards[shard]
    }

    pub(super) fn position(&self, shard: usize) -> u64 {
        self.shards[shard].position.load(Ordering::Acquire)
    }

    pub(super) fn advance(&self, shard: usize, position: u64) {
        if position > self.position(shard) {
            self.shards[shard].position.fetch_max(position, Ordering::AcqRel);
        }
    }

    /// The route for a read, which the cache may confine to one replica.
    pub(super) fn to_read(&self, shard: usize, target: Target) -> Result<&Shard, CallError> {
        self.to(shard, self.place(shard).read_rank.map_or(target, Target::Only))
    }

    fn to(&self, shard: usize, target: Target) -> Result<&Shard, CallError> {
        let (routes, replicas) = (&self.shards[shard], &self.place(shard).replicas);
        let all = (1 << replicas.len()) - 1;
        let ranks: usize = match target {
            Target::Only(rank) if rank < replicas.len() => 1 << rank,
            Target::AllBut(rank) if rank < replicas.len() && all > 1 => all ^ (1 << rank),
            _ => all,
        };
        let cell = match ranks == all {
            true => &routes.any,
            false => &routes.subsets.get_or_init(Box::default)[ranks],
        };
        if let Some(route) = cell.get() {
            return Ok(route);
        }
        let chosen = (0..replicas.len()).filter(|rank| ranks >> rank & 1 == 1);
        let addresses: Vec<_> = chosen.map(|rank| replicas[rank]).collect();
        let route = self.client.shard(&addresses);
        let route = route.map_err(|error| call_error(ErrorKind::Service, error))?;
        Ok(cell.get_or_init(|| route))
    }

    /// Makes exactly one attempt, on one replica.
    pub(super) fn attempt(
        &self,
        (shard, rank): (usize, usize),
        (method, payload): (RawMethod, Buffer),
        deadline: Time,
        then: impl FnOnce(Outcome<Buffer>) + Send + 'static,
    ) {
        match self.to(shard, Target::Only(rank)) {
            Ok(route) => {
                let client = self.client.with_deadline(deadline).with_hedging(false);
                let sink = Arc::new(Once(Mutex::new(Some(then))));
                client.with_retries(false).batch().start(route, method, payload, sink, 0);
            }
            Err(error) => then(Outcome::Response(Err(error))),
        }
    }
}

struct Once<F>(Mutex<Option<F>>);

impl<F: FnOnce(Outcome<Buffer>) + Send> Sink for Once<F> {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        let then = self.0.lock().take().expect("a call ends once");
        then(outcome);
    }
}
