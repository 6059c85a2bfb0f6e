//! Whether a map names every durable cache. A copy of the map may be of any age, so only the
//! servers can tell.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use oncue::Client;
use oncue_cache::ShardMap;
use oncue_fleet::MapSource;
use oncue_fleet::steward::{Survey, has_never_served};

use super::reader::{CALL_TIME, SHARD_PATIENCE};
use crate::commands::cache::map_lacks;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Fails if a server has a cache that `map` lacks, unless that is known to be volatile. Returns
/// whether enough have answered: those that reading the durable shards takes in any case.
pub(super) fn check(map: &ShardMap, source: &MapSource, client: &Client) -> Result<bool> {
    let latest = source.latest();
    let survey = Survey::take_within(client, &latest, CALL_TIME);
    for name in survey.caches.values().flatten().filter(|name| map.cache(name).is_err()) {
        ensure!(
            survey.servers.values().flatten().any(|it| it.cache == *name && it.is_volatile),
            map_lacks(name)
        );
    }
    let is_heard = |server: &&usize| survey.hears(&latest.servers[**server].name);
    let mut shards =
        latest.caches.iter().filter(|it| !it.is_volatile()).flat_map(|it| it.shards.iter());
    Ok(shards.all(|servers| servers.iter().filter(is_heard).count() > servers.len() / 2))
}

/// Repeats [`check`] until enough servers have answered.
pub(super) fn insist(map: &ShardMap, source: &MapSource, client: &Client) -> Result<()> {
    let started = Instant::now();
    while !check(map, source, client)? {
        ensure!(
            started.elapsed() < SHARD_PATIENCE,
            "too few servers say which caches they have; see `oncue cluster status`"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// The caches that have nothing to save and cannot be read, since their adding was left half done.
pub(super) fn unfounded(map: &ShardMap, client: &Client) -> Vec<String> {
    if map.caches.iter().all(|it| it.served_by.is_none() || it.epoch(0).number > 0) {
        return Vec::new();
    }
    let survey = Survey::take_within(client, map, CALL_TIME);
    let unfounded = map.caches.iter().filter(|it| has_never_served(map, &survey, it));
    let names = unfounded.map(|it| it.name.clone());
    names
        .inspect(|name| oncue_log::say!("warning: {name} is not founded, and has no keys"))
        .collect()
}
