//! How long requests waited for the benchmark's handlers, by those handlers' own clock readings.
//!
//! A host reads the clock, refuses a request that has waited too long, and calls the handler. Its
//! own figure therefore cannot pass the limit. This one can, if the core stops in between.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::load::Lanes;
use crate::measure::Latencies;

/// Each doubling of the wait has `1 << PRECISION_BITS` buckets, as in [`Latencies`].
const PRECISION_BITS: u32 = 7;
/// No host has more cores.
const THREADS_MAX: usize = 64;

/// Counts of this process's waits, by bucket. They are atomic and have no lock, so that a thread
/// that stops while it reads them keeps no handler waiting.
static COUNTS: LazyLock<Lanes<Vec<AtomicU64>>> = LazyLock::new(|| {
    Lanes::new(THREADS_MAX, || (0..=bucket_of(u32::MAX)).map(|_| AtomicU64::new(0)).collect())
});

/// Allocates the counts, which the first handler would otherwise have to.
pub(super) fn prepare() {
    LazyLock::force(&COUNTS);
}

pub(super) fn record(wait: Duration) {
    let wait_us = wait.as_nanos().div_ceil(1000).try_into().unwrap_or(u32::MAX);
    COUNTS.own()[bucket_of(wait_us)].fetch_add(1, Relaxed);
}

/// All that this process has recorded so far.
pub(super) fn recorded() -> Latencies {
    let buckets = COUNTS.iter().flat_map(|counts| counts.iter().enumerate());
    let counts = buckets.map(|(bucket, count)| (lowest_us_in(bucket), count.load(Relaxed)));
    counts.filter(|&(_, count)| count > 0).collect::<Vec<_>>().into()
}

fn bucket_of(wait_us: u32) -> usize {
    let shift = wait_us.max(1).ilog2().saturating_sub(PRECISION_BITS);
    ((shift << PRECISION_BITS) + (wait_us >> shift)) as usize
}

fn lowest_us_in(bucket: usize) -> u64 {
    let shift = (bucket >> PRECISION_BITS).saturating_sub(1);
    ((bucket - (shift << PRECISION_BITS)) as u64) << shift
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_buckets_lose_nothing_that_a_report_would_show() {
        for wait_us in (0..3000).chain((3000..50_000_000).step_by(99_991)) {
            let shown = |wait_us| Latencies::from(vec![(wait_us, 1)]).recorded_quantiles();
            assert_eq!(shown(lowest_us_in(bucket_of(wait_us))), shown(wait_us.into()));
        }
    }
}
