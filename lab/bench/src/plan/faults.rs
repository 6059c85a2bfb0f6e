//! Whom a fault hits, and when. Only one that may overlap takes a second replica of a shard.

use std::collections::BTreeSet;

use super::{Domains, Placement, Plan};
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
    /// The rest of the rack that is being hit.
    chosen: Vec<Strike>,
    /// Hit, and not yet caught up.
    down: BTreeSet<usize>,
}

#[derive(Debug)]
struct Occurrence {
    due_ns: u64,
    fault: Fault,
    length_ns: u64,
    domains: Domains,
    may_overlap: bool,
    /// The domains that it has not hit yet, in the order that the seed drew.
    candidates: Vec<usize>,
    strikes_left: usize,
}

impl FaultQueue {
    /// Every `kill`, `pause` and `partition` of `plan`.
    pub fn new(plan: &Plan) -> Self {
        let mut occurrences = Vec::new();
        for (index, event, window) in plan.events() {
            let Effect::Fault(fault) = event.effect else { continue };
            let (domains, strikes_left) = plan.event_domains(event);
            occurrences.extend(window.starts_ns().zip(0..).map(|(due_ns, occurrence)| {
                Occurrence {
                    due_ns,
                    fault,
                    length_ns: window.length_ns,
                    domains,
                    may_overlap: event.may_overlap,
                    candidates: plan.event_order(index, occurrence),
                    strikes_left,
                }
            }));
        }
        occurrences.sort_by_key(|occurrence| occurrence.due_ns);
        let placement = Placement::new(plan.size.servers);
        Self { placement, occurrences, chosen: Vec::new(), down: BTreeSet::new() }
    }

    /// A fault that is due and may be made. Its server is down until [`Self::caught_up`].
    pub fn strike(&mut self, now_ns: u64) -> Option<Strike> {
        if self.chosen.is_empty() {
            self.chosen = self.choose(now_ns)?;
            self.occurrences.retain(|each| each.strikes_left > 0);
            self.down.extend(self.chosen.iter().map(|strike| strike.server));
        }
        self.chosen.pop()
    }

    /// One server, or all of one rack.
    fn choose(&mut self, now_ns: u64) -> Option<Vec<Strike>> {
        let mut due = self.occurrences.iter_mut().take_while(|each| each.due_ns <= now_ns);
        due.find_map(|each| {
            let Occurrence { fault, length_ns, domains, may_overlap, .. } = *each;
            let clash = |server, down| {
                if may_overlap {
                    server == down
                } else {
                    self.placement.share_a_shard(server, down)
                }
            };
            let is_free = |server| !self.down.iter().any(|&down| clash(server, down));
            let place = each.candidates.iter().position(|&it| domains.servers(it).all(is_free))?;
            each.strikes_left -= 1;
            let servers = domains.servers(each.candidates.remove(place));
            Some(servers.map(|server| Strike { server, fault, length_ns }).collect())
        })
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
