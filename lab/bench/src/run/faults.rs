//! Kills, pauses and cuts off servers, and brings them back.

use std::time::Duration;

use anyhow::Result;
use oncue_rig::{DiskState, Process};

use super::fleet::Fleet;
use crate::measure::FaultRecord;
use crate::plan::{FaultQueue, Strike};
use crate::workload::{Disk, Effect, Fault};

const TICK: Duration = Duration::from_millis(2);
/// A server that was frozen or cut off needs this long to learn that it is behind.
const SETTLE_NS: u64 = 200_000_000;

/// What became of a run's faults.
#[derive(Default)]
pub(super) struct FaultLog {
    pub(super) made: Vec<FaultRecord>,
    /// The kinds of those that were still waiting for a safe server at the end.
    pub(super) never_made: Vec<&'static str>,
}

struct Outage {
    strike: Strike,
    from_ns: u64,
    undone_ns: Option<u64>,
    caught_up_ns: Option<u64>,
}

impl Fleet {
    /// Copies the disks that a later restart may go back to.
    pub(super) fn keep_old_disks(&self) -> Result<()> {
        let needs_copy = |effect: &Effect| matches!(effect, Effect::Fault(Fault::Kill(Disk::Old)));
        if self.plan.workload.events.iter().any(|event| needs_copy(&event.effect)) {
            self.servers().try_for_each(|server| server.disk.keep_copy())?;
        }
        Ok(())
    }

    /// Plays all faults, to the end of the run.
    pub(super) fn make_faults(&self) -> Result<FaultLog> {
        let (mut queue, mut outages) = (FaultQueue::new(&self.plan), Vec::<Outage>::new());
        if queue.waiting().next().is_none() {
            return Ok(FaultLog::default());
        }
        while self.clock.now_ns() < self.plan.end_ns() {
            for outage in outages.iter_mut().filter(|outage| outage.caught_up_ns.is_none()) {
                if self.advance(outage)? {
                    queue.caught_up(outage.strike.server);
                }
            }
            while let Some(strike) = queue.strike(self.clock.now_ns()) {
                if !self.supports(&Effect::Fault(strike.fault)) {
                    queue.caught_up(strike.server);
                    continue;
                }
                let from_ns = self.clock.now_ns();
                self.strike(strike)?;
                outages.push(Outage { strike, from_ns, undone_ns: None, caught_up_ns: None });
            }
            std::thread::sleep(TICK);
        }
        Ok(FaultLog {
            made: outages.iter().map(|outage| self.record(outage)).collect(),
            never_made: queue.waiting().map(|fault| Effect::Fault(fault).kind()).collect(),
        })
    }

    /// Undoes the fault when its time is up. Returns whether its server has since caught up.
    fn advance(&self, outage: &mut Outage) -> Result<bool> {
        let now_ns = self.clock.now_ns();
        match outage.undone_ns {
            None if now_ns >= outage.from_ns + outage.strike.length_ns => {
                self.undo(outage.strike)?;
                outage.undone_ns = Some(self.clock.now_ns());
            }
            None => {}
            Some(undone_ns) => {
                let server = &self.members[outage.strike.server];
                let is_back =
                    server.status(|status| status.is_ready && status.at_ns > undone_ns + SETTLE_NS);
                outage.caught_up_ns = is_back.then_some(now_ns);
            }
        }
        Ok(outage.caught_up_ns.is_some())
    }

    fn strike(&self, Strike { server, fault, .. }: Strike) -> Result<()> {
        match fault {
            Fault::Kill(_) => self.members[server].kill(),
            Fault::Pause => self.members[server].with_process(Process::pause),
            Fault::Partition => self.network.cut_off(&[server])?,
        }
        Ok(())
    }

    fn undo(&self, Strike { server, fault, .. }: Strike) -> Result<()> {
        let member = &self.members[server];
        match fault {
            Fault::Kill(disk) => {
                member.restart(match disk {
                    Disk::Kept => DiskState::Kept,
                    Disk::Old => DiskState::Old,
                    Disk::Empty => DiskState::Empty,
                })?;
                member.start_at(self.clock.epoch().expect("faults come after the start"))?;
            }
            Fault::Pause => member.with_process(Process::resume),
            Fault::Partition => self.network.reconnect(&[server])?,
        }
        Ok(())
    }

    fn record(&self, outage: &Outage) -> FaultRecord {
        let seconds = |at_ns: u64| (at_ns - self.plan.measure_from_ns()) as f64 / 1e9;
        FaultRecord {
            kind: Effect::Fault(outage.strike.fault).kind(),
            server: outage.strike.server,
            at_seconds: seconds(outage.from_ns),
            undone_at_seconds: outage.undone_ns.map(seconds),
            caught_up_at_seconds: outage.caught_up_ns.map(seconds),
        }
    }
}
