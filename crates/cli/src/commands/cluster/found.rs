//! `oncue cluster found`: the one way in which empty disks become a cluster.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use oncue::Config;
use oncue_fleet::{Founded, MapSource, Terms};

use crate::flags::MapFlag;
use crate::{node, output};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    map: MapFlag,
    /// Also begins again each shard whose replicas are all empty. Every write that was ever saved
    /// in those is given up, even if its disk comes back.
    #[arg(long)]
    force: bool,
    /// How long to wait for servers that have not started.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait_seconds: u64,
    /// Prints only errors.
    #[arg(long)]
    quiet: bool,
}

pub(crate) fn found(
    flag: &MapFlag,
    source: &MapSource,
    terms: Terms,
    shows_progress: bool,
) -> Result<Founded> {
    let host = node::calling_host(&*source.refresh()?, flag.secret()?, Config::new)?;
    let shown_at = Cell::new(Instant::now());
    let on_wait = &|what: &str| {
        if shown_at.get().elapsed() >= PROGRESS_INTERVAL && shows_progress {
            oncue_log::say!("waiting for {what}");
            shown_at.set(Instant::now());
        }
    };
    Ok(oncue_fleet::found(source, &host.client(), Terms { on_wait, ..terms })?)
}

pub(super) fn run(arguments: &Arguments) -> Result<()> {
    let source = arguments.map.open(None)?;
    // Such an etcd would take no founding, and the servers may have left this copy's addresses.
    source.etcd_lag().map_or(Ok(()), |advice| Err(anyhow!(advice)))?;
    let wait = Duration::from_secs(arguments.wait_seconds.min(u32::MAX.into()));
    let terms = Terms { force: arguments.force, wait, ..Terms::default() };
    let Founded { shards: founded, given_up } =
        found(&arguments.map, &source, terms, !arguments.quiet)?;
    if !arguments.quiet {
        let shards: usize = source.latest().caches.iter().map(|cache| cache.shards.len()).sum();
        output::print_line(format_args!(
            "founded {founded} of {shards} shards; {} were founded already",
            shards - founded
        ))?;
        if founded > 0 && source.latest().etcd.is_none() {
            output::print_line(format_args!(
                "if the servers read copies of the map, give them the changed file now"
            ))?;
        }
        if let Some(names) = given_up {
            output::print_line(format_args!("the earlier writes of these are given up: {names}"))?;
        }
    }
    Ok(())
}
