//! Runs the swarm on every core. `cargo xtask swarm` builds and starts this.

use std::process::ExitCode;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use clap::Parser;
use oncue_sim::swarm::{Coverage, run_lasting, run_seed};
use rayon::prelude::*;

/// Runs small simulated clusters under random workloads and faults, and checks every promise.
#[derive(Parser)]
#[command(bin_name = "cargo xtask swarm")]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Runs this seed alone, and tells what happens.
    #[arg(long, conflicts_with_all = ["from", "seeds"])]
    seed: Option<u64>,
    /// Runs only the part of each seed that has long deadlines, and leaves out the store.
    #[arg(long)]
    lasting: bool,
}

fn main() -> ExitCode {
    let Arguments { from, seeds, seed, lasting } = Arguments::parse();
    let run_seed = if lasting { run_lasting } else { run_seed };
    let (from, seeds) = seed.map_or((from, seeds), |seed| (seed, 1));
    let narrate: fn(std::fmt::Arguments) =
        if seed.is_some() { |it| println!("{it}") } else { |_| {} };
    let (started, done, failed) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
    let run = |seed| {
        let coverage = run_seed(seed, narrate).unwrap_or_else(|error| {
            failed.fetch_add(1, Relaxed);
            println!(
                "seed {seed} failed: {error}\n  to repeat it: cargo xtask swarm --seed {seed}"
            );
            Coverage::default()
        });
        let done = done.fetch_add(1, Relaxed) + 1;
        if done.is_multiple_of(seeds.div_ceil(10)) {
            eprintln!("{done} of {seeds} seeds in {} s", started.elapsed().as_secs());
        }
        coverage
    };
    let Coverage {
        calls,
        unanswered,
        deferred,
        faults,
        disks_lost,
        small_paths,
        long_calls,
        deaths,
        ..
    } = (from..from + seeds).into_par_iter().map(run).sum();
    let failed = failed.into_inner();
    println!(
        "{failed} of {seeds} seeds failed. The rest made {calls} calls, {unanswered} of them \
         refused or timed out and {deferred} deferred, \
         through {faults} faults, {disks_lost} of them lost disks. \
         Their servers found {small_paths} paths that drop large datagrams. \
         Their lasting parts made {long_calls} calls that had over a second, and lost {deaths} hosts."
    );
    ExitCode::from(u8::from(failed > 0))
}
