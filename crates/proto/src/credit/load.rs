//! The one signal that tells a burst from an overload.
//!
//! A service's *load* is the share of recent time in which it had a queue. A page brings all its
//! work at once, so the length of a queue says little: an idle server can have ten milliseconds of
//! it. But an idle server's queue goes away, and an overloaded one's does not.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::support::{Dated, Gauge};
use crate::tuning::{LOAD_MEMORY, MEAN_RESPONSES, QUEUE_PRESENT_SHARE, STEERING_MEMORY};
use crate::{Settings, Time};

/// What a host's lanes share about one service.
#[derive(Default)]
pub(crate) struct ServiceState {
    load: Dated,
    /// The wait that the last sample saw, in seconds.
    last_wait: Gauge,
    /// How much longer than predicted its deferred requests have lately waited, less one.
    slowdown: Dated,
    /// When the service's cores would have started all that was granted, had it come at once.
    granted_until_ns: AtomicU64,
}

impl ServiceState {
    /// From 0 to 1, as of the last sample.
    pub(crate) fn load(&self, now: Time) -> f32 {
        self.load.get(now).0
    }

    /// Takes the wait of a request that has just come, unless the last sample is too recent.
    pub(crate) fn sample(&self, now: Time, settings: &Settings, wait: impl FnOnce() -> Duration) {
        let (load, gap) = self.load.get(now);
        let least = settings.core_wait_max.mul_f32(QUEUE_PRESENT_SHARE);
        if gap < least.min(LOAD_MEMORY / 8) {
            return;
        }
        let wait = Some(wait()).filter(|&wait| wait > least).unwrap_or_default();
        // A queue is known to have stood only for as long as the samples at each end waited. One
        // sample counts for a part of the memory at most, or a stall would pass for an overload.
        let known = Duration::from_secs_f32(self.last_wait.get()) + wait;
        let queued = gap.min(known).min(LOAD_MEMORY / 4);
        let decay = |time: Duration| (-time.div_duration_f32(LOAD_MEMORY)).exp();
        self.load.set(now, 1.0 - (1.0 - load * decay(gap - queued)) * decay(queued));
        self.last_wait.set(wait.as_secs_f32());
    }

    /// A prediction counts only the work that is already there. This is the factor for the prompt
    /// requests that will pass a deferred one, as lately measured.
    pub(crate) fn slowdown(&self, now: Time) -> f32 {
        1.0 + self.slowdown.faded(now, STEERING_MEMORY)
    }

    pub(crate) fn note_slowdown(&self, now: Time, ratio: f32) {
        // Deferred requests come by the hundred, and one burst should not decide this.
        let mean = self.slowdown(now) + (ratio - self.slowdown(now)) / (8.0 * MEAN_RESPONSES);
        self.slowdown.set(now, (mean - 1.0).max(0.0));
    }

    /// How far grants have run ahead of the rate at which the service starts requests.
    pub(crate) fn granted_ahead(&self, now: Time) -> Duration {
        Time::from_nanos(self.granted_until_ns.load(Relaxed)) - now
    }

    pub(crate) fn note_grant(&self, now: Time, interval: Duration) {
        super::book(&self.granted_until_ns, now, interval);
    }
}
