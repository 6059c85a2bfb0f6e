//! Where a core's time goes, and how much of it the kernel really gives.

use std::time::Duration;

use oncue_proto::Time;
use oncue_sched::Presence;
use oncue_sched::tuning::WAIT;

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
    /// Since the last sample.
    awake: Duration,
    slept: Duration,
    network: Duration,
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
            slept: Duration::ZERO,
            network: Duration::ZERO,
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
            Spent::Transport => &self.figures.transport_ns,
            Spent::Network => {
                self.network += elapsed;
                &self.figures.transport_ns
            }
            Spent::Polling => &self.figures.polling_ns,
        };
        figure.add(elapsed.as_nanos() as u64);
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
        let now = os::now();
        self.slept += now - std::mem::replace(&mut self.now, now);
        result
    }

    /// Publishes the share of its time awake that this thread really ran, and had for requests.
    pub(super) fn sample(&mut self) {
        // Asking for a thread's CPU time is a system call.
        if self.awake >= WAIT {
            let cpu_time = os::thread_cpu_time();
            let ran = cpu_time - std::mem::replace(&mut self.sampled_cpu_time, cpu_time);
            let ran = ran + std::mem::take(&mut self.lent);
            let [awake, slept, network] =
                [&mut self.awake, &mut self.slept, &mut self.network].map(std::mem::take);
            self.presence.note_sample(left_for_requests(ran, network, awake, slept), awake);
        }
    }
}

/// The network's share is of all the time, as on a core that polls. Of its time awake, a core that
/// sleeps between datagrams spends most on them, and would seem full when it is nearly idle.
fn left_for_requests(
    ran: Duration,
    network: Duration,
    awake: Duration,
    slept: Duration,
) -> Duration {
    ran.saturating_sub(network.mul_f64(awake.div_duration_f64(awake + slept)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_that_sleeps_has_as_much_left_as_one_that_polls() {
        let millis = Duration::from_millis;
        let share = |awake, slept| {
            left_for_requests(awake, millis(8), awake, slept).div_duration_f64(awake)
        };
        let (polling, sleeping) = (share(millis(100), millis(0)), share(millis(10), millis(90)));
        assert!((polling - 0.92).abs() < 0.001 && (sleeping - polling).abs() < 0.001);
    }
}
