//! Which log positions a proxy had heard of by when, from which its late writes take their bases.

use std::time::Duration;

use crate::Time;

/// Thinning leaves at most about three quarters of this.
const POSITIONS_MAX: usize = 128;
/// A position may seem to have been heard later by this part of its age, or by the least step.
const AGE_PARTS: u32 = 4;
const STEP_MIN: Duration = Duration::from_millis(2);
/// No shard remembers for longer.
const AGE_MAX: Duration = Duration::from_secs(300);
/// A stall's writes come without a longer break.
const PIN_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Trail {
    /// Oldest first, each with when it was first heard of.
    heard: Vec<(Time, u64)>,
    /// The earliest time that is being asked about, and until when that holds.
    pin: (Time, Time),
}

impl Trail {
    pub(super) fn note(&mut self, position: u64, now: Time) {
        if self.heard.last().is_some_and(|last| position <= last.1) {
            return;
        }
        self.heard.push((now, position));
        if self.heard.len() >= POSITIONS_MAX {
            self.thin(now);
        }
    }

    /// Keeps the position of this time, however long its stall's writes take to be read.
    pub(super) fn pin(&mut self, time: Time, now: Time) {
        if time <= self.pin.0 || self.pin.1 < now {
            self.pin = (time, now + PIN_TIME);
        }
    }

    /// A position that stood for long is kept, and so is the last before an outage.
    fn thin(&mut self, now: Time) {
        let mut kept = Vec::<(Time, u64)>::with_capacity(POSITIONS_MAX);
        for pair in self.heard.windows(2) {
            let (next_at, age) = (pair[1].0, now.saturating_sub(pair[1].0));
            let is_needed = |last: &(Time, u64)| last.0 + STEP_MIN.max(age / AGE_PARTS) < next_at;
            let is_pinned = (pair[0].0..next_at).contains(&self.pin.0);
            if is_pinned || age < AGE_MAX && kept.last().is_none_or(is_needed) {
                kept.push(pair[0]);
            }
        }
        kept.extend(self.heard.last());
        self.heard = kept;
    }

    /// One that had been heard of by then, or zero.
    pub(super) fn position_by(&self, time: Time) -> u64 {
        let heard = &self.heard[..self.heard.partition_point(|it| it.0 <= time)];
        heard.last().map_or(0, |last| last.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_small_and_keeps_the_position_at_which_an_outage_began() {
        let (mut trail, at) = (Trail::default(), Time::from_millis);
        (1..=600_000).for_each(|ms| trail.note(ms, at(ms)));
        (601_000..603_000).for_each(|ms| trail.note(ms, at(ms)));
        assert!(trail.heard.len() < POSITIONS_MAX);
        assert_eq!(trail.position_by(at(600_500)), 600_000);
        for ms in (400_000..600_000u64).step_by(777) {
            let lag_ms = ms.checked_sub(trail.position_by(at(ms))).expect("it was heard by then");
            assert!(lag_ms < (603_000 - ms) / 2, "{lag_ms} ms at {ms}");
        }
    }
}
