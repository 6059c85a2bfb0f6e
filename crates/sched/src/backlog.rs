//! A queue that a method has beyond the cores, such as the one for a disk.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use oncue_proto::Commitment;

use crate::ledger::COMMITMENTS;

/// What a method whose handler only hands its request on says of the queue that it then joins.
/// Grants pace the method by it, and the method has a cutoff of its own.
#[derive(Debug, Default)]
pub struct Backlog {
    wait_ns: AtomicU64,
    interval_ns: AtomicU64,
    /// The requests that have yet to be handed on, by commitment.
    coming: [AtomicI64; COMMITMENTS.len()],
}

impl Backlog {
    /// A request that was handed on now would `wait` this much longer than at an idle host, and one
    /// is finished in each `interval` while there is a queue.
    pub fn set(&self, wait: Duration, interval: Duration) {
        self.wait_ns.store(wait.as_nanos() as u64, Relaxed);
        self.interval_ns.store(interval.as_nanos() as u64, Relaxed);
    }

    pub(crate) fn interval(&self) -> Duration {
        Duration::from_nanos(self.interval_ns.load(Relaxed))
    }

    pub(crate) fn add(&self, commitment: Commitment, requests: i64) {
        self.coming[commitment as usize].fetch_add(requests, Relaxed);
    }

    pub(crate) fn start_in(&self, behind: Commitment) -> Duration {
        let ahead: i64 = self.coming[behind as usize..].iter().map(|it| it.load(Relaxed)).sum();
        Duration::from_nanos(self.wait_ns.load(Relaxed)) + self.interval() * ahead.max(0) as u32
    }
}
