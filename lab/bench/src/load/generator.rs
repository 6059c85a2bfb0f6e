//! Open-loop load, started from the polling cores of a real host.

use std::cell::RefCell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use crossbeam_utils::CachePadded;
use oncue::{Binding, Client, Poller, Stats, Time};
use oncue_cache::Cache;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

use super::caller::{Caller, Calls, Origin, Reach};
use super::ledger::{Ledger, Pulse};
use super::neighbours;
use super::next_pages::{Drawn, NextPages};
use super::page_builder::PageBuilder;
use super::tasks::{Spawner, Tasks};
use crate::clock::RunClock;
use crate::measure::Tally;
use crate::node::{BuilderSpec, NodeSpec};
use crate::plan::{Arrivals, Call, IncastStart, Operation, Plan};
use crate::workload::Effect;

/// Any core carries on a stream that is overdue by this much.
const TAKEOVER_NS: u64 = 100_000;
/// How often a core looks at the others' streams. Each look pulls their cache lines over.
const SCAN_PERIOD_NS: u64 = 50_000;
/// To start a call only queues it, so a core can keep its stream on time even when its system
/// cannot send it all. The excess is then the system's to end, as under a real application. This
/// many take about as long as a busy host's turn, so its timers are not held up for long.
const CALLS_PER_TURN_MAX: usize = 256;
/// How many calls a core takes in one turn from an incast, or from another core's stream. It is
/// small, so that all cores share that work.
const SHARED_CALLS_PER_TURN_MAX: usize = 4;

thread_local! {
    /// Those of a slice's arrival, kept so that none allocates.
    static CALLS: RefCell<Vec<Call>> = RefCell::default();
}

/// Offers one builder process's share of the load.
pub(crate) struct Generator {
    plan: Arc<Plan>,
    clock: RunClock,
    pub(super) ledger: Arc<Ledger>,
    /// The hosts that build pages: one, or on a slice thousands.
    builders: Vec<Box<dyn Calls>>,
    /// One for each core, tokio's included, so that a seed gives every system the same load.
    streams: Vec<Stream>,
    polling_cores: usize,
    incasts: Vec<Incast>,
    /// Where whole pages are built, and tokio if that is there.
    spawner: Option<Spawner>,
    tasks: Option<Tasks>,
    is_on_a_server: bool,
    /// Those of the builders, if they are oncue's.
    caches: Vec<Cache>,
    answered_at_caller_in_warm_up: OnceLock<u64>,
    neighbours: Mutex<Option<JoinHandle<()>>>,
}

struct Stream {
    arrivals: Arrivals,
    /// Those whose calls leave from this stream's core. Over all streams, the draw is still even.
    builders: Vec<usize>,
    /// How many of the first read from a slice's server. The others only write to it.
    callers: usize,
    /// The next arrival. The core that moves this on makes that arrival's calls.
    due_ns: CachePadded<AtomicU64>,
    next_scan_ns: CachePadded<AtomicU64>,
    /// Unless its arrivals are single calls.
    next_pages: Option<Arc<NextPages>>,
}

struct Incast {
    event: usize,
    senders: Vec<Box<dyn Calls>>,
    /// Counts the starts of all occurrences. Every core takes from it, to send them close together.
    next: CachePadded<AtomicU64>,
}

impl Generator {
    pub(crate) fn new(
        plan: Arc<Plan>,
        clock: RunClock,
        node: &NodeSpec,
        spec: &BuilderSpec,
        (binding, tasks): (&Binding, Option<Tasks>),
    ) -> Result<Self> {
        let workers = tasks.as_ref().map(Tasks::workers);
        let ledger = Arc::new(Ledger::new(plan.clone(), clock, node, spec, workers));
        let on_host = || plan.size.whole_pages.then(|| Spawner::on_host(binding.executor()));
        let spawner = tasks.as_ref().map(Tasks::spawner).or_else(on_host);
        let callers = |clients: &[Client], reach: &Reach, spawner: Option<&Spawner>| {
            let boxed = |caller: Caller| match spawner.cloned() {
                Some(spawner) => Box::new(PageBuilder { caller: caller.into(), spawner }),
                None => Box::new(caller) as Box<dyn Calls>,
            };
            let caller = |client: &Client| {
                Caller::new(client.with_hedging(node.policies.hedging), reach, &ledger).map(boxed)
            };
            clients.iter().map(caller).collect::<Result<Vec<_>>>()
        };
        let mut clients: Vec<_> = spec.builders.iter().map(|&ip| binding.client_from(ip)).collect();
        if clients.is_empty() {
            clients.push(binding.client());
        }
        let reach = Reach::new(&plan, node, (!plan.size.whole_pages).then_some(0))?;
        let builders = callers(&clients, &reach, spawner.as_ref())?;
        let holders = spec.holders.iter().map(|&ip| binding.client_from(ip));
        let has_neighbours =
            plan.size.shards > plan.size.servers && plan.workload.caches().next().is_some();
        let play = || neighbours::play(&ledger, node, clients[0].clone(), holders);
        let neighbours = has_neighbours.then(play).transpose()?.into();
        let extra: Vec<_> = spec.incast_senders.iter().map(|&ip| binding.client_from(ip)).collect();
        let generator =
            Self::with_callers(ledger.clone(), node, spec, (builders, tasks), |senders, shard| {
                callers(&extra[..senders], &Reach::new(&plan, node, Some(shard))?, None)
            })?;
        Ok(Self { caches: reach.caches().collect(), spawner, neighbours, ..generator })
    }

    /// `incast_callers` makes that many of the incasts' hosts, which all call that server.
    pub(super) fn with_callers(
        ledger: Arc<Ledger>,
        node: &NodeSpec,
        spec: &BuilderSpec,
        (builders, tasks): (Vec<Box<dyn Calls>>, Option<Tasks>),
        incast_callers: impl Fn(usize, usize) -> Result<Vec<Box<dyn Calls>>>,
    ) -> Result<Self> {
        let (plan, clock) = (ledger.plan.clone(), ledger.clock.clone());
        let cores = node.cores.count() + tasks.as_ref().map_or(0, |it| it.own_cores);
        let callers = plan.callers_among(builders.len());
        let streams = (0..cores as u64).map(|core| {
            let stream = u64::from(spec.number) << 32 | core;
            let arrivals = Arrivals::new(&plan, stream, spec.page_share / cores as f64);
            let first_ns = if spec.page_share > 0.0 { arrivals.first_ns(&plan) } else { u64::MAX };
            let has_pages = plan.size.whole_pages && spec.page_share > 0.0;
            let own = (core as usize % builders.len()..builders.len()).step_by(cores);
            Ok(Stream {
                arrivals,
                callers: own.clone().filter(|&builder| builder < callers).count().max(1),
                builders: own.collect(),
                due_ns: AtomicU64::new(first_ns).into(),
                next_scan_ns: <_>::default(),
                next_pages: has_pages
                    .then(|| NextPages::start(&plan, arrivals, &node.spare_cores))
                    .transpose()?,
            })
        });
        let streams = streams.collect::<Result<_>>()?;

        let mut incasts = Vec::new();
        for (event, each, _) in plan.events().filter(|_| !spec.incast_senders.is_empty()) {
            let Effect::Incast(incast) = &each.effect else { continue };
            let shard = IncastStart { event, occurrence: 0, sender: 0 }.call(&plan).shard;
            let senders = incast_callers(incast.senders, shard)?;
            incasts.push(Incast { event, senders, next: <_>::default() });
        }
        let (caches, answered_at_caller_in_warm_up, neighbours) = Default::default();
        Ok(Self {
            plan,
            clock,
            ledger,
            builders,
            streams,
            polling_cores: node.cores.count(),
            incasts,
            spawner: tasks.as_ref().map(Tasks::spawner),
            tasks,
            is_on_a_server: node.server.is_some(),
            caches,
            answered_at_caller_in_warm_up,
            neighbours,
        })
    }

    /// Adds to the host's `stats` the work that it does on other threads.
    pub(crate) fn add_usage(&self, stats: &mut Stats) {
        self.tasks.iter().for_each(|tasks| tasks.add_usage(stats));
        // A host counts its tasks as handlers. Here they are work on calls, as they are on tokio.
        if !self.is_on_a_server {
            stats.transport_ns += std::mem::take(&mut stats.handlers_ns);
        }
    }

    pub(crate) fn pulse(&self) -> Pulse {
        self.ledger.pulse()
    }

    /// Call it once every call has had its time. What is still due then is past its deadline.
    pub(crate) fn finish(&self) -> Result<Tally> {
        let now_ns = self.clock.now_ns();
        for stream in &self.streams {
            while self.run_stream(stream, now_ns, usize::MAX) <= now_ns {}
        }
        for incast in &self.incasts {
            while self.run_incast(incast, now_ns) <= now_ns {}
        }
        self.spawner.iter().for_each(Spawner::wait_until_offered);
        let mut tally = self.ledger.tally();
        let in_warm_up = self.answered_at_caller_in_warm_up.get().unwrap_or(&0);
        tally.add_answered_at_caller(self.answered_at_caller() - in_warm_up);
        if let Some(neighbours) = self.neighbours.lock().take() {
            neighbours.join().expect("playing them does not panic");
        }
        self.ledger
            .recorder
            .save()
            .context("cannot save the record of calls; point TMPDIR elsewhere")?;
        Ok(tally)
    }

    fn answered_at_caller(&self) -> u64 {
        self.caches.iter().map(Cache::reads_answered_at_caller).sum()
    }

    /// Starts what is due by `until_ns`, up to about `calls_max`. Returns when more is due.
    fn run_stream(&self, stream: &Stream, until_ns: u64, calls_max: usize) -> u64 {
        let mut started = 0;
        loop {
            let due_ns = stream.due_ns.load(Relaxed);
            if due_ns >= self.plan.end_ns() {
                return u64::MAX;
            }
            if due_ns > until_ns || started >= calls_max {
                return due_ns;
            }
            let (next_ns, random) = stream.arrivals.advance(&self.plan, due_ns);
            if stream.due_ns.compare_exchange(due_ns, next_ns, Relaxed, Relaxed).is_ok() {
                started += self.arrive(stream, due_ns, random).max(1);
            }
        }
    }

    /// Returns how many calls it started.
    fn arrive(&self, stream: &Stream, due_ns: u64, mut random: SmallRng) -> usize {
        let point: f64 = random.random();
        let one_of =
            |count: usize| &self.builders[stream.builders[(point * count as f64) as usize]];
        let Some(next_pages) = &stream.next_pages else {
            let page_id = random.random();
            return CALLS.with_borrow_mut(|calls| {
                calls.clear();
                stream.arrivals.draw_calls(&self.plan, due_ns, &mut random, calls);
                let is_write = matches!(calls[..], [Call { operation: Operation::Write(_), .. }]);
                let builder = one_of(if is_write { stream.builders.len() } else { stream.callers });
                builder.start(calls, due_ns, page_id, Origin::Single);
                calls.len()
            });
        };
        let Drawn { id, calls, .. } = next_pages.take(due_ns);
        let page = self.ledger.open_page(due_ns, calls.len());
        let builder = one_of(stream.builders.len());
        builder.start(&calls, due_ns, id, page.map_or(Origin::Single, Origin::Page));
        calls.len()
    }

    /// Like [`Self::run_stream`].
    fn run_incast(&self, incast: &Incast, until_ns: u64) -> u64 {
        let senders = incast.senders.len() as u64;
        for _ in 0..SHARED_CALLS_PER_TURN_MAX {
            let next = incast.next.load(Relaxed);
            let (occurrence, sender) = (next / senders, (next % senders) as usize);
            let start = IncastStart { event: incast.event, occurrence, sender };
            let due_ns = start.due_ns(&self.plan).unwrap_or(u64::MAX);
            if due_ns > until_ns {
                return due_ns;
            }
            if incast.next.compare_exchange(next, next + 1, Relaxed, Relaxed).is_ok() {
                let call = start.call(&self.plan);
                incast.senders[sender].start(&[call], due_ns, next, Origin::Incast);
                self.ledger.note_incast(start);
            }
        }
        until_ns
    }

    /// Carries on the stream that is furthest behind, if it is overdue. Only that one: a core that
    /// served them all would not get back to its sockets. Returns when to look again.
    fn take_over(&self, own: &Stream, now_ns: u64) -> u64 {
        let next_scan_ns = own.next_scan_ns.load(Relaxed);
        if now_ns < next_scan_ns {
            return next_scan_ns;
        }
        let dues = self.streams.iter().map(|stream| (stream.due_ns.load(Relaxed), stream));
        let Some((due_ns, stream)) = dues.min_by_key(|(due_ns, _)| *due_ns) else {
            return u64::MAX;
        };
        if due_ns >= self.plan.end_ns() {
            return u64::MAX;
        }
        let next_scan_ns = (due_ns + TAKEOVER_NS).max(now_ns + SCAN_PERIOD_NS);
        own.next_scan_ns.store(next_scan_ns, Relaxed);
        self.run_stream(stream, now_ns.saturating_sub(TAKEOVER_NS), SHARED_CALLS_PER_TURN_MAX);
        next_scan_ns
    }
}

impl Poller for Generator {
    fn poll(&self, core: usize, now: Time) -> Time {
        let Some(epoch) = self.clock.epoch() else { return now + Duration::from_millis(10) };
        let Some(now_ns) = now.as_nanos().checked_sub(epoch.as_nanos()) else { return epoch };
        if now_ns >= self.plan.measure_from_ns() {
            self.answered_at_caller_in_warm_up.get_or_init(|| self.answered_at_caller());
        }
        let own = &self.streams[core];
        let run = |stream| self.run_stream(stream, now_ns, CALLS_PER_TURN_MAX);
        let streams = self.streams[core..].iter().step_by(self.polling_cores);
        let mut next_ns = streams.map(run).fold(u64::MAX, u64::min);
        // Another's stream costs more than its own, so a core that is behind leaves those alone.
        if next_ns > now_ns {
            next_ns = next_ns.min(self.take_over(own, now_ns));
        }
        let incasts_ns = self.incasts.iter().map(|incast| self.run_incast(incast, now_ns));
        epoch + Duration::from_nanos(incasts_ns.fold(next_ns, u64::min))
    }
}
