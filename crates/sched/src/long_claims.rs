//! The claims of long calls, counted as calls. The ledger has them too, but only as time.
//!
//! A sum of time cannot say whether a core is free. Seven calls that were each claimed at 11 ms
//! look like eight once their method's mean has fallen to 9.6, and one such call looks like a long
//! queue to a cheap method of the same service.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use oncue_proto::{Claim, Commitment, LONG_CALL};

use crate::ledger::COMMITMENTS;

/// Some long calls, and the time that is claimed for them.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct LongWork {
    calls: i64,
    ns: i64,
}

impl LongWork {
    /// Nothing, unless each of the `calls` is long.
    pub(crate) fn of(calls: u32, ns: u64) -> Self {
        let is_long = ns >= LONG_CALL.as_nanos() as u64 * u64::from(calls);
        if is_long { Self { calls: calls.into(), ns: ns as i64 } } else { Self::default() }
    }

    /// With `other` added so many `times`.
    pub(crate) fn plus(self, times: i64, other: Self) -> Self {
        Self { calls: self.calls + times * other.calls, ns: self.ns + times * other.ns }
    }

    /// When a request of `cost_ns` would start on so many `cores`, behind `work_ns` of which this
    /// is a part. It starts when one core is free, not when all are.
    pub(crate) fn start_ns(self, work_ns: f32, cores: f32, cost_ns: f32) -> f32 {
        let (others, calls, long_ns) = (cores.ceil() - 1.0, self.calls as f32, self.ns as f32);
        if calls <= 0.0 {
            (work_ns - others * cost_ns) / cores
        } else if calls <= others {
            (work_ns - long_ns - (others - calls) * cost_ns) / (cores - calls).max(1.0)
        } else {
            (work_ns - others * long_ns / calls) / cores
        }
    }
}

#[derive(Default)]
struct Sum {
    calls: AtomicI64,
    ns: AtomicI64,
}

impl Sum {
    fn get(&self) -> LongWork {
        LongWork { calls: self.calls.load(Relaxed), ns: self.ns.load(Relaxed) }
    }
}

/// One service's. Only long calls write here, so the others find it in their caches.
#[derive(Default)]
pub(crate) struct LongClaims {
    by_commitment: CachePadded<[Sum; COMMITMENTS.len()]>,
    /// The part of the committed ones that is in the hands of missing cores.
    stuck: Sum,
}

impl LongClaims {
    /// Counts a claim in with a `sign` of 1, and out with -1.
    pub(crate) fn count(&self, claim: &Claim, sign: i64) {
        let LongWork { calls, ns } = LongWork::of(claim.requests, claim.cost_ns);
        if calls > 0 {
            let sum = &self.by_commitment[claim.commitment as usize];
            sum.calls.fetch_add(sign * calls, Relaxed);
            sum.ns.fetch_add(sign * ns, Relaxed);
        }
    }

    pub(crate) fn set_stuck(&self, stuck: LongWork) {
        if self.stuck.get() != stuck {
            self.stuck.calls.store(stuck.calls, Relaxed);
            self.stuck.ns.store(stuck.ns, Relaxed);
        }
    }

    /// Those that are at least as sure as `behind`, and are not stuck.
    pub(crate) fn ahead(&self, behind: Commitment) -> LongWork {
        let sums = self.by_commitment[behind as usize..].iter();
        sums.fold(LongWork::default(), |all, it| all.plus(1, it.get())).plus(-1, self.stuck.get())
    }
}
