//! Installs what the tests use. No other task changes the machine.

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use oncue_testing::{META_MEMCACHE, Need, PYTHON, PYTHON_LINTS, PYTHON_PATH, packages};

use crate::run_checked;

/// The packages whose service Debian starts at boot, and its name. The tests start their own.
const SERVICES: [(&str, &str); 4] = [
    ("etcd-server", "etcd"),
    ("memcached", "memcached"),
    ("prometheus", "prometheus"),
    ("redis-server", "redis-server"),
];

pub(crate) fn run() -> Result<()> {
    let missing = Vec::from_iter(packages().filter(|it| !it.is_installed()).map(|it| it.name));
    if !missing.is_empty() {
        let advice = format!("install {} in another way", missing.join(" "));
        run_checked(as_root("apt-get").arg("update"), &advice)?;
        let install = ["install", "--yes", "--no-install-recommends"];
        run_checked(as_root("apt-get").args(install).args(&missing), &advice)?;
    }
    for (_, service) in SERVICES.iter().filter(|(package, _)| missing.contains(package)) {
        if Path::new("/run/systemd/system").exists() {
            let advice = "stop that service yourself, and keep it from starting at boot";
            run_checked(as_root("systemctl").args(["disable", "--now", service]), advice)?;
        }
    }
    if !Need::MetaMemcache.is_met() || !Need::PythonLints.is_met() {
        let install = ["-m", "pip", "install", "--quiet", "--upgrade", "--target", PYTHON_PATH];
        let mut pip = Command::new(PYTHON);
        run_checked(pip.args(install).arg(META_MEMCACHE).args(PYTHON_LINTS), "see above")?;
    }
    Ok(())
}

fn as_root(program: &str) -> Command {
    let mut command = Command::new(if nix::unistd::geteuid().is_root() { "env" } else { "sudo" });
    command.args(["DEBIAN_FRONTEND=noninteractive", program]);
    command
}
