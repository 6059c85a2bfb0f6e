//! What all the calls of one host share: its link, and what it has learned of each method.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_sync::{prefetch, prefetch_to_change};

use super::Call;
use super::congestion::Control;
use super::cutoffs::LaterRounds;
use super::lateness::Norm;
use super::lessons::Lesson;
use crate::credit::Overload;
use crate::support::{Gauge, Table};
use crate::tuning::{
    CREDIT_MAX, FIRST_GRANT_MEANS, LONG_CALL, MEAN_RESPONSES, MOVE_MARGIN, MOVED_SHARE_MAX,
    RESPONSES_A_LATE_ONE, RETRANSMISSION_MARGIN,
};
use crate::{Downlink, MESSAGE_BYTES_MAX, MethodId, Settings, Time};

/// So a stall may draw a page's worth of hedges at once.
const OWED_MAX: f32 = RESPONSES_A_LATE_ONE * CREDIT_MAX as f32;

/// Several pages' responses.
const BOOKED_AHEAD_MAX: Duration = Duration::from_millis(2);

const SETTLED_RESPONSES: u32 = 1024;

/// A method's size is the mean of about this many responses, since a few large values would
/// otherwise sway what whole pages book. See `journal/a-page-in-parts.md`.
const SIZED_RESPONSES: f32 = 128.0;

/// What an origin has learned of one method, from all its servers.
#[derive(Default)]
pub(super) struct Estimate {
    /// How many responses it has had, until it has settled.
    responses: AtomicU32,
    /// The mean response. Zero until one has come.
    response_bytes: Gauge,
    /// The responses that may come at any moment without a grant of their own, by that mean.
    reserved_bytes: CachePadded<AtomicU32>,
    /// The mean wait for a core, in seconds.
    wait: Gauge,
    /// How long a call holds a core, in seconds, if its servers say that it is long.
    cost: Gauge,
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
    pub(super) bytes: u32,
    pub(super) ends_at: Time,
}

/// The identity that calls are made under. Lanes share it without a lock.
pub struct Origin {
    pub(super) source: Option<IpAddr>,
    pub(super) link: Arc<Downlink>,
    pub(super) settings: Settings,
    /// Until when some cutoff may hold, its own or a server's.
    pub(super) cutoffs_until_ns: AtomicU64,
    /// When the link would have carried the responses to all calls so far.
    expected_until_ns: CachePadded<AtomicU64>,
    estimates: Table<Estimate, 32>,
    pub(super) congestion: Control,
    pub(super) norm: CachePadded<Norm>,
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
            cutoffs_until_ns: 0.into(),
            expected_until_ns: CachePadded::default(),
            later_rounds: Table::default(),
            estimates: Table::default(),
            congestion: Control::default(),
            norm: CachePadded::default(),
        }
    }

    /// The credit that open calls hold, in bytes. Zero once they have all ended.
    pub fn credit_held_bytes(&self) -> u32 {
        self.link.granted_bytes()
    }

    pub(super) fn estimate(&self, method: MethodId) -> &Estimate {
        self.estimates.get(key_of(method))
    }

    /// Starts to fetch what a call of `method` will read here. Other lanes keep changing it.
    pub(super) fn prefetch(&self, method: MethodId) {
        prefetch(&self.link);
        prefetch(&self.settings);
        prefetch(&self.cutoffs_until_ns);
        prefetch_to_change(&*self.expected_until_ns);
        prefetch(&self.congestion);
        prefetch(&*self.norm);
        self.estimates.prefetch(key_of(method));
    }

    /// The same for what [that](Self::prefetch) points to.
    pub(super) fn prefetch_further(&self, method: MethodId, lane: u8) {
        self.link.prefetch();
        self.estimate(method).overload.meter.prefetch_counts(lane.into());
    }

    /// What the response to a call of `method` is expected to take on the link.
    pub(super) fn expected_wire_bytes(&self, method: MethodId) -> u32 {
        let (_, bytes) = self.estimate(method).first_grant(&self.settings);
        if self.settings.grants.is_scheduled() { self.settings.wire_bytes(bytes) } else { 0 }
    }

    /// Books the link for responses. Says when their calls may leave, and when they would have
    /// come.
    ///
    /// Calls may run ahead of the link by half of the port's buffer, so that the link does not idle
    /// while a busy server answers. The rest is for responses that are larger than the mean. A
    /// booking rests on that mean, so none is made far ahead.
    pub(super) fn book_responses(&self, now: Time, bytes: u32) -> Option<(Time, Time)> {
        let lead_bytes = 2 * self.settings.granted_burst_bytes();
        let ahead_max = lead_bytes + self.settings.bytes_in(BOOKED_AHEAD_MAX);
        let ends_at = self.book_within(now, bytes, ahead_max)?;
        Some((ends_at - self.settings.transfer_time(bytes + lead_bytes), ends_at))
    }

    /// Whether a call must wait for that room. A request that is as large as its response is paced
    /// enough by the outgoing link. It has a grant to wait for too, so it must not wait behind the
    /// small calls of earlier pages. Only a response's first packet counts, since the rest has room
    /// [set aside](Estimate::reserve) or waits for a grant.
    pub(super) fn is_paced(&self, call: &Call) -> bool {
        let (_, bytes) = self.estimate(call.method).first_grant(&self.settings);
        let bytes = bytes.min(self.settings.packet_prefix_bytes());
        bytes as usize > self.settings.tiny_bytes().max(call.payload.len())
    }

    /// Calls that are not paced could run the link's time ahead without end, and those that are
    /// would wait for responses that may never come. So it is booked for one message beyond them.
    pub(super) fn expect_response(&self, now: Time, bytes: u32) -> Time {
        let ahead_max = self.settings.granted_burst_bytes() + MESSAGE_BYTES_MAX as u32;
        self.book_within(now, bytes, ahead_max).unwrap_or_default()
    }

    fn book_within(&self, now: Time, bytes: u32, ahead_max: u32) -> Option<Time> {
        let [time, ahead_max] = [bytes, ahead_max].map(|it| self.settings.transfer_time(it));
        let end = |at| now.max(Time::from_nanos(at)) + time;
        let book = |at| (Time::from_nanos(at) - now <= ahead_max).then(|| end(at).as_nanos());
        self.expected_until_ns.fetch_update(Relaxed, Relaxed, book).ok().map(end)
    }

    /// Gives back what is left of a refused call's booking.
    pub(super) fn expect_no_response(&self, now: Time, Booking { bytes, ends_at }: Booking) {
        if ends_at > now {
            let time = self.settings.transfer_time(bytes).min(ends_at - now);
            let shorten = |at| Some((Time::from_nanos(at) - time).as_nanos());
            let _ = self.expected_until_ns.fetch_update(Relaxed, Relaxed, shorten);
        }
    }
}

impl Estimate {
    /// The first grant for a response, and the size that is expected. Most responses
    /// are far smaller than their grant, which lets 300 calls each be granted several packets.
    pub(super) fn first_grant(&self, settings: &Settings) -> (u32, u32) {
        let packet = settings.packet_prefix_bytes();
        match self.response_bytes.get() as u32 {
            0 => (packet, packet),
            mean => {
                let grant = FIRST_GRANT_MEANS.saturating_mul(mean);
                (grant.min(settings.window_bytes()).max(packet), mean)
            }
        }
    }

    /// Counts a response, until there have been enough that no one of them matters.
    pub(super) fn is_settled(&self) -> bool {
        self.responses.load(Relaxed) >= SETTLED_RESPONSES || {
            self.responses.fetch_add(1, Relaxed);
            false
        }
    }

    /// Sets room aside in the port for a response, if the method has any left. Pacing the calls is
    /// not enough, since slow handlers can send all their responses at once. A long path holds
    /// responses too, as it does granted bytes.
    pub(super) fn reserve(&self, bytes: u32, round_trip: Duration, settings: &Settings) -> bool {
        let on_the_path = settings.bytes_in(round_trip.saturating_sub(RETRANSMISSION_MARGIN));
        let room = settings.unscheduled_bytes_max() - settings.granted_burst_bytes() + on_the_path;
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
        // A server whose cores are all in long handlers cannot speak until one ends.
        self.quiet.seconds().max(2 * self.cost()).min(time_left / 3).max(RETRANSMISSION_MARGIN)
    }

    /// Zero unless its calls are long.
    pub(super) fn cost(&self) -> Duration {
        // A method that is long on only some servers, or only now and then, has a lower mean.
        Some(self.cost.seconds()).filter(|&it| it >= LONG_CALL * 3 / 4).unwrap_or_default()
    }

    /// Takes what a server has said of it with a response, which is zero if it said nothing.
    pub(super) fn learn_cost(&self, cost: Duration) {
        if !cost.is_zero() || self.cost.get() > 0.0 {
            self.cost.blend(cost.as_secs_f32(), 4.0 / MEAN_RESPONSES);
        }
    }

    /// The wait at which another replica is the better bet. That one's wait is unknown, and is
    /// taken to be the mean. `None` while too many moves have come back for each response.
    pub(super) fn moves_after(&self, round_trip: Duration) -> Option<Duration> {
        (self.moved.get() <= MOVED_SHARE_MAX)
            .then(|| round_trip + MOVE_MARGIN + self.wait.seconds())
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

    pub(super) fn learn(&self, Lesson { responses, waits, on_time, sized, bytes }: Lesson) {
        self.moved.blend(0.0, weight_of(responses));
        self.wait.blend(waits.as_secs_f32() / responses as f32, weight_of(responses));
        if sized > 0 {
            self.learn_size(bytes as usize, sized);
        }
        let (quiet, owed) = (self.quiet.get(), self.owed.get());
        if owed > 0.0 {
            self.owed.set((owed - on_time as f32).max(0.0));
        } else if quiet > RETRANSMISSION_MARGIN.as_secs_f32() {
            self.quiet.set(quiet - quiet * on_time as f32 / RESPONSES_A_LATE_ONE);
        }
    }

    /// Takes the `bytes` of this many responses.
    pub(super) fn learn_size(&self, bytes: usize, responses: u32) {
        // Until it has settled, its first few must not weigh for long.
        let span = SIZED_RESPONSES.min(MEAN_RESPONSES + self.responses.load(Relaxed) as f32);
        let is_first = self.response_bytes.get() == 0.0;
        let weight = if is_first { 1.0 } else { weight_among(responses, span) };
        self.response_bytes.blend((bytes as f32 / responses as f32).max(1.0), weight);
    }

    /// Learns from a response that came after a silence of `quiet`, where less was `allowed`.
    /// Neither includes the round trip.
    pub(super) fn learn_lateness(&self, quiet: Duration, allowed: Duration) {
        // A whole page is often late together, and its 300 steps must not pass what was seen.
        let (current, step) = (self.quiet.get(), allowed.as_secs_f32() / 4.0);
        let raised = current.max(allowed.as_secs_f32()) + step;
        self.quiet.set(raised.min(quiet.as_secs_f32() + step).max(current));
        self.owe();
    }
}

fn key_of(method: MethodId) -> u32 {
    method.service ^ method.method.rotate_left(16)
}

/// How far the mean of this many responses moves a running mean.
fn weight_of(responses: u32) -> f32 {
    weight_among(responses, MEAN_RESPONSES)
}

/// The same for a mean of about `span` responses.
fn weight_among(responses: u32, span: f32) -> f32 {
    1.0 - (1.0 - 1.0 / span).powi(responses as i32)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn respond_on_time(estimate: &Estimate) {
        estimate.learn(Lesson { responses: 1, on_time: 1, ..Lesson::default() });
    }

    #[test]
    fn a_stall_lengthens_the_timeout_only_until_enough_responses_have_been_on_time() {
        let (estimate, stall) = (Estimate::default(), Duration::from_millis(6));
        let timeout = || estimate.quiet_max(Duration::from_secs(1));
        let respond = |count, quiet| {
            for _ in 0..count {
                match quiet > timeout() {
                    true => estimate.learn_lateness(quiet, timeout()),
                    false => respond_on_time(&estimate),
                }
            }
        };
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
            respond_on_time(&estimate);
            estimate.can_afford_a_hedge().then(|| estimate.owe()).is_some()
        };
        assert!((600..=700).contains(&(0..100_000).filter(hedge).count()));
    }
}
