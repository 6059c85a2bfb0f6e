//! `oncue config check`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use oncue::Cores;

use super::serve;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Checks a server's file, the map that it names, and its CPUs against this machine's. It takes
    /// no port and touches no data, so it can run beside the server.
    Check {
        /// The file that `oncue serve --config` takes.
        file: PathBuf,
    },
}

pub(crate) fn run(Command::Check { file }: Command) -> Result<()> {
    let arguments = serve::file::load(&file)?;
    let (_, host) = arguments.resolve().with_context(|| format!("in {}", file.display()))?;
    let cores = match &host.cores {
        Cores::Pinned(cpus) => format!("polling on CPUs {cpus:?}"),
        Cores::Floating(count) => format!("threads that sleep when idle: {count}"),
    };
    let (file, listen) = (file.display(), host.listen);
    Ok(writeln!(std::io::stdout(), "{file} is valid: calls on {listen}, {cores}")?)
}
