//! What became of each method's requests. A lane counts under its own lock, so it costs a few
//! additions a call.

use std::time::Duration;

use super::{ErrorCode, Server, Target};

/// Counts of times, in buckets that double.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Histogram {
    /// How many were over the bound before, and at most their own. The last has no bound.
    pub counts: [u64; Self::BUCKETS],
    /// All of them, added up.
    pub sum_ns: u64,
}

impl Histogram {
    /// How many buckets there are. The last bound is the first beyond the longest timeout.
    pub const BUCKETS: usize = 24;
    /// It makes 1 ms and 2 ms bounds, which are the times that are promised.
    const FIRST_BOUND_NS: u64 = 15_625;

    /// The bucket that a time falls in.
    pub fn bucket_of(time_ns: u64) -> usize {
        let steps = time_ns.saturating_sub(1) / Self::FIRST_BOUND_NS;
        ((u64::BITS - steps.leading_zeros()) as usize).min(Self::BUCKETS - 1)
    }

    /// The upper bound of each bucket but the last.
    pub fn bounds() -> impl Iterator<Item = Duration> {
        (0..Self::BUCKETS - 1).map(|bucket| Duration::from_nanos(Self::FIRST_BOUND_NS << bucket))
    }

    pub(super) fn record(&mut self, time: Duration) {
        let time_ns = time.as_nanos() as u64;
        self.counts[Self::bucket_of(time_ns)] += 1;
        self.sum_ns = self.sum_ns.wrapping_add(time_ns);
    }
}

/// What became of one method's requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The index of its service. It means nothing until something is counted.
    pub service: usize,
    /// Answered by their handler.
    pub answered: u64,
    /// Answered with an error, for each of [`ErrorCode::all`].
    pub errors: [u64; ErrorCode::COUNT],
    /// Refused for overload.
    pub refused: u64,
    /// Sent on to another replica.
    pub redirected: u64,
    /// Whole and admitted, but given up by their caller before they were answered.
    pub abandoned: u64,
    /// Grants given for their bytes.
    pub grants: u64,
    /// From a request's first datagram reaching the kernel to its response being sent or given up.
    pub latency: Histogram,
}

impl Server {
    /// By [method](Target::method). It stops at the last that has had a request.
    pub fn tallies(&self) -> &[Tally] {
        &self.tallies.0
    }
}

#[derive(Default)]
pub(super) struct Tallies(Vec<Tally>);

impl Tallies {
    /// A request for a method that the host does not have is of no service, and is not counted.
    pub(super) fn count(&mut self, target: Option<Target>, count: impl FnOnce(&mut Tally)) {
        let Some(Target { service, method, .. }) = target else { return };
        if method >= self.0.len() {
            self.0.resize(method + 1, Tally::default());
        }
        self.0[method].service = service;
        count(&mut self.0[method]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_buckets_reach_the_longest_timeout() {
        assert_eq!(Histogram::bounds().filter(|&bound| bound >= crate::TIMEOUT_MAX).count(), 1);
    }

    #[test]
    fn a_bucket_ends_at_its_bound() {
        for (bucket, bound) in Histogram::bounds().enumerate() {
            let bound_ns = bound.as_nanos() as u64;
            assert_eq!([bound_ns, bound_ns + 1].map(Histogram::bucket_of), [bucket, bucket + 1]);
        }
        assert_eq!([0, u64::MAX].map(Histogram::bucket_of), [0, Histogram::BUCKETS - 1]);
    }
}
