//! What one turn of a method costs, learned from its runs and never declared by a sender.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use crate::tuning::{FIRST_COST, HALF_WAIT, MEAN_OF_RUNS, OUTLIER_FACTOR, REVIEW_EVERY};

/// A moving mean, which all cores share. It starts as the plain mean of the first runs. After
/// those, one run is learned from in each review's worth of work, so that a cheap method's mean
/// stays in every core's cache.
pub(crate) struct Cost {
    mean_ns: AtomicU64,
    first_runs: AtomicU32,
    /// A bit for each lane whose last run was cut down. Lanes beyond the 64th share them.
    cut_lanes: AtomicU64,
}

impl Cost {
    pub(crate) fn new() -> Self {
        Self {
            mean_ns: AtomicU64::new(FIRST_COST.as_nanos() as u64),
            first_runs: AtomicU32::new(0),
            cut_lanes: AtomicU64::new(0),
        }
    }

    pub(crate) fn mean_ns(&self) -> u64 {
        self.mean_ns.load(Relaxed)
    }

    /// `used_before_ns` is the work that its lane had done before this run. Sampling by that, and
    /// not by the run's own length, keeps long runs from counting more often.
    ///
    /// One run that is far too long is likely a stall. A lane's second in a row is always learned
    /// from, or a cheap method that has turned slow would hold every core until it was sampled.
    pub(crate) fn learn(&self, took_ns: u64, used_before_ns: u64, lane: usize) {
        let (mean_ns, runs) = (self.mean_ns(), self.first_runs.load(Relaxed));
        let sample_ns = took_ns.min((OUTLIER_FACTOR * mean_ns).max(HALF_WAIT.as_nanos() as u64));
        let bit = 1 << (lane % 64);
        let (is_cut, was_cut) = (sample_ns < took_ns, self.cut_lanes.load(Relaxed) & bit != 0);
        if is_cut != was_cut {
            self.cut_lanes.fetch_xor(bit, Relaxed);
        }
        let is_sampled = used_before_ns % (REVIEW_EVERY.as_nanos() as u64) < mean_ns;
        if runs == MEAN_OF_RUNS - 1 && !is_sampled && !(is_cut && was_cut) {
            return;
        }
        let sum_ns = mean_ns * u64::from(runs) + sample_ns;
        // Racing updates lose a sample, which is harmless.
        self.mean_ns.store((sum_ns / u64::from(runs + 1)).max(1), Relaxed);
        // A run that was cut down is known to be wrong, so it does not add to the mean's weight.
        if runs < MEAN_OF_RUNS - 1 && !is_cut {
            self.first_runs.store(runs + 1, Relaxed);
        }
    }
}
