//! Which pages a caller refuses by itself while a method's servers stay overloaded.
//!
//! A refusal costs a server nearly as much as an answer, so refusals alone cannot end an overload.
//! Every caller hears the same loads and ranks pages alike, so they all give up the same pages, and
//! those that are left are whole. The share that is given up follows the integral of the error:
//!
//! ```text
//! target      = LOAD_REFUSING at a share of 0, falling to LOAD_TARGET at SHEDDING_DEEP
//! d(share)/dt = SHEDDING_A_SECOND × clamp((mean load − target) / (1 − target), −1, 1)
//! ```

use std::time::Duration;

use crate::Time;
use crate::support::Dated;
use crate::tuning::{
    LOAD_MEMORY, LOAD_REFUSING, LOAD_TARGET, MEAN_RESPONSES, SHEDDING_A_SECOND, SHEDDING_DEEP,
    SHEDDING_MAX, STEERING_MEMORY,
};

#[derive(Default)]
pub(super) struct Shedding {
    /// The mean of the loads that the method's servers have reported.
    load: Dated,
    /// The integral. It is dated when it last changed, which it does only during an overload.
    share: Dated,
}

impl Shedding {
    /// `highest` is the largest share among all the origin's methods.
    pub(super) fn note_load(&self, now: Time, load: f32, highest: &Dated) {
        let (mean, gap) = self.load.get(now);
        // A report is a mean over the server's memory, and speaks for no longer than that.
        let span = gap.min(LOAD_MEMORY / 2);
        let weight = span.div_duration_f32(LOAD_MEMORY).max(1.0 / MEAN_RESPONSES);
        let mean = mean + (load - mean) * weight;
        self.load.set(now, mean);
        let share = falling(&self.share, now, LOAD_MEMORY);
        let target =
            LOAD_REFUSING - (LOAD_REFUSING - LOAD_TARGET) * (share / SHEDDING_DEEP).min(1.0);
        let error = ((mean - target) / (1.0 - target)).max(-1.0);
        // A method that is still busy, even with pages shed, stays in the overload with the others.
        let is_involved = mean > LOAD_TARGET / 2.0
            && self.part(now) > 0.0
            && falling(highest, now, Duration::ZERO) > 0.0;
        if share > 0.0 || error > 0.0 || is_involved {
            let after = |time: Duration| {
                (share + SHEDDING_A_SECOND * error * time.as_secs_f32()).clamp(0.0, SHEDDING_MAX)
            };
            self.share.set(now, after(span));
            // Loads lag what callers do, so what is shed looks that far ahead. This damps the loop.
            highest.set(now, falling(highest, now, Duration::ZERO).max(after(LOAD_MEMORY / 2)));
        }
    }

    pub(super) fn load(&self, now: Time) -> f32 {
        self.load.faded(now, STEERING_MEMORY)
    }

    pub(super) fn has_spare_room(&self, now: Time) -> bool {
        self.load(now) <= LOAD_TARGET
    }

    /// How much of the highest share it sheds. A method leaves an overload slowly, so that the
    /// others can make room for its calls.
    fn part(&self, now: Time) -> f32 {
        1.0 - self.share.get(now).1.div_duration_f32(8 * STEERING_MEMORY)
    }

    /// A page that has lost its calls to one overloaded method is not worth another's time. So all
    /// methods that have lately been overloaded shed the `highest` share. The others shed nothing,
    /// or a flood would cost its neighbours their calls.
    pub(super) fn sheds(&self, now: Time, priority: u8, highest: &Dated) -> bool {
        let part = self.part(now);
        part > 0.0
            && f32::from(priority) + 1.0 < 256.0 * part * falling(highest, now, Duration::ZERO)
    }
}

/// A share, which falls as fast as it can once there has been no news for `grace`.
fn falling(share: &Dated, now: Time, grace: Duration) -> f32 {
    let (share, age) = share.get(now);
    (share - SHEDDING_A_SECOND * age.saturating_sub(grace).as_secs_f32()).max(0.0)
}
