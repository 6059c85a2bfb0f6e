//! How the log's thread waits while its host polls: awake, since a CPU that has halted takes as
//! long to wake as a fast disk takes to write. See journal/write-latency.md.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

/// Beside a longer wait, a wake-up costs little.
const SPIN_MAX: Duration = Duration::from_millis(1);
/// A thread that yields to a busy one loses its CPU for a whole time slice, where a sleeper would
/// take it back on waking. After a loss of this long it sleeps for [`REST_FACTOR`] times as long.
const LOSS_MIN: Duration = Duration::from_millis(1);
const REST_FACTOR: u32 = 20;
/// A paused process also seems to have lost its CPU.
const REST_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Spinner {
    is_allowed: AtomicBool,
    rests_until_ns: AtomicU64,
}

impl Spinner {
    pub(super) fn allow(&self, is_allowed: bool) {
        self.is_allowed.store(is_allowed, Relaxed);
    }

    pub(super) fn is_willing(&self) -> bool {
        self.is_allowed.load(Relaxed)
            && self.rests_until_ns.load(Relaxed) <= oncue::now().as_nanos()
    }

    /// Repeats `look` until it finds something. After `None`, the caller should wait asleep.
    pub(super) fn spin<T>(&self, mut look: impl FnMut() -> Option<T>) -> Option<T> {
        let mut now = oncue::now();
        let until = if self.is_willing() { now + SPIN_MAX } else { now };
        while now < until {
            if let Some(found) = look() {
                return Some(found);
            }
            std::thread::yield_now();
            let before = std::mem::replace(&mut now, oncue::now());
            if now - before >= LOSS_MIN {
                let rest = REST_MAX.min((now - before) * REST_FACTOR);
                self.rests_until_ns.store((now + rest).as_nanos(), Relaxed);
                break;
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_spins_only_when_allowed_and_rests_after_losing_its_cpu() {
        let spinner = Spinner::default();
        assert_eq!(spinner.spin(|| Some(())), None);
        spinner.allow(true);
        assert_eq!(spinner.spin(|| Some(())), Some(()));
        let began_at = oncue::now();
        let lose_cpu = || {
            std::thread::sleep(REST_MAX / REST_FACTOR);
            None::<()>
        };
        assert_eq!(spinner.spin(lose_cpu), None);
        assert!(!spinner.is_willing() || oncue::now() > began_at + REST_MAX);
        oncue_testing::wait_until("it has rested", || spinner.is_willing());
    }
}
