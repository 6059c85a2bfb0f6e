//! A workload fitted to a rig: who calls what, and when. Every draw follows from the seed.
//!
//! Times here are nanoseconds since the start of the warm-up.

mod arrivals;
mod bundles;
mod calls;
mod domains;
mod faults;
mod keys;
mod placement;
mod schedule;
mod share;
#[cfg(test)]
mod tests;

use rand::rngs::SmallRng;
use rand::{SeedableRng, seq};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use arrivals::{Arrivals, IncastStart};
pub use calls::{Call, Operation};
pub use domains::Domains;
pub use faults::{FaultQueue, Strike};
pub use keys::{Key, PRELOADED};
pub use oncue_cache::Readers;
pub use placement::{Placement, REPLICAS};
pub use schedule::Window;

use crate::workload::{Effect, Event, Workload};

/// How long a run goes on after its last call starts, and so the longest that a call may take.
pub const OUTCOME_LIMIT_NS: u64 = 50_000_000;

/// The part of a workload's fleet that really runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Size {
    /// One on a slice.
    pub servers: usize,
    /// Of each cache. There is one for each server, but a slice's may hold its share of all copies.
    /// It then leads the first shard, follows the next two, and has read copies of the rest.
    pub shards: usize,
    /// Of each server.
    pub cores: usize,
    /// False on a slice, whose server sees single calls of many pages.
    pub whole_pages: bool,
}

/// A workload fitted to a rig.
#[derive(Clone, Debug)]
pub struct Plan {
    /// With the command line's changes.
    pub workload: Workload,
    /// What it runs on.
    pub size: Size,
    placement: Placement,
    measure_from_ns: u64,
    end_ns: u64,
    /// When each of the workload's events is on.
    windows: Vec<Window>,
    /// For each service; `None` for those that are not caches.
    key_spaces: Vec<Option<keys::KeySpace>>,
    /// On a slice whose calls come in groups.
    bundles: Option<bundles::Bundles>,
}

/// Keeps the draws for one purpose independent of all the others.
#[derive(Clone, Copy)]
enum Purpose {
    Arrival,
    EventServers,
    Incast,
    Value,
    ReadWork,
    Bundles,
    WritesElsewhere,
    LastWrite,
}

impl Plan {
    /// Fits `workload` to `size`.
    pub fn new(workload: Workload, size: Size) -> Self {
        let measure_from_ns = (workload.warmup_seconds * 1e9).round() as u64;
        let end_ns = measure_from_ns + (workload.seconds * 1e9).round() as u64;
        let copies = workload.copies.map_or(REPLICAS, usize::from);
        let mut plan = Self {
            workload,
            size,
            placement: Placement::with_copies(size.shards.max(REPLICAS), copies),
            measure_from_ns,
            end_ns,
            windows: Vec::new(),
            key_spaces: Vec::new(),
            bundles: None,
        };
        plan.windows = plan.workload.events.iter().map(|event| Window::new(event, &plan)).collect();
        let services = plan.workload.services.iter();
        plan.key_spaces = services.map(|service| keys::KeySpace::new(service, &plan)).collect();
        plan.bundles = bundles::Bundles::new(&plan);
        plan
    }

    /// Which of the running servers hold which shard.
    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    /// Rates, keys and guarantees shrink by this, with a server's cores.
    pub fn shrink(&self) -> f64 {
        self.size.cores as f64 / self.workload.fleet.cores as f64
    }

    /// Over all servers, when no surge is on.
    pub fn pages_per_second(&self) -> f64 {
        self.workload.pages_per_server_per_second * self.shrink() * self.size.servers as f64
    }

    /// The same, when every surge is.
    pub fn pages_per_second_max(&self) -> f64 {
        self.pages_per_second() * self.surge_bound(None)
    }

    /// When the warm-up ends.
    pub fn measure_from_ns(&self) -> u64 {
        self.measure_from_ns
    }

    /// No call starts at or after this.
    pub fn end_ns(&self) -> u64 {
        self.end_ns
    }

    /// Each event, with its index and the times at which it is on.
    pub fn events(&self) -> impl Iterator<Item = (usize, &Event, Window)> {
        let events = self.workload.events.iter().enumerate();
        events.map(|(index, event)| (index, event, self.windows[index]))
    }

    /// The servers that an event hits.
    pub fn event_servers(&self, event: usize) -> Vec<usize> {
        let (domains, count) = self.event_domains(&self.workload.events[event]);
        let hit = self.event_order(event, 0).into_iter().take(count);
        hit.flat_map(|domain| domains.servers(domain)).collect()
    }

    /// All servers or racks, in the order in which one occurrence of an event prefers to hit them.
    fn event_order(&self, event: usize, occurrence: u64) -> Vec<usize> {
        let (Domains { count, .. }, _) = self.event_domains(&self.workload.events[event]);
        let mut random = self.random(Purpose::EventServers, event as u64, occurrence);
        seq::index::sample(&mut random, count, count).into_vec()
    }

    /// When a service on a server is slowed, and by what factor.
    pub fn slowdowns(&self, slowed: usize, server: usize) -> Vec<(Window, f64)> {
        let slowdowns = self.events().filter_map(|(index, event, window)| match event.effect {
            Effect::Slow { service, factor } if service == slowed => {
                self.event_servers(index).contains(&server).then_some((window, factor))
            }
            _ => None,
        });
        slowdowns.collect()
    }

    /// The product of the surges that are on, for one service or, with `None`, for the page rate.
    fn surge(&self, target: Option<usize>, at_ns: u64) -> f64 {
        let on = self.surges(target).filter(|(window, _)| window.contains(at_ns));
        on.map(|(_, factor)| factor).product()
    }

    /// The part of a service's calm rate of reads that comes in bundles. What a surge of that
    /// service adds comes alone.
    fn bundled_share(&self, service: usize, at_ns: u64) -> f64 {
        if self.bundles.is_some() { self.surge(Some(service), at_ns).min(1.0) } else { 0.0 }
    }

    /// No value of [`Self::surge`] is higher.
    fn surge_bound(&self, target: Option<usize>) -> f64 {
        self.surges(target).map(|(_, factor)| factor.max(1.0)).product()
    }

    fn surges(&self, target: Option<usize>) -> impl Iterator<Item = (Window, f64)> {
        self.events().filter_map(move |(_, event, window)| match event.effect {
            Effect::Surge { service, factor } if service == target => Some((window, factor)),
            _ => None,
        })
    }

    /// A generator that depends only on its arguments, so that any core can make any draw.
    fn random(&self, purpose: Purpose, subject: u64, occasion: u64) -> SmallRng {
        let words = [purpose as u64, subject, occasion].map(u64::to_le_bytes);
        SmallRng::seed_from_u64(xxh3_64_with_seed(words.as_flattened(), self.workload.seed))
    }
}
