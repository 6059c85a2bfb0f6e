//! A histogram that any thread can add to.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use oncue::Times;

/// Counts of times, for [`Page::histogram`](super::Page::histogram).
pub struct Durations {
    counts: Box<[AtomicU64]>,
    sum_ns: AtomicU64,
}

impl Default for Durations {
    fn default() -> Self {
        Self { counts: Times::default().counts.map(AtomicU64::new).into(), sum_ns: 0.into() }
    }
}

impl Durations {
    /// Counts one more.
    pub fn record(&self, time: Duration) {
        self.counts[Times::bounds().take_while(|&bound| bound < time).count()]
            .fetch_add(1, Relaxed);
        self.sum_ns.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    /// All that it has counted.
    pub fn read(&self) -> Times {
        let counts = std::array::from_fn(|bucket| self.counts[bucket].load(Relaxed));
        Times { counts, sum_ns: self.sum_ns.load(Relaxed) }
    }
}
