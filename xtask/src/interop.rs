//! Runs `interop/`, which is a workspace of its own, against the `oncue` command.

use anyhow::{Context, Result};

use crate::tree::root;
use crate::{cargo, run_checked};

pub(crate) fn run() -> Result<()> {
    // This program is `TARGET/debug/xtask`, and the command is built beside it.
    let this = std::env::current_exe()?;
    let target = this.ancestors().nth(2).context("run this as `cargo xtask interop`")?;

    // The tests' own build makes it, so that nothing is compiled again with other features.
    let mut build = cargo("test --workspace --no-run --quiet");
    run_checked(build.current_dir(root()), "mend the errors above")?;

    let mut run = cargo("run --bin interop --target-dir");
    run.arg(target).args(["--", "run"]).arg(this.with_file_name("oncue"));
    run_checked(run.current_dir(root().join("interop")), "see above")
}
