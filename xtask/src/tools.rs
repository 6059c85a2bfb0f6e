//! Cargo's subcommands from other projects.

use std::process::Command;

use anyhow::Result;

use crate::tree::root;
use crate::{cargo, run_checked};

/// `cargo nextest run` for the whole workspace, as `.config/nextest.toml` configures it.
pub(crate) fn nextest(profile: &str) -> Result<Command> {
    let mut command = find_or_build("nextest", "0.9.143")?;
    command.args(["run", "--workspace", "--profile", profile]);
    Ok(command)
}

/// The checks of `deny.toml` that need only the registry. That of advisories also needs GitHub.
pub(crate) fn deny() -> Result<Command> {
    let mut command = find_or_build("deny", "0.22.3")?;
    command.args(["--workspace", "check", "bans", "licenses", "sources"]);
    Ok(command)
}

/// A machine that lacks the tool builds it in the build folder, as it does any other dependency.
fn find_or_build(name: &str, version: &str) -> Result<Command> {
    let mut command = cargo(name);
    if !cargo(name).arg("--version").output().is_ok_and(|it| it.status.success()) {
        let (tools, program) = (root().join("target/tools"), format!("cargo-{name}"));
        let mut build = cargo("install --quiet --locked --debug --config profile.dev.debug=0");
        build.arg(format!("{program}@{version}")).arg("--root").arg(&tools);
        run_checked(&mut build, &format!("install {program} in another way"))?;
        command = Command::new(tools.join("bin").join(program));
        command.arg(name);
    }
    command.current_dir(root());
    Ok(command)
}
