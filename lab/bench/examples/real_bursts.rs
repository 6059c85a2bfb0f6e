//! Sends random bursts that can be served to real idle hosts, and prints how many have holes.
//!
//!     cargo run --release -p oncue-bench --example real_bursts -- [SEEDS [FIRST_SEED]]
//!
//! It needs about 20 idle CPUs, and takes a third of a second for each seed. The costs that it
//! measures decide how large a seed's burst is, so that differs a little from run to run.

use anyhow::{Context, Result};
use oncue_bench::bursts::{Burst, Round, Score, measure_costs, run_on_real_cores};

fn main() -> Result<()> {
    let argument = |place, default| {
        let text = std::env::args().nth(place);
        text.map_or(Ok(default), |it| it.parse()).context("give a number of seeds, and the first")
    };
    let (seeds, first): (u64, u64) = (argument(1, 150)?, argument(2, 0)?);
    let (costs, mut score) = (measure_costs()?, Score::default());
    println!("{costs:.2?}");
    for seed in first..first + seeds {
        let burst = Burst::draw(seed, &costs);
        let (share, rounds) = (burst.oracle_share(&costs), run_on_real_cores(&burst)?);
        if !rounds.iter().all(Round::is_whole) {
            println!("seed {seed}, of which the oracle needs {:.0}%: {burst}", share * 100.0);
            rounds.iter().for_each(|round| println!("  {round:.1?}"));
        }
        score.add(share, &rounds);
    }
    println!("{score}");
    Ok(())
}
