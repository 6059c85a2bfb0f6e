//! How a pair that runs without its third finds out whether it has been replaced or overruled.
//!
//! The recorders call each server at its present address, and this may be a former one. So a server
//! that leads a shard with a silent replica calls them. Their answers also make a
//! [warrant](oncue_store::WarrantNeed) to go on. In a cluster that has no [quorum of
//! recorders](ShardMap::has_recorder_quorum), so does a map that was just read from etcd.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_lite::future::{block_on, poll_once};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use oncue::{Client, Failure};
use oncue_store::{Time, Withheld};

use super::exchange;
use super::inbox::Input;
use super::inquiry::Refusals;
use super::recorder::{CALL_TIME, ROUND, rest};
use super::shared::Shared;
use super::slot::Slot;
use crate::admin::{self, Exchange, Exchanged, Vouched, Warrantor};
use crate::{ServerEntry, ShardMap};

/// A replica that wakes waits only 300 ms for an answer.
const PAUSE: Duration = Duration::from_millis(80);
/// Between two looks for answers.
const ANSWER_PAUSE: Duration = Duration::from_millis(10);
/// Between two rounds of questions for a warrant.
const RETRY_TIME: Duration = Duration::from_millis(200);

/// One shard's part in one round of questions.
struct Tally {
    refusals: Refusals,
    /// How many more recorders must give their word.
    lacking: usize,
}

/// Blocks until the server stops. No round of questions waits for another.
pub(super) fn keep_asking(shared: &Shared, client: &Client) {
    let (client, mut asked_at) = (&client.with_timeout(CALL_TIME), Time::ZERO);
    let mut rounds = FuturesUnordered::new();
    while !shared.is_stopping() {
        let until = Instant::now() + PAUSE;
        while !rounds.is_empty() && Instant::now() < until && !shared.is_stopping() {
            if block_on(poll_once(rounds.next())).is_none() {
                rest(shared, Instant::now() + ANSWER_PAUSE);
            }
        }
        rest(shared, until);
        let now = crate::now();
        let is_inquiry = shared.inquiry.lock().begin().is_some();
        let wants_warrant = |slot: &Slot| is_inquiry || wants_warrant(slot);
        let is_due = |slot: &Arc<Slot>| {
            wants_warrant(slot) && now >= asked_at + RETRY_TIME
                || lacks_a_replica(slot) && now >= asked_at + ROUND
        };
        if !shared.held_slots().any(|slot| is_due(&slot)) {
            continue;
        }
        asked_at = now;
        let slots = shared.held_slots().filter(|slot| wants_warrant(slot) || lacks_a_replica(slot));
        rounds.push(ask_all(shared, client, slots.collect()));
    }
}

/// A warrant counts from before the first question, and is given as soon as enough have answered.
async fn ask_all(shared: &Shared, client: &Client, slots: Vec<Arc<Slot>>) {
    let slots = &slots[..];
    let (asked_at, inquired_at) = (crate::now(), shared.inquiry.lock().begin());
    let map = &*shared.map.load_full();
    let warrantors = map.warrantors();
    let mut tallies = Vec::from_iter(slots.iter().map(|slot| {
        let (recorders, lacking) = warrantors(&slot.roster());
        Tally { refusals: recorders.iter().map(|it| (it.name.clone(), None)).collect(), lacking }
    }));
    let recorders = map.recorders().into_iter().map(|index| &map.servers[index]);
    let others = recorders.filter(|it| it.name != shared.name);
    let mut answers = FuturesUnordered::from_iter(
        others.map(async |server| (&server.name, ask(shared, client, (map, server), slots).await)),
    );
    while let Some((name, verdicts)) = answers.next().await {
        let (Some(verdicts), mut shard_ids) = (verdicts, Vec::new()) else { continue };
        for ((slot, tally), verdict) in slots.iter().zip(&mut tallies).zip(verdicts) {
            let Some(refusal) = tally.refusals.get_mut(name) else { continue };
            *refusal = verdict.err();
            if verdict.is_ok() {
                tally.refusals.remove(name);
                tally.lacking = tally.lacking.saturating_sub(1);
                shard_ids.push(slot.id);
                if tally.lacking == 0 {
                    // If its engine is busy, the replica still wants one in the next round.
                    drop(shared.submit(Input::Warrant { slot: slot.index, asked_at }));
                }
            }
        }
        let warrantor = Warrantor { recorder: Some(name.clone()), shard_ids };
        shared.inquiry.lock().note(inquired_at, warrantor);
    }
    let refused = slots.iter().zip(tallies).filter(|(_, tally)| tally.lacking > 0);
    *shared.refusals.lock() = refused.map(|(slot, tally)| (slot.id, tally.refusals)).collect();
}

/// Returns a server's verdict on each shard, once the replicas have been given its news.
async fn ask(
    shared: &Shared,
    client: &Client,
    (map, server): (&ShardMap, &ServerEntry),
    slots: &[Arc<Slot>],
) -> Option<Vec<Result<(), Withheld>>> {
    let shards = Vec::from_iter(slots.iter().map(|slot| (slot.id, slot.latest().into())));
    let Vouched { news, verdicts } = if map.has_recorder_quorum() {
        let asker = map.servers[map.server_index(&shared.name).ok()?].id();
        let outcome = admin::ask_for_warrants(client, (&shared.cluster, server), asker, &shards);
        outcome.await.into_result().ok()?
    } else {
        let request = Exchange { shards, ..Exchange::default() };
        let answer = admin::exchange(client, &shared.cluster, server, &request).await;
        let answer = answer.into_result().ok()?;
        let is_sure = |slot: &Arc<Slot>| is_sure(&answer, slot.id);
        let verdicts = slots.iter().map(|it| is_sure(it).then_some(()).ok_or(Withheld::Unsure));
        Vouched { verdicts: verdicts.collect(), news: answer.news }
    };
    exchange::take(shared, &news).ok().map(|()| verdicts)
}

fn is_sure(answer: &Exchanged, shard_id: u64) -> bool {
    answer.unsure_of.as_ref().is_some_and(|ids| !ids.contains(&shard_id))
}

/// See [`Server::renew_warrants`](super::Server::renew_warrants).
pub(super) fn ask_home(
    shared: &Shared,
    read: impl FnOnce() -> Option<Arc<ShardMap>>,
) -> Result<(), Failure> {
    let (is_wanted, asked_at) = (shared.held_slots().any(|it| wants_warrant(&it)), crate::now());
    let (inquired_at, mut shard_ids) = (shared.inquiry.lock().begin(), Vec::new());
    let counts_etcd = |map: &Arc<ShardMap>| !map.has_recorder_quorum();
    let is_wanted = (is_wanted || inquired_at.is_some()) && counts_etcd(&shared.map.load());
    let Some(map) = is_wanted.then(read).flatten().filter(counts_etcd) else { return Ok(()) };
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
    fn an_answer_of_0d5881fc_warrants_only_the_shards_that_it_is_sure_of() {
        // No news, report, roll call or lost record, and a doubt about shard 2.
        let bytes = [0, 0, 0, 0, 1, 1, 2];
        let answer: Exchanged = decode_record(&bytes).unwrap();
        assert!(is_sure(&answer, 1) && !is_sure(&answer, 2));
        assert!(encode(&answer).starts_with(&bytes));
    }
}
