//! One search that mixes all that the others try apart.
//!
//! Each seed draws a [`Plan`], which leaves out many of the faults and some of the clients. With
//! all faults at once a shard would hardly ever serve, and so would have little to lose.

mod callers;
pub(crate) mod fencing;
pub(crate) mod fleet;
mod hot;
mod plan;
mod strikes;
pub(crate) mod write_offs;

use rand::prelude::*;

use self::callers::Callers;
use self::plan::{Cache, Plan};
use self::strikes::{Strike, Striker};
use crate::copies::Copies;
use crate::moves::Mover;
use crate::network::Speeds;
use crate::steward::Steward;
use crate::volatile::Trial;
use crate::world::World;

pub(crate) const COUNTED: &str = "appends, sets, hits, saved late, dropped, flushes, expired, shared reads, moves and epochs, \
     reads at copies";

struct Run {
    plan: Plan,
    trial: Trial,
    striker: Striker,
    callers: Callers,
}

pub(crate) fn run(seed: u64) -> [u64; 10] {
    let mut run = Run::new(Plan::draw(seed));
    run.strike_until_the_end(|_, _| {});
    run.finish().0
}

pub(crate) fn run_plain(seed: u64) {
    let mut run = Run::new(Plan::draw(seed).plain());
    run.strike_until_the_end(|_, _| {});
    run.finish();
}

impl Run {
    fn new(plan: Plan) -> Self {
        let mut world = match plan.cache {
            Cache::Volatile { quota_bytes } => {
                World::volatile(plan.seed, plan.replicas, quota_bytes)
            }
            Cache::Durable | Cache::Flushed => World::unformed(plan.seed, plan.replicas),
        };
        (world.clients.writing, world.clients.reading) = (plan.has_appends, plan.has_appends);
        world.settle();
        (world.proof_odds, world.skipped_epochs) = (plan.proof_odds, plan.skipped_epochs);
        world.servers.iter_mut().for_each(|it| it.flush_time = plan.flush_time);
        world.stewards = if plan.has_stewards { Steward::of_all_ages() } else { Vec::new() };
        let speeds = Speeds { entries_bytes_per_ms: 5_000, snapshot_bytes_per_ms: 500 };
        world.network.speeds = plan.has_slow_links.then_some(speeds);
        world.network.distances = plan.distances;
        world.copies = Copies::new(plan.read_copies, plan.seed, !plan.has(Strike::JumpClock));
        world.copies.strike_odds = plan.copy_strike_odds;
        let (striker, callers) = (Striker::new(&world), Callers::new(&plan));
        let mut run = Self { plan, trial: Trial::of(world), striker, callers };
        (0..300).for_each(|_| run.callers.run_1_ms(&mut run.trial, &run.plan));
        run
    }

    fn strike_until_the_end(&mut self, mut strike_outside: impl FnMut(&mut World, &mut Mover)) {
        while self.trial.world.now.as_secs() < self.plan.seconds {
            self.striker.strike(&mut self.trial.world, &self.plan);
            strike_outside(&mut self.trial.world, &mut self.striker.mover);
            let gap_ms = self.trial.world.random.random_range(0..self.plan.gap_ms_max);
            for _ in 0..gap_ms {
                self.callers.run_1_ms(&mut self.trial, &self.plan);
                self.striker.aim(&mut self.trial.world, &self.plan);
            }
        }
    }

    /// Ends the faults, demands progress, and has each kind of client check its record.
    fn finish(self) -> ([u64; 10], World) {
        let (counts, world, _) = self.finish_with_mover();
        (counts, world)
    }

    fn finish_with_mover(self) -> ([u64; 10], World, Mover) {
        let Self { plan, mut trial, mut striker, mut callers } = self;
        striker.heal(&mut trial.world);
        trial.world.copies.heal();
        (0..1_000).for_each(|_| callers.run_1_ms(&mut trial, &plan));
        let commands = striker.finish(&mut trial.world);
        // Most of the clients are too impatient for far servers.
        trial.world.network.distances = Default::default();
        let [late, dropped, flushes, expired, shared] = callers.finish(&mut trial, &plan);
        if plan.has_appends {
            trial.world.check();
        }
        let appends = trial.world.saved_since(0) as u64;
        let [sets, hits] = trial.finish();
        trial.world.await_copies();
        let copied = trial.world.copies.reads;
        let counts =
            [appends, sets, hits, late, dropped, flushes, expired, shared, commands, copied];
        (counts, trial.world, striker.mover)
    }
}
