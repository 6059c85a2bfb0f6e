//! Whose request a core runs next.

use std::time::Duration;

use crate::Scheduler;
use crate::tuning::{USAGE_MEMORY, WAIT};

/// A service that uses less than its share saves up, for at most this long, and goes first while
/// it has savings. With little room to save, a neighbour near its share would wait out a flooding
/// service's long request at every round.
const SAVINGS_MAX_NS: f64 = USAGE_MEMORY.as_nanos() as f64;

struct Turn {
    service: usize,
    /// The service's part of this core.
    weight: f64,
    /// The time that it has had, over its weight.
    served_ns: f64,
}

/// One core's fair queueing among services.
///
/// Every core divides its own time by the same shares, so the host's time is divided by them too,
/// with nothing shared. A core is lent when the owner of a share has no work, and it is taken back
/// at the next pick.
pub struct Picker {
    /// Least served first.
    turns: Vec<Turn>,
    /// How much has been served of those that were waiting for it.
    frontier_ns: f64,
}

impl Picker {
    /// The picker for `core`.
    pub fn new(scheduler: &Scheduler, core: usize) -> Self {
        let pool = &scheduler.pools[core];
        let total: f64 = pool.iter().map(|&service| scheduler.shares[service]).sum();
        let turn =
            |&service| Turn { service, weight: scheduler.shares[service] / total, served_ns: 0.0 };
        Self { turns: pool.iter().map(turn).collect(), frontier_ns: 0.0 }
    }

    /// The services that this core may run, in the order to try their queues.
    pub fn order(&self) -> impl Iterator<Item = usize> {
        self.turns.iter().map(|turn| turn.service)
    }

    /// Whether `service` has no savings left.
    pub(crate) fn is_over_its_share(&self, service: usize) -> bool {
        self.turns.iter().any(|turn| turn.service == service && turn.served_ns > self.frontier_ns)
    }

    /// Records that `service` had this core for `took`.
    pub fn charge(&mut self, service: usize, took: Duration) {
        let position = self.turns.iter().position(|turn| turn.service == service);
        let mut position = position.expect("a core runs only what it picked");
        let turn = &mut self.turns[position];
        let start_ns = turn.served_ns.max(self.frontier_ns - SAVINGS_MAX_NS);
        self.frontier_ns = self.frontier_ns.max(start_ns);
        // A stall in the middle of a handler should not cost its service many turns.
        let took_ns = took.min(WAIT).as_nanos() as f64;
        turn.served_ns = start_ns + took_ns / turn.weight;
        let served_ns = turn.served_ns;
        while self.turns.get(position + 1).is_some_and(|next| next.served_ns <= served_ns) {
            self.turns.swap(position, position + 1);
            position += 1;
        }
        self.rebase();
    }

    /// Keeps the numbers small, so that they stay exact over months.
    fn rebase(&mut self) {
        if self.frontier_ns > 1e12 {
            for turn in &mut self.turns {
                turn.served_ns = (turn.served_ns - self.frontier_ns).max(-SAVINGS_MAX_NS);
            }
            self.frontier_ns = 0.0;
        }
    }
}
