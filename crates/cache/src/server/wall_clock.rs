//! Reads the machine's clocks for the replicas, and notices when the wall clock is set.

use std::fs;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use oncue_store::{HostClocks, Replica, Time};
use xxhash_rust::xxh3::xxh3_64;

/// A smaller step cannot be told from the error of two readings.
const STEP_MIN: Duration = Duration::from_millis(2);
/// No machine is saved and restored in less.
const RESTORE_TIME_MIN: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Names the monotonic clock's origin: the kernel's boot, and the offsets of a container's time
/// namespace. If the boot is unknown, each process counts as another.
static BOOT: LazyLock<u64> = LazyLock::new(|| {
    let offsets = fs::read("/proc/self/timens_offsets").unwrap_or_default();
    fs::read("/proc/sys/kernel/random/boot_id")
        .ok()
        .filter(|boot_id| !boot_id.is_empty())
        .map_or_else(rand::random, |boot_id| xxh3_64(&[boot_id, offsets].concat()))
});

/// What the clocks show now.
pub(crate) fn read() -> HostClocks {
    let wall = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    read_from(|| [crate::now(), wall(), crate::now()])
}

/// Reads the wall clock between two readings of the monotonic one, until no stall parts them.
fn read_from(mut clocks: impl FnMut() -> [Duration; 3]) -> HostClocks {
    loop {
        let [monotonic, wall, after] = clocks();
        if after < monotonic + STEP_MIN / 2 {
            return HostClocks { boot: *BOOT, monotonic, wall };
        }
    }
}

pub(super) struct WallClock {
    /// As of the last step.
    known: HostClocks,
    looked_at: Time,
}

/// The news that the wall clock has been set.
#[derive(Clone, Copy)]
pub(super) struct Step {
    clocks: HostClocks,
    /// It went forward as far as that of a restored image of memory has to.
    suggests_restore: bool,
}

impl Step {
    pub(super) fn tell(self, replica: &mut Replica) {
        replica.handle_host_clocks(self.clocks);
        if self.suggests_restore {
            replica.handle_clock_step();
        }
    }
}

impl Default for WallClock {
    fn default() -> Self {
        Self { known: read(), looked_at: Time::ZERO }
    }
}

impl WallClock {
    pub(super) fn look(&mut self, now: Time) -> Option<Step> {
        if now < self.looked_at + LOOK_INTERVAL {
            return None;
        }
        self.looked_at = now;
        self.take(read())
    }

    fn take(&mut self, clocks: HostClocks) -> Option<Step> {
        let expected = self.known.at(clocks.monotonic).wall;
        (clocks.wall.abs_diff(expected) >= STEP_MIN).then(|| {
            self.known = clocks;
            Step { clocks, suggests_restore: clocks.wall >= expected + RESTORE_TIME_MIN }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_step_forward_suggests_a_restore_and_no_stall_is_a_step() {
        let read = |readings: &[[u64; 3]]| {
            let mut readings = readings.iter();
            read_from(|| readings.next().unwrap().map(Duration::from_secs))
        };
        let mut clock = WallClock { known: read(&[[0, 100, 0]]), looked_at: Time::ZERO };
        let mut take = |readings| clock.take(read(readings)).map(|step| step.suggests_restore);
        assert_eq!(take(&[[1, 105, 5], [6, 106, 9], [10, 110, 10]]), None);
        let steps: [&[_]; 3] = [&[[11, 50, 11]], &[[12, 53, 12]], &[[13, 54, 13]]];
        assert_eq!(steps.map(take), [Some(false), Some(true), None]);
    }
}
