//! The budget for what a call sends beyond its first attempt: retries, hedges and early probes.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU32};

use crate::Time;

/// Each call earns one unit, so extras are at most 5% of calls.
const UNITS_AN_EXTRA: i32 = 20;

/// What even a caller that has been idle may spend.
const STANDING: i32 = 3 * UNITS_AN_EXTRA;

/// Enough for a busy caller to move whole pages off a replica that has just died.
const SAVED_MAX: i32 = 300 * UNITS_AN_EXTRA;

/// Savings and debts both fade. Otherwise thousands of quiet callers, each with a small reserve,
/// would hold a storm between them.
const HALF_LIFE_US: f32 = 400_000.0;
const FADE_EVERY_US: u32 = 50_000;

#[derive(Default)]
pub(super) struct Extras {
    /// Earned less spent.
    units: AtomicI32,
    faded_at_us: AtomicU32,
}

impl Extras {
    pub(super) fn earn(&self, now: Time) {
        let elapsed_us = now.micros_from(self.faded_at_us.load(Relaxed));
        if elapsed_us >= FADE_EVERY_US {
            self.faded_at_us.store(now.wrapping_micros(), Relaxed);
            let kept = (-(elapsed_us as f32) / HALF_LIFE_US).exp2();
            let fade = |units| Some((units as f32 * kept) as i32);
            let _ = self.units.fetch_update(Relaxed, Relaxed, fade);
        }
        let _ = self.units.fetch_update(Relaxed, Relaxed, |it| (it < SAVED_MAX).then_some(it + 1));
    }

    pub(super) fn take(&self) -> bool {
        let spend = |units| Some(units - UNITS_AN_EXTRA).filter(|&left| left >= -STANDING);
        self.units.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }
}
