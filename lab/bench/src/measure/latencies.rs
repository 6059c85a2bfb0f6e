//! Histograms of latency, in which a miss is slower than any answer.

use std::borrow::Borrow;
use std::iter::Sum;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const LATENCY_US_MAX: u64 = 100_000_000;
const TAIL_STEPS_PER_DECADE: f64 = 10.0;

/// Latencies in microseconds, to within 1%. Recording never allocates.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

/// In microseconds. `None` is a quantile that falls on a call with no right response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Quantiles {
    pub p50: Option<u64>,
    pub p99: Option<u64>,
    pub p999: Option<u64>,
    pub max: Option<u64>,
}

impl Latencies {
    /// Adds one latency.
    pub fn record(&mut self, latency_ns: u64) {
        self.0.saturating_record(latency_ns.div_ceil(1000));
    }

    /// Adds all of another's.
    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("all histograms have the same range");
    }

    /// Leaves out those of `earlier`, which is an earlier copy of the same histogram. If it is not,
    /// the histogram was begun again in between, and nothing is left out.
    pub(crate) fn since(self, earlier: &Self) -> Self {
        let mut grown = self.clone();
        grown.0.subtract(&earlier.0).map_or(self, |()| grown)
    }

    /// How many were recorded.
    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The quantiles among `offered` calls, of which the recorded ones were answered.
    pub fn quantiles(&self, offered: u64) -> Quantiles {
        let at = |thousandths: u64| self.at_rank((offered * thousandths).div_ceil(1000));
        Quantiles { p50: at(500), p99: at(990), p999: at(999), max: at(1000) }
    }

    /// The quantiles among the recorded ones alone, or all 0 if there is none.
    pub fn recorded_quantiles(&self) -> Quantiles {
        match self.count() {
            0 => Quantiles { p50: Some(0), p99: Some(0), p999: Some(0), max: Some(0) },
            count => self.quantiles(count),
        }
    }

    /// Pairs of a share of `offered` calls and the latency that all others kept to. The shares fall
    /// from 1 in even steps on a logarithmic scale, as far as calls were answered.
    pub fn tail(&self, offered: u64) -> Vec<(f64, u64)> {
        let shares = (0..).map(|step| 0.1_f64.powf(f64::from(step) / TAIL_STEPS_PER_DECADE));
        let shares = shares.take_while(|share| share * offered as f64 >= 1.0);
        let at = |share: f64| self.at_rank(offered - (share * offered as f64) as u64);
        shares.map_while(|share| Some((share, at(share)?))).collect()
    }

    fn at_rank(&self, rank: u64) -> Option<u64> {
        let mut passed = 0;
        let reached = self.0.iter_recorded().find(|bucket| {
            passed += bucket.count_at_value();
            passed >= rank
        });
        reached.map(|bucket| bucket.value_iterated_to())
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new_with_max(LATENCY_US_MAX, 2).expect("the range is valid"))
    }
}

impl<Part: Borrow<Self>> Sum<Part> for Latencies {
    fn sum<Parts: Iterator<Item = Part>>(parts: Parts) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum.merge(part.borrow()));
        sum
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        for (latency_us, count) in buckets {
            latencies.0.saturating_record_n(latency_us, count);
        }
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}
