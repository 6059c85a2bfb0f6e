//! Runs `interop/`, which is a workspace of its own, against the `oncue` command.

use std::process::Command;

use anyhow::{Context, Result};

use crate::tree::root;
use crate::{cargo, run_checked};

/// Cargo for that workspace's program. It has its own build folder, so as to wait for no other.
pub(crate) fn cargo_there(arguments: &str) -> Command {
    let mut cargo = cargo(&format!("{arguments} --bin interop --target-dir"));
    cargo.arg(root().join("target/interop")).current_dir(root().join("interop"));
    cargo
}

pub(crate) fn run() -> Result<()> {
    // This program is `TARGET/debug/xtask`, and the command is built beside it.
    let this = std::env::current_exe().context("run this as `cargo xtask interop`")?;

    // The tests' own build makes it, so that nothing is compiled again with other features.
    run_checked(&mut crate::build_tests(), "mend the errors above")?;

    let mut run = cargo_there("run --quiet");
    run_checked(run.args(["--", "run"]).arg(this.with_file_name("oncue")), "see above")
}
