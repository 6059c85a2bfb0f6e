//! The gap that a [`Gate`](super::Gate) leaves between large attempts when one place is too many.
//!
//! One such attempt is the work of hundreds of small ones, so a few callers with one each can flood
//! a server. Its usher cannot give them turns: most of their time is over before they are whole,
//! and many never are. So each caller spaces its own out, and its small writes pass meanwhile.

use std::time::Duration;

use super::pace::{GAIN, Sample, Sign};
use super::usher::REST_MAX;
use crate::{PAUSE, Time};

/// An attempt is large if it is given this long for its size, which is for 40 KiB.
const LARGE_SIZE_TIME: Duration = Duration::from_millis(1);
/// Even a slow save takes this share off the gap, so a server that is only slow keeps none.
const EASING_MIN: f32 = 1.0 / 32.0;
/// A gap fades while its turn goes unused, and is gone after this long.
const MEMORY: Duration = Duration::from_secs(1);

pub(super) fn is_large(size_time: Duration) -> bool {
    size_time >= LARGE_SIZE_TIME
}

#[derive(Default)]
pub(super) struct Spacing {
    gap: Duration,
    sent_at: Time,
    widened_at: Time,
}

impl Spacing {
    pub(super) fn is_due(&self, now: Time) -> bool {
        self.sent_at + self.gap <= now
    }

    pub(super) fn note_sent(&mut self, now: Time) {
        let unused = now.saturating_sub(self.sent_at + self.gap);
        self.gap = self.gap.mul_f32(1.0 - unused.div_duration_f32(MEMORY).min(1.0));
        self.sent_at = now;
    }

    /// Takes the end of a large attempt, whose time was `load` times what it should be. A gap
    /// begins only at a gate that `is_shut` down to one place, when an attempt fails, or is slow
    /// while the gate `is_full`.
    pub(super) fn learn(
        &mut self,
        sample: Sample,
        load: f32,
        (is_shut, is_full): (bool, bool),
        now: Time,
    ) {
        let took = now.saturating_sub(sample.sent_at);
        let widen = |by: f32| self.gap.max(took).mul_f32(1.0 + by).min(REST_MAX);
        let gap = match sample.sign {
            _ if self.gap.is_zero() && !is_shut => return,
            Sign::Saved(_) if is_full && load > 1.0 => widen(GAIN / 2.0),
            Sign::Saved(_) => {
                // A long gap brings few answers, so each must count for more.
                let gain = GAIN.max(self.gap.div_duration_f32(REST_MAX));
                self.gap.mul_f32(1.0 - EASING_MIN.max(gain * (1.0 - load)))
            }
            // Attempts that were open together fail together, and count as one.
            _ if sample.sent_at < self.widened_at => return,
            Sign::Silence => widen(1.0),
            // One slow turn of its engine is enough for this, so it says less.
            Sign::SentBack(_) => widen(GAIN / 2.0),
            Sign::Crowded(_) | Sign::Unstarted => widen(GAIN),
            Sign::Answered(_) => return,
        };
        if gap > self.gap {
            self.widened_at = now;
        }
        // A gate's timer is no finer.
        self.gap = if gap < PAUSE { Duration::ZERO } else { gap };
    }
}
