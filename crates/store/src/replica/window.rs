//! How much a leader puts in one round of writes.
//!
//! A round takes a time that no size changes, for its flush and its trip, and more for each write.
//! Larger rounds save more writes a second, but past what the slowest part can do they only make
//! every write late. So the window grows while full rounds take little longer than a small one,
//! and shrinks when they take more and writes are being refused. A slow disk delays small rounds
//! too, and so shrinks nothing.

use std::time::Duration;

use super::settings::next_multiple;
use crate::Time;

/// What a write weighs beyond its bytes: handling one takes as long as moving this many.
pub const WRITE_WEIGHT_BYTES: usize = 1 << 10;
/// An ordinary round of a busy shard fits, so that neither a probe nor a slow moment holds it back.
pub(super) const BYTES_MIN: usize = 16 * WRITE_WEIGHT_BYTES;
const BYTES_FIRST: usize = 256 * WRITE_WEIGHT_BYTES;
const BYTES_MAX: usize = 8 << 20;
/// Added at each full round, so that shards which share a bottleneck tend to equal windows.
const GROWTH_BYTES: usize = 2 * WRITE_WEIGHT_BYTES;
/// A full round may take this much longer than a small one, or half as long again if that is more.
const DELAY_ALLOWED: Duration = Duration::from_millis(1);
/// A round that takes longer than this to apply says nothing of the disks and the network.
const SMALL_APPLY_TIME_MAX: Duration = Duration::from_micros(800);
/// Fewer entries would be charged for all the rest of a turn.
const TIMED_ENTRIES_MIN: usize = 8;
/// Probes fall on multiples of this, so that a server's shards do not measure each other's rounds.
const PROBE_INTERVAL: Duration = Duration::from_millis(240);
/// The window is held down for this long after a refusal.
const REFUSAL_MEMORY: Duration = Duration::from_millis(200);
/// A probe's first round waits while earlier ones are applied, and its second does not.
const PROBE_ROUNDS: u32 = 2;

/// How a round compares with the window.
#[derive(Clone, Copy, Debug)]
pub(super) struct Fill {
    pub(super) weight_bytes: usize,
    /// Its time is that of the disks and the network alone.
    is_small: bool,
    /// The whole window was open to it, and it left requests waiting.
    pub(super) is_full: bool,
    /// It went beside several others, so its size says nothing of how much the shard was given.
    is_one_of_many: bool,
}

/// The most that the next round may weigh, and how long it will take.
pub(super) struct Window {
    bytes: usize,
    /// What the core needs for one entry, at most.
    apply_time: Duration,
    /// The entries that the last turn applied, and when that began.
    applying: Option<(usize, Time)>,
    /// What a small round takes.
    base: Duration,
    latest_times: [Duration; 3],
    /// When the last two of those rounds ended.
    latest_ends: [Time; 2],
    probe_rounds_left: u32,
    next_probe_at: Time,
    may_shrink_until: Time,
}

impl Default for Window {
    fn default() -> Self {
        let (base, latest_times, probe_rounds_left, next_probe_at, may_shrink_until) =
            Default::default();
        Self {
            bytes: BYTES_FIRST,
            apply_time: Duration::ZERO,
            applying: None,
            base,
            latest_times,
            latest_ends: [Time::ZERO; 2],
            probe_rounds_left,
            next_probe_at,
            may_shrink_until,
        }
    }
}

impl Window {
    /// The limit for a round that starts now. A first request goes whatever it weighs.
    pub(super) fn bytes(&self) -> usize {
        if self.probe_rounds_left > 0 { self.small_bytes() } else { self.bytes }
    }

    /// The most that a small round weighs. It is less on a slow core.
    fn small_bytes(&self) -> usize {
        let writes = SMALL_APPLY_TIME_MAX.div_duration_f64(self.apply_time) as usize;
        writes.saturating_mul(WRITE_WEIGHT_BYTES).min(BYTES_MIN)
    }

    pub(super) fn note_applying(&mut self, entries: usize, now: Time) {
        self.applying = (entries >= TIMED_ENTRIES_MIN).then_some((entries, now));
    }

    /// Applying took no longer than the time until the next turn. That may be far too much, so the
    /// estimate falls at once and rises slowly.
    pub(super) fn note_turn(&mut self, now: Time) {
        if let Some((entries, began_at)) = self.applying.take_if(|(_, at)| *at < now) {
            let most = self.apply_time.mul_f64(1.5) + Duration::from_micros(10);
            self.apply_time = most.min((now - began_at).div_f64(entries as f64));
        }
    }

    /// Notes the start of a round, and returns what [`Window::learn`] needs to know of it.
    pub(super) fn begin(
        &mut self,
        (requests, weight_bytes): (usize, usize),
        has_rest: bool,
        is_one_of_many: bool,
    ) -> Fill {
        let is_full = has_rest && self.probe_rounds_left == 0;
        self.probe_rounds_left = self.probe_rounds_left.saturating_sub(1);
        Fill {
            weight_bytes,
            is_small: requests == 1 || weight_bytes <= self.small_bytes(),
            is_full,
            is_one_of_many,
        }
    }

    /// How long from the start of the next round until its answers leave.
    pub(super) fn time_to_answer(&self) -> Duration {
        // Applying a round takes about as long as its size added to committing it.
        self.round_time() + self.round_time().saturating_sub(self.base)
    }

    /// One stall delays all the rounds that are under way, and at most two of those count here.
    /// So it takes three to make a trend.
    pub(super) fn round_time(&self) -> Duration {
        self.latest_times.into_iter().min().unwrap_or_default()
    }

    /// Notes that a write was refused for want of time or room.
    pub(super) fn note_refusal(&mut self, now: Time) {
        self.may_shrink_until = now + REFUSAL_MEMORY;
    }

    /// Learns from a round that has just been committed.
    pub(super) fn learn(&mut self, fill: Fill, took: Duration, now: Time) {
        if self.latest_ends[1] + took <= now {
            self.latest_times.rotate_right(1);
            (self.latest_times[0], self.latest_ends) = (took, [now, self.latest_ends[0]]);
        }
        self.base = if fill.is_small { took } else { self.base.min(took) };
        let target = self.base + DELAY_ALLOWED.max(self.base / 2);
let target = self.base + Duration::from_micros(crate::knob!("DELAY", 1000)).max(self.base / 2 * crate::knob!("HALVES", 1) as u32); let fill = Fill { is_one_of_many: fill.is_one_of_many && crate::knob!("MANY", 1) > 0, ..fill }; // TR
        let resize = |bytes: usize| {
            let factor = target.div_duration_f64(took).clamp(0.7, 1.5);
            ((bytes as f64 * factor) as usize + GROWTH_BYTES).clamp(BYTES_MIN, BYTES_MAX)
        };
        if now >= self.may_shrink_until {
            // Slow rounds that make nobody late are no reason to hold writes back.
            self.bytes = self.bytes.max(BYTES_FIRST);
        }
        if self.round_time() <= target {
            if fill.is_full {
                self.bytes = resize(self.bytes);
            }
        } else if fill.is_one_of_many {
            // A slow spell would otherwise close the window to one of those, and then shed writes.
        } else if now < self.next_probe_at.min(self.may_shrink_until) {
            self.bytes = resize(self.bytes.min(fill.weight_bytes));
        } else if now < self.may_shrink_until {
            // Before it shrinks, small rounds tell whether size is to blame.
            self.probe_rounds_left = PROBE_ROUNDS;
            self.next_probe_at = next_multiple(now, PROBE_INTERVAL);
        }
    }
}
