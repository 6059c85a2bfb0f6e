//! A steward's rounds: it shows each server the records of its shards, and records how far those
//! have come since. Their deputies do the same for the shards that stewards hold. A drained
//! server shows what it has recorded once. On every other server both threads only sleep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::park_timeout;
use std::time::{Duration, Instant};

use futures_lite::future::{block_on, poll_once};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use oncue::Client;
use oncue_store::Latest;

use super::disk::Disk;
use super::records::Records;
use super::shared::Shared;
use crate::admin::{self, Exchange};
use crate::{ServerEntry, ShardMap};

/// A pair that has gone back stops within two seconds, even if one call to it is lost.
pub(super) const ROUND: Duration = Duration::from_millis(800);
pub(super) const CALL_TIME: Duration = Duration::from_millis(200);
/// The files are written whole, so large ones are written less often than once a round.
const SAVED_BYTES_PER_SECOND: f64 = 512e3;

/// A server, and those of its shards that this one records: their ids, and what the map says.
type Charge = (ServerEntry, Vec<(u64, Latest)>);

/// Blocks until the server stops. The calls are spread over the round, so they make no burst, and
/// none waits for another.
pub(super) fn make_rounds(shared: &Shared, client: &Client) {
    let client = &client.with_timeout(CALL_TIME);
    let mut records = Records::clone(&shared.records.load());
    let mut map = shared.map.load_full();
    let mut duty = charges(&map, &shared.name);
    let mut former = former_charges(&map, &shared.name, &records);
    // The servers that have answered since this one was drained.
    let mut shown = BTreeSet::new();
    let mut calls = FuturesUnordered::new();
    while !shared.is_stopping() {
        let started_at = Instant::now();
        if !Arc::ptr_eq(&map, &shared.map.load()) {
            map = shared.map.load_full();
            duty = charges(&map, &shared.name);
            former = former_charges(&map, &shared.name, &records);
        }
        former.retain(|(server, _)| !shown.contains(&server.id()));
        let is_on_duty = !duty.is_empty();
        let round = if is_on_duty { &duty } else { &former };
        for ((server, shards), count) in round.iter().zip(1..) {
            let record = |&(id, latest)| (id, records.of_shard(id, latest, false));
            let receipt = is_on_duty.then(|| records.receipt_of(server.id()));
            let request =
                Exchange { shards: shards.iter().map(record).collect(), receipt, roll_call: None };
            let server = server.clone();
            calls.push(async move {
                let answer = admin::exchange(client, &shared.cluster, &server, &request).await;
                Some((server.id(), answer.into_result().ok()?.report))
            });
            // The first look sends the call, and the second finds the answers that came meanwhile.
            for until in [started_at, started_at + ROUND * count / round.len() as u32] {
                rest(shared, until);
                while let Some(Some(report)) = block_on(poll_once(calls.next())) {
                    match report {
                        Some((server, Some((receipt, logs)))) => {
                            records.take(server, receipt, &logs);
                            shown.remove(&server);
                        }
                        Some((server, None)) => _ = shown.insert(server),
                        None => {}
                    }
                }
            }
        }
        if !duty.is_empty() && records != **shared.records.load() {
            shared.records.store(Arc::new(records.clone()));
        }
        let mut charged = duty.iter().flat_map(|(_, shards)| shards);
        if !duty.is_empty() && charged.all(|&(id, _)| records.has(id)) {
            shared.has_lost_records.store(false, Ordering::Release);
        }
        rest(shared, started_at + ROUND);
    }
}

/// Blocks until the server stops. It has a thread of its own, so a slow disk delays no round.
pub(super) fn keep_saving(shared: &Shared, disk: &Disk) {
    let (mut saved, mut pause, mut has_failed) = (shared.records.load_full(), ROUND / 4, false);
    while !shared.is_stopping() {
        rest(shared, Instant::now() + std::mem::replace(&mut pause, ROUND / 4));
        // In this order, since a loss ends only after the records that end it are there.
        let has_lost = shared.has_lost_records.load(Ordering::Acquire);
        let records = shared.records.load_full();
        if Arc::ptr_eq(&records, &saved) {
            if !has_lost && shared.is_loss_noted.load(Ordering::Acquire) {
                disk.forget_loss_of_records();
                shared.is_loss_noted.store(false, Ordering::Release);
            }
            continue;
        }
        match disk.save_records(&records) {
            Ok(bytes) => {
                (saved, has_failed) = (records, false);
                pause = pause.max(Duration::from_secs_f64(bytes as f64 / SAVED_BYTES_PER_SECOND));
            }
            Err(error) if !std::mem::replace(&mut has_failed, true) => {
                tracing::warn!(
                    "cannot save its records of other shards, and keeps trying: {error}"
                );
            }
            Err(_) => {}
        }
    }
}

/// Takes a founding's word that there were no records to lose. Returns whether the disk has that.
pub(super) fn note_new_cluster(shared: &Shared) -> bool {
    // It knows better, or the call was held up.
    if shared.map.load().is_founded() {
        return true;
    }
    shared.has_lost_records.store(false, Ordering::Release);
    !shared.is_loss_noted.load(Ordering::Acquire)
}

pub(super) fn rest(shared: &Shared, until: Instant) {
    while !shared.is_stopping() && Instant::now() < until {
        park_timeout(until.saturating_duration_since(Instant::now()));
    }
}

/// What the server `name` records. It leaves out the shards that it holds itself.
fn charges(map: &ShardMap, name: &str) -> Vec<Charge> {
    let stewards = map.stewards();
    let Ok(own) = map.server_index(name) else { return Vec::new() };
    let is_steward = stewards.contains(&own);
    if !is_steward && !map.deputies(&stewards).contains(&own) {
        return Vec::new();
    }
    charges_among(map, own, |_, holder| is_steward || stewards.contains(&holder))
}

/// What a drained server has recorded. Old disks may have gone on without waiting for it.
fn former_charges(map: &ShardMap, name: &str, records: &Records) -> Vec<Charge> {
    let own = map.server_index(name).ok().filter(|&own| !map.servers[own].state.takes_shards());
    own.map_or_else(Vec::new, |own| charges_among(map, own, |shard_id, _| records.has(shard_id)))
}

/// The shards that `own` does not hold, and that it `covers` by their id and one of their holders.
fn charges_among(map: &ShardMap, own: usize, covers: impl Fn(u64, usize) -> bool) -> Vec<Charge> {
    let mut by_server = BTreeMap::<usize, Vec<_>>::new();
    for cache in &map.caches {
        for (shard, members) in cache.shards.iter().enumerate() {
            let holders = members.iter().chain(cache.moves.get(&shard).map(|entry| &entry.to));
            let id = map.shard_id(cache, shard);
            let is_covered = holders.clone().any(|&it| covers(id, it));
            if is_covered && holders.clone().all(|&it| it != own) {
                let known = (id, map.latest(cache, shard));
                holders.for_each(|&server| by_server.entry(server).or_default().push(known));
            }
        }
    }
    by_server.into_iter().map(|(server, shards)| (map.servers[server].clone(), shards)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fleet(servers: u16) -> ShardMap {
        let server = |it| ServerEntry::new(format!("s{it}"), ([127, 0, 0, 1], 7_000 + it).into());
        let shards = 10 * usize::from(servers);
        ShardMap::spread((0..servers).map(server).collect(), &["a", "b", "c", "d"], shards)
    }

    #[test]
    fn six_servers_give_every_shard_three_recorders_however_large_the_fleet_is() {
        assert!((0..3).all(|server| charges(&fleet(3), &format!("s{server}")).is_empty()));
        for map in [4, 5, 6, 1_000].map(fleet) {
            let duties = Vec::from_iter(map.servers.iter().map(|it| charges(&map, &it.name)));
            assert!(duties.iter().skip(6).all(Vec::is_empty));
            let calls_few = duties[3..].iter().all(|duty| duty.len() <= 7);
            assert!(calls_few, "a deputy calls only the stewards and their four peers");
            let ids = |duty: &Vec<Charge>| {
                BTreeSet::from_iter(duty.iter().flat_map(|(_, shards)| shards).map(|it| it.0))
            };
            let recorded = Vec::from_iter(duties.iter().take(6).map(ids));
            for cache in &map.caches {
                for (shard, members) in cache.shards.iter().enumerate() {
                    let id = map.shard_id(cache, shard);
                    let recorders = Vec::from_iter(
                        (0..recorded.len()).filter(|&it| recorded[it].contains(&id)),
                    );
                    assert!(recorders.len() >= recorded.len() - 3);
                    assert!(recorders.iter().all(|recorder| !members.contains(recorder)));
                }
            }
        }
    }
}
