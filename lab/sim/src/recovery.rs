//! A server or a rack that fails at a workload's full rate, and later returns at that rate.
//!
//! The load is light before and between those two moments, which keeps a run short.

use std::ops::Range;

use anyhow::Result;
use oncue_bench::measure::Report;
use oncue_bench::plan::OUTCOME_LIMIT_NS;
use oncue_bench::workload::{Effect, Event, Fault, Reach, Workload};

use crate::{Options, Simulation};

/// Long enough for servers to learn how late their peers can be.
const WARM_UP_SECONDS: f64 = 0.6;
const LIGHT_SHARE: f64 = 0.004;
/// The full rate begins this long before each moment.
const LEAD_MS: usize = 20;
/// Pages are counted in steps of this length.
pub const STEP_MS: usize = 10;
const WHOLE_SHARE_MIN: f64 = 0.99;

/// What fails, and how.
#[derive(Clone, Copy, Debug)]
pub struct Case {
    /// What is done to it.
    pub fault: Fault,
    /// A server, or a rack.
    pub reach: Reach,
    /// How soon it returns.
    pub away_ms: usize,
    /// For how long the full rate goes on after the failure, and after the return.
    pub watched_ms: [usize; 2],
}

/// What came of a [`Case`].
pub struct Outcome {
    /// After the failure, and after the return.
    pub phases: [Phase; 2],
    /// Of the whole run.
    pub report: Report,
}

/// The share of the pages of each step after a moment that were whole in time.
pub struct Phase(pub Vec<f64>);

impl Phase {
    /// From when every step had 99% of its pages whole.
    pub fn whole_after_ms(&self) -> usize {
        let last_miss = self.0.iter().rposition(|&share| share < WHOLE_SHARE_MIN);
        last_miss.map_or(0, |step| (step + 1) * STEP_MS)
    }

    /// The share of the worst step.
    pub fn worst_share(&self) -> f64 {
        self.0.iter().copied().fold(1.0, f64::min)
    }
}

impl Case {
    /// Takes the rate, the services and the fleet from `workload`.
    pub fn run(&self, workload: &Workload, options: &Options) -> Result<Outcome> {
        let mut simulation = Simulation::start(&self.shape(workload.clone()), options)?;
        simulation.run_until(simulation.plan().end_ns() + OUTCOME_LIMIT_NS);
        let whole_share = |from_ms: usize| {
            let books = simulation.fleet.books();
            let pages = books.flat_map(|books| &books.pages[from_ms..from_ms + STEP_MS]);
            let (offered, whole) =
                pages.fold((0, 0), |sum, it| (sum.0 + it.offered, sum.1 + it.whole));
            whole as f64 / offered.max(1) as f64
        };
        let phases =
            self.watches_ms().map(|it| Phase(it.step_by(STEP_MS).map(whole_share).collect()));
        Ok(Outcome { phases, report: simulation.finish() })
    }

    fn watches_ms(&self) -> [Range<usize>; 2] {
        let starts_ms = [LEAD_MS, LEAD_MS + self.away_ms];
        [0, 1]
            .map(|it| starts_ms[it]..starts_ms[it] + self.watched_ms[it].next_multiple_of(STEP_MS))
    }

    fn shape(&self, mut workload: Workload) -> Workload {
        let [failure_ms, return_ms] = self.watches_ms();
        let end_ms = return_ms.end as f64;
        let event = |times_ms: Range<usize>, reach, effect| Event {
            at: times_ms.start as f64 / end_ms,
            for_ms: Some(times_ms.len() as f64),
            every_ms: None,
            reach,
            may_overlap: false,
            effect,
        };
        let all = Reach::Servers(workload.fleet.servers);
        let surge = || Effect::Surge { service: None, factor: 1.0 / LIGHT_SHARE };
        let second_from_ms = return_ms.start - LEAD_MS;
        workload.events = vec![
            event(0..failure_ms.end.min(second_from_ms), all, surge()),
            event(second_from_ms..return_ms.end, all, surge()),
            event(failure_ms.start..return_ms.start, self.reach, Effect::Fault(self.fault)),
        ];
        workload.pages_per_server_per_second *= LIGHT_SHARE;
        (workload.warmup_seconds, workload.seconds) = (WARM_UP_SECONDS, end_ms / 1e3);
        workload
    }
}
