//! The way from one server to another: one call at a time, which keeps envelopes in order and lets
//! those that come meanwhile share the next. A call with nothing but notices of commits does not
//! count: one follows every write, and the next write would often wait for it.

mod frames;

use std::time::Duration;

use self::frames::{Assembler, Outbox, URGENCIES};
pub use self::frames::{Piece, pieces};
use crate::{Envelope, Time, Urgency, decode, encode};

/// How long the call that carries a frame may take. It should be neither hedged nor retried.
pub const CALL_TIMEOUT: Duration = Duration::from_millis(100);
/// A frame that failed is sent again after this, and then after twice as long each time.
const RESEND_AFTER: Duration = Duration::from_micros(500);
/// After so many failures the server is taken to be away, and what waits for it is dropped.
const RESENDS_MAX: u32 = 6;

/// Catch-up must leave the link to the clients: 1 Gbit/s of entries to each server, after a burst
/// that lets the largest value through at once, and 0.5 Gbit/s of snapshots to all together.
const ENTRIES_PACE: Pace = Pace::new(8, Duration::from_millis(10));
const SNAPSHOT_PACE: Pace = Pace::new(16, Duration::from_millis(1));

#[derive(Clone, Copy)]
struct Pace {
    ns_per_byte: u64,
    burst: Duration,
    allowed_at: Time,
}

impl Pace {
    const fn new(ns_per_byte: u64, burst: Duration) -> Self {
        Self { ns_per_byte, burst, allowed_at: Time::ZERO }
    }

    fn spend(&mut self, bytes: usize, now: Time) {
        let cost = Duration::from_nanos(self.ns_per_byte * bytes as u64);
        self.allowed_at = self.allowed_at.max(now.saturating_sub(self.burst)) + cost;
    }
}

/// The allowance for snapshots, which all of a server's links share.
pub struct SnapshotPace(Pace);

impl Default for SnapshotPace {
    fn default() -> Self {
        Self(SNAPSHOT_PACE)
    }
}

#[derive(Clone, Copy)]
enum State {
    Idle,
    InFlight,
    /// With the time to send the frame again, once that is set.
    Failed(Option<Time>),
}

/// What one call carries.
pub struct Frame<'a> {
    /// For [`pieces`].
    pub bytes: &'a [u8],
    /// Whether the call's end must go to [`Link::handle_receipt`]. If not, it must not.
    pub needs_receipt: bool,
}

/// Both directions between this server and one other, for all the shards that they share.
pub struct Link {
    outbox: Outbox,
    /// Nothing else has been queued since the outbox was last empty.
    holds_only_notices: bool,
    assembler: Assembler,
    next_number: u64,
    state: State,
    /// The last frame, until it is delivered or given up.
    frame: Vec<u8>,
    failures: u32,
    entries_pace: Pace,
}

impl Link {
    /// `seed` must be random, so that envelopes are not taken for those of an earlier life.
    pub fn new(seed: u64) -> Self {
        Self {
            outbox: Outbox::default(),
            holds_only_notices: false,
            assembler: Assembler::default(),
            next_number: seed,
            state: State::Idle,
            frame: Vec::new(),
            failures: 0,
            entries_pace: ENTRIES_PACE,
        }
    }

    /// Queues an envelope. Its `sender` is a shard, and our rank in that.
    pub fn push(&mut self, sender: (u64, usize), envelope: &Envelope) {
        self.holds_only_notices =
            envelope.is_notice() && (self.holds_only_notices || !self.has_more());
        self.next_number = self.next_number.wrapping_add(1);
        self.outbox.push(envelope.urgency(), sender, self.next_number, encode(envelope));
    }

    /// How many envelopes have been dropped since this was last called.
    pub fn take_dropped(&mut self) -> u64 {
        std::mem::take(&mut self.outbox.dropped)
    }

    /// Whether any envelope waits for a frame.
    pub fn has_more(&self) -> bool {
        (0..URGENCIES).any(|urgency| self.outbox.holds(urgency))
    }

    /// The frame to send now, or else when there may be one.
    pub fn poll_frame(
        &mut self,
        snapshots: &mut SnapshotPace,
        now: Time,
    ) -> Result<Frame<'_>, Time> {
        match self.state {
            State::InFlight => return Err(Time::MAX),
            State::Idle => {
                self.frame = self.pack(&mut snapshots.0, now)?;
                if self.holds_only_notices && !self.has_more() {
                    return Ok(Frame { bytes: &self.frame, needs_receipt: false });
                }
            }
            State::Failed(resend_at) => {
                let resend_at = resend_at.unwrap_or(now + RESEND_AFTER * (1 << self.failures));
                if now < resend_at {
                    self.state = State::Failed(Some(resend_at));
                    return Err(resend_at);
                }
                self.failures += 1;
            }
        }
        self.state = State::InFlight;
        Ok(Frame { bytes: &self.frame, needs_receipt: true })
    }

    /// Takes the end of the call that carried the last frame.
    pub fn handle_receipt(&mut self, is_delivered: bool) {
        if !is_delivered && self.failures < RESENDS_MAX {
            self.state = State::Failed(None);
            return;
        }
        (self.state, self.frame) = (State::Idle, Vec::new());
        if is_delivered {
            self.failures = 0;
        } else {
            self.outbox.drop_all();
        }
    }

    /// Takes a piece of a frame from the other server. Returns the envelope that it completes.
    pub fn assemble(&mut self, piece: &Piece<'_>) -> Option<Envelope> {
        let mut envelope = None;
        self.assembler.push(piece, |bytes| envelope = decode(bytes).ok());
        envelope
    }

    fn pack(&mut self, snapshot_pace: &mut Pace, now: Time) -> Result<Vec<u8>, Time> {
        let allowed_at = [Time::ZERO, self.entries_pace.allowed_at, snapshot_pace.allowed_at];
        let waiting = (0..URGENCIES).filter(|&urgency| self.outbox.holds(urgency));
        let first_at = waiting.map(|urgency| allowed_at[urgency]).min().unwrap_or(Time::MAX);
        if now < first_at {
            return Err(first_at);
        }
        let (frame, taken) = self.outbox.pack(allowed_at.map(|at| at <= now));
        self.entries_pace.spend(taken[Urgency::Entries as usize], now);
        snapshot_pace.spend(taken[Urgency::Snapshot as usize], now);
        Ok(frame)
    }
}
