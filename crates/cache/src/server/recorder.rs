//! A recorder's rounds: it shows each server the records of its shards, and records how far those
//! have come since. A drained server shows what it has recorded once. On every other server the
//! rounds only sleep, and nothing is saved but the panels that it sees and the epochs that an
//! operator hands it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::park_timeout;
use std::time::{Duration, Instant};

use futures_lite::future::{block_on, poll_once};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use oncue::Client;
use oncue_store::{Epoch, HandedEpochs, Latest, RECORDS_REST_MAX, Withheld};

use super::canvass::Canvass;
use super::disk::Disk;
use super::exchange::record_of;
use super::records::Records;
use super::shared::Shared;
use super::tenure::{Handovers, Report, Tenure};
use crate::admin::{self, Exchange, Exchanged, ShardRecord, agrees};
use crate::{ServerEntry, ShardMap};

/// A pair that has gone back stops within two seconds, even if one call to it is lost.
pub(super) const ROUND: Duration = Duration::from_millis(800);
/// A call for many shards takes several round trips, and a recorder may be in another region.
pub(super) const CALL_TIME: Duration = Duration::from_millis(750);
/// The next round waits for these calls.
const CATCH_UP_TIME: Duration = Duration::from_millis(200);
/// A recorder that starts without its records vouches for nothing until it has saved new ones. So
/// for this long, where a shard may have no other, its rounds and saves come this much more often.
const HURRY_TIME: Duration = Duration::from_secs(2);
const HURRY_FACTOR: u32 = 16;
/// The files are written whole, so large ones are written less often than once a round.
const SAVED_BYTES_PER_SECOND: f64 = 512e3;
/// The most shards on which it catches up with the other recorders in one round.
const CATCH_UPS_MAX: usize = 1024;

/// A server, and those of its shards that this one records: their ids, and what the map says.
type Charge = (ServerEntry, Vec<(u64, Latest)>);

/// Blocks until the server stops. The calls are spread over the round, so they make no burst, and
/// none waits for another.
pub(super) fn make_rounds(shared: &Shared, client: &Client) {
    let client = &client.with_timeout(CALL_TIME);
    let mut records = Records::clone(&shared.records.load());
    let mut map = shared.map.load_full();
    let mut duty = charges(&map, &shared.name);
    let (mut handovers, began_at) = (Handovers::default(), Instant::now());
    follow_panel(shared, (&map, &duty), &mut records, &mut handovers);
    let mut former = former_charges(&map, &shared.name, &records);
    // The servers that have answered since this one was drained.
    let mut shown = BTreeSet::new();
    let (mut calls, mut handed, mut canvass) = (FuturesUnordered::new(), None, Canvass::default());
    while !shared.is_stopping() {
        let started_at = Instant::now();
        let (is_new_map, now_handed) =
            (!Arc::ptr_eq(&map, &shared.map.load()), shared.vouching.lock().begin_save().epochs);
        if is_new_map {
            map = shared.map.load_full();
            (duty, canvass) = (charges(&map, &shared.name), Canvass::default());
            follow_panel(shared, (&map, &duty), &mut records, &mut handovers);
            former = former_charges(&map, &shared.name, &records);
        }
        let is_settled = shared.map_has_handed_epochs.load(Ordering::Acquire) && !is_new_map;
        if !is_settled || handed.as_ref() != Some(&now_handed) {
            compare_with_map(shared, handed.insert(now_handed));
        }
        former.retain(|(server, _)| !shown.contains(&server.id()));
        let is_on_duty = !duty.is_empty();
        let period = period(shared, began_at);
        let round = if is_on_duty { &duty } else { &former };
        for ((server, shards), count) in round.iter().zip(1..) {
            let shards = shards.iter().map(|&it| record_of(shared, &records, it)).collect();
            let receipt = is_on_duty.then(|| records.receipt_of(server.id()));
            let (server, request) = (server.clone(), Exchange { shards, receipt, roll_call: None });
            shared.vouching.lock().note_call(server.id(), crate::now());
            calls.push(async move {
                let answer = admin::exchange(client, &shared.cluster, &server, &request).await;
                Some((server.id(), request.shards, answer.into_result().ok()?))
            });
            // The first look sends the call, and the second finds the answers that came meanwhile.
            for until in [started_at, started_at + period * count / round.len() as u32] {
                rest(shared, until);
                while let Some(Some(outcome)) = block_on(poll_once(calls.next())) {
                    let Some((server, asked, answer)) = outcome else { continue };
                    let Exchanged { news, report, panel, versions, .. } = answer;
                    if let Some((receipt, logs)) = report {
                        records.take(server, receipt, &logs);
                        records.take_versions(&versions);
                        let entries = logs.iter().map(|it| it.0).collect();
                        let report = Report { server, asked: &asked, news: &news, entries, panel };
                        records.tenure.iter_mut().for_each(|it| handovers.hear(it, &report));
                        note_answer(shared, server, &asked, &news);
                        shown.remove(&server);
                    } else {
                        shown.insert(server);
                    }
                }
            }
        }
        end_round(shared, &records, &duty);
        if map.has_recorder_quorum() && !shared.roll_call.has_complete_copy() {
            let client = &client.with_timeout(shared.distances.stretch(CATCH_UP_TIME));
            catch_up_with_recorders(shared, client, &map, (&duty, &records));
            if is_on_duty {
                canvass.make_round(shared, client, (&map, &records));
            }
        }
        rest(shared, started_at + period);
    }
}

/// Hands a round's records to the thread that saves them.
fn end_round(shared: &Shared, records: &Records, duty: &[Charge]) {
    if *records != **shared.records.load() {
        shared.records.store(Arc::new(records.clone()));
    }
    shared.vouching.lock().end_round(crate::now());
    let charged = duty.iter().flat_map(|(_, shards)| shards);
    if charged.map(|&(id, _)| records.has(id)).min() == Some(true) {
        shared.has_lost_records.store(false, Ordering::Release);
    }
}

/// How long a round takes, in a process that began at this time.
fn period(shared: &Shared, began_at: Instant) -> Duration {
    let hurries = began_at.elapsed() < HURRY_TIME
        && shared.is_loss_noted.load(Ordering::Acquire)
        && shared.map.load().is_short_of_recorders();
    if hurries { ROUND / HURRY_FACTOR } else { ROUND }
}

fn follow_panel(
    shared: &Shared,
    (map, duty): (&ShardMap, &[Charge]),
    records: &mut Records,
    handovers: &mut Handovers,
) {
    records.panels.follow(map);
    Tenure::follow(&mut records.tenure, map.stamped_panel().filter(|_| !duty.is_empty()));
    handovers.follow(map, &shared.name, records.tenure.as_ref());
}

/// A server must not agree with another's map while that lacks an epoch which it was handed.
fn compare_with_map(shared: &Shared, handed: &HandedEpochs) {
    let is_in_map = |(&shard_id, &epoch): (&u64, &Epoch)| {
        let in_map = shared.slots.with_shard(shard_id, |slot| slot.in_map.load().epoch);
        in_map.is_none_or(|it| epoch <= it || epoch.is_foreign_to(it))
    };
    shared.map_has_handed_epochs.store(handed.iter().all(is_in_map), Ordering::Release);
}

fn note_answer(
    shared: &Shared,
    server: u32,
    asked: &[(u64, ShardRecord)],
    news: &[(u64, ShardRecord)],
) {
    let (directory, mut vouching) = (shared.directory.load(), shared.vouching.lock());
    vouching.note_answer(server, crate::now());
    // A shard may have fewer than three.
    let is_server = |id: &u32| directory.contains_key(id);
    for (shard_id, record) in asked.iter().filter(|it| agrees(it, news)) {
        let members = record.latest.roster.members.iter().map(|it| it.server);
        vouching.note_agreement(
            (*shard_id, record.latest.epoch),
            server,
            members.filter(is_server),
        );
    }
}

/// A shard that has a dead server cannot make this recorder sure of it, but another recorder can.
fn catch_up_with_recorders(
    shared: &Shared,
    client: &Client,
    map: &ShardMap,
    (duty, records): (&[Charge], &Records),
) {
    let shards = BTreeMap::from_iter(duty.iter().flat_map(|(_, shards)| shards).copied());
    let unsure = shards.into_iter().map(|it| record_of(shared, records, it));
    let unsure =
        unsure.filter(|(id, it)| !shared.vouching.lock().is_sure_of((*id, it.latest.epoch)));
    let asked = &Vec::from_iter(unsure.take(CATCH_UPS_MAX));
    let recorders = map.recorders().into_iter().map(|index| &map.servers[index]);
    let others = recorders.filter(|it| it.name != shared.name && !asked.is_empty());
    // It wants no warrant, so it names no server as the asker.
    let calls = others.map(|it| admin::ask_for_warrants(client, (&shared.cluster, it), 0, asked));
    for answer in block_on(join_all(calls)).into_iter().filter_map(|it| it.into_result().ok()) {
        for (shard, verdict) in asked.iter().zip(answer.verdicts) {
            if verdict != Err(Withheld::Unsure) && agrees(shard, &answer.news) {
                shared.vouching.lock().catch_up((shard.0, shard.1.latest.epoch));
            }
        }
    }
}

/// Blocks until the server stops. It has a thread of its own, so a slow disk delays no round.
pub(super) fn keep_saving(shared: &Shared, disk: &Disk) {
    let (mut saved, mut pause, mut has_failed) =
        (shared.records.load_full(), Duration::ZERO, false);
    let began_at = Instant::now();
    while !shared.is_stopping() {
        rest(shared, Instant::now() + std::mem::take(&mut pause).max(period(shared, began_at) / 4));
        // In this order, since a loss ends only after the records that end it are there.
        let has_lost = shared.has_lost_records.load(Ordering::Acquire);
        let (save, has_new_epochs) = {
            let vouching = shared.vouching.lock();
            (vouching.begin_save(), vouching.has_unsaved_epochs())
        };
        let records = shared.records.load_full();
        // A slow disk is never idle beside writes, so this follows a save too.
        let end_loss = || {
            if !has_lost && shared.is_loss_noted.load(Ordering::Acquire) {
                disk.forget_loss_of_records();
                shared.is_loss_noted.store(false, Ordering::Release);
            }
        };
        if Arc::ptr_eq(&records, &saved) && !has_new_epochs {
            shared.vouching.lock().end_save(save);
            end_loss();
            continue;
        }
        // A server's replicas move its proof on too.
        let outdates = has_new_epochs || shared.held_slots().next().is_none();
        let result = disk.save_records(&records, &save.epochs).and_then(|bytes| match outdates {
            true => disk.outdate_copies().map(|()| bytes),
            false => Ok(bytes),
        });
        match result {
            Ok(bytes) => {
                shared.vouching.lock().end_save(save);
                end_loss();
                (saved, has_failed) = (records, false);
                let share = Duration::from_secs_f64(bytes as f64 / SAVED_BYTES_PER_SECOND);
                pause = share.min(RECORDS_REST_MAX);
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

/// What the server `name` records. Before format 13, a deputy takes only the stewards' shards.
fn charges(map: &ShardMap, name: &str) -> Vec<Charge> {
    let own = map.server_index(name).ok().filter(|own| map.recorders().contains(own));
    let (Some(own), stewards) = (own, map.stewards()) else { return Vec::new() };
    let records_all = map.has_format_13() || stewards.contains(&own);
    charges_among(map, own, |_, holder| records_all || stewards.contains(&holder))
}

/// What a drained server has recorded. Old disks may have gone on without waiting for it.
fn former_charges(map: &ShardMap, name: &str, records: &Records) -> Vec<Charge> {
    let own = map.server_index(name).ok().filter(|&own| !map.servers[own].state.takes_shards());
    own.map_or_else(Vec::new, |own| charges_among(map, own, |shard_id, _| records.has(shard_id)))
}

/// The shards that `own` does not hold, and that it `covers` by their id and one of their holders.
/// One that is moving to it is among them, since that may need its warrants.
fn charges_among(map: &ShardMap, own: usize, covers: impl Fn(u64, usize) -> bool) -> Vec<Charge> {
    let mut by_server = BTreeMap::<usize, Vec<_>>::new();
    for cache in &map.caches {
        for (shard, members) in cache.shards.iter().enumerate() {
            let holders = members.iter().chain(cache.moves.get(&shard).map(|entry| &entry.to));
            let id = map.shard_id(cache, shard);
            let is_covered = holders.clone().any(|&it| covers(id, it));
            if is_covered && !members.contains(&own) {
                let known = (id, map.latest(cache, shard));
                let others = holders.filter(|&&it| it != own);
                others.for_each(|&server| by_server.entry(server).or_default().push(known));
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
        for (map, format) in itertools::iproduct!([4, 5, 6, 1_000].map(fleet), [12, 13]) {
            let map = ShardMap { format: Some(format), ..map };
            let duties = Vec::from_iter(map.servers.iter().map(|it| charges(&map, &it.name)));
            assert!(duties.iter().skip(6).all(Vec::is_empty));
            let calls_few = duties[3..].iter().all(|duty| duty.len() <= 7);
            assert!(
                calls_few || format > 12,
                "a deputy calls only the stewards and their four peers"
            );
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
                    let outside = (0..recorded.len()).filter(|it| !members.contains(it));
                    assert!(format == 12 || outside.eq(recorders.iter().copied()));
                    assert!(recorders.iter().all(|recorder| !members.contains(recorder)));
                }
            }
        }
    }
}
