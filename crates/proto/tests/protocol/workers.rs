//! Workers whose queues a test sets by hand, or one core that has a queue of its own.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::time::Duration;

use oncue_proto::{Claim, Commitment, MethodId, Target, Workers};

pub(crate) const READ: MethodId = MethodId::new("first", "read");
pub(crate) const WRITE: MethodId = MethodId::new("first", "write");
pub(crate) const OTHER_READ: MethodId = MethodId::new("second", "read");

const USE_MEMORY_US: f32 = 2000.0;

#[derive(Default)]
pub(crate) struct FakeWorkers {
    start_in_us: [AtomicU64; 2],
    claims: AtomicI64,
    pub(crate) is_plain: AtomicBool,
    pub(crate) runs_at_once: AtomicBool,
    /// The time that each service has lately had of one core, which is its share. It fades.
    used_us: Mutex<[f32; 2]>,
    /// Zero stands for any number of cores.
    cost_ns: AtomicU64,
    /// By commitment.
    claimed_ns: [AtomicU64; 4],
}

impl FakeWorkers {
    pub(crate) fn set_start_us(&self, method: MethodId, micros: u64) {
        self.start_in_us[self.find(method, false).unwrap().service].store(micros, Relaxed);
    }

    /// Leaves one core, which each request holds for this long.
    pub(crate) fn set_cost_us(&self, micros: u64) {
        self.cost_ns.store(1000 * micros, Relaxed);
    }

    pub(crate) fn add_used_us(&self, method: MethodId, micros: u64) {
        self.used_us.lock().unwrap()[self.find(method, false).unwrap().service] += micros as f32;
    }

    pub(crate) fn note_run(&self, claim: &Claim) {
        self.used_us.lock().unwrap()[claim.target.service] += claim.cost_ns as f32 / 1000.0;
    }

    pub(crate) fn pass(&self, time: Duration) {
        let kept = (-time.as_secs_f32() * 1e6 / USE_MEMORY_US).exp();
        self.used_us.lock().unwrap().iter_mut().for_each(|used| *used *= kept);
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

    fn start_in(&self, target: Target, behind: Commitment) -> Duration {
        let ahead_ns = self.claimed_ns[behind as usize..].iter().map(|it| it.load(Relaxed)).sum();
        Duration::from_micros(self.start_in_us[target.service].load(Relaxed))
            + Duration::from_nanos(ahead_ns)
    }

    fn soonest_start_in(&self, target: Target) -> Duration {
        self.start_in(target, Commitment::Deferred)
    }

    fn least_wait(&self, _: Target) -> Duration {
        Duration::from_nanos(self.claimed_ns.iter().map(|it| it.load(Relaxed)).sum())
    }

    fn cost(&self, _: Target) -> Duration {
        Duration::from_nanos(self.cost_ns.load(Relaxed))
    }

    fn is_brief(&self, target: Target) -> bool {
        (1..=30).contains(&self.cost(target).as_micros())
    }

    fn is_plain(&self, _: Target) -> bool {
        self.is_plain.load(Relaxed)
    }

    fn runs_at_once(&self, _: Target) -> bool {
        self.runs_at_once.load(Relaxed)
    }

    fn interval(&self, target: Target) -> Duration {
        self.cost(target)
    }

    fn fullness(&self, target: Target) -> Option<f32> {
        if self.start_in_us[target.service].load(Relaxed) > 0 {
            return Some(1.0);
        }
        Some((self.used_us.lock().unwrap()[target.service] / USE_MEMORY_US).min(1.0))
    }

    fn claim(&self, lane: usize, target: Target, commitment: Commitment) -> Claim {
        self.claims.fetch_add(1, Relaxed);
        let cost_ns = self.cost_ns.load(Relaxed);
        self.claimed_ns[commitment as usize].fetch_add(cost_ns, Relaxed);
        Claim { lane, target, commitment, requests: 1, cost_ns }
    }

    fn resize(&self, claim: &mut Claim, requests: u32) {
        let cost_ns = self.cost_ns.load(Relaxed) * u64::from(requests);
        let change_ns = cost_ns.wrapping_sub(std::mem::replace(&mut claim.cost_ns, cost_ns));
        self.claimed_ns[claim.commitment as usize].fetch_add(change_ns, Relaxed);
    }

    fn release(&self, claim: Claim) {
        self.claimed_ns[claim.commitment as usize].fetch_sub(claim.cost_ns, Relaxed);
        self.claims.fetch_sub(1, Relaxed);
    }
}
