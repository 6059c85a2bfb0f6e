//! What one server was doing, over the measured time.

use std::collections::BTreeMap;

use oncue::Stats;
use serde::{Deserialize, Serialize};

/// Columns of equal length, with one row for each period.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerTimeline {
    /// When the period ended, counted from the end of the warm-up.
    pub seconds: Vec<f64>,
    /// The share of the server's cores that was inside handlers.
    pub handlers: Vec<f64>,
    /// The share that did all other work on calls.
    pub transport: Vec<f64>,
    /// By name.
    pub services: BTreeMap<String, ServiceTimeline>,
}

/// One service's columns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServiceTimeline {
    /// How many cores it used.
    pub cores: Vec<f64>,
    /// Its work that was granted, queued or running as the period ended.
    pub queue_us: Vec<u64>,
}

impl ServerTimeline {
    /// Adds the period between two readings, whose times count from the end of the warm-up.
    pub fn add(&mut self, (from_ns, first): (u64, &Stats), (to_ns, last): (u64, &Stats)) {
        let rounded = |number: f64| (number * 1e3).round() / 1e3;
        let cores = |first_ns: u64, last_ns: u64| {
            last_ns.saturating_sub(first_ns) as f64 / (to_ns - from_ns).max(1) as f64
        };
        let share = |first_ns, last_ns| rounded(cores(first_ns, last_ns) / last.cores as f64);
        self.seconds.push(rounded(to_ns as f64 / 1e9));
        self.handlers.push(share(first.handlers_ns, last.handlers_ns));
        self.transport.push(share(first.transport_ns, last.transport_ns));
        for (first, last) in first.services.iter().zip(&last.services) {
            let service = self.services.entry(last.name.clone()).or_default();
            service.cores.push(rounded(cores(first.used_ns, last.used_ns)));
            service.queue_us.push(last.backlog_ns / 1000);
        }
    }
}
