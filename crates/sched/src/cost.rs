//! What one turn of a method costs, learned from its runs and never declared by a sender.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

const FIRST_GUESS_NS: u64 = 10_000;
const MEAN_MIN_NS: u64 = 500;

/// A run counts for at most this, or eight times the mean: a longer one is more likely a stalled
/// core than the handler. A method that really is slower is still learned, step by step.
const TRUSTED_NS: u64 = 400_000;

/// The mean is over about this many runs. Until there have been as many, it is over all of them.
const MEAN_OF_RUNS: u32 = 32;

/// After those first runs one is learned from in about this much of a method's work, so that a
/// cheap method's mean stays in every core's cache.
const SAMPLE_EVERY_NS: u64 = 1 << 18;

/// A moving mean, which all cores share.
pub(crate) struct Cost {
    mean_ns: AtomicU64,
    first_runs: AtomicU32,
}

impl Cost {
    pub(crate) fn new() -> Self {
        Self { mean_ns: AtomicU64::new(FIRST_GUESS_NS), first_runs: AtomicU32::new(0) }
    }

    pub(crate) fn mean_ns(&self) -> u64 {
        self.mean_ns.load(Relaxed)
    }

    /// `used_before_ns` is the work that its lane had done before this run. Sampling by that, and
    /// not by the run's own length, keeps long runs from counting more often.
    pub(crate) fn learn(&self, took_ns: u64, used_before_ns: u64) {
        let (mean_ns, runs) = (self.mean_ns(), self.first_runs.load(Relaxed));
        if runs == MEAN_OF_RUNS - 1 && used_before_ns % SAMPLE_EVERY_NS >= mean_ns {
            return;
        }
        let sample_ns = took_ns.min(TRUSTED_NS.max(8 * mean_ns));
        let sum_ns = mean_ns * u64::from(runs) + sample_ns;
        // Racing updates lose a sample, which is harmless.
        self.mean_ns.store(MEAN_MIN_NS.max(sum_ns / u64::from(runs + 1)), Relaxed);
        // A run that was cut down is known to be wrong, so it does not add to the mean's weight.
        if runs < MEAN_OF_RUNS - 1 && sample_ns == took_ns {
            self.first_runs.store(runs + 1, Relaxed);
        }
    }
}
