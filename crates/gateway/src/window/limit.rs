//! How large the window is. It goes by outcomes alone, once in each round trip.

use std::time::Duration;

use oncue::Time;

/// One write. With any more, one can wait for another's flush and then for its own, so a flush of
/// over half of a timeout would fail it.
pub(super) const BYTES_MIN: usize = 1 << 10;
const BYTES_MAX: usize = 16 << 20;

/// A store whose threads take turns on CPUs can lose two thirds of its rate from one round to the
/// next, and all that is in its queue then takes three times as long. It shows that by the spread
/// of a round's times, from their mean to their worst. A queue leaves room for so many of those.
const SPREADS: u32 = 3;

pub(super) struct Limit {
    bytes: usize,
    /// Writes that take no longer leave enough of a timeout for a bad moment.
    good_time: Duration,
    /// What writes take when the window is at its least. A disk that is slow whatever its load is
    /// not helped by a small window, so only the time beyond this is held against it, up to
    /// three eighths of a timeout in all.
    base_time: Duration,
    /// The mean of the quickest round since then. Twice that is no queue yet, since a write may
    /// have to wait for another's flush before its own.
    least_time: Duration,
    round: Round,
}

/// The writes that end before one does that began after them all.
#[derive(Default)]
struct Round {
    began_at: Time,
    writes: u32,
    total_time: Duration,
    worst_time: Duration,
    has_failed: bool,
    is_in_use: bool,
}

impl Limit {
    pub(super) fn new(timeout: Duration) -> Self {
        let (base_time, least_time, round) = Default::default();
        Self { bytes: BYTES_MIN, good_time: timeout / 4, base_time, least_time, round }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes the outcome of a write, and whether the window was in use when that began.
    pub(super) fn note(&mut self, (began_at, now): (Time, Time), is_saved: bool, is_in_use: bool) {
        let round = &mut self.round;
        (round.writes, round.total_time) = (round.writes + 1, round.total_time + (now - began_at));
        round.worst_time = round.worst_time.max(now - began_at);
        round.has_failed |= !is_saved;
        round.is_in_use |= is_in_use;
        if began_at < round.began_at {
            return;
        }
        let round = std::mem::replace(round, Round { began_at: now, ..Round::default() });
        let mean_time = round.total_time / round.writes;
        let target = (self.base_time * 3 / 2).clamp(self.good_time, self.good_time * 3 / 2);
        let is_near_timeout = round.has_failed || round.worst_time > self.good_time * 5 / 2;
        // It fades, so that a disk which has become quicker is not given a queue in its place.
        self.base_time = match self.bytes {
            BYTES_MIN => mean_time,
            _ => self.base_time * 255 / 256,
        };
        self.least_time = match self.bytes {
            BYTES_MIN => mean_time,
            _ => self.least_time.min(mean_time),
        };
        let is_unsteady_queue = mean_time > 2 * self.least_time
            && mean_time + SPREADS * (round.worst_time - mean_time) > target;
        let bytes = match self.bytes {
            bytes if is_near_timeout => bytes / 2,
            bytes if mean_time > target || is_unsteady_queue => bytes - bytes / 8,
            bytes if !round.is_in_use => bytes,
            bytes if mean_time < self.good_time / 2 => bytes + bytes / 4,
            bytes => bytes + bytes / 8,
        };
        self.bytes = bytes.clamp(BYTES_MIN, BYTES_MAX);
    }
}
