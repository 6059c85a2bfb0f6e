//! What is written down about a run, out of any fault's reach.

use oncue_bench::measure::{Latencies, Tally};
use oncue_bench::run::Pulse;
use oncue_history::Record;

use crate::world::World;

#[derive(Clone, Copy, Default)]
pub(crate) struct Pages {
    pub(crate) offered: u64,
    /// And within the limit for pages.
    pub(crate) whole: u64,
}

/// One group's. Merging them in any order gives the same figures.
pub(crate) struct Books {
    pub(crate) tally: Tally,
    pub(crate) pulse: Pulse,
    /// By the millisecond of the measured time in which they were due.
    pub(crate) pages: Vec<Pages>,
    /// For each service, when the latest call was due that was not answered rightly and in time.
    pub(crate) last_missed_ns: Vec<Option<u64>>,
    /// For each service, the measured calls that were late before any transport had them.
    pub(crate) stalled_in_making: Vec<u64>,
    /// From a request's arrival until its handler began, for reads and compute calls.
    pub(crate) handler_waits: Latencies,
    /// Every write to a cache, and the reads that are sampled.
    pub(crate) history: Vec<Record>,
    /// Every call that the transport had to run at most once, as its caller saw it end.
    pub(crate) write_calls: Vec<Record>,
    /// The number of such a call, each time that a handler ran it.
    pub(crate) write_calls_run: Vec<u32>,
}

impl Books {
    pub(crate) fn new(world: &World) -> Self {
        let (pulse, handler_waits, history, write_calls, write_calls_run) = Default::default();
        let tally = Tally::new(&world.plan, world.options.slo);
        let last_missed_ns = vec![None; world.plan.workload.services.len()];
        let stalled_in_making = vec![0; last_missed_ns.len()];
        Self {
            tally,
            pulse,
            pages: vec![Pages::default(); (world.plan.workload.seconds * 1e3).ceil() as usize + 1],
            stalled_in_making,
            last_missed_ns,
            handler_waits,
            history,
            write_calls,
            write_calls_run,
        }
    }

    /// The count for a page that was due then. There is none in the warm-up.
    pub(crate) fn pages_at(&mut self, due_ns: u64, world: &World) -> Option<&mut Pages> {
        let measured_ns = due_ns.checked_sub(world.plan.measure_from_ns())?;
        self.pages.get_mut((measured_ns / 1_000_000) as usize)
    }

    /// Leaves out the counts that are only read from the fleet.
    pub(crate) fn merge(&mut self, other: &Self) {
        self.tally.merge(&other.tally);
        for (ours, &theirs) in self.last_missed_ns.iter_mut().zip(&other.last_missed_ns) {
            *ours = theirs.max(*ours);
        }
        for (ours, theirs) in self.stalled_in_making.iter_mut().zip(&other.stalled_in_making) {
            *ours += theirs;
        }
        self.handler_waits.merge(&other.handler_waits);
        self.history.extend(&other.history);
        self.write_calls.extend(&other.write_calls);
        self.write_calls_run.extend(&other.write_calls_run);
    }
}
