//! Runs `interop/`, which is a workspace of its own, against the `oncue` command.

use std::path::Path;

use anyhow::{Context, Result, ensure};

pub(crate) fn run() -> Result<()> {
    crate::packages::install_missing();
    // This program is `TARGET/debug/xtask`, and the command is built beside it.
    let this = std::env::current_exe()?;
    let target = this.ancestors().nth(2).context("run this as `cargo xtask interop`")?;
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");

    let mut build = crate::cargo();
    build.current_dir(&root).args(["build", "--package", "oncue-cli"]);
    ensure!(build.status().context("cannot run cargo")?.success(), "mend the errors above");

    let mut run = crate::cargo();
    run.current_dir(root.join("interop")).args(["run", "--bin", "interop", "--target-dir"]);
    run.arg(target).args(["--", "run"]).arg(this.with_file_name("oncue"));
    ensure!(run.status().context("cannot run cargo")?.success(), "interop failed; see above");
    Ok(())
}
