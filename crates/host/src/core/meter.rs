//! Where a core's time goes, and how much of it the kernel really gives.

use std::time::Duration;

use oncue_proto::Time;
use oncue_sched::tuning::WAIT;
use oncue_sched::{Overhead, Presence};

use crate::os;
use crate::stats::CoreFigures;

/// Nothing that a core does outside a handler takes this long, unless it was not running.
const STALL: Duration = Duration::from_millis(1);

/// What a stretch of a core's time went on.
#[derive(Clone, Copy)]
pub(super) enum Spent {
    Handlers,
    /// Transport work within a request's turn, which is part of its cost.
    Transport,
    /// The rest of the transport's work, which no request is charged for.
    Network,
    Polling,
}

/// One core's stopwatch. It also serves as the core's clock, which is read only at each lap.
pub(super) struct Meter<'a> {
    figures: &'a CoreFigures,
    presence: &'a Presence,
    now: Time,
    pub(super) overhead: Overhead,
    /// Since the last sample.
    awake: Duration,
    lent: Duration,
    sampled_cpu_time: Duration,
}

impl<'a> Meter<'a> {
    pub(super) fn new(figures: &'a CoreFigures, presence: &'a Presence) -> Self {
        let sampled_cpu_time = os::thread_cpu_time();
        Self {
            figures,
            presence,
            now: os::now(),
            awake: Duration::ZERO,
            overhead: Overhead::default(),
            lent: Duration::ZERO,
            sampled_cpu_time,
        }
    }

    /// The clock at the last lap.
    pub(super) fn now(&self) -> Time {
        self.now
    }

    /// Reads the clock, and puts the time since the last lap down to `spent`.
    pub(super) fn lap(&mut self, spent: Spent) -> Time {
        let now = os::now();
        let elapsed = now - std::mem::replace(&mut self.now, now);
        let figure = match spent {
            Spent::Handlers => &self.figures.handlers_ns,
            _ if elapsed > STALL => &self.figures.stalled_ns,
            Spent::Transport | Spent::Network => &self.figures.transport_ns,
            Spent::Polling => &self.figures.polling_ns,
        };
        figure.add(elapsed.as_nanos() as u64);
        oncue_sync::trial::add(if elapsed > STALL { 5 } else { 1 + spent as usize }, elapsed.as_nanos() as u64);
        if elapsed <= STALL {
            self.overhead.note(elapsed, matches!(spent, Spent::Handlers | Spent::Transport));
        }
        self.awake += elapsed;
        self.presence.expect_back_at(now);
        now
    }

    /// Says that a guest had the core for `time`, which the kernel does not count as this thread's.
    pub(super) fn note_lent(&mut self, time: Duration) {
        self.lent += time;
    }

    /// Runs `sleep`, whose time counts only as idle.
    pub(super) fn asleep<T>(&mut self, sleep: impl FnOnce() -> T) -> T {
        self.presence.expect_back_at(Time::NEVER);
        let result = sleep();
        self.now = os::now();
        result
    }

    /// Publishes the share of its time awake that this thread really ran, and had for requests.
    pub(super) fn sample(&mut self) {
        // Asking for a thread's CPU time is a system call.
        if self.awake >= WAIT {
            let cpu_time = os::thread_cpu_time();
            let ran = cpu_time - std::mem::replace(&mut self.sampled_cpu_time, cpu_time);
            let ran = ran + std::mem::take(&mut self.lent);
            let awake = std::mem::take(&mut self.awake);
            self.presence.note_sample(self.overhead.deduct(ran, awake), awake);
        }
    }
}
