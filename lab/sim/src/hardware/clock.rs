//! A host's monotonic clock, with an origin and a speed of its own.

use oncue_proto::Time;
use rand::Rng;

use crate::NEVER;

const MILLION: u64 = 1_000_000;

/// Longer than any run, and short enough that the arithmetic below cannot overflow.
const HORIZON_NS: u64 = 1 << 43;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin_ns: u64,
    /// What it advances by in a million nanoseconds.
    speed: u64,
}

impl Clock {
    pub(crate) fn new(drift_max_ppm: i64, random: &mut impl Rng) -> Self {
        let drift_ppm = random.random_range(-drift_max_ppm..=drift_max_ppm);
        Self {
            origin_ns: random.random_range(1 << 32..1 << 50),
            speed: MILLION.saturating_add_signed(drift_ppm),
        }
    }

    pub(crate) fn read(self, now_ns: u64) -> Time {
        Time::from_nanos(self.origin_ns + now_ns * self.speed / MILLION)
    }

    /// The first instant at which it reads `time` or later.
    pub(crate) fn reaches(self, time: Time) -> u64 {
        match time.as_nanos().saturating_sub(self.origin_ns) {
            HORIZON_NS.. => NEVER,
            elapsed_ns => (elapsed_ns * MILLION).div_ceil(self.speed),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn a_timer_fires_neither_early_nor_late() {
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..1000 {
            let clock = Clock::new(50_000, &mut random);
            let time = Time::from_nanos(clock.origin_ns + random.random_range(2..1 << 40));
            let at_ns = clock.reaches(time);
            assert!(clock.read(at_ns - 1) < time && time <= clock.read(at_ns));
            assert_eq!(clock.reaches(Time::NEVER), NEVER);
        }
    }
}
