//! Idle cores make sends for the lanes that are behind with theirs.
//!
//! A page's sends fall unevenly on the lanes, and one core may also be left to run the interface's
//! queue for all. A send takes many times as long as packing it, and is made outside the lane's
//! lock, so two cores can work on one lane.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use oncue_proto::Time;
use oncue_sched::lanes_in;

use super::Core;

/// After so many, a helper looks at its own lane again.
const SENDS_A_HELP: usize = 2;

/// One bit for each lane, in both.
#[derive(Default)]
pub(super) struct Help {
    /// Its core ended its last turn with sends left. Every core reads this at every turn.
    wanted: CachePadded<AtomicU64>,
    /// It has a helper. A second would mostly wait for the lock.
    given: CachePadded<AtomicU64>,
}

impl Core<'_> {
    /// Asks for help or gives it, at the end of a turn at the lanes that `began_at` that time.
    /// Returns whether it has done any work.
    pub(super) fn share_sends(&mut self, began_at: Time, is_busy: bool) -> bool {
        let (shared, own) = (self.shared, 1 << self.home);
        let Help { wanted, given } = &shared.help;
        let is_behind = |lane: usize| shared.dialer.callers[lane].due_at() <= began_at;
        let wanting = wanted.load(Relaxed);
        match (wanting & own != 0, is_busy && is_behind(self.home)) {
            (false, true) => _ = wanted.fetch_or(own, Relaxed),
            (true, false) => _ = wanted.fetch_and(!own, Relaxed),
            _ => {}
        }
        if is_busy || wanting & !own == 0 {
            return false;
        }
        let (open, before) = (wanting & !own & !given.load(Relaxed), own - 1);
        let claim = |&lane: &usize| given.fetch_or(1 << lane, Relaxed) & 1 << lane == 0;
        let lanes = lanes_in(open & !before).chain(lanes_in(open & before));
        lanes.filter(|&lane| is_behind(lane)).find(claim).is_some_and(|lane| {
            let had_work = self.drive_caller(lane, SENDS_A_HELP);
            given.fetch_and(!(1 << lane), Relaxed);
            had_work
        })
    }
}
