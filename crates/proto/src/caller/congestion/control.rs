//! The loop that sets how much of an origin's demand the network is given.
//!
//! ```text
//! error        =  (queue − target) / max(1 ms, 6.7 × target)
//! d level / dt =  (error + 0.8 × excess − 0.1 × level) / 15 ms
//! share taken  =  exp(−level − error − 3 × excess)
//! ```
//!
//! It rests until there is an *excess* of loss. From then on it steers by delay, to keep the queue
//! well short of where it overflowed. The leak brings callers that began apart to the same level.

use std::time::Duration;

use crossbeam_utils::CachePadded;

use crate::Time;
use crate::support::{Dated, Gauge};
use crate::tuning::{
    CONGESTION_LAG, CONGESTION_LEVELS, CONGESTION_LOSS, CONGESTION_ONSET, NEWS_MEMORY, PING_EVERY,
    QUEUE_NOISE, QUEUE_UNIT, RETRANSMISSION_MARGIN, SAMPLE_EVERY, TARGET_DRIFT, TARGET_MIN,
    TARGET_PARTS,
};

/// The means are of about this many datagrams: a quarter of a page.
const MEAN_DATAGRAMS: f32 = 128.0;

/// A queue that is this many targets too long sheds as much as a level of 1 does, if that is over
/// [`QUEUE_UNIT`].
const UNIT_TARGETS: f32 = 6.7;

/// The most of an excess that counts, and its weights in the level's growth and in the share.
const EXCESS_MAX: f32 = 0.3;
const EXCESS_GAINS: (f32, f32) = (0.8, 3.0);

const LEAK: f32 = 0.1;

/// Once the network is known to be full, this share of the loss that proved it is an excess.
const STEERING_TOLERANCE: f32 = 0.2;

/// Losses count only while the caller has this many datagrams in the queue, as in TCP Vegas. With
/// fewer it has nothing to take out, and its samples are too far apart to tell a queue from noise.
const QUEUED_MIN: f32 = 2.0;

/// An overtaken datagram looks lost until it comes, and a gap that is filled one by one looks like
/// two runs. So each excuses this many losses.
const LOSSES_AN_OVERTAKING: f32 = 3.0;

/// What some datagrams have shown. One that was only overtaken takes its loss back.
#[derive(Clone, Copy, Default)]
pub(super) struct Signs {
    pub(super) datagrams: u16,
    /// Those lost on paths whose queue stands, and those that came through a bloated one.
    pub(super) dropped: i16,
    /// Those lost in runs, less those lost singly. A full buffer loses runs, and a bad cable few.
    pub(super) in_runs: i16,
    pub(super) overtaken: u16,
    pub(super) samples: u16,
    /// The sum of the samples' times in queues.
    pub(super) queues: Duration,
}

/// Lanes share it without a lock. While the network is sound they only read it.
#[derive(Default)]
pub(in crate::caller) struct Control {
    /// The whole exponent, or zero at rest.
    shedding: CachePadded<Dated>,
    state: CachePadded<State>,
}

/// Times are in seconds, and losses are for each datagram that came.
#[derive(Default)]
struct State {
    /// It is dated by the last step.
    level: Dated,
    target: Gauge,
    queue: Gauge,
    /// The longest that a lane has lately told of, which is about what the buffer holds.
    peak: Gauge,
    /// How long an excess has lasted.
    excess_for: Gauge,
    dropped: Gauge,
    in_runs: Gauge,
    overtaken: Gauge,
    /// The time from one datagram to the next.
    spacing: Gauge,
}

impl Control {
    /// The share of pages taken is `exp` of minus this. It fades if nothing is heard.
    pub(super) fn shedding(&self, now: Time) -> f32 {
        self.shedding.faded(now, NEWS_MEMORY)
    }

    /// Whether the network has lately overflowed, even if nothing is shed just now.
    pub(super) fn is_steering(&self, now: Time) -> bool {
        self.state.level.faded(now, NEWS_MEMORY) > 0.0
    }

    /// It aims for no longer a queue than `target_max`, whatever the buffer holds.
    pub(super) fn step(&self, now: Time, signs: Signs, target_max: Duration) {
        let state = &*self.state;
        let (level, age) = state.level.get(now);
        let is_fresh = age < NEWS_MEMORY;
        let has_memory = level > 0.0 || state.dropped.get().max(state.in_runs.get().abs()) > 0.01;
        if signs.dropped == 0 && signs.in_runs == 0 && !(is_fresh && has_memory) {
            return;
        }
        if !is_fresh {
            state.forget();
        }
        // Without a memory there were no steps, so the datagrams since the last one are not known.
        let span = if is_fresh && has_memory { age } else { Duration::ZERO };
        let (queue, excess) =
            state.learn(signs, span, if level > 0.0 { STEERING_TOLERANCE } else { 1.0 });
        let mut level = if age > PING_EVERY { state.level.faded(now, NEWS_MEMORY) } else { level };
        let (time, mut target) = (age.min(PING_EVERY).as_secs_f32(), state.target.get());
        let spare = state.note_peak(signs, age) - RETRANSMISSION_MARGIN.as_secs_f32();
        let wanted =
            (spare / TARGET_PARTS).min(target_max.as_secs_f32()).max(TARGET_MIN.as_secs_f32());
        // One burst, as after a stall, is over before anything could be shed. And a gap that is
        // about to be filled is an excess for a moment.
        let is_full = excess > 0.0 && (level > 0.0 || queue > QUEUE_NOISE.as_secs_f32() / 2.0);
        let lasted = state.excess_for.get() + age.min(SAMPLE_EVERY).as_secs_f32();
        state.excess_for.set(if is_full { lasted } else { 0.0 });
        let has_lasted = state.excess_for.seconds() >= CONGESTION_ONSET;
        if level == 0.0 {
            if !has_lasted {
                return state.level.set(now, 0.0);
            }
            (level, target) = (CONGESTION_LEVELS.0, wanted);
        } else if has_lasted {
            target += (wanted - target) * 2.0 * time / CONGESTION_LAG.as_secs_f32();
        } else {
            // The queue may be another's, such as TCP's, which would take all that we gave up.
            target += target * span.div_duration_f32(TARGET_DRIFT);
        }
        // A longer queue takes longer to answer, so the loop is slower too.
        let unit = (UNIT_TARGETS * target).max(QUEUE_UNIT.as_secs_f32());
        let (error, lag) = ((queue - target) / unit, CONGESTION_LAG.as_secs_f32().max(4.0 * unit));
        level += (error + EXCESS_GAINS.0 * excess - LEAK * level) * time / lag;
        let level = level.clamp(0.0, CONGESTION_LEVELS.1);
        state.target.set(target);
        state.level.set(now, level);
        let shedding = if level > 0.0 { level + error + EXCESS_GAINS.1 * excess } else { 0.0 };
        self.shedding.set(now, shedding.max(0.0));
    }
}

impl State {
    fn note_peak(&self, signs: Signs, age: Duration) -> f32 {
        let faded = self.peak.get() * (1.0 - age.div_duration_f32(NEWS_MEMORY)).max(0.0);
        self.peak.set(faded.max(signs.queues.as_secs_f32() / f32::from(signs.samples.max(1))));
        self.peak.get()
    }

    fn forget(&self) {
        let Self { queue, dropped, in_runs, overtaken, spacing, excess_for, .. } = self;
        [queue, dropped, in_runs, overtaken, spacing, excess_for].iter().for_each(|it| it.set(0.0));
    }

    /// Returns the mean queue, and how far the loss is beyond what a sound network may have.
    fn learn(&self, signs: Signs, span: Duration, tolerance: f32) -> (f32, f32) {
        let datagrams = f32::from(signs.datagrams);
        let weight = datagrams / MEAN_DATAGRAMS;
        if signs.samples > 0 {
            self.queue.blend(signs.queues.as_secs_f32() / f32::from(signs.samples), weight);
        }
        let dropped = self.dropped.blend(f32::from(signs.dropped) / datagrams, weight);
        let in_runs = self.in_runs.blend(f32::from(signs.in_runs) / datagrams, weight);
        let overtaken = self.overtaken.blend(f32::from(signs.overtaken) / datagrams, weight);
        let spacing = self.spacing.blend(span.as_secs_f32() / datagrams, weight);
        if self.queue.get() < QUEUED_MIN * spacing {
            return (self.queue.get(), 0.0);
        }
        // A path that loses runs with little delay may be faulty, so it has to lose more.
        let is_long = self.queue.seconds() > 2 * QUEUE_NOISE;
        let runs_max = CONGESTION_LOSS.1 / if is_long { 2.0 } else { 1.0 };
        let excess = (dropped - tolerance * CONGESTION_LOSS.0).max(in_runs - tolerance * runs_max);
        (self.queue.get(), (excess - LOSSES_AN_OVERTAKING * overtaken).clamp(0.0, EXCESS_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is shed so long after 10 ms of losses, by a caller whose pages always queue for 350 µs
    /// behind themselves. Every 50 ms, eight of its datagrams are overtaken for a moment.
    fn shedding_after(millis: u64) -> f32 {
        let (control, lost_ms) = (Control::default(), 1000..1010);
        let at = |ms: u64| Time::ZERO + Duration::from_millis(ms);
        let queues = 16 * Duration::from_micros(350);
        let usual = Signs { datagrams: 16, samples: 16, queues, ..Signs::default() };
        for ms in 0..lost_ms.end + millis {
            let signs = match ms % 50 {
                _ if lost_ms.contains(&ms) => Signs { in_runs: 8, ..usual },
                25 => Signs { in_runs: 8, ..usual },
                26 => Signs { in_runs: 8, overtaken: 8, ..usual },
                _ => usual,
            };
            control.step(at(ms), signs, Duration::from_micros(2500));
            assert!(ms >= lost_ms.start || !control.is_steering(at(ms)));
            assert!(ms != lost_ms.end || control.is_steering(at(ms)));
        }
        control.shedding(at(lost_ms.end + millis))
    }

    #[test]
    fn datagrams_that_are_overtaken_keep_no_shedding_going() {
        assert_eq!(shedding_after(2000), 0.0);
    }

    #[test]
    #[ignore = "known bug: a-burst-of-losses-sheds-pages-for-seconds"]
    fn shedding_soon_ends_if_the_queue_is_no_longer_than_before_the_losses() {
        assert_eq!(shedding_after(300), 0.0);
    }
}
