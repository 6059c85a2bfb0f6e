//! The one exchange by which servers learn that a shard has moved on: each side takes what is news
//! to it of the other's rosters, epochs and recorded entries.
//!
//! Even the map's home may have been set back. But each of those is a fact, so one server's word is
//! enough. A server that starts begins the exchange, and so does a steward in each round.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use oncue::Failure;
use oncue_store::{Checkpoint, Epoch, Latest, Problem, Status, UNRECORDED_VERSIONS, Withheld};

use super::inbox::Input;
use super::records::{Recollection, Records};
use super::shared::Shared;
use super::status;
use crate::admin::{Exchange, Exchanged, ShardRecord, VersionsUsed, Vouched};

/// What a server that starts says of the shards that it holds.
pub(super) fn own(shared: &Shared) -> Exchange {
    let shards = shared.held_slots().map(|slot| (slot.id, slot.latest().into())).collect();
    Exchange { shards, ..Exchange::default() }
}

/// Gives the replicas what is news to them, and returns what is news to the caller.
pub(super) fn answer(shared: &Shared, request: Exchange) -> Result<Exchanged, Failure> {
    let Exchange { shards, receipt, roll_call } = request;
    let roll_call = roll_call.map(|question| question.answer(shared));
    let is_restored = receipt.is_some_and(|it| shared.receipts.lock().shows_restore(it));
    // Before the entries, which must have all that was saved on the warrants of earlier panels.
    let panel = receipt.and_then(|_| shared.roll_call.saved_panel(&shared.map.load()));
    let reached = check(shared, &shards, is_restored)?;
    // In this order, so that the news has every record that it is believed to have.
    let recalled = roll_call.as_ref().map(|_| recall(shared, shards.iter().map(|it| it.0)));
    let Recollection { lost: lost_records, tenure, panels, .. } = recalled.unwrap_or_default();
    let records = shared.records.load();
    let news = shards.iter().filter_map(|&(shard_id, theirs)| {
        let latest = shared.slot(shared.find(shard_id)?).latest();
        let (_, own) = record_of(shared, &records, (shard_id, latest));
        let is_news = own.latest.is_news_to(theirs.latest) || own.committed > theirs.committed;
        is_news.then_some((shard_id, own))
    });
    let may_be_old =
        shared.is_map_in_doubt.load(Ordering::Acquire) && !shared.roll_call.has_complete_copy();
    let is_unsure = |id: &u64| may_be_old || shared.find(*id).is_none();
    let unsure_of = shards.iter().map(|it| it.0).filter(is_unsure).collect();
    let report = receipt.map(|last| (shared.receipts.lock().issue(last, &reached), reached));
    Ok(Exchanged {
        news: news.collect(),
        report,
        roll_call: roll_call.map(|answer| answer()),
        lost_records,
        unsure_of: Some(unsure_of),
        tenure,
        panel,
        panels,
        versions: shards.iter().filter_map(|it| versions_used(shared, &records, it.0)).collect(),
    })
}

fn versions_used(shared: &Shared, records: &Records, id: u64) -> Option<(u64, VersionsUsed)> {
    let by_replica = shared.slots.held(id).and_then(|slot| slot.last_version());
    let recorded = records.versions.get(&id).copied();
    let used =
        VersionsUsed { by_replica: by_replica.unwrap_or(0), recorded: recorded.unwrap_or(0) };
    (by_replica.max(recorded)? > UNRECORDED_VERSIONS).then_some((id, used))
}

/// What this server tells a roll call of these shards.
pub(super) fn recall(
    shared: &Shared,
    shard_ids: impl Iterator<Item = u64> + Clone,
) -> Recollection {
    let has_lost = shared.has_lost_records.load(Ordering::Acquire);
    let in_use = shared.roll_call.panel_in_use();
    shared.records.load().recall(shard_ids, has_lost, in_use, |id| is_member(shared, id))
}

/// A newcomer becomes a member before the map says so.
pub(super) fn is_member(shared: &Shared, shard_id: u64) -> bool {
    shared.slots.held(shard_id).is_some_and(|slot| status::is_member(&slot))
}

/// All that this server tells of a shard, of which its map or its replica knows the `latest`.
pub(super) fn record_of(
    shared: &Shared,
    records: &Records,
    (id, latest): (u64, Latest),
) -> (u64, ShardRecord) {
    let latest = shared.vouching.lock().latest(id, latest);
    (id, records.of_shard(id, latest, is_member(shared, id)))
}

/// Does what [`answer`] does, for a server that asks for warrants.
pub(super) fn vouch(
    shared: &Shared,
    (asker, shards): (u32, Vec<(u64, ShardRecord)>),
) -> Result<Vouched, Failure> {
    // The verdicts come first, or an epoch that made it sure could be missing from the news.
    let (map, records) = (shared.map.load(), shared.records.load());
    let is_disk_current = shared.roll_call.has_complete_copy_within(&map);
    // No operator waits for a drained server to save an epoch, or for one of the shard's own.
    let own = map.servers.iter().find(|it| it.name == shared.name && it.state.takes_shards());
    let judge = |&(shard_id, _): &(u64, ShardRecord)| {
        let (own, slot) = own.zip(shared.find(shard_id)).ok_or(Withheld::Unsure)?;
        let (_, known) = record_of(shared, &records, (shard_id, shared.slot(slot).latest()));
        if known.latest.roster.members.iter().any(|it| it.server == own.id()) {
            return Err(Withheld::Unsure);
        }
        let shard = (shard_id, known.latest.epoch);
        shared.vouching.lock().judge(shard, asker, is_disk_current, crate::now())
    };
    let verdicts = shards.iter().map(judge).collect();
    Ok(Vouched { news: answer(shared, Exchange { shards, ..Exchange::default() })?.news, verdicts })
}

/// Takes an operator's new epochs. Returns whether the disk has them.
///
/// The newcomer of a move that the epoch cancels has a replica, whose word would be a peer's.
pub(super) fn take_epochs(shared: &Shared, epochs: &[(u64, Epoch)]) -> Result<bool, Failure> {
    let mut are_saved = true;
    for &(shard_id, epoch) in epochs {
        are_saved &= shared.vouching.lock().take_epoch(shard_id, epoch);
        if let Some(slot) = shared.find(shard_id) {
            shared.submit(Input::Latest { slot, latest: Latest { epoch, ..Latest::default() } })?;
        }
    }
    Ok(are_saved)
}

/// Gives the replicas the news that another server has answered with.
pub(super) fn take(shared: &Shared, news: &[(u64, ShardRecord)]) -> Result<(), Failure> {
    check(shared, news, false).map(drop)
}

/// Returns the last entry of each replica that is ready, or lacks only a warrant, and whose log
/// continues the record. Such a replica is not disturbed. The engine judges any other record.
fn check(
    shared: &Shared,
    theirs: &[(u64, ShardRecord)],
    is_restored: bool,
) -> Result<Vec<(u64, Checkpoint)>, Failure> {
    let is_foreign = |(shard_id, record): &(u64, ShardRecord)| {
        let own = shared.find(*shard_id).map(|slot| shared.slot(slot).latest());
        own.is_some_and(|own| own.epoch.is_foreign_to(record.latest.epoch))
    };
    if theirs.iter().any(is_foreign) {
        return Err(stranger());
    }
    let mut reached = Vec::new();
    for &(shard_id, ShardRecord { latest, committed }) in theirs {
        let Some(index) = shared.find(shard_id) else { continue };
        let slot = shared.slot(index);
        if latest.is_news_to(slot.latest()) {
            shared.submit(Input::Latest { slot: index, latest })?;
        }
        // In this order: a view is published before the time that allows it to be read.
        let (is_readable, view) = (slot.is_readable(), slot.view.load());
        // Otherwise a pair could be recorded only after its warrant, and serve on if it never is.
        let lacks_warrant = |it: &Arc<Status>| matches!(it.problem, Some(Problem::Unwarranted(_)));
        let view = view
            .as_ref()
            .filter(|_| is_readable || slot.status.load().as_ref().is_some_and(lacks_warrant));
        match (
            view.filter(|it| committed.is_none_or(|at| it.continues(at, is_restored))),
            committed,
        ) {
            (Some(view), _) => reached.push((shard_id, view.checkpoint())),
            (None, Some(recorded)) => {
                shared.submit(Input::Recorded { slot: index, recorded, is_restored })?
            }
            (None, None) => {}
        }
    }
    Ok(reached)
}

/// The answer to one who means another server, cluster or founding. It takes that for silence.
pub(super) fn stranger() -> Failure {
    Failure::Error("this is not the server that your map means; check that map's addresses".into())
}
