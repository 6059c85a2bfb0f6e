//! Logs what changes. It looks once a second from outside, so no call ever waits for a log.

use std::time::Duration;

use oncue::Stats;
use oncue_cache::{Epoch, ReplicaStatus};

use super::{Snapshot, http};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Overload lasts, and a line for each second of it would bury the rest.
const LOOKS_A_SUMMARY: u64 = 10;
/// A replica that starts waits up to five seconds for its peers, and then catches up.
const LOOKS_A_START: u64 = 10;

const DOUBT: &str = "an outage hid when a delayed flush was due, so the values that it \
    spared are in doubt and their reads fail; set or delete those keys, or flush again";

pub(super) async fn log_changes(running: http::Shared) {
    let Some(running) = running.get() else { return };
    let (mut replicas, mut summarised) = (Vec::new(), Snapshot::default());
    let mut in_doubt = Vec::new();
    for look in 1.. {
        tokio::time::sleep(LOOK_EVERY).await;
        let before = std::mem::replace(&mut replicas, running.server.status());
        let is_starting = look < LOOKS_A_START;
        for replica in &replicas {
            let is_overdue = look == LOOKS_A_START && replica.problem.is_some();
            if is_overdue || !before.iter().any(|old| is_alike(replica, old)) {
                log_role(replica, is_starting);
            }
        }
        let before = std::mem::replace(&mut in_doubt, running.server.shards_in_doubt());
        for (cache, shard) in in_doubt.iter().filter(|it| !before.contains(it)) {
            tracing::warn!(cache, shard, "{DOUBT}");
        }
        if look % LOOKS_A_SUMMARY == 0 {
            let before = std::mem::replace(&mut summarised, running.snapshot());
            log_trouble(&before.report.host, &summarised.report.host);
        }
    }
}

fn is_alike(one: &ReplicaStatus, other: &ReplicaStatus) -> bool {
    (&one.cache, one.shard, one.leads, &one.problem)
        == (&other.cache, other.shard, other.leads, &other.problem)
}

fn log_role(replica: &ReplicaStatus, is_starting: bool) {
    let ReplicaStatus { cache, shard, leads, log_end, problem, .. } = replica;
    match problem {
        Some(news) if !replica.is_member => tracing::info!(cache, shard, news, "a replica moves"),
        // Neither it nor its map knows of an epoch, so its cluster has yet to be founded.
        Some(news) if is_starting && !replica.ready || replica.latest_epoch == Epoch::default() => {
            tracing::info!(cache, shard, news, "a replica is starting");
        }
        Some(problem) => tracing::warn!(cache, shard, problem, "a replica has a problem"),
        None => tracing::info!(cache, shard, leads, term = log_end.0, "a replica is ready"),
    }
}

fn log_trouble(before: &Stats, after: &Stats) {
    let drops = after.socket_drops - before.socket_drops;
    if drops > 0 {
        tracing::warn!(drops, "sockets overflowed; run `oncue doctor`");
    }
    for (index, service) in after.services.iter().enumerate() {
        let refused = service.refused - before.services.get(index).map_or(0, |it| it.refused);
        if refused > 0 {
            tracing::info!(
                service = service.name,
                refused,
                "requests were refused; see `oncue top`"
            );
        }
    }
}
