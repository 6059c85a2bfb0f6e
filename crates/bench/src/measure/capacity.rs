//! The search for the highest page rate at which the SLO holds.

use serde::Serialize;

use super::{CpuShares, LinkShares, Quantiles, Report};

/// The search ends when a rate that failed is no more than this times one that held.
const PRECISION: f64 = 1.03;
/// It gives up this many times below, or above, its first rate.
const RANGE: f64 = 64.0;

/// Doubles or halves the rate until one has held and one has failed, then bisects between them.
#[derive(Clone, Copy, Debug)]
pub struct CapacitySearch {
    first: f64,
    highest_held: Option<f64>,
    lowest_failed: Option<f64>,
}

impl CapacitySearch {
    /// A search that tries `first` first.
    pub fn new(first: f64) -> Self {
        Self { first, highest_held: None, lowest_failed: None }
    }

    /// The rate to try next, until the search is over.
    pub fn next_rate(&self) -> Option<f64> {
        match (self.highest_held, self.lowest_failed) {
            (None, None) => Some(self.first),
            (Some(held), None) => (held < self.first * RANGE).then_some(held * 2.0),
            (None, Some(failed)) => (failed > self.first / RANGE).then_some(failed / 2.0),
            (Some(held), Some(failed)) => {
                (failed > held * PRECISION).then(|| (held * failed).sqrt())
            }
        }
    }

    /// Takes in the result of the rate that [`Self::next_rate`] gave.
    pub fn record(&mut self, rate: f64, held: bool) {
        *(if held { &mut self.highest_held } else { &mut self.lowest_failed }) = Some(rate);
    }

    /// The highest rate that held, or 0.
    pub fn capacity(&self) -> f64 {
        self.highest_held.unwrap_or(0.0)
    }
}

/// One run of a search, in brief.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the fields are those of a report")]
pub struct Try {
    pub pages_per_server_per_second: f64,
    pub slo_held: bool,
    /// The conditions that it missed, in words.
    pub missed: Vec<String>,
    pub within_slo: f64,
    pub latency_us: Quantiles,
    pub generator_lateness_us: Quantiles,
    pub cpu: CpuShares,
    pub builder_cpu: CpuShares,
    pub link: LinkShares,
    pub steal_share: Option<f64>,
}

impl From<&Report> for Try {
    fn from(report: &Report) -> Self {
        let (calls, servers) = (&report.calls, &report.servers);
        let missed = report.slo_checks.iter().filter(|check| !check.held);
        Self {
            pages_per_server_per_second: report.pages_per_server_per_second,
            slo_held: report.slo_held,
            missed: missed.map(|it| format!("{}: {}", it.what.trim(), it.measured)).collect(),
            within_slo: calls.within_slo,
            latency_us: calls.latency_us,
            generator_lateness_us: calls.generator_lateness_us,
            cpu: servers.cpu,
            builder_cpu: servers.builder_cpu,
            link: servers.link,
            steal_share: servers.steal_share,
        }
    }
}
