//! Runs `workloads/herd.toml` with both ways to choose a replica, and plots the servers' queues.
//!
//!     cargo run --release -p oncue-sim --example herding -- docs/herding.svg

mod plot;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use oncue_bench::workload::Workload;
use oncue_sim::{Balance, ComputeReplicas, Options, Simulation};

use self::plot::{Panel, Sample};

const SAMPLE_EVERY_NS: usize = 50_000;

/// Plots the queues of a simulated fleet whose servers lose cores and get them back.
#[derive(Parser)]
struct Arguments {
    /// Where to write the plot.
    svg: PathBuf,
    /// How many servers to simulate. [default: all 1,000]
    #[arg(long)]
    servers: Option<usize>,
    /// The measured time.
    #[arg(long, default_value_t = 0.05)]
    seconds: f64,
}

fn main() -> Result<()> {
    let Arguments { svg, servers, seconds } = Arguments::parse();
    let mut workload: Workload = include_str!("../../../../workloads/herd.toml").parse()?;
    workload.set_seconds(seconds);
    let ring = Options { servers, compute_replicas: ComputeReplicas::Ring, ..Options::default() };
    let run = |balance| watch(&workload, &Options { balance, ..ring.clone() });
    let (credit, least_loaded) = rayon::join(|| run(Balance::Credit), || run(Balance::LeastLoaded));
    std::fs::write(&svg, plot::draw(&[credit?, least_loaded?])?)
        .with_context(|| format!("cannot write {}; give another path", svg.display()))
}

fn watch(workload: &Workload, options: &Options) -> Result<Panel> {
    eprintln!("simulating --balance {}", options.balance);
    let mut simulation = Simulation::start(workload, options)?;
    let plan = simulation.plan().clone();
    let (event, _, window) = plan.events().next().context("the workload has lost its event")?;
    let hit = plan.event_servers(event);
    let mut samples = Vec::new();
    for at_ns in (plan.measure_from_ns()..plan.end_ns()).step_by(SAMPLE_EVERY_NS) {
        simulation.run_until(at_ns);
        let queue_ms = |server| {
            simulation.predicted_starts(server).max().unwrap_or_default().as_secs_f64() * 1e3
        };
        let mut all_ms: Vec<_> = (0..plan.size.servers).map(queue_ms).collect();
        let hit_mean_ms = hit.iter().map(|&server| all_ms[server]).sum::<f64>() / hit.len() as f64;
        let rest_mean_ms = (all_ms.iter().sum::<f64>() - hit_mean_ms * hit.len() as f64)
            / (all_ms.len() - hit.len()) as f64;
        all_ms.sort_by(f64::total_cmp);
        samples.push(Sample {
            at_ms: (at_ns - plan.measure_from_ns()) as f64 / 1e6,
            cores_are_held: window.contains(at_ns),
            queues_ms: [all_ms[all_ms.len() * 99 / 100], hit_mean_ms, rest_mean_ms],
        });
    }
    let report = simulation.finish();
    println!("--balance {}\n{report}\n", options.balance);
    let title = format!(
        "--balance {}: {:.2}% of calls within 2 ms, {:.1}% of pages whole ({} servers, simulated)",
        options.balance,
        report.calls.within_slo * 100.0,
        report.calls.pages_whole_5ms * 100.0,
        plan.size.servers,
    );
    Ok(Panel { title, samples })
}
