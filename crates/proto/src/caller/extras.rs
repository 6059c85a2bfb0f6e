//! The budgets for what a call sends beyond its first attempt: retries, hedges, early probes and
//! moves.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU32};

use crate::Time;

/// Each call earns one unit, so extras are at most 5% of calls.
const UNITS_AN_EXTRA: i32 = 20;

/// A move costs the fleet an announcement and a refusal, but no handler. So a quarter of calls may.
const UNITS_A_MOVE: i32 = 4;

/// A call that was refused outright would leave a hole in its page, so its move may be on credit.
const MOVES_DEBT_MAX: i32 = 100 * UNITS_A_MOVE;

/// What even a caller that has been idle may spend.
const STANDING: i32 = 3 * UNITS_AN_EXTRA;

/// Enough for a busy caller to move whole pages off a replica that has just died.
const SAVED_MAX: i32 = 300 * UNITS_AN_EXTRA;

/// Savings fade, or thousands of quiet callers would hold a storm between them.
const SAVINGS_HALF_LIFE_US: f32 = 400_000.0;

/// Debts fade too, but slowly: what is forgiven can be spent again, by each of those callers.
const DEBT_HALF_LIFE_US: f32 = 2_000_000.0;
const FADE_EVERY_US: u32 = 50_000;

/// The budget for retries, hedges and early probes of one method.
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
            let fade = |units| {
                let half_life_us = if units > 0 { SAVINGS_HALF_LIFE_US } else { DEBT_HALF_LIFE_US };
                Some((units as f32 * (-(elapsed_us as f32) / half_life_us).exp2()) as i32)
            };
            let _ = self.units.fetch_update(Relaxed, Relaxed, fade);
        }
        let _ = self.units.fetch_update(Relaxed, Relaxed, |it| (it < SAVED_MAX).then_some(it + 1));
    }

    pub(super) fn take(&self) -> bool {
        self.spend(UNITS_AN_EXTRA, STANDING)
    }

    fn spend(&self, price: i32, debt_max: i32) -> bool {
        let spend = |units| Some(units - price).filter(|&left| left >= -debt_max);
        self.units.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }
}

/// The budget for taking a refused call to a replica that it has not tried.
#[derive(Default)]
pub(super) struct Moves(Extras);

impl Moves {
    pub(super) fn earn(&self, now: Time) {
        self.0.earn(now);
    }

    /// Whether a server may be invited to deflect a read.
    pub(super) fn may_invite(&self) -> bool {
        self.0.units.load(Relaxed) > -STANDING
    }

    /// A deflection was invited, so it is followed whatever the debt.
    pub(super) fn take(&self, was_invited: bool) -> bool {
        self.0.spend(UNITS_A_MOVE, if was_invited { i32::MAX / 2 } else { MOVES_DEBT_MAX })
    }
}
