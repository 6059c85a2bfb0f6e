//! The ledger: work promised to each service, and what its methods cost.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_proto::{Buffer, Claim, Commitment, MethodId, Target, Workers};

use crate::Lending;
use crate::cost::{Cost, Course};
use crate::directory::{Describe, Directory};
use crate::divided::Turns;
use crate::ledger::{COMMITMENTS, Ledger};
use crate::long_claims::LongClaims;
use crate::long_turns::LongTurns;
use crate::shares::{fixed_pools, shares};
use crate::slots::SlotLedger;
use crate::tuning::MERGE_WINDOW;

/// A prediction divides by the cores, so they never reach zero.
const CORES_MIN: f64 = 0.01;

/// A service to schedule.
#[derive(Clone, Debug)]
pub struct ServiceSpec {
    /// Its name.
    pub name: &'static str,
    /// Its floor under contention.
    pub guaranteed_cores: f64,
    /// What it can run.
    pub methods: Vec<MethodSpec>,
}

/// One of a service's methods.
#[derive(Clone, Copy, Debug)]
pub struct MethodSpec {
    /// Its name.
    pub name: &'static str,
    /// Whether it must run at most once.
    pub is_write: bool,
}

/// How one service is doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ServiceLoad {
    /// Its name.
    pub name: &'static str,
    /// The cores that it can count on now.
    pub cores: f64,
    /// The work that is granted, queued or running.
    pub backlog: Duration,
    /// When one more request would start.
    pub start_in: Duration,
    /// The core time that it has used in all.
    pub used: Duration,
}

/// As [`Workers::buffer_for`], for one service.
type BufferSource = Box<dyn Fn(usize) -> Option<Buffer> + Send + Sync>;

/// A number of cores that one core writes now and then, and all read.
pub(crate) struct Cores(AtomicU32);

impl Cores {
    fn new(cores: f64) -> Self {
        Self(AtomicU32::new((cores as f32).to_bits()))
    }

    fn get(&self) -> f32 {
        f32::from_bits(self.0.load(Relaxed))
    }

    pub(crate) fn set(&self, cores: f64) {
        self.0.store((cores.max(CORES_MIN) as f32).to_bits(), Relaxed);
    }
}

/// Predicts when each service could start one more request. Every core shares one.
pub struct Scheduler {
    pub(crate) lending: Lending,
    pub(crate) shares: Vec<f64>,
    /// For each core, the services that it may run.
    pub(crate) pools: Vec<Vec<usize>>,
    pub(crate) ledger: Ledger,
    pub(crate) long_claims: Vec<LongClaims>,
    pub(crate) long_turns: LongTurns,
    /// The longest that a request may wait for a core.
    pub(crate) wait_max: Duration,
    /// What each service can count on, and what they have between them.
    pub(crate) cores: Vec<Cores>,
    pub(crate) capacity: Cores,
    /// How much each service has lately used of what it could have had, and the host of its cores.
    pub(crate) fullness: Vec<Cores>,
    pub(crate) busy: Cores,
    pub(crate) is_stalling: AtomicBool,
    pub(crate) is_short: AtomicBool,
    names: Vec<&'static str>,
    directory: Directory,
    pub(crate) costs: Vec<CachePadded<Cost>>,
    /// For each linked method, if it takes batches.
    pub(crate) turns: Vec<Option<Box<Turns>>>,
    /// For each method, how many requests are deferred.
    deferred: Vec<CachePadded<AtomicU32>>,
    /// For each service, how many processes have taken it over.
    versions: Vec<Option<Arc<AtomicU64>>>,
    buffer_sources: Vec<Option<BufferSource>>,
    pub(crate) slots: Vec<Option<Arc<SlotLedger>>>,
}

impl Scheduler {
    /// Schedules `services` on `cores`. Methods are numbered in the order given, across services.
    pub fn new(
        services: &[ServiceSpec],
        cores: usize,
        lending: Lending,
        wait_max: Duration,
    ) -> Self {
        let directory = Directory::new(services);
        let guarantees: Vec<_> = services.iter().map(|spec| spec.guaranteed_cores).collect();
        let shares = shares(&guarantees, cores);
        let guaranteed = guarantees.iter().zip(&shares).map(|(asked, share)| asked.min(*share));
        let long_turns = LongTurns::new(guaranteed.collect(), cores);
        let pools = match lending {
            Lending::Lent => vec![(0..services.len()).collect(); cores],
            Lending::Fixed => fixed_pools(&shares, cores),
        };
        let (ledger, capacity) = (Ledger::new(services.len(), cores), Cores::new(cores as f64));
        let cores = shares.iter().copied().map(Cores::new).collect();
        let costs = (0..directory.methods()).map(|_| Cost::new().into()).collect();
        let names = services.iter().map(|spec| spec.name).collect();
        let is_short = AtomicBool::new(false);
        Self {
            lending,
            shares,
            pools,
            ledger,
            long_claims: services.iter().map(|_| LongClaims::default()).collect(),
            long_turns,
            wait_max,
            cores,
            capacity,
            fullness: services.iter().map(|_| Cores::new(0.0)).collect(),
            busy: Cores::new(0.0),
            is_stalling: AtomicBool::new(false),
            is_short,
            names,
            deferred: (0..directory.methods()).map(|_| <_>::default()).collect(),
            turns: directory.named.iter().map(|(name, _)| Turns::of(name)).collect(),
            directory,
            costs,
            versions: vec![None; services.len()],
            buffer_sources: services.iter().map(|_| None).collect(),
            slots: vec![None; services.len()],
        }
    }

    /// Lets calls to any method of `service` in, since its code comes and goes while the host runs.
    pub fn open(&mut self, service: usize, describe: Describe) {
        self.directory.open(service, describe);
        self.costs.resize_with(self.directory.methods(), || Cost::new().into());
        self.deferred.resize_with(self.directory.methods(), <_>::default);
    }

    /// Has `version` say when another process has taken `service` over.
    pub fn watch_version(&mut self, service: usize, version: Arc<AtomicU64>) {
        self.versions[service] = Some(version);
    }

    /// Has the large requests of `service` put together in buffers from `source`.
    pub fn take_buffers_from(&mut self, service: usize, source: BufferSource) {
        self.buffer_sources[service] = Some(source);
    }

    /// How much of the cores has lately been in use, from 0 to 1.
    pub fn busy_cores(&self) -> f32 {
        self.busy.get()
    }

    /// What one turn of `target` is expected to take.
    pub fn cost(&self, target: Target) -> Duration {
        Duration::from_nanos(self.costs[target.method].mean_ns())
    }

    /// Whether it is a linked method whose calls have lately neither waited nor been long.
    #[inline]
    pub fn ends_in_one_turn(&self, target: Target) -> bool {
        target.method < self.directory.named.len() && self.costs[target.method].is_plain()
    }

    /// Whether something else holds many of the host's cores, so that its queues are about to grow.
    #[inline]
    pub fn is_short_of_cores(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    /// A core that may run `service`. Different `spread`s give different ones.
    pub fn core_for(&self, service: usize, spread: usize) -> usize {
        let cores = (0..self.pools.len()).filter(|&core| self.pools[core].contains(&service));
        cores.cycle().nth(spread % self.pools.len()).expect("every service has a core")
    }

    /// The same as [`Self::settle_turn`], for a call that had only one.
    pub fn settle(&self, claim: Claim, took: Duration) {
        self.settle_turn(claim, took, Course::default());
    }

    /// Releases a claim whose turn on a core took `took`, and learns from that.
    pub fn settle_turn(&self, claim: Claim, took: Duration, course: Course) {
        self.note_turn(claim.lane, claim.target, took, course);
        self.release(claim);
    }

    /// Learns from a turn of `target`, and adds it to what its service has used.
    pub(crate) fn note_turn(&self, lane: usize, target: Target, took: Duration, course: Course) {
        let took_ns = took.as_nanos() as u64;
        let used_before_ns = self.ledger.add_used(lane, target.service, took_ns);
        let cost = &self.costs[target.method];
        if took_ns > cost.longest_ns() {
            self.ledger.add_stalled(target.service, took_ns - cost.longest_ns());
        }
        cost.learn(took_ns, used_before_ns);
        cost.note_run(took, course, self.wait_max / 2);
    }

    /// Records time that `service` had without a claim: the rest of a turn that was cut short.
    pub fn note_used(&self, lane: usize, service: usize, took: Duration) {
        self.ledger.add_used(lane, service, took.as_nanos() as u64);
    }

    /// How each service is doing, in the order given.
    pub fn loads(&self) -> impl Iterator<Item = ServiceLoad> {
        self.names.iter().enumerate().map(|(service, &name)| ServiceLoad {
            name,
            cores: self.cores[service].get().into(),
            backlog: Duration::from_nanos(
                self.ledger.backlog_ns(service, Commitment::Committed) as u64
            ),
            start_in: self.slots[service]
                .iter()
                .map(|slots| slots.start_in(Commitment::Deferred))
                .fold(self.predict(service, 0.0, Commitment::Deferred), Duration::max),
            used: Duration::from_nanos(self.ledger.used_ns(service)),
        })
    }

    /// The linked services' methods, in the order of their numbers, which start at 0.
    pub fn known_methods(&self) -> impl Iterator<Item = (&'static str, Target)> {
        self.directory.named.iter().copied()
    }

    /// Whether the method with this number is one of the [`STREAM_METHODS`](crate::STREAM_METHODS).
    pub fn carries_streams(&self, method: usize) -> bool {
        self.directory.carries_streams[method]
    }

    /// Notes that a claim is for `after` requests, and not `before`.
    fn count_deferred(&self, (target, commitment): (Target, Commitment), before: u32, after: u32) {
        if commitment == Commitment::Deferred {
            self.deferred[target.method].fetch_add(after.wrapping_sub(before), Relaxed);
        }
        if let Some(slots) = self.slots_of(target) {
            slots.claim(commitment, after.wrapping_sub(before));
        }
    }

    fn count_long(&self, claim: &Claim, sign: i64) {
        if !self.is_divided(claim.target) {
            self.long_claims[claim.target.service].count(claim, sign);
        }
    }

    /// When a request would start, if those before it take `cost_ns` each.
    fn predict(&self, service: usize, cost_ns: f32, behind: Commitment) -> Duration {
        let ahead = COMMITMENTS.into_iter().filter(|&commitment| commitment >= behind);
        let backlog_ns = ahead.map(|commitment| self.ledger.backlog_ns(service, commitment)).sum();
        let long = self.long_claims[service].ahead(behind);
        let start_ns = |work_ns, cores| long.start_ns(work_ns, cores, cost_ns);
        let mut latest_ns = start_ns(backlog_ns, self.cores[service].get());
        if self.lending == Lending::Lent && latest_ns > 0.0 {
            let work_ns = backlog_ns + self.interleaved_ns(service, backlog_ns);
            latest_ns = latest_ns.max(start_ns(work_ns, self.capacity.get()));
        }
        Duration::from_nanos(latest_ns as u64)
    }

    /// The neighbours' committed work that fair sharing will run before `service` has worked off
    /// `backlog_ns`. A page brings work for every service at once, faster than any review.
    fn interleaved_ns(&self, service: usize, backlog_ns: f32) -> f32 {
        let for_each_share = backlog_ns / self.shares[service] as f32;
        let others = (0..self.shares.len()).filter(|&other| other != service);
        let interleaved = |other: usize| {
            let committed_ns = self.ledger.backlog_ns(other, Commitment::Committed);
            committed_ns.min(for_each_share * self.shares[other] as f32)
        };
        others.map(interleaved).sum()
    }
}

impl Workers for Scheduler {
    fn find(&self, method: MethodId, is_write: bool) -> Option<Target> {
        self.directory.find(method, is_write)
    }

    fn catalogue(&self) -> String {
        self.directory.catalogue()
    }

    fn start_in(&self, target: Target, behind: Commitment) -> Duration {
        let wait = self.predict(target.service, self.costs[target.method].mean_ns() as f32, behind);
        self.or_slots(target, wait, |slots| slots.start_in(behind))
    }

    fn soonest_start_in(&self, target: Target) -> Duration {
        let backlog_ns = COMMITMENTS.iter().map(|&it| self.ledger.backlog_ns(target.service, it));
        let cost_ns = self.costs[target.method].mean_ns() as f32;
        let long = self.long_claims[target.service].ahead(Commitment::Deferred);
        let wait_ns = long.start_ns(backlog_ns.sum(), self.pools.len() as f32, cost_ns);
        let wait = Duration::from_nanos(wait_ns as u64);
        self.or_slots(target, wait, |slots| slots.start_in(Commitment::Deferred))
    }

    fn least_wait(&self, target: Target) -> Duration {
        let rounds = self.deferred[target.method].load(Relaxed) / self.pools.len() as u32;
        let wait = Duration::from_nanos(self.costs[target.method].least_ns()) * rounds;
        self.or_slots(target, wait, SlotLedger::least_wait)
    }

    fn cost(&self, target: Target) -> Duration {
        self.or_slots(target, self.span(target), |slots| slots.hold(target))
    }

    fn is_brief(&self, target: Target) -> bool {
        self.span(target) <= MERGE_WINDOW && self.slots_of(target).is_none()
    }

    fn is_plain(&self, target: Target) -> bool {
        self.costs[target.method].is_plain() && self.slots_of(target).is_none()
    }

    /// A fixed pool has cores of its own.
    fn runs_at_once(&self, target: Target) -> bool {
        self.lending == Lending::Lent && self.ends_in_one_turn(target) && self.is_brief(target)
    }

    fn interval(&self, target: Target) -> Duration {
        let interval =
            Duration::from_nanos(self.request_ns(target)).div_f32(self.cores[target.service].get());
        self.or_slots(target, interval, SlotLedger::interval)
    }

    fn fullness(&self, target: Target) -> Option<f32> {
        // Idle cores are of no use to a method that may not have them.
        let is_confined =
            self.lending == Lending::Fixed || !self.long_turns.has_room(target.service);
        let is_full = is_confined && !self.start_in(target, Commitment::Deferred).is_zero();
        let fullness = if is_full { 1.0 } else { self.fullness[target.service].get() };
        (!self.is_stalling.load(Relaxed))
            .then(|| self.or_slots(target, fullness, SlotLedger::fullness))
    }

    fn version(&self, target: Target) -> u64 {
        self.versions[target.service].as_ref().map_or(0, |it| it.load(Relaxed))
    }

    fn buffer_for(&self, target: Target, bytes: usize) -> Option<Buffer> {
        self.buffer_sources[target.service].as_ref()?(bytes)
    }

    fn claim(&self, lane: usize, target: Target, commitment: Commitment) -> Claim {
        let cost_ns = self.request_ns(target);
        self.ledger.add(lane, target.service, commitment, cost_ns as i64);
        self.count_deferred((target, commitment), 0, 1);
        let claim = Claim { lane, target, commitment, requests: 1, cost_ns };
        self.count_long(&claim, 1);
        claim
    }

    fn resize(&self, claim: &mut Claim, requests: u32) {
        self.count_long(claim, -1);
        let before = std::mem::replace(&mut claim.requests, requests);
        self.count_deferred((claim.target, claim.commitment), before, requests);
        let cost_ns = self.request_ns(claim.target) * u64::from(requests);
        let change_ns = cost_ns as i64 - std::mem::replace(&mut claim.cost_ns, cost_ns) as i64;
        self.ledger.add(claim.lane, claim.target.service, claim.commitment, change_ns);
        self.count_long(claim, 1);
    }

    fn release(&self, claim: Claim) {
        self.count_long(&claim, -1);
        self.count_deferred((claim.target, claim.commitment), claim.requests, 0);
        self.ledger.add(
            claim.lane,
            claim.target.service,
            claim.commitment,
            -(claim.cost_ns as i64),
        );
    }
}
