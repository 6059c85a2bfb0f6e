//! What an origin believes about one server. Lanes share it without a lock.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::Time;
use crate::support::{Dated, Table};
use crate::tuning::{LOAD_MEMORY, PING_EVERY, STEERING_MEMORY, STEERING_POWER};
use crate::wire::Report;

/// One server, as one origin sees it.
pub struct Route {
    pub(super) address: SocketAddr,
    /// Our lane for calls to this server. Keeping them on one lets them share sends.
    pub(super) lane: usize,
    pub(super) server_lane: u8,
    /// Zero while the server answers. Once it has gone silent, when to ping it next.
    ping_at_ns: AtomicU64,
    silent_since_ns: AtomicU64,
    services: Table<LastReport, 8>,
}

#[derive(Default)]
struct LastReport {
    load: Dated,
    prefix_bytes: Dated,
}

impl Route {
    /// A server of which nothing is known yet. Calls to it leave from `lane` and arrive on
    /// `server_lane`, each modulo the number of lanes there. Vary both to spread the load.
    pub fn new(address: SocketAddr, lane: usize, server_lane: u8) -> Self {
        let (ping_at_ns, silent_since_ns, services) = Default::default();
        Self { address, lane, server_lane, ping_at_ns, silent_since_ns, services }
    }

    pub(super) fn is_silent(&self) -> bool {
        self.ping_at_ns.load(Relaxed) != 0
    }

    /// A silence of ten pings is more than a late answer or a stall.
    pub(super) fn is_away(&self, now: Time) -> bool {
        self.is_silent()
            && Time::from_nanos(self.silent_since_ns.load(Relaxed)) + 10 * PING_EVERY <= now
    }

    pub(super) fn note_silence(&self, now: Time) {
        if !self.is_silent() {
            self.silent_since_ns.store(now.as_nanos(), Relaxed);
        }
        self.ping_at_ns.store((now + PING_EVERY).as_nanos(), Relaxed);
    }

    pub(super) fn note_heard(&self) {
        if self.is_silent() {
            self.ping_at_ns.store(0, Relaxed);
        }
    }

    /// Calls avoid a silent server, so only pings can find it back. True for one asker at a time.
    pub(super) fn take_ping(&self, now: Time) -> bool {
        let next = |at| (at != 0 && at <= now.as_nanos()).then(|| (now + PING_EVERY).as_nanos());
        self.ping_at_ns.fetch_update(Relaxed, Relaxed, next).is_ok()
    }

    pub(super) fn note_report(&self, now: Time, service: u32, report: Report) {
        let last = self.services.get(service);
        // A caller that calls often would otherwise chase the bursts of its own last page.
        let (load, gap) = last.load.get(now);
        let weight = (4.0 * gap.div_duration_f32(STEERING_MEMORY)).min(1.0);
        last.load.set(now, load + weight * (report.load() - load));
        last.prefix_bytes.set(now, report.prefix_bytes.into());
    }

    /// Its chance of being chosen, over that of a server with no load. It is never zero.
    pub(super) fn weight(&self, now: Time, service: u32) -> f32 {
        let load = self.services.get(service).load.faded(now, STEERING_MEMORY);
        (1.0 - load).powi(STEERING_POWER).max(1.0 / 1024.0)
    }

    /// The prefix that the service last asked for, unless its queue has had time to change.
    pub(super) fn prefix_bytes(&self, now: Time, service: u32) -> Option<u32> {
        let (bytes, age) = self.services.get(service).prefix_bytes.get(now);
        (bytes > 0.0 && age < LOAD_MEMORY / 4).then_some(bytes as u32)
    }
}
