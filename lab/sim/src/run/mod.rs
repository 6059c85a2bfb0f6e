//! One measurement, from electing the leaders to the report.

mod audit;
mod faults;
mod report;

use std::time::Duration;

use anyhow::{Result, ensure};
use oncue_bench::measure::Report;
use oncue_bench::plan::{OUTCOME_LIMIT_NS, Plan, REPLICAS};
use oncue_bench::run::{Observer, Progress};
use oncue_bench::workload::{Effect, Workload};

use self::faults::Faults;
use self::report::Reading;
use crate::fleet::Fleet;
use crate::world::World;
use crate::{Digest, Options};

/// How often faults are made and undone, and readiness is looked at.
const TICK_NS: u64 = 1_000_000;
/// The sessions that each builder opens in a tick, before the warm-up.
const GREETINGS_A_TICK: usize = 50;
const ELECTIONS_NS_MAX: u64 = 10_000_000_000;

/// How many times a run shows its progress.
const PROGRESS_STEPS: u64 = 200;

/// Simulates a workload to its end. The same arguments always give the same report.
pub fn measure(workload: &Workload, options: &Options, observer: Observer) -> Result<Report> {
    let mut simulation = Simulation::start(workload, options)?;
    let end_ns = simulation.plan().end_ns();
    for step in 1..=PROGRESS_STEPS {
        // On ticks, so that showing progress does not cut a window short.
        let until_ns = end_ns * step / PROGRESS_STEPS / TICK_NS * TICK_NS;
        simulation.run_until(until_ns);
        let pulse = simulation.fleet.books().map(|books| books.pulse).sum();
        let elapsed = Duration::from_nanos(until_ns);
        observer(Progress::Running { elapsed, plan: simulation.plan(), pulse });
    }
    observer(Progress::Checking);
    Ok(simulation.finish())
}

/// A run that can be watched as it goes. Its times count from the start of the warm-up.
pub struct Simulation {
    pub(crate) fleet: Fleet,
    faults: Faults,
    /// Of the hosts' totals, at the start and the end of the measured time.
    readings: Vec<Reading>,
}

impl Simulation {
    /// Starts the hosts, and runs them without load until every shard has its leader, and the
    /// builders know the servers.
    pub fn start(workload: &Workload, options: &Options) -> Result<Self> {
        let mut fleet = Fleet::new(World::new(workload, options.clone())?)?;
        let is_settled = |fleet: &Fleet| {
            fleet.hosts().all(|host| {
                host.is_ready(fleet.now_ns) && host.server.iter().all(|it| it.is_settled())
            })
        };
        while !is_settled(&fleet) {
            ensure!(fleet.now_ns < ELECTIONS_NS_MAX, "the shards elected no leaders in 10 s");
            fleet.run_until(fleet.now_ns + 10 * TICK_NS);
        }
        let World { placement, plan, .. } = &fleet.world;
        let needs_greetings = placement.copies() > REPLICAS && plan.size.whole_pages;
        let strangers = if needs_greetings { placement.servers } else { 0 };
        let greeting_ticks = strangers.div_ceil(GREETINGS_A_TICK);
        fleet.world.epoch_ns = fleet.now_ns + greeting_ticks as u64 * TICK_NS;
        for host in 0..fleet.world.hosts() {
            fleet.act_on(host, |host, surroundings| host.start_load(surroundings.world));
        }
        for tick in 0..greeting_ticks {
            for host in 0..fleet.world.hosts() {
                // Builders begin at different servers, so that none is swamped.
                let first = (host + tick) % greeting_ticks * GREETINGS_A_TICK;
                let servers = first..strangers.min(first + GREETINGS_A_TICK);
                fleet.act_on(host, |host, surroundings| host.greet(servers, surroundings));
            }
            fleet.run_until(fleet.now_ns + TICK_NS);
        }
        hold_cores(&mut fleet);
        Ok(Self { faults: Faults::new(&fleet.world), fleet, readings: Vec::new() })
    }

    /// The workload, fitted to the servers that run.
    pub fn plan(&self) -> &Plan {
        &self.fleet.world.plan
    }

    /// How far it has run.
    pub fn now_ns(&self) -> u64 {
        self.fleet.now_ns - self.fleet.world.epoch_ns
    }

    /// When each service on a server could start one more request, by its own prediction.
    pub fn predicted_starts(&self, server: usize) -> impl Iterator<Item = Duration> {
        self.fleet.host(server).queues().map(|(start_in, _)| start_in)
    }

    /// Of every datagram that has been sent so far.
    pub fn digest(&self) -> Digest {
        self.fleet.digest()
    }

    /// Runs on.
    pub fn run_until(&mut self, until_ns: u64) {
        let reading_times_ns = [self.plan().measure_from_ns(), self.plan().end_ns()];
        loop {
            let (now_ns, reading_ns) = (self.now_ns(), reading_times_ns.get(self.readings.len()));
            if reading_ns == Some(&now_ns) {
                self.readings.push(Reading::take(&mut self.fleet));
            } else if now_ns < until_ns {
                self.faults.tend(&mut self.fleet);
                let stop_ns = (now_ns + 1).next_multiple_of(TICK_NS).min(until_ns);
                let stop_ns = reading_ns.map_or(stop_ns, |&reading_ns| reading_ns.min(stop_ns));
                self.fleet.run_until(self.fleet.world.epoch_ns + stop_ns);
            } else {
                return;
            }
        }
    }

    /// Runs until every call must have ended, and holds what happened against the promises.
    pub fn finish(mut self) -> Report {
        self.run_until(self.plan().end_ns() + OUTCOME_LIMIT_NS);
        // A builder that has fallen behind starts its last calls after the plan's end.
        while self.fleet.running_builders().any(|builder| builder.is_at_work(self.fleet.now_ns)) {
            self.run_until(self.now_ns() + TICK_NS);
        }
        let tally = audit::audit(&self.fleet);
        report::report(&self.fleet, &tally, &self.readings, self.faults)
    }
}

fn hold_cores(fleet: &mut Fleet) {
    let (plan, epoch_ns) = (fleet.world.plan.clone(), fleet.world.epoch_ns);
    for (index, event, window) in plan.events() {
        let Effect::BusyCores { cores } = event.effect else { continue };
        let end_ns = plan.end_ns() + OUTCOME_LIMIT_NS;
        let held = |from_ns| epoch_ns + from_ns..epoch_ns + end_ns.min(from_ns + window.length_ns);
        let times_ns: Vec<_> = window.starts_ns().map(held).collect();
        for server in plan.event_servers(index) {
            fleet.act_on(server, |host, _| host.hold_cores(cores, &times_ns));
        }
    }
}
