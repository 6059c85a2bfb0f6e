//! What a method's calls cost in a batch, and so how a batch is divided and how large it should be.
//! `journal/batched-handlers.md` has the measurements.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_sched::tuning::{HALF_WAIT, OUTLIER_FACTOR};

use super::BATCH_CALLS_MAX;

/// A turn starts no more calls after this long. A neighbour may have to wait for it, and for the
/// last slice, so together they should stay under half of the limit on that wait.
pub(super) const TURN: Duration = Duration::from_micros(250);

/// The most work that a batch should bring each core that shares it. Its service's other requests
/// wait this long, and it is lost whole if its server fails.
const WORK_A_CORE: Duration = Duration::from_millis(3);

/// The same for a batch that has only one core, so that a page's further calls can have others.
const WORK_ALONE: Duration = Duration::from_millis(1);

/// A batch starts no more calls once their responses take this much. Callers are asked to keep to
/// half of it.
pub(super) const RESPONSE_BYTES_MAX: usize = 1 << 20;

/// A mean moves by one part in this many with each sample.
const SAMPLES: u64 = 8;

pub(super) struct Pace {
    /// How many cores can share a batch.
    cores: u32,
    /// These are the means of one call, and zero until there has been one.
    call_ns: AtomicU64,
    response_bytes: AtomicU64,
}

impl Pace {
    pub(super) fn new(cores: usize) -> Self {
        Self { cores: cores as u32, call_ns: 0.into(), response_bytes: 0.into() }
    }

    pub(super) fn time_of(&self, calls: usize) -> Duration {
        Duration::from_nanos(self.call_ns.load(Relaxed) * calls as u64)
    }

    /// The turns that so many calls need, if the handler takes `size` at once.
    pub(super) fn turns_for(&self, calls: usize, size: usize) -> u32 {
        let by_time = self.time_of(calls).as_nanos().div_ceil(TURN.as_nanos());
        let by_size = calls.div_ceil(size);
        if by_time == 0 { by_size as u32 } else { by_time.min(by_size as u128) as u32 }
    }

    pub(super) fn learn_time(&self, calls: usize, took: Duration) {
        // A turn that was far longer than it should have been more likely met a stall.
        let longest = (self.time_of(calls) * OUTLIER_FACTOR as u32).max(HALF_WAIT);
        blend(&self.call_ns, took.min(longest).as_nanos() as u64 / calls as u64);
    }

    pub(super) fn learn_bytes(&self, calls: usize, bytes: usize) {
        blend(&self.response_bytes, (bytes / calls) as u64);
    }

    /// How many calls a batch should have at most. It is at least two, since only the response to a
    /// batch can tell a caller that more are wanted again.
    pub(super) fn calls_wanted(&self, size: usize) -> usize {
        let work = if self.cores > 1 { WORK_A_CORE * self.cores } else { WORK_ALONE };
        let by_time = work.as_nanos() as u64 / self.call_ns.load(Relaxed).max(1);
        let by_bytes = RESPONSE_BYTES_MAX as u64 / 2 / self.response_bytes.load(Relaxed).max(1);
        (by_time.max(size as u64).min(by_bytes) as usize).clamp(2, BATCH_CALLS_MAX)
    }
}

/// Racing updates lose a sample, which is harmless.
fn blend(mean: &AtomicU64, sample: u64) {
    let after = match mean.load(Relaxed) {
        0 => sample,
        before => (before * (SAMPLES - 1) + sample) / SAMPLES,
    };
    mean.store(after.max(1), Relaxed);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pace(cores: usize, call_us: u64, response_bytes: usize) -> Pace {
        let pace = Pace::new(cores);
        for _ in 0..200 {
            pace.learn_time(1, Duration::from_micros(call_us));
            pace.learn_bytes(1, response_bytes);
        }
        pace
    }

    #[test]
    fn a_batch_is_kept_to_a_few_milliseconds_of_its_cores_and_to_a_bounded_response() {
        assert_eq!(pace(2, 50, 100).calls_wanted(1), 120);
        assert_eq!(pace(16, 50, 100).calls_wanted(1), BATCH_CALLS_MAX);
        assert_eq!(pace(1, 50, 100).calls_wanted(1), 20);
        assert_eq!(pace(1, 50, 100).calls_wanted(32), 32);
        assert_eq!(pace(2, 50, 64 << 10).calls_wanted(32), 8);
        assert_eq!(pace(2, 20_000, 100).calls_wanted(1), 2);
    }

    #[test]
    fn calls_that_are_left_need_a_turn_however_cheap_and_no_more_than_one_each() {
        assert_eq!([0, 1, 75].map(|calls| pace(2, 0, 0).turns_for(calls, 1)), [0, 1, 1]);
        assert_eq!([0, 1, 75].map(|calls| pace(2, 50, 0).turns_for(calls, 1)), [0, 1, 15]);
        assert_eq!([0, 1, 75].map(|calls| pace(2, 400, 0).turns_for(calls, 25)), [0, 1, 3]);
        assert_eq!(Pace::new(2).turns_for(75, 1), 75);
    }
}
