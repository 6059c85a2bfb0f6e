//! How a pair that runs without its third finds out whether it has been replaced or overruled.
//!
//! The recorders call each server at its present address, and this may be a former one. So a server
//! that leads a shard with a silent replica calls them. An answer is also a
//! [warrant](oncue_store::WarrantNeed) to go on, and so is a map that was just read from etcd.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::{Client, Failure};
use oncue_store::Time;

use super::exchange;
use super::inbox::Input;
use super::recorder::{CALL_TIME, ROUND, rest};
use super::shared::Shared;
use super::slot::Slot;
use crate::admin::{self, Exchange, Exchanged, Warrantor};
use crate::{ServerEntry, ShardMap};

/// A replica that wakes waits only 300 ms for an answer.
const PAUSE: Duration = Duration::from_millis(80);

/// Blocks until the server stops.
pub(super) fn keep_asking(shared: &Shared, client: &Client) {
    let (client, mut asked_at) = (&client.with_timeout(CALL_TIME), Time::ZERO);
    while !shared.is_stopping() {
        rest(shared, Instant::now() + PAUSE);
        let now = crate::now();
        let is_inquiry = shared.inquiry.lock().begin().is_some();
        let wants_warrant = |slot: &Slot| is_inquiry || wants_warrant(slot);
        let is_due = |slot: &Arc<Slot>| {
            wants_warrant(slot) && now >= asked_at + CALL_TIME
                || lacks_a_replica(slot) && now >= asked_at + ROUND
        };
        if !shared.held_slots().any(|slot| is_due(&slot)) {
            continue;
        }
        asked_at = now;
        let slots = shared.held_slots().filter(|slot| wants_warrant(slot) || lacks_a_replica(slot));
        let (map, slots) = (shared.map.load_full(), &Vec::from_iter(slots));
        let recorders = map.recorders().into_iter().map(|index| &map.servers[index]);
        let others = recorders.filter(|it| it.name != shared.name);
        block_on(join_all(others.map(|server| ask(shared, client, server, slots))));
    }
}

async fn ask(
    shared: &Shared,
    client: &Client,
    server: &ServerEntry,
    slots: &[Arc<Slot>],
) -> Option<()> {
    let shards = slots.iter().map(|slot| (slot.id, slot.latest().into())).collect();
    let (request, asked_at) = (Exchange { shards, ..Exchange::default() }, crate::now());
    let inquired_at = shared.inquiry.lock().begin();
    let answer = admin::exchange(client, &shared.cluster, server, &request).await;
    let answer = answer.into_result().ok()?;
    exchange::take(shared, &answer.news).ok()?;
    let has_etcd = shared.map.load().etcd.is_some();
    let would_know = |slot: &&Arc<Slot>| {
        server.state.takes_shards()
            && slot.roster().members.iter().all(|it| it.server != server.id())
            && is_sure(&answer, slot.id, has_etcd)
    };
    let shard_ids = slots.iter().filter(would_know).map(|slot| slot.id).collect();
    shared
        .inquiry
        .lock()
        .note(inquired_at, Warrantor { recorder: Some(server.name.clone()), shard_ids });
    let warrant = |slot: &Arc<Slot>| shared.submit(Input::Warrant { slot: slot.index, asked_at });
    slots.iter().filter(would_know).try_for_each(warrant).ok()
}

/// An earlier release may have any old map. Without etcd, though, a pair can get no better word.
fn is_sure(answer: &Exchanged, shard_id: u64, has_etcd: bool) -> bool {
    answer.unsure_of.as_ref().map_or(!has_etcd, |ids| !ids.contains(&shard_id))
}

/// See [`Server::renew_warrants`](super::Server::renew_warrants).
pub(super) fn ask_home(
    shared: &Shared,
    read: impl FnOnce() -> Option<Arc<ShardMap>>,
) -> Result<(), Failure> {
    let (is_wanted, asked_at) = (shared.held_slots().any(|it| wants_warrant(&it)), crate::now());
    let (inquired_at, mut shard_ids) = (shared.inquiry.lock().begin(), Vec::new());
    let is_wanted = is_wanted || inquired_at.is_some();
    let Some(map) = is_wanted.then(read).flatten() else { return Ok(()) };
    for slot in shared.held_slots() {
        let has_it = |it: &&crate::CacheEntry| map.shard_id(it, slot.shard) == slot.id;
        let Some(cache) = map.cache(slot.cache).ok().filter(has_it) else { continue };
        exchange::take(shared, &[(slot.id, map.latest(cache, slot.shard).into())])?;
        shared.submit(Input::Warrant { slot: slot.index, asked_at })?;
        shard_ids.push(slot.id);
    }
    shared.inquiry.lock().note(inquired_at, Warrantor { recorder: None, shard_ids });
    Ok(())
}

fn wants_warrant(slot: &Slot) -> bool {
    slot.status.load().as_ref().is_some_and(|status| status.wants_warrant)
}

fn lacks_a_replica(slot: &Slot) -> bool {
    slot.status.load().as_ref().is_some_and(|status| !status.unheard.is_empty())
}

#[cfg(test)]
mod tests {
    use oncue_store::{decode_record, encode};

    use super::*;

    #[test]
    fn a_recorder_of_an_earlier_release_gives_no_warrant_beside_etcd() {
        // No news, no report and no roll call.
        let old: Exchanged = decode_record(&[0, 0, 0]).unwrap();
        assert!(!is_sure(&old, 1, true) && is_sure(&old, 1, false));
        let new = decode_record(&encode(&Exchanged { unsure_of: Some(vec![2]), ..old })).unwrap();
        assert!(is_sure(&new, 1, true) && !is_sure(&new, 2, true));
    }
}
