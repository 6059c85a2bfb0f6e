//! Builds the last release's `oncue` from the repository's history, for the test of an upgrade.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use oncue_testing::{LAST_RELEASE, released_program};

use crate::tree::root;
use crate::{cargo, run_checked};

pub(crate) fn run() -> Result<()> {
    let program = released_program();
    if program.exists() {
        return Ok(());
    }
    let folder = program.parent().context("ONCUE_RELEASED names no file")?;
    fs::create_dir_all(folder)?;
    // Only the program is kept. It is renamed into place, so that it is whole if it is there.
    let tree = tempfile::Builder::new().prefix("tree").tempdir_in(folder)?;
    let archive = tree.path().join("source.tar");

    let mut pack = Command::new("git");
    pack.args(["archive", LAST_RELEASE, "--output"]).arg(&archive).current_dir(root());
    let advice = "run `git fetch --unshallow`, or name that release's program in ONCUE_RELEASED";
    run_checked(&mut pack, advice)?;
    let mut unpack = Command::new("tar");
    run_checked(unpack.arg("-xf").arg(&archive).current_dir(&tree), "see above")?;

    // As a server's operator builds it.
    let mut build = cargo("build --quiet --locked --release -p oncue-cli --no-default-features");
    build.args(["--target-dir", "target"]).current_dir(&tree);
    run_checked(build.env("CARGO_PROFILE_RELEASE_DEBUG", "false"), "see above")?;
    Ok(fs::rename(tree.path().join("target/release/oncue"), program)?)
}
