//! The two halves of the checks: the quick ones for every change, and the slow ones before a merge.
//!
//! Each half first runs whatever compiles or only computes, side by side. Tests that keep to real
//! deadlines come afterwards, with nothing beside them but each other. Cargo locks a build folder,
//! so each lane has its own.

use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use oncue_testing::SKIP_LOG_VARIABLE;

use crate::steps::{self, Step};
use crate::tree::root;
use crate::{cargo, interop, tools, xtask};

const WARNINGS: &str = "mend the warnings above";
const FAILURES: &str = "the failures are named above";
const ABOVE: &str = "see above";

/// The tests that keep to no real deadline, so that crowded CPUs only make them longer.
const UNTIMED: &str = "package(/^oncue-(history|model|proto|sched|sim|store)$/) + package(xtask) \
                       + package(oncue-cache) & test(/::each_call::/)";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Runs all the other checks in their place: real clusters under faults, an upgrade from the
    /// last release, the models, thread schedules, gRPC's interoperability cases, the open bugs,
    /// rustdoc, packages, licences and the lints of Python.
    #[arg(long)]
    slow: bool,
    /// Fails if a test is skipped for want of root or of a program.
    #[arg(long)]
    deny_skips: bool,
}

/// The lanes that run side by side, and the steps that then run alone.
type Plan = (Vec<Vec<Step>>, Vec<Step>);

fn quick() -> Result<Plan> {
    let lints = vec![
        Step::new("format", cargo("fmt --all --check"), "run `cargo fmt --all`"),
        Step::new("clippy", clippy("--workspace --all-targets"), WARNINGS),
    ];
    let (simulated, timed) = tests("quick")?;
    let examples = Step::new("examples in rustdoc", cargo("test --workspace --doc"), FAILURES);
    Ok((vec![lints, simulated], vec![timed, examples]))
}

fn slow() -> Result<Plan> {
    const INTEROP: &str = "--manifest-path interop/Cargo.toml";
    let rustdoc = cargo("doc --quiet --workspace --no-deps --document-private-items");
    let lints = vec![
        Step::new("rustdoc", in_lint_folder(rustdoc), WARNINGS),
        Step::new("clippy, no lab", clippy("--package oncue-cli --no-default-features"), WARNINGS),
        Step::new("packages", xtask("package"), ABOVE),
    ];
    let interop = vec![
        Step::new("interop's format", cargo(&format!("fmt {INTEROP} --check")), "format interop/"),
        Step::new("interop's build", interop::cargo_there("build --quiet"), ABOVE),
        Step::new("interop's clippy", clippy(INTEROP), WARNINGS),
    ];
    let (simulated, timed) = tests("slow")?;
    let lanes = vec![
        simulated,
        lints,
        interop,
        vec![Step::new("the last release", xtask("released"), ABOVE)],
        vec![Step::new("thread schedules", xtask("interleavings"), FAILURES)],
        vec![
            Step::new("Python", xtask("python"), ABOVE),
            Step::new("licences", xtask("deny"), "use another dependency, or change deny.toml"),
        ],
    ];
    let bugs = Step::new("open bugs", xtask("bugs"), ABOVE);
    Ok((lanes, vec![timed, bugs, Step::new("interop", xtask("interop"), FAILURES)]))
}

/// A lane that builds the profile's tests and runs the untimed ones, and a step for all the others.
fn tests(profile: &str) -> Result<(Vec<Step>, Step)> {
    let run = |name, filter: &str| -> Result<Step> {
        let mut nextest = tools::nextest(profile)?;
        nextest.args(["--filterset", filter]);
        Ok(Step::new(name, nextest, FAILURES))
    };
    let build = Step::new("build", crate::build_tests(), "mend the errors above").essential();
    let lane = vec![build, run("untimed tests", UNTIMED)?];
    Ok((lane, run("tests in real time", &format!("not ({UNTIMED})"))?))
}

fn clippy(arguments: &str) -> Command {
    in_lint_folder(cargo(&format!("clippy --quiet {arguments} -- --deny warnings")))
}

fn in_lint_folder(mut command: Command) -> Command {
    command.env("CARGO_TARGET_DIR", root().join(crate::LINT_FOLDER));
    command
}

pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    let started = Instant::now();
    let (lanes, alone) = if arguments.slow { slow()? } else { quick()? };
    let skip_log = tempfile::NamedTempFile::new().context("cannot make a temporary file")?;
    let variables = [
        ("RUSTDOCFLAGS", "--deny warnings".into()),
        (SKIP_LOG_VARIABLE, skip_log.path().display().to_string()),
    ];
    let result = steps::run(lanes, alone, &variables);

    let skipped = std::fs::read_to_string(skip_log.path())?;
    skipped.lines().for_each(|line| eprintln!("skipped: {line}"));
    if !skipped.is_empty() {
        eprintln!("`cargo xtask setup` installs the programs that those need");
    }
    result?;
    ensure!(skipped.is_empty() || !arguments.deny_skips, "some tests were skipped");
    let seconds = started.elapsed().as_secs();
    eprintln!("passed in {seconds} s; {} tests skipped", skipped.lines().count());
    Ok(())
}
