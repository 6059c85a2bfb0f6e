//! Whether this host has lately been sending reads elsewhere.
//!
//! A deflection costs a send at the very host that has no time for one. A queue report is too
//! short-lived to prevent it, since in a large fleet a caller is away for tens of milliseconds. But
//! what takes a host's cores tends to last or to come back, so callers are told that too.

use std::time::Duration;

use crate::Time;

const RECENT_READS: f32 = 24.0;

/// A peak is remembered for long enough that most callers hear of it.
const HALF_LIFE: Duration = Duration::from_millis(35);

/// One lane's view. Each sees a fair sample of its host's reads, so none is shared.
#[derive(Default)]
pub(super) struct Strain {
    /// Of the recent reads that could move, the share that were deflected.
    recent_share: f32,
    peak_share: f32,
    peak_at: Time,
}

impl Strain {
    pub(super) fn note_kept(&mut self) {
        // It stops short of zero, near which floats are slow.
        if self.recent_share > 0.001 {
            self.recent_share -= self.recent_share / RECENT_READS;
        }
    }

    pub(super) fn note_deflected(&mut self, now: Time) {
        self.recent_share += (1.0 - self.recent_share) / RECENT_READS;
        if self.recent_share > self.faded_share(now) {
            (self.peak_share, self.peak_at) = (self.recent_share, now);
        }
    }

    /// The faded peak, in 255ths.
    pub(super) fn level(&self, now: Time) -> u8 {
        (255.0 * self.faded_share(now)) as u8
    }

    fn faded_share(&self, now: Time) -> f32 {
        let age = now - self.peak_at;
        if age > 8 * HALF_LIFE {
            return 0.0;
        }
        self.peak_share * (-age.div_duration_f32(HALF_LIFE)).exp2()
    }
}
