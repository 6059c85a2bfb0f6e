//! How long a save would take on this disk if a shard had to depend on it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const KEPT: usize = 15;
/// An idle disk is not judged by how it once was.
const AGE_MAX: Duration = Duration::from_secs(10);

/// The times of the latest batches, each with a stamp's.
#[derive(Default)]
pub(super) struct SaveTimes(VecDeque<(Instant, Duration)>);

impl SaveTimes {
    pub(super) fn note(&mut self, took: Duration, had_stamp: bool, now: Instant) {
        self.0.truncate(KEPT - 1);
        // Without the third disk, every save waits for a stamp too.
        self.0.push_front((now, if had_stamp { took } else { 2 * took }));
    }

    /// The median, unless there has been no save of late.
    pub(super) fn usual(&self, now: Instant) -> Option<Duration> {
        let recent = self.0.iter().filter(|(at, _)| now < *at + AGE_MAX);
        let mut times = Vec::from_iter(recent.map(|(_, took)| *took));
        times.sort_unstable();
        times.get(times.len().saturating_sub(1) / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_slow_saves_and_old_ones_count_for_nothing() {
        let (mut times, now, ms) = (SaveTimes::default(), Instant::now(), Duration::from_millis);
        [1, 90, 1, 90, 1].into_iter().for_each(|took| times.note(ms(took), true, now));
        assert_eq!(times.usual(now), Some(ms(1)));
        (0..KEPT).for_each(|_| times.note(ms(25), false, now));
        assert_eq!((times.usual(now), times.usual(now + AGE_MAX)), (Some(ms(50)), None));
    }
}
