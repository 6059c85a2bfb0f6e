//! `oncue cluster use-etcd`.

use std::net::ToSocketAddrs;
use std::path::{PathBuf, absolute};

use anyhow::{Context, Result};
use oncue_cache::{EtcdEntry, ShardMap};
use oncue_fleet::MapSource;

use super::{DEFAULT_KEY, REPAIR_AFTER_SECONDS};
use crate::flags::MapFlag;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// etcd's client URLs [default: all the settings of the map's own `[etcd]` table].
    #[arg(value_name = "https://HOST:PORT")]
    endpoints: Vec<String>,
    /// The key that holds the map.
    #[arg(long, default_value = DEFAULT_KEY, requires = "endpoints")]
    key: String,
    // TLS and the logins below are off by default. They keep strangers from the map; their cost was
    // not measured. They are off because they need files that only an operator has. Turn them on
    // for any etcd beyond loopback. See journal/etcd-client.md.
    /// The authorities that may sign etcd's certificate, in PEM. The map keeps only files' paths.
    #[arg(long, value_name = "FILE", requires = "endpoints")]
    ca_file: Option<PathBuf>,
    /// The certificate to show to etcd, in PEM.
    #[arg(long, value_name = "FILE", requires_all = ["private_key_file", "endpoints"])]
    certificate_file: Option<PathBuf>,
    /// That certificate's key, in PEM, which other users may not read.
    #[arg(long, value_name = "FILE", requires = "certificate_file")]
    private_key_file: Option<PathBuf>,
    /// The name to log in to etcd with.
    #[arg(long, value_name = "NAME", requires_all = ["password_file", "endpoints"])]
    user: Option<String>,
    /// That user's password, which other users may not read.
    #[arg(long, value_name = "FILE", requires = "user")]
    password_file: Option<PathBuf>,
    // Off by default. It spares setting up TLS and a login, and no other gain was measured. It is
    // off because whoever can write the map can make servers delete data. Turn it on only where the
    // network keeps strangers from etcd. See journal/etcd-client.md.
    /// Allows an etcd beyond loopback without TLS or a login. Whoever reaches it can delete data.
    #[arg(long, requires = "endpoints")]
    insecure: bool,
    #[command(flatten)]
    map: MapFlag,
}

/// Returns what to tell the operator.
pub(super) fn run(arguments: Arguments) -> Result<String> {
    let resolve = |path: Option<PathBuf>| path.map(absolute).transpose();
    let entry = EtcdEntry {
        endpoints: arguments.endpoints,
        key: arguments.key,
        ca_file: resolve(arguments.ca_file)?,
        certificate_file: resolve(arguments.certificate_file)?,
        private_key_file: resolve(arguments.private_key_file)?,
        user: arguments.user,
        password_file: resolve(arguments.password_file)?,
        insecure: arguments.insecure,
    };
    let path = arguments.map.path();
    let own = ShardMap::load(path)?;
    let entry = if entry.endpoints.is_empty() {
        own.etcd.clone().context("the map has no [etcd] table; give etcd's URLs")?
    } else {
        entry
    };
    let survey = if own.etcd.is_none() {
        let source = arguments.map.open(None)?;
        let survey = super::survey(&arguments.map, &source.latest());
        // Those that follow etcd already have their version from there, which the file then takes.
        let of_files = survey.maps.values().filter(|seen| seen.file.is_some());
        source.check_not_set_back(of_files.map(|seen| seen.version).max().unwrap_or(0))?;
        survey
    } else {
        super::survey(&arguments.map, &located(own))
    };
    let source = MapSource::move_to_etcd_after(&survey, path, entry)?;
    source.edit(|map| {
        map.repair_after_seconds.get_or_insert(REPAIR_AFTER_SECONDS);
        Ok(())
    })?;
    let done = format!(
        "the map is in etcd; give {} and any files that it names to every node",
        path.display()
    );
    let lines = [Some(done), source.withheld_warrants(), source.refused_compaction()];
    Ok(Vec::from_iter(lines.into_iter().flatten()).join("\n"))
}

/// A copy from before its servers' names resolved must still hear of the later map that they have.
fn located(mut map: ShardMap) -> ShardMap {
    for server in map.servers.iter_mut().filter(|it| !it.is_located()) {
        let name = (server.host.as_deref().unwrap_or_default(), server.address.port());
        server.address =
            name.to_socket_addrs().ok().and_then(|mut all| all.next()).unwrap_or(server.address);
    }
    map
}
