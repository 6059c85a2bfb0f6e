//! The test runner, which `.config/nextest.toml` configures.

use std::process::Command;

use anyhow::Result;

use crate::tree::root;
use crate::{cargo, run_checked};

/// `cargo nextest run` for the whole workspace. A machine that lacks nextest builds it in the build
/// folder, as it does any other dependency.
pub(crate) fn command(profile: &str) -> Result<Command> {
    let is_installed = cargo("nextest --version").output().is_ok_and(|it| it.status.success());
    let mut command = if is_installed { cargo("nextest") } else { build()? };
    command.current_dir(root()).args(["run", "--workspace", "--profile", profile]);
    Ok(command)
}

fn build() -> Result<Command> {
    let tools = root().join("target/tools");
    let mut build = cargo("install --quiet --locked --debug cargo-nextest@0.9.143 --root");
    run_checked(build.arg(&tools), "install cargo-nextest in another way")?;
    let mut command = Command::new(tools.join("bin/cargo-nextest"));
    command.arg("nextest");
    Ok(command)
}
