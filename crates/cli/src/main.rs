//! The `oncue` command.

mod commands;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use commands::{bench, demo};

/// Calls that arrive just as a core frees up.
#[derive(Parser)]
#[command(name = "oncue", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Serves pages from a cluster on this machine, and shows the result.
    Demo(demo::Arguments),
    /// Measures a workload against the SLO.
    Bench(bench::Arguments),
    /// One of the processes that `bench` and `demo` start.
    #[command(hide = true)]
    BenchNode,
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Bench(arguments) => bench::run(arguments),
        Command::BenchNode => oncue_bench::node::main(),
    }
}

fn main() -> ExitCode {
    match run(CommandLine::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
