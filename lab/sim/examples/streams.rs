//! Holds the choice of replicas against an ideal scheduler, round robin and the fewest open calls.
//!
//!     cargo run --release -p oncue-sim --example streams

use std::time::Duration;

use clap::Parser;
use oncue_sim::streams::{Policy, Stream};
use rayon::prelude::*;

/// Sends streams of pages to simulated replicas, and prints how long they took.
#[derive(Parser)]
struct Arguments {
    /// Decides the pages.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The costs of a call, in microseconds.
    #[arg(long, value_delimiter = ',', default_value = "50,200,500,1000,3000,10000,100000")]
    costs: Vec<u64>,
    /// Also prints the hosts' counters.
    #[arg(long)]
    counters: bool,
    /// Runs only the shapes whose names contain this.
    #[arg(default_value = "")]
    filter: String,
}

fn shapes(it: Stream) -> [(&'static str, Stream); 17] {
    let paced = Stream { is_paced: true, replicas: 2, request_bytes: 4000, pages: 300, ..it };
    let paced = Stream { timeout: (it.cost * 33).max(Duration::from_millis(20)), ..paced };
    let singles = Stream { calls: 1, callers: 8, pages: 6000, ..it };
    let wide = Stream { cores: 8, replicas: 3, callers: 8, calls: 48, pages: 400, ..it };
    [
        ("paced, 2 replicas", paced),
        ("4 replicas", it),
        ("4 replicas, 30%", Stream { load: 0.3, ..it }),
        ("4 replicas, 80%", Stream { load: 0.8, timeout: 2 * it.timeout, ..it }),
        ("8 replicas, 8 callers", Stream { replicas: 8, callers: 8, ..it }),
        ("3 of 8 cores", wide),
        ("single calls", singles),
        ("one slow", Stream { slowness: 3.0, ..it }),
        ("one slow, 8 callers", Stream { slowness: 3.0, callers: 8, ..it }),
        ("one slow, 8 cores", Stream { slowness: 3.0, ..wide }),
        ("one slow, single calls", Stream { slowness: 3.0, ..singles }),
        ("one far slower, paced", Stream { slowness: 10.0, replicas: 4, ..paced }),
        ("uneven", Stream { is_uneven: true, ..it }),
        ("uneven, 8 cores", Stream { is_uneven: true, ..wide }),
        ("uneven, single calls", Stream { is_uneven: true, ..singles }),
        (
            "overloaded by half",
            Stream { load: 1.5, timeout: paced.timeout, callers: 8, pages: 2000, ..it },
        ),
        ("the same, 8 cores", Stream { load: 1.5, timeout: paced.timeout, pages: 1000, ..wide }),
    ]
}

fn row(name: &str, stream: &Stream, with_counters: bool) -> String {
    let outcome = stream.simulate();
    let (ours, ideal) = (&outcome.latencies, stream.model(Policy::Ideal));
    let [in_turn, fewest] = [Policy::RoundRobin, Policy::FewestOpen].map(|it| stream.model(it));
    let columns = [ours, &in_turn, &fewest].map(|it| {
        format!("{:>7.2} {:>6.2} {:>5}", it.over(&ideal, 0.5), it.over(&ideal, 0.99), it.holes)
    });
    let (median, tail) = (ideal.quantile(0.5), ideal.quantile(0.99));
    let mut row = format!(
        "{name:<24}{:>7.0?}{median:>9.1?}{tail:>9.1?} |{}",
        stream.cost,
        columns.join(" |")
    );
    if with_counters {
        let counted = outcome.totals.iter().filter(|&(_, &count)| count > 0);
        let calls = (stream.pages * stream.calls) as f64;
        row += "\n    for each call:";
        row.extend(counted.map(|(name, &count)| format!(" {name} {:.3}", count as f64 / calls)));
    }
    row
}

fn main() {
    let Arguments { seed, costs, counters, filter } = Arguments::parse();
    let of = |micros| shapes(Stream { seed, ..Stream::of(Duration::from_micros(micros)) });
    let mut cases = Vec::from_iter(costs.into_iter().flat_map(|it| of(it).into_iter().enumerate()));
    cases.retain(|(_, (name, _))| name.contains(&filter));
    cases.sort_by_key(|&(shape, _)| shape);
    let rows = cases.par_iter().with_max_len(1).map(|(_, (name, it))| row(name, it, counters));
    println!("The ideal's p50 and p99; then each one's as a multiple of those, and its holes.");
    println!(
        "{:<24}{:>7}{:>18} |{:>20} |{:>20} |{:>20}",
        "", "cost", "ideal", "oncue", "round robin", "fewest open"
    );
    rows.collect::<Vec<_>>().iter().for_each(|row| println!("{row}"));
}
