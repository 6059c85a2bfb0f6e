//! How many cores each service can count on, given what the others want and the kernel gives.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::{Commitment, Time};

use crate::long_claims::LongWork;
use crate::tuning::{AVAILABILITY_MEMORY, HALF_WAIT, SHORT_AT_ONE_IN, STALL_MAX, USAGE_MEMORY};
use crate::{Lending, Presence, Scheduler};

#[derive(Clone, Default)]
struct Usage {
    used_ns: u64,
    cores: f64,
    /// The same over a longer time, so that services can be compared.
    usual_cores: f64,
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
    /// Each core's idle clock at the last review, and how many cores have lately been idle.
    idle_ns: Vec<i64>,
    idle_cores: f64,
    /// How many cores usually run.
    usual_cores: f64,
}

impl Reviewer {
    /// A reviewer that has seen no work yet.
    pub fn new(scheduler: &Scheduler) -> Self {
        let services = scheduler.shares.len();
        let usage = vec![Usage::default(); services];
        let (demands, availability) = (vec![0.0; services], vec![1.0; scheduler.pools.len()]);
        let (idle_ns, idle_cores) = (vec![0; availability.len()], availability.len() as f64);
        Self {
            reviewed_at: Time::ZERO,
            usage,
            demands,
            availability,
            idle_ns,
            idle_cores,
            usual_cores: idle_cores,
        }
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
            let stuck_ns = gone.map(|(core, _)| core.stuck_ns(now, service));
            scheduler.ledger.set_stuck(service, stuck_ns.clone().map(i64::from).sum());
            let add = |all: LongWork, ns: u32| all.plus(1, LongWork::of(1, ns.into()));
            scheduler.long_claims[service].set_stuck(stuck_ns.fold(LongWork::default(), add));
        }
        let overdue = presences.clone().filter(|core| core.is_overdue(now)).count();
        // One core alone is more likely in a long handler.
        let is_short = overdue > 1 && overdue * SHORT_AT_ONE_IN >= self.availability.len();
        scheduler.is_short.store(is_short, Relaxed);
        let elapsed = (now - self.reviewed_at).max(Duration::from_micros(1));
        self.reviewed_at = now;
        self.measure(elapsed, scheduler);
        let idle = |(core, before): (&Presence, &mut i64)| {
            let idle_ns = core.idle_ns(now) - std::mem::replace(before, core.idle_ns(now));
            // One that stalled while it had nothing to do is no spare core.
            if core.is_missed(now) { 0.0 } else { idle_ns as f64 / elapsed.as_nanos() as f64 }
        };
        let idle_cores: f64 = presences.zip(&mut self.idle_ns).map(idle).sum();
        let weight = elapsed.div_duration_f64(USAGE_MEMORY).min(1.0);
        self.idle_cores += weight * (idle_cores - self.idle_cores);
        self.publish_fullness(elapsed, scheduler);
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

    /// Fair sharing takes cores from whichever service has the most for its share. So that one is
    /// as full as the host is, and the others are less so in proportion.
    fn publish_fullness(&mut self, elapsed: Duration, scheduler: &Scheduler) {
        let working: f64 = self.availability.iter().map(|&it| f64::from(it > 0.0)).sum();
        let weight = elapsed.div_duration_f64(STALL_MAX).min(1.0);
        self.usual_cores += weight * (working - self.usual_cores);
        let missing = (self.usual_cores - working) * SHORT_AT_ONE_IN as f64;
        scheduler.is_stalling.store(missing > self.usual_cores, Relaxed);
        let busy = (1.0 - self.idle_cores / working.max(1.0)).clamp(0.0, 1.0);
        scheduler.busy.set(busy);
        let levels = self.usage.iter().zip(&scheduler.shares).map(|(it, of)| it.usual_cores / of);
        let highest = levels.clone().fold(f64::MIN_POSITIVE, f64::max);
        for (fullness, level) in scheduler.fullness.iter().zip(levels) {
            fullness.set(busy * level / highest);
        }
    }

    fn measure(&mut self, elapsed: Duration, scheduler: &Scheduler) {
        let slowly = elapsed.div_duration_f64(AVAILABILITY_MEMORY).min(1.0);
        let weight = elapsed.div_duration_f64(USAGE_MEMORY).min(1.0);
        for service in 0..scheduler.shares.len() {
            let (usage, used_ns) = (&mut self.usage[service], scheduler.ledger.worked_ns(service));
            let cores = (used_ns as f64 - usage.used_ns as f64) / elapsed.as_nanos() as f64;
            let is_in_long_turn = scheduler.long_turns.running(service) > 0;
            let has_had_no_other = usage.has_long_turns && used_ns == usage.used_ns;
            *usage = Usage {
                used_ns,
                cores: usage.cores + weight * (cores - usage.cores),
                usual_cores: usage.usual_cores + slowly * (cores - usage.usual_cores),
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
