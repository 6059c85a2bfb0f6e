//! Which server a fault hits, and when, so that no shard loses two replicas at once.

use std::collections::BTreeSet;

use super::{Placement, Plan};
use crate::workload::{Effect, Fault};

/// One fault, on one server.
#[derive(Clone, Copy, Debug)]
pub struct Strike {
    /// Whom it hits.
    pub server: usize,
    /// What it does.
    pub fault: Fault,
    /// How soon it is undone.
    pub length_ns: u64,
}

/// The faults of a plan that are still to come.
#[derive(Debug)]
pub struct FaultQueue {
    placement: Placement,
    /// In the order in which they are due.
    occurrences: Vec<Occurrence>,
    /// Hit, and not yet caught up.
    down: BTreeSet<usize>,
}

#[derive(Debug)]
struct Occurrence {
    due_ns: u64,
    fault: Fault,
    length_ns: u64,
    /// Those that it has not hit yet, in the order that the seed drew.
    candidates: Vec<usize>,
    strikes_left: usize,
}

impl FaultQueue {
    /// Every `kill`, `pause` and `partition` of `plan`.
    pub fn new(plan: &Plan) -> Self {
        let mut occurrences = Vec::new();
        for (index, event, window) in plan.events() {
            let Effect::Fault(fault) = event.effect else { continue };
            occurrences.extend(window.starts_ns().zip(0..).map(|(due_ns, occurrence)| {
                Occurrence {
                    due_ns,
                    fault,
                    length_ns: window.length_ns,
                    candidates: plan.server_order(index, occurrence),
                    strikes_left: plan.event_server_count(event),
                }
            }));
        }
        occurrences.sort_by_key(|occurrence| occurrence.due_ns);
        let placement = Placement { servers: plan.size.servers };
        Self { placement, occurrences, down: BTreeSet::new() }
    }

    /// A fault that is due and safe to make. Its server is down until [`Self::caught_up`].
    pub fn strike(&mut self, now_ns: u64) -> Option<Strike> {
        let is_safe = |&server: &usize| {
            self.down.iter().all(|&down| !self.placement.share_a_shard(server, down))
        };
        let mut due = self.occurrences.iter_mut().take_while(|each| each.due_ns <= now_ns);
        let strike = due.find_map(|each| {
            let server = each.candidates.remove(each.candidates.iter().position(is_safe)?);
            each.strikes_left -= 1;
            Some(Strike { server, fault: each.fault, length_ns: each.length_ns })
        })?;
        self.occurrences.retain(|each| each.strikes_left > 0);
        self.down.insert(strike.server);
        Some(strike)
    }

    /// Ends the fault on `server`.
    pub fn caught_up(&mut self, server: usize) {
        self.down.remove(&server);
    }

    /// The faults that have not hit all their servers yet.
    pub fn waiting(&self) -> impl Iterator<Item = Fault> {
        self.occurrences.iter().map(|each| each.fault)
    }
}
