//! Estimates that cores share without a lock. Racing updates lose a sample, which is harmless.

use std::sync::atomic::Ordering::Relaxed;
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

/// A number, with the time at which it was set.
#[derive(Default)]
pub(crate) struct Dated(AtomicU64);

impl Dated {
    pub(crate) fn set(&self, now: Time, value: f32) {
        self.0.store(u64::from(now.wrapping_micros()) << 32 | u64::from(value.to_bits()), Relaxed);
    }

    /// The number and its age, which is the maximum if it was never set.
    pub(crate) fn get(&self, now: Time) -> (f32, Duration) {
        let packed = self.0.load(Relaxed);
        let age = Duration::from_micros(now.micros_from((packed >> 32) as u32).into());
        (f32::from_bits(packed as u32), if packed == 0 { Duration::MAX } else { age })
    }

    /// The number, falling in a straight line to zero at the age of `lifetime`.
    pub(crate) fn faded(&self, now: Time, lifetime: Duration) -> f32 {
        let (value, age) = self.get(now);
        value * (1.0 - age.div_duration_f32(lifetime)).max(0.0)
    }
}
