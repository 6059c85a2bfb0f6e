//! Making sure that a pair which is frozen or cut off has stopped, before it is overruled.
//!
//! Such a pair serves on the word of etcd, of its third replica or of a recorder. So all of those
//! must know of the new epoch, and the last word that they gave must have run out. A recorder that
//! restarts without etcd goes by its saved map, so that must have the epoch too.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue::Client;
use oncue_cache::{CacheEntry, ServerEntry, ShardMap, admin};
use oncue_store::{Latest, WARRANT_WAIT};

use crate::{Error, MapSource, invalid};

/// How long a recorder has to read and save the map. It may be resting after an outage of etcd.
const READING_TIME: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// `map` is in etcd, and names the new epochs of these shards. Their replicas that answer have been
/// told to await those.
pub(crate) fn outwait_warrants(
    source: &MapSource,
    client: &Client,
    map: &ShardMap,
    shards: &[(&CacheEntry, usize)],
) -> Result<(), Error> {
    let give_up_at = Instant::now() + READING_TIME;
    // Of the maps that name the epochs.
    let mut digests = BTreeSet::from([map.digest()]);
    for index in map.recorders() {
        let server = &map.servers[index];
        let outside = shards.iter().filter(|(cache, shard)| !cache.shards[*shard].contains(&index));
        let outside = Vec::from_iter(outside.copied());
        if outside.is_empty() || !server.state.takes_shards() {
            continue;
        }
        loop {
            let (lack, remedy) = if !knows_epochs(client, map, server, &outside) {
                ("read the new epoch from etcd", "Let it reach etcd")
            } else if saved_digest(client, map, server).is_none_or(|it| !digests.contains(&it)) {
                ("saved the new epoch", "Make room on its disk, or mend that")
            } else {
                break;
            };
            if Instant::now() >= give_up_at {
                return Err(invalid(format!(
                    "{} has not {lack}, so replicas that are cut off could serve on its word. The \
                     shard is still stopped. {remedy}, or stop and drain it, and run this again \
                     with --force",
                    server.name
                )));
            }
            sleep(POLL_INTERVAL);
            // It may have skipped to a later map.
            let later = source.refresh().ok().filter(|later| !later.is_behind(map));
            digests.extend(later.map(|later| later.digest()));
        }
    }
    sleep(WARRANT_WAIT);
    Ok(())
}

fn saved_digest(client: &Client, map: &ShardMap, server: &ServerEntry) -> Option<u64> {
    let (_, capacity, ..) = block_on(admin::report(client, map, server)).into_result().ok()?;
    capacity.saved_map_digest
}

fn knows_epochs(
    client: &Client,
    map: &ShardMap,
    server: &ServerEntry,
    shards: &[(&CacheEntry, usize)],
) -> bool {
    let ids = shards.iter().map(|&(cache, shard)| (map.shard_id(cache, shard), Latest::default()));
    let known = block_on(admin::compare(client, &map.cluster, server, &Vec::from_iter(ids)));
    // One that knows nothing of a shard gives no word for it either.
    let is_behind = |&(id, latest): &(u64, Latest)| {
        shards.iter().any(|&(it, at)| map.shard_id(it, at) == id && latest.epoch < it.epoch(at))
    };
    known.into_result().is_ok_and(|known| !known.iter().any(is_behind))
}
