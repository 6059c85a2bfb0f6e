//! `oncue cache`: adding caches to a running cluster, and changing their quotas.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use oncue::{Client, Config, STORE_SERVICE};
use oncue_cache::{CacheEntry, ReplicaStatus, ShardMap, VALUE_BYTES_MAX};
use oncue_fleet::edits;
use oncue_fleet::steward::Survey;

use super::backup::keys;
use super::cluster::{found, open_to_change};
use crate::flags::{MapFlag, NewCacheFlags};
use crate::{node, output, rights};

const FINISH: &str =
    "start any server that is down, or drain it if it is dead for good, and run this again";
const ANSWER_TIME: Duration = Duration::from_secs(1);
const SERVING_WAIT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Adds a cache and founds it, with no restart. If that is interrupted, run it again.
    Add {
        /// What clients will call it, as in `oncue gateway --cache NAME`.
        name: String,
        #[command(flatten)]
        cache: NewCacheFlags,
        #[command(flatten)]
        map: MapFlag,
    },
    /// Changes a cache's quota, with no restart. Over it, a volatile cache evicts, and a durable
    /// one keeps its keys but takes no more.
    Quota {
        /// The cache.
        name: String,
        /// The memory for one copy of its keys.
        #[arg(long, value_name = "MIB", required_unless_present = "none")]
        quota_mib: Option<NonZeroU32>,
        /// Leaves it bound only by its servers' limits.
        #[arg(long, conflicts_with = "quota_mib")]
        none: bool,
        #[command(flatten)]
        map: MapFlag,
    },
    /// Shows each cache's class, quota, size and evictions.
    List(MapFlag),
    /// Prints a cache's keys, one on each line. Bytes other than visible ASCII are written as %XX.
    Keys(keys::Arguments),
}

pub(crate) fn run(command: Command) -> Result<()> {
    let done = match command {
        Command::Add { name, cache, map } => {
            let source = open_to_change(&map)?;
            check_can_found(&map, &*source.refresh()?)?;
            let add = |map: &mut ShardMap| edits::add_cache(map, cache.entry_in(&name, map));
            warn_of_small_shards(source.edit(add)?.cache(&name)?);
            found::found(&map, &source, Default::default(), true)
                .with_context(|| format!("{name} is in the map, but is not founded; {FINISH}"))?;
            let latest = source.latest();
            let host = node::calling_host(&latest, map.secret()?, Config::new)?;
            match survey_once_serving(&latest, &host.client(), latest.cache(&name)?)? {
                Some(_) => format!("{name} is ready; use it with `--cache {name}`"),
                None => format!("{name} is founded, and serves once its servers have this map"),
            }
        }
        Command::Quota { name, quota_mib, map, .. } => {
            let map = open_to_change(&map)?.edit(|map| edits::set_quota(map, &name, quota_mib))?;
            warn_of_small_shards(map.cache(&name)?);
            format!("the map is at version {}, and servers heed it once they have it", map.version)
        }
        Command::List(flag) => list(&flag)?,
        Command::Keys(arguments) => return keys::run(arguments),
    };
    Ok(writeln!(std::io::stdout(), "{done}")?)
}

/// No command takes a cache out of the map, so none goes in that could not be founded.
fn check_can_found(flag: &MapFlag, map: &ShardMap) -> Result<()> {
    let (host, started) = (node::calling_host(map, flag.secret()?, Config::new)?, Instant::now());
    loop {
        let survey = Survey::take_within(&host.client(), map, ANSWER_TIME);
        survey.check_allowed()?;
        let takers = map.servers.iter().filter(|it| it.state.takes_shards());
        let can_save = |name| survey.capacities.get(name).is_some_and(|it| it.has_disk_room);
        let Some(name) = takers.map(|it| &it.name).find(|&name| !can_save(name)) else {
            let heard = map.servers.iter().filter(|it| survey.hears(&it.name));
            return rights::check_admin(&host.client(), heard, STORE_SERVICE)
                .context("nothing was changed");
        };
        if started.elapsed() >= SERVING_WAIT {
            ensure!(survey.hears(name), "no answer from {name}, so nothing was changed; {FINISH}");
            bail!(
                "the disk of {name} is full or hangs, so nothing was changed; free space on it, or \
                 drain it, and run this again"
            );
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Waits a little for each shard to have a ready replica, since a map takes a moment to spread.
pub(super) fn survey_once_serving(
    map: &ShardMap,
    client: &Client,
    cache: &CacheEntry,
) -> Result<Option<Survey>> {
    let started = Instant::now();
    while started.elapsed() < SERVING_WAIT {
        let survey = Survey::take_within(client, map, ANSWER_TIME);
        survey.check_allowed()?;
        let ready =
            survey.servers.values().flatten().filter(|it| it.ready && it.cache == cache.name);
        if BTreeSet::from_iter(ready.map(|it| it.shard)).len() == cache.shards.len() {
            return Ok(Some(survey));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(None)
}

pub(super) fn warn_of_small_shards(cache: &CacheEntry) {
    let part_kib = cache.quota_mib.map(|mib| ((mib.get() as usize) << 10) / cache.shards.len());
    if let Some(kib) = part_kib.filter(|kib| kib << 10 < 2 * VALUE_BYTES_MAX) {
        oncue_log::say!("warning: each shard gets {kib} KiB, so it holds few large values");
    }
}

pub(super) fn map_lacks(name: &str) -> anyhow::Error {
    anyhow!(
        "the servers have the cache {name}, which this map lacks; point --map at the latest copy, \
         or bring etcd back"
    )
}

fn list(flag: &MapFlag) -> Result<String> {
    let source = flag.open(None)?;
    let map = source.refresh()?;
    let host = node::calling_host(&map, flag.secret()?, Config::new)?;
    let survey = Survey::take(&host.client(), &map);
    survey.check_allowed()?;
    // A cache may have been added meanwhile.
    let map = source.refresh()?;
    if let Some(name) = survey.caches.values().flatten().find(|name| map.cache(name).is_err()) {
        return Err(map_lacks(name));
    }
    let ready = survey.servers.values().flatten().filter(|replica| replica.ready);
    let shards = BTreeMap::from_iter(ready.map(|it| ((&it.cache, it.shard), it)));
    let row = |cache: &CacheEntry| {
        let own = shards.range((&cache.name, 0)..=(&cache.name, usize::MAX));
        let sum = |of: fn(&ReplicaStatus) -> u64| own.clone().map(|(_, it)| of(it)).sum::<u64>();
        [
            cache.name.clone(),
            cache.class.to_string(),
            format!("{}/{}", sum(|_| 1), cache.shards.len()),
            sum(|it| it.keys).to_string(),
            (sum(|it| it.memory_bytes) >> 20).to_string(),
            cache.quota_mib.map_or("-".into(), |mib| mib.to_string()),
            sum(|it| it.evictions).to_string(),
        ]
    };
    let header = ["CACHE", "CLASS", "SHARDS", "KEYS", "MIB", "QUOTA", "EVICTED"];
    Ok(output::table(header, map.caches.iter().map(row)).join("\n"))
}
