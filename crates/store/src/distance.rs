//! How far away another server is, for the timers that wait for it.
//!
//! Only waits follow it, and never a lease. Those count from a question's sending on the asker's
//! own clock, so two servers need not agree on their distance, and a wrong one costs only time.

use std::time::Duration;

/// The longest round trip between a shard's servers that is provided for.
pub const ROUND_TRIP_MAX: Duration = Duration::from_millis(100);

/// So many in a row must be long, which no stall or loss makes them.
const TRIPS_KEPT: usize = 8;

/// The times that the latest exchanges with a server took. It counts as near until they are known.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trips {
    latest: [Duration; TRIPS_KEPT],
    least: Duration,
}

impl Trips {
    /// Of a server of which only this one is known.
    pub(crate) fn all(took: Duration) -> Self {
        Self { latest: [took; TRIPS_KEPT], least: took }
    }

    pub(crate) fn note(&mut self, took: Duration) {
        self.latest.rotate_right(1);
        self.latest[0] = took;
        self.least = self.latest.into_iter().fold(took, Duration::min);
    }

    pub(crate) fn least(&self) -> Duration {
        self.least
    }
}
