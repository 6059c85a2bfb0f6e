//! This program itself, which several commands start again or name in a hint.

use std::fs;
use std::os::unix::{fs::MetadataExt, process::CommandExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use oncue_rig::{ClusterFile, Launch};

/// As the user started it, for a hint that works even if it is not on the `PATH`.
pub(crate) fn name() -> String {
    std::env::args_os().next().map_or("oncue".into(), |name| name.to_string_lossy().into())
}

/// Another process of it, which is yet to be spawned.
pub(crate) fn launch(subcommand: &str) -> Result<Launch> {
    Ok(Launch::new(file()?).args([subcommand]))
}

fn file() -> Result<PathBuf> {
    std::env::current_exe().context("cannot find this program's own file")
}

/// A shaped cluster is reached only from its own namespaces, so this runs the whole command again
/// in a gateway's. It returns `Ok` if that is not needed.
pub(crate) fn restart_in_namespace_of(cluster: &Path) -> Result<()> {
    let gateways = ClusterFile::read_if_json(cluster)?.unwrap_or_default().gateways;
    let Some(name) = gateways.last().and_then(|gateway| gateway.netns.as_ref()) else {
        return Ok(());
    };
    let theirs = fs::metadata(Path::new("/run/netns").join(name))
        .context("the cluster's network is gone; is `oncue up` still running?")?;
    if theirs.ino() == fs::metadata("/proc/self/ns/net")?.ino() {
        return Ok(());
    }
    let mut again = Command::new("ip");
    again.args(["netns", "exec", name]).arg(file()?).args(std::env::args_os().skip(1));
    Err(again.exec()).context("cannot run `ip`; install iproute2")
}

/// Closes to others even the files that libraries and children make, such as the log's, so that
/// they stay closed if they are copied out of their folder.
pub(crate) fn keep_files_private() {
    nix::sys::stat::umask(nix::sys::stat::Mode::from_bits_truncate(0o077));
}

/// Raises the limit on open files as far as it may, and returns it. systemd's is only 1,024.
pub(crate) fn raise_file_limit() -> Result<u64> {
    let (_, files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files, files).context("cannot raise `ulimit -n`")?;
    Ok(files)
}
