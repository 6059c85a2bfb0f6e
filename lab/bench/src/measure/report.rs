//! The report of one run. `docs/benchmarking.md` defines each field.

#![expect(missing_docs, reason = "docs/benchmarking.md defines the fields, and a test checks that")]

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::tally::{Group, Tenth};
use super::{Check, Quantiles, ServerTimeline, Slo, Tally, Try};
use crate::plan::Plan;

/// Everything that one run measured. Serialized, it is the file that `--json` names.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub seed: u64,
    pub seconds: f64,
    pub slo_us: u64,
    pub pages_per_server_per_second: f64,
    pub events: Vec<EventReach>,
    #[serde(flatten)]
    pub setting: Setting,
    pub slo_held: bool,
    pub slo_checks: Vec<Check>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub capacity: Option<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tries: Vec<Try>,
    #[serde(flatten)]
    pub servers: ServerFigures,
    #[serde(flatten)]
    pub calls: CallFigures,
}

/// What really ran.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Setting {
    pub system: &'static str,
    pub rig: &'static str,
    pub servers: usize,
    pub cores: usize,
    pub builders: usize,
    /// Those of the builders that call each server.
    pub callers: usize,
    pub bundles: crate::workload::Bundling,
    /// Of each shard, the voters included.
    pub copies: usize,
    pub builder_cores: usize,
    pub pinned: bool,
    pub shaped: bool,
    pub encrypted: bool,
    pub datapath: String,
    pub grants: String,
    pub prefix: String,
    pub lending: String,
    /// Whether each compute service ran as a process of its own.
    #[serde(default)]
    pub attached: bool,
    pub skipped_events: BTreeSet<&'static str>,
    pub faults: Vec<FaultRecord>,
    pub notes: Vec<String>,
}

/// How much of the running fleet an event hit.
#[derive(Clone, Debug, Serialize)]
pub struct EventReach {
    pub kind: &'static str,
    pub servers: Option<usize>,
    pub share_of_fleet: Option<f64>,
}

/// One fault on one server. Its times count from the end of the warm-up.
#[derive(Clone, Debug, Serialize)]
pub struct FaultRecord {
    pub kind: &'static str,
    pub server: usize,
    pub at_seconds: f64,
    pub undone_at_seconds: Option<f64>,
    pub caught_up_at_seconds: Option<f64>,
}

/// The longest time in which one shard saved no probe. Its start counts as a fault's times do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteGap {
    pub cache: String,
    pub shard: usize,
    pub at_seconds: f64,
    pub ms: f64,
}

/// What the servers and their kernels counted.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ServerFigures {
    pub core_wait_max_us: u64,
    pub handler_wait_us: Quantiles,
    pub refused_after_admission: u64,
    pub write_gap_max_ms: Option<f64>,
    pub write_gaps: Vec<WriteGap>,
    pub cpu: CpuShares,
    pub builder_cpu: CpuShares,
    pub link: LinkShares,
    pub port_drops: u64,
    pub socket_drops: u64,
    pub calls_per_send: f64,
    pub core_moves_per_second: f64,
    pub stall_share: f64,
    pub steal_share: Option<f64>,
    pub server_rss_mb: f64,
    pub copy_writes: CopyWrites,
    /// Of a running cluster: all its processes' CPU time, over the calls that they answered.
    pub server_cpu_us_per_call: Option<f64>,
    pub server_counters: BTreeMap<String, u64>,
    pub builder_counters: BTreeMap<String, u64>,
    pub server_timeline: ServerTimeline,
    pub not_measured: &'static [&'static str],
}

/// The writes that went to copies that do not vote, counted once for each copy.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CopyWrites {
    /// By the measured servers, to their own.
    pub applied: u64,
    /// By the measured servers, to others'.
    pub fed: u64,
}

impl std::iter::Sum for CopyWrites {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| Self {
            applied: sum.applied + one.applied,
            fed: sum.fed + one.fed,
        })
    }
}

impl std::ops::Sub for CopyWrites {
    type Output = Self;

    fn sub(self, before: Self) -> Self {
        Self { applied: self.applied - before.applied, fed: self.fed - before.fed }
    }
}

/// Shares of the hosts' cores.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CpuShares {
    pub handlers: f64,
    pub transport: f64,
    pub polling: f64,
}

/// Shares of the servers' links.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LinkShares {
    #[serde(rename = "in")]
    pub inward: f64,
    #[serde(rename = "out")]
    pub outward: f64,
}

/// What the callers saw.
#[derive(Clone, Debug, Serialize)]
pub struct CallFigures {
    pub offered: u64,
    pub responses: u64,
    pub refusals: u64,
    pub timeouts: u64,
    pub unresolved: u64,
    pub never_sent: u64,
    pub answered_at_caller: f64,
    pub wrong: u64,
    pub wrong_examples: Vec<String>,
    pub history_checked: u64,
    pub within_slo: f64,
    pub worst_second_within_slo: f64,
    pub writes_within_slo: f64,
    pub writes_within_10ms: f64,
    pub pages_whole_5ms: f64,
    pub latency_us: Quantiles,
    pub latency_tail_us: Vec<(f64, u64)>,
    pub write_latency_us: Quantiles,
    pub refusal_latency_us: Quantiles,
    pub page_latency_us: Option<Quantiles>,
    pub generator_lateness_us: Quantiles,
    pub outcome_max_us: u64,
    pub incast_spread_us: Option<u64>,
    pub services: BTreeMap<String, ServiceFigures>,
    pub timeline: Vec<TimelineEntry>,
}

/// One service's reads and compute calls.
#[derive(Clone, Debug, Serialize)]
pub struct ServiceFigures {
    pub offered: u64,
    pub within_slo: f64,
    pub latency_us: Quantiles,
}

/// What was meant to start in one tenth of a second.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct TimelineEntry {
    pub offered: u64,
    pub within_slo: u64,
    pub pages_whole: u64,
}

impl Report {
    /// Puts the callers' and the servers' figures together, and holds them against the SLO.
    pub fn new(
        plan: &Plan,
        slo: Slo,
        setting: Setting,
        tally: &Tally,
        servers: ServerFigures,
    ) -> Self {
        let calls = CallFigures::new(plan, tally);
        let slo_checks = slo.checks(&calls, &servers);
        let events = plan.events().map(|(index, event, _)| {
            let servers = event.effect.hits_servers().then(|| plan.event_servers(index).len());
            let share_of_fleet = servers.map(|count| count as f64 / plan.size.servers as f64);
            EventReach { kind: event.effect.kind(), servers, share_of_fleet }
        });
        let ran = |event: &EventReach| !setting.skipped_events.contains(event.kind);
        Self {
            workload: plan.workload.name.clone(),
            seed: plan.workload.seed,
            seconds: plan.workload.seconds,
            slo_us: slo.call_us,
            pages_per_server_per_second: plan.workload.pages_per_server_per_second,
            events: events.filter(ran).collect(),
            setting,
            slo_held: calls.offered > 0 && slo_checks.iter().all(|check| check.held),
            slo_checks,
            capacity: None,
            tries: Vec::new(),
            servers,
            calls,
        }
    }

    /// The file that `--json` names. What was not measured is `null` there.
    pub fn to_json(&self) -> serde_json::Value {
        let mut json = serde_json::to_value(self).expect("a report is plain data");
        self.servers.not_measured.iter().for_each(|&field| drop(json[field].take()));
        json
    }
}

impl CallFigures {
    fn new(plan: &Plan, tally: &Tally) -> Self {
        let mut all = tally.writes.clone();
        tally.services.iter().for_each(|service| all.merge(service));
        let services =
            plan.workload.services.iter().zip(&tally.services).map(|(service, group)| {
                let (within_slo, latency_us) = (group.share(), group.quantiles());
                (
                    service.name.clone(),
                    ServiceFigures { offered: group.offered, within_slo, latency_us },
                )
            });
        let seconds = tally.timeline.windows(tally.timeline.len().min(10));
        let whole_pages = plan.size.whole_pages;
        Self {
            offered: tally.offered,
            responses: tally.responses,
            refusals: tally.refusals.count(),
            timeouts: tally.timeouts,
            unresolved: tally.offered - tally.responses - tally.refusals.count() - tally.timeouts,
            answered_at_caller: tally.answered_at_caller as f64 / tally.offered.max(1) as f64,
            never_sent: tally.offered - tally.lateness.count(),
            wrong: tally.wrong,
            wrong_examples: tally.wrong_examples.clone(),
            history_checked: tally.history_checked,
            within_slo: within_slo(&tally.timeline),
            worst_second_within_slo: seconds.map(within_slo).fold(1.0, f64::min),
            writes_within_slo: writes_within_slo(tally),
            writes_within_10ms: tally.writes.share(),
            pages_whole_5ms: match whole_pages {
                true => tally.pages.share(),
                false => implied_pages_whole(plan, &tally.timeline),
            },
            latency_us: all.quantiles(),
            latency_tail_us: all.latencies.tail(all.offered),
            write_latency_us: tally.writes.quantiles(),
            refusal_latency_us: tally.refusals.recorded_quantiles(),
            page_latency_us: whole_pages.then(|| tally.pages.quantiles()),
            generator_lateness_us: tally.lateness.quantiles(tally.offered),
            outcome_max_us: tally.outcome_max_ns.div_ceil(1000),
            incast_spread_us: incast_spread_us(tally),
            services: services.collect(),
            timeline: tally.timeline.iter().map(|tenth| TimelineEntry::new(plan, tenth)).collect(),
        }
    }
}

impl TimelineEntry {
    fn new(plan: &Plan, tenth: &Tenth) -> Self {
        let pages_whole = if plan.size.whole_pages {
            tenth.pages_whole
        } else {
            let pages = tenth.offered as f64 / plan.workload.calls_per_page();
            (pages * implied_pages_whole(plan, &[*tenth])).round() as u64
        };
        Self { offered: tenth.offered, within_slo: tenth.within_slo, pages_whole }
    }
}

impl Group {
    fn share(&self) -> f64 {
        share(self.within_limit, self.offered)
    }

    fn quantiles(&self) -> Quantiles {
        self.latencies.quantiles(self.offered)
    }
}

/// Where nothing was offered, nothing was missed.
fn share(count: u64, offered: u64) -> f64 {
    if offered == 0 { 1.0 } else { count as f64 / offered as f64 }
}

fn share_over(tenths: &[Tenth], count: impl Fn(&Tenth) -> u64) -> f64 {
    share(tenths.iter().map(count).sum(), tenths.iter().map(|tenth| tenth.offered).sum())
}

/// Writes have a limit of their own, but also count among all calls.
fn writes_within_slo(tally: &Tally) -> f64 {
    let calls: u64 = tally.timeline.iter().map(|tenth| tenth.within_slo).sum();
    let others: u64 = tally.services.iter().map(|service| service.within_limit).sum();
    share(calls - others, tally.writes.offered)
}

fn within_slo(tenths: &[Tenth]) -> f64 {
    share_over(tenths, |tenth| tenth.within_slo)
}

/// A slice sees no pages, so it takes the calls of a page to succeed independently.
fn implied_pages_whole(plan: &Plan, tenths: &[Tenth]) -> f64 {
    share_over(tenths, |tenth| tenth.within_page_limit).powf(plan.workload.calls_per_page())
}

fn incast_spread_us(tally: &Tally) -> Option<u64> {
    let occurrences = tally.incasts.iter().flatten();
    let mut spreads_ns: Vec<_> =
        occurrences.filter_map(|(first_ns, last_ns)| last_ns.checked_sub(*first_ns)).collect();
    spreads_ns.sort_unstable();
    spreads_ns.get(spreads_ns.len() / 2).map(|spread_ns| spread_ns / 1000)
}
