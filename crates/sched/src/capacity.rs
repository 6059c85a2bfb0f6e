//! How many cores each service can count on, given what the others want and the kernel gives.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::{Commitment, Time};

use crate::tuning::{HALF_WAIT, SHORT_AT_ONE_IN, USAGE_MEMORY};
use crate::{Lending, Presence, Scheduler};

#[derive(Clone, Default)]
struct Usage {
    used_ns: u64,
    cores: f64,
    /// Whether it had a long turn at the last review.
    was_in_long_turn: bool,
    /// Whether its latest turns were long.
    has_long_turns: bool,
}

/// Updates the cores that each service can count on. Any core may hold one and take a turn.
pub struct Reviewer {
    reviewed_at: Time,
    usage: Vec<Usage>,
    demands: Vec<f64>,
    availability: Vec<f64>,
}

impl Reviewer {
    /// A reviewer that has seen no work yet.
    pub fn new(scheduler: &Scheduler) -> Self {
        let services = scheduler.shares.len();
        let usage = vec![Usage::default(); services];
        let (demands, availability) = (vec![0.0; services], vec![1.0; scheduler.pools.len()]);
        Self { reviewed_at: Time::ZERO, usage, demands, availability }
    }

    /// Takes the presence of each core, in order.
    pub fn review<'a>(
        &mut self,
        now: Time,
        scheduler: &Scheduler,
        presences: impl Iterator<Item = &'a Presence> + Clone,
    ) {
        for (available, presence) in self.availability.iter_mut().zip(presences.clone()) {
            *available = presence.availability(now);
        }
        for service in 0..scheduler.shares.len() {
            let cores = presences.clone().zip(&self.availability);
            let gone = cores.filter(|&(_, &available)| available == 0.0);
            let stuck_ns = gone.map(|(core, _)| i64::from(core.stuck_ns(now, service))).sum();
            scheduler.ledger.set_stuck(service, stuck_ns);
        }
        let overdue = presences.filter(|core| core.is_overdue(now)).count();
        // One core alone is more likely in a long handler.
        let is_short = overdue > 1 && overdue * SHORT_AT_ONE_IN >= self.availability.len();
        scheduler.is_short.store(is_short, Relaxed);
        self.measure(now, scheduler);
        let availability = &self.availability;
        scheduler.capacity.set(availability.iter().sum());
        for service in 0..scheduler.shares.len() {
            let cores = match scheduler.lending {
                Lending::Lent if self.usage[service].has_long_turns => {
                    let limit = scheduler.long_turns.limit(service);
                    self.lent(scheduler, service, availability.iter().sum()).min(limit.into())
                }
                Lending::Lent => self.lent(scheduler, service, availability.iter().sum()),
                Lending::Fixed => (scheduler.pools.iter().zip(availability))
                    .filter(|(pool, _)| pool.contains(&service))
                    .map(|(pool, available)| available / pool.len() as f64)
                    .sum(),
            };
            scheduler.cores[service].set(cores);
        }
    }

    fn measure(&mut self, now: Time, scheduler: &Scheduler) {
        let elapsed = (now - self.reviewed_at).max(Duration::from_micros(1));
        self.reviewed_at = now;
        let weight = elapsed.div_duration_f64(USAGE_MEMORY).min(1.0);
        for service in 0..scheduler.shares.len() {
            let (usage, used_ns) = (&mut self.usage[service], scheduler.ledger.used_ns(service));
            let cores = (used_ns - usage.used_ns) as f64 / elapsed.as_nanos() as f64;
            let is_in_long_turn = scheduler.long_turns.running(service) > 0;
            let has_had_no_other = usage.has_long_turns && used_ns == usage.used_ns;
            *usage = Usage {
                used_ns,
                cores: usage.cores + weight * (cores - usage.cores),
                was_in_long_turn: is_in_long_turn,
                has_long_turns: is_in_long_turn || usage.was_in_long_turn || has_had_no_other,
            };
            let backlog_ns = f64::from(scheduler.ledger.backlog_ns(service, Commitment::Committed));
            self.demands[service] = usage.cores.max(backlog_ns / HALF_WAIT.as_nanos() as f64);
        }
    }

    /// What weighted fair sharing would give `service` if it wanted everything. Those that want
    /// less than their share take what they want, and the rest split what is left.
    fn lent(&self, scheduler: &Scheduler, service: usize, capacity: f64) -> f64 {
        let mut level = capacity / scheduler.shares.iter().sum::<f64>();
        loop {
            let (mut left, mut hungry_shares) = (capacity, 0.0);
            for (other, (share, demand)) in scheduler.shares.iter().zip(&self.demands).enumerate() {
                if other != service && *demand < level * share {
                    left -= demand;
                } else {
                    hungry_shares += share;
                }
            }
            // The level only rises, and only when another service has dropped out.
            if left / hungry_shares <= level {
                return level * scheduler.shares[service];
            }
            level = left / hungry_shares;
        }
    }
}
