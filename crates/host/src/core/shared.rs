//! All that a host's cores have in common.

use std::iter::zip;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use async_task::Runnable;
use crossbeam_utils::CachePadded;
use oncue_proto::{Counters, Drain, Time};
use oncue_sched::{Lanes, Scheduler};

use super::help::Help;
use super::overdue::Overdue;
use super::review::{Presence, Review};
use crate::cancellation::Cancellations;
use crate::direct::Direct;
use crate::lane::{Lane, Queue, Work};
use crate::service_stats::CoreWaits;
use crate::sleep::Sources;
use crate::stats::CoreFigures;
use crate::{
    Config, Dialer, Guest, Handler, Hosted, MethodStats, Poller, Prefetch, Reactor, ServiceStats,
    Slots, Stats,
};

pub(crate) struct Shared {
    pub(crate) config: Config,
    pub(super) dialer: Arc<Dialer>,
    pub(crate) lanes: Box<[Lane]>,
    /// For each service, the work whose turns are long.
    long_queues: Box<[Queue]>,
    pub(super) direct: Option<Direct>,
    pub(super) scheduler: Arc<Scheduler>,
    /// For each service, the handlers that have started and are waiting for something.
    pub(super) tasks: Box<[CachePadded<AtomicUsize>]>,
    pub(super) cancellations: Cancellations,
    /// These two have one for each method, numbered as the scheduler numbers them.
    pub(super) handlers: Box<[Handler]>,
    pub(super) prefetches: Box<[Option<Prefetch>]>,
    /// These three have one for each service.
    pub(super) guests: Box<[Option<Arc<dyn Guest>>]>,
    pub(super) fallbacks: Box<[Option<Handler>]>,
    pub(super) slots: Box<[Option<Slots>]>,
    pub(super) pollers: Box<[Arc<dyn Poller>]>,
    pub(crate) reactor: Option<Reactor>,
    pub(super) review: Review,
    pub(super) overdue: Overdue,
    pub(super) help: Help,
    /// One bit for each lane whose core is running one of the application's tasks.
    pub(super) away_lanes: CachePadded<AtomicU64>,
    pub(super) has_called: AtomicBool,
    pub(super) presences: Box<[CachePadded<Presence>]>,
    pub(super) figures: Box<[CachePadded<CoreFigures>]>,
    /// By core, then by service.
    pub(super) waits: Box<[Box<[CoreWaits]>]>,
}

impl Shared {
    pub(crate) fn new(
        config: Config,
        dialer: Arc<Dialer>,
        lanes: Box<[Lane]>,
        scheduler: Arc<Scheduler>,
        mut services: Vec<Hosted>,
        pollers: Vec<Arc<dyn Poller>>,
        reactor: Option<Reactor>,
    ) -> Self {
        let cores = config.cores.count();
        let waits = |_| scheduler.loads().map(|_| CoreWaits::default()).collect();
        Self {
            waits: (0..cores).map(waits).collect(),
            long_queues: services
                .iter()
                .map(|_| Queue::new(services.len(), config.core_wait_max))
                .collect(),
            tasks: services.iter().map(|_| CachePadded::default()).collect(),
            cancellations: Cancellations::new(lanes.len()),
            guests: services.iter().map(|hosted| hosted.guest.clone()).collect(),
            fallbacks: services.iter_mut().map(|hosted| hosted.fallback.take()).collect(),
            slots: services.iter().map(|hosted| hosted.slots.clone()).collect(),
            prefetches: services.iter().flat_map(Hosted::prefetches).collect(),
            handlers: services.into_iter().flat_map(|hosted| hosted.handlers).collect(),
            pollers: pollers.into(),
            review: Review::new(&scheduler),
            overdue: Overdue::default(),
            help: Help::default(),
            away_lanes: CachePadded::default(),
            has_called: false.into(),
            presences: (0..cores).map(|_| CachePadded::default()).collect(),
            figures: (0..cores).map(|_| CachePadded::default()).collect(),
            config,
            dialer,
            lanes,
            direct: None,
            reactor,
            scheduler,
        }
    }

    pub(crate) fn with_direct(self, direct: Option<Direct>) -> Self {
        Self { direct, ..self }
    }

    pub(super) fn sources(&self) -> Sources<'_> {
        Sources { lanes: &self.lanes, direct: self.direct.as_ref() }
    }

    pub(super) fn lane_due_at(&self, lane: usize) -> Time {
        let server = &self.lanes[lane].server;
        let server_at = if server.has_reads_to_run() { Time::ZERO } else { server.due_at() };
        server_at.min(self.dialer.callers[lane].due_at())
    }

    pub(super) fn has_queued_work(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.queue.is_empty()) || !self.dialer.tasks.ready.is_empty()
    }

    /// When some core should next attend to a long queue.
    pub(super) fn long_queues_due_at(&self) -> Time {
        let due_at = |(service, queue): (_, &Queue)| {
            self.scheduler.long_queue_due_at(service, queue.shared_at())
        };
        self.long_queues.iter().enumerate().map(due_at).min().unwrap_or(Time::NEVER)
    }

    fn queue(&self, index: usize) -> &Queue {
        let long_queue = || &self.long_queues[index - self.lanes.len()];
        self.lanes.get(index).map_or_else(long_queue, |lane| &lane.queue)
    }

    /// Queues work that would run best at `lane`. If its queue cannot take it, it goes on the next
    /// lane's that can, and is given back if none can.
    pub(super) fn enqueue(&self, now: Time, lane: usize, work: Work) -> Option<Work> {
        let lanes = self.lanes.len();
        let first = self.scheduler.queue_for(now, work.claim(), lane, lanes);
        let work = self.queue(first).push(now, work).err()?;
        let mut others = (1..=lanes).map(|step| self.queue((first + step) % lanes));
        others.try_fold(work, |work, queue| queue.push(now, work).err())
    }

    pub(crate) fn drain(&self, stage: Drain) {
        for lane in &self.lanes {
            lane.server.visit(|server| server.drain(stage));
            lane.server.kick();
            self.dialer.sleep.wake_one();
        }
    }

    /// Returns whether any caller may still lack its answer.
    pub(crate) fn repeat_answers(&self) -> bool {
        let mut has_any = false;
        for lane in &self.lanes {
            has_any |= lane.server.visit(|server| server.repeat_answers(crate::now()));
            lane.server.kick();
            self.dialer.sleep.wake_one();
        }
        has_any
    }

    pub(crate) fn has_unfinished_requests(&self) -> bool {
        let has_any = |lane: &Lane| lane.server.visit(|server| server.has_unfinished_requests());
        self.lanes.iter().any(has_any) || self.has_handlers()
    }

    pub(crate) fn awaits_only_silent_callers(&self, since: Time) -> bool {
        let does = |lane: &Lane| lane.server.visit(|it| it.awaits_only_silent_callers(since));
        self.lanes.iter().all(does) && !self.has_handlers()
    }

    /// A handler may outlast its caller, and so its record.
    fn has_handlers(&self) -> bool {
        self.tasks.iter().any(|tasks| tasks.load(Relaxed) > 0)
    }

    fn service_stats(&self) -> Vec<ServiceStats> {
        let settings = self.config.settings();
        let mut services: Vec<_> =
            self.scheduler.loads().map(|load| ServiceStats::new(load, &settings)).collect();
        let known = || self.scheduler.known_methods();
        let mut methods = Vec::from_iter(known().map(|(name, target)| {
            let cost_ns = self.scheduler.cost(target).as_nanos() as u64;
            MethodStats { name: name.into(), cost_ns, ..MethodStats::default() }
        }));
        for lane in &self.lanes {
            let tallies = lane.server.visit(|server| server.tallies().to_vec());
            for (method, tally) in tallies.iter().enumerate() {
                services[tally.service].add_lane(tally, !self.scheduler.carries_streams(method));
            }
            zip(&mut methods, &tallies).for_each(|(it, tally)| it.add_lane(tally));
        }
        zip(methods, known())
            .for_each(|(it, (_, target))| services[target.service].methods.push(it));
        for waits in &self.waits {
            zip(&mut services, waits).for_each(|(it, waits)| it.add_core(waits));
        }
        for (service, guest) in zip(&mut services, &self.guests) {
            service.calls_turned_away = guest.as_ref().map_or(0, |it| it.calls_turned_away());
        }
        services
    }

    pub(crate) fn stats(&self) -> Stats {
        let servers = self.lanes.iter().map(|lane| lane.server.counters());
        let pages = Counters { shed: self.dialer.shed.load(Relaxed), ..Counters::default() };
        let callers = self.dialer.callers.iter().map(|caller| caller.counters()).chain([pages]);
        let turned_away = (self.lanes.iter().map(|lane| lane.server.mail_turned_away()))
            .chain(self.dialer.callers.iter().map(|caller| caller.mail_turned_away()));
        Stats {
            mail_turned_away: turned_away.sum(),
            granted_bytes: self.dialer.link.granted_bytes().into(),
            services: self.service_stats(),
            calls: self.dialer.call_stats(),
            ..Stats::gather(self.figures.iter().map(|it| &**it), servers.chain(callers).sum())
        }
    }
}

impl Lanes for &Shared {
    type Task = Runnable;

    fn count(&self) -> usize {
        self.lanes.len()
    }

    fn shared_at(&self, queue: usize) -> Time {
        self.queue(queue).shared_at()
    }

    fn with_queue<T>(
        &mut self,
        queue: usize,
        action: impl FnOnce(&mut oncue_sched::Queue<Runnable>) -> Option<T>,
    ) -> Option<T> {
        self.queue(queue).with(action)
    }

    fn push(&mut self, now: Time, queue: usize, work: Work) -> Result<(), Work> {
        self.queue(queue).push(now, work)
    }

    fn take_over(&mut self, lane: usize, now: Time, left_for: Duration) -> bool {
        self.lanes[lane].take_over(now, left_for)
    }
}
