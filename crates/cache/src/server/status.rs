//! A replica's status, in an operator's words.

use oncue_store::{Problem, Status};

use super::shared::{Shared, Slot};
use crate::ReplicaStatus;

pub(crate) const STOPPED: &str = "the replica stopped on an internal error; see the server's \
    output, and restart it, with an empty data folder if that happens again";

pub(super) fn describe_all(shared: &Shared) -> Vec<ReplicaStatus> {
    let mut statuses: Vec<_> = shared.slots.iter().map(describe).collect();
    statuses.sort_by(|one, other| (&one.cache, one.shard).cmp(&(&other.cache, other.shard)));
    statuses
}

fn describe(slot: &Slot) -> ReplicaStatus {
    let published = slot.status.load_full();
    let problem = match &published {
        Some(status) => status.problem.as_ref().map(|problem| explain(slot, problem)),
        None => Some(STOPPED.into()),
    };
    let status = published.map_or_else(Status::default, |status| (*status).clone());
    ReplicaStatus {
        cache: slot.cache.clone(),
        shard: slot.shard,
        server: slot.servers[slot.rank].name.clone(),
        ready: slot.is_readable(),
        leads: status.leads,
        disk: status.disk,
        log_end: (status.last_term, status.last_index),
        applied: status.applied,
        lag: status.lag,
        keys: status.keys,
        memory_bytes: status.memory_bytes,
        problem,
    }
}

fn explain(slot: &Slot, problem: &Problem) -> String {
    let names = |ranks: &[usize]| {
        let mut names: Vec<_> =
            ranks.iter().map(|&rank| slot.servers[rank].name.as_str()).collect();
        names.sort_unstable();
        names.join(" and ")
    };
    let trust =
        format!("`oncue shard trust {}/{} --server NAME --map FILE`", slot.cache, slot.shard);
    match problem {
        Problem::CatchingUp => "it is catching up".into(),
        Problem::WaitingFor(ranks) => format!(
            "it cannot safely go on without {}, which may hold saved writes that no other has; \
             bring that back, or accept the loss with {trust}",
            names(ranks)
        ),
        Problem::DisksLost(ranks) => format!(
            "the disks of {} were empty or damaged, so saved writes may be gone; \
             put a disk back, or accept the loss with {trust}",
            names(ranks)
        ),
        Problem::DiskFull => {
            "a disk is full or does not respond; free space on the shard's servers".into()
        }
        Problem::MemoryFull => {
            "a server of the shard is at its memory limit; delete keys, or raise the limit".into()
        }
    }
}
