//! Workers whose queues a test sets by hand.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::time::Duration;

use oncue_proto::{Claim, Commitment, MethodId, Target, Workers};

pub(crate) const READ: MethodId = MethodId::new("first", "read");
pub(crate) const WRITE: MethodId = MethodId::new("first", "write");
pub(crate) const OTHER_READ: MethodId = MethodId::new("second", "read");

#[derive(Default)]
pub(crate) struct FakeWorkers {
    start_in_us: [AtomicU64; 2],
    claims: AtomicI64,
    pub(crate) is_short: AtomicBool,
}

impl FakeWorkers {
    pub(crate) fn set_start_us(&self, method: MethodId, micros: u64) {
        self.start_in_us[self.find(method, false).unwrap().service].store(micros, Relaxed);
    }

    pub(crate) fn open_claims(&self) -> i64 {
        self.claims.load(Relaxed)
    }
}

impl Workers for FakeWorkers {
    fn find(&self, id: MethodId, _: bool) -> Option<Target> {
        let method = [READ, WRITE, OTHER_READ].iter().position(|&known| known == id)?;
        Some(Target { service: method / 2, method, is_write: id == WRITE })
    }

    fn catalogue(&self) -> String {
        "two services".into()
    }

    fn start_in(&self, target: Target, _: Commitment) -> Duration {
        Duration::from_micros(self.start_in_us[target.service].load(Relaxed))
    }

    fn is_short_of_cores(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    fn claim(&self, lane: usize, target: Target, commitment: Commitment) -> Claim {
        self.claims.fetch_add(1, Relaxed);
        Claim { lane, target, commitment, cost_ns: 0 }
    }

    fn release(&self, _: Claim) {
        self.claims.fetch_sub(1, Relaxed);
    }
}
