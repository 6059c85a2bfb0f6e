//! A replica's status, in an operator's words.

use std::sync::atomic::Ordering;

use oncue_store::{Problem, Status, Withheld};

use super::disk::OTHER_FOUNDING;
use super::lapse::BRIEF;
use super::shared::Shared;
use super::slot::Slot;
use super::verdict::{self, Circumstances, Verdict};
use crate::admin::{Nameplate, Recording};
use crate::{Capacity, MapSeen, ReplicaState, ReplicaStatus};

pub(super) const STOPPED: &str = "the replica stopped on an internal error, and is about to be \
    loaded again; see the server's output, and give it an empty data folder if that keeps happening";

const UNFOUNDED_MAP: &str = "this server's map is a copy from before the founding; give it the \
    file that `oncue cluster found` changed, or run that again if it failed";

const LACKS_DATA: &str = "it has none of the shard's current data, and hears no replica that does; \
    check that the servers' disks are mounted, or for a new cluster run \
    `oncue cluster found --map FILE`. If `oncue shard trust` was interrupted, run that again";
const CHOSEN: &str = "it was chosen to begin an epoch, and waits for the other replicas to follow; \
    start them, and see what they wait for. To choose again, restart this server";

const NEEDS_ETCD: &str = "the shard may have moved away, and only etcd can tell; bring etcd back, \
    and if it has lost the map, run `oncue cluster use-etcd` on the latest copy";

const DISK_FULL: &str =
    "a disk is full or does not respond; delete keys, or free space on the shard's servers";

const SNAPSHOTS_BEHIND: &str = "its snapshots are behind, and its disk takes no writes until they \
    catch up; if that is often so, write less, or give it a faster disk or more CPU";

const MEMORY_FULL: &str =
    "a server of the shard is at its memory limit; delete keys, or raise the limit";

const RULED_OUT: &str =
    "it has moved away, and is set aside once this server gets a map that says so";

const QUOTA_FULL: &str =
    "the shard has used its part of the cache's quota; delete keys, or run `oncue cache quota`";

const AWAITS_RENEWAL: &str = "too few replicas of this volatile shard have its keys; it begins \
    again, empty, within seconds of most of its servers reaching each other";

/// A problem names no more silent servers than this.
const NAMES_MAX: usize = 8;

pub(super) fn describe_all(shared: &Shared) -> Vec<ReplicaStatus> {
    let mut statuses: Vec<_> = shared.held_slots().map(|slot| describe(shared, &slot)).collect();
    statuses.sort_by(|one, other| (&one.cache, one.shard).cmp(&(&other.cache, other.shard)));
    statuses
}

pub(super) fn nameplate(shared: &Shared, map_seen: Option<MapSeen>) -> Nameplate {
    let first_shards = shared.caches().into_iter().map(|(first, _)| shared.slot(first));
    let epochs = first_shards.map(|slot| (slot.cache.into(), slot.latest().epoch)).collect();
    Nameplate { cluster: shared.cluster.clone(), server: shared.name.clone(), epochs, map_seen }
}

pub(super) fn capacity(shared: &Shared, memory_limit_bytes: u64) -> Capacity {
    Capacity {
        memory_limit_bytes,
        has_disk_room: shared.disk_verdict.load().has_room && !shared.is_log_blocked(),
        is_stopping: shared.is_handing_over.load(Ordering::Relaxed),
        is_reserved: shared.reservation.lock().holds(oncue::now()),
        newest_format: crate::newest_format(),
        saved_map_digest: shared.roll_call.saved_digest(),
    }
}

pub(super) fn recording(shared: &Shared) -> Recording {
    let is_sure_of_all = shared.roll_call.has_complete_copy();
    let vouching = shared.vouching.lock();
    Recording {
        cannot_save: vouching.cannot_save(crate::now()),
        unheard: vouching.unheard().collect(),
        records_only: Some(vouching.recorded(crate::now()).collect()),
        lacks_records: shared.is_loss_noted.load(Ordering::Acquire),
        sure_only_of: (!is_sure_of_all).then(|| vouching.caught_up().collect()),
    }
}

/// Its replicas share the disk, so one that has been written to speaks for those that are idle.
pub(super) fn disk_speed(shared: &Shared) -> crate::admin::DiskSpeed {
    let has_stalled = shared
        .held_slots()
        .any(|slot| slot.status.load().as_ref().is_some_and(|it| it.is_disk_slow));
    // Without the third disk, every save waits for a stamp too.
    let save_time =
        shared.flush_times.met_by_writes(std::time::Instant::now()).map(|time| 2 * time);
    crate::admin::DiskSpeed { has_stalled, save_time }
}

fn judge(shared: &Shared, slot: &Slot, status: Option<&Status>) -> Verdict {
    let circumstances = Circumstances {
        is_readable: slot.is_readable(),
        is_log_blocked: shared.is_log_blocked(),
        awaits_founded_map: slot.awaits_founded_map(),
    };
    verdict::judge(status, circumstances)
}

pub(super) fn is_ready(shared: &Shared, slot: &Slot) -> bool {
    judge(shared, slot, slot.status.load().as_deref()).may_serve
}

/// A replica that is moving in or out is nothing to wait for.
pub(super) fn is_member(slot: &Slot) -> bool {
    let problem = slot.status.load().as_ref().and_then(|status| status.problem.clone());
    !matches!(problem, Some(Problem::Joining | Problem::RuledOut))
}

pub(super) fn is_ruled_out(slot: &Slot) -> bool {
    slot.status.load().as_ref().is_some_and(|status| status.problem == Some(Problem::RuledOut))
}

fn name_of(shared: &Shared, server: u32) -> String {
    match shared.directory.load().get(&server) {
        Some(server) => server.name.clone(),
        None => "a server that is not in this one's map".into(),
    }
}

fn describe(shared: &Shared, slot: &Slot) -> ReplicaStatus {
    let roster = slot.roster();
    let name = |rank: &usize| name_of(shared, roster.members[*rank].server);
    let published = slot.status.load_full();
    let Verdict { may_serve, state } = judge(shared, slot, published.as_deref());
    let problem = match &state {
        ReplicaState::Serving | ReplicaState::Unknown => None,
        ReplicaState::Stopped => Some(STOPPED.into()),
        ReplicaState::UnfoundedMap => Some(UNFOUNDED_MAP.into()),
        ReplicaState::Hindered(problem) => {
            // It comes first, since the replica's own reason may advise accepting a loss.
            let is_peer = |it| roster.members[..slot.replicas].iter().any(|peer| peer.server == it);
            let cause = explain_distance(shared, |server| !may_serve && is_peer(server));
            let cause = cause.map(|it| it + "; until that is mended, ");
            let brief = explain_lapse(slot, problem, name);
            let words = brief.unwrap_or_else(|| explain(shared, slot, problem, name));
            Some(cause.unwrap_or_default() + &words)
        }
    };
    let status = published.map_or_else(Status::default, |status| (*status).clone());
    ReplicaStatus {
        cache: slot.cache.into(),
        shard: slot.shard,
        shard_id: slot.id,
        server: shared.name.clone(),
        ready: may_serve,
        leads: status.leads,
        disk: status.disk,
        epoch: status.epoch,
        latest_epoch: status.latest_epoch,
        is_map_founded: slot.in_map.load().epoch.number > 0,
        needs_operator: status.problem_besides_disk.as_ref().is_some_and(Problem::needs_operator),
        has_diverged: status.problem_besides_disk == Some(Problem::Diverged),
        log_end: (status.last_term, status.last_index),
        written_in: status.written_in,
        log_start: status.first_index,
        applied: status.applied,
        lag: status.lag,
        snapshot_chunks: status.chunks_received + slot.chunks_written.load(Ordering::Relaxed),
        keys: status.keys,
        memory_bytes: status.memory_bytes,
        quota_bytes: status.quota_bytes,
        is_volatile: slot.is_volatile,
        evictions: status.evictions,
        roster,
        is_member: is_member(slot),
        unheard: status.unheard.iter().map(name).collect(),
        is_filling: status.is_filling,
        problem,
        state,
    }
}

/// Names a server that is too far away, of those that `matter`.
pub(super) fn explain_distance(shared: &Shared, matter: impl Fn(u32) -> bool) -> Option<String> {
    let (server, trip) = shared.distances.too_far(matter)?;
    Some(format!(
        "{} is too far away, or the way to it is congested: a call to it takes {} ms, and a shard's \
         servers must be within a round trip of {} ms",
        name_of(shared, server),
        trip.as_millis(),
        oncue_store::ROUND_TRIP_MAX.as_millis()
    ))
}

fn explain_wait_for_map(shared: &Shared, slot: &Slot) -> String {
    if let Some(server) = &*shared.roll_call.ahead.lock() {
        return format!(
            "{server} has a later map with other recorders, which may know of writes that the \
             shard's disks lack; give this server that map, which is `last.toml` in the data folder \
             of {server}"
        );
    }
    if let Some(recorders) = shared.roll_call.unrecorded.lock().get(&slot.id) {
        return format!(
            "the record of how far the shard had come is lost on {}, so its own disks could be old \
             copies unnoticed; put a disk with that record back, or, if the shard's disks were not \
             restored or you have put the whole cluster back on purpose, run \
             `oncue cluster drain {} --no-wait --map FILE`, and undo that with \
             `oncue cluster add` once the shard serves",
            recorders.join(" and "),
            recorders.join(" ")
        );
    }
    let what_next = match &shared.roll_call.silent.lock()[..] {
        [] => "if that takes over five seconds, see what the others wait for".into(),
        silent @ [first, ..] => format!(
            "they wait for an answer from {}; start each, or if one is dead for good, run \
             `oncue cluster drain {first} --no-wait --map FILE`, after which disks that are old \
             copies can go unnoticed",
            match silent.split_at_checked(NAMES_MAX) {
                Some((some, more @ [_, ..])) =>
                    format!("{} and {} more", some.join(", "), more.len()),
                _ => silent.join(" and "),
            }
        ),
    };
    format!("its servers are making sure that the shard has not moved away; {what_next}")
}

fn explain_lack_of_warrant(shared: &Shared, slot: &Slot, unheard: &str) -> String {
    if !shared.map.load().has_recorder_quorum() {
        return format!(
            "it hears neither {unheard}, nor etcd or a recorder, which would know if the shard had \
             gone on without it; bring one of those back. If etcd restarted while this server was \
             paused, make sure that {unheard} was not trusted, and run `oncue cluster use-etcd` \
             with the latest map"
        );
    }
    let refusals = shared.refusals.lock().get(&slot.id).cloned().unwrap_or_default();
    let reasons = refusals.into_iter().map(|(recorder, why)| {
        let why = match why {
            None => "does not answer",
            Some(Withheld::Unsure) => "has not heard all of the shard's servers since it started",
            Some(Withheld::Unheard) => "gets no answer to its own calls to this server",
            Some(Withheld::Unsaved) => "cannot save its records",
        };
        format!("; {recorder} {why}")
    });
    format!(
        "it has no warrant, since {unheard} is silent or does not save, and too few recorders say \
         that the shard has not gone on without it{}; bring those back, or if {unheard} is dead \
         for good, run `oncue cluster drain` or `replace` on it. To go on at once without a \
         recorder's guard, run `oncue cluster drain RECORDER --no-wait --map FILE`",
        String::from_iter(reasons)
    )
}

/// The ranks that a move leaves alone, if the map has one whose end the replica has not heard of.
fn staying_ranks(shared: &Shared, slot: &Slot) -> Option<Vec<usize>> {
    let map = shared.map.load();
    let wish = map.wish(map.cache(slot.cache).ok()?, slot.shard)?;
    let ranks = (0..slot.replicas).filter(|&rank| rank != wish.rank);
    (wish.to.since > slot.roster().version).then(|| ranks.collect())
}

fn explain_renewal(
    shared: &Shared,
    slot: &Slot,
    names: impl Fn(&[usize]) -> String,
    trust: &str,
) -> String {
    let Some(stayers) = staying_ranks(shared, slot).map(|it| names(&it)) else {
        return AWAITS_RENEWAL.into();
    };
    format!(
        "this volatile shard is moving, so it begins again, empty, once {stayers} reach each \
         other; if one is lost for good, cancel the move with {trust}"
    )
}

/// All that a replica knows, if it has only just lost touch.
fn explain_lapse(
    slot: &Slot,
    problem: &Problem,
    name: impl Fn(&usize) -> String,
) -> Option<String> {
    let what = match problem {
        Problem::WaitingFor(ranks) => format!("it has lost touch with {}", list(ranks, name)),
        Problem::BehindRecord => "it is behind, and hears no replica with the latest writes".into(),
        _ => return None,
    };
    let advice = format!("wait, and look again if that lasts for {} s", BRIEF.as_secs());
    slot.lapse.is_brief(oncue::now()).then(|| format!("{what}; {advice}"))
}

fn list(ranks: &[usize], name: impl Fn(&usize) -> String) -> String {
    let mut names: Vec<_> = ranks.iter().map(name).collect();
    names.sort_unstable();
    names.join(" and ")
}

fn explain(
    shared: &Shared,
    slot: &Slot,
    problem: &Problem,
    name: impl Fn(&usize) -> String,
) -> String {
    let names = |ranks: &[usize]| list(ranks, &name);
    let trust = format!(
        "`oncue shard trust {}/{} --server NAME --force --map FILE`",
        slot.cache, slot.shard
    );
    let drain = match shared.map.load().has_format_13() {
        true => "or do as `oncue cluster status` says for a dead machine, ",
        false => "",
    };
    match problem {
        Problem::Joining => "it is moving here, and is filled before it takes over".into(),
        Problem::RuledOut => RULED_OUT.into(),
        Problem::ForeignMap => OTHER_FOUNDING.into(),
        Problem::CatchingUp => "it is catching up".into(),
        Problem::Chosen => CHOSEN.into(),
        // No operator's command works without etcd either.
        _ if shared.is_map_in_doubt.load(Ordering::Relaxed)
            && (problem.needs_operator()
                || matches!(problem, Problem::WaitingForMap | Problem::AwaitingRenewal)) =>
        {
            NEEDS_ETCD.into()
        }
        Problem::WaitingForMap => explain_wait_for_map(shared, slot),
        Problem::WaitingFor(ranks) => format!(
            "it cannot safely go on without {}, which may hold saved writes that no other has; \
             bring that back, {drain}or accept the loss with {trust}",
            names(ranks)
        ),
        Problem::WaitingForNewcomer(server) => format!(
            "it was moving to {}, which may hold saved writes that no other has; start that if it \
             is down, {drain}or else accept the loss with {trust}",
            name_of(shared, *server)
        ),
        Problem::Unconfirmed(ranks) => format!(
            "it cannot safely go on without {}, since the others have just started, or one has, and \
             the shard may have gone on without them; bring that back, with a map that has their \
             addresses, {drain}or accept the loss with {trust}",
            names(ranks)
        ),
        Problem::Unwarranted(ranks) => explain_lack_of_warrant(shared, slot, &names(ranks)),
        Problem::WaitingForEpoch => LACKS_DATA.into(),
        Problem::MapLacksEpoch => "the shard has a later epoch, which this server's map does not \
            name; give this server the latest map"
            .into(),
        Problem::DisksLost(ranks) => format!(
            "the disks of {} were empty or damaged, or are old copies, so saved writes may be \
             gone; put a disk back, or accept the loss with {trust}",
            names(ranks)
        ),
        Problem::Diverged => format!(
            "its log differs from another replica's, or from the one that the stewards recorded, \
             since old disks or images went on by themselves, and both may have saved writes; \
             start all its servers, and choose either log with {trust}, which sets the other aside \
             for `oncue shard export`"
        ),
        Problem::BehindRecord => format!(
            "the stewards recorded saved writes that none of its running replicas has, so their \
             disks or images are old copies; start a replica that has them, put a later disk back, \
             or accept the loss with {trust}"
        ),
        Problem::QuotaFull => QUOTA_FULL.into(),
        Problem::AwaitingRenewal => explain_renewal(shared, slot, names, &trust),
        Problem::DiskFull => DISK_FULL.into(),
        Problem::SnapshotsBehind => SNAPSHOTS_BEHIND.into(),
        Problem::MemoryFull => MEMORY_FULL.into(),
    }
}
