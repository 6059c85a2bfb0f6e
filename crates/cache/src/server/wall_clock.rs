//! Notices that the wall clock is set forward, as that of a restored image of memory has to be.

use std::time::{Duration, SystemTime};

use oncue_store::Time;

/// No machine is saved and restored in less.
const STEP_MIN: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct WallClock {
    /// The monotonic clock, and the wall clock just after it.
    last: Option<(Time, SystemTime)>,
}

impl WallClock {
    /// Whether it has been set forward since the last look.
    pub(super) fn has_stepped(&mut self, now: Time) -> bool {
        self.last.is_none_or(|(at, _)| at + LOOK_INTERVAL <= now)
            && self.take(now, SystemTime::now(), crate::now())
    }

    /// Takes a reading between two of the monotonic clock, so that no stall passes for a step.
    fn take(&mut self, before: Time, wall: SystemTime, after: Time) -> bool {
        let last = self.last.replace((before, wall));
        last.is_some_and(|(at, was)| was + after.saturating_sub(at) + STEP_MIN <= wall)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_step_forward_counts_and_no_stall_does() {
        let mut clock = WallClock::default();
        let mut take = |[before, wall, after]: [u64; 3]| {
            let wall = SystemTime::UNIX_EPOCH + Duration::from_secs(wall);
            clock.take(Time::from_millis(before * 1_000), wall, Time::from_millis(after * 1_000))
        };
        let stalls = [[0, 100, 0], [1, 105, 5], [6, 106, 9], [10, 110, 10]];
        assert_eq!(stalls.map(&mut take), [false; 4]);
        let steps = [[11, 50, 11], [12, 53, 12], [13, 54, 13]];
        assert_eq!(steps.map(&mut take), [false, true, false]);
    }
}
