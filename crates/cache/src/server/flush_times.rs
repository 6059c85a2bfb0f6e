//! How long one flush usually takes on this disk.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const KEPT: usize = 15;
/// An idle disk is not judged by how it once was.
const AGE_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct FlushTimes {
    /// The latest first, each with when it ended.
    latest: Mutex<VecDeque<(Instant, Duration)>>,
    /// For the engines, which must not wait for that lock.
    usual_ns: AtomicU64,
}

impl FlushTimes {
    pub(super) fn note(&self, took: Duration, now: Instant) {
        let mut latest = self.latest.lock();
        latest.truncate(KEPT - 1);
        latest.push_front((now, took));
        drop(latest);
        self.usual_ns.store(self.recent(now).unwrap_or(took).as_nanos() as u64, Relaxed);
    }

    /// The median as of the last flush.
    pub(super) fn usual(&self) -> Duration {
        Duration::from_nanos(self.usual_ns.load(Relaxed))
    }

    /// The median, unless there has been no flush of late.
    pub(super) fn recent(&self, now: Instant) -> Option<Duration> {
        let is_recent = |&(at, took): &(Instant, Duration)| (now < at + AGE_MAX).then_some(took);
        let mut times = Vec::from_iter(self.latest.lock().iter().filter_map(is_recent));
        times.sort_unstable();
        times.get(times.len().saturating_sub(1) / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_slow_flushes_and_old_ones_count_for_nothing() {
        let (times, now, ms) = (FlushTimes::default(), Instant::now(), Duration::from_millis);
        [1, 90, 1, 1, 90].into_iter().for_each(|took| times.note(ms(took), now));
        assert_eq!(times.usual(), ms(1));
        (0..KEPT).for_each(|_| times.note(ms(25), now));
        assert_eq!((times.recent(now), times.recent(now + AGE_MAX)), (Some(ms(25)), None));
    }
}
