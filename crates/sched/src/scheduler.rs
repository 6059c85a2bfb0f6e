//! The ledger: work promised to each service, and what its methods cost.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_proto::{Claim, Commitment, MethodId, Target, Workers};

use crate::Lending;
use crate::shares::{fixed_pools, shares};

const FIRST_COST_NS: u64 = 10_000;

/// A run counts for at most this, or eight times the mean: a longer one is more likely a stalled
/// core than the handler. A method that really is slower is still learned within a dozen runs.
const TRUSTED_COST_NS: u64 = 400_000;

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
    /// The core time that it has used in all.
    pub used: Duration,
}

#[derive(Default)]
pub(crate) struct Account {
    pub(crate) committed_ns: AtomicU64,
    announced_ns: AtomicU64,
    pub(crate) used_ns: AtomicU64,
    /// The bits of an `f32`.
    cores: AtomicU32,
}

impl Account {
    fn total(&self, commitment: Commitment) -> &AtomicU64 {
        match commitment {
            Commitment::Announced => &self.announced_ns,
            Commitment::Committed => &self.committed_ns,
        }
    }

    fn cores(&self) -> f32 {
        f32::from_bits(self.cores.load(Relaxed))
    }

    pub(crate) fn set_cores(&self, cores: f64) {
        self.cores.store((cores as f32).to_bits(), Relaxed);
    }
}

/// Predicts when each service could start one more request. Every core shares one.
pub struct Scheduler {
    pub(crate) lending: Lending,
    pub(crate) shares: Vec<f64>,
    /// For each core, the services that it may run.
    pub(crate) pools: Vec<Vec<usize>>,
    pub(crate) accounts: Vec<CachePadded<Account>>,
    names: Vec<&'static str>,
    methods: Vec<(MethodId, Target)>,
    costs_ns: Vec<CachePadded<AtomicU64>>,
    catalogue: String,
}

impl Scheduler {
    /// Schedules `services` on `cores`. Methods are numbered in the order given, across services.
    pub fn new(services: &[ServiceSpec], cores: usize, lending: Lending) -> Self {
        let mut methods = Vec::new();
        for (service, spec) in services.iter().enumerate() {
            for &MethodSpec { name, is_write } in &spec.methods {
                let target = Target { service, method: methods.len(), is_write };
                methods.push((MethodId::new(spec.name, name), target));
            }
        }
        let guarantees: Vec<_> = services.iter().map(|spec| spec.guaranteed_cores).collect();
        let shares = shares(&guarantees, cores);
        let pools = match lending {
            Lending::Lent => vec![(0..services.len()).collect(); cores],
            Lending::Fixed => fixed_pools(&shares, cores),
        };
        let accounts: Vec<CachePadded<Account>> = shares.iter().map(|_| <_>::default()).collect();
        accounts.iter().zip(&shares).for_each(|(account, &share)| account.set_cores(share));
        let costs_ns = methods.iter().map(|_| AtomicU64::new(FIRST_COST_NS).into()).collect();
        methods.sort_by_key(|(id, _)| (id.service, id.method));
        let names = services.iter().map(|spec| spec.name).collect();
        let catalogue = catalogue(services);
        Self { lending, shares, pools, accounts, names, methods, costs_ns, catalogue }
    }

    /// What one turn of `target` is expected to take.
    pub fn cost(&self, target: Target) -> Duration {
        Duration::from_nanos(self.costs_ns[target.method].load(Relaxed))
    }

    /// Releases a claim whose turn on a core took `took`, and learns from that.
    pub fn settle(&self, claim: Claim, took: Duration) {
        let took_ns = took.as_nanos() as u64;
        let cost_ns = &self.costs_ns[claim.target.method];
        let mean_ns = cost_ns.load(Relaxed);
        let sample_ns = took_ns.min(TRUSTED_COST_NS.max(8 * mean_ns));
        // Racing updates lose a sample, which is harmless.
        cost_ns.store((mean_ns * 31 + sample_ns) / 32, Relaxed);
        self.accounts[claim.target.service].used_ns.fetch_add(took_ns, Relaxed);
        self.release(claim);
    }

    /// How each service is doing, in the order given.
    pub fn loads(&self) -> impl Iterator<Item = ServiceLoad> {
        self.names.iter().zip(&self.accounts).map(|(&name, account)| ServiceLoad {
            name,
            cores: account.cores().into(),
            backlog: Duration::from_nanos(account.committed_ns.load(Relaxed)),
            used: Duration::from_nanos(account.used_ns.load(Relaxed)),
        })
    }
}

impl Workers for Scheduler {
    fn find(&self, method: MethodId) -> Option<Target> {
        let key = |id: &MethodId| (id.service, id.method);
        let position = self.methods.binary_search_by_key(&key(&method), |(id, _)| key(id)).ok()?;
        Some(self.methods[position].1)
    }

    fn catalogue(&self) -> &str {
        &self.catalogue
    }

    fn start_in(&self, target: Target, behind: Commitment) -> Duration {
        let account = &self.accounts[target.service];
        let mut backlog_ns = account.committed_ns.load(Relaxed);
        if behind == Commitment::Announced {
            backlog_ns += account.announced_ns.load(Relaxed);
        }
        // A request starts when one core is free, not when all are.
        let cores = account.cores();
        let beside_ns = (cores.ceil() - 1.0) * self.costs_ns[target.method].load(Relaxed) as f32;
        Duration::from_nanos(((backlog_ns as f32 - beside_ns) / cores) as u64)
    }

    fn claim(&self, target: Target, commitment: Commitment) -> Claim {
        let cost_ns = self.costs_ns[target.method].load(Relaxed);
        self.accounts[target.service].total(commitment).fetch_add(cost_ns, Relaxed);
        Claim { target, commitment, cost_ns }
    }

    fn release(&self, claim: Claim) {
        let total = self.accounts[claim.target.service].total(claim.commitment);
        let before_ns = total.fetch_sub(claim.cost_ns, Relaxed);
        debug_assert!(before_ns >= claim.cost_ns, "a claim is released once");
    }
}

fn catalogue(services: &[ServiceSpec]) -> String {
    let describe = |spec: &ServiceSpec| {
        let kind = |method: &MethodSpec| if method.is_write { " (write)" } else { "" };
        let methods =
            spec.methods.iter().map(|it| format!("{}/{}{}", spec.name, it.name, kind(it)));
        methods.collect::<Vec<_>>()
    };
    let all: Vec<_> = services.iter().flat_map(describe).collect();
    if all.is_empty() { "no services".into() } else { all.join(", ") }
}
