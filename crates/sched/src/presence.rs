//! How much of a core is really ours.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::{Claim, Time};

use crate::tuning::{AVAILABILITY_MEMORY, HALF_WAIT, REVIEW_EVERY};

/// What one core tells the [`Reviewer`](crate::Reviewer). Only that core writes it.
pub struct Presence {
    missed_at_ns: AtomicU64,
    /// The bits of an `f64` from 0 to 1.
    availability: AtomicU64,
    /// The service and the cost of the claim that it is running, as two halves.
    running: AtomicU64,
    /// All the time for which it has had nothing to do, doubled. While it has nothing the lowest
    /// bit is set, and the time at which that began has been taken off.
    idle_ns: AtomicU64,
}

impl Default for Presence {
    fn default() -> Self {
        let availability = 1.0_f64.to_bits().into();
        Self { missed_at_ns: u64::MAX.into(), availability, running: 0.into(), idle_ns: 1.into() }
    }
}

impl Presence {
    /// Says when the core should next be heard from; [`Time::NEVER`] while it sleeps.
    #[inline]
    pub fn expect_back_at(&self, at: Time) {
        self.missed_at_ns.store((at + HALF_WAIT).as_nanos(), Relaxed);
    }

    /// Says which claim the core is running, if any.
    #[inline]
    pub fn note_running(&self, claim: Option<&Claim>) {
        let pack = |it: &Claim| (it.target.service as u64) << 32 | it.cost_ns.min(u32::MAX.into());
        self.running.store(claim.map_or(0, pack), Relaxed);
    }

    /// Says whether the core has had nothing to do since `at`.
    #[inline]
    pub fn note_idle(&self, at: Time, is_idle: bool) {
        let before = self.idle_ns.load(Relaxed);
        if (before & 1 == 1) != is_idle {
            let change = if is_idle { at.as_nanos().wrapping_neg() } else { at.as_nanos() };
            self.idle_ns.store((before ^ 1).wrapping_add(change << 1), Relaxed);
        }
    }

    /// A clock that runs while the core has nothing to do.
    pub(crate) fn idle_ns(&self, now: Time) -> i64 {
        let idle = self.idle_ns.load(Relaxed);
        idle.wrapping_add((idle & 1) * (now.as_nanos() << 1)) as i64 >> 1
    }

    /// The work of `service` that has gone missing with this core.
    pub(crate) fn stuck_ns(&self, now: Time, service: usize) -> u32 {
        let running = self.running.load(Relaxed);
        if self.is_missed(now) && (running >> 32) as usize == service { running as u32 } else { 0 }
    }

    /// Whether it is a review later than it said. That says little of one core, and much of many.
    pub(crate) fn is_overdue(&self, now: Time) -> bool {
        self.is_missed(now + (HALF_WAIT - REVIEW_EVERY))
    }

    pub(crate) fn is_missed(&self, now: Time) -> bool {
        now.as_nanos() > self.missed_at_ns.load(Relaxed)
    }

    /// Says that the core's thread `ran` for only part of the time that it was `awake`.
    pub fn note_sample(&self, ran: Duration, awake: Duration) {
        let before = f64::from_bits(self.availability.load(Relaxed));
        let sample = ran.div_duration_f64(awake).min(1.0);
        // A long stall is over by the time it is sampled, so it never outweighs the past.
        let weight = awake.div_duration_f64(AVAILABILITY_MEMORY).min(0.5);
        self.availability.store((before + weight * (sample - before)).to_bits(), Relaxed);
    }

    /// From 0 to 1. A core that has stalled cannot say so, but it can be missed.
    pub fn availability(&self, now: Time) -> f64 {
        if self.is_missed(now) { 0.0 } else { f64::from_bits(self.availability.load(Relaxed)) }
    }
}
