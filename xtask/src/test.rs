//! The two halves of the checks: the quick ones for every change, and the slow ones before a merge.

use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use oncue_testing::SKIP_LOG_VARIABLE;

use crate::{cargo, run_checked, tools};

const WARNINGS: &str = "mend the warnings above";
const FAILURES: &str = "the failures are named above";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Runs all the other checks in their place: real clusters under faults, the models, thread
    /// schedules, gRPC's interoperability cases, the open bugs, rustdoc, packages and licences.
    #[arg(long)]
    slow: bool,
    /// Fails if a test is skipped for want of root or of a program.
    #[arg(long)]
    deny_skips: bool,
}

/// A command, and what to do when it fails.
type Step = (Command, &'static str);

fn quick_steps() -> Result<Vec<Step>> {
    Ok(vec![
        (cargo("fmt --all --check"), "run `cargo fmt --all`"),
        (cargo("clippy --workspace --all-targets -- --deny warnings"), WARNINGS),
        build(),
        (tools::nextest("quick")?, FAILURES),
        (cargo("test --workspace --doc"), FAILURES),
    ])
}

fn slow_steps() -> Result<Vec<Step>> {
    const INTEROP: &str = "--manifest-path interop/Cargo.toml";
    Ok(vec![
        build(),
        (tools::nextest("slow")?, FAILURES),
        (cargo("xtask bugs"), "see above"),
        (cargo("doc --workspace --no-deps --document-private-items"), WARNINGS),
        (cargo("clippy --package oncue-cli --no-default-features -- --deny warnings"), WARNINGS),
        (cargo("xtask package"), "see above"),
        (tools::deny()?, "use another dependency, or change deny.toml"),
        (cargo("xtask interleavings"), FAILURES),
        (cargo(&format!("fmt {INTEROP} --check")), "run that without `--check`"),
        (cargo(&format!("clippy {INTEROP} --target-dir target -- --deny warnings")), WARNINGS),
        (cargo("xtask interop"), FAILURES),
    ])
}

/// A step of its own, so that its files are flushed before the first test starts.
fn build() -> Step {
    (cargo("test --workspace --no-run --quiet"), "mend the errors above")
}

pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    let started = Instant::now();
    let steps = if arguments.slow { slow_steps()? } else { quick_steps()? };
    let skip_log = tempfile::NamedTempFile::new().context("cannot make a temporary file")?;

    let count = steps.len();
    for (number, (mut step, advice)) in (1..).zip(steps) {
        let seconds = started.elapsed().as_secs();
        eprintln!("[{number}/{count}, at {seconds} s] {}", crate::describe(&step));
        // The gigabytes that a build has written would hold up the flushes of the first tests.
        nix::unistd::sync();
        step.env("RUSTDOCFLAGS", "--deny warnings").env(SKIP_LOG_VARIABLE, skip_log.path());
        run_checked(&mut step, advice)?;
    }

    let skipped = std::fs::read_to_string(skip_log.path())?;
    skipped.lines().for_each(|line| eprintln!("skipped: {line}"));
    if !skipped.is_empty() {
        eprintln!("`cargo xtask setup` installs the programs that those need");
        ensure!(!arguments.deny_skips, "some tests were skipped");
    }
    let seconds = started.elapsed().as_secs();
    eprintln!("passed in {seconds} s; {} tests skipped", skipped.lines().count());
    Ok(())
}
