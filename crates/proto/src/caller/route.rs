//! What an origin believes about one server. Lanes share it without a lock.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::table::Table;
use crate::Time;
use crate::wire::Report;

/// A report counts for less as it ages, and for nothing after this.
const REPORT_LIFETIME_US: u32 = 4_000;

/// Likewise. Callers avoid a strained server, so it may be long before they hear that it is over.
const STRAIN_LIFETIME_US: u32 = 250_000;

/// Each of these in its strain halves a server's chance of being chosen.
const STRAIN_A_HALVING: f32 = 28.0;

const PING_EVERY: Duration = Duration::from_millis(5);

/// A silence that lasts this long is more than a late answer or a stall.
const AWAY_AFTER: Duration = Duration::from_millis(50);

/// One server, as one origin sees it.
pub struct Route {
    pub(super) address: SocketAddr,
    /// Our lane for calls to this server. Keeping them on one lets them share sends.
    pub(super) lane: usize,
    pub(super) server_lane: u8,
    /// Zero while the server answers. Once it has gone silent, when to ping it next.
    ping_at_ns: AtomicU64,
    silent_since_ns: AtomicU64,
    /// Zero, or the time of the last report in microseconds, and its strain.
    strain: AtomicU64,
    /// For each service: the report's time in microseconds, its start and its prefix.
    reports: Table<AtomicU64, 8>,
}

struct HeardReport {
    start_us: u32,
    prefix_bytes: u32,
    age_us: u32,
}

impl Route {
    /// A server of which nothing is known yet. Calls to it leave from `lane` and arrive on
    /// `server_lane`, each modulo the number of lanes there. Vary both to spread the load.
    pub fn new(address: SocketAddr, lane: usize, server_lane: u8) -> Self {
        let (ping_at_ns, silent_since_ns, strain, reports) = Default::default();
        Self { address, lane, server_lane, ping_at_ns, silent_since_ns, strain, reports }
    }

    pub(super) fn is_silent(&self) -> bool {
        self.ping_at_ns.load(Relaxed) != 0
    }

    pub(super) fn is_away(&self, now: Time) -> bool {
        self.is_silent() && Time::from_nanos(self.silent_since_ns.load(Relaxed)) + AWAY_AFTER <= now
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
        let at = u64::from(now.wrapping_micros()) << 32;
        let packed = at | u64::from(report.start_us) << 16 | u64::from(report.prefix_bytes);
        self.reports.get(service).store(packed, Relaxed);
        let strain = if report.strain == 0 { 0 } else { at | u64::from(report.strain) };
        if self.strain.load(Relaxed) != strain {
            self.strain.store(strain, Relaxed);
        }
    }

    /// Its chance of being chosen, over that of a server with no strain. It is never zero.
    pub(super) fn weight(&self, now: Time) -> f32 {
        let packed = self.strain.load(Relaxed);
        let age_us = now.micros_from((packed >> 32) as u32);
        if packed == 0 || age_us >= STRAIN_LIFETIME_US {
            return 1.0;
        }
        let strain = f32::from(packed as u8) * (1.0 - age_us as f32 / STRAIN_LIFETIME_US as f32);
        (-strain / STRAIN_A_HALVING).exp2()
    }

    /// The prefix that the service last asked for, unless that has expired.
    pub(super) fn prefix_bytes(&self, now: Time, service: u32) -> Option<u32> {
        self.report(now, service).map(|report| report.prefix_bytes)
    }

    /// The service's last reported start, faded by the report's age.
    pub(super) fn start_us(&self, now: Time, service: u32) -> u32 {
        self.report(now, service).map_or(0, |report| {
            report.start_us * (REPORT_LIFETIME_US - report.age_us) / REPORT_LIFETIME_US
        })
    }

    fn report(&self, now: Time, service: u32) -> Option<HeardReport> {
        let packed = self.reports.get(service).load(Relaxed);
        let age_us = now.micros_from((packed >> 32) as u32);
        let [start_us, prefix_bytes] = [packed >> 16, packed].map(|field| u32::from(field as u16));
        let report = HeardReport { start_us, prefix_bytes, age_us };
        (packed != 0 && age_us < REPORT_LIFETIME_US).then_some(report)
    }
}
