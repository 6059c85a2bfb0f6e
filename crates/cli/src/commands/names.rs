//! `oncue names`: the hosts and the shard count of a service whose names are in etcd.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use oncue_names::{ListedHost, Names, Setting, Status};

use crate::output;

/// Live hosts answer well within this, and a shorter wait is not worth a line.
const QUIET_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Shows a service's shard count, its hosts, and any change that is under way.
    Show(Service),
    /// Switches all of a service's callers to the hosts that have this shard count.
    ///
    /// Run it when a sharded service first starts, and at each change of its count. Start the new
    /// hosts before it, and stop the old ones after it. If it is interrupted, run it again.
    SetShardCount {
        #[command(flatten)]
        service: Service,
        /// How many shards. Each must have a running host.
        count: usize,
        /// 1 at first, and higher at each change. Keep it with the deployment's files.
        generation: u32,
        /// How long to wait for hosts. A change takes 4 s, or up to 20 s if a host has died.
        #[arg(long, value_name = "SECONDS", default_value_t = 60)]
        timeout_s: u64,
    },
}

#[derive(clap::Args)]
pub(crate) struct Service {
    /// The name that the service's hosts announce.
    #[arg(value_name = "SERVICE")]
    name: String,
    /// A file whose `[etcd]` table leads to the names, as a shard map's does.
    #[arg(long, value_name = "FILE")]
    names: PathBuf,
}

impl Service {
    fn open(&self) -> Result<Names> {
        Names::open(&self.names).context("change --names")
    }
}

pub(crate) fn run(command: Command) -> Result<()> {
    let lines = match command {
        Command::Show(service) => {
            let status = service.open()?.status(&service.name)?;
            [summary(&service.name, &status), hosts(&status)].concat()
        }
        Command::SetShardCount { service, count, generation, timeout_s } => {
            let (names, limit) = (service.open()?, Duration::from_secs(timeout_s));
            let (mut last, mut say_at) = (String::new(), None);
            names.set_shard_count(&service.name, (count, generation), limit, |reason| {
                if last != reason {
                    (last, say_at) = (reason.into(), Some(Instant::now() + QUIET_TIME));
                } else if say_at.take_if(|at| *at <= Instant::now()).is_some() {
                    let _ = writeln!(std::io::stderr(), "waiting for {reason}");
                }
            })?;
            let status = names.status(&service.name);
            summary(&service.name, &status.context("the shard count is set, but cannot be shown")?)
        }
    };
    output::print_line(format_args!("{}", lines.join("\n")))
}

fn summary(service: &str, status: &Status) -> Vec<String> {
    let in_use = status.in_use();
    let mut lines = vec![match in_use {
        _ if in_use == Setting::default() => {
            format!("{service}: no shard count is set, so it is 1")
        }
        _ => format!("{service}: {}", describe(in_use)),
    }];
    if let Some(next) = status.next() {
        let (next, awaited) = (describe(next), status.awaited().len());
        lines.push(format!("changing to {next}; hosts that have yet to acknowledge: {awaited}"));
    }
    let counts = Vec::from_iter(status.hosts().map(|(_, host)| host.shards().count()));
    for count in BTreeSet::from_iter(counts.iter().copied().chain([in_use.count()])) {
        let hosts = match counts.iter().filter(|&&it| it == count).count() {
            1 => "1 host has".into(),
            hosts => format!("{hosts} hosts have"),
        };
        let role = if count == in_use.count() { "in use" } else { "not in use" };
        let gaps = match &*status.gaps(count) {
            [] => "every shard is served".into(),
            gaps => format!("no host serves {}", ranges(gaps.iter().copied())),
        };
        lines.push(format!("{hosts} shard count {count} ({role}): {gaps}"));
    }
    lines
}

fn describe(setting: Setting) -> String {
    match (setting.count(), setting.generation()) {
        (count, 0) => format!("shard count {count}, chosen by hosts of an earlier release"),
        (count, generation) => format!("shard count {count}, generation {generation}"),
    }
}

fn hosts(status: &Status) -> Vec<String> {
    let row = |(address, host): (std::net::SocketAddr, &ListedHost)| {
        let generation = host.acknowledged().map(|it| it.generation().to_string());
        let generation = generation.unwrap_or_else(|| "earlier release".into());
        let shards = host.shards();
        [address.to_string(), shards.count().to_string(), generation, ranges(shards.served())]
    };
    let header = ["HOST", "SHARD COUNT", "GENERATION HEARD", "SHARDS"];
    [vec![String::new()], output::table(header, status.hosts().map(row))].concat()
}

/// Such as `0-3,7`.
fn ranges(numbers: impl Iterator<Item = usize>) -> String {
    let numbers = Vec::from_iter(numbers);
    let runs = numbers.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    Vec::from_iter(runs).join(",")
}
