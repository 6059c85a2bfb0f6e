//! When pages, single calls and incasts start.

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

use super::bundles::Bundles;
use super::{Call, Plan, Purpose};
use crate::workload::Effect;

/// One of several independent Poisson streams that together make up the load.
///
/// A stream has no state. Each arrival is a function of the time of the one before, so one atomic
/// word holds a stream's place, and any core can carry it on.
///
/// Candidates come at the highest rate that surges can reach, and each is kept with a chance in
/// proportion to the rate at its own time. What is left is a Poisson process of the changing rate.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals {
    stream: u64,
    gap_mean_ns: f64,
    /// The most pages, or on a slice calls and bundles, that one page of the calm rate can become.
    bound: f64,
}

impl Arrivals {
    /// The `stream`th of all the streams of a run, which carries `share` of the load.
    pub fn new(plan: &Plan, stream: u64, share: f64) -> Self {
        let mut bound = plan.surge_bound(None);
        if !plan.size.whole_pages {
            let calls = plan.workload.services.iter().enumerate().map(|(index, each)| {
                // Reads in bundles are no arrivals of their own.
                let bundled =
                    if plan.bundles.is_some() { 1.0 - plan.write_share(index) } else { 0.0 };
                each.calls_per_page * (plan.surge_bound(Some(index)) - bundled)
            });
            bound *= calls.sum::<f64>() + plan.bundles.as_ref().map_or(0.0, Bundles::per_page);
        }
        Self { stream, gap_mean_ns: 1e9 / (plan.pages_per_second() * share * bound), bound }
    }

    /// The time of the first candidate.
    pub fn first_ns(&self, plan: &Plan) -> u64 {
        self.advance(plan, 0).0
    }

    /// From the time of a candidate: the time of the next, and the source of this one's own draws.
    pub fn advance(&self, plan: &Plan, due_ns: u64) -> (u64, SmallRng) {
        let mut random = plan.random(Purpose::Arrival, self.stream, due_ns);
        let gap_ns = random.sample::<f64, _>(Exp1) * self.gap_mean_ns;
        (due_ns.saturating_add(gap_ns as u64).saturating_add(1), random)
    }

    /// Whether a candidate for a page is kept.
    pub fn keeps_page(&self, plan: &Plan, due_ns: u64, random: &mut impl Rng) -> bool {
        random.random::<f64>() * self.bound < plan.surge(None, due_ns)
    }

    /// On a slice: adds to `calls` those that a candidate becomes, which are all from one builder.
    pub fn draw_calls(
        &self,
        plan: &Plan,
        due_ns: u64,
        random: &mut impl Rng,
        calls: &mut Vec<Call>,
    ) {
        let (mut point, pages) = (random.random::<f64>() * self.bound, plan.surge(None, due_ns));
        let mut falls_in = |per_page: f64| {
            point -= pages * per_page;
            point < 0.0
        };
        if let Some(bundles) = plan.bundles.as_ref().filter(|it| falls_in(it.per_page())) {
            return bundles.draw(plan, due_ns, random, calls);
        }
        for (service, each) in plan.workload.services.iter().enumerate() {
            let bundled = each.calls_per_page * plan.bundled_share(service, due_ns);
            if falls_in(plan.calls_per_page(service, due_ns) - bundled) {
                return calls.push(plan.draw_call(service, due_ns, random));
            } else if falls_in(bundled * plan.write_share(service)) {
                return calls.push(plan.draw_write(service, due_ns, random));
            }
        }
    }
}

/// One sender's call in one occurrence of an incast. It goes to the first replica of its shard.
#[derive(Clone, Copy, Debug)]
pub struct IncastStart {
    /// The event's index.
    pub event: usize,
    /// Counted from 0.
    pub occurrence: u64,
    /// Counted from 0.
    pub sender: usize,
}

impl IncastStart {
    /// When it is due; `None` if the event does not occur that often, or is no incast.
    pub fn due_ns(self, plan: &Plan) -> Option<u64> {
        let Effect::Incast(incast) = &plan.workload.events[self.event].effect else { return None };
        let offset_ns = incast.within_us * 1e3 * self.sender as f64 / incast.senders as f64;
        let due_ns = plan.windows[self.event].start_ns(self.occurrence)? + offset_ns as u64;
        (due_ns < plan.end_ns()).then_some(due_ns)
    }

    /// What the sender asks.
    pub fn call(self, plan: &Plan) -> Call {
        let Effect::Incast(incast) = &plan.workload.events[self.event].effect else {
            unreachable!("only an incast is ever due")
        };
        let mut target = plan.random(Purpose::EventServers, self.event as u64, 0);
        let shard = target.random_range(0..plan.size.servers);
        let sender = (self.event as u64) << 32 | self.sender as u64;
        let mut random = plan.random(Purpose::Incast, sender, self.occurrence);
        plan.draw_read_of_shard(incast.service, shard, incast.request_bytes.as_ref(), &mut random)
    }
}
