//! The project's own checks. `cargo xtask --help` lists them.

mod bugs;
mod fuzz;
mod interleavings;
mod interop;
mod packages;
mod recap;
mod tree;

use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use oncue_testing::SKIP_LOG_VARIABLE;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Checks the format, runs clippy and rustdoc with warnings denied, and runs every test.
    Test,
    /// Lists the open bugs, and checks that their tests still fail, as `test` also does.
    Bugs {
        /// Also runs those that show their bugs only at times. Give them a quiet machine.
        #[arg(long)]
        all: bool,
    },
    /// Runs small simulated clusters from many seeds, and checks every promise in each.
    #[command(disable_help_flag = true)]
    Swarm {
        /// See `cargo xtask swarm --help`.
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Searches for input that breaks a parser, guided by coverage. Needs a C++ compiler.
    Fuzz(fuzz::Arguments),
    /// Tests the structures that cores share under many schedules, as `test` also does.
    Interleavings {
        /// Plants one bug after another, and checks that the tests catch each.
        #[arg(long)]
        planted: bool,
    },
    /// Runs gRPC's unary interoperability cases from tonic and from Python, as `test` also does.
    Interop,
}

/// Cargo's arguments for each step, and what to do when it fails.
const STEPS: &[(&str, &str)] = &[
    ("fmt --all --check", "run `cargo fmt --all`"),
    ("clippy --workspace --all-targets -- --deny warnings", "mend the warnings above"),
    ("doc --workspace --no-deps --document-private-items", "mend the warnings above"),
    ("test --workspace --no-run", "mend the errors above"),
    ("test --workspace --no-fail-fast", "the failed tests are named above"),
    ("xtask interleavings", "the failed tests are named above"),
    ("fmt --manifest-path interop/Cargo.toml --check", "run that without `--check`"),
    (
        "clippy --manifest-path interop/Cargo.toml --target-dir target -- --deny warnings",
        "mend the warnings above",
    ),
    ("xtask interop", "the failed cases are named above"),
    ("xtask bugs", "see above"),
];

fn main() -> Result<()> {
    match Task::parse() {
        Task::Test => test(),
        Task::Bugs { all } => bugs::run(all),
        Task::Swarm { arguments } => swarm(&arguments),
        Task::Fuzz(arguments) => fuzz::run(arguments),
        Task::Interleavings { planted: false } => interleavings::run(),
        Task::Interleavings { planted: true } => interleavings::plant_bugs(),
        Task::Interop => interop::run(),
    }
}

fn cargo() -> Command {
    Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()))
}

/// Not a release build, so that overflows and every assertion are checked.
fn swarm(arguments: &[String]) -> Result<()> {
    let run = "run --package oncue-sim --example swarm --".split(' ');
    let status = cargo().args(run).args(arguments).status().context("cannot run cargo")?;
    ensure!(status.success(), "the swarm failed; see above");
    Ok(())
}

fn test() -> Result<()> {
    let started = Instant::now();
    let missing = packages::install_missing();
    let skip_log = tempfile::NamedTempFile::new().context("cannot make a temporary file")?;

    for (number, (arguments, advice)) in (1..).zip(STEPS) {
        eprintln!("[{number}/{}] cargo {arguments}", STEPS.len());
        // The gigabytes that a build has written would hold up the flushes of the first tests.
        nix::unistd::sync();
        let mut step = cargo();
        step.args(arguments.split(' '));
        step.env("RUSTDOCFLAGS", "--deny warnings").env(SKIP_LOG_VARIABLE, skip_log.path());
        ensure!(recap::run(&mut step)?, "`cargo {arguments}` failed: {advice}");
    }

    let skipped = std::fs::read_to_string(skip_log.path())?;
    for line in skipped.lines() {
        eprintln!("skipped: {line}");
    }
    if !missing.is_empty() {
        eprintln!("to run those too: sudo apt-get install {}", missing.join(" "));
    }
    let seconds = started.elapsed().as_secs();
    eprintln!("passed in {seconds} s; {} tests skipped", skipped.lines().count());
    Ok(())
}
