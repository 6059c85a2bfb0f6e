//! Streams of pages to the replicas of one service, held against other ways to schedule them.
//!
//! The simulated hosts and the [`Policy`] models are given the very same pages.

mod models;

use std::time::Duration;

use oncue_bench::workload::{Effect, Event, Reach};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

pub use self::models::Policy;
use crate::bursts::idle_hosts;
use crate::fleet::Fleet;
use crate::host::Totals;
use crate::world::World;
use crate::{Hardware, Options};

/// The share of the pages that only warm the hosts up.
const WARM_UP_PARTS: usize = 8;

/// What is sent, and to whom.
#[derive(Clone, Copy, Debug)]
pub struct Stream {
    /// Decides the pages, and everything that the hosts draw.
    pub seed: u64,
    /// The mean time of a handler, on a replica that is not slow.
    pub cost: Duration,
    /// Whether the calls' costs are exponential, and not all the same.
    pub is_uneven: bool,
    /// How many times longer the first replica takes.
    pub slowness: f64,
    /// How many servers can take each call.
    pub replicas: usize,
    /// Of each of those.
    pub cores: usize,
    /// How many hosts send pages, each with no word of the others.
    pub callers: usize,
    /// How many calls a page has.
    pub calls: usize,
    /// Of each request.
    pub request_bytes: usize,
    /// The share of the replicas' capacity that the handlers need.
    pub load: f64,
    /// Whether the pages come at even gaps, and not at random.
    pub is_paced: bool,
    /// How many pages there are.
    pub pages: usize,
    /// Of each call.
    pub timeout: Duration,
}

/// One page of a stream.
pub(crate) struct Page {
    pub(crate) at_ns: u64,
    pub(crate) caller: usize,
    /// Of each call, on a replica that is not slow.
    pub(crate) works_ns: Vec<u32>,
}

/// A stream as its callers need it.
pub(crate) struct Script {
    pub(crate) stream: Stream,
    /// The slow one first.
    pub(crate) replicas: Vec<usize>,
    pub(crate) pages: Vec<Page>,
}

/// How long the pages after the warm-up took. One with a hole counts as taking its whole timeout.
#[derive(Clone, Debug)]
pub struct Latencies {
    sorted: Vec<Duration>,
    /// How many of them had a hole.
    pub holes: usize,
}

/// What the simulated hosts made of a stream.
pub struct Outcome {
    /// Of its pages.
    pub latencies: Latencies,
    /// The longest that any handler started after its request had come.
    pub core_wait_max: Duration,
    /// The sums of all the hosts' counters, with the warm-up.
    pub totals: std::collections::BTreeMap<&'static str, u64>,
}

impl Stream {
    /// Pages of 16 calls of this cost, at random times, from one caller to four replicas of one
    /// core at 60% of their capacity.
    pub fn of(cost: Duration) -> Self {
        Self {
            seed: 0,
            cost,
            is_uneven: false,
            slowness: 1.0,
            replicas: 4,
            cores: 1,
            callers: 1,
            calls: 16,
            request_bytes: 200,
            load: 0.6,
            is_paced: false,
            pages: 800,
            timeout: (cost * 200).max(Duration::from_millis(20)),
        }
    }

    /// Sends it between simulated hosts.
    pub fn simulate(&self) -> Outcome {
        let pages = self.draw_pages();
        let end = Duration::from_nanos(pages.last().map_or(0, |it| it.at_ns)) + 2 * self.timeout;
        let mut workload = idle_hosts(self.seed, (self.replicas, self.cores), end);
        workload.fleet.builders = self.callers;
        workload.events.push(Event {
            at: 0.0,
            for_ms: None,
            every_ms: None,
            reach: Reach::Servers(1),
            may_overlap: false,
            effect: Effect::Slow { service: 0, factor: self.slowness },
        });
        let options = Options { hardware: hardware(), threads: Some(1), ..Options::default() };
        let mut world = World::new(&workload, options).expect("a stream fits");
        let (slow, servers) = (world.plan.event_servers(0)[0], world.placement.servers);
        let replicas = (0..self.replicas).map(|it| (slow + it) % servers).collect();
        (world.script, world.epoch_ns) = (Some(Script { stream: *self, replicas, pages }), 0);
        let callers = world.builders.clone();
        let mut fleet = Fleet::new(world).expect("it starts no threads");
        for caller in callers {
            fleet.act_on(caller, |host, surroundings| host.start_load(surroundings.world));
        }
        fleet.run_until(end.as_nanos() as u64);
        let mut latencies = vec![None; self.pages];
        for (page, latency) in fleet.running_builders().flat_map(|it| it.stream.whole_pages()) {
            latencies[page] = Some(latency);
        }
        let mut totals = Totals::new();
        for host in 0..fleet.world.hosts() {
            fleet.act_on(host, |host, _| host.add_totals(&mut totals));
        }
        let wait_ns = fleet.hosts().map(|host| host.core_wait_max_ns()).max().unwrap_or(0);
        let core_wait_max = Duration::from_nanos(wait_ns);
        Outcome { latencies: self.latencies(latencies), core_wait_max, totals }
    }

    /// Works out how the same pages would fare under another policy.
    pub fn model(&self, policy: Policy) -> Latencies {
        let (pages, hardware) = (self.draw_pages(), hardware());
        let latencies = models::run(self, &pages, policy, &hardware);
        self.latencies(latencies.map(|it| (it <= self.timeout).then_some(it)).collect())
    }

    fn draw_pages(&self) -> Vec<Page> {
        let mut random = SmallRng::seed_from_u64(self.seed);
        let mut callers = SmallRng::from_rng(&mut random);
        let cores = (self.replicas as f64 - 1.0 + 1.0 / self.slowness) * self.cores as f64;
        let cost_ns = self.cost.as_nanos() as f64;
        let gap_ns = cost_ns * self.calls as f64 / (cores * self.load);
        let mut draw =
            |mean: f64, varies| if varies { mean * random.sample::<f64, _>(Exp1) } else { mean };
        let mut at_ns = 1_000_000;
        let page = |_| {
            at_ns += draw(gap_ns, !self.is_paced) as u64;
            let works_ns = (0..self.calls).map(|_| draw(cost_ns, self.is_uneven) as u32).collect();
            Page { at_ns, caller: callers.random_range(0..self.callers), works_ns }
        };
        (0..self.pages).map(page).collect()
    }

    fn latencies(&self, pages: Vec<Option<Duration>>) -> Latencies {
        let measured = &pages[self.pages / WARM_UP_PARTS..];
        let mut sorted = Vec::from_iter(measured.iter().map(|it| it.unwrap_or(self.timeout)));
        sorted.sort();
        Latencies { sorted, holes: measured.iter().filter(|it| it.is_none()).count() }
    }
}

impl Latencies {
    /// The latency that this share of the pages kept within.
    pub fn quantile(&self, share: f64) -> Duration {
        self.sorted[((self.sorted.len() - 1) as f64 * share) as usize]
    }

    /// The same, as a multiple of the `other`'s.
    pub fn over(&self, other: &Self, share: f64) -> f64 {
        self.quantile(share).div_duration_f64(other.quantile(share))
    }
}

/// The models know of no stalls.
fn hardware() -> Hardware {
    Hardware { stalls_per_second: 0.0, ..Hardware::default() }
}
