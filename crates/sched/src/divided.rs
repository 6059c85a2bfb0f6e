//! Methods whose requests are batches, which several cores share in short turns.
//!
//! A method's cost is that of one turn. A batch that waits must be claimed for all its turns, or a
//! long queue of them would look short, and an overload would never be worked off.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_proto::{Claim, Target};

use crate::Scheduler;

/// What follows a method's name in that of its batches.
pub const BATCH_SUFFIX: &str = "[]";

/// The mean is kept in so many parts of a turn, and moves by one part in this many with each batch.
const PARTS: u32 = 16;

/// The mean number of turns that one method's batches take.
pub(crate) struct Turns(CachePadded<AtomicU32>);

impl Turns {
    pub(crate) fn of(method: &str) -> Option<Box<Self>> {
        method.ends_with(BATCH_SUFFIX).then(|| Box::new(Self(AtomicU32::new(PARTS).into())))
    }
}

impl Scheduler {
    #[inline]
    fn turns(&self, target: Target) -> Option<&AtomicU32> {
        Some(&self.turns.get(target.method)?.as_ref()?.0)
    }

    /// Such work is never one core's alone, however much is claimed for it.
    #[inline]
    pub(crate) fn is_divided(&self, target: Target) -> bool {
        self.turns(target).is_some()
    }

    /// Learns from a batch that is about to start. Racing updates lose a sample, which is harmless.
    pub fn note_turns(&self, target: Target, turns: u32) {
        if let Some(mean) = self.turns(target) {
            let before = mean.load(Relaxed);
            mean.store(before - before / PARTS + turns.max(1), Relaxed);
        }
    }

    /// The core time that one request is expected to take.
    #[inline]
    pub(crate) fn request_ns(&self, target: Target) -> u64 {
        let turn_ns = self.costs[target.method].mean_ns();
        self.turns(target).map_or(turn_ns, |it| turn_ns * u64::from(it.load(Relaxed) / PARTS))
    }

    /// How long that is from its start to its answer, with all the host's cores.
    #[inline]
    pub(crate) fn span(&self, target: Target) -> Duration {
        let turn = self.cost(target);
        match self.is_divided(target) {
            true => {
                turn.max(Duration::from_nanos(self.request_ns(target) / self.pools.len() as u64))
            }
            false => turn,
        }
    }

    /// Makes a claim of a batch that has started one for so many `turns`. Any other stays as it is.
    pub fn claim_turns(&self, claim: &mut Claim, turns: u32) {
        if self.is_divided(claim.target) {
            let cost_ns = self.costs[claim.target.method].mean_ns() * u64::from(turns);
            let change_ns = cost_ns as i64 - std::mem::replace(&mut claim.cost_ns, cost_ns) as i64;
            self.ledger.add(claim.lane, claim.target.service, claim.commitment, change_ns);
        }
    }
}

#[cfg(test)]
mod tests {
    use oncue_proto::{Commitment, Workers};

    use super::*;
    use crate::{Lending, MethodSpec, ServiceSpec};

    #[test]
    fn a_batch_that_waits_is_claimed_for_all_its_turns_on_all_cores() {
        const TURN: Duration = Duration::from_micros(100);
        let methods = vec![MethodSpec { name: "rank[]", is_write: false }];
        let service = ServiceSpec { name: "model", guaranteed_cores: 0.0, methods };
        let scheduler = Scheduler::new(&[service], 4, Lending::Lent, Duration::from_millis(1));
        let target = Target { service: 0, method: 0, is_write: false };
        for _ in 0..200 {
            scheduler.note_turns(target, 40);
            scheduler.settle(scheduler.claim_turn(0, target), TURN);
        }
        assert_eq!([Workers::cost(&scheduler, target), scheduler.interval(target)], [10 * TURN; 2]);

        let claims = [(); 2].map(|()| scheduler.claim(0, target, Commitment::Deferred));
        assert_eq!(scheduler.start_in(target, Commitment::Deferred), 77 * TURN / 4);
        assert!(!scheduler.is_long(&claims[0]));
        claims.into_iter().for_each(|claim| scheduler.release(claim));

        let mut turn = scheduler.claim_turn(0, target);
        assert_eq!(Duration::from_nanos(turn.cost_ns), TURN);
        scheduler.claim_turns(&mut turn, 23);
        assert_eq!(scheduler.start_in(target, Commitment::Committed), 5 * TURN);
        scheduler.release(turn);
        assert!(scheduler.loads().all(|it| it.backlog.is_zero() && it.start_in.is_zero()));
    }
}
