//! How the log's thread waits for saves while its host polls: awake, since a CPU that has halted
//! takes as long to wake as a fast disk takes to write. See journal/log-flush.md.

use std::time::{Duration, Instant};

/// A server with fewer saves has too few writes for them to matter among its calls.
const SPIN_MAX: Duration = Duration::from_millis(5);
/// A thread that yields to a busy one loses its CPU for a whole time slice, where a sleeper would
/// take it back on waking. After a loss of this long it rests for [`REST_FACTOR`] times as long.
const LOSS_MIN: Duration = Duration::from_millis(1);
const REST_FACTOR: u32 = 20;
/// A paused process also seems to have lost its CPU.
const REST_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Spinner {
    rests_until: Option<Instant>,
}

impl Spinner {
    /// Repeats `look` until it finds something. After `None`, the caller should wait asleep.
    pub(super) fn spin<T>(&mut self, mut look: impl FnMut() -> Option<T>) -> Option<T> {
        let mut now = Instant::now();
        let until = now + SPIN_MAX;
        while now < until && self.rests_until <= Some(now) {
            if let Some(found) = look() {
                return Some(found);
            }
            std::thread::yield_now();
            let before = std::mem::replace(&mut now, Instant::now());
            if now - before >= LOSS_MIN {
                self.rests_until = Some(now + REST_MAX.min((now - before) * REST_FACTOR));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use oncue_testing::wait_until;

    use super::*;

    #[test]
    fn it_gives_up_in_the_end_and_rests_after_losing_its_cpu() {
        assert_eq!(Spinner::default().spin(|| None::<()>), None);
        let (mut spinner, began_at) = (Spinner::default(), Instant::now());
        assert_eq!(spinner.spin(|| Some(())), Some(()));
        let lose_cpu = || {
            std::thread::sleep(REST_MAX / REST_FACTOR);
            None::<()>
        };
        assert_eq!(spinner.spin(lose_cpu), None);
        assert!(spinner.spin(|| Some(())).is_none() || began_at.elapsed() > REST_MAX);
        wait_until("it has rested", || spinner.spin(|| Some(())).is_some());
    }
}
