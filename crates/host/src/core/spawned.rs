//! A core's turn at the application's own tasks, and the care of its lane meanwhile.
//!
//! Making a page takes hundreds of microseconds. Its core says that it is away, so that the others
//! need not wait to notice.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::Time;
use oncue_sched::lanes_in;
use oncue_sched::tuning::{IDLE_SCAN_EVERY, VISIT_MAX};

use super::{Core, Spent};
use crate::os;

/// An idle core leaves a lane to the one that is nearer to it for this long: about one send.
const NEARER_FIRST_FOR: Duration = Duration::from_micros(12);

impl Core<'_> {
    /// Gives one task a turn. Returns whether it did.
    pub(super) fn run_spawned(&mut self, is_busy: bool) -> bool {
        let (shared, now) = (self.shared, self.meter.now());
        let ready = &shared.dialer.tasks.ready;
        self.saw_task_at = if ready.is_empty() { Time::NEVER } else { self.saw_task_at.min(now) };
        // An idle core would hold nothing up.
        if is_busy && now - self.saw_task_at < IDLE_SCAN_EVERY {
            return false;
        }
        let Some(task) = ready.pop_in_turn() else { return false };
        self.flush(None);
        self.saw_task_at = Time::NEVER;
        if is_busy || !ready.is_empty() {
            shared.dialer.sleep.wake_one();
        }
        shared.away_lanes.fetch_or(1 << self.home, Relaxed);
        self.restore.exit_if_restored();
        task.run();
        shared.away_lanes.fetch_and(!(1 << self.home), Relaxed);
        self.meter.lap(Spent::Handlers);
        true
    }

    /// Visits the lanes whose cores are running tasks. Returns whether any had work.
    pub(super) fn cover_for_others(&mut self, is_busy: bool) -> bool {
        let (shared, mut had_work) = (self.shared, false);
        for lane in lanes_in(shared.away_lanes.load(Relaxed) & !(1 << self.home)) {
            let nearer_cores = (self.home + shared.lanes.len() - lane - 1) % shared.lanes.len();
            let left_for = match is_busy || had_work {
                true => VISIT_MAX,
                false => VISIT_MAX.min(NEARER_FIRST_FOR * nearer_cores as u32),
            };
            if shared.lanes[lane].take_over(os::now(), left_for) {
                self.meter.lap(if is_busy || had_work { Spent::Network } else { Spent::Polling });
                had_work |= self.attend(lane);
            }
        }
        had_work
    }
}
