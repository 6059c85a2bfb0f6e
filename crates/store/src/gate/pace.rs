//! How many attempts a [`Gate`](super::Gate) lets be open, and how long each is given.
//!
//! The window shrinks only while attempts are both slow and *queueing*: they spend time on the way
//! to their replica and back, beyond the path's round trip. That is so whichever cores or link are
//! full, here or there. A slow disk or a stuck shard does not show in it. Those are for the shard's
//! own line to deal with, and so they close the gate for no other shard.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Answer, Refusal, Time};

const WINDOW_FIRST: f32 = 64.0;
/// What a caller with a timeout of about a second keeps: always, and while its writes are saved.
const WINDOWS_PATIENT: [f32; 2] = [4.0, 32.0];
/// Up to this window a patient caller's attempts may take an eighth of its timeout, or the most.
const WINDOW_MODEST: f32 = 128.0;
const PATIENT_TARGET_MAX: Duration = Duration::from_millis(100);
const WINDOW_MAX: f32 = 8192.0;
/// Under one, the gate rests between attempts. That is how a thousand callers share a server.
const WINDOW_MIN: f32 = 1.0 / 32.0;
/// The silence of one shard may mean that it is stuck, so that leaves this many places.
const WINDOW_SILENT: f32 = 8.0;
/// For this long a prompt save shows that other shards' silences are their own.
const PROMPT_MEMORY: Duration = Duration::from_secs(1);
/// For each attempt that ends, so most of a wave's size is remembered at its end.
const PEAK_DECAY: f32 = 0.25;
/// The running means are of about one window, but of no longer than this.
const MEAN_MEMORY: Duration = Duration::from_millis(100);
/// A server that has answered nothing for this long may be dead.
const SILENCE_MIN: Duration = Duration::from_millis(25);
/// An attempt is given more time for its size than it should need. One part in this many is what a
/// link of 1 Gbit/s takes.
const SIZE_TIME_PARTS: u32 = 3;
const REST_MAX: Duration = Duration::from_millis(250);
/// The most that the window moves in a round trip, as a share of itself, while there is a queue.
const GAIN: f32 = 0.25;
/// Attempts are queueing if they wait about this long on average: half as long when cautious, and
/// half as long again when bold.
const QUEUE_MIN: Duration = Duration::from_millis(1);
/// The share of its timeout that an attempt should take. The rest is for waiting here, and for the
/// attempts that take far longer than most.
const TARGET_SHARE: f32 = 0.2;
/// The target is so much higher again while no attempt is silent.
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
/// The bounds of [`Pace::caution`], and what each silence adds to it.
const CAUTIONS: [f32; 2] = [1.0, 3.0];
const CAUTION_STEP: f32 = 0.4;
/// It settles where this share of the attempts have no answer in time.
const SILENT_SHARE: f32 = 0.001;
/// An attempt at a server with a queue is not repeated within the default timeouts, since the
/// repeat would only join that queue.
const PATIENCE_QUEUEING: Duration = Duration::from_millis(33);
/// The most that a nearly closed gate adds: so many times an attempt's mean, since a server that
/// was quick is more likely dead than slow, and no more than this.
const PATIENCE_CLOSED_MEANS: u32 = 16;
const PATIENCE_CLOSED_MAX: Duration = Duration::from_millis(300);
/// A large request needs several round trips for its grants, and so does its replication.
const PATIENCE_TRIPS: u32 = 8;
/// The path's round trip is the least that was seen in one or two periods of this length.
const PATH_MEMORY: Duration = Duration::from_secs(30);

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// Its writes were saved, which took its replica this long.
    Saved(Duration),
    /// Its replica refused it for want of time or room in a round, after this long.
    Crowded(Duration),
    /// Any other answer that its replica gave, after this long.
    Answered(Duration),
    /// The transport refused it for load.
    Unstarted,
    /// It had no answer in time.
    Silence,
}

impl Sign {
    /// That of an answer which its replica gave after it had `held` the attempt for this long.
    pub fn of(answer: &Answer, held: Duration) -> Self {
        match answer {
            Answer::Done(..) => Self::Saved(held),
            Answer::Refused(Refusal::Late | Refusal::Shed) => Self::Crowded(held),
            _ => Self::Answered(held),
        }
    }
}

/// One attempt that has ended.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// How it ended.
    pub sign: Sign,
    /// As in its [`Want`](super::Want).
    pub shard: usize,
    /// When it was sent.
    pub sent_at: Time,
    /// The part of its time that it was given for its size.
    pub size_time: Duration,
    /// The whole time that its writes were given.
    pub timeout: Duration,
}

pub(super) struct Pace {
    open: u32,
    /// The most that have lately been open.
    peak: f32,
    window: f32,
    rests_until: Time,
    answered_at: Time,
    pub(super) saved_at: Time,
    /// An attempt has had no answer, nor has any other for a while.
    is_silent: bool,
    /// That of the last attempt that had no answer.
    silent_shard: Option<usize>,
    /// When each shard's first silence since its last save ended.
    silent_since: BTreeMap<usize, Time>,
    /// When the last write was saved, if neither it nor a later answer met a queue.
    prompt_at: Option<Time>,
    /// Running means of an attempt's whole time, and of the part that it spends in queues.
    took: Duration,
    queued: Duration,
    /// An attempt is sent only with this many times the mean left.
    caution: f32,
    /// The quickest trips of this period and the last.
    trips: [Duration; 2],
    period_ends_at: Time,
}

impl Default for Pace {
    fn default() -> Self {
        let (open, rests_until, answered_at, took, queued, period_ends_at) = Default::default();
        Self {
            open,
            peak: 0.0,
            window: WINDOW_FIRST,
            rests_until,
            answered_at,
            saved_at: Time::ZERO,
            is_silent: false,
            silent_shard: None,
            silent_since: BTreeMap::new(),
            prompt_at: None,
            took,
            queued,
            caution: 1.0,
            trips: [Duration::MAX; 2],
            period_ends_at,
        }
    }
}

impl Pace {
    pub(super) fn has_room(&self, now: Time) -> bool {
        (self.open as f32) < self.window.round().max(1.0) && now >= self.rests_until
    }

    /// Whether only other shards' silences speak against an attempt of this one. If they are stuck,
    /// nothing but such an attempt can show it.
    pub(super) fn exempts(&self, shard: usize) -> bool {
        let is_closed = self.window <= WINDOW_SILENT && !self.silent_since.is_empty();
        is_closed
            && self.prompt_at.is_some()
            && !self.silent_since.contains_key(&shard)
            && (self.open as f32) < WINDOW_FIRST
    }

    pub(super) fn open_count(&self) -> u32 {
        self.open
    }

    /// Whether nothing is open, and its means are too old to refuse a write by.
    pub(super) fn is_idle(&self, now: Time) -> bool {
        self.open == 0 && self.saved_at + MEAN_MEMORY < now
    }

    /// One while attempts are answered, and down to zero while too many are silent.
    fn boldness(&self) -> f32 {
        (CAUTIONS[1] - self.caution) / (CAUTIONS[1] - CAUTIONS[0])
    }

    fn is_queueing(&self) -> bool {
        self.queued > QUEUE_MIN.mul_f32(0.5 + self.boldness())
    }

    /// With less time left, an attempt would be likely to turn a `Busy` into a `Timeout`.
    pub(super) fn time_needed(&self, timeout: Duration) -> Duration {
        self.took.mul_f32(self.caution).min(timeout * 3 / 4).max(self.took.min(timeout * 9 / 10))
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

    /// At a nearly closed gate, an attempt that is given up costs a rare turn and closes the gate
    /// further. So a writer that has the time waits for its answer.
    pub(super) fn patience_when_closed(&self, time_left: Duration) -> Duration {
        // Silences count too, or a flood in which nothing is saved would never end. They count for
        // less, since a dead server gives them as well.
        let most =
            (PATIENCE_CLOSED_MEANS * self.took.max(self.queued / 3)).min(PATIENCE_CLOSED_MAX);
        let spare = (time_left.saturating_sub(TIMEOUTS[1]) / 3).min(most);
        if self.window <= WINDOWS_PATIENT[1] { spare } else { Duration::ZERO }
    }

    fn trip(&self) -> Duration {
        Some(self.trips[0].min(self.trips[1])).filter(|&it| it < Duration::MAX).unwrap_or_default()
    }

    /// What was learned of a server before it went away says nothing of it once it is back.
    pub(super) fn forget(&mut self) {
        let Self { open, is_silent, trips, period_ends_at, .. } = *self;
        *self = Self { open, is_silent, trips, period_ends_at, ..Self::default() };
    }

    pub(super) fn open(&mut self) {
        self.open += 1;
    }

    pub(super) fn close(&mut self, sample: Option<Sample>, has_waiters: bool, now: Time) {
        if sample.is_some_and(|it| self.is_of_stuck_shard(it, now)) {
            // Its attempts are long and cost the server nothing, so they must not fill the window.
            let most = if has_waiters { WINDOW_MAX } else { self.window.max(WINDOW_FIRST) };
            self.window = (self.window + 1.0).min(most);
        } else if let Some(sample) = sample {
            let took = now
                .saturating_sub(sample.sent_at)
                .saturating_sub(sample.size_time / SIZE_TIME_PARTS);
            self.measure(sample, took, now);
            self.heed(sample.sign);
            self.resize(sample, took, has_waiters, now);
            // A write that was only sent on or told the time has not had its turn.
            if self.window < 1.0 && !matches!(sample.sign, Sign::Answered(_)) {
                let pause = self.usual_target(sample.timeout);
                self.rests_until = now + pause.mul_f32(1.0 / self.window - 1.0).min(REST_MAX);
            }
        }
        self.peak = (self.peak - PEAK_DECAY).max(self.open as f32);
        self.open -= 1;
    }

    /// Whether it is one more silence of a shard, and another's write has been prompt meanwhile.
    fn is_of_stuck_shard(&mut self, Sample { sign, shard, .. }: Sample, now: Time) -> bool {
        if matches!(sign, Sign::Saved(_)) {
            self.silent_since.remove(&shard);
        }
        sign == Sign::Silence && {
            let since = *self.silent_since.entry(shard).or_insert(now);
            self.prompt_at.is_some_and(|at| since < at && now < at + PROMPT_MEMORY)
        }
    }

    fn measure(&mut self, sample: Sample, took: Duration, now: Time) {
        let Sample { sign, sent_at, size_time, timeout, .. } = sample;
        let age = now.saturating_sub(self.answered_at).div_duration_f32(MEAN_MEMORY);
        let weight = age.clamp(1.0 / (self.open + 3).min(64) as f32, 0.9);
        let blend =
            |mean: Duration, new: Duration| mean.mul_f32(1.0 - weight) + new.mul_f32(weight);
        let trip = match sign {
            Sign::Saved(held) | Sign::Crowded(held) | Sign::Answered(held) => {
                let whole_trip = now.saturating_sub(sent_at).saturating_sub(held);
                if now >= self.period_ends_at {
                    self.trips = [whole_trip, self.trips[0]];
                    self.period_ends_at = now + PATH_MEMORY;
                }
                (self.trips[0], self.answered_at) = (self.trips[0].min(whole_trip), now);
                took.saturating_sub(held)
            }
            // The answers to others say more of the way there.
            Sign::Silence if self.answered_at > sent_at => return,
            Sign::Silence | Sign::Unstarted => took,
        };
        self.is_silent = sign == Sign::Silence && self.answered_at + SILENCE_MIN < now;
        let path = self.path(timeout) * if size_time.is_zero() { 1 } else { LARGE_TRIPS };
        let queued = trip.saturating_sub(path);
        self.queued = blend(self.queued, queued);
        match sign {
            Sign::Silence => {}
            _ if queued > QUEUE_MIN => self.prompt_at = None,
            Sign::Saved(_) => self.prompt_at = Some(now),
            _ => {}
        }
        if matches!(sign, Sign::Saved(_)) {
            (self.took, self.saved_at) = (blend(self.took, now.saturating_sub(sent_at)), now);
        }
    }

    /// Refusing more than it takes to keep timeouts rare would fail writes that could be saved.
    fn heed(&mut self, sign: Sign) {
        let step = match sign {
            Sign::Silence => CAUTION_STEP,
            _ => -CAUTION_STEP * SILENT_SHARE,
        };
        self.caution = (self.caution + step).clamp(CAUTIONS[0], CAUTIONS[1]);
    }

    fn resize(&mut self, sample: Sample, took: Duration, has_waiters: bool, now: Time) {
        let load = took
            .saturating_sub(self.path(sample.timeout))
            .div_duration_f32(self.target(sample.timeout));
        let step = match sample.sign {
            Sign::Unstarted => -2.0 * GAIN,
            _ if !self.is_queueing() => 1.0,
            Sign::Saved(_) => GAIN * (1.0 - load).max(-2.0),
            Sign::Answered(_) => GAIN * (1.0 - load).clamp(-2.0, 0.0),
            Sign::Crowded(_) => -GAIN,
            Sign::Silence => -2.0 * GAIN,
        };
        // A window that is not in use has not been tried, and cutting it would change nothing.
        let in_use = self.peak.max(self.open as f32);
        let (least, most) = match sample.sign {
            _ if step >= 0.0 && has_waiters => (WINDOW_MIN, WINDOW_MAX),
            _ if step >= 0.0 => (WINDOW_MIN, self.window.max(WINDOW_FIRST)),
            Sign::Silence if self.silent_shard.is_none_or(|it| it == sample.shard) => {
                (WINDOW_SILENT.min(self.window), in_use.max(WINDOW_SILENT))
            }
            _ => (WINDOW_MIN, in_use),
        };
        let least = least.max(self.places_kept(sample.timeout, now).min(self.window));
        self.window = (self.window + step * self.window.min(1.0)).clamp(least, most.max(least));
        if sample.sign == Sign::Silence {
            self.silent_shard = Some(sample.shard);
        }
    }

    /// A caller that has time to repeat a refused attempt many times over would only fail writes by
    /// resting. It keeps fewer places once queues are long, since its like may be what fills them.
    fn places_kept(&self, timeout: Duration, now: Time) -> f32 {
        let share = timeout.saturating_sub(TIMEOUTS[1]).div_duration_f32(8 * PATIENT_TARGET_MAX);
        let is_saving =
            now < self.saved_at + PATIENCE_CLOSED_MAX && self.queued < PATIENT_TARGET_MAX;
        share.min(1.0) * WINDOWS_PATIENT[usize::from(is_saving)]
    }

    /// What an attempt should take in an overload. A small window may take longer, so callers tend
    /// to equal shares, and a light one holds back only when its deadlines are in danger.
    fn target(&self, timeout: Duration) -> Duration {
        let leeway = LEEWAY_SHARE / self.window.max(1.0);
        let target = self.usual_target(timeout) + timeout.min(TIMEOUTS[2]).mul_f32(leeway);
        // Where threads wait long for CPUs every attempt is slow, and fewer at once only save less.
        let is_modest = self.window < WINDOW_MODEST;
        if is_modest { target.max((timeout / 8).min(PATIENT_TARGET_MAX)) } else { target }
    }

    fn usual_target(&self, timeout: Duration) -> Duration {
        let share = TARGET_SHARE * (1.0 + BOLDNESS * self.boldness());
        timeout.clamp(TIMEOUTS[0], TIMEOUTS[1]).mul_f32(share)
    }

    /// A caller that has met nothing but a flood has never seen the bare path, hence the bound.
    fn path(&self, timeout: Duration) -> Duration {
        self.trip().min(timeout / 8).min(PATH_MAX)
    }
}
