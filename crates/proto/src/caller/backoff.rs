//! How often a session may probe once a call is long overdue.
//!
//! Loss and congestion look alike to one call. But a path that only loses still brings some answers
//! in time, and a congested one brings none, and probes keep it congested. So a session probes less
//! and less often until an answer comes in time that no probe can have brought (Karn's rule).

use std::time::Duration;

use crate::Time;

const GAP_MIN: Duration = Duration::from_millis(1);
const GAP_MAX: Duration = Duration::from_millis(128);

/// The gap after three rounds with no timely answer between them.
const CONGESTED_GAP: Duration = Duration::from_millis(4);

/// A session that has had no cause to probe for this long starts afresh.
const MEMORY: Duration = Duration::from_millis(500);

/// Probes that fall due this close together mostly share a datagram, and count as one.
const ROUND: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct Backoff {
    probed_at: Time,
    gap: Duration,
    /// Without this the path is not congested but dead, or the server's lane is stuck.
    has_late_answer: bool,
}

impl Backoff {
    pub(super) fn take(&mut self, now: Time) -> bool {
        let since = now - self.probed_at;
        if since >= self.gap.max(ROUND) {
            self.gap =
                if since > MEMORY { GAP_MIN } else { (2 * self.gap).clamp(GAP_MIN, GAP_MAX) };
            self.probed_at = now;
        }
        now - self.probed_at < ROUND
    }

    pub(super) fn is_congested(&self, now: Time) -> bool {
        self.has_late_answer && self.gap >= CONGESTED_GAP && now - self.probed_at <= MEMORY
    }

    pub(super) fn note_answer(&mut self, is_timely: bool) {
        self.has_late_answer = !is_timely;
        if is_timely {
            self.gap = Duration::ZERO;
        }
    }
}
