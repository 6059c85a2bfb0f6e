//! Fails a server or a rack at the peak, brings it back, and prints how soon pages are whole again.
//! See `docs/failures.md`.

use anyhow::{Context, Result};
use clap::Parser;
use oncue_bench::workload::{Disk, Fault, Reach, Workload};
use oncue_sim::Options;
use oncue_sim::recovery::{Case, Outcome, STEP_MS};
use rayon::prelude::*;

/// Fails a server or a rack at the peak, and prints how soon pages are whole again.
#[derive(Parser)]
struct Arguments {
    /// How many of the fleet's servers run. A rack is a twenty-fifth of them.
    #[arg(long, default_value_t = 100)]
    servers: usize,
    /// How many copies each shard has.
    #[arg(long, value_delimiter = ',', default_value = "3")]
    copies: Vec<u8>,
    /// Multiplies the page rate.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Replaces the workload's seed.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How soon the servers return.
    #[arg(long, default_value_t = 700)]
    away_ms: usize,
    /// For how long the pages are watched after that.
    #[arg(long, default_value_t = 200)]
    watched_ms: usize,
    /// Gives each shard so many KiB, so that its read copies take a while to be filled again.
    #[arg(long, default_value_t = 0)]
    shard_kib: usize,
    /// Prints the share of whole pages in each step too.
    #[arg(long)]
    steps: bool,
    /// Runs only the cases whose names contain one of these, such as `rack` or `pause`.
    filters: Vec<String>,
}

const FAULTS: [(&str, Fault); 4] = [
    ("kill", Fault::Kill(Disk::Kept)),
    ("wipe", Fault::Kill(Disk::Empty)),
    ("pause", Fault::Pause),
    ("cut", Fault::Partition),
];
const REACHES: [(&str, Reach); 2] = [("server", Reach::Servers(1)), ("rack", Reach::Racks(1))];

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let path = format!("{}/../../workloads/rack-dead.toml", env!("CARGO_MANIFEST_DIR"));
    let mut workload: Workload = std::fs::read_to_string(&path).context(path)?.parse()?;
    workload.pages_per_server_per_second *= arguments.scale;
    workload.seed = arguments.seed;
    let (away_ms, watched_ms) = (arguments.away_ms, [120, arguments.watched_ms]);
    let mut cases = Vec::new();
    for &copies in &arguments.copies {
        for (what, reach) in REACHES {
            cases.extend(FAULTS.map(|(how, fault)| {
                (format!("{how}-{what}"), copies, Case { fault, reach, away_ms, watched_ms })
            }));
        }
    }
    let filters = &arguments.filters;
    cases.retain(|it| filters.is_empty() || filters.iter().any(|part| it.0.contains(part)));
    let threads = (cases.len() > 1).then_some(1);
    let options = Options {
        servers: Some(arguments.servers),
        threads,
        ballast_bytes: arguments.shard_kib << 10,
        ..Options::default()
    };
    println!("copies, case; after the failure and after the return: 99% whole from ms, worst step");
    cases.par_iter().with_max_len(1).try_for_each(|(name, copies, case)| {
        let outcome =
            case.run(&Workload { copies: Some(*copies), ..workload.clone() }, &options)?;
        println!("{copies:2} {name:12} {}", describe(&outcome, arguments.steps));
        Ok(())
    })
}

fn describe(Outcome { phases, report }: &Outcome, shows_steps: bool) -> String {
    let [failure, back] = phases
        .each_ref()
        .map(|it| format!("{:3} ms {:6.2}%", it.whole_after_ms(), 100.0 * it.worst_share()));
    let worst = report.calls.services.values().map(|it| it.within_slo).fold(1.0, f64::min);
    let mut text = format!(
        "{failure}   {back}   worst service {:.3}%, writes stopped {:.0} ms, {} wrong",
        100.0 * worst,
        report.servers.write_gap_max_ms.unwrap_or_default(),
        report.calls.wrong,
    );
    for phase in phases.iter().filter(|_| shows_steps) {
        let shares: Vec<_> = phase.0.iter().map(|it| format!("{:.1}", 100.0 * it)).collect();
        text += &format!("\n   each {STEP_MS} ms: {}", shares.join(" "));
    }
    text
}
