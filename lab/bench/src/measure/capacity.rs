//! The search for the highest page rate at which the SLO holds.

use serde::Serialize;

use super::{CpuShares, LinkShares, Quantiles, Report};

/// The search ends when a rate that failed is no more than this times one that held.
const PRECISION: f64 = 1.03;
/// It gives up this many times below, or above, its first rate.
const RANGE: f64 = 64.0;
/// A rate is decided by the first two of its runs that agree, which is the median of three.
const RUNS_TO_AGREE: u32 = 2;

/// Doubles or halves the rate until one has held and one has missed, then bisects between them.
///
/// A bisection never recovers from a wrong step, and a machine's noise comes in spells that can
/// spoil several runs in a row. So the miss that bounds the result is decided a second time, at the
/// end. If that rate then holds, the search goes on above it.
#[derive(Clone, Debug)]
pub struct CapacitySearch {
    first: f64,
    highest_held: Option<f64>,
    /// The rates above that which missed, highest first, and whether each has done so twice.
    missed: Vec<(f64, bool)>,
    /// The runs so far at the rate that is being decided: those that missed, and those that held.
    runs: [u32; 2],
}

impl CapacitySearch {
    /// A search that tries `first` first.
    pub fn new(first: f64) -> Self {
        Self { first, highest_held: None, missed: Vec::new(), runs: [0; 2] }
    }

    /// The rate of the next run, until the search is over.
    pub fn next_rate(&self) -> Option<f64> {
        match (self.highest_held, self.missed.last()) {
            (None, None) => Some(self.first),
            (Some(held), None) => (held < self.first * RANGE).then_some(held * 2.0),
            (None, Some(&(missed, _))) => (missed > self.first / RANGE).then_some(missed / 2.0),
            (Some(held), Some(&(missed, _))) if missed > held * PRECISION => {
                Some((held * missed).sqrt())
            }
            (Some(_), Some(&(missed, is_confirmed))) => (!is_confirmed).then_some(missed),
        }
    }

    /// Takes in the result of a run at the rate that [`Self::next_rate`] gave.
    pub fn record(&mut self, rate: f64, held: bool) {
        self.runs[usize::from(held)] += 1;
        if self.runs[usize::from(held)] < RUNS_TO_AGREE {
            return;
        }
        self.runs = [0; 2];
        let had_missed = self.missed.pop_if(|(missed, _)| *missed == rate).is_some();
        if held {
            self.highest_held = Some(rate);
        } else {
            self.missed.push((rate, had_missed));
        }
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
    pub seed: u64,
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
            seed: report.seed,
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
