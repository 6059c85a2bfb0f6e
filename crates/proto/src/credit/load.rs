//! The signal that tells a burst from an overload.
//!
//! A page brings all its work at once, so the length of a queue says little: an idle server can
//! have ten milliseconds of it. But an idle server's queue goes away, and an overloaded one's does
//! not. The *load* is the share of recent time in which there was a queue.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::support::Gauge;
use crate::tuning::{LOAD_GAP_MAX, LOAD_MEMORY, LOAD_SAMPLE_MAX, LOAD_TARGET};
use crate::{Settings, Time};

/// One look at a queue.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    /// The wait that it found.
    pub(crate) wait: Duration,
    /// The time since the last look.
    pub(super) gap: Duration,
    /// The time since the load was last over its target.
    pub(super) calm_for: Duration,
}

/// Lanes share it without a lock.
#[derive(Default)]
pub(super) struct Load {
    share: Gauge,
    /// The wait that the last sample found, in seconds.
    last_wait: Gauge,
    sampled_at_ns: AtomicU64,
    loaded_at_ns: AtomicU64,
    /// The share that the latest run of samples would make, if each found a queue that cost calls.
    unbroken: Gauge,
    /// Until when a queue is taken to cost calls.
    costly_until_ns: AtomicU64,
}

/// How much of a running mean is left after `time`.
pub(super) fn decay(time: Duration) -> f32 {
    (-time.div_duration_f32(LOAD_MEMORY)).exp()
}

impl Load {
    /// From 0 to 1, as of the last sample.
    pub(super) fn get(&self) -> f32 {
        self.share.get()
    }

    pub(super) fn quiet_for(&self, now: Time) -> Duration {
        now - Time::from_nanos(self.sampled_at_ns.load(Relaxed))
    }

    /// Says that the queue has cost a call its answer, which counts `until` then.
    pub(super) fn note_miss(&self, until: Time) {
        self.costly_until_ns.store(until.as_nanos(), Relaxed);
    }

    /// Takes the wait of a call that has just come, unless the last sample is too recent.
    pub(super) fn sample(
        &self,
        now: Time,
        settings: &Settings,
        wait: impl FnOnce() -> Duration,
    ) -> Option<Sample> {
        let least = settings.queue_target();
        let is_due = |at| now - Time::from_nanos(at) >= least.min(LOAD_SAMPLE_MAX);
        let claim = |at| is_due(at).then_some(now.as_nanos());
        let gap =
            now - Time::from_nanos(self.sampled_at_ns.fetch_update(Relaxed, Relaxed, claim).ok()?);
        let wait = Some(wait()).filter(|&wait| wait > least).unwrap_or_default();
        // A queue is known to have stood only at each end of the gap, for as long as the sample
        // there waited. One that the last sample found has faded since.
        let known = gap.min(LOAD_SAMPLE_MAX);
        let first = Duration::from_secs_f32(self.last_wait.get()).min(known);
        let last = wait.min(known - first);
        let with_queue = |share: f32, time| 1.0 - (1.0 - share) * decay(time);
        self.share.set(with_queue(with_queue(self.get(), first) * decay(gap - first - last), last));
        // Large pages come so seldom that most of each gap is unknown. If page after page finds a
        // queue, and calls are being lost to it, then it has stood in between too.
        let is_costly = !wait.is_zero() && now.as_nanos() < self.costly_until_ns.load(Relaxed);
        let unbroken = with_queue(self.unbroken.get(), gap.min(LOAD_GAP_MAX));
        self.unbroken.set(if is_costly { unbroken } else { 0.0 });
        self.share.set(self.get().max(self.unbroken.get()));
        self.last_wait.set(wait.as_secs_f32());
        if self.get() > LOAD_TARGET {
            self.loaded_at_ns.store(now.as_nanos(), Relaxed);
        }
        Some(Sample {
            wait,
            gap,
            calm_for: now - Time::from_nanos(self.loaded_at_ns.load(Relaxed)),
        })
    }
}
