//! What all the calls of one host share: its budgets, and what it has learned of each method.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::extras::{Extras, Moves};
use super::shedding::Shedding;
use super::table::Table;
use crate::{Downlink, MethodId, Settings};

/// The least first grant: an error message or a small value never waits for another.
const FIRST_GRANT_BYTES_MIN: u32 = 512;

const PATIENCE_MIN_NS: u32 = 750_000;
const PATIENCE_MAX_NS: u32 = 2_000_000_000;

#[derive(Default)]
struct Estimate {
    /// The mean response. Zero until one has come.
    response_bytes: AtomicU32,
    /// How long a healthy server can stay quiet about one call: about the 99.9th percentile.
    patience_ns: AtomicU32,
    /// Each method has its own, so that a flood of one leaves the others theirs.
    extras: Extras,
    moves: Moves,
    shedding: Shedding,
}

/// A response's first grant, and what it counts for in the budget.
#[derive(Clone, Copy, Default)]
pub(super) struct FirstGrant {
    pub(super) bytes: u32,
    pub(super) charge: u32,
}

/// The identity that calls are made under. Lanes share it without a lock.
pub struct Origin {
    pub(super) source: Option<IpAddr>,
    pub(super) link: Arc<Downlink>,
    unscheduled_bytes_max: u32,
    /// What the first grants of open calls are expected to bring.
    unscheduled_bytes: AtomicU32,
    estimates: Table<Estimate, 32>,
}

impl Origin {
    /// An origin that sends from `source`, or from whatever address the kernel picks, and whose
    /// responses come in over `link`.
    pub fn new(settings: &Settings, source: Option<IpAddr>, link: Arc<Downlink>) -> Self {
        Self {
            source,
            link,
            unscheduled_bytes_max: settings.unscheduled_bytes_max(),
            unscheduled_bytes: AtomicU32::new(0),
            estimates: Table::default(),
        }
    }

    /// The credit that open calls hold, in bytes. Zero once they have all ended.
    pub fn credit_held_bytes(&self) -> u32 {
        self.unscheduled_bytes.load(Relaxed) + self.link.granted_bytes()
    }

    /// Most responses are far smaller than their grant, so each is charged its method's mean.
    /// That lets 300 calls each be granted several packets out of a budget of one packet each.
    pub(super) fn take_first_grant(&self, method: MethodId) -> FirstGrant {
        let free = self.unscheduled_bytes_max.saturating_sub(self.unscheduled_bytes.load(Relaxed));
        let bytes = (free / 8).min(self.link.window_bytes()).max(FIRST_GRANT_BYTES_MIN);
        let charge = match self.estimate(method).response_bytes.load(Relaxed) {
            0 => bytes,
            mean => mean.min(bytes),
        };
        self.unscheduled_bytes.fetch_add(charge, Relaxed);
        FirstGrant { bytes, charge }
    }

    pub(super) fn release_first_grant(&self, grant: &mut FirstGrant) {
        if grant.charge > 0 {
            self.unscheduled_bytes.fetch_sub(std::mem::take(&mut grant.charge), Relaxed);
        }
    }

    /// However slow the method is, a call with `time_left` has time for three rounds of probes.
    pub(super) fn patience(&self, method: MethodId, time_left: Duration) -> Duration {
        let learned = Duration::from_nanos(self.estimate(method).patience_ns.load(Relaxed).into());
        learned.min(time_left / 8).max(Duration::from_nanos(PATIENCE_MIN_NS.into()))
    }

    /// Racing updates lose a sample, which is harmless.
    pub(super) fn learn_size(&self, method: MethodId, size: u32) {
        let mean_bytes = &self.estimate(method).response_bytes;
        let mean = match mean_bytes.load(Relaxed) {
            0 => size,
            mean => (mean * 15 + size) / 16,
        };
        mean_bytes.store(mean.max(1), Relaxed);
    }

    /// Learns from a response that came `waited` after the last sign of progress, on an attempt
    /// that was given `patience`.
    pub(super) fn learn_wait(&self, method: MethodId, waited: Duration, patience: Duration) {
        let estimate = self.estimate(method);
        // The step up starts from the attempt's own patience, so that one stall that delays a
        // whole page is one step, not 300.
        let current = estimate.patience_ns.load(Relaxed);
        if waited > patience {
            let raised = (patience * 5 / 4).as_nanos().min(PATIENCE_MAX_NS.into()) as u32;
            estimate.patience_ns.store(current.max(raised), Relaxed);
        } else if current > PATIENCE_MIN_NS {
            estimate.patience_ns.store(current - current / 4096, Relaxed);
        }
    }

    pub(super) fn extras(&self, method: MethodId) -> &Extras {
        &self.estimate(method).extras
    }

    pub(super) fn moves(&self, method: MethodId) -> &Moves {
        &self.estimate(method).moves
    }

    pub(super) fn shedding(&self, method: MethodId) -> &Shedding {
        &self.estimate(method).shedding
    }

    fn estimate(&self, method: MethodId) -> &Estimate {
        self.estimates.get(method.service ^ method.method.rotate_left(16))
    }
}
