//! A count that many cores add to, each in a cache line of its own.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use oncue_sync::thread_stripe;

const STRIPES: usize = 64;

pub(super) struct Tally(Box<[CachePadded<AtomicU64>]>);

impl Default for Tally {
    fn default() -> Self {
        Self((0..STRIPES).map(|_| CachePadded::default()).collect())
    }
}

impl Tally {
    #[inline]
    pub(super) fn add_one(&self) {
        self.0[thread_stripe() % STRIPES].fetch_add(1, Relaxed);
    }

    pub(super) fn sum(&self) -> u64 {
        self.0.iter().map(|stripe| stripe.load(Relaxed)).sum()
    }
}
