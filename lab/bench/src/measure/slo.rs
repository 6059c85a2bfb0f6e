//! The service level objective, and whether a run met it.

use serde::{Deserialize, Serialize};

use super::{CallFigures, ServerFigures};
use crate::plan::OUTCOME_LIMIT_NS;

const CALLS_SHARE_MIN: f64 = 0.999;
const PAGES_SHARE_MIN: f64 = 0.99;
const CORE_WAIT_US_MAX: u64 = 1000;
/// At most one call in this many may be admitted and then refused.
const CALLS_PER_LATE_REFUSAL: u64 = 10_000;

/// How soon calls, pages and writes must be done.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Slo {
    /// The limit for a call. Those for pages and writes move with it.
    pub call_us: u64,
}

/// One condition of the SLO, and how a run did.
#[derive(Clone, Debug, Serialize)]
pub struct Check {
    /// What was measured.
    pub what: String,
    /// The result, for people.
    pub measured: String,
    /// What it should have been.
    pub wanted: String,
    /// Whether it was.
    pub held: bool,
}

impl Default for Slo {
    fn default() -> Self {
        Self { call_us: 2000 }
    }
}

impl Slo {
    pub(super) fn call_ns(self) -> u64 {
        self.call_us * 1000
    }

    /// The limit for a whole page.
    pub fn page_ns(self) -> u64 {
        self.call_ns() + 3_000_000
    }

    pub(super) fn write_ns(self) -> u64 {
        self.call_ns() + 8_000_000
    }

    pub(super) fn checks(self, calls: &CallFigures, servers: &ServerFigures) -> Vec<Check> {
        let share = |what: &str, limit_ns: u64, share: f64, least: f64| Check {
            what: format!("{what} within {} ms", limit_ns as f64 / 1e6),
            // Rounded down, so that a near miss never looks like a pass.
            measured: format!("{:.3}%", (share * 1e5).floor() / 1e3),
            wanted: format!("at least {:.1}%", least * 100.0),
            held: share >= least,
        };
        let bound = |what: &str, value: u64, most: u64, unit: &str| Check {
            what: what.into(),
            measured: format!("{value}{unit}"),
            wanted: if most == 0 { "none".into() } else { format!("at most {most}{unit}") },
            held: value <= most,
        };
        let mut checks = vec![share("calls", self.call_ns(), calls.within_slo, CALLS_SHARE_MIN)];
        checks.extend(calls.services.iter().map(|(name, service)| {
            share(&format!("  {name}"), self.call_ns(), service.within_slo, CALLS_SHARE_MIN)
        }));
        let late_refusals_max = calls.offered / CALLS_PER_LATE_REFUSAL;
        checks.extend([
            share("writes saved", self.write_ns(), calls.writes_within_10ms, CALLS_SHARE_MIN),
            share("pages whole", self.page_ns(), calls.pages_whole_5ms, PAGES_SHARE_MIN),
            bound("wrong answers", calls.wrong, 0, ""),
            bound("calls with no outcome", calls.unresolved, 0, ""),
            bound("slowest outcome", calls.outcome_max_us, OUTCOME_LIMIT_NS / 1000, " µs"),
        ]);
        if servers.not_measured.contains(&"core_wait_max_us") {
            return checks;
        }
        checks.extend([
            bound("longest wait for a core", servers.core_wait_max_us, CORE_WAIT_US_MAX, " µs"),
            bound("admitted, then refused", servers.refused_after_admission, late_refusals_max, ""),
        ]);
        checks
    }
}
