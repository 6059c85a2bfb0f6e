//! What a server's saves take at least, judged so that a stall is not taken for a slow disk.
//!
//! The attempts that are open together all meet the same stall, so they count as one *wave*. A gate
//! with few writers may remember its last wave for seconds. See journal/stamps-and-rests.md.

use std::time::Duration;

use crate::Time;

const WAVES: usize = 3;

/// The quickest save of each of the last waves, the latest first.
#[derive(Default)]
pub(super) struct Quickest {
    of_waves: [Duration; WAVES],
    /// An attempt that was sent from then on begins a new wave.
    wave_seen_at: Time,
}

impl Quickest {
    pub(super) fn note_save(&mut self, sent_at: Time, now: Time) {
        if sent_at >= self.wave_seen_at {
            self.of_waves.rotate_right(1);
            (self.of_waves[0], self.wave_seen_at) = (Duration::MAX, now);
        }
        self.of_waves[0] = self.of_waves[0].min(now.saturating_sub(sent_at));
    }

    pub(super) fn are_all_over(&self, time: Duration) -> bool {
        self.of_waves.iter().all(|&took| took > time)
    }
}
