//! Keeping a forced epoch from giving out the versions of the writes that it gives up.
//!
//! The chosen log does not know how far the lost one came, but recorders, etcd and replicas do.
//! A log skips versions for each number by which its epoch rises, so the new one skips numbers.

use std::collections::BTreeMap;

use futures_lite::future::block_on;
use oncue::Client;
use oncue_cache::ServerEntry;
use oncue_cache::admin::{self, VersionsUsed};

use crate::epochs::Choice;
use crate::fencing::{CALL_TIME, TOLD_AT_ONCE};
use crate::{Error, MapSource, call_all, invalid};

const ATTEMPTS: usize = 4;

/// Raises each epoch past the versions that any server knows its shard to have used. It fails if a
/// server does not say, although it had to answer for the choice to be made.
pub(crate) fn skip_lost_versions(
    source: &MapSource,
    client: &Client,
    choices: &mut [Choice],
) -> Result<(), Error> {
    let lossy = choices.iter_mut().filter(|it| it.is_lossy && !it.replica.is_volatile);
    let mut lossy = BTreeMap::from_iter(lossy.map(|it| (it.replica.shard_id, it)));
    if lossy.is_empty() {
        return Ok(());
    }
    let map = source.latest();
    let (client, ids) = (&client.with_timeout(CALL_TIME), &Vec::from_iter(lossy.keys().copied()));
    let ask = async |server: &ServerEntry| {
        let is_excused = |it: &&mut Choice| it.silent.contains(&server.name);
        let may_be_silent = server.is_released() || lossy.values().any(is_excused);
        for _ in 0..ATTEMPTS {
            match admin::versions_used(client, (&map.cluster, server), ids).await.into_result() {
                Ok(answer) => return Ok((server.name.clone(), answer)),
                Err(_) if may_be_silent => return Ok(Default::default()),
                Err(_) => {}
            }
        }
        let name = &server.name;
        Err(invalid(format!("{name} has stopped answering; nothing was changed, so try again")))
    };
    let calls = map.servers.iter().map(ask).collect();
    // By shard id, the highest of all, and that of the chosen replica.
    let mut known = BTreeMap::from_iter(source.ceilings()?.into_iter().map(|it| (it.0, (it.1, 0))));
    for answer in block_on(call_all(calls, TOLD_AT_ONCE)) {
        let (server, answer) = answer?;
        for (id, VersionsUsed { by_replica, recorded }) in answer {
            let (highest, chosen) = known.entry(id).or_default();
            *highest = by_replica.max(recorded).max(*highest);
            if lossy.get(&id).is_some_and(|it| it.replica.server == server) {
                *chosen = by_replica;
            }
        }
    }
    for (id, choice) in &mut lossy {
        let (highest, chosen) = known.get(id).copied().unwrap_or_default();
        choice.epoch = choice.epoch.past_version(highest, (choice.replica.epoch, chosen));
    }
    Ok(())
}
