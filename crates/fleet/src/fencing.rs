//! Making sure that a pair which is frozen or cut off has stopped, before it is overruled.
//!
//! Such a pair serves on the word of its third replica, of recorders, or in a small cluster of
//! etcd. So all of those must know of the new epoch, and their last word must have run out.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue::Client;
use oncue_cache::{CacheEntry, ServerEntry, ShardMap, admin};
use oncue_store::{Epoch, Latest, WARRANT_WAIT};

use crate::{Error, MapSource, call_all, invalid};

/// How long a server has to save an epoch. It may be resting after a save, or an outage of etcd.
const READING_TIME: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A server that is dead for good is not waited for, and should cost little.
pub(crate) const CALL_TIME: Duration = Duration::from_millis(500);
pub(crate) const TOLD_AT_ONCE: usize = 128;
const WAITS_MAX: usize = 3;

/// `map` names the new epochs of these shards. Their replicas that answer have been told to await
/// those.
pub(crate) fn outwait_warrants(
    source: &MapSource,
    client: &Client,
    map: &ShardMap,
    shards: &[(&CacheEntry, usize)],
) -> Result<(), Error> {
    if !map.has_format_13() {
        await_saved_maps(source, client, map, shards)?;
        sleep(WARRANT_WAIT);
        return Ok(());
    }
    let client = &client.with_timeout(CALL_TIME);
    let mut orders = orders(map, shards);
    hand_out(client, map, &orders)?;
    orders.retain(|(server, _)| !server.is_released());
    let mut waits = 0;
    loop {
        sleep(WARRANT_WAIT);
        waits += 1;
        // One that has lost its disk meanwhile may have caught up with one that was not told yet.
        match hand_out(client, map, &orders)? {
            None => return Ok(()),
            Some(server) if waits == WAITS_MAX => {
                return Err(unfenced(server, "kept the new epoch", "Mend its disk"));
            }
            Some(_) => {}
        }
    }
}

/// A server, and by shard id the epochs that it is to be handed.
type Order<'a> = (&'a ServerEntry, Vec<(u64, Epoch)>);

/// The pair's map may be of any age, and name any server as a recorder. So every server outside a
/// shard is told.
fn orders<'a>(map: &'a ShardMap, shards: &[(&CacheEntry, usize)]) -> Vec<Order<'a>> {
    let order = |(index, server)| {
        let outside = shards.iter().filter(|(cache, shard)| !cache.shards[*shard].contains(&index));
        let epochs =
            outside.map(|&(cache, shard)| (map.shard_id(cache, shard), cache.epoch(shard)));
        (server, Vec::from_iter(epochs))
    };
    map.servers.iter().enumerate().map(order).filter(|(_, epochs)| !epochs.is_empty()).collect()
}

/// Returns once each server that no operator has released has saved its epochs, with one that did
/// not have them at first.
fn hand_out<'a>(
    client: &Client,
    map: &ShardMap,
    orders: &[Order<'a>],
) -> Result<Option<&'a ServerEntry>, Error> {
    let give_up_at = Instant::now() + READING_TIME;
    let (mut pending, mut late) = (Vec::from_iter(orders), None);
    loop {
        let calls = pending.drain(..).map(async |order @ (server, epochs)| {
            let outcome = admin::hand_epochs(client, (&map.cluster, server), epochs).await;
            (order, outcome.into_result().ok())
        });
        for (order @ &(server, _), is_saved) in block_on(call_all(calls.collect(), TOLD_AT_ONCE)) {
            if is_saved != Some(true) && !server.is_released() {
                pending.push(order);
                late = late.or(is_saved.map(|_| server));
            }
        }
        let Some((server, _)) = pending.first() else { return Ok(late) };
        if Instant::now() >= give_up_at {
            let remedy = "Start it, make room on its disk, or mend that";
            return Err(unfenced(server, "saved the new epoch", remedy));
        }
        sleep(POLL_INTERVAL);
    }
}

fn unfenced(server: &ServerEntry, lack: &str, remedy: &str) -> Error {
    invalid(format!(
        "{} has not {lack}, so replicas that are cut off could serve on its word. The shard is \
         still stopped. {remedy}, or stop and drain it, and run this again with --force",
        server.name
    ))
}

/// Before format 13, a recorder learns an epoch only from etcd. One that restarts without etcd goes
/// by its saved map, so that must have the epoch too. Any server may be one by an old map.
fn await_saved_maps(
    source: &MapSource,
    client: &Client,
    map: &ShardMap,
    shards: &[(&CacheEntry, usize)],
) -> Result<(), Error> {
    let give_up_at = Instant::now() + READING_TIME;
    // Of the maps that name the epochs.
    let mut digests = BTreeSet::from([map.digest()]);
    for (index, server) in map.servers.iter().enumerate() {
        let outside = shards.iter().filter(|(cache, shard)| !cache.shards[*shard].contains(&index));
        let outside = Vec::from_iter(outside.copied());
        if outside.is_empty() || server.is_released() {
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
                return Err(unfenced(server, lack, remedy));
            }
            sleep(POLL_INTERVAL);
            // It may have skipped to a later map.
            let later = source.refresh().ok().filter(|later| !later.is_behind(map));
            digests.extend(later.map(|later| later.digest()));
        }
    }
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
