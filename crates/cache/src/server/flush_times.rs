//! How long one flush usually takes on this disk, and what a stamp costs there.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Enough to hold several stalls with the quick flushes between them.
const KEPT: usize = 128;
/// The median is of the latest few, so that it follows a change quickly.
const MEDIAN_OF: usize = 15;
/// A stamp delays about this many batches, on a disk that is never idle.
const BATCHES_HELD_UP: u32 = 2;
/// An idle disk is not judged by how it once was.
const AGE_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct FlushTimes {
    /// The latest first, each with when it ended.
    latest: Mutex<VecDeque<(Instant, Duration)>>,
    /// For the engines, which must not wait for that lock.
    usual_ns: AtomicU64,
    busy_percent: AtomicU64,
}

impl FlushTimes {
    pub(super) fn note(&self, took: Duration, now: Instant) {
        let mut latest = self.latest.lock();
        latest.truncate(KEPT - 1);
        latest.push_front((now, took));
        drop(latest);
        self.usual_ns.store(self.median(now).unwrap_or(took).as_nanos() as u64, Relaxed);
        let (times, span) = self.recent(now, MEDIAN_OF);
        // A lone flush fills all of its own span.
        let busy = self.usual() * times.len().saturating_sub(1) as u32;
        let percent = (100 * busy.as_nanos()).checked_div(span.as_nanos()).unwrap_or(0);
        self.busy_percent.store(percent.min(100) as u64, Relaxed);
    }

    /// What a stamp costs the writes: its own flush, and on a busy disk that time again for the
    /// batches that then queue behind it. See journal/stamps-and-rests.md.
    pub(super) fn cost_of_stamp(&self) -> Duration {
        let held_up_percent = BATCHES_HELD_UP * self.busy_percent.load(Relaxed) as u32;
        self.usual() * (100 + held_up_percent) / 100
    }

    /// The median as of the last flush.
    fn usual(&self) -> Duration {
        Duration::from_nanos(self.usual_ns.load(Relaxed))
    }

    /// The flush that writes must expect, unless there has been none of late. A stall is one flush
    /// among several quick ones, but if stalls fill much of the time, many writes arrive in one.
    pub(super) fn met_by_writes(&self, now: Instant) -> Option<Duration> {
        let (mut times, span) = self.recent(now, KEPT);
        // A sound disk has a slow flush now and then.
        times.pop();
        let mut filled = Duration::ZERO;
        let stall = times.into_iter().rev().find(|&took| {
            filled += took;
            // A save with a stamp is noted as one flush, of half its time.
            4 * filled >= span
        });
        self.median(now).max(stall)
    }

    fn median(&self, now: Instant) -> Option<Duration> {
        let (times, _) = self.recent(now, MEDIAN_OF);
        times.get(times.len().saturating_sub(1) / 2).copied()
    }

    /// The latest flushes, the shortest first, and the time from the first's start to the last's
    /// end.
    fn recent(&self, now: Instant, count: usize) -> (Vec<Duration>, Duration) {
        let is_recent = |&(at, _): &(Instant, Duration)| now < at + AGE_MAX;
        let flushes =
            Vec::from_iter(self.latest.lock().iter().copied().take(count).filter(is_recent));
        let ends = flushes.first().zip(flushes.last());
        let span = ends.map_or(Duration::ZERO, |(last, first)| last.0 - first.0 + first.1);
        let mut times = Vec::from_iter(flushes.into_iter().map(|(_, took)| took));
        times.sort_unstable();
        (times, span)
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
        assert_eq!(
            (times.met_by_writes(now), times.met_by_writes(now + AGE_MAX)),
            (Some(ms(25)), None)
        );
    }

    #[test]
    fn a_stamp_costs_more_than_its_flush_only_on_a_busy_disk() {
        let cost_us = |(flushes, every_ms): (u32, u64)| {
            let (times, start) = (FlushTimes::default(), Instant::now());
            let ends = (0..flushes).map(|it| start + it * Duration::from_millis(every_ms));
            ends.for_each(|now| times.note(Duration::from_millis(1), now));
            times.cost_of_stamp().as_micros()
        };
        assert_eq!([(1, 1), (50, 200), (50, 2), (50, 1)].map(cost_us), [1000, 1000, 1960, 2860]);
    }

    #[test]
    fn writes_meet_stalls_that_fill_most_of_the_time_although_most_flushes_are_quick() {
        let ms = Duration::from_millis;
        let met_ms = |stalls: usize, rest_ms: u64| {
            let (times, mut now) = (FlushTimes::default(), Instant::now());
            for took in [1, 1, 1, 60, 1, 1, 1].repeat(stalls) {
                now += ms(rest_ms + took);
                times.note(ms(took), now);
            }
            assert_eq!(times.usual(), ms(1));
            times.met_by_writes(now).unwrap().as_millis()
        };
        assert_eq!([met_ms(10, 0), met_ms(1, 0), met_ms(10, 40)], [60, 1, 1]);
    }
}
