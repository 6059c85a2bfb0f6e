//! What a host did in the measured time.

use std::collections::BTreeMap;

use oncue::{Stats, Time};
use serde::{Deserialize, Serialize};

use crate::measure::{CpuShares, Latencies, ServerFigures};

/// The numbers in [`Stats`] that are not running totals.
const GAUGES: [&str; 3] = ["cores", "core_wait_max_ns", "granted_bytes"];

/// The difference of two readings of a host's totals, or a sum of such differences.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    host_ns: u64,
    cores_ns: u64,
    /// A promise, so it covers the host's whole life.
    core_wait_max_ns: u64,
    /// Not the host's figure, but that of the benchmark's handlers on it.
    pub(crate) handler_waits: Latencies,
    /// By name, so that a counter that the host gains is reported without a change here.
    pub(crate) totals: BTreeMap<String, u64>,
}

impl Usage {
    pub(crate) fn between((from, first): &(Time, Stats), (to, last): &(Time, Stats)) -> Self {
        let host_ns = (*to - *from).as_nanos() as u64;
        let grown = totals(last).zip(totals(first));
        Self {
            host_ns,
            cores_ns: host_ns * last.cores as u64,
            core_wait_max_ns: last.core_wait_max_ns,
            handler_waits: Latencies::default(),
            totals: grown
                .map(|((name, last), (_, first))| (name, last.saturating_sub(first)))
                .collect(),
        }
    }

    pub(crate) fn cpu(&self) -> CpuShares {
        let share = |name| ratio(self.totals[name], self.cores_ns);
        CpuShares {
            handlers: share("handlers_ns"),
            transport: share("transport_ns"),
            polling: share("polling_ns"),
        }
    }

    /// The figures that a host itself knows. The rest are the rig's to fill in.
    pub(crate) fn figures(self) -> ServerFigures {
        ServerFigures {
            core_wait_max_us: self.core_wait_max_ns.div_ceil(1000),
            handler_wait_us: self.handler_waits.recorded_quantiles(),
            refused_after_admission: self.totals["refused_after_admission"],
            cpu: self.cpu(),
            socket_drops: self.totals["socket_drops"],
            calls_per_send: ratio(self.totals["calls_answered"], self.totals["sends"]),
            core_moves_per_second: ratio(self.totals["core_moves"], self.host_ns) * 1e9,
            stall_share: ratio(self.totals["stalled_ns"], self.cores_ns),
            server_counters: self.totals,
            ..ServerFigures::default()
        }
    }
}

fn totals(stats: &Stats) -> impl Iterator<Item = (String, u64)> + use<> {
    let Ok(serde_json::Value::Object(fields)) = serde_json::to_value(stats) else {
        unreachable!("Stats is a plain struct")
    };
    let fields = fields.into_iter().filter(|(name, _)| !GAUGES.contains(&name.as_str()));
    fields.filter_map(|(name, value)| Some((name, value.as_u64()?)))
}

fn ratio(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        let mut sum = Self::default();
        for usage in usages {
            sum.host_ns += usage.host_ns;
            sum.cores_ns += usage.cores_ns;
            sum.core_wait_max_ns = sum.core_wait_max_ns.max(usage.core_wait_max_ns);
            sum.handler_waits.merge(&usage.handler_waits);
            for (name, total) in usage.totals {
                *sum.totals.entry(name).or_default() += total;
            }
        }
        sum
    }
}
