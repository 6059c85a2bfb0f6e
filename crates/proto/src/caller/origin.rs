//! What all the calls of one host share: its budgets, and what it has learned of each method.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use super::extras::{Extras, Moves};
use super::shedding::{Overload, Shedding};
use super::table::Table;
use crate::settings::ANNOUNCEMENT_WIRE_BYTES;
use crate::{Downlink, MethodId, Settings, Time};

/// The least first grant: an error message or a small value never waits for another.
const FIRST_GRANT_BYTES_MIN: u32 = 512;

/// Open calls may be waiting on slow handlers or dead servers. So even with no room, calls go out
/// at this fraction of the link's speed, in bursts of up to this long.
const TRICKLE_SLOWDOWN: u32 = 4;
const TRICKLE_BURST: Duration = Duration::from_micros(50);

/// So many later attempts cost the budget as much as one first. Their own budgets keep them to
/// about a third of all calls, so their responses still fit the port.
const LATER_ATTEMPTS_A_CHARGE: u32 = 4;

/// The mean response is that of about this many.
const MEAN_RESPONSES: u32 = 64;

const PATIENCE_MIN_NS: u32 = 750_000;
const PATIENCE_MAX_NS: u32 = 2_000_000_000;

#[derive(Default)]
struct Estimate {
    /// The mean response. Zero until one has come.
    response_bytes: AtomicU32,
    /// How many have come, up to [`MEAN_RESPONSES`].
    responses: AtomicU32,
    /// How long a healthy server can stay quiet about one call: about the 99.9th percentile.
    patience_ns: AtomicU32,
    /// About the quickest that a response has come of late. Zero until one has been late.
    quickest_ns: AtomicU32,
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
    settings: Settings,
    /// What the first grants of open calls are expected to bring.
    unscheduled_bytes: AtomicU32,
    trickled_until_ns: AtomicU64,
    overload: Overload,
    estimates: Table<Estimate, 32>,
}

impl Origin {
    /// An origin that sends from `source`, or from whatever address the kernel picks, and whose
    /// responses come in over `link`.
    pub fn new(settings: &Settings, source: Option<IpAddr>, link: Arc<Downlink>) -> Self {
        Self {
            source,
            link,
            settings: *settings,
            unscheduled_bytes: AtomicU32::new(0),
            trickled_until_ns: AtomicU64::new(0),
            overload: Overload::default(),
            estimates: Table::default(),
        }
    }

    /// The credit that open calls hold, in bytes. Zero once they have all ended.
    pub fn credit_held_bytes(&self) -> u32 {
        self.unscheduled_bytes.load(Relaxed) + self.link.granted_bytes()
    }

    /// Whether the method's responses are too small to be worth holding a call for.
    pub(super) fn expects_little(&self, method: MethodId) -> bool {
        (1..=FIRST_GRANT_BYTES_MIN).contains(&self.estimate(method).response_bytes.load(Relaxed))
            || !self.settings.grants.policy().is_scheduled()
    }

    /// Whether one more call may be sent now.
    pub(super) fn admits(&self, now: Time, method: MethodId) -> bool {
        if self.credit_held_bytes() < self.settings.expected_bytes_max() {
            return true;
        }
        let time = TRICKLE_SLOWDOWN * self.settings.transfer_time(self.first_grant(method).charge);
        let extend = |until_ns| {
            let from = Time::from_nanos(until_ns).max(now - TRICKLE_BURST);
            (from <= now).then(|| (from + time).as_nanos())
        };
        self.trickled_until_ns.fetch_update(Relaxed, Relaxed, extend).is_ok()
    }

    /// Most responses are far smaller than their grant, so each is charged its method's mean.
    /// That lets 300 calls each be granted several packets out of a budget of one packet each.
    fn first_grant(&self, method: MethodId) -> FirstGrant {
        let expected = self.unscheduled_bytes.load(Relaxed);
        let grant = |budget: u32, least: u32| {
            (budget.saturating_sub(expected) / 8).min(self.link.window_bytes()).max(least)
        };
        let (bytes, charge) = match self.estimate(method).response_bytes.load(Relaxed) {
            // Until one has come, each is charged in full, and they leave room for other methods.
            0 => {
                let bytes = grant(self.settings.granted_burst_bytes(), FIRST_GRANT_BYTES_MIN);
                (bytes, bytes)
            }
            mean => {
                let bytes = grant(self.settings.unscheduled_bytes_max(), FIRST_GRANT_BYTES_MIN);
                (bytes, mean.min(bytes))
            }
        };
        FirstGrant { bytes, charge: charge + ANNOUNCEMENT_WIRE_BYTES as u32 }
    }

    pub(super) fn take_first_grant(&self, method: MethodId) -> FirstGrant {
        let FirstGrant { bytes, charge } = self.first_grant(method);
        self.unscheduled_bytes.fetch_add(charge, Relaxed);
        FirstGrant { bytes, charge }
    }

    /// A later attempt is likely to wait in a queue again. At full price, those for one hot key
    /// would hold back the calls to every other server.
    pub(super) fn discount_first_grant(&self, grant: &mut FirstGrant) {
        let discount = grant.charge - grant.charge / LATER_ATTEMPTS_A_CHARGE;
        self.unscheduled_bytes.fetch_sub(discount, Relaxed);
        grant.charge -= discount;
    }

    pub(super) fn release_first_grant(&self, grant: &mut FirstGrant) {
        if grant.charge > 0 {
            self.unscheduled_bytes.fetch_sub(std::mem::take(&mut grant.charge), Relaxed);
        }
    }

    /// However slow the method is, a call with `time_left` has time for three rounds of probes.
    /// But nothing is overdue before even the quickest responses come, as on a slow network.
    pub(super) fn patience(&self, method: MethodId, time_left: Duration) -> Duration {
        let Estimate { patience_ns, quickest_ns, .. } = self.estimate(method);
        let [learned, quickest] =
            [patience_ns, quickest_ns].map(|it| Duration::from_nanos(it.load(Relaxed).into()));
        let least = (2 * quickest).min(time_left / 2);
        let most = (time_left / 8).max(2 * least).min(time_left / 2);
        learned.min(most).max(least).max(Duration::from_nanos(PATIENCE_MIN_NS.into()))
    }

    /// Racing updates lose a sample, which is harmless.
    pub(super) fn learn_size(&self, method: MethodId, size: u32) {
        let Estimate { response_bytes, responses, .. } = self.estimate(method);
        let count = |seen| (seen < MEAN_RESPONSES).then_some(seen + 1);
        let (Ok(seen) | Err(seen)) = responses.fetch_update(Relaxed, Relaxed, count);
        let mean = (response_bytes.load(Relaxed) * seen + size + seen / 2) / (seen + 1);
        response_bytes.store(mean.max(1), Relaxed);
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

    /// Any response may raise this, even one that a probe repaired: the next quick one undoes that.
    pub(super) fn learn_quickest(&self, method: MethodId, waited: Duration, patience: Duration) {
        let quickest_ns = &self.estimate(method).quickest_ns;
        let (current, waited_ns) =
            (quickest_ns.load(Relaxed), waited.as_nanos().min(PATIENCE_MAX_NS.into()) as u32);
        if waited_ns < current {
            quickest_ns.store(waited_ns, Relaxed);
        } else if waited > patience {
            // The same step as in `learn_wait`, once this is doubled.
            let raised_ns = (patience * 5 / 8).as_nanos() as u32;
            quickest_ns.store(current.max(raised_ns), Relaxed);
        }
    }

    pub(super) fn extras(&self, method: MethodId) -> &Extras {
        &self.estimate(method).extras
    }

    pub(super) fn moves(&self, method: MethodId) -> &Moves {
        &self.estimate(method).moves
    }

    pub(super) fn note_report(&self, now: Time, method: MethodId, wait_share: Option<f32>) {
        self.estimate(method).shedding.note(now, wait_share, &self.overload);
    }

    pub(super) fn sheds(&self, now: Time, method: MethodId, priority: u8) -> bool {
        self.estimate(method).shedding.sheds(now, priority, &self.overload)
    }

    pub(super) fn is_strained(&self, now: Time, method: MethodId) -> bool {
        self.estimate(method).shedding.is_strained(now)
    }

    fn estimate(&self, method: MethodId) -> &Estimate {
        self.estimates.get(method.service ^ method.method.rotate_left(16))
    }
}
