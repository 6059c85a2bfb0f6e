//! Ties log time to a machine's clocks, so that it can be told again after the process has ended.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// What a machine's clocks showed at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostClocks {
    /// Names the origin of the monotonic clock. Readings can be compared only if it is the same.
    pub boot: u64,
    /// The clock that replicas are given as `now`.
    pub monotonic: Time,
    /// The wall clock, from 1970. It may be wrong, and may jump either way.
    pub wall: Duration,
}

impl HostClocks {
    /// What they show at another moment, unless the wall clock is set in between.
    pub fn at(self, monotonic: Time) -> Self {
        let wall = self.wall.saturating_add(monotonic).saturating_sub(self.monotonic);
        Self { monotonic, wall, ..self }
    }
}

/// A log time, and what one machine's clocks showed then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Date {
    /// That of the leader whose clock gave the log time.
    pub(crate) term: u64,
    pub(crate) log_time: Duration,
    pub(crate) clocks: HostClocks,
}

impl Date {
    /// Whether the monotonic clock has run ever since, so that no wall clock is needed.
    pub(crate) fn is_of_boot(self, now: HostClocks) -> bool {
        self.clocks.boot == now.boot && self.clocks.monotonic <= now.monotonic
    }

    /// `None` if that rests on a wall clock which has plainly gone back.
    pub(crate) fn log_time_at(self, now: HostClocks) -> Option<Duration> {
        let age = match self.is_of_boot(now) {
            true => now.monotonic - self.clocks.monotonic,
            false => now.wall.checked_sub(self.clocks.wall)?,
        };
        Some(self.log_time.saturating_add(age))
    }
}
