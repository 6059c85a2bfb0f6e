//! `oncue cluster found`: the one way in which empty disks become a cluster.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use oncue::Config;
use oncue_cache::ShardMap;
use oncue_fleet::epochs::{self, Choice};
use oncue_fleet::steward::Survey;

use crate::flags::MapFlag;
use crate::node;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
/// An error names this many shards or servers at most.
const NAMES_MAX: usize = 10;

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

pub(super) fn run(arguments: &Arguments) -> Result<()> {
    let source = arguments.map.open(None)?;
    let map = source.refresh()?;
    let host = node::calling_host(&map, arguments.map.secret()?, Config::new)?;
    let choices = await_servers(&map, &host.client(), arguments)?;
    let lossy = choices.iter().filter(|choice| choice.is_lossy);
    let lossy: Vec<_> =
        lossy.map(|it| format!("{}/{}", it.replica.cache, it.replica.shard)).collect();
    ensure!(
        lossy.is_empty() || arguments.force,
        "these shards were founded before, and all their disks are empty now: {}. Check that the \
         servers' disks are mounted. Nothing was changed; to give up every write that was saved in \
         them, add --force",
        some_of(&lossy)
    );
    epochs::begin(&source, &host.client(), &choices)?;
    if !arguments.quiet {
        let shards: usize = map.caches.iter().map(|cache| cache.shards.len()).sum();
        println!(
            "founded {} of {shards} shards; {} were founded already",
            choices.len(),
            shards - choices.len()
        );
        if !choices.is_empty() && map.etcd.is_none() {
            println!("if the servers read copies of the map, give them the changed file now");
        }
        if !lossy.is_empty() {
            println!("the earlier writes of these are given up: {}", some_of(&lossy));
        }
    }
    Ok(())
}

/// The shards that are empty, once every server that could hold their data has answered.
fn await_servers(
    map: &ShardMap,
    client: &oncue::Client,
    arguments: &Arguments,
) -> Result<Vec<Choice>> {
    let (started, mut progress_at) = (Instant::now(), PROGRESS_INTERVAL);
    loop {
        let (choices, awaited) = epochs::empty_shards(map, &Survey::take(client, map));
        if awaited.is_empty() {
            return Ok(choices);
        }
        let awaited = some_of(&awaited);
        ensure!(
            started.elapsed().as_secs() < arguments.wait_seconds,
            "no answer from {awaited}, or only for another map; start them with this map and this \
             secret. Nothing was changed"
        );
        if started.elapsed() >= progress_at && !arguments.quiet {
            eprintln!("waiting for {awaited}");
            progress_at += PROGRESS_INTERVAL;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn some_of(names: &[String]) -> String {
    match names.split_at_checked(NAMES_MAX) {
        Some((some, rest @ [_, ..])) => format!("{} and {} more", some.join(", "), rest.len()),
        _ => names.join(", "),
    }
}
