//! How long to leave etcd alone after a failure.

use std::time::Duration;

const FIRST: Duration = Duration::from_millis(500);
/// Short enough that a host gets two tries within the lease of its names.
const LONGEST: Duration = Duration::from_secs(8);

/// Waits that double, and that vary so that a fleet does not return all at once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff(Duration);

impl Backoff {
    /// The wait after one more failure.
    pub fn next_wait(&mut self) -> Duration {
        self.0 = (self.0 * 2).clamp(FIRST, LONGEST);
        self.0.mul_f64(rand::random_range(0.5..1.0))
    }

    /// Starts again from the shortest wait, after a success.
    pub fn reset(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_double_up_to_a_limit_and_differ_between_clients() {
        let (mut one, mut other) = (Backoff::default(), Backoff::default());
        for limit in [500, 1000, 2000, 4000, 8000, 8000].map(Duration::from_millis) {
            let wait = one.next_wait();
            assert!((limit / 2..=limit).contains(&wait) && wait != other.next_wait(), "{wait:?}");
        }
        one.reset();
        assert!(one.next_wait() <= FIRST);
    }
}
