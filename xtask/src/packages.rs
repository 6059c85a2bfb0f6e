//! The Debian packages that the tests use.

use std::process::Command;

use oncue_testing::{META_MEMCACHE, PACKAGES, PYTHON, PYTHON_PATH, has_meta_memcache};

/// Installs what is missing if this is root, and returns the names that are missing still.
pub(crate) fn install_missing() -> Vec<&'static str> {
    let wanted = missing();
    if !wanted.is_empty() && nix::unistd::geteuid().is_root() {
        eprintln!("installing {}", wanted.join(" "));
        apt_get(&["update"]);
        // One at a time, so that a package which this release lacks costs only its own tests.
        for package in wanted {
            apt_get(&["install", "--yes", "--no-install-recommends", package]);
        }
    }
    if !has_meta_memcache() {
        pip_install(META_MEMCACHE);
    }
    let missing = missing();
    if !missing.is_empty() {
        eprintln!("not installed, so their tests will be skipped: {}", missing.join(" "));
    }
    missing
}

fn missing() -> Vec<&'static str> {
    PACKAGES.iter().filter(|package| !package.is_installed()).map(|package| package.name).collect()
}

/// Installs into the build folder, so it needs no root and changes nothing else.
fn pip_install(package: &str) {
    let arguments =
        ["-m", "pip", "install", "--quiet", "--upgrade", "--target", PYTHON_PATH, package];
    if !Command::new(PYTHON).args(arguments).status().is_ok_and(|status| status.success()) {
        eprintln!("pip could not install {package}, so its test will be skipped");
    }
}

/// A failure is not fatal: the tests that need the package are skipped and counted.
fn apt_get(arguments: &[&str]) {
    let status =
        Command::new("apt-get").args(arguments).env("DEBIAN_FRONTEND", "noninteractive").status();
    if !status.is_ok_and(|status| status.success()) {
        eprintln!("`apt-get {}` failed", arguments.join(" "));
    }
}
