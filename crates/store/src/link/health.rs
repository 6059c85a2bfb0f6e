//! Whether another server is alive, to within milliseconds.
//!
//! A server *pulses* on a link while that carries its clients' writes: it promises some message at
//! short gaps, and sends a bare pulse if it has nothing else. So an idle link costs nothing. The
//! other end reports a silence that breaks the promise, and that is long beside the delays which it
//! has lately seen.
//!
//! A pulse says only that a process and its network run. It is sent and taken outside the engine,
//! whose turns can be long. A wrong report costs an election, and never a right answer.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::Time;

/// How often a host has its [`Watch`]es look, while any wants to.
pub const TICK: Duration = Duration::from_millis(2);

/// A client whose leader is silent asks a follower at each tick who leads, and gives the question
/// this long, so few are ever open.
pub const QUESTION_TIME: Duration = Duration::from_millis(6);

/// A server with many peers pulses less often, so that it sends at most one in this time.
const TIME_A_PULSE: Duration = Duration::from_micros(125);
/// Pulses go on for this long after a client's write. A silence that outlasts the promise was an
/// outage, and says nothing of the usual delays.
const LINGER: Duration = Duration::from_millis(200);
/// With this much, a report would come no sooner than the replicas' own timers.
const LATENESS_MAX: Duration = Duration::from_millis(30);
/// A peer is allowed all of that for so long after a rest, since the load that ends one may be a
/// flood, and after an overload. By then its real delays have been seen.
const WARY_TIME: Duration = Duration::from_millis(500);
const LATENESS_HALF_LIFE: Duration = Duration::from_secs(1);
/// A silence is reported once it is this many times as late as any recent one.
const LATENESS_FACTOR: u32 = 3;
/// Each election uses up a span and skips versions, so wrong reports must be rare in the long run.
/// Each one after the first doubles the patience, and one is forgiven in this time.
const FORGIVE_EVERY: Duration = Duration::from_secs(600);
const WRONG_REPORTS_MAX: f32 = 6.0;
/// A server is overloaded once it has turned away this many writes for load, less one for each of
/// these times that has passed. One stall of a healthy server costs fewer.
const REFUSALS_OF_OVERLOAD: u32 = 16;
const TIME_A_REFUSAL: Duration = Duration::from_millis(25);

/// The start of every message between servers, and the whole of a bare pulse.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Pulse {
    server: U32,
    /// Its sender promises a note at gaps no longer than this, for so long.
    gap_us: U16,
    lasts_ms: u8,
    is_overloaded: u8,
}

impl Pulse {
    /// Splits a message into its pulse and the rest, which is for [`receive`](super::receive).
    pub fn split(message: &[u8]) -> Option<(Self, &[u8])> {
        Self::read_from_prefix(message).ok()
    }

    /// The server that sent it.
    pub fn server(&self) -> u32 {
        self.server.get()
    }
}

#[derive(Default)]
struct SharedTime(AtomicU64);

impl SharedTime {
    fn get(&self) -> Time {
        Time::from_nanos(self.0.load(Relaxed))
    }

    fn replace(&self, time: Time) -> Time {
        Time::from_nanos(self.0.swap(time.as_nanos() as u64, Relaxed))
    }

    /// Returns what it was.
    fn raise(&self, time: Time) -> Time {
        Time::from_nanos(self.0.fetch_max(time.as_nanos() as u64, Relaxed))
    }
}

/// The pulses of one link, both ways. Any thread may use it, and none waits for another.
#[derive(Default)]
pub struct Health {
    own_server: u32,
    own_gap: SharedTime,
    own_promise_ends_at: SharedTime,
    sent_at: SharedTime,
    its_gap: SharedTime,
    its_promise_ends_at: SharedTime,
    heard_at: SharedTime,
    /// The longest silence that has ended since the watch last looked.
    longest_silence: SharedTime,
    trip: SharedTime,
    is_overloaded: AtomicBool,
    is_peer_overloaded: AtomicBool,
}

impl Health {
    pub(super) fn new(own_server: u32) -> Self {
        let health = Self { own_server, ..Self::default() };
        health.share_pulses(1);
        health
    }

    pub(super) fn share_pulses(&self, links: usize) {
        let gap = TICK.max(TIME_A_PULSE * links as u32) + TICK / 2;
        self.own_gap.replace(gap.min(Duration::from_micros(u16::MAX.into())));
    }

    pub(super) fn note_clients(&self, now: Time) {
        // Other cores read it, so it is not written for every write.
        if self.own_promise_ends_at.get() + TICK < now + LINGER {
            self.own_promise_ends_at.replace(now + LINGER);
        }
    }

    pub(super) fn set_trip(&self, trip: Duration) {
        self.trip.replace(trip);
    }

    /// What the quickest of the link's latest calls took: one round trip, or two with a grant.
    pub fn trip(&self) -> Duration {
        self.trip.get()
    }

    pub(super) fn note_sent(&self, now: Time) {
        self.sent_at.raise(now);
    }

    pub(super) fn pulse(&self, now: Time) -> Pulse {
        Pulse {
            server: self.own_server.into(),
            gap_us: (self.own_gap.get().as_micros() as u16).into(),
            lasts_ms: self.own_promise_ends_at.get().saturating_sub(now).as_millis() as u8,
            is_overloaded: self.is_overloaded.load(Relaxed).into(),
        }
    }

    /// Whether either end pulses. For that long, both have their watches look at every [`TICK`].
    pub fn is_pulsing(&self, now: Time) -> bool {
        now < self.own_promise_ends_at.get().max(self.its_promise_ends_at.get())
    }

    /// Takes the pulse of a note. `now` is when it was read, so that our own delays count too.
    pub fn hear(&self, pulse: Pulse, now: Time) {
        let last_at = self.heard_at.raise(now);
        let ends_at = now + Duration::from_millis(pulse.lasts_ms.into());
        if now < self.its_promise_ends_at.replace(ends_at) {
            self.longest_silence.raise(now.saturating_sub(last_at));
        }
        self.its_gap.replace(Duration::from_micros(pulse.gap_us.get().into()));
        self.is_peer_overloaded.store(pulse.is_overloaded != 0, Relaxed);
    }

    /// At each tick: takes what this server's [`Overload`] says.
    pub fn set_overloaded(&self, is_overloaded: bool) {
        self.is_overloaded.store(is_overloaded, Relaxed);
    }

    /// At each tick: has `send` send a bare pulse, unless the next tick will do.
    pub fn pulse_if_due(&self, now: Time, send: impl FnOnce(&[u8]) -> bool) {
        let is_due = self.sent_at.get() + self.own_gap.get() < now + TICK;
        if is_due && now < self.own_promise_ends_at.get() && send(self.pulse(now).as_bytes()) {
            self.note_sent(now);
        }
    }
}

/// Tells whether a server is overloaded. Its stalls may then be of any length, and an election
/// would only add to the load, so neither it nor its peers hurry to report a silence.
#[derive(Default)]
pub struct Overload {
    refusals: u64,
    /// When those would all have been forgotten.
    drained_at: Time,
}

impl Overload {
    /// Takes the count of all the writes that the server has turned away for load.
    pub fn judge(&mut self, refusals: u64, now: Time) -> bool {
        let new = refusals - std::mem::replace(&mut self.refusals, refusals);
        let limit = TIME_A_REFUSAL * REFUSALS_OF_OVERLOAD;
        let added = TIME_A_REFUSAL.saturating_mul(new.try_into().unwrap_or(u32::MAX));
        self.drained_at = (self.drained_at.max(now) + added).min(now + 2 * limit);
        self.drained_at >= now + limit
    }
}

/// What one server has learned of another's delays.
#[derive(Default)]
pub struct Watch {
    /// By how much the peer has lately been later than it promised.
    lateness: Duration,
    wary_until: Time,
    wrong_reports: f32,
    /// When it last looked while the peer's promise ran.
    looked_at: Option<Time>,
    /// The end of our own last stall. Pulses may have waited unread until then.
    awake_since: Time,
    /// When the silence began that it has reported, until that ends.
    reported: Option<Time>,
}

/// What a [`Watch`] has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The peer has just been found silent. This is said once for each silence.
    Silent,
    /// It will be at this time, unless it is heard before.
    SilentAt(Time),
    /// It has made no promise that it could break.
    Nothing,
}

impl Watch {
    /// Call it at each [`TICK`] while the link [pulses](Health::is_pulsing), and at any earlier
    /// [`Finding::SilentAt`].
    pub fn look(&mut self, health: &Health, now: Time) -> Finding {
        let (heard_at, gap) = (health.heard_at.get(), health.its_gap.get());
        if now >= health.its_promise_ends_at.get() || self.reported == Some(heard_at) {
            return Finding::Nothing;
        }
        self.learn(health.longest_silence.replace(Duration::ZERO), gap, now);
        if health.is_overloaded.load(Relaxed) || health.is_peer_overloaded.load(Relaxed) {
            self.wary_until = now + WARY_TIME;
        }
        let lateness = if now < self.wary_until { LATENESS_MAX } else { self.lateness };
        let doublings = (self.wrong_reports.ceil() as u32).saturating_sub(1);
        let patience = (2 * gap + TICK + LATENESS_FACTOR * lateness) * (1 << doublings);
        let silent_at = (heard_at + patience).max(self.awake_since + gap);
        if now < silent_at {
            return Finding::SilentAt(silent_at);
        }
        self.reported = Some(heard_at);
        Finding::Silent
    }

    fn learn(&mut self, longest_silence: Duration, gap: Duration, now: Time) {
        let since = self.looked_at.replace(now).map_or(Duration::MAX, |at| now.saturating_sub(at));
        if since > 2 * TICK {
            self.awake_since = now;
        }
        let was_wrong = self.reported.take().is_some() && longest_silence > 2 * gap;
        let forgiven = since.div_duration_f32(FORGIVE_EVERY);
        self.wrong_reports = (self.wrong_reports - forgiven).max(0.0);
        if was_wrong {
            self.wrong_reports = WRONG_REPORTS_MAX.min(self.wrong_reports + 1.0);
        }
        if since >= LATENESS_HALF_LIFE {
            self.wary_until = now + WARY_TIME;
        }
        let faded = self.lateness.mul_f32(0.5_f32.powf(since.div_duration_f32(LATENESS_HALF_LIFE)));
        self.lateness = faded.max(longest_silence.saturating_sub(gap)).min(LATENESS_MAX);
    }
}
