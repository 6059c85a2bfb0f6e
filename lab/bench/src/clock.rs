//! A run's time, which all its processes share.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use oncue::Time;

/// Nanoseconds since the start of the warm-up. It reads 0 until then.
#[derive(Clone, Debug, Default)]
pub(crate) struct RunClock(Arc<OnceLock<Time>>);

impl RunClock {
    /// Sets the start, on the machine's monotonic clock. Only the first call counts.
    pub(crate) fn start_at(&self, epoch: Time) {
        let _ = self.0.set(epoch);
    }

    pub(crate) fn wait_for_start(&self) {
        self.0.wait();
    }

    pub(crate) fn epoch(&self) -> Option<Time> {
        self.0.get().copied()
    }

    pub(crate) fn now_ns(&self) -> u64 {
        self.ns_at(oncue::now())
    }

    pub(crate) fn ns_at(&self, time: Time) -> u64 {
        self.epoch().map_or(0, |epoch| time.as_nanos().saturating_sub(epoch.as_nanos()))
    }

    /// How long it is until `at_ns`; for ever, while the start is not set.
    pub(crate) fn until(&self, at_ns: u64) -> Duration {
        self.time_of(at_ns) - oncue::now()
    }

    /// On the machine's monotonic clock; never, while the start is not set.
    pub(crate) fn time_of(&self, at_ns: u64) -> Time {
        self.epoch().map_or(Time::NEVER, |epoch| epoch + Duration::from_nanos(at_ns))
    }

    pub(crate) fn sleep_until(&self, at_ns: u64) {
        std::thread::sleep(self.until(at_ns));
    }
}
