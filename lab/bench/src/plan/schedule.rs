//! When an event is on.

use serde::{Deserialize, Serialize};

use super::Plan;
use crate::workload::Event;

/// The times at which an event is on, in nanoseconds since the start of the warm-up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Window {
    first_ns: u64,
    /// How long it is on each time.
    pub length_ns: u64,
    period_ns: Option<u64>,
    /// It never starts at or after this.
    end_ns: u64,
}

impl Window {
    pub(super) fn new(event: &Event, plan: &Plan) -> Self {
        let nanoseconds = |milliseconds: f64| (milliseconds * 1e6).round() as u64;
        Self {
            first_ns: plan.measure_from_ns() + nanoseconds(event.at * plan.workload.seconds * 1e3),
            length_ns: event.for_ms.map_or(u64::MAX / 2, nanoseconds),
            period_ns: event.every_ms.map(nanoseconds),
            end_ns: plan.end_ns(),
        }
    }

    /// Whether the event is on at `at_ns`.
    pub fn contains(self, at_ns: u64) -> bool {
        at_ns.checked_sub(self.first_ns).is_some_and(|since_ns| {
            self.period_ns.map_or(since_ns, |period_ns| since_ns % period_ns) < self.length_ns
        })
    }

    /// When it starts for the `occurrence`th time, counted from 0, if it does.
    pub fn start_ns(self, occurrence: u64) -> Option<u64> {
        let offset_ns = if occurrence == 0 { 0 } else { self.period_ns? * occurrence };
        Some(self.first_ns + offset_ns).filter(|&start_ns| start_ns < self.end_ns)
    }

    /// Every time at which it starts.
    pub fn starts_ns(self) -> impl Iterator<Item = u64> {
        (0..).map_while(move |occurrence| self.start_ns(occurrence))
    }
}
