//! One service, whose queue is as long as the input says.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU16};
use std::time::Duration;

use oncue_proto::{Claim, Commitment, MethodId, Target, Workers};

pub(super) const READ: MethodId = MethodId { service: 1, method: 0 };
pub(super) const WRITE: MethodId = MethodId { service: 1, method: 1 };

#[derive(Default)]
pub(super) struct Service {
    pub(super) start_us: AtomicU16,
    pub(super) claims: AtomicI64,
}

impl Workers for Service {
    fn find(&self, id: MethodId, _: bool) -> Option<Target> {
        let (method, is_write) = (id.method as usize, id == WRITE);
        let target = Target { service: 0, method, is_write };
        [READ, WRITE].contains(&id).then_some(target)
    }

    fn catalogue(&self) -> String {
        "one service".into()
    }

    fn start_in(&self, _: Target, _: Commitment) -> Duration {
        Duration::from_micros(self.start_us.load(Relaxed).into())
    }

    fn soonest_start_in(&self, target: Target) -> Duration {
        self.start_in(target, Commitment::Deferred)
    }

    fn cost(&self, _: Target) -> Duration {
        Duration::from_micros(100)
    }

    fn is_brief(&self, target: Target) -> bool {
        (1..=30).contains(&self.cost(target).as_micros())
    }

    /// So the input chooses these too.
    fn is_plain(&self, _: Target) -> bool {
        !self.start_us.load(Relaxed).is_multiple_of(4)
    }

    fn runs_at_once(&self, _: Target) -> bool {
        self.start_us.load(Relaxed) % 2 == 1
    }

    fn interval(&self, target: Target) -> Duration {
        self.cost(target)
    }

    fn fullness(&self, _: Target) -> Option<f32> {
        Some(0.0)
    }

    fn claim(&self, lane: usize, target: Target, commitment: Commitment) -> Claim {
        self.claims.fetch_add(1, Relaxed);
        Claim { lane, target, commitment, requests: 1, cost_ns: 0 }
    }

    fn resize(&self, _: &mut Claim, _: u32) {}

    fn release(&self, _: Claim) {
        assert!(self.claims.fetch_sub(1, Relaxed) > 0);
    }
}
