//! What a host's lanes share about each of its services.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use super::Overload;
use crate::Time;

#[derive(Default)]
pub(crate) struct ServiceState {
    pub(crate) overload: Overload,
    /// Its name on the wire, once it has been overloaded.
    pub(super) id: AtomicU32,
    /// When the service's cores would have started all that was granted, had it come at once.
    granted_until_ns: AtomicU64,
}

impl ServiceState {
    /// How far grants have run ahead of the rate at which the service starts requests.
    pub(crate) fn granted_ahead(&self, now: Time) -> Duration {
        Time::from_nanos(self.granted_until_ns.load(Relaxed)) - now
    }

    pub(crate) fn note_grant(&self, now: Time, interval: Duration) {
        super::book(&self.granted_until_ns, now, interval);
    }
}
