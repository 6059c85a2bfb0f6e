//! Explores the structures that cores share with shuttle, and proves those tests on planted bugs.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::tree::root;

const PACKAGES: &str = "-p oncue-proto -p oncue-sched -p oncue-host -p oncue -p oncue-cache";

#[derive(Deserialize)]
struct Bugs {
    bug: Vec<Bug>,
}

#[derive(Deserialize)]
struct Bug {
    name: String,
    file: String,
    sound: String,
    planted: String,
    caught_by: String,
}

/// `builds` is a folder of its own, so that no other build is replaced by this one or taken for it.
fn tests(tree: &Path, builds: &str, filter: &str) -> Command {
    let mut cargo = crate::cargo("test --lib --no-fail-fast");
    cargo.args(PACKAGES.split(' ')).arg(filter);
    cargo.current_dir(tree).env("CARGO_TARGET_DIR", root().join(builds));
    cargo.env("RUSTFLAGS", "--cfg shuttle").env("CARGO_PROFILE_DEV_OPT_LEVEL", "1");
    cargo
}

pub(crate) fn run() -> Result<()> {
    let advice = "the schedule is printed above";
    crate::run_checked(&mut tests(root(), "target/shuttle", "interleavings"), advice)
}

/// Plants each bug in turn, in a copy of the tree.
pub(crate) fn plant_bugs() -> Result<()> {
    let copy = root().join("target/planted/tree");
    let _ = fs::remove_dir_all(&copy);
    fs::create_dir_all(&copy)?;
    let parts = ["Cargo.toml", "Cargo.lock", "crates", "examples", "fuzz", "lab", "xtask"];
    let copied =
        Command::new("cp").arg("-r").args(parts).arg(&copy).current_dir(root()).status()?;
    ensure!(copied.success(), "cannot copy the tree to {}", copy.display());

    let mut missed = 0;
    for bug in toml::from_str::<Bugs>(include_str!("../planted_bugs.toml"))?.bug {
        let path = copy.join(&bug.file);
        let source = fs::read_to_string(&path).with_context(|| bug.file.clone())?;
        let advice = "bring xtask/planted_bugs.toml up to date";
        ensure!(source.contains(&bug.sound), "{} has no `{}`; {advice}", bug.file, bug.sound);
        fs::write(&path, source.replacen(&bug.sound, &bug.planted, 1))?;
        let output = tests(&copy, "target/planted", &bug.caught_by).output()?;
        fs::write(&path, source)?;
        let report = String::from_utf8_lossy(&output.stdout);
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(report.contains("running 1 test"), "{errors}\n{} did not run", bug.caught_by);
        missed += usize::from(output.status.success());
        eprintln!("{}: {}", if output.status.success() { "MISSED" } else { "caught" }, bug.name);
    }
    ensure!(missed == 0, "{missed} planted bugs were missed; make their tests stricter");
    Ok(())
}
