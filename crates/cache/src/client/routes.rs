//! A session's ways to its shards, and how far it has seen each come.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use oncue::{Buffer, CallError, Client, ErrorKind, Outcome, RawMethod, Shard, Sink, Time};
use oncue_store::wire::{Addressed, Place};
use oncue_store::{Target, failover};
use oncue_sync::plain::Mutex;

use super::cache::Cache;
use super::gates::ServerGate;
use super::hot_keys::{Hot, HotInBatches};
use super::open_attempts::Attempts;
use super::place::{Holder, ShardPlace};
use super::room::Link;
use super::seen::Sightings;
use crate::wire::call_error;

type Route<'a> = Cow<'a, Shard>;

/// What a session shares with its siblings.
pub(super) struct Routes {
    pub(super) cache: Cache,
    pub(super) client: Client,
    pub(super) writes_turned_away: AtomicU64,
    pub(super) link: Arc<Link>,
    pub(super) attempts: Mutex<Attempts>,
    shards: Box<[ShardRoutes]>,
}

// A usual read needs two cache lines of it, and the one that answers change has only `seen`.
#[derive(Default)]
#[repr(C, align(64))]
struct ShardRoutes {
    seen: Sightings,
    hot: Hot,
    /// For as long as the shard stays where it was when the cache was made.
    first: Ways,
    /// With the count of its place's changes that they were made for.
    later: ArcSwapOption<(u32, Ways)>,
    hot_in_batches: HotInBatches,
}

/// Made when first used: most sessions use few of a large cache's shards.
#[derive(Default)]
#[repr(C)]
struct Ways {
    /// For a read's first call.
    usual: OnceLock<Shard>,
    /// By the bit mask of ranks.
    subsets: OnceLock<Box<[OnceLock<Shard>; 8]>>,
    /// By the rank that a call starts at.
    preferring: OnceLock<Box<[OnceLock<Shard>; 3]>>,
}

impl Routes {
    pub(super) fn new(cache: Cache, client: Client) -> Arc<Self> {
        let shards = cache.shards.iter().map(|_| ShardRoutes::default()).collect();
        // Deadlines are what limit a call; the timeout only has to allow the longest.
        let client = client.with_timeout(oncue::TIMEOUT_MAX);
        let (link, attempts) = (Link::new(client.clone()), Mutex::default());
        Arc::new(Self {
            cache,
            client,
            writes_turned_away: AtomicU64::new(0),
            link,
            attempts,
            shards,
        })
    }

    pub(super) fn place(&self, shard: usize) -> &ShardPlace {
        &self.cache.shards[shard]
    }

    /// Starts to fetch what a call to the shard will read.
    pub(super) fn prefetch(&self, shard: usize) {
        let ShardRoutes { seen, first, .. } = &self.shards[shard];
        oncue_sync::prefetch(&self.place(shard).id);
        oncue_sync::prefetch(seen);
        oncue_sync::prefetch(&first.usual);
    }

    pub(super) fn seen(&self, shard: usize) -> &Sightings {
        &self.shards[shard].seen
    }

    pub(super) fn hot(&self, shard: usize) -> &Hot {
        &self.shards[shard].hot
    }

    pub(super) fn hot_in_batches(&self, shard: usize) -> &HotInBatches {
        &self.shards[shard].hot_in_batches
    }

    /// The start of a request for the shard's engine.
    pub(super) fn header(
        &self,
        shard: usize,
        seen: [Place; 2],
        staged: u64,
        (places, spare): (u16, Duration),
    ) -> Addressed {
        let place = self.place(shard);
        Addressed {
            shard_id: place.id.into(),
            known: place.known(),
            seen,
            staged: staged.into(),
            places: places.into(),
            spare_us: (spare.as_micros() as u32).into(),
        }
    }

    /// The route for a read, which the cache may confine to one server.
    pub(super) fn to_read(&self, shard: usize, target: Target) -> Result<Route<'_>, CallError> {
        let place = self.place(shard);
        let shuns_copies = target == Target::Any && place.copy_backoff.is_on(crate::now);
        // To copy the address would read beyond the one line that was fetched.
        let only = place.read_server.as_ref();
        self.to(shard, if shuns_copies { Target::VOTERS } else { target }, only)
    }

    fn to(
        &self,
        shard: usize,
        target: Target,
        only: Option<&SocketAddr>,
    ) -> Result<Route<'_>, CallError> {
        let (routes, place) = (&self.shards[shard], self.place(shard));
        let changes = place.changes.load(Ordering::Acquire);
        if changes == 0 {
            return routes.first.to(&self.client, place, target, only).map(Cow::Borrowed);
        }
        let own = |ways: &Ways| ways.to(&self.client, place, target, only).cloned();
        match routes.later.load().as_deref() {
            Some((made_for, ways)) if *made_for == changes => own(ways),
            _ => {
                let later = Arc::new((changes, Ways::default()));
                routes.later.store(Some(Arc::clone(&later)));
                own(&later.1)
            }
        }
        .map(Cow::Owned)
    }

    pub(super) fn next_rank(&self, shard: usize, rank: usize) -> usize {
        failover::next_rank(rank, self.place(shard).replicas, |other| self.is_away(shard, other))
    }

    pub(super) fn is_away(&self, shard: usize, rank: usize) -> bool {
        self.to_replica(shard, rank).is_some_and(|route| route.is_away())
    }

    pub(super) fn to_replica(&self, shard: usize, rank: usize) -> Option<Route<'_>> {
        self.to(shard, Target::Only(rank), None).ok()
    }

    /// The gate to the server of a replica.
    pub(super) fn gate(&self, shard: usize, rank: usize) -> Arc<ServerGate> {
        self.cache.gates.to(self.place(shard).whereabouts.load().addresses[rank])
    }

    /// Starts a call to one replica, which is neither hedged nor retried.
    pub(super) fn call_once(
        &self,
        (shard, rank): (usize, usize),
        (method, payload): (RawMethod, Buffer),
        deadline: Time,
        (sink, token): (Arc<dyn Sink>, u64),
    ) {
        match self.to(shard, Target::Only(rank), None) {
            Ok(route) => {
                // One call carries the writes of many pages.
                let client =
                    self.client.with_top_rank().with_deadline(deadline).with_hedging(false);
                client.with_retries(false).start(&route, method, payload, sink, token);
            }
            Err(error) => sink.finish(token, Outcome::Response(Err(error))),
        }
    }
}

impl Ways {
    #[inline]
    fn to(
        &self,
        client: &Client,
        place: &ShardPlace,
        target: Target,
        only: Option<&SocketAddr>,
    ) -> Result<&Shard, CallError> {
        match (target, self.usual.get()) {
            (Target::Any, Some(route)) => Ok(route),
            _ => self.find_or_make(client, place, target, only),
        }
    }

    fn find_or_make(
        &self,
        client: &Client,
        place: &ShardPlace,
        target: Target,
        only: Option<&SocketAddr>,
    ) -> Result<&Shard, CallError> {
        let whereabouts = place.whereabouts.load();
        let addresses = &whereabouts.addresses;
        let confined = addresses.iter().position(|address| Some(address) == only);
        let ranks = confined.map_or(target, Target::Only).ranks(addresses.len());
        let preferred = target.preferred().filter(|&it| confined.is_none() && it < addresses.len());
        let cell = match (target, preferred) {
            (Target::Any, _) => &self.usual,
            (_, Some(rank)) => &self.preferring.get_or_init(Box::default)[rank],
            _ => &self.subsets.get_or_init(Box::default)[ranks],
        };
        if let Some(route) = cell.get() {
            return Ok(route);
        }
        let (chosen, near): (Vec<_>, _) = if target == Target::Any && confined.is_none() {
            let address = |holder: &Holder| match *holder {
                Holder::Voter(rank) => addresses[rank],
                Holder::Copy(address) => address,
            };
            let first_calls = place.first_calls.load();
            (first_calls.holders.iter().map(address).collect(), first_calls.near)
        } else {
            let chosen = (0..addresses.len()).filter(|rank| ranks >> rank & 1 == 1);
            (chosen.map(|rank| addresses[rank]).collect(), 0)
        };
        let route = client.shard(&chosen).map_err(|error| call_error(ErrorKind::Service, error))?;
        let route = if near > 0 { route.with_near(near) } else { route };
        Ok(cell.get_or_init(|| preferred.map(|rank| route.preferring(rank)).unwrap_or(route)))
    }
}
