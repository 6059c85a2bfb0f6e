//! Makes the packages that a registry would hold, and checks that they compile by themselves.
//!
//! Cargo's own verification builds each package apart, with its dependencies anew. Checking them
//! all as one workspace finds the same missing files in a fraction of the time.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};

use crate::tree::root;
use crate::{cargo, run_checked};

pub(crate) fn run() -> Result<()> {
    let (names, target) = (published_names()?, root().join(crate::LINT_FOLDER));
    let mut package =
        cargo("package --quiet --no-verify --exclude-lockfile --allow-dirty --target-dir");
    package.arg(&target).args(names.iter().flat_map(|name| ["--package", name]));
    run_checked(package.current_dir(root()), "mend the manifest that is named above")?;

    let unpacked = target.join("package/unpacked");
    if unpacked.exists() {
        fs::remove_dir_all(&unpacked)?;
    }
    let mut manifest = format!("[workspace]\nresolver = '3'\nmembers = {names:?}\n");
    // As in our own workspace, so that what clippy has checked of other crates is used again.
    manifest += "[profile.dev]\nopt-level = 2\ndebug = 'line-tables-only'\n[patch.crates-io]\n";
    for name in &names {
        let archive = target.join(format!("package/{name}-{}.crate", env!("CARGO_PKG_VERSION")));
        fs::create_dir_all(unpacked.join(name))?;
        let mut unpack = Command::new("tar");
        unpack.args(["--extract", "--touch", "--strip-components=1", "--file"]).arg(archive);
        run_checked(unpack.current_dir(unpacked.join(name)), "see above")?;
        manifest += &format!("{name}.path = '{name}'\n");
    }
    fs::write(unpacked.join("Cargo.toml"), manifest)?;
    fs::copy(root().join("Cargo.lock"), unpacked.join("Cargo.lock"))?;

    let mut check = cargo("check --quiet --workspace --target-dir");
    check.arg(&target).current_dir(unpacked).env("PROTOC", "/no/protoc");
    run_checked(&mut check, "a package may use no file outside its folder, and no protoc")
}

fn published_names() -> Result<Vec<String>> {
    let mut names = Vec::new();
    for folder in fs::read_dir(root().join("crates"))?.chain(fs::read_dir(root().join("lab"))?) {
        let manifest: toml::Table =
            fs::read_to_string(folder?.path().join("Cargo.toml"))?.parse()?;
        if manifest["package"].get("publish").is_none() {
            names.push(manifest["package"]["name"].as_str().context("a name is text")?.into());
        }
    }
    Ok(names)
}
