//! Finding a server that is only slow.
//!
//! One that is far away, or whose machine is starved, reports no load: its answers wait where it
//! cannot see them. So a caller counts how much more often that server's round trips are *late*
//! than its others, and treats the difference as a load. See `journal/slow-servers.md`.

use std::time::Duration;

use crate::Time;
use crate::support::{Dated, Gauge};
use crate::tuning::{
    LATENESS_LOAD_MAX, LATENESS_MEMORY, LATENESS_SLACK, MEAN_RESPONSES, RETRANSMISSION_MARGIN,
};

/// A lane passes on one round trip in this many, since each costs it a cache miss.
const SHARED_ONE_IN: u8 = 8;

/// What a round trip above or below the usual one multiplies that by. They balance where a quarter
/// are below, so the usual one stays short even if most servers are slow.
const USUAL_STEPS: (f32, f32) = (1.04, 0.89);

/// What an origin's round trips are like, to all its servers and from all its lanes.
#[derive(Default)]
pub(super) struct Norm {
    /// In seconds. Zero until there has been one.
    usual: Gauge,
    late_share: Gauge,
}

/// A lane's copy of that.
#[derive(Default)]
pub(super) struct Judge {
    usual: Duration,
    late_share: f32,
    until_shared: u8,
}

impl Judge {
    /// One for a late round trip and zero for another, less the mean of that. So an ordinary
    /// server's marks add up to nothing, even while the caller's own queues make many late.
    pub(super) fn mark(&mut self, round_trip: Duration, norm: &Norm) -> f32 {
        let late = |usual| f32::from(round_trip > 2 * usual + RETRANSMISSION_MARGIN);
        if self.until_shared == 0 {
            let (sample, usual) = (round_trip.as_secs_f32().max(1e-6), norm.usual.get());
            let step = if sample > usual { USUAL_STEPS.0 } else { USUAL_STEPS.1 };
            norm.usual.set(if usual == 0.0 { sample } else { usual * step });
            self.usual = norm.usual.seconds();
            norm.late_share.blend(late(self.usual), 1.0 / MEAN_RESPONSES);
            (self.late_share, self.until_shared) = (norm.late_share.get(), SHARED_ONE_IN);
        }
        self.until_shared -= 1;
        late(self.usual) - self.late_share
    }
}

/// The mean of one server's recent [marks](Judge::mark), unless that is below zero.
#[derive(Default)]
pub(super) struct Lateness(Dated);

impl Lateness {
    /// Takes a mark, and says whether it now counts as a load.
    pub(super) fn add(&self, now: Time, mark: f32) -> bool {
        let (last, _) = self.0.get(now);
        if mark <= 0.0 && last == 0.0 {
            return false;
        }
        // A server that is avoided is seldom measured. So one late answer confirms all that has
        // faded since the last, and one prompt answer confirms the fading.
        let mean = if mark > 0.0 { last } else { self.0.faded(now, LATENESS_MEMORY) };
        let mean = (mean + (mark - mean) / MEAN_RESPONSES).min(LATENESS_SLACK + LATENESS_LOAD_MAX);
        let is_negligible = mark <= 0.0 && mean < 0.25 / MEAN_RESPONSES;
        self.0.set(now, if is_negligible { 0.0 } else { mean });
        mean > LATENESS_SLACK
    }

    pub(super) fn load(&self, now: Time) -> f32 {
        (self.0.faded(now, LATENESS_MEMORY) - LATENESS_SLACK).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Each server's load after each of 2,000 pages, one a millisecond, that call all of sixteen.
    /// Every server has a lane to itself.
    fn loads(mut round_trip_us: impl FnMut(u64, usize) -> u64) -> Vec<[f32; 16]> {
        let norm = Norm::default();
        let mut servers: [(Judge, Lateness); 16] = Default::default();
        let page = |page| {
            let now = Time::from_nanos(page * 1_000_000);
            std::array::from_fn(|server| {
                let (judge, lateness) = &mut servers[server];
                let round_trip = Duration::from_micros(round_trip_us(page, server));
                lateness.add(now, judge.mark(round_trip, &norm));
                lateness.load(now)
            })
        };
        (0..2000).map(page).collect()
    }

    #[test]
    fn slow_servers_count_as_loaded_until_they_are_prompt_again() {
        for slow in [1, 6] {
            let loads = loads(|page, server| if server < slow && page < 1000 { 3000 } else { 60 });
            assert!(loads[999][..slow].iter().all(|&load| load > 0.4), "{:?}", loads[999]);
            assert!(loads.iter().all(|page| page[slow..].iter().all(|&load| load == 0.0)));
            assert_eq!(loads[1100], [0.0; 16]);
        }
    }

    #[test]
    fn a_long_path_jitter_and_one_short_stall_load_no_server() {
        let mean = |loads: Vec<[f32; 16]>| loads.iter().flatten().sum::<f32>() / 32_000.0;
        assert_eq!(mean(loads(|_, _| 30_000)), 0.0);
        assert_eq!(mean(loads(|page, it| if it == 0 && page / 4 == 100 { 4000 } else { 60 })), 0.0);
        let mut random = StdRng::seed_from_u64(1);
        assert!(mean(loads(|_, _| if random.random_bool(0.3) { 5000 } else { 60 })) < 0.005);
    }
}
