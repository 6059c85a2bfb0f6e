//! Estimates that cores share without a lock. Racing updates lose a sample, which is harmless.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use crate::Time;

/// A number that starts at zero.
#[derive(Default)]
pub(crate) struct Gauge(AtomicU32);

impl Gauge {
    pub(crate) fn get(&self) -> f32 {
        f32::from_bits(self.0.load(Relaxed))
    }

    /// The number as a time. `Duration`'s own conversion rounds exactly, and takes far longer.
    pub(crate) fn seconds(&self) -> Duration {
        Duration::from_nanos((self.get() * 1e9) as u64)
    }

    /// Writes only a change, so that a steady value stays in every core's cache.
    pub(crate) fn set(&self, value: f32) {
        if self.get() != value {
            self.0.store(value.to_bits(), Relaxed);
        }
    }

    /// Moves `weight` of the way to `sample`, and returns the result.
    pub(crate) fn blend(&self, sample: f32, weight: f32) -> f32 {
        let value = self.get() + weight * (sample - self.get());
        self.set(if value.is_normal() { value } else { 0.0 });
        value
    }
}

/// A number, with the time at which it was set. That is a whole time, since a stamp that wrapped
/// would bring an old number back.
#[derive(Default)]
pub(crate) struct Dated {
    value: Gauge,
    /// One more than the time, so that zero means never.
    at_ns: AtomicU64,
}

impl Dated {
    pub(crate) fn set(&self, now: Time, value: f32) {
        self.value.set(value);
        // Whoever sees the new time must not take the old number for as new.
        self.at_ns.store(now.as_nanos().saturating_add(1), Release);
    }

    /// The number and its age, which is the maximum if it was never set.
    pub(crate) fn get(&self, now: Time) -> (f32, Duration) {
        let at_ns = self.at_ns.load(Acquire).checked_sub(1);
        (self.value.get(), at_ns.map_or(Duration::MAX, |at_ns| now - Time::from_nanos(at_ns)))
    }

    /// The number, falling in a straight line to zero at the age of `lifetime`.
    pub(crate) fn faded(&self, now: Time, lifetime: Duration) -> f32 {
        let (value, age) = self.get(now);
        value * (1.0 - age.div_duration_f32(lifetime)).max(0.0)
    }
}
