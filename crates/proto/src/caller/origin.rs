//! What all the calls of one host share: its link, and what it has learned of each method.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use super::Call;
use super::cutoffs::LaterRounds;
use crate::credit::{Overload, book};
use crate::support::{Gauge, Table};
use crate::tuning::{
    CREDIT_MAX, FIRST_GRANT_MEANS, MEAN_RESPONSES, MOVE_MARGIN, MOVED_SHARE_MAX,
    RESPONSES_A_LATE_ONE, RETRANSMISSION_MARGIN,
};
use crate::{Downlink, MESSAGE_BYTES_MAX, MethodId, Settings, Time};

/// So a stall may draw a page's worth of hedges at once.
const OWED_MAX: f32 = RESPONSES_A_LATE_ONE * CREDIT_MAX as f32;

/// What an origin has learned of one method, from all its servers.
#[derive(Default)]
pub(super) struct Estimate {
    /// The mean response. Zero until one has come.
    response_bytes: Gauge,
    /// The responses that may come at any moment without a grant of their own, by that mean.
    reserved_bytes: AtomicU32,
    /// The mean wait for a core, in seconds.
    wait: Gauge,
    /// How long a healthy server can stay quiet about a call, beyond the round trip, in seconds.
    quiet: Gauge,
    /// How many responses must still be on time to make up for hedges and late ones.
    owed: Gauge,
    /// The share of recent attempts that were deflected.
    moved: Gauge,
    /// Of the queue in which its calls wait for this host's own cores and link.
    pub(super) overload: Overload,
}

/// Some of the link's time, kept for one response.
#[derive(Clone, Copy, Default)]
pub(super) struct Booking {
    time: Duration,
    ends_at: Time,
}

/// The identity that calls are made under. Lanes share it without a lock.
pub struct Origin {
    pub(super) source: Option<IpAddr>,
    pub(super) link: Arc<Downlink>,
    pub(super) settings: Settings,
    /// Until when some cutoff may hold, its own or a server's. Its routes share this.
    pub(super) cutoffs_until_ns: Arc<AtomicU64>,
    /// When the link would have carried the responses to all calls so far.
    expected_until_ns: AtomicU64,
    estimates: Table<Estimate, 32>,
    /// By the methods that a page's first round calls.
    pub(super) later_rounds: Table<LaterRounds, 16>,
}

impl Origin {
    /// An origin that sends from `source`, or from whatever address the kernel picks, and whose
    /// responses come in over `link`.
    pub fn new(settings: &Settings, source: Option<IpAddr>, link: Arc<Downlink>) -> Self {
        Self {
            source,
            link,
            settings: *settings,
            cutoffs_until_ns: Arc::default(),
            expected_until_ns: 0.into(),
            later_rounds: Table::default(),
            estimates: Table::default(),
        }
    }

    /// The credit that open calls hold, in bytes. Zero once they have all ended.
    pub fn credit_held_bytes(&self) -> u32 {
        self.link.granted_bytes()
    }

    pub(super) fn estimate(&self, method: MethodId) -> &Estimate {
        self.estimates.get(method.id())
    }

    /// Whether the port has room for the response to one more call. Calls may run ahead of the link
    /// as far as grants may; the rest of the buffer is for responses that are larger than the mean.
    ///
    /// A request that is as large as its response is paced enough by the outgoing link. It has a
    /// grant to wait for too, so it must not wait behind the small calls of earlier pages.
    pub(super) fn has_room_for(&self, now: Time, call: &Call) -> bool {
        let ahead = Time::from_nanos(self.expected_until_ns.load(Relaxed)) - now;
        self.first_grant(call.method).1 as usize
            <= self.settings.tiny_bytes().max(call.payload.len())
            || ahead <= self.settings.transfer_time(self.settings.granted_burst_bytes())
            || !self.settings.grants.is_scheduled()
    }

    /// Calls that are not held could run the link's time ahead without end, and those that are
    /// would wait for responses that may never come. So it is booked for one message beyond them.
    pub(super) fn expect_response(&self, now: Time, bytes: u32) -> Booking {
        let ahead = Time::from_nanos(self.expected_until_ns.load(Relaxed)) - now;
        let bytes_max = self.settings.granted_burst_bytes() + MESSAGE_BYTES_MAX as u32;
        if ahead > self.settings.transfer_time(bytes_max) {
            return Booking::default();
        }
        let time = self.settings.wire_time(bytes);
        Booking { time, ends_at: book(&self.expected_until_ns, now, time) }
    }

    /// Gives back what is left of a refused call's booking.
    pub(super) fn expect_no_response(&self, now: Time, Booking { time, ends_at }: Booking) {
        if ends_at > now {
            let shorten = |at| Some((Time::from_nanos(at) - time.min(ends_at - now)).as_nanos());
            let _ = self.expected_until_ns.fetch_update(Relaxed, Relaxed, shorten);
        }
    }

    /// The first grant for a response, and the size that is expected. Most responses
    /// are far smaller than their grant, which lets 300 calls each be granted several packets.
    pub(super) fn first_grant(&self, method: MethodId) -> (u32, u32) {
        let packet = self.settings.packet_prefix_bytes();
        match self.estimate(method).response_bytes.get() as u32 {
            0 => (packet, packet),
            mean => (
                FIRST_GRANT_MEANS.saturating_mul(mean).min(self.link.window_bytes()).max(packet),
                mean,
            ),
        }
    }
}

impl Estimate {
    /// Sets room aside in the port for a response, if the method has any left. Pacing the calls is
    /// not enough, since slow handlers can send all their responses at once.
    pub(super) fn reserve(&self, bytes: u32, settings: &Settings) -> bool {
        let room = settings.unscheduled_bytes_max() - settings.granted_burst_bytes();
        let add = |held: u32| Some(held + bytes).filter(|&it| it <= room);
        self.reserved_bytes.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    pub(super) fn release(&self, reserved_bytes: &mut u32) {
        if *reserved_bytes > 0 {
            self.reserved_bytes.fetch_sub(std::mem::take(reserved_bytes), Relaxed);
        }
    }

    /// How long an attempt may make no progress, beyond the round trip, before its caller probes or
    /// hedges. However slow the method is, a call with `time_left` has time to ask again.
    pub(super) fn quiet_max(&self, time_left: Duration) -> Duration {
        Duration::from_secs_f32(self.quiet.get()).min(time_left / 3).max(RETRANSMISSION_MARGIN)
    }

    /// The wait at which another replica is the better bet. That one's wait is unknown, and is
    /// taken to be the mean. `None` while too many moves have come back for each response.
    pub(super) fn moves_after(&self, round_trip: Duration) -> Option<Duration> {
        (self.moved.get() <= MOVED_SHARE_MAX)
            .then(|| round_trip + MOVE_MARGIN + Duration::from_secs_f32(self.wait.get()))
    }

    /// Whether hedges and late responses have been few enough for one more hedge.
    pub(super) fn can_afford_a_hedge(&self) -> bool {
        self.owed.get() + RESPONSES_A_LATE_ONE <= OWED_MAX
    }

    /// Counts a hedge, or a response that was late.
    pub(super) fn owe(&self) {
        self.owed.set((self.owed.get() + RESPONSES_A_LATE_ONE).min(OWED_MAX));
    }

    pub(super) fn learn_move(&self) {
        self.moved.blend(1.0, 1.0 / MEAN_RESPONSES);
    }

    pub(super) fn learn_wait(&self, wait: Duration) {
        self.moved.blend(0.0, 1.0 / MEAN_RESPONSES);
        self.wait.blend(wait.as_secs_f32(), 1.0 / MEAN_RESPONSES);
    }

    pub(super) fn learn_size(&self, bytes: usize) {
        let weight = if self.response_bytes.get() == 0.0 { 1.0 } else { 1.0 / MEAN_RESPONSES };
        self.response_bytes.blend(bytes.max(1) as f32, weight);
    }

    /// Learns from a response that came after a silence of `quiet`, where `allowed` was expected.
    /// Neither includes the round trip.
    pub(super) fn learn_quiet(&self, quiet: Duration, allowed: Duration) {
        let (current, owed) = (self.quiet.get(), self.owed.get());
        if quiet > allowed {
            // A whole page is often late together, and its 300 steps must not pass what was seen.
            let step = allowed.as_secs_f32() / 4.0;
            let raised = current.max(allowed.as_secs_f32()) + step;
            self.quiet.set(raised.min(quiet.as_secs_f32() + step).max(current));
            self.owe();
        } else if owed > 0.0 {
            self.owed.set(owed - 1.0);
        } else if current > RETRANSMISSION_MARGIN.as_secs_f32() {
            self.quiet.set(current - current / RESPONSES_A_LATE_ONE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_lengthens_the_timeout_only_until_enough_responses_have_been_on_time() {
        let (estimate, stall) = (Estimate::default(), Duration::from_millis(6));
        let timeout = || estimate.quiet_max(Duration::from_secs(1));
        let respond =
            |count, quiet| (0..count).for_each(|_| estimate.learn_quiet(quiet, timeout()));
        respond(20, stall);
        assert!(timeout() > stall);
        respond(2000, Duration::ZERO);
        assert!(timeout() > stall);
        respond(2000, Duration::ZERO);
        assert_eq!(timeout(), RETRANSMISSION_MARGIN);
    }

    #[test]
    fn beyond_a_first_burst_hedges_are_paid_for_by_responses() {
        let estimate = Estimate::default();
        let hedge = |_: &u32| {
            estimate.learn_quiet(Duration::ZERO, RETRANSMISSION_MARGIN);
            estimate.can_afford_a_hedge().then(|| estimate.owe()).is_some()
        };
        assert!((600..=700).contains(&(0..100_000).filter(hedge).count()));
    }
}
