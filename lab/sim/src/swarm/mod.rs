//! Small clusters from many seeds. A seed picks the workload, the hardware and the faults.
//!
//! The first part of each run has faults. Then all is healed, and the cluster must make progress:
//! every replica catches up, the calls of the last part are answered, and no credit stays held.
//! Each seed also has a *lasting* run, of the transport alone.

mod lasting;
mod nemesis;
mod scenario;
mod small_paths;

use std::iter::once_with;
use std::panic::catch_unwind;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use oncue_bench::measure::Report;
use oncue_bench::plan::OUTCOME_LIMIT_NS;
use oncue_bench::workload::Effect;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::nemesis::Nemesis;
use self::scenario::Scenario;
use self::small_paths::SmallPaths;
use crate::{Digest, Simulation};

const MILLISECOND_NS: u64 = 1_000_000;

/// Faults and harmful events all end by this time.
const TROUBLE_NS: u64 = 1_200 * MILLISECOND_NS;

/// A report counts calls for each tenth of a second.
const TENTH_NS: u64 = 100 * MILLISECOND_NS;

/// The time after the faults in which the cluster must recover. The load goes on.
const RECOVERY_NS: u64 = 1_500 * MILLISECOND_NS;

/// From here on every host has caught up, and only a slowed handler that still runs is an excuse.
const RECOVERED_NS: u64 = TROUBLE_NS + RECOVERY_NS;

/// The last part of the load, all of which must be answered.
const CALM_NS: u64 = 200 * MILLISECOND_NS;

/// How long credit may stay held after the last call has ended. Replicas go on calling each other.
const DRAIN_NS: u64 = 200 * MILLISECOND_NS;

/// How long a sender that is down may keep its credit. Its requests are remembered for far longer.
const LEASE_MAX: Duration = Duration::from_millis(10);

/// One seed in this many runs a second time, with bursts, so that faults meet deferred requests.
const BURSTS_EVERY: u64 = 4;

/// What a seed's run went through, which shows that a swarm is not passing for want of trying.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    /// Calls offered.
    pub calls: u64,
    /// Those of them that were refused or timed out.
    pub unanswered: u64,
    /// Requests that waited at their sender for a core.
    pub deferred: u64,
    /// Faults made.
    pub faults: u64,
    /// Those of them that left a server with an old or an empty disk.
    pub disks_lost: u64,
    /// Paths that were found to drop large datagrams.
    pub small_paths: u64,
    /// The calls of the lasting runs that had over a second. The counts above leave those runs out.
    pub long_calls: u64,
    /// The hosts that died for good in them.
    pub deaths: u64,
    /// Of every datagram.
    pub digest: Digest,
}

impl std::iter::Sum for Coverage {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self {
            calls: a.calls + b.calls,
            unanswered: a.unanswered + b.unanswered,
            deferred: a.deferred + b.deferred,
            faults: a.faults + b.faults,
            disks_lost: a.disks_lost + b.disks_lost,
            small_paths: a.small_paths + b.small_paths,
            long_calls: a.long_calls + b.long_calls,
            deaths: a.deaths + b.deaths,
            digest: [a.digest, b.digest].into_iter().sum(),
        })
    }
}

/// Runs one seed. `narrate` hears what it picks. The error says which promise was broken.
pub fn run_seed(seed: u64, narrate: fn(std::fmt::Arguments)) -> Result<Coverage> {
    let runs: &[bool] = if seed.is_multiple_of(BURSTS_EVERY) { &[false, true] } else { &[false] };
    let run = |&has_bursts| {
        catch_unwind(|| run(seed, (has_bursts, RECOVERED_NS), narrate))
            .unwrap_or_else(|_| Err(anyhow!("it panicked; see above")))
    };
    runs.iter().map(run).chain(once_with(|| run_lasting(seed, narrate))).sum()
}

/// Runs only the lasting part of a seed.
pub fn run_lasting(seed: u64, narrate: fn(std::fmt::Arguments)) -> Result<Coverage> {
    catch_unwind(|| lasting::quiet::run(seed, narrate).and_then(|()| lasting::run(seed, narrate)))
        .unwrap_or_else(|_| Err(anyhow!("it panicked; see above")))
}

/// The calm begins at `calm_ns`. If a slowed handler outlasts that, the run begins again with a
/// longer load.
fn run(
    seed: u64,
    (has_bursts, calm_ns): (bool, u64),
    narrate: fn(std::fmt::Arguments),
) -> Result<Coverage> {
    let mut random = SmallRng::seed_from_u64(seed);
    let scenario = Scenario::draw(seed, &mut random);
    let scenario = if has_bursts { scenario.with_bursts() } else { scenario };
    let Scenario { workload, options } = scenario.calm_from(calm_ns);
    narrate(format_args!("{workload:?}\n{options:?}"));
    let mut simulation = Simulation::start(&workload, &options)?;
    let mut nemesis = Nemesis::new(random, SmallPaths::new(seed), narrate);
    while simulation.now_ns() < TROUBLE_NS {
        nemesis.act(&mut simulation);
        simulation.run_until(TROUBLE_NS.min(simulation.now_ns() + nemesis.pause_ns()));
        demand_credit_from_the_dead(&simulation, &nemesis)?;
    }
    let coverage = nemesis.heal_all(&mut simulation);
    let excused_ns = excused_until_ns(&simulation);

    demand_caught_up(&mut simulation, RECOVERED_NS)?;
    if let Some(&end_ns) = excused_ns.iter().max().filter(|&&end_ns| end_ns > calm_ns) {
        narrate(format_args!("{end_ns:>10} ns: the last slowed handler ends"));
        return run(seed, (has_bursts, end_ns.next_multiple_of(TENTH_NS)), narrate);
    }
    demand_caught_up(&mut simulation, calm_ns)?;
    demand_credit_back(&mut simulation)?;
    demand_answers(&simulation, &excused_ns)?;

    let digest = simulation.digest();
    let report = simulation.finish();
    narrate(format_args!("{report}"));
    check(&report)?;
    let (calls, deferred) = (report.calls, report.servers.server_counters["deferred"]);
    Ok(Coverage {
        calls: calls.offered,
        unanswered: calls.offered - calls.responses,
        deferred,
        small_paths: report.servers.server_counters["mtu_reductions"],
        digest,
        ..coverage
    })
}

/// For each service, the time from which its calls must be answered. Nothing can take a core back
/// from a handler, so a service that was slowed is excused until the last one ends that was running
/// at the healing.
fn excused_until_ns(simulation: &Simulation) -> Vec<u64> {
    let (fleet, workload) = (&simulation.fleet, &simulation.plan().workload);
    let mut until_ns = vec![RECOVERED_NS; workload.services.len()];
    for (running, end_ns) in fleet.hosts().flat_map(|host| host.handlers()) {
        let mut effects = workload.events.iter().map(|event| &event.effect);
        if effects.any(|it| matches!(*it, Effect::Slow { service, .. } if service == running)) {
            until_ns[running] = until_ns[running].max(end_ns.saturating_sub(fleet.world.epoch_ns));
        }
    }
    until_ns
}

fn demand_caught_up(simulation: &mut Simulation, at_ns: u64) -> Result<()> {
    simulation.run_until(at_ns);
    let fleet = &simulation.fleet;
    let behind = fleet.hosts().position(|host| !host.is_ready(fleet.now_ns));
    behind.map_or(Ok(()), |host| Err(anyhow!("host {host} has not caught up")))
}

fn demand_answers(simulation: &Simulation, excused_ns: &[u64]) -> Result<()> {
    for (service, &until_ns) in excused_ns.iter().enumerate() {
        let missed = simulation.fleet.books().filter_map(|books| books.last_missed_ns[service]);
        if let Some(due_ns) = missed.max().filter(|&due_ns| due_ns >= until_ns) {
            bail!("service {service} missed a call at {due_ns} ns, with no excuse from {until_ns}");
        }
    }
    Ok(())
}

fn demand_credit_from_the_dead(simulation: &Simulation, nemesis: &Nemesis) -> Result<()> {
    let (fleet, at_ns) =
        (&simulation.fleet, simulation.now_ns().saturating_sub(LEASE_MAX.as_nanos() as u64));
    for (server, host) in fleet.hosts().enumerate() {
        let mut creditors = host.creditors(fleet.now_ns, LEASE_MAX);
        if let Some(sender) = creditors.find(|&sender| nemesis.was_struck_by(sender, at_ns)) {
            bail!("host {sender} is down, and still holds credit of host {server}");
        }
    }
    Ok(())
}

/// Every host must be seen without credit held at some time after the load.
fn demand_credit_back(simulation: &mut Simulation) -> Result<()> {
    let from_ns = simulation.plan().end_ns() + OUTCOME_LIMIT_NS;
    let mut holders: Vec<_> = (0..simulation.fleet.world.hosts()).collect();
    simulation.run_until(from_ns);
    loop {
        holders.retain(|&host| simulation.fleet.host(host).holds_credit());
        if holders.is_empty() {
            return Ok(());
        }
        ensure!(simulation.now_ns() < from_ns + DRAIN_NS, "hosts {holders:?} hold stranded credit");
        simulation.run_until(simulation.now_ns() + MILLISECOND_NS);
    }
}

fn check(report: &Report) -> Result<()> {
    let (calls, wait_us) = (&report.calls, report.servers.core_wait_max_us);
    ensure!(calls.wrong == 0, "{} wrong: {}", calls.wrong, calls.wrong_examples.join("\n"));
    ensure!(calls.unresolved == 0, "{} calls never ended", calls.unresolved);
    let outcome_us = calls.outcome_max_us;
    ensure!(outcome_us * 1000 <= OUTCOME_LIMIT_NS, "a call took {outcome_us} µs to end");
    ensure!(wait_us <= 1000, "a handler started {wait_us} µs after its request arrived");
    let calm = calls.timeline.iter().rev().take((CALM_NS / TENTH_NS) as usize);
    let missed: u64 = calm.map(|tenth| tenth.offered - tenth.within_slo).sum();
    ensure!(missed == 0, "{missed} calls were not answered, long after the last fault");
    Ok(())
}
