//! A leader's watch on the slowest of the three logs, by which it decides whose stamps may wait.
//!
//! It decides for each replica apart. A stamp helps only if its log is among the first two, and it
//! costs what a flush takes on that disk. So a replica that is always last is asked for none, which
//! spares the disk that can least afford them. See journal/write-stages.md.

use std::time::Duration;

use crate::{REPLICAS_MAX, Time};

/// A write waits this many flushes for the third log. To ask for stamps costs about as much: a
/// round trip, the flush that is under way, and their own. They also hold up the disks' other
/// shards, whose third logs are then late in turn.
const GRACE_FLUSHES: u32 = 3;
/// However slow the disks are, a write does not wait longer for a replica that may be dead.
const GRACE_MAX: Duration = Duration::from_millis(4);
const ROUNDS_AVERAGED: u32 = 16;

type ByRank<T> = [T; REPLICAS_MAX];

#[derive(Default)]
pub(super) struct Laggard {
    awaited: Option<Awaited>,
    stampers: ByRank<Stamper>,
}

/// An entry that only the log of this rank lacks.
#[derive(Clone, Copy)]
struct Awaited {
    index: u64,
    rank: usize,
    since: Time,
}

/// One replica, as one that could be asked for stamps.
#[derive(Default)]
struct Stamper {
    flush: Duration,
    /// How long its log has lately been waiting for the third. It has not where it was the third.
    mean_lag: Duration,
    may_wait: bool,
}

impl Stamper {
    fn grace(&self) -> Duration {
        (self.flush * GRACE_FLUSHES).min(GRACE_MAX)
    }

    fn note_lag(&mut self, lag: Duration) {
        let sum = self.mean_lag * (ROUNDS_AVERAGED - 1) + lag.min(self.grace());
        self.mean_lag = sum / ROUNDS_AVERAGED;
    }

    /// Whether waiting for the third is the quicker way, when its log has waited for `lag` so far.
    fn gains_by_waiting(&self, lag: Duration) -> bool {
        // Stamps that never wait cost a write one flush. Two flushes in a row spread further than
        // one, which must not keep stamps from waiting again.
        let lag_max = if self.may_wait { self.flush } else { self.flush * 7 / 5 };
        if crate::on(1) { return true }
        lag < self.grace() && self.mean_lag <= lag_max.min(GRACE_MAX / 2)
    }
}

impl Awaited {
    fn lag_for(self, rank: usize, now: Time) -> Duration {
        if rank == self.rank { Duration::ZERO } else { now.saturating_sub(self.since) }
    }
}

impl Laggard {
    /// Takes how far each log has come, and what a flush usually takes on its disk. Unless
    /// `is_allowed`, no stamp may wait.
    pub(super) fn watch(
        &mut self,
        (logged, flushes): (ByRank<u64>, ByRank<Duration>),
        is_allowed: bool,
        now: Time,
    ) {
        let mut ranks = [0, 1, 2];
        ranks.sort_by_key(|&rank| logged[rank]);
        let [on_three, on_two, _] = ranks.map(|rank| logged[rank]);
        let come = self.awaited.take_if(|it| it.index <= on_three);
        if on_three < on_two {
            self.awaited.get_or_insert(Awaited { index: on_two, rank: ranks[0], since: now });
        }
        // One stamp commits nothing, so the quickest disk goes by the next.
        let mut sorted = flushes;
        sorted.sort_unstable();
        let flush_min = sorted[1].max(Duration::from_micros(1));
        for (rank, stamper) in self.stampers.iter_mut().enumerate() {
            stamper.flush = flushes[rank].max(flush_min);
            come.into_iter().for_each(|it| stamper.note_lag(it.lag_for(rank, now)));
            let lag = self.awaited.map_or(Duration::ZERO, |it| it.lag_for(rank, now));
            // A leader is often new because the third has died.
            stamper.may_wait = is_allowed && on_three > 0 && stamper.gains_by_waiting(lag);
        }
    }

    pub(super) fn whose_stamps_may_wait(&self) -> ByRank<bool> {
        self.stampers.each_ref().map(|it| it.may_wait)
    }

    /// When the next grace ends.
    pub(super) fn due_at(&self) -> Option<Time> {
        if crate::on(1) { return None }
        let Awaited { rank: last, since, .. } = self.awaited?;
        let waiting = self.stampers.iter().enumerate().filter(|it| it.0 != last && it.1.may_wait);
        waiting.map(|(_, stamper)| since + stamper.grace()).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each replica, the share of 200 rounds through which its stamps may wait. `last` gives
    /// the rank of a round's third log, and how many microseconds that lags.
    fn shares_without_stamps(
        flushes_us: ByRank<u64>,
        last: impl Fn(u64) -> (usize, u64),
    ) -> ByRank<f64> {
        let (mut laggard, mut counts) = (Laggard::default(), [0; REPLICAS_MAX]);
        let mut watch = |logged, at_us| {
            let flushes = flushes_us.map(Duration::from_micros);
            laggard.watch((logged, flushes), true, Time::from_micros(at_us));
            laggard.whose_stamps_may_wait()
        };
        for round in 1..=200 {
            let (start_us, (rank, lag_us)) = (10_000 * round, last(round));
            let logged = [0, 1, 2].map(|it| round + u64::from(it != rank));
            let [first, then] = [0, lag_us].map(|after_us| watch(logged, start_us + after_us));
            watch([round + 1; 3], start_us + lag_us);
            (0..REPLICAS_MAX).for_each(|it| counts[it] += u32::from(first[it] && then[it]));
        }
        counts.map(|count| f64::from(count) / 200.0)
    }

    #[test]
    fn stamps_wait_for_a_third_that_often_queues_and_not_for_one_that_is_far_or_stalled() {
        let share =
            |lag_us: fn(u64) -> u64| shares_without_stamps([400; 3], |it| (2, lag_us(it)))[0];
        assert_eq!(share(|round| [50, 700][round as usize % 2]), 1.0);
        assert_eq!(share(|round| if round % 50 == 0 { 5000 } else { 50 }), 0.98);
        assert!(share(|_| 700) < 0.15);
    }

    #[test]
    fn a_slow_disk_stamps_only_when_another_is_late_by_its_own_measure() {
        let shares = |lag_us| {
            let last = |round| if round % 10 == 0 { (0, lag_us) } else { (2, 500) };
            shares_without_stamps([20, 20, 400], last)
        };
        assert!(matches!(shares(300), [_, 0.0, 1.0]), "{:?}", shares(300));
        assert_eq!(shares(5000)[2], 0.9);
    }

    #[test]
    fn no_stamp_waits_while_each_log_in_turn_is_far_behind() {
        let shares = shares_without_stamps([400; 3], |round| (round as usize % 3, 1100));
        assert!(shares.iter().all(|&share| share < 0.1), "{shares:?}");
    }
}
