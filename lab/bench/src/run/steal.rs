//! The time that a hypervisor kept from this machine's cores.

use super::fleet::Fleet;

impl Fleet {
    /// Its share of all cores' measured time, if the kernel says. Takes until the end of the run.
    pub(super) fn watch_steal(&self) -> Option<f64> {
        let [first, last] = [self.plan.measure_from_ns(), self.plan.end_ns()].map(|at_ns| {
            self.clock.sleep_until(at_ns);
            stolen_and_all_ticks(&std::fs::read_to_string("/proc/stat").ok()?)
        });
        let (first, last) = (first?, last?);
        Some(last.0.saturating_sub(first.0) as f64 / last.1.saturating_sub(first.1).max(1) as f64)
    }
}

/// The first line sums all cores. Steal is the last of the eight columns that do not overlap.
fn stolen_and_all_ticks(stat: &str) -> Option<(u64, u64)> {
    let ticks: Vec<u64> = stat.split_whitespace().skip(1).take(8).flat_map(str::parse).collect();
    Some((*ticks.get(7)?, ticks.iter().sum()))
}
