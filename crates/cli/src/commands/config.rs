//! `oncue config check` and `oncue config map`.

use std::io::Write;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use oncue::Cores;
use oncue_cache::{ServerEntry, ShardMap};
use oncue_fleet::steward;

use super::cluster::{RecorderFlag, SERVER_SYNTAX, parse_future_server};
use super::serve;
use crate::flags::NewCacheFlags;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Checks a server's file, the map that it names, and its CPUs against this machine's. It takes
    /// no port and touches no data, so it can run beside the server.
    Check {
        /// The file that `oncue serve --config` takes.
        file: PathBuf,
    },
    /// Writes a new cluster's shard map. The servers take turns to lead a shard, and the next two
    /// in the list that are in other failure domains hold the copies.
    Map {
        /// Where to write it.
        file: PathBuf,
        /// Each server's name, where it takes calls, and its failure domain, such as its rack.
        #[arg(value_name = SERVER_SYNTAX, required = true, value_parser = parse_future_server)]
        servers: Vec<ServerEntry>,
        #[command(flatten)]
        recorders: RecorderFlag,
        #[command(flatten)]
        cache: NewCacheFlags,
    },
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Check { file } => check(&file),
        Command::Map { file, mut servers, recorders, cache } => {
            servers.extend(recorders.entries());
            ensure!(
                !file.exists(),
                "{} exists, and data may depend on it; name another",
                file.display()
            );
            hold_places(&mut servers);
            let map = cache.map(servers);
            map.check_load(None)?;
            super::cache::warn_of_small_shards(&map.caches[0]);
            map.save(&file)?;
            let weakness = describe_weak_domain(&map).or_else(|| steward::fatal_domains(&map));
            weakness.inspect(|warning| oncue_log::say!("warning: {warning}"));
            let found = format!("oncue cluster found --map {}", file.display());
            Ok(writeln!(
                std::io::stdout(),
                "start the servers with this map, and then run `{found}`"
            )?)
        }
    }
}

/// No two servers may have one address, even while their names have none.
fn hold_places(servers: &mut [ServerEntry]) {
    for (number, server) in (1..).zip(servers).filter(|(_, it)| !it.is_located()) {
        server.address.set_ip(Ipv4Addr::from_bits(number).into());
        let (name, host) = (&server.name, server.host.as_deref().unwrap_or_default());
        oncue_log::say!("warning: {host} has no address yet, so {name} will wait for one");
    }
}

/// A warning, if some shard would lose its majority with one failure domain.
fn describe_weak_domain(map: &ShardMap) -> Option<String> {
    let weak = map.caches.iter().flat_map(|cache| &cache.shards).find_map(|shard| {
        let servers = shard.iter().map(|&server| &map.servers[server]);
        let lost_with = |one| servers.clone().filter(|it| it.shares_domain_with(one)).count();
        servers.clone().find(|&server| 2 * lost_with(server) >= shard.len())
    })?;
    let name = weak.domain.as_ref().unwrap_or(&weak.name);
    Some(format!("losing {name} would stop shards; put servers in three failure domains or more"))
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
