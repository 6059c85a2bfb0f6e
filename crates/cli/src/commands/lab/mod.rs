//! The commands that measure. Only a build with the `lab` feature has them.

mod bench;
mod compare;
mod demo;

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Serves pages from a cluster on this machine, and shows the result.
    Demo(demo::Arguments),
    /// Measures a workload against the SLO.
    Bench(bench::Arguments),
    /// Sets the reports of benchmarks side by side.
    Compare(compare::Arguments),
    /// One of the processes that `bench` and `demo` start.
    #[command(hide = true)]
    BenchNode,
    /// One of the processes that `bench --system` starts.
    #[command(hide = true, subcommand)]
    BenchPeer(bench::peers::Process),
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Bench(arguments) => bench::run(arguments),
        Command::Compare(arguments) => compare::run(arguments),
        Command::BenchNode => oncue_bench::node::main(),
        Command::BenchPeer(process) => process.run(),
    }
}

/// Writes a file that the user has named.
fn save(path: &Path, text: String) -> Result<()> {
    oncue_files::create(path)
        .and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}; name another", path.display()))
}
