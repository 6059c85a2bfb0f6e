//! From two readings of a server's totals to what happened each second between them.

use std::collections::BTreeMap;
use std::iter::zip;

use oncue::{MethodStats, ServiceStats, Stats, Times};

use crate::commands::serve::Snapshot;

/// One service's or method's, on one server or over many.
#[derive(Clone, Default)]
pub(super) struct Rates {
    pub(super) answered: f64,
    /// Those of them that were answered with an error. Only a method has it.
    pub(super) failed: f64,
    pub(super) refused: f64,
    pub(super) redirected: f64,
    pub(super) grants: f64,
    pub(super) cores_held: f64,
    /// The mean number of requests that were waiting for a core, by Little's law.
    pub(super) queued: f64,
    /// Of the server where they are worst, at the second reading.
    pub(super) predicted_start_ns: u64,
    pub(super) cost_ns: u64,
    pub(super) prefix_bytes: Option<u32>,
    pub(super) core_wait: Times,
    pub(super) latency: Times,
}

/// One server's, or the sum of many.
#[derive(Clone, Default)]
pub(super) struct HostRates {
    pub(super) cores: usize,
    pub(super) services: BTreeMap<String, Rates>,
    /// By `service/method`.
    pub(super) methods: BTreeMap<String, Rates>,
    pub(super) cores_stalled: f64,
    pub(super) drops: f64,
    pub(super) resends: f64,
    pub(super) leads: usize,
    pub(super) lag_max: u64,
}

impl Rates {
    fn between(from: &ServiceStats, to: &ServiceStats, seconds: f64) -> Self {
        let rate = |total: fn(&ServiceStats) -> u64| {
            total(to).saturating_sub(total(from)) as f64 / seconds
        };
        Self {
            answered: rate(|it| it.answered + it.failed),
            refused: rate(|it| it.refused),
            redirected: rate(|it| it.redirected),
            grants: rate(|it| it.grants),
            cores_held: rate(|it| it.used_ns) / 1e9,
            queued: rate(|it| it.core_wait.sum_ns) / 1e9,
            predicted_start_ns: to.predicted_start_ns,
            prefix_bytes: Some(to.prefix_bytes),
            core_wait: grown(&from.core_wait, &to.core_wait),
            latency: grown(&from.latency, &to.latency),
            ..Self::default()
        }
    }

    fn of_method(from: &MethodStats, to: &MethodStats, seconds: f64) -> Self {
        let rate =
            |total: fn(&MethodStats) -> u64| total(to).saturating_sub(total(from)) as f64 / seconds;
        Self {
            answered: rate(|it| it.answered + it.failed),
            failed: rate(|it| it.failed),
            refused: rate(|it| it.refused),
            redirected: rate(|it| it.redirected),
            cost_ns: to.cost_ns,
            latency: grown(&from.latency, &to.latency),
            ..Self::default()
        }
    }

    fn add(&mut self, other: &Self) {
        self.answered += other.answered;
        self.failed += other.failed;
        self.cost_ns = self.cost_ns.max(other.cost_ns);
        self.refused += other.refused;
        self.redirected += other.redirected;
        self.grants += other.grants;
        self.cores_held += other.cores_held;
        self.queued += other.queued;
        self.predicted_start_ns = self.predicted_start_ns.max(other.predicted_start_ns);
        self.prefix_bytes = self.prefix_bytes.into_iter().chain(other.prefix_bytes).min();
        for (own, other) in
            [(&mut self.core_wait, other.core_wait), (&mut self.latency, other.latency)]
        {
            zip(&mut own.counts, other.counts).for_each(|(own, other)| *own += other);
        }
    }
}

fn grown(from: &Times, to: &Times) -> Times {
    let counts = std::array::from_fn(|it| to.counts[it].saturating_sub(from.counts[it]));
    Times { counts, sum_ns: 0 }
}

impl HostRates {
    /// `None` if the server restarted in between.
    pub(super) fn between(before: &Snapshot, now: &Snapshot) -> Option<Self> {
        now.report.process.cpu_ns.checked_sub(before.report.process.cpu_ns)?;
        let seconds = now.report.at_ns.checked_sub(before.report.at_ns)?.max(1) as f64 / 1e9;
        let (from, to) = (&before.report.host, &now.report.host);
        let rate =
            |total: fn(&Stats) -> u64| total(to).saturating_sub(total(from)) as f64 / seconds;
        let services = zip(&from.services, &to.services)
            .map(|(from, to)| (to.name.clone(), Rates::between(from, to, seconds)));
        let methods = zip(&from.services, &to.services).flat_map(|(from, service)| {
            zip(&from.methods, &service.methods).map(|(from, to)| {
                (format!("{}/{}", service.name, to.name), Rates::of_method(from, to, seconds))
            })
        });
        Some(Self {
            methods: methods.collect(),
            cores: to.cores,
            services: services.collect(),
            cores_stalled: rate(|it| it.stalled_ns) / 1e9,
            drops: rate(|it| it.socket_drops),
            resends: rate(|it| it.resends),
            leads: now.replicas.iter().filter(|replica| replica.leads).count(),
            lag_max: now.replicas.iter().map(|replica| replica.lag).max().unwrap_or(0),
        })
    }

    pub(super) fn add(&mut self, other: &Self) {
        for (name, rates) in &other.services {
            self.services.entry(name.clone()).or_default().add(rates);
        }
        for (name, rates) in &other.methods {
            self.methods.entry(name.clone()).or_default().add(rates);
        }
        self.cores += other.cores;
        self.cores_stalled += other.cores_stalled;
        self.drops += other.drops;
        self.resends += other.resends;
        self.leads += other.leads;
        self.lag_max = self.lag_max.max(other.lag_max);
    }

    pub(super) fn of_all_services(&self) -> Rates {
        let mut sum = Rates::default();
        self.services.values().for_each(|rates| sum.add(rates));
        sum
    }
}
