//! When a caller leaves a shard's read copies alone.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::Time;

/// About as long as a copy is behind a write.
const PAUSE_MIN: Duration = Duration::from_millis(4);
/// The longest pause is about a second.
const DOUBLINGS_MAX: u64 = 8;
/// A pause is forgotten this long after it has ended.
const MEMORY: Duration = Duration::from_secs(1);
/// It is forgotten sooner once this many reads have gone to the copies, and have had this long to
/// be passed on. One second call in so many reads costs less than a page that is spread wider.
const TRIAL: (u64, Duration) = (15, Duration::from_millis(20));
const COUNT_BITS: u32 = 4;

/// A read that a copy passes on costs a second call. So after one, a caller reads that shard from
/// the voters for a while, and for twice as long each time that it soon happens again. A copy that
/// is being filled, or a session that reads what it has just written, then costs few calls.
#[derive(Debug, Default)]
pub struct CopyBackoff(
    /// When the pause ends, in µs, above how often it has doubled and the reads since it ended.
    /// Zero if there was none lately.
    AtomicU64,
);

impl CopyBackoff {
    /// Notes that a copy has passed a read on.
    pub fn note_passed_on(&self, now: Time) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |bits| {
            let (until, doublings, _) = unpack(bits);
            let is_new = bits == 0 || now >= until + MEMORY;
            let doublings = if is_new { 0 } else { DOUBLINGS_MAX.min(doublings + 1) };
            let next = now + PAUSE_MIN * (1 << doublings);
            // The reads that were under way when a pause began do not lengthen it.
            (now >= until)
                .then_some(((next.as_micros() as u64) << COUNT_BITS | doublings) << COUNT_BITS)
        });
    }

    /// Whether a read should go to the voters. It usually needs no reading of the clock.
    #[inline]
    pub fn is_on(&self, now: impl FnOnce() -> Time) -> bool {
        let bits = self.0.load(Relaxed);
        if bits == 0 {
            return false;
        }
        let (now, (until, _, reads)) = (now(), unpack(bits));
        if now >= until + if reads == TRIAL.0 { TRIAL.1 } else { MEMORY } {
            _ = self.0.compare_exchange(bits, 0, Relaxed, Relaxed);
        } else if now >= until && reads < TRIAL.0 {
            _ = self.0.compare_exchange(bits, bits + 1, Relaxed, Relaxed);
        }
        now < until
    }
}

fn unpack(bits: u64) -> (Time, u64, u64) {
    let count = |place: u32| (bits >> (place * COUNT_BITS)) % (1 << COUNT_BITS);
    (Time::from_micros(bits >> (2 * COUNT_BITS)), count(1), count(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of ten seconds' reads, one each ms, go to a copy that passes them on until `ready`.
    fn reads_at_the_copy(backoff: &CopyBackoff, ready: Time) -> (usize, usize) {
        let (mut passed_on, mut answered) = (0, 0);
        for now in (1..=10_000).map(Time::from_millis).filter(|&now| !backoff.is_on(|| now)) {
            if now < ready {
                backoff.note_passed_on(now);
                passed_on += 1;
            } else {
                answered += 1;
            }
        }
        (passed_on, answered)
    }

    #[test]
    fn a_copy_that_is_being_filled_gets_few_reads_and_then_all() {
        let backoff = CopyBackoff::default();
        let (passed_on, answered) = reads_at_the_copy(&backoff, Time::from_secs(5));
        assert!(passed_on <= 13 && answered >= 3970, "{passed_on}, {answered}");
        assert!(!backoff.is_on(|| unreachable!("it has been forgotten")));
    }

    #[test]
    fn a_copy_that_is_behind_now_and_then_keeps_most_reads() {
        let backoff = CopyBackoff::default();
        let at_the_copy = (0..10_000).filter(|&ms| !backoff.is_on(|| Time::from_millis(ms)));
        let is_answered = |&ms: &u64| {
            let is_behind = ms % 110 < 20;
            if is_behind {
                backoff.note_passed_on(Time::from_millis(ms));
            }
            !is_behind
        };
        let answered = at_the_copy.filter(is_answered).count();
        assert!(answered > 7000, "{answered}");
    }

    #[test]
    fn a_burst_of_reads_that_are_passed_on_makes_one_short_pause() {
        let (backoff, now) = (CopyBackoff::default(), Time::from_secs(1));
        (0..100).for_each(|_| backoff.note_passed_on(now));
        assert!(backoff.is_on(|| now + PAUSE_MIN / 2) && !backoff.is_on(|| now + PAUSE_MIN));
    }
}
