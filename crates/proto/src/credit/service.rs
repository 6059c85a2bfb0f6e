//! What a host's lanes share about each of its services.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use super::growth::Growth;
use super::{Cutoffs, Overload};
use crate::Time;
use crate::tuning::LEASE_MARGIN;

#[derive(Default)]
pub(crate) struct ServiceState {
    pub(crate) overload: Overload,
    pub(crate) growth: Growth,
    /// Its name on the wire, once it has been overloaded.
    pub(super) id: AtomicU32,
    /// When the service's cores would have started all that was granted, had it come at once.
    granted_until_ns: AtomicU64,
    /// When the eldest deferred request of all lanes was announced, and when its lane last said so.
    eldest_ns: AtomicU64,
    eldest_seen_at_ns: AtomicU64,
}

impl ServiceState {
    /// One that is overloaded itself has no time for any page that has a hole.
    pub(super) fn cutoffs(&self, now: Time) -> Cutoffs {
        Cutoffs {
            calls: self.overload.cutoff.get(now).unwrap_or(0),
            partial_pages: if self.overload.is_present() { u8::MAX } else { self.growth.cutoff() },
        }
    }

    /// How far grants have run ahead of the rate at which the service starts requests.
    pub(crate) fn granted_ahead(&self, now: Time) -> Duration {
        Time::from_nanos(self.granted_until_ns.load(Relaxed)) - now
    }

    /// Whether a lane's first deferred request, announced `at` that time, is the eldest of any lane
    /// that has lately asked. Otherwise the lane that happened to look first would always win.
    pub(crate) fn is_eldest(&self, now: Time, at: Time) -> bool {
        let is_stale = now - Time::from_nanos(self.eldest_seen_at_ns.load(Relaxed)) > LEASE_MARGIN;
        let is_eldest = is_stale || at.as_nanos() <= self.eldest_ns.load(Relaxed);
        if is_eldest {
            self.eldest_ns.store(at.as_nanos(), Relaxed);
            self.eldest_seen_at_ns.store(now.as_nanos(), Relaxed);
        }
        is_eldest
    }

    pub(crate) fn note_grant(&self, now: Time, announced_at: Time, interval: Duration) {
        if announced_at.as_nanos() == self.eldest_ns.load(Relaxed) {
            self.eldest_ns.store(u64::MAX, Relaxed);
        }
        super::book(&self.granted_until_ns, now, interval);
    }
}
