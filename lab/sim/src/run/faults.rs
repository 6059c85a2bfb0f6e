//! Makes a workload's faults, and undoes them.

use oncue_bench::measure::FaultRecord;
use oncue_bench::plan::{FaultQueue, Strike};
use oncue_bench::workload::Effect;

use crate::fleet::Fleet;
use crate::world::World;

pub(super) struct Faults {
    pub(super) queue: FaultQueue,
    /// With the time at which each is undone.
    pub(super) made: Vec<(FaultRecord, u64)>,
    has_backups: bool,
}

impl Faults {
    pub(super) fn new(world: &World) -> Self {
        Self { queue: FaultQueue::new(&world.plan), made: Vec::new(), has_backups: false }
    }

    pub(super) fn tend(&mut self, fleet: &mut Fleet) {
        let plan = &fleet.world.plan;
        let (now_ns, end_ns) = (fleet.now_ns - fleet.world.epoch_ns, plan.end_ns());
        // A slice has no other server to carry on.
        let Some(measured_ns) =
            now_ns.checked_sub(plan.measure_from_ns()).filter(|_| !fleet.world.is_slice())
        else {
            return;
        };
        if !std::mem::replace(&mut self.has_backups, true) && self.queue.waiting().next().is_some()
        {
            for server in 0..fleet.world.placement.servers {
                fleet.act_on(server, |host, _| host.server.iter_mut().for_each(|it| it.back_up()));
            }
        }
        let seconds = measured_ns as f64 / 1e9;
        for (record, undo_ns) in &mut self.made {
            if record.undone_at_seconds.is_none() {
                if *undo_ns <= now_ns {
                    fleet.act_on(record.server, |host, surroundings| host.heal(surroundings.world));
                    record.undone_at_seconds = Some(seconds);
                }
            } else if record.caught_up_at_seconds.is_none()
                && fleet.host(record.server).is_ready(fleet.now_ns)
            {
                record.caught_up_at_seconds = Some(seconds);
                self.queue.caught_up(record.server);
            }
        }
        while now_ns < end_ns
            && let Some(Strike { server, fault, length_ns }) = self.queue.strike(now_ns)
        {
            fleet.act_on(server, |host, surroundings| host.strike(fault, surroundings));
            let record = FaultRecord {
                kind: Effect::Fault(fault).kind(),
                server,
                at_seconds: seconds,
                undone_at_seconds: None,
                caught_up_at_seconds: None,
            };
            self.made.push((record, now_ns + length_ns));
        }
    }
}
