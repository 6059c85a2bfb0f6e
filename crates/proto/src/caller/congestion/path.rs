//! What one session's round trips say of the queues between its two hosts.

use std::mem::replace;
use std::time::Duration;

use crate::Time;
use crate::tuning::{BASE_DELAY_MEMORY, BLOAT_PARTS, NEWS_MEMORY, QUEUE_NOISE, STANDING_FOR};

/// A queue is *present* after this many samples in a row, and can *stand* after the second number.
const STREAK_SAMPLES: (u8, u8) = (3, 5);

/// A path that has become longer rises once, and its jitter sets a few records more.
const BLOAT_RISES: u8 = 8;

/// Takes round trips from which both hosts have taken the time that they held the datagrams.
pub(in crate::caller) struct PathDelay {
    /// The least of this period and of the last, so that a path that has become longer is learned.
    least: [Duration; 2],
    period_ends_at: Time,
    /// How far the latest was over those.
    queue: Duration,
    streak: Streak,
    /// That of the session's latest call.
    timeout: Duration,
}

/// Samples in a row, each of which was over half of the highest. Jitter soon ends one, and so does
/// the end of a burst or a stall.
#[derive(Default)]
struct Streak {
    began_at: Time,
    length: Duration,
    highest: Duration,
    samples: u8,
    /// How many of them were clearly higher than all before.
    rises: u8,
    /// While it is a *step*, its first sample. A step comes all at once, and then grows by no more
    /// than jitter, as the delay of a new route does. A queue fills, or moves when callers shed.
    step: Option<Duration>,
}

impl Default for PathDelay {
    fn default() -> Self {
        Self {
            least: [Duration::MAX; 2],
            period_ends_at: Time::ZERO,
            queue: Duration::ZERO,
            streak: Streak::default(),
            timeout: Duration::MAX,
        }
    }
}

impl PathDelay {
    pub(in crate::caller) fn note_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Returns how much of the round trip was spent in queues.
    pub(super) fn add(&mut self, now: Time, round_trip: Duration) -> Duration {
        if now >= self.period_ends_at {
            (self.least, self.period_ends_at) =
                ([Duration::MAX, self.least[0]], now + BASE_DELAY_MEMORY);
        }
        self.least[0] = self.least[0].min(round_trip);
        // A longer path has more jitter.
        let least = self.least[0].min(self.least[1]);
        let before = replace(&mut self.queue, round_trip.saturating_sub(least + least / 8));
        let streak = &mut self.streak;
        if self.queue < QUEUE_NOISE || self.queue < streak.highest / 2 {
            *streak = Streak::default();
            return self.queue;
        }
        if streak.samples == 0 {
            (streak.began_at, streak.step) = (now, (before < self.queue / 4).then_some(self.queue));
        }
        streak.step = streak.step.filter(|&first| self.queue < first + first / 2);
        if self.queue > streak.highest + QUEUE_NOISE {
            (streak.highest, streak.rises) = (self.queue, streak.rises.saturating_add(1));
        }
        (streak.length, streak.samples) = (now - streak.began_at, streak.samples.saturating_add(1));
        if streak.step.is_some() && streak.length >= NEWS_MEMORY {
            (self.least, self.queue, self.streak) =
                ([round_trip; 2], Duration::ZERO, Streak::default());
        }
        self.queue
    }

    pub(super) fn has_queue(&self) -> bool {
        self.streak.samples >= STREAK_SAMPLES.0
    }

    /// Whether its queue has been as long and as steady as a full buffer is.
    pub(super) fn queue_stands(&self) -> bool {
        self.streak.samples >= STREAK_SAMPLES.1 && self.streak.length >= STANDING_FOR
    }

    /// Whether it was seen to fill. If not, the path may only have become longer.
    pub(super) fn queue_has_grown(&self) -> bool {
        self.streak.rises > 1 && self.streak.step.is_none()
    }

    /// Whether its queue has grown until it endangers deadlines. A deep buffer loses nothing first.
    pub(super) fn is_bloated(&self) -> bool {
        self.streak.rises >= BLOAT_RISES && self.queue_stands() && self.queue > self.queue_max()
    }

    pub(super) fn queue_max(&self) -> Duration {
        self.timeout / BLOAT_PARTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether its queue ever stood, and was ever bloated, in 100 ms of ten samples a millisecond.
    fn judge(round_trip_us: impl Fn(u64) -> u64) -> (bool, bool) {
        let mut path = PathDelay::default();
        path.note_timeout(Duration::from_millis(20));
        (0..1000).fold((false, false), |(stood, was_bloated), it| {
            path.add(Time::from_nanos(it * 100_000), Duration::from_micros(round_trip_us(it)));
            (stood || path.queue_stands(), was_bloated || path.is_bloated())
        })
    }

    #[test]
    fn a_full_buffer_stands_and_a_deep_one_is_bloated() {
        assert_eq!(judge(|it| 50 + (10 * it).min(500)), (true, false));
        assert_eq!(judge(|it| 50 + 10 * it), (true, true));
    }

    #[test]
    fn a_long_path_jitter_and_a_stall_are_no_queue() {
        assert_eq!(judge(|_| 30_000), (false, false));
        assert_eq!(judge(|it| 50 + it * 7919 % 800), (false, false));
        let stall = |it: u64| if it < 100 { 50 } else { 50 + 25_000_u64.saturating_sub(100 * it) };
        assert_eq!(judge(stall), (false, false));
    }

    #[test]
    fn a_path_that_becomes_longer_is_not_bloated_and_is_learned() {
        assert!(!judge(|it| if it < 100 { 50 } else { 10_000 + it * 7919 % 300 }).1);
        let mut path = PathDelay::default();
        let mut add = |periods, millis| {
            path.add(Time::ZERO + BASE_DELAY_MEMORY * periods, Duration::from_millis(millis))
        };
        assert_eq!([add(0, 1), add(1, 5), add(2, 5)].map(|it| it.as_millis()), [0, 3, 0]);
    }

    #[test]
    fn a_step_that_stays_is_soon_the_paths_own_and_a_queue_that_filled_is_not() {
        let queue_ms = |round_trip_us: fn(u64) -> u64| {
            let mut path = PathDelay::default();
            let add = |ms| {
                let round_trip = Duration::from_micros(round_trip_us(ms));
                path.add(Time::from_nanos(ms * 1_000_000), round_trip).as_millis()
            };
            let queues = Vec::from_iter((0..1000).map(add));
            [queues[200], queues[300], queues[999]]
        };
        assert_eq!(queue_ms(|ms| if ms < 10 { 50 } else { 6100 + ms * 7919 % 800 }), [6, 0, 0]);
        assert_eq!(queue_ms(|ms| 50 + (500 * ms).min(6100)), [6, 6, 6]);
    }
}
