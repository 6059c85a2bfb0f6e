//! Counts of what was offered and how it ended. Each core keeps its own, and they merge at the end.

use serde::{Deserialize, Serialize};

use super::{Latencies, Slo};
use crate::plan::{IncastStart, Plan};
use crate::workload::Effect;

const TENTH_NS: u64 = 100_000_000;
const WRONG_EXAMPLES_MAX: usize = 8;

/// Which of the SLO's shares a call counts in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A read or a compute call, to the service with this index.
    Service(usize),
    /// A write to a cache.
    Write,
    /// None of them.
    Incast,
}

/// A call that the plan asks for, whether or not it could be sent.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    /// When it should start. Its latency counts from here.
    pub intended_ns: u64,
    /// What it counts in.
    pub class: Class,
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With the right response.
    Right,
    /// With another response; this says what was wrong with it.
    Wrong(String),
    /// With `Busy`.
    Refused,
    /// With `Timeout`.
    TimedOut,
}

/// What happened to the calls that one core, one builder or a whole run saw.
///
/// Calls of the warm-up count only when they are wrong.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    slo: Slo,
    measure_from_ns: u64,
    pub(super) offered: u64,
    pub(super) responses: u64,
    /// From a call's intended start until its caller had `Busy`; one for each refusal.
    pub(super) refusals: Latencies,
    pub(super) timeouts: u64,
    pub(super) answered_at_caller: u64,
    pub(super) wrong: u64,
    pub(super) wrong_examples: Vec<String>,
    pub(super) history_checked: u64,
    pub(super) outcome_max_ns: u64,
    pub(super) services: Vec<Group>,
    pub(super) writes: Group,
    pub(super) pages: Group,
    /// From a call's intended start until the generator had handed it over; one for each call sent.
    pub(super) lateness: Latencies,
    pub(super) timeline: Vec<Tenth>,
    /// For each event and each of its occurrences, the times of the first and the last send.
    pub(super) incasts: Vec<Vec<(u64, u64)>>,
}

/// Calls or pages that share one limit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Group {
    pub(super) offered: u64,
    pub(super) within_limit: u64,
    pub(super) latencies: Latencies,
}

/// What was meant to start in one tenth of a second, incasts aside.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tenth {
    pub(super) offered: u64,
    pub(super) within_slo: u64,
    pub(super) within_page_limit: u64,
    pub(super) pages_whole: u64,
}

impl Tally {
    /// An empty tally, with room for everything in `plan`.
    pub fn new(plan: &Plan, slo: Slo) -> Self {
        let tenths = (plan.end_ns() - plan.measure_from_ns()).div_ceil(TENTH_NS);
        let incasts = plan.events().map(|(_, event, window)| match event.effect {
            Effect::Incast(_) => window.starts_ns().map(|_| (u64::MAX, 0)).collect(),
            _ => Vec::new(),
        });
        Self {
            slo,
            measure_from_ns: plan.measure_from_ns(),
            services: vec![Group::default(); plan.workload.services.len()],
            timeline: vec![Tenth::default(); tenths as usize],
            incasts: incasts.collect(),
            ..Self::default()
        }
    }

    /// Counts a call that was handed over at `sent_ns`, or never.
    pub fn offer(&mut self, offer: Offer, sent_ns: Option<u64>) {
        let Some(tenth) = self.tenth(offer.intended_ns) else { return };
        self.offered += 1;
        if let Some(sent_ns) = sent_ns {
            self.lateness.record(sent_ns.saturating_sub(offer.intended_ns));
        }
        let Some((group, _)) = self.group(offer.class) else { return };
        group.offered += 1;
        self.timeline[tenth].offered += 1;
    }

    /// Counts the outcome of a call. Returns whether it was right and within the limit for calls.
    pub fn end(&mut self, offer: Offer, ending: Ending, now_ns: u64) -> bool {
        let latency_ns = now_ns.saturating_sub(offer.intended_ns);
        let is_right = ending == Ending::Right;
        oncue::trial::latency(if is_right { latency_ns } else { 1 << 40 });
        let is_within_slo = is_right && latency_ns <= self.slo.call_ns();
        if let Ending::Wrong(why) = &ending {
            self.count_wrong(why);
        }
        let Some(tenth) = self.tenth(offer.intended_ns) else { return is_within_slo };
        self.note_outcome(offer.intended_ns, now_ns);
        match ending {
            Ending::Right | Ending::Wrong(_) => self.responses += 1,
            Ending::Refused => self.refusals.record(latency_ns),
            Ending::TimedOut => self.timeouts += 1,
        }
        if is_right && let Some((group, limit_ns)) = self.group(offer.class) {
            group.record(latency_ns, limit_ns);
            self.timeline[tenth].within_slo += u64::from(is_within_slo);
            self.timeline[tenth].within_page_limit += u64::from(latency_ns <= self.slo.page_ns());
        }
        is_within_slo
    }

    /// Notes that the caller had, at `now_ns`, the outcome of a call that was meant to start then.
    pub fn note_outcome(&mut self, intended_ns: u64, now_ns: u64) {
        if intended_ns >= self.measure_from_ns {
            self.outcome_max_ns = self.outcome_max_ns.max(now_ns.saturating_sub(intended_ns));
        }
    }

    /// Counts reads of the measured time that had the answer to another's call.
    pub fn add_answered_at_caller(&mut self, reads: u64) {
        self.answered_at_caller += reads;
    }

    /// Counts a broken promise.
    pub fn count_wrong(&mut self, why: &str) {
        self.wrong += 1;
        if self.wrong_examples.len() < WRONG_EXAMPLES_MAX {
            self.wrong_examples.push(why.into());
        }
    }

    /// Takes in a check of `records` reads and writes against the store's promises.
    pub fn add_history(
        &mut self,
        records: u64,
        violations: u64,
        examples: impl Iterator<Item = String>,
    ) {
        self.history_checked += records;
        self.wrong += violations;
        self.wrong_examples.extend(examples.take(WRONG_EXAMPLES_MAX));
    }

    /// Counts a page.
    pub fn offer_page(&mut self, intended_ns: u64) {
        self.pages.offered += u64::from(self.tenth(intended_ns).is_some());
    }

    /// Counts a page whose calls were all answered rightly, the last at `now_ns`.
    pub fn complete_page(&mut self, intended_ns: u64, now_ns: u64) {
        let Some(tenth) = self.tenth(intended_ns) else { return };
        let in_time = self.pages.record(now_ns.saturating_sub(intended_ns), self.slo.page_ns());
        self.timeline[tenth].pages_whole += u64::from(in_time);
    }

    /// Notes when one sender of an incast really sent.
    pub fn note_incast(&mut self, start: IncastStart, sent_ns: u64) {
        let (first_ns, last_ns) = &mut self.incasts[start.event][start.occurrence as usize];
        (*first_ns, *last_ns) = (sent_ns.min(*first_ns), sent_ns.max(*last_ns));
    }

    /// Adds another tally of the same plan.
    pub fn merge(&mut self, other: &Self) {
        self.offered += other.offered;
        self.responses += other.responses;
        self.refusals.merge(&other.refusals);
        self.timeouts += other.timeouts;
        self.answered_at_caller += other.answered_at_caller;
        self.wrong += other.wrong;
        self.history_checked += other.history_checked;
        self.wrong_examples.extend_from_slice(&other.wrong_examples);
        self.wrong_examples.truncate(WRONG_EXAMPLES_MAX);
        self.outcome_max_ns = self.outcome_max_ns.max(other.outcome_max_ns);
        self.writes.merge(&other.writes);
        self.pages.merge(&other.pages);
        self.lateness.merge(&other.lateness);
        self.services.iter_mut().zip(&other.services).for_each(|(ours, theirs)| ours.merge(theirs));
        for (ours, theirs) in self.timeline.iter_mut().zip(&other.timeline) {
            ours.offered += theirs.offered;
            ours.within_slo += theirs.within_slo;
            ours.within_page_limit += theirs.within_page_limit;
            ours.pages_whole += theirs.pages_whole;
        }
        for (ours, theirs) in self.incasts.iter_mut().flatten().zip(other.incasts.iter().flatten())
        {
            *ours = (ours.0.min(theirs.0), ours.1.max(theirs.1));
        }
    }

    /// The place in the timeline; `None` in the warm-up.
    fn tenth(&self, intended_ns: u64) -> Option<usize> {
        Some((intended_ns.checked_sub(self.measure_from_ns)? / TENTH_NS) as usize)
    }

    fn group(&mut self, class: Class) -> Option<(&mut Group, u64)> {
        match class {
            Class::Service(index) => Some((&mut self.services[index], self.slo.call_ns())),
            Class::Write => Some((&mut self.writes, self.slo.write_ns())),
            Class::Incast => None,
        }
    }
}

impl Group {
    fn record(&mut self, latency_ns: u64, limit_ns: u64) -> bool {
        self.latencies.record(latency_ns);
        self.within_limit += u64::from(latency_ns <= limit_ns);
        latency_ns <= limit_ns
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.offered += other.offered;
        self.within_limit += other.within_limit;
        self.latencies.merge(&other.latencies);
    }
}
