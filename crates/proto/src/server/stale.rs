//! Which small reads are dropped without a word, because they have waited long in the socket.
//!
//! After a stall a busy host has thousands of these, and their callers are asking again. Refusing
//! one takes nearly as long as answering it, so the host would stay behind. Treated as lost it
//! costs next to nothing. But a caller that has no budget to ask again then times out, so this is
//! only for what there is no time to refuse, and only for a passing backlog.

use std::time::Duration;

use crate::Time;

/// Stale reads that come no faster than this get an answer. That takes about a tenth of a core.
const ANSWER_EVERY: Duration = Duration::from_micros(125);
const ANSWERS_AT_ONCE: u32 = 8;

/// So many announcements that are not dropped pay for one that is.
const KEPT_A_DROP: u32 = 10;

/// What a lane has waiting after a stall of a few milliseconds at full load.
const DROPS_SAVED_MAX: u32 = 256;

#[derive(Default)]
pub(super) struct StaleReads {
    /// When those that have been answered would have been, at the steady rate.
    answered_until: Time,
    savings: u32,
}

impl StaleReads {
    /// Takes every announcement.
    pub(super) fn drops(&mut self, now: Time, is_stale: bool) -> bool {
        let drops = is_stale && !self.has_time_to_answer(now) && self.savings >= KEPT_A_DROP;
        self.savings = match drops {
            true => self.savings - KEPT_A_DROP,
            false => (self.savings + 1).min(DROPS_SAVED_MAX * KEPT_A_DROP),
        };
        drops
    }

    fn has_time_to_answer(&mut self, now: Time) -> bool {
        let until = self.answered_until.max(now) + ANSWER_EVERY;
        let has_time = until - now <= ANSWERS_AT_ONCE * ANSWER_EVERY;
        if has_time {
            self.answered_until = until;
        }
        has_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of `count` stale reads are dropped, after a long time of fresh ones.
    fn dropped(count: u32, gap: Duration) -> usize {
        let mut reads = StaleReads::default();
        (0..10_000).for_each(|_| assert!(!reads.drops(Time::ZERO, false)));
        (0..count).filter(|&number| reads.drops(Time::ZERO + number * gap, true)).count()
    }

    #[test]
    fn only_a_dense_backlog_is_dropped_and_little_of_a_lasting_one() {
        assert_eq!(dropped(10_000, ANSWER_EVERY), 0);
        assert_eq!(dropped(100, Duration::ZERO), 92);
        assert!((900..1200).contains(&dropped(10_000, Duration::ZERO)));
    }
}
