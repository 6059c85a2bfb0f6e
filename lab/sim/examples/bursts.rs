//! Simulates random bursts that can be served, on every core, and prints those that have holes.
//!
//!     cargo run --release -p oncue-sim --example bursts -- --seeds 10000

use std::process::ExitCode;

use clap::Parser;
use oncue_bench::bursts::Score;
use oncue_sim::bursts::Trial;
use rayon::prelude::*;

/// Sends lone bursts to simulated idle hosts, and holds them against an ideal scheduler.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Runs this seed alone, and prints it even if it has no hole.
    #[arg(long, conflicts_with_all = ["from", "seeds"])]
    seed: Option<u64>,
}

fn main() -> ExitCode {
    let Arguments { from, seeds, seed } = Arguments::parse();
    let seeds = seed.map_or(from..from + seeds, |seed| seed..seed + 1);
    let trials: Vec<_> = seeds.into_par_iter().map(Trial::run).collect();
    let mut score = Score::default();
    for trial in &trials {
        score.add(trial.oracle_share, &trial.rounds);
        if seed.is_some() || !trial.is_whole() {
            println!("{trial}");
        }
    }
    println!("{score}");
    ExitCode::from(u8::from(score.rounds_with_holes() > 0))
}
