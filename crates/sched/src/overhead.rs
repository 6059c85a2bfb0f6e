//! How much of a busy core goes to its lanes, and so is not there for the requests that wait.

use std::time::Duration;

use crate::tuning::{AVAILABILITY_MEMORY, TAKE_OVER_AFTER};

/// One core's recent time, of the turns that it began with requests waiting.
///
/// The other turns say nothing of how fast a queue drains. A server that pages leave idle for two
/// thirds of the time spends a seventh of it on its lanes, but nearly half of each burst.
#[derive(Default)]
pub struct Overhead {
    has_backlog: bool,
    on_requests: Duration,
    on_lanes: Duration,
}

impl Overhead {
    /// Says that the core begins a turn.
    #[inline]
    pub fn begin_turn(&mut self, has_backlog: bool) {
        self.has_backlog = has_backlog;
    }

    /// Counts a stretch of that turn. A request is charged for its handler and its own send.
    #[inline]
    pub fn note(&mut self, time: Duration, is_charged: bool) {
        if self.has_backlog {
            *if is_charged { &mut self.on_requests } else { &mut self.on_lanes } += time;
        }
    }

    /// What a queue would have got of the time that the core `ran`, out of its time `awake` since
    /// it last asked. Without a backlog for a while, that is all of it.
    pub fn deduct(&mut self, ran: Duration, awake: Duration) -> Duration {
        let on_requests = self.on_requests + TAKE_OVER_AFTER;
        let share = on_requests.div_duration_f64(on_requests + self.on_lanes);
        let kept = (-awake.div_duration_f64(AVAILABILITY_MEMORY)).exp();
        (self.on_requests, self.on_lanes) =
            (self.on_requests.mul_f64(kept), self.on_lanes.mul_f64(kept));
        ran.mul_f64(share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_lanes_time_beside_a_backlog_is_deducted_and_it_is_soon_forgotten() {
        let (mut overhead, millis) = (Overhead::default(), Duration::from_millis);
        overhead.note(millis(8), false);
        assert_eq!(overhead.deduct(millis(10), millis(10)), millis(10));
        overhead.begin_turn(true);
        [true, false].into_iter().for_each(|is_charged| overhead.note(millis(2), is_charged));
        assert_eq!(overhead.deduct(millis(100), millis(100)).as_millis(), 51);
        assert_eq!(overhead.deduct(millis(100), millis(100)).as_millis(), 99);
    }
}
