//! How many attempts a [`Gate`](super::Gate) lets be open, and how long each is given.
//!
//! The window shrinks only while attempts are both slow and *queueing*: they spend time on the way
//! to their replica and back, beyond the path's round trip. That is so whichever cores or link are
//! full, here or there. A slow disk or a stuck shard does not show in it. Those are for the shard's
//! own line to deal with, and so they close the gate for no other shard. Nor does it shrink below
//! the places that its server says it may keep.

use std::time::Duration;

use super::notice::Notice;
use super::quickest::Quickest;
use super::spacing::{Spacing, is_large};
use super::stuck::Shards;
use super::usher::REST_MAX;
use crate::{Answer, PAUSE, Refusal, Time};

const WINDOW_FIRST: f32 = 64.0;
/// Up to this window a patient caller's attempts may take an eighth of its timeout, or the most.
const WINDOW_MODEST: f32 = 128.0;
const PATIENT_TARGET_MAX: Duration = Duration::from_millis(100);
const WINDOW_MAX: f32 = 8192.0;
/// Attempts at a server that is away cost it nothing, but this host must still end them in time.
const AWAY_OPEN_MAX: u32 = 1024;
/// A server's word on the places that may be kept holds for this long.
const NOTICE_LIFE: Duration = Duration::from_millis(300);
/// A request that is given this long for its size takes two of those places.
const PLACE_SIZE_TIME: Duration = Duration::from_micros(250);
/// The silence of one shard may mean that it is stuck, so that leaves this many places.
const WINDOW_SILENT: f32 = 8.0;
/// For each attempt that ends, so most of a wave's size is remembered at its end.
const PEAK_DECAY: f32 = 0.25;
/// The running means are of about one window, but of no longer than this.
const MEAN_MEMORY: Duration = Duration::from_millis(100);
/// A server that has answered nothing for this long may be dead.
const SILENCE_MIN: Duration = Duration::from_millis(25);
/// Outside a flood, a gate rests for at most one part in this many of the time that it has waited.
const REST_PARTS: u32 = 3;
/// An attempt is given more time for its size than it should need. One part in this many is what a
/// link of 1 Gbit/s takes.
const SIZE_TIME_PARTS: u32 = 3;
/// The most that the window moves in a round trip, as a share of itself, while there is a queue.
pub(super) const GAIN: f32 = 0.25;
/// Attempts are queueing if they wait about this long on average: half as long when cautious, and
/// half as long again when bold.
const QUEUE_MIN: Duration = Duration::from_millis(1);
/// The share of its timeout that an attempt should take. The rest is for waiting here, and for the
/// attempts that take far longer than most.
const TARGET_SHARE: f32 = 0.2;
/// Attempts are slow if they take more than one part in this many of their timeout.
const SLOW_PARTS: u32 = 8;
/// The target is so much higher again while few attempts are silent.
const BOLDNESS: f32 = 0.75;
/// A window of one may take this share more.
const LEEWAY_SHARE: f32 = 0.2;
/// For the target a timeout counts as between the first two, so that callers who share a server
/// have like targets. For the leeway it counts up to the third.
const TIMEOUTS: [Duration; 3] =
    [Duration::from_millis(20), Duration::from_millis(75), Duration::from_secs(4)];
/// A longer round trip is taken for a stall.
const PATH_MAX: Duration = Duration::from_millis(20);
/// The round trips of a request that must wait for grants.
const LARGE_TRIPS: u32 = 3;
/// The share of writers that are refused is a mean of about this many.
const REFUSED_MEMORY: f32 = 256.0;
/// A gate that refuses this share of its writers is full.
const FULL_SHARE: f32 = 0.02;
/// It then sends an attempt only with the mean time left, and this many mean deviations.
const DEVIATIONS_NEEDED: u32 = 5;
/// This share of its writers may have no answer in time, and one more in each of these times.
const SILENT_SHARE: f32 = 0.001;
const SILENCE_MEMORY: Duration = Duration::from_secs(4);
/// No place is kept once attempts take this share of their timeout.
const KEPT_SHARE_MAX: f32 = 0.6;
/// An attempt at a server with a queue is not repeated within the default timeouts, since the
/// repeat would only join that queue.
const PATIENCE_QUEUEING: Duration = Duration::from_millis(33);
/// A writer that has the time gives an attempt so many times the mean, and no more than this, since
/// a server that was quick is more likely dead than slow.
const PATIENCE_MEANS: u32 = 3;
const PATIENCE_MAX: Duration = Duration::from_millis(300);
/// A large request needs several round trips for its grants, and so does its replication.
const PATIENCE_TRIPS: u32 = 8;
/// The path's round trip is the least that was seen in one or two periods of this length.
const PATH_MEMORY: Duration = Duration::from_secs(30);

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// Its writes were saved.
    Saved(Notice),
    /// Its replica refused it for want of time or room in a round.
    Crowded(Notice),
    /// Its server was too busy to take it just now.
    SentBack(Notice),
    /// Any other answer that its replica gave.
    Answered(Notice),
    /// The transport refused it for load.
    Unstarted,
    /// It had no answer in time.
    Silence,
}

impl Sign {
    /// That of an answer which came with this `notice`.
    pub fn of(answer: &Answer, notice: Notice) -> Self {
        match answer {
            Answer::Done(..) => Self::Saved(notice),
            Answer::Refused(Refusal::Late | Refusal::Shed) => Self::Crowded(notice),
            Answer::Refused(Refusal::Overloaded) => Self::SentBack(notice),
            _ => Self::Answered(notice),
        }
    }

    /// An answer that came too late for the first of its writes counts as none.
    #[must_use]
    pub fn if_by(self, first_deadline: Time, now: Time) -> Self {
        if now <= first_deadline { self } else { Self::Silence }
    }

    fn notice(self) -> Option<Notice> {
        match self {
            Self::Saved(notice) | Self::Crowded(notice) => Some(notice),
            Self::SentBack(notice) | Self::Answered(notice) => Some(notice),
            Self::Unstarted | Self::Silence => None,
        }
    }
}

/// One attempt that has ended.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// How it ended.
    pub sign: Sign,
    /// When it was sent.
    pub sent_at: Time,
    /// The part of its time that it was given for its size.
    pub size_time: Duration,
    /// The whole time that its writes were given.
    pub timeout: Duration,
}

#[derive(Default)]
pub(super) struct Pace {
    shards: Shards,
    pub(super) spacing: Spacing,
    /// The most that have lately been open.
    peak: f32,
    window: f32,
    /// The places that the server last said it may keep.
    places_told: f32,
    /// The latest rest between attempts, and its end.
    rest: Duration,
    rests_until: Time,
    answered_at: Time,
    /// For how long attempts have been open in vain since then, as of the last one's end.
    unanswered_for: Duration,
    ended_at: Time,
    silent_at: Time,
    saved_at: Time,
    /// Until then a silence is put down to the flood that the server has told of.
    flooded_until: Time,
    /// An attempt has had no answer, nor has any other for a while.
    is_silent: bool,
    /// That of the last attempt that had no answer.
    silent_shard: Option<usize>,
    /// Running means of a saved attempt's whole time, and of the part that any spends in queues.
    took: Duration,
    queued: Duration,
    /// The mean deviation of the first.
    deviation: Duration,
    /// What a save takes at least. It falls at once and rises slowly, so a stall leaves no mark.
    took_least: Duration,
    quickest: Quickest,
    /// The share of its writers that have lately waited in vain, and when it was last counted.
    refused: (f32, Time),
    /// Its attempts without an answer, beyond those that are allowed.
    silences: f32,
    /// The quickest trips of this period and the last.
    trips: [Duration; 2],
    period_ends_at: Time,
}

impl Pace {
    pub(super) fn new() -> Self {
        Self { window: WINDOW_FIRST, trips: [Duration::MAX; 2], ..Self::default() }
    }

    pub(super) fn has_room(&self, shard: usize, is_away: bool, now: Time) -> bool {
        if is_away {
            return self.shards.open_in_all() < AWAY_OPEN_MAX;
        }
        if self.shards.is_stuck(shard, now) {
            return self.shards.has_own_place(shard);
        }
        !self.is_full(now)
    }

    pub(super) fn is_full(&self, now: Time) -> bool {
        self.shards.open_unstuck(now) as f32 >= self.window.round() || now < self.rests_until
    }

    /// Whether this shard may pass a full gate, since the latest news is of other shards' silence.
    pub(super) fn exempts(&self, shard: usize, now: Time) -> bool {
        self.flooded_until <= now
            && self.answered_at < self.silent_at
            && self.shards.is_unsuspected(shard)
            && self.shards.has_own_place(shard)
    }

    pub(super) fn excuses_silence(&self, sent_at: Time) -> bool {
        sent_at < self.saved_at.max(self.flooded_until)
    }

    fn is_queueing(&self) -> bool {
        self.queued > QUEUE_MIN
    }

    /// The time that a write must have left to be sent. Any that could be saved is tried, unless
    /// there are more writers than places. The places then go to those least likely to time out.
    pub(super) fn time_needed(&self, timeout: Duration, now: Time) -> Duration {
        // A gate that rests has too few writers to count, and more of them than turns.
        let least = self.took_least.max(self.rest).min(timeout / 2);
        // One with nothing open must try, or a stall's silences would keep it shut.
        let caution = if self.shards.open_in_all() == 0 { 0.0 } else { self.caution() };
        let strictness = (self.refused(now) / FULL_SHARE + caution).min(1.0);
        let safe = (self.took + DEVIATIONS_NEEDED * self.deviation).min(timeout * 5 / 6);
        least + safe.saturating_sub(least).mul_f32(strictness)
    }

    /// Counts a writer that has come with too little time, if that is less than any save takes. The
    /// others are refused only because the gate is full, so they cannot be what shows that it is.
    pub(super) fn note_late(&mut self, time_left: Duration, now: Time) {
        if time_left <= self.took_least {
            self.count_writer(true, now);
        }
    }

    /// Whether its server would save more writes if they came in fewer attempts.
    pub(super) fn is_busy(&self, timeout: Duration) -> bool {
        self.is_queueing() && self.took > timeout.mul_f32(TARGET_SHARE)
    }

    /// Whether a write that just misses one attempt may have no time for the next.
    pub(super) fn is_slow(&self, timeout: Duration) -> bool {
        self.quickest.are_all_over(timeout / SLOW_PARTS)
    }

    /// A short attempt is for getting past a dead server. At one that is far or slow it adds load.
    pub(super) fn patience(&self) -> Duration {
        let longest = (2 * self.took).clamp(PATIENCE_QUEUEING, PATIENT_TARGET_MAX);
        let slow = match self.is_queueing() {
            _ if self.is_silent => Duration::ZERO,
            true => longest,
            false => longest.min(4 * self.took),
        };
        slow.max(PATIENCE_TRIPS * self.trip().min(PATH_MAX))
    }

    /// An attempt that is given up costs its turn and closes the gate further. So a writer that has
    /// the time waits for its answer.
    pub(super) fn patience_with(&self, time_left: Duration) -> Duration {
        // Silences count too, or a flood in which nothing is saved would never end.
        let most = (PATIENCE_MEANS * self.took.max(self.queued)).min(PATIENCE_MAX);
        (time_left.saturating_sub(TIMEOUTS[1]) / 3).min(most)
    }

    fn trip(&self) -> Duration {
        Some(self.trips[0].min(self.trips[1])).filter(|&it| it < Duration::MAX).unwrap_or_default()
    }

    /// What was learned of a server before it went away says nothing of it once it is back.
    pub(super) fn forget(&mut self) {
        let Self { mut shards, is_silent, trips, period_ends_at, .. } = std::mem::take(self);
        shards.forget_silences();
        *self = Self { shards, is_silent, trips, period_ends_at, ..Self::new() };
    }

    /// Takes places, and says how many are in use.
    pub(super) fn open(&mut self, shard: usize, places: u32, now: Time) -> u16 {
        self.shards.open(shard, places);
        self.peak = self.peak.max(self.shards.open_unstuck(now) as f32);
        self.peak.min(self.window).round() as u16
    }

    pub(super) fn close(
        &mut self,
        (shard, places): (usize, u32),
        sample: Option<Sample>,
        is_wanted: bool,
        now: Time,
    ) {
        let is_stuck = |it: &Sample| it.sign == Sign::Silence && self.shards.is_stuck(shard, now);
        if let Some(sample) = sample.filter(|it| !is_stuck(it)) {
            let took = now
                .saturating_sub(sample.sent_at)
                .saturating_sub(sample.size_time / SIZE_TIME_PARTS);
            self.measure((shard, places), sample, took, now);
            self.count_writer(false, now);
            self.rest(sample, now);
            self.resize((shard, places), sample, (took, is_wanted), now);
        }
        self.peak =
            (self.peak - PEAK_DECAY * places as f32).max(self.shards.open_unstuck(now) as f32);
        self.shards.close(shard, places);
    }

    fn measure(&mut self, (shard, used): (usize, u32), sample: Sample, took: Duration, now: Time) {
        let Sample { sign, sent_at, size_time, timeout } = sample;
        let age = now.saturating_sub(self.answered_at).div_duration_f32(MEAN_MEMORY);
        let weight =
            age.clamp(1.0 / (self.shards.open_unstuck(now) / used + 3).min(64) as f32, 0.9);
        let blend =
            |mean: Duration, new: Duration| mean.mul_f32(1.0 - weight) + new.mul_f32(weight);
        let Notice { held, places, .. } = sign.notice().unwrap_or_default();
        if sign.notice().is_some() {
            let whole_trip = now.saturating_sub(sent_at).saturating_sub(held);
            if now >= self.period_ends_at {
                self.trips = [whole_trip, self.trips[0]];
                self.period_ends_at = now + PATH_MEMORY;
            }
            (self.trips[0], self.answered_at) = (self.trips[0].min(whole_trip), now);
            self.places_told =
                f32::from(places) / (1.0 + size_time.div_duration_f32(PLACE_SIZE_TIME));
        } else if sign == Sign::Silence {
            self.shards.note_silence(shard, now);
            self.silent_at = now;
            // The answers to others say more of the way there.
            if self.answered_at > sent_at {
                return;
            }
        }
        self.is_silent = sign == Sign::Silence && self.answered_at + SILENCE_MIN < now;
        let path = self.path(timeout) * if size_time.is_zero() { 1 } else { LARGE_TRIPS };
        let queued = took.saturating_sub(held).saturating_sub(path);
        self.queued = blend(self.queued, queued);
        if sign.notice().is_some() && queued > QUEUE_MIN {
            self.shards.note_queue(now);
        }
        if matches!(sign, Sign::Saved(_)) {
            // Only now is its silence known to be no outage. A patient writer can try again.
            if self.shards.note_save(shard, now) && timeout <= TIMEOUTS[1] {
                self.silences = (self.silences + 1.0).min(3.0);
            }
            let whole = now.saturating_sub(sent_at);
            self.deviation = blend(self.deviation, whole.abs_diff(self.took));
            self.took_least = whole.min(blend(self.took_least, 2 * self.took_least + PAUSE));
            self.quickest.note_save(sent_at, now);
            (self.took, self.saved_at) = (blend(self.took, whole), now);
        }
    }

    /// A gate of one place rests until the turn that its server gives it. Without an answer it has
    /// no turn, and rests for twice as long each time. But unless it has been told of a flood, this
    /// may be a stall, which must not be made much longer.
    fn rest(&mut self, Sample { sign, sent_at, timeout, .. }: Sample, now: Time) {
        let last_ended_at = std::mem::replace(&mut self.ended_at, now);
        let counted_until = last_ended_at.max(sent_at.saturating_sub(self.rest));
        self.unanswered_for = match sign.notice() {
            Some(_) => Duration::ZERO,
            None => self.unanswered_for + now.saturating_sub(counted_until),
        };
        let doubled = (2 * self.rest).max(self.usual_target(timeout));
        self.rest = match sign {
            // A write that was only sent on or told the time has not had its turn.
            Sign::SentBack(_) | Sign::Answered(_) => return,
            Sign::Saved(notice) | Sign::Crowded(notice) => notice.rest,
            // Attempts that were open together fail together, and count as one.
            _ if self.window > 1.0 || sent_at < self.rests_until => return,
            _ if sent_at < self.flooded_until => doubled,
            _ => doubled.min(self.unanswered_for / REST_PARTS),
        }
        .min(REST_MAX);
        self.rests_until = now + self.rest;
        if sign.notice().is_some() {
            self.flooded_until =
                if self.rest.is_zero() { now } else { self.rests_until + NOTICE_LIFE };
        }
    }

    /// Counts a writer that has made its attempt, or that `is_refused` for want of a place.
    pub(super) fn count_writer(&mut self, is_refused: bool, now: Time) {
        let (share, age) = (self.refused(now), now.saturating_sub(self.refused.1));
        self.silences =
            (self.silences - SILENT_SHARE - age.div_duration_f32(SILENCE_MEMORY)).max(0.0);
        // A server that saves nothing is not full, but away.
        let is_refused = is_refused && now < self.saved_at + self.rest + NOTICE_LIFE;
        self.refused = (share + (f32::from(is_refused) - share) / REFUSED_MEMORY, now);
    }

    /// Zero while attempts are answered, and up to one while too many are silent.
    fn caution(&self) -> f32 {
        (self.silences - 1.0).clamp(0.0, 1.0)
    }

    fn refused(&self, now: Time) -> f32 {
        let (share, counted_at) = self.refused;
        if now < counted_at + REST_MAX { share } else { 0.0 }
    }

    fn resize(
        &mut self,
        (shard, places): (usize, u32),
        sample: Sample,
        (took, is_wanted): (Duration, bool),
        now: Time,
    ) {
        let load = took
            .saturating_sub(self.path(sample.timeout))
            .div_duration_f32(self.target(sample.timeout));
        if is_large(sample.size_time) {
            let is_shut = self.window.round() <= 1.0 && self.is_queueing();
            self.spacing.learn(sample, load, (is_shut, self.refused(now) > FULL_SHARE), now);
        }
        let kept = self.places_kept(sample.timeout, now);
        let step = match sample.sign {
            _ if now < self.rests_until => -WINDOW_MAX,
            Sign::Saved(_) if self.window < kept => 1.0,
            Sign::Unstarted => -2.0 * GAIN,
            _ if !self.is_queueing() => 1.0,
            Sign::Saved(_) => GAIN * (1.0 - load).max(-2.0),
            Sign::SentBack(_) | Sign::Answered(_) => GAIN * (1.0 - load).clamp(-2.0, 0.0),
            Sign::Crowded(_) => -GAIN,
            Sign::Silence => -2.0 * GAIN,
        };
        // A window that is not in use has not been tried, and cutting it would change nothing.
        let (least, most) = match sample.sign {
            _ if step >= 0.0 && is_wanted => (1.0, WINDOW_MAX),
            _ if step >= 0.0 => (1.0, self.window.max(WINDOW_FIRST)),
            Sign::Silence if self.silent_shard.is_none_or(|it| it == shard) => {
                (WINDOW_SILENT, self.peak.max(WINDOW_SILENT))
            }
            _ => (1.0, self.peak),
        };
        let least = if now < self.rests_until { 1.0 } else { kept.max(least).min(self.window) };
        self.window =
            (self.window + step * (places as f32).min(self.window)).clamp(least, most.max(least));
        if sample.sign == Sign::Silence {
            self.silent_shard = Some(shard);
        }
    }

    /// Keeping places saves a light load from being refused. In a flood much is refused anyway, and
    /// it matters more that few writes time out. A window that refuses a share of its writers could
    /// take them all if it were larger by that share, so it grows just if the places would do.
    fn places_kept(&self, timeout: Duration, now: Time) -> f32 {
        if now >= self.answered_at + NOTICE_LIFE {
            return 0.0;
        }
        let slack = (KEPT_SHARE_MAX - self.took.div_duration_f32(timeout)) / LEEWAY_SHARE;
        self.places_told * (1.0 - self.refused(now)) * slack.clamp(0.0, 1.0)
    }

    /// What an attempt should take in an overload. A small window may take longer, so callers tend
    /// to equal shares, and a light one holds back only when its deadlines are in danger.
    fn target(&self, timeout: Duration) -> Duration {
        let leeway = LEEWAY_SHARE / self.window;
        let target = self.usual_target(timeout) + timeout.min(TIMEOUTS[2]).mul_f32(leeway);
        // Where threads wait long for CPUs every attempt is slow, and fewer at once only save less.
        let is_modest = self.window < WINDOW_MODEST;
        if is_modest { target.max((timeout / 8).min(PATIENT_TARGET_MAX)) } else { target }
    }

    fn usual_target(&self, timeout: Duration) -> Duration {
        let share = TARGET_SHARE * (1.0 + BOLDNESS * (1.0 - self.caution()));
        timeout.clamp(TIMEOUTS[0], TIMEOUTS[1]).mul_f32(share)
    }

    /// A caller that has met nothing but a flood has never seen the bare path, hence the bound.
    fn path(&self, timeout: Duration) -> Duration {
        self.trip().min(timeout / 8).min(PATH_MAX)
    }
}
