//! Prints a digest of every datagram for each of many simulated runs. A change that should keep
//! the protocol's behaviour must print the same lines. See `docs/simulator.md`.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use oncue_bench::workload::Workload;
use oncue_proto::Grants;
use oncue_sim::bursts::Trial;
use oncue_sim::{Digest, Options, Simulation, swarm};
use rayon::prelude::*;

/// Prints a digest of every datagram for each of many simulated runs.
#[derive(Parser)]
struct Arguments {
    /// The seeds of each workload. The swarm and the lone bursts, which are cheap, get more.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Runs only the cases whose names contain this.
    #[arg(default_value = "")]
    filter: String,
}

/// A file of `workloads/`, fitted to a few servers.
#[derive(Clone, Copy)]
struct Case {
    file: &'static str,
    seconds: f64,
    cores: usize,
    /// Times the file's own, for each core.
    load: f64,
    grants: Grants,
    round_trip_us: Option<u64>,
}

const SERVERS: usize = 3;
const SWARM_SEEDS_EACH: u64 = 24;
const BURST_SEEDS_EACH: u64 = 60;

fn cases() -> Vec<Case> {
    let case = |file, seconds, cores, load| Case {
        file,
        seconds,
        cores,
        load,
        grants: Grants::Cpu,
        round_trip_us: None,
    };
    let mut cases = vec![
        case("steady", 0.05, 16, 1.0),
        case("contended", 0.12, 16, 1.0),
        case("incast", 0.05, 16, 1.0),
        case("squalls", 0.3, 4, 1.0),
        case("stalls", 0.1, 4, 1.0),
        case("narrow", 0.2, 4, 1.0),
        case("narrow", 0.3, 4, 6.0),
        case("herd", 0.1, 8, 1.0),
        case("slow", 0.2, 8, 1.0),
        case("slow", 0.4, 4, 2.5),
        case("overload", 0.5, 4, 1.0),
        // Long enough for a cutoff to be tested.
        case("hot-cpu", 2.4, 2, 3.0),
        case("swamped", 0.2, 4, 3.0),
        case("writes", 0.1, 4, 3.0),
        case("gray-link", 0.1, 4, 1.0),
        case("celebrity-large", 0.1, 4, 1.0),
    ];
    for grants in [Grants::Size, Grants::SizeEarly, Grants::None] {
        let each = [case("contended", 0.1, 4, 1.5), case("narrow", 0.1, 4, 3.0)];
        cases.extend(each.map(|it| Case { grants, ..it }));
    }
    let far = [case("contended", 0.12, 4, 1.5), case("narrow", 0.2, 4, 3.0)];
    cases.extend(far.map(|it| Case { round_trip_us: Some(2000), ..it }));
    cases
}

impl Case {
    fn name(&self) -> String {
        let Self { file, cores, load, grants, round_trip_us, .. } = self;
        let far = round_trip_us.map(|it| format!(",round-trip={it}us")).unwrap_or_default();
        format!("{file},cores={cores},load={load},grants={grants}{far}")
    }

    fn run(&self, seed: u64) -> Result<Digest> {
        let path = format!("{}/../../workloads/{}.toml", env!("CARGO_MANIFEST_DIR"), self.file);
        let mut workload: Workload = std::fs::read_to_string(&path).context(path)?.parse()?;
        let shrink = self.cores as f64 / workload.fleet.cores as f64;
        (workload.seed, workload.fleet.cores) = (seed, self.cores);
        (workload.warmup_seconds, workload.seconds) = (0.02, self.seconds);
        workload.pages_per_server_per_second *= shrink * self.load;
        workload.scale_keys(0.01);
        workload.services.iter_mut().for_each(|it| it.guaranteed_cores *= shrink);
        for event in &mut workload.events {
            if let oncue_bench::workload::Effect::BusyCores { cores } = &mut event.effect {
                *cores = (*cores as f64 * shrink) as usize;
            }
        }
        let options = Options {
            servers: Some(SERVERS),
            grants: self.grants,
            round_trip: self.round_trip_us.map(Duration::from_micros),
            threads: Some(1),
            ..Options::default()
        };
        let mut simulation = Simulation::start(&workload, &options)?;
        simulation.run_until(simulation.plan().end_ns() + oncue_bench::plan::OUTCOME_LIMIT_NS);
        Ok(simulation.digest())
    }
}

type Run = Box<dyn Fn() -> Result<Digest> + Send + Sync>;

fn main() -> Result<()> {
    let Arguments { seeds, filter } = Arguments::parse();
    let mut runs: Vec<(String, Run)> = Vec::new();
    for (case, seed) in cases().into_iter().flat_map(|it| (0..seeds).map(move |seed| (it, seed))) {
        runs.push((format!("{},seed={seed}", case.name()), Box::new(move || case.run(seed))));
    }
    for seed in 0..seeds * SWARM_SEEDS_EACH {
        let run = move || Ok(swarm::run_seed(seed, |_| {})?.digest);
        runs.push((format!("swarm,seed={seed}"), Box::new(run)));
    }
    for seed in 0..seeds * BURST_SEEDS_EACH {
        runs.push((format!("burst,seed={seed}"), Box::new(move || Ok(Trial::run(seed).digest))));
    }
    runs.retain(|(name, _)| name.contains(&filter));
    let digests: Vec<_> = runs.par_iter().with_max_len(1).map(|(_, run)| run()).collect();
    for ((name, _), digest) in runs.iter().zip(digests) {
        println!("{}  {name}", digest.with_context(|| name.clone())?);
    }
    Ok(())
}
