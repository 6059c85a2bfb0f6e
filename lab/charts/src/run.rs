//! The parts of a report that are drawn. `docs/benchmarking.md` defines the fields.

use std::collections::BTreeMap;

use serde::Deserialize;

/// One report. Fields that older reports lack are left empty.
#[derive(Debug, Deserialize)]
pub struct Run {
    /// What to call it. Runs of the same name make one curve.
    #[serde(skip)]
    pub name: String,
    #[serde(default = "oncue")]
    pub(crate) system: String,
    pub(crate) workload: String,
    pub(crate) rig: String,
    pub(crate) servers: usize,
    pub(crate) cores: usize,
    pub(crate) builders: usize,
    pub(crate) shaped: bool,
    pub(crate) encrypted: bool,
    pub(crate) seed: u64,
    pub(crate) seconds: f64,
    pub(crate) slo_us: f64,
    pub(crate) notes: Vec<String>,
    pub(crate) skipped_events: Vec<String>,
    pub(crate) capacity: Option<f64>,
    #[serde(flatten)]
    pub(crate) result: Point,
    #[serde(default)]
    pub(crate) tries: Vec<Point>,
    pub(crate) slo_checks: Vec<Check>,
    pub(crate) offered: u64,
    pub(crate) refusals: u64,
    pub(crate) timeouts: u64,
    pub(crate) wrong: u64,
    pub(crate) server_rss_mb: Option<f64>,
    #[serde(default)]
    pub(crate) latency_tail_us: Vec<(f64, f64)>,
    pub(crate) services: BTreeMap<String, Service>,
    pub(crate) timeline: Vec<Tenth>,
    #[serde(default)]
    pub(crate) server_timeline: ServerTimeline,
}

/// What came of one rate.
#[derive(Debug, Deserialize)]
pub(crate) struct Point {
    #[serde(rename = "pages_per_server_per_second")]
    pub(crate) rate: f64,
    pub(crate) slo_held: bool,
    #[serde(default)]
    pub(crate) missed: Vec<String>,
    pub(crate) within_slo: f64,
    pub(crate) latency_us: Quantiles,
    pub(crate) cpu: Cpu,
    pub(crate) builder_cpu: Cpu,
    pub(crate) link: Link,
    pub(crate) steal_share: Option<f64>,
}

/// `None` falls on a call with no right response.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Quantiles {
    pub(crate) p50: Option<f64>,
    pub(crate) p99: Option<f64>,
    pub(crate) p999: Option<f64>,
    pub(crate) max: Option<f64>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Cpu {
    pub(crate) handlers: f64,
    pub(crate) transport: f64,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Link {
    #[serde(rename = "in")]
    pub(crate) inward: f64,
    #[serde(rename = "out")]
    pub(crate) outward: f64,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Check {
    pub(crate) what: String,
    pub(crate) measured: String,
    pub(crate) wanted: String,
    pub(crate) held: bool,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Service {
    pub(crate) offered: u64,
    pub(crate) latency_us: Quantiles,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Tenth {
    pub(crate) offered: f64,
    pub(crate) within_slo: f64,
}

#[derive(Debug, Default, Deserialize)]
pub(crate) struct ServerTimeline {
    pub(crate) seconds: Vec<f64>,
    pub(crate) handlers: Vec<f64>,
    pub(crate) transport: Vec<f64>,
    pub(crate) services: BTreeMap<String, ServiceTimeline>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct ServiceTimeline {
    pub(crate) cores: Vec<f64>,
    pub(crate) queue_us: Vec<f64>,
}

fn oncue() -> String {
    "oncue".into()
}

impl Run {
    pub(crate) fn is_simulated(&self) -> bool {
        self.rig == "sim"
    }

    /// Its name, with a warning wherever a simulated figure could pass for a measured one.
    pub(crate) fn label(&self) -> String {
        if self.is_simulated() { format!("{} (simulated)", self.name) } else { self.name.clone() }
    }

    /// The tries of its search, or else the run itself.
    pub(crate) fn points(&self) -> &[Point] {
        if self.tries.is_empty() { std::slice::from_ref(&self.result) } else { &self.tries }
    }
}

impl Cpu {
    pub(crate) fn busy(&self) -> f64 {
        self.handlers + self.transport
    }
}
