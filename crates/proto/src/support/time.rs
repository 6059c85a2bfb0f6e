//! Time as a plain number, so that a simulator can supply it.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of a monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

const STAMP_NS: u64 = 16_000;

impl Time {
    /// Before every other time.
    pub const ZERO: Self = Self(0);
    /// After every other time.
    pub const NEVER: Self = Self(u64::MAX);

    /// The time `nanos` after the clock's origin.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// Nanoseconds since the clock's origin.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    /// In the units of a stamp, without wrapping.
    pub(crate) fn in_stamps(self) -> u64 {
        self.0 / STAMP_NS
    }

    /// A stamp for the wire, in units of 16 µs. It wraps about once a second.
    pub(crate) fn stamp(self) -> u16 {
        self.in_stamps() as u16
    }

    /// The time since such a stamp. Rounding can put an echoed one a unit ahead.
    pub(crate) fn since_stamp(self, stamp: u16) -> Duration {
        let units = self.stamp().wrapping_sub(stamp) as i16;
        Duration::from_nanos(units.max(0) as u64 * STAMP_NS)
    }
}

/// `Duration`'s own multiplication rounds exactly, which takes ten times as long.
#[inline]
pub(crate) fn scale(duration: Duration, factor: f32) -> Duration {
    Duration::from_nanos((nanos(duration) as f64 * f64::from(factor)) as u64)
}

#[inline]
fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Time {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;

    #[inline]
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(nanos(duration)))
    }
}

/// Saturates at zero: two cores' readings can reach one place in either order.
impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}
