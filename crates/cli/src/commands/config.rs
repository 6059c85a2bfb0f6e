//! `oncue config check` and `oncue config map`.

use std::io::Write;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use oncue::Cores;
use oncue_cache::{ServerEntry, ShardMap};

use super::serve;
use crate::node::DEFAULT_CACHE;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Checks a server's file, the map that it names, and its CPUs against this machine's. It takes
    /// no port and touches no data, so it can run beside the server.
    Check {
        /// The file that `oncue serve --config` takes.
        file: PathBuf,
    },
    /// Writes a new cluster's shard map. Each server leads one shard, and its next two neighbours
    /// in the list hold the copies, so list neighbours that do not fail together.
    Map {
        /// Where to write it.
        file: PathBuf,
        /// Each server's name, and the address that it takes calls on.
        #[arg(value_name = "NAME=HOST:PORT", required = true, value_parser = parse_server)]
        servers: Vec<ServerEntry>,
    },
}

fn parse_server(text: &str) -> Result<ServerEntry> {
    let (name, address) = text.split_once('=').context("write one such as s0=10.0.0.1:7400")?;
    let address = address.to_socket_addrs()?.next().context("the host has no address")?;
    Ok(ServerEntry::new(name, address))
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Check { file } => check(&file),
        Command::Map { file, servers } => {
            ensure!(
                !file.exists(),
                "{} exists, and data may depend on it; name another",
                file.display()
            );
            let shards = servers.len();
            Ok(ShardMap::spread(servers, &[DEFAULT_CACHE], shards).save(&file)?)
        }
    }
}

fn check(file: &Path) -> Result<()> {
    let arguments = serve::file::load(file)?;
    let (_, host) = arguments.resolve().with_context(|| format!("in {}", file.display()))?;
    let cores = match &host.cores {
        Cores::Pinned(cpus) => format!("polling on CPUs {cpus:?}"),
        Cores::Floating(count) => format!("threads that sleep when idle: {count}"),
    };
    let (file, listen) = (file.display(), host.listen);
    Ok(writeln!(std::io::stdout(), "{file} is valid: calls on {listen}, {cores}")?)
}
