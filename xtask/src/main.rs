//! The project's own checks. `cargo xtask --help` lists them.

mod bugs;
mod fuzz;
mod interleavings;
mod interop;
mod package;
mod python;
mod release;
mod released;
mod search;
mod setup;
mod steps;
mod test;
mod tools;
mod tree;

use std::ffi::OsStr;
use std::path::Path;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use clap::Parser;

/// The build folder of clippy, rustdoc and the packages, which share what they have checked.
const LINT_FOLDER: &str = "target/lint";
/// It leads here even after a build has replaced this program's file.
const THIS_PROGRAM: &str = "/proc/self/exe";

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Checks the format and the lints, and runs the quick tests. It installs nothing.
    Test(test::Arguments),
    /// Runs the simulations, the swarm, and the fault and mixed tests on new seeds.
    Search(search::Arguments),
    /// Installs the programs that some tests need, and enables none of their services.
    Setup,
    /// Lists the open bugs, and checks that their tests still fail, as `test --slow` also does.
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
    /// Tests the structures that cores share under many schedules, as `test --slow` does.
    Interleavings {
        /// Plants one bug after another, and checks that the tests catch each.
        #[arg(long)]
        planted: bool,
    },
    /// Runs gRPC's unary interoperability cases from tonic and from Python, as `test --slow` does.
    Interop,
    /// Packages the crates, and checks that the packages compile, as `test --slow` does.
    Package,
    /// Builds `target/profiled/oncue`, which is optimised with a profile of itself under load.
    Release,
    /// Builds the last release's program for the test of an upgrade, as `test --slow` does.
    Released,
    /// Lints the Python outside the tests, and checks its types, as `test --slow` does.
    Python,
    /// Checks the dependencies' licences and sources, as `test --slow` does.
    Deny,
}

fn main() -> ExitCode {
    // Without a backtrace, which would push what failed out of the end of a log.
    let result = run(Task::parse()).inspect_err(|error| eprintln!("error: {error:#}"));
    ExitCode::from(u8::from(result.is_err()))
}

fn run(task: Task) -> Result<()> {
    match task {
        Task::Test(arguments) => test::run(&arguments),
        Task::Search(arguments) => search::run(arguments),
        Task::Setup => setup::run(),
        Task::Bugs { all } => bugs::run(all),
        Task::Swarm { arguments } => swarm(&arguments),
        Task::Fuzz(arguments) => fuzz::run(arguments),
        Task::Interleavings { planted: false } => interleavings::run(),
        Task::Interleavings { planted: true } => interleavings::plant_bugs(),
        Task::Interop => interop::run(),
        Task::Package => package::run(),
        Task::Release => release::run(),
        Task::Released => released::run(),
        Task::Python => python::run(),
        Task::Deny => run_checked(&mut tools::deny()?, "see above"),
    }
}

/// Cargo with these arguments, which spaces separate.
fn cargo(arguments: &str) -> Command {
    let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.args(arguments.split(' '));
    cargo
}

/// Not `cargo xtask`, which would wait for any build that is under way.
fn xtask(task: &str) -> Command {
    let mut xtask = Command::new(THIS_PROGRAM);
    xtask.arg(task);
    xtask
}

fn build_tests() -> Command {
    let mut build = cargo("test --workspace --no-run --quiet");
    build.current_dir(tree::root());
    build
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `command`, and gives `advice` if it fails.
fn run_checked(command: &mut Command, advice: &str) -> Result<()> {
    let name = describe(command);
    let status = command.status().with_context(|| format!("cannot run `{name}`"))?;
    ensure!(status.success(), "`{name}` failed: {advice}");
    Ok(())
}

fn describe(command: &Command) -> String {
    let is_this = command.get_program() == THIS_PROGRAM;
    let program = if is_this { "xtask".as_ref() } else { Path::new(command.get_program()) };
    let program = program.file_name();
    let words = program.into_iter().chain(command.get_args()).map(OsStr::to_string_lossy);
    Vec::from_iter(words).join(" ")
}

/// Not a release build, so that overflows and every assertion are checked.
fn swarm(arguments: &[String]) -> Result<()> {
    run_checked(cargo("run --package oncue-sim --example swarm --").args(arguments), "see above")
}
