//! The burst that a seed picks.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Burst, Costs, FanOut, SERVABLE_SHARE, SERVICES};

/// The first seeds are not random: they are the bursts that first showed holes on idle hosts.
pub const TRIGGERS: u64 = 4;

const CALLS_A_FAN_OUT_MAX: usize = 5000;

/// All the leaves together have no more, so that a real machine can give each core a CPU.
const LEAF_CORES_MAX: usize = 16;

/// The chance that a burst is made as large as it can be and still be servable.
const AT_THE_LINE: f64 = 0.6;

impl Burst {
    /// A burst that the oracle can serve at these costs. Only a trigger may be beyond it.
    pub fn draw(seed: u64, costs: &Costs) -> Self {
        if seed < TRIGGERS {
            return trigger(seed);
        }
        let mut random = SmallRng::seed_from_u64(seed);
        loop {
            let mut burst = Self::draw_single_calls(&mut random);
            if burst.oracle_share(costs) <= SERVABLE_SHARE {
                burst.fill(costs, &mut random);
                return burst;
            }
        }
    }

    /// The hosts, and from one to three fan-outs of one call each.
    fn draw_single_calls(random: &mut impl Rng) -> Self {
        let leaves = pick(&[1, 1, 2, 3, 4, 4, 8], random);
        let mut fan_outs: Vec<_> =
            (0..random.random_range(1..=3)).map(|_| draw_call(random)).collect();
        fan_outs[0].at_ns = 0;
        fan_outs.sort_by_key(|fan_out| fan_out.at_ns);
        Self {
            caller_cores: pick(&[1, 2, 2, 4], random),
            leaves,
            leaf_cores: pick(&[1, 2, 2, 4, 8], random).min(LEAF_CORES_MAX / leaves),
            replicas: random.random_range(1..=leaves.min(3)),
            fan_outs,
        }
    }

    /// Grows each fan-out in turn to a random part of a chosen share, and the last to all of it.
    fn fill(&mut self, costs: &Costs, random: &mut impl Rng) {
        let is_at_the_line = random.random_bool(AT_THE_LINE);
        let share = SERVABLE_SHARE * if is_at_the_line { 1.0 } else { random.random() };
        let last = self.fan_outs.len() - 1;
        for fan_out in 0..last {
            let part = pick(&[0.0, random.random(), random.random(), 1.0], random);
            self.grow(fan_out, share * part, costs);
        }
        self.grow(last, share, costs);
    }

    /// Gives a fan-out as many calls as the oracle can finish within `share`, by bisection.
    fn grow(&mut self, fan_out: usize, share: f64, costs: &Costs) {
        let (mut enough, mut too_many) = (1, CALLS_A_FAN_OUT_MAX + 1);
        while enough + 1 < too_many {
            let calls = enough.midpoint(too_many).min(2 * enough);
            self.fan_outs[fan_out].calls = calls;
            *(if self.oracle_share(costs) <= share { &mut enough } else { &mut too_many }) = calls;
        }
        self.fan_outs[fan_out].calls = enough;
    }
}

/// Two fan-outs may draw the same service, whose one method then has two costs and sizes.
fn draw_call(random: &mut impl Rng) -> FanOut {
    FanOut {
        at_ns: pick(&[0, random.random_range(0..2_000_000)], random),
        service: random.random_range(0..SERVICES.len()),
        calls: 1,
        work_ns: log_uniform(2e3..5e6, random),
        request_bytes: draw_bytes(random),
        response_bytes: draw_bytes(random),
    }
}

/// Most messages fit in one packet.
fn draw_bytes(random: &mut impl Rng) -> u32 {
    let bytes = if random.random_bool(0.6) { 16.0..1e3 } else { 1e3..2e5 };
    log_uniform(bytes, random)
}

fn log_uniform(range: Range<f64>, random: &mut impl Rng) -> u32 {
    random.random_range(range.start.ln()..range.end.ln()).exp() as u32
}

fn pick<T: Copy>(choices: &[T], random: &mut impl Rng) -> T {
    *choices.choose(random).expect("there are choices")
}

fn trigger(seed: u64) -> Burst {
    let reads = |calls, work_us: u32, response_bytes| {
        let work_ns = work_us * 1000;
        FanOut { at_ns: 0, service: 0, calls, work_ns, request_bytes: 16, response_bytes }
    };
    let slow_neighbour = FanOut { service: 1, ..reads(1, 3000, 16) };
    let (leaves, replicas, fan_outs) = match seed {
        0 => (1, 1, vec![slow_neighbour, FanOut { at_ns: 800_000, ..reads(120, 140, 16) }]),
        1 => (4, 1, vec![reads(300, 1, 50_000)]),
        2 => (3, 2, vec![reads(400, 140, 16)]),
        _ => (4, 2, vec![reads(4000, 1, 1000)]),
    };
    Burst { caller_cores: 2, leaves, leaf_cores: 2, replicas, fan_outs }
}
