//! How many replicas of each cache each server has, and what they weigh together.
//!
//! Keys are hashed, so a cache's shards have about equal bytes and calls. Servers with equal parts
//! of each cache are thus even in both. Weights decide only what that leaves open, as with caches
//! that have fewer shards than there are servers.

use oncue_cache::{REPLICAS_MAX, Replicas, ShardTable};

use super::memory::Memory;

/// Loads that differ by under one part in this many count as equal, so that a shard's neighbours
/// can follow it to one server.
const STEPS: u64 = 10;
/// An empty replica costs heartbeats and calls, so it weighs the mean replica's bytes over this.
const EMPTY_RATIO: u64 = 10;

/// What a server has of something, beside what all have together.
#[derive(Clone, Copy)]
pub(super) struct Share {
    has: u64,
    total: u64,
    servers: u64,
    /// What one more replica adds.
    unit: u64,
}

impl Share {
    pub(super) fn with_one_more(self) -> Self {
        Self { has: self.has + self.unit, ..self }
    }

    pub(super) fn with_one_less(self) -> Self {
        Self { has: self.has.saturating_sub(self.unit), ..self }
    }

    fn fair(self) -> u64 {
        self.total / self.servers
    }

    /// Whether it is short of the mean by over a step, and by a whole replica.
    pub(super) fn is_starved(self) -> bool {
        self.has * self.servers * STEPS < self.total * (STEPS - 1)
            && (self.has + self.unit) * self.servers <= self.total
    }

    /// Whether it is as far above.
    fn is_glutted(self) -> bool {
        self.has * self.servers * STEPS > self.total * (STEPS + 1)
            && self.with_one_less().has * self.servers >= self.total
    }

    /// By how many steps it is over the mean.
    pub(super) fn surplus(self) -> u64 {
        self.has.saturating_sub(self.fair()) / (self.fair() / STEPS).max(self.unit)
    }
}

/// What a move does for the balance.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Worth {
    Nothing,
    /// It makes two servers more even.
    Useful,
    /// It helps one that is over a step from the mean.
    Needed,
}

/// Servers and caches are indices into the map.
pub(super) struct Loads {
    /// By cache and server, the replicas of each rank.
    ranks: Vec<Vec<[u64; REPLICAS_MAX]>>,
    /// By cache, all its replicas.
    totals: Vec<u64>,
    /// By cache, what one replica weighs.
    units: Vec<u64>,
    /// By server.
    weights: Vec<u64>,
    total_weight: u64,
    takers: u64,
}

impl Loads {
    pub(super) fn new(
        caches: &[ShardTable<Replicas>],
        memory: &Memory,
        (servers, takers): (usize, usize),
    ) -> Self {
        let bytes = caches.iter().enumerate().map(|(cache, shards)| {
            (0..shards.len()).map(|shard| memory.shard_bytes(cache, shard)).sum::<u64>()
        });
        let shards = caches.iter().map(|it| it.len() as u64);
        let empty = bytes.clone().sum::<u64>() / shards.clone().sum::<u64>().max(1) / EMPTY_RATIO;
        let mut loads = Self {
            ranks: vec![vec![[0; REPLICAS_MAX]; servers]; caches.len()],
            totals: caches.iter().map(|it| it.iter().flatten().count() as u64).collect(),
            units: bytes.zip(shards).map(|(bytes, shards)| bytes / shards + empty + 1).collect(),
            weights: vec![0; servers],
            total_weight: 0,
            takers: takers.max(1) as u64,
        };
        for (cache, shards) in caches.iter().enumerate() {
            for (rank, &server) in shards.iter().flat_map(|it| it.iter().enumerate()) {
                loads.add(cache, server, rank);
            }
        }
        loads.total_weight = loads.weights.iter().sum();
        loads
    }

    pub(super) fn add(&mut self, cache: usize, server: usize, rank: usize) {
        self.ranks[cache][server][rank] += 1;
        self.weights[server] += self.units[cache];
    }

    pub(super) fn remove(&mut self, cache: usize, server: usize, rank: usize) {
        self.ranks[cache][server][rank] -= 1;
        self.weights[server] -= self.units[cache];
    }

    pub(super) fn of_rank(&self, cache: usize, server: usize, rank: usize) -> u64 {
        self.ranks[cache][server][rank]
    }

    pub(super) fn of_cache(&self, cache: usize, server: usize) -> u64 {
        self.ranks[cache][server].iter().sum()
    }

    pub(super) fn weight(&self, server: usize) -> u64 {
        self.weights[server]
    }

    /// A server's share of one cache, and then of the weight of all.
    pub(super) fn shares(&self, cache: usize, server: usize) -> [Share; 2] {
        let share = |has, total, unit| Share { has, total, servers: self.takers, unit };
        [
            share(self.of_cache(cache, server), self.totals[cache], 1),
            share(self.weights[server], self.total_weight, self.units[cache]),
        ]
    }

    pub(super) fn is_starved(&self, server: usize) -> bool {
        (0..self.totals.len()).flat_map(|cache| self.shares(cache, server)).any(Share::is_starved)
    }

    fn leaders(&self, cache: usize, server: usize) -> Share {
        let (has, total) =
            (self.of_rank(cache, server, 0), self.totals[cache] / REPLICAS_MAX as u64);
        Share { has, total, servers: self.takers, unit: 1 }
    }

    /// What a replica's move does for the balance.
    ///
    /// The cache's parts count first, then the weights, then the leaders. A move that is worth
    /// anything harms nothing that counts before what it mends, so such moves come to an end.
    pub(super) fn worth(&self, cache: usize, rank: usize, (from, to): (usize, usize)) -> Worth {
        let ([from_part, from_weight], [to_part, to_weight]) =
            (self.shares(cache, from), self.shares(cache, to));
        let (parts, weights) = ((from_part, to_part), (from_weight, to_weight));
        let leaders = (rank == 0).then(|| (self.leaders(cache, from), self.leaders(cache, to)));
        let evens = |(from, to): (Share, Share)| from.has > to.has + to.unit;
        let mends = |it: (Share, Share)| evens(it) && (it.0.is_glutted() || it.1.is_starved());
        let spares = |it: (Share, Share)| {
            it.0.has >= it.1.has + it.1.unit
                || !it.0.with_one_less().is_starved() && !it.1.with_one_more().is_glutted()
        };
        if mends(parts)
            || spares(parts) && (mends(weights) || spares(weights) && leaders.is_some_and(mends))
        {
            Worth::Needed
        } else if (evens(parts) || from_part.has > to_part.has && evens(weights))
            && spares(weights)
            && leaders.is_none_or(spares)
        {
            Worth::Useful
        } else {
            Worth::Nothing
        }
    }

    /// Of these caches, the one of which a server has the smallest part, and then the heaviest.
    pub(super) fn neediest(&self, caches: &[usize], server: usize) -> Option<usize> {
        let part = |cache: usize| (self.of_cache(cache, server) << 32) / self.totals[cache];
        caches.iter().copied().min_by_key(|&it| (part(it), std::cmp::Reverse(self.units[it])))
    }
}
