//! Turns the kernel's stamps of arrival into monotonic times. They are by the wall clock, which may
//! have been stepped since.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use nix::time::ClockId;
use oncue_proto::Time;

/// A step of the wall clock can make a datagram seem older by about this much.
const RENEW_EVERY: Duration = Duration::from_micros(100);

/// Both clocks at one moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Clocks {
    pub(crate) at: Time,
    /// How far the wall clock is ahead. Only a step changes it.
    lead_ns: i64,
}

/// The clocks when a socket or a ring was last found empty. All that is in it has come since.
///
/// Its halves may be from two such times, which does no harm, since each holds by itself.
pub(crate) struct Emptied {
    at_ns: AtomicU64,
    lead_ns: AtomicI64,
}

impl Clocks {
    pub(crate) fn new(at: Time, wall: Duration) -> Self {
        Self { at, lead_ns: (wall.as_nanos() as i64).wrapping_sub(at.as_nanos() as i64) }
    }

    /// For a later read. In this order, a stall between the readings makes none of its arrivals
    /// look older, as if the clock had been stepped back.
    pub(crate) fn read() -> Self {
        let wall = super::read(ClockId::CLOCK_REALTIME);
        Self::new(super::now(), wall)
    }

    /// When a datagram came, if its socket was empty at `self`, and it was read just before `now`.
    ///
    /// It was stamped by the wall clock as that was then, or as it is now. After a step only one of
    /// those puts it between the two, unless the step was shorter than that gap. If both do, it is
    /// taken for the older, so that nothing starts late.
    pub(crate) fn arrival(self, stamp: Duration, now: Self) -> Time {
        let by = |clocks: Self| (stamp.as_nanos() as i64).saturating_sub(clocks.lead_ns).max(0);
        let [old, new] = [self, now].map(|clocks| Time::from_nanos(by(clocks) as u64));
        // A datagram is stamped a moment before it is queued, so it may lie just outside.
        let rank = |at: Time| ((self.at - at).max(at - now.at), at);
        let (_, at) = rank(old).min(rank(new));
        if at > now.at { self.at } else { at }
    }
}

impl Emptied {
    pub(crate) fn new() -> Self {
        let Clocks { at, lead_ns } = Clocks::read();
        Self { at_ns: AtomicU64::new(at.as_nanos()), lead_ns: AtomicI64::new(lead_ns) }
    }

    /// What it holds, and the clocks to [set](Self::set) if a read that follows empties its source.
    /// An older reading is as true, so they are seldom read.
    pub(crate) fn before_read(&self, now: Time) -> (Clocks, Option<Clocks>) {
        let since = self.get();
        (since, (now - since.at >= RENEW_EVERY).then(Clocks::read))
    }

    fn get(&self) -> Clocks {
        let at = Time::from_nanos(self.at_ns.load(Relaxed));
        Clocks { at, lead_ns: self.lead_ns.load(Relaxed) }
    }

    pub(crate) fn set(&self, clocks: Clocks) {
        self.at_ns.store(clocks.at.as_nanos(), Relaxed);
        self.lead_ns.store(clocks.lead_ns, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    /// The wait of a datagram that came at 10 ms, to a socket that was empty at 0 and is read at
    /// 30. The wall clock is stepped by the first amount before it comes, and the second after.
    fn wait_ms(step_before_ms: i64, step_after_ms: i64) -> u128 {
        let at = |ms: i64| Time::ZERO + Duration::from_millis((9 * HOUR_MS + ms) as u64);
        let wall = |ms: i64| Duration::from_millis((500_000 * HOUR_MS + ms) as u64);
        let now = Clocks::new(at(30), wall(30 + step_before_ms + step_after_ms));
        let arrival = Clocks::new(at(0), wall(0)).arrival(wall(10 + step_before_ms), now);
        (now.at - arrival).as_millis()
    }

    #[test]
    fn a_wait_is_exact_on_either_side_of_a_step_either_way() {
        for step_ms in [0, 31, -31, HOUR_MS, -HOUR_MS, 10_000 * HOUR_MS, -10_000 * HOUR_MS] {
            assert_eq!([wait_ms(step_ms, 0), wait_ms(0, step_ms)], [20, 20], "{step_ms} ms");
        }
    }

    #[test]
    fn a_step_too_short_to_place_makes_no_wait_shorter() {
        for step_ms in -30..=30 {
            let waits = [wait_ms(step_ms, 0), wait_ms(0, step_ms)];
            assert!(waits.iter().all(|wait| (20..=30).contains(wait)), "{step_ms} ms: {waits:?}");
        }
    }

    #[test]
    fn a_datagram_between_two_long_steps_counts_as_late() {
        assert!(wait_ms(HOUR_MS, -HOUR_MS) >= 30 && wait_ms(-HOUR_MS, HOUR_MS) >= 30);
    }
}
