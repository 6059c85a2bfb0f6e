//! The `oncue` command.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Calls that arrive just as a core frees up.
#[derive(Parser)]
#[command(name = "oncue", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {}

fn run(command: Command) -> anyhow::Result<()> {
    match command {}
}

fn main() -> ExitCode {
    match Some(CommandLine::parse).map(|parse| parse().command).map_or(Ok(()), run) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
