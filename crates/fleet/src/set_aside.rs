//! Whether a server's `set-aside/` has more of a stopped shard than its replicas do.
//!
//! That is so when old folders were started under a later map, and can be when disks were lost
//! after a move. A new epoch would then give up keys that a folder still holds.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Client, Outcome};
use oncue_cache::{ReplicaStatus, ServerEntry, ShardMap, admin};

use crate::{Error, call_all, invalid};

/// A server reads the log of each copy.
const CALL_TIME: Duration = Duration::from_secs(30);
const ASKED_AT_ONCE: usize = 128;

/// What an operator can do about the lines of [`better_copies`].
pub const ADVICE: &str = "If the data folders were put back from copies, put them back again with \
    the map that they had, as docs/backup.md says. Otherwise save those keys with `oncue shard \
    export PATH`, and then move each such copy out of set-aside/";

/// A line for each copy on `servers` that is ahead of its shard's replica among `best`. It fails if
/// one of them does not answer.
pub fn better_copies(
    client: &Client,
    servers: &[&ServerEntry],
    best: &[&ReplicaStatus],
) -> Result<Vec<String>, Error> {
    if best.is_empty() {
        return Ok(Vec::new());
    }
    let best = BTreeMap::from_iter(best.iter().map(|it| (it.shard_id, it)));
    let (client, ids) = (client.with_timeout(CALL_TIME), Vec::from_iter(best.keys().copied()));
    let ask = |server: &ServerEntry| admin::set_aside(&client, server.address, &ids);
    let calls = servers.iter().map(async |server| match ask(server).await {
        Outcome::Busy(_) => (&server.name, ask(server).await),
        outcome => (&server.name, outcome),
    });
    let mut lines = Vec::new();
    for (server, outcome) in block_on(call_all(calls.collect(), ASKED_AT_ONCE)) {
        let copies = outcome.into_result().map_err(|why| {
            invalid(format!("{server} has not said what it set aside ({why}); try again"))
        })?;
        for admin::SetAside { shard_id, path, position } in copies {
            if let Some(ReplicaStatus { cache, shard, epoch, log_end: (_, index), .. }) =
                best.get(&shard_id)
                && (*index == 0 || position > epoch.position(*index))
            {
                lines.push(format!(
                    "{cache}/{shard} has a more advanced copy on {server}, in {path}"
                ));
            }
        }
    }
    lines.sort_unstable();
    Ok(lines)
}

/// Fails if going on from these replicas would give up writes that a running server has set aside.
pub fn check(
    client: &Client,
    (map, survey): (&ShardMap, &crate::steward::Survey),
    chosen: &[&ReplicaStatus],
) -> Result<(), Error> {
    let servers = Vec::from_iter(map.servers.iter().filter(|it| survey.hears(&it.name)));
    match &better_copies(client, &servers, chosen)?[..] {
        [] => Ok(()),
        lines => Err(invalid(format!(
            "{}. Nothing was changed. {ADVICE}",
            crate::founding::some_of(lines)
        ))),
    }
}
