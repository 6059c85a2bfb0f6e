//! What one turn of a method costs, learned from its runs and never declared by a sender.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use crate::tuning::{
    FIRST_COST, HALF_WAIT, MEAN_OF_RUNS, MERGE_WINDOW, OUTLIER_FACTOR, PLAIN_RUNS_IN_A_ROW,
    REVIEW_EVERY,
};

/// Where a turn stands in its call. The default is for a call that has only the one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Course {
    /// How many turns came before it.
    pub earlier_turns: u32,
    /// How long those took together.
    pub earlier_time: Duration,
    /// How long the last of those took.
    pub last_turn: Duration,
    /// The longest that two of them in a row have each taken.
    pub longest_twice: Duration,
    /// Whether the handler now waits, and will have another.
    pub goes_on: bool,
}

impl Course {
    /// That of the next turn, if this one `took` so long.
    pub fn after(self, took: Duration) -> Self {
        Self {
            earlier_turns: self.earlier_turns.saturating_add(1),
            earlier_time: self.earlier_time + took,
            last_turn: took,
            longest_twice: self.longest_twice.max(self.last_turn.min(took)),
            goes_on: false,
        }
    }
}

/// A moving mean, which all cores share. It starts as the plain mean of the first runs. After
/// those, one run is learned from in each review's worth of work, so that a cheap method's mean
/// stays in every core's cache.
pub(crate) struct Cost {
    mean_ns: AtomicU64,
    first_runs: AtomicU32,
    /// How many runs in a row have been far under the mean, if that is more than brief.
    quick_runs: AtomicU32,
    /// The least that any run has taken.
    least_ns: AtomicU64,
    /// Whether there has been a long run since a call ended that was not long itself. After a mere
    /// stall that lasts only until the next call has run.
    has_turned_slow: AtomicBool,
    /// How many calls in a row have ended in one turn that was not long.
    plain_runs: AtomicU32,
}

impl Cost {
    pub(crate) fn new() -> Self {
        Self {
            mean_ns: AtomicU64::new(FIRST_COST.as_nanos() as u64),
            first_runs: AtomicU32::new(0),
            quick_runs: AtomicU32::new(0),
            least_ns: AtomicU64::new(u64::MAX),
            has_turned_slow: AtomicBool::new(false),
            plain_runs: AtomicU32::new(0),
        }
    }

    pub(crate) fn mean_ns(&self) -> u64 {
        self.mean_ns.load(Relaxed)
    }

    /// Zero until there have been enough runs to go by.
    pub(crate) fn least_ns(&self) -> u64 {
        let is_known = self.first_runs.load(Relaxed) == MEAN_OF_RUNS - 1;
        if is_known { self.least_ns.load(Relaxed) } else { 0 }
    }

    /// Whatever a run takes beyond this is put down to a stall.
    pub(crate) fn longest_ns(&self) -> u64 {
        (OUTLIER_FACTOR * self.mean_ns()).max(HALF_WAIT.as_nanos() as u64)
    }

    /// A cheap method is seldom sampled, so its mean is slow to show this. Forecasts do not go by
    /// it: they would take a few slow calls for the cost of the hundreds of cheap ones that follow.
    pub(crate) fn has_turned_slow(&self) -> bool {
        self.has_turned_slow.load(Relaxed)
    }

    /// Whether it has run, and has lately neither waited nor been long.
    pub(crate) fn is_plain(&self) -> bool {
        self.plain_runs.load(Relaxed) >= PLAIN_RUNS_IN_A_ROW
    }

    /// Takes every run, but writes only if that changes something. A slow handler that awaits has
    /// short turns too, so only a whole call can show that its method is cheap again. And one that
    /// has had many short turns is not slow for having met a stall, but is if two in a row were
    /// long.
    pub(crate) fn note_run(&self, took: Duration, course: Course, short_max: Duration) {
        let so_far = course.after(took);
        let is_long_call = so_far.earlier_time > short_max.saturating_mul(so_far.earlier_turns)
            || so_far.longest_twice > short_max;
        let before = self.has_turned_slow();
        let after = match is_long_call {
            true if took > short_max => true,
            false if !course.goes_on => false,
            _ => before,
        };
        if after != before {
            self.has_turned_slow.store(after, Relaxed);
        }
        let is_plain = took <= short_max && !course.goes_on && course.earlier_turns == 0;
        let before = self.plain_runs.load(Relaxed);
        let after = if is_plain { (before + 1).min(PLAIN_RUNS_IN_A_ROW) } else { 0 };
        if after != before {
            self.plain_runs.store(after, Relaxed);
        }
    }

    /// Whether this run ends a slow spell. A mean would take hundreds of runs to forget one.
    fn has_turned_quick(&self, took_ns: u64) -> bool {
        let is_quick =
            self.mean_ns() > (OUTLIER_FACTOR * took_ns).max(MERGE_WINDOW.as_nanos() as u64);
        let before = self.quick_runs.load(Relaxed);
        let after = if is_quick { (before + 1) % PLAIN_RUNS_IN_A_ROW } else { 0 };
        if after != before {
            self.quick_runs.store(after, Relaxed);
        }
        is_quick && after == 0
    }

    /// `used_before_ns` is the work that its lane had done before this run. Sampling by that, and
    /// not by the run's own length, keeps long runs from counting more often.
    pub(crate) fn learn(&self, took_ns: u64, used_before_ns: u64) {
        if took_ns < self.least_ns.load(Relaxed) {
            self.least_ns.store(took_ns, Relaxed);
        }
        if self.has_turned_quick(took_ns) {
            self.first_runs.store(0, Relaxed);
        }
        let (mean_ns, runs) = (self.mean_ns(), self.first_runs.load(Relaxed));
        if runs == MEAN_OF_RUNS - 1 && used_before_ns % (REVIEW_EVERY.as_nanos() as u64) >= mean_ns
        {
            return;
        }
        // Two stalls would otherwise take a brief method's mean beyond brief. Its reads would then
        // need a send for each service, just when their host has a backlog.
        let is_settled = runs == MEAN_OF_RUNS - 1 && !self.has_turned_slow();
        let longest_ns = if is_settled { OUTLIER_FACTOR * mean_ns } else { self.longest_ns() };
        let sample_ns = took_ns.min(longest_ns);
        let sum_ns = mean_ns * u64::from(runs) + sample_ns;
        // Racing updates lose a sample, which is harmless.
        self.mean_ns.store((sum_ns / u64::from(runs + 1)).max(1), Relaxed);
        // A run that was cut down is known to be wrong, so it does not add to the mean's weight.
        if runs < MEAN_OF_RUNS - 1 && sample_ns == took_ns {
            self.first_runs.store(runs + 1, Relaxed);
        }
    }
}
