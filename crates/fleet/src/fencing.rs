//! Making sure that a pair which is frozen or cut off has stopped, before it is overruled.
//!
//! Such a pair serves on the word of etcd, of its third replica or of a recorder. So all of those
//! must know of the new epoch, and the last word that they gave must have run out.

use std::thread::sleep;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue::Client;
use oncue_cache::{CacheEntry, ServerEntry, ShardMap, admin};
use oncue_store::{Latest, WARRANT_WAIT};

use crate::{Error, invalid};

/// How long a recorder has to read the map. It may be resting after an outage of etcd.
const READING_TIME: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// `map` is in etcd, and names the new epochs of these shards. Their replicas that answer have been
/// told to await those.
pub(crate) fn outwait_warrants(
    client: &Client,
    map: &ShardMap,
    shards: &[(&CacheEntry, usize)],
) -> Result<(), Error> {
    let give_up_at = Instant::now() + READING_TIME;
    for index in map.recorders() {
        let server = &map.servers[index];
        let outside = shards.iter().filter(|(cache, shard)| !cache.shards[*shard].contains(&index));
        let outside = Vec::from_iter(outside.copied().filter(|_| server.state.takes_shards()));
        while !outside.is_empty() && !knows_epochs(client, map, server, &outside) {
            if Instant::now() >= give_up_at {
                return Err(invalid(format!(
                    "{0} has not read the new epoch from etcd, so replicas that are cut off could \
                     serve on its word. The shard is still stopped. Let {0} reach etcd, or stop \
                     and drain it, and run this again with --force",
                    server.name
                )));
            }
            sleep(POLL_INTERVAL);
        }
    }
    sleep(WARRANT_WAIT);
    Ok(())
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
