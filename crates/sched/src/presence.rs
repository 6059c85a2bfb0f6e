//! How much of a core is really ours.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::Time;

/// How far back the kernel's view of a core is remembered: a few of its time slices.
const AVAILABILITY_MEMORY: Duration = Duration::from_millis(10);

/// A core that is this much later than it said counts as gone.
const MISSED_AFTER: Duration = Duration::from_micros(500);

/// What one core tells the [`Reviewer`](crate::Reviewer). Only that core writes it.
pub struct Presence {
    missed_at_ns: AtomicU64,
    /// The bits of an `f64` from 0 to 1.
    availability: AtomicU64,
}

impl Default for Presence {
    fn default() -> Self {
        Self { missed_at_ns: u64::MAX.into(), availability: 1.0_f64.to_bits().into() }
    }
}

impl Presence {
    /// Says when the core should next be heard from; [`Time::NEVER`] while it sleeps.
    #[inline]
    pub fn expect_back_at(&self, at: Time) {
        self.missed_at_ns.store((at + MISSED_AFTER).as_nanos(), Relaxed);
    }

    /// Says that the core's thread `ran` for only part of the time that it was `awake`.
    pub fn note_sample(&self, ran: Duration, awake: Duration) {
        let before = f64::from_bits(self.availability.load(Relaxed));
        let sample = ran.div_duration_f64(awake).min(1.0);
        // A long stall is over by the time it is sampled, so it weighs no more than a slice.
        let weight = awake.div_duration_f64(AVAILABILITY_MEMORY).min(0.4);
        self.availability.store((before + weight * (sample - before)).to_bits(), Relaxed);
    }

    /// From 0 to 1. A core that has stalled cannot say so, but it can be missed.
    pub fn availability(&self, now: Time) -> f64 {
        let is_missed = now.as_nanos() > self.missed_at_ns.load(Relaxed);
        if is_missed { 0.0 } else { f64::from_bits(self.availability.load(Relaxed)) }
    }
}
