//! Whether a round's large requests leave before the rest of it has been planned.
//!
//! They wait for a grant, so they gain that time. But their announcements then share no sends with
//! the small calls, which costs a tenth more sends at both ends. So they get it only from a round
//! that is slow to plan, on a host that has time to spare. See `journal/whole-pages.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;

use crate::Time;

/// A shorter round is planned in about the time that a second hand-over and its sends would take.
const CALLS_MIN: usize = 150;

/// About what a call takes of a builder's link, and of all its cores together.
const TIME_A_CALL: Duration = Duration::from_nanos(1250);

/// When a client's long rounds so far will have left.
#[derive(Default)]
pub(in crate::client) struct HeadStart(CachePadded<AtomicU64>);

impl HeadStart {
    /// Counts a round of so many `calls`, and says whether it gives one.
    pub(super) fn is_given(&self, now: Time, calls: usize) -> bool {
        let time = TIME_A_CALL * calls.min(u16::MAX.into()) as u32;
        // A host that is faster than reckoned must not seem to fall ever further behind.
        let book = |at| Some((Time::from_nanos(at).clamp(now, now + 4 * time) + time).as_nanos());
        calls >= CALLS_MIN
            && self.0.fetch_update(Relaxed, Relaxed, book).is_ok_and(|at| at <= now.as_nanos())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_round_that_meets_no_other_gives_one() {
        let head_start = HeadStart::default();
        let is_given =
            |(at_us, calls): (u64, _)| head_start.is_given(Time::from_nanos(1000 * at_us), calls);
        let rounds = [(0, 100), (10, 300), (100, 300), (700, 300), (1200, 300)];
        assert_eq!(rounds.map(is_given), [false, true, false, false, true]);
        (0..1000).for_each(|_| _ = is_given((2000, 300)));
        assert!(is_given((4000, 300)));
    }
}
