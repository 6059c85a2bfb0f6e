//! Tells the run how a node is doing, from a thread that does not poll.

use std::io::stdout;
use std::time::Duration;

use anyhow::Result;
use oncue::{Stats, Time};

use super::{Status, Usage, send};
use crate::clock::RunClock;
use crate::load::Generator;
use crate::measure::{CopyWrites, Latencies, ServerTimeline};
use crate::plan::Plan;

const STATUS_PERIOD: Duration = Duration::from_millis(50);

pub(crate) struct Reporter<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) clock: &'a RunClock,
    pub(crate) stats: &'a dyn Fn() -> Stats,
    /// Those of the measured time so far.
    pub(crate) handler_waits: &'a dyn Fn() -> Result<Latencies>,
    /// Since the node started.
    pub(crate) copy_writes: &'a dyn Fn() -> CopyWrites,
    pub(crate) is_ready: &'a dyn Fn() -> bool,
    pub(crate) generator: Option<&'a Generator>,
}

impl Reporter<'_> {
    /// Gives the last calls `grace_ns` to end. Returns the last status, which is still to be sent.
    pub(crate) fn report_until_finished(&self, grace_ns: u64) -> Result<Status> {
        let reading = || (oncue::now(), (self.stats)());
        self.report_until(self.plan.measure_from_ns(), || {
            let now = reading();
            Usage::between(&now, &now)
        })?;
        let (first, earlier_copy_writes) = (reading(), (self.copy_writes)());
        let (mut timeline, mut previous) = (ServerTimeline::default(), first.clone());
        self.report_until(self.plan.end_ns(), || {
            let now = reading();
            let usage = Usage::between(&first, &now);
            if now.0 - previous.0 >= STATUS_PERIOD {
                timeline.add(self.in_measured_time(&previous), self.in_measured_time(&now));
                previous = now;
            }
            usage
        })?;
        let (end, mut totals) = reading();
        let copy_writes = (self.copy_writes)() - earlier_copy_writes;
        self.clock.sleep_until(self.plan.end_ns() + grace_ns);
        let tally = self.generator.map(Generator::finish).transpose()?;
        // The promises also cover the calls that started last.
        let after = (self.stats)();
        totals.core_wait_max_ns = after.core_wait_max_ns;
        totals.refused_after_admission = after.refused_after_admission;
        let status = self.status(Usage::between(&first, &(end, totals)))?;
        Ok(Status { is_finished: true, tally, timeline, copy_writes, ..status })
    }

    fn in_measured_time<'a>(&self, (at, stats): &'a (Time, Stats)) -> (u64, &'a Stats) {
        let from_ns = self.clock.epoch().map_or(0, Time::as_nanos) + self.plan.measure_from_ns();
        (at.as_nanos().saturating_sub(from_ns), stats)
    }

    fn report_until(&self, end_ns: u64, mut usage: impl FnMut() -> Usage) -> Result<()> {
        while !self.clock.until(end_ns).is_zero() {
            send(&mut stdout(), &self.status(usage())?)?;
            std::thread::sleep(self.clock.until(end_ns).min(STATUS_PERIOD));
        }
        Ok(())
    }

    fn status(&self, mut usage: Usage) -> Result<Status> {
        usage.handler_waits = (self.handler_waits)()?;
        Ok(Status {
            at_ns: self.clock.now_ns(),
            is_ready: (self.is_ready)(),
            usage,
            pulse: self.generator.map(Generator::pulse).unwrap_or_default(),
            ..Status::default()
        })
    }
}
