//! Which pages a caller refuses by itself while a method's servers stay overloaded.
//!
//! A refusal costs a server nearly as much as an answer, so refusals alone cannot end an overload.
//! Every caller hears the same reports and ranks pages alike, so they all give up the same pages.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use crate::Time;

/// Pressure builds while reported starts are over this share of the longest wait, and falls under
/// it.
const TARGET_WAIT_SHARE: f32 = 0.28;

/// How fast it moves when starts are at zero or twice the target. A refusal pushes twice as hard.
const PRESSURE_A_SECOND: f32 = 5.0;

/// One report speaks for at most this long. After that, no news is good news.
const REPORT_SPAN_MAX: Duration = Duration::from_millis(10);

/// A page's reports come together, the best first. So pressure follows their mean: that of about
/// this many, or of this long, whichever is less.
const MEAN_REPORTS: f32 = 50.0;
const MEAN_SPAN: Duration = Duration::from_millis(50);

/// Pressure up to this sheds nothing: it is a burst or a stall, not an overload.
const TOLERATED: f32 = 0.15;

/// Above this mean, a late answer is more likely queued than lost.
const STRAINED_PUSH: f32 = 0.4;

/// Some pages always go, to bring back news.
const SHED_MAX: f32 = 0.9;

/// A method whose own pressure has been over this is part of the overload, for this long.
const JOINS_AT: f32 = 0.2;
const JOINS_FOR: Duration = Duration::from_millis(500);

/// The highest pressure among an origin's methods.
///
/// A page that has lost its calls to one overloaded method is not worth another's time. So all that
/// are overloaded shed alike. The rest do not, or a flood would cost its neighbours their calls.
#[derive(Default)]
pub(super) struct Overload(Stamped);

impl Overload {
    /// It falls as fast as any method's can, so the highest keeps renewing it.
    fn pressure(&self, now: Time) -> f32 {
        let (pressure, age) = self.0.get(now);
        pressure - PRESSURE_A_SECOND * age.as_secs_f32()
    }
}

/// A pressure, and the time at which it was set.
#[derive(Default)]
struct Stamped(AtomicU64);

impl Stamped {
    fn set(&self, now: Time, pressure: f32) {
        self.0
            .store(u64::from(now.wrapping_micros()) << 32 | u64::from(pressure.to_bits()), Relaxed);
    }

    fn get(&self, now: Time) -> (f32, Duration) {
        let packed = self.0.load(Relaxed);
        let age = Duration::from_micros(now.micros_from((packed >> 32) as u32).into());
        (f32::from_bits(packed as u32), age)
    }
}

/// Racing updates lose a report.
#[derive(Default)]
pub(super) struct Shedding {
    pressure: Stamped,
    /// The last that was over [`JOINS_AT`].
    joined: Stamped,
    /// The bits of an `f32`.
    mean_push: AtomicU32,
}

impl Shedding {
    /// Takes a report whose start is `wait_share` of the longest wait, or `None` for a refusal.
    pub(super) fn note(&self, now: Time, wait_share: Option<f32>, overload: &Overload) {
        let push = wait_share.map_or(2.0, |share| (share / TARGET_WAIT_SHARE - 1.0).min(1.0));
        let (pressure, age) = self.read(now);
        let mean = f32::from_bits(self.mean_push.load(Relaxed));
        // While all is well nothing is written, so that cores share this without cost.
        if pressure > 0.0 || push > 0.0 || mean > 0.0 {
            // That also means that the first bad report cannot tell how long it speaks for.
            let is_first = pressure == 0.0 && mean <= 0.0;
            let (mean, age) = if is_first { (0.0, Duration::ZERO) } else { (mean, age) };
            let weight = age.div_duration_f32(MEAN_SPAN).clamp(1.0 / MEAN_REPORTS, 1.0);
            let push = mean + weight * (push - mean);
            self.mean_push.store(push.to_bits(), Relaxed);
            let change = push * PRESSURE_A_SECOND * age.min(REPORT_SPAN_MAX).as_secs_f32();
            let pressure = (pressure + change).clamp(0.0, TOLERATED + SHED_MAX);
            self.pressure.set(now, pressure);
            if pressure > JOINS_AT {
                self.joined.set(now, pressure);
                overload.0.set(now, pressure.max(overload.pressure(now)));
            }
        }
    }

    /// Whether most of the method's servers have been saying that they are overloaded.
    pub(super) fn is_strained(&self, now: Time) -> bool {
        f32::from_bits(self.mean_push.load(Relaxed)) > STRAINED_PUSH && self.read(now).1 < MEAN_SPAN
    }

    pub(super) fn sheds(&self, now: Time, priority: u8, overload: &Overload) -> bool {
        let (joined_at, age) = self.joined.get(now);
        let shared = if joined_at > 0.0 && age < JOINS_FOR { overload.pressure(now) } else { 0.0 };
        f32::from(priority) < (self.read(now).0.max(shared) - TOLERATED) * f32::from(u8::MAX)
    }

    fn read(&self, now: Time) -> (f32, Duration) {
        let (pressure, age) = self.pressure.get(now);
        let faded = PRESSURE_A_SECOND * age.saturating_sub(REPORT_SPAN_MAX).as_secs_f32();
        ((pressure - faded).max(0.0), age)
    }
}
