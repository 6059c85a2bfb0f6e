//! When a core does not run: it has stalled, or another process holds it.

use std::collections::VecDeque;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Pareto};

use super::Hardware;
use crate::NEVER;

const STALL_MIN_NS: f64 = 1e6;

/// One stall in three is over 2 ms, and one in 140 reaches 27 ms.
const STALL_SHAPE: f64 = 1.5;

/// The mean of those, once they are cut off at 27 ms.
pub(crate) const STALL_MEAN_NS: f64 = 2.6e6;

pub(crate) struct Cpu {
    /// The gap that is on, or else the next.
    gap_ns: Range<u64>,
    /// The length of the gaps before it.
    lost_ns: u64,
    stall_ns: Range<u64>,
    held_ns: VecDeque<Range<u64>>,
    stalls_per_second: f64,
    stall_max_ns: u64,
    random: SmallRng,
}

impl Cpu {
    pub(crate) fn new(hardware: &Hardware, random: &mut impl Rng) -> Self {
        let mut cpu = Self {
            gap_ns: 0..0,
            lost_ns: 0,
            stall_ns: 0..0,
            held_ns: VecDeque::new(),
            stalls_per_second: hardware.stalls_per_second,
            stall_max_ns: hardware.stall_max_ns,
            random: SmallRng::from_rng(random),
        };
        cpu.pass(0);
        cpu
    }

    /// Lets another process hold the core at these times, which are all still to come.
    pub(crate) fn hold(&mut self, times_ns: impl Iterator<Item = Range<u64>>) {
        self.held_ns.extend(times_ns);
        self.held_ns.make_contiguous().sort_by_key(|held_ns| held_ns.start);
        if let Some(first) = self.held_ns.front().filter(|first| first.start < self.gap_ns.start) {
            self.gap_ns = first.clone();
        }
    }

    /// When `work_ns` of work that is begun at `from_ns` is done, and the core is running.
    pub(crate) fn finish(&mut self, mut from_ns: u64, mut work_ns: u64) -> u64 {
        self.pass(from_ns);
        while from_ns + work_ns >= self.gap_ns.start {
            work_ns -= self.gap_ns.start.saturating_sub(from_ns);
            from_ns = self.gap_ns.end;
            self.pass(from_ns);
        }
        from_ns + work_ns
    }

    /// What [`Self::finish`] will say of work that is short enough to meet one gap at most.
    pub(crate) fn foresee(&self, from_ns: u64, work_ns: u64) -> u64 {
        let Range { start, end } = self.gap_ns;
        from_ns
            + work_ns
            + if from_ns + work_ns < start { 0 } else { end.saturating_sub(start.max(from_ns)) }
    }

    /// When the core next stops, as of the last [`Self::finish`].
    pub(crate) fn stops_at_ns(&self) -> u64 {
        self.gap_ns.start
    }

    /// The length of all the gaps that have ended by `now_ns`, or by the last [`Self::finish`].
    pub(crate) fn lost_ns(&mut self, now_ns: u64) -> u64 {
        self.pass(now_ns);
        self.lost_ns
    }

    fn pass(&mut self, now_ns: u64) {
        while self.gap_ns.end <= now_ns {
            let Range { start, end } = self.gap_ns;
            self.lost_ns += end - start;
            while self.stall_ns.end <= end {
                self.stall_ns = self.draw_stall();
            }
            while self.held_ns.pop_front_if(|held_ns| held_ns.end <= end).is_some() {}
            let held_ns = self.held_ns.front().filter(|held| held.start < self.stall_ns.start);
            let next_ns = held_ns.unwrap_or(&self.stall_ns);
            self.gap_ns = next_ns.start.max(end)..next_ns.end;
        }
    }

    fn draw_stall(&mut self) -> Range<u64> {
        let wait_ns = self.random.sample::<f64, _>(Exp1) * 1e9 / self.stalls_per_second;
        let lengths = Pareto::new(STALL_MIN_NS, STALL_SHAPE).expect("both are positive");
        let length_ns = (self.random.sample(lengths) as u64).min(self.stall_max_ns);
        let start_ns = self.stall_ns.end.saturating_add(wait_ns as u64).min(NEVER - 1);
        start_ns..start_ns.saturating_add(length_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_goes_on_after_each_gap() {
        let hardware = Hardware { stalls_per_second: 0.0, ..Hardware::default() };
        let mut cpu = Cpu::new(&hardware, &mut SmallRng::seed_from_u64(1));
        cpu.hold([100..200, 150..250, 300..400].into_iter());
        assert_eq!(cpu.finish(0, 90), 90);
        assert_eq!(cpu.finish(90, 70), 410);
        assert_eq!(cpu.lost_ns(1000), 250);
    }
}
