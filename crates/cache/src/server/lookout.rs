//! How a pair that runs without its third finds out that it has been replaced or overruled.
//!
//! The recorders call each server at its present address, and this may be a former one. So a server
//! that leads a shard with a silent replica calls them.

use std::time::Instant;

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::Client;

use super::exchange;
use super::recorder::{CALL_TIME, ROUND, rest};
use super::shared::Shared;
use super::slot::Slot;
use crate::admin::{self, Exchange};

/// Blocks until the server stops.
pub(super) fn keep_asking(shared: &Shared, client: &Client) {
    let client = &client.with_timeout(CALL_TIME);
    while !shared.is_stopping() {
        let next_at = Instant::now() + ROUND;
        let slots = shared.held_slots().filter(|slot| lacks_a_replica(slot));
        let shards = Vec::from_iter(slots.map(|slot| (slot.id, slot.latest().into())));
        if !shards.is_empty() {
            let (map, request) = (shared.map.load_full(), &Exchange { shards, ..<_>::default() });
            let recorders = map.recorders().into_iter().map(|index| &map.servers[index]);
            let calls = recorders.filter(|it| it.name != shared.name).map(|server| async move {
                let answer = admin::exchange(client, &shared.cluster, server, request).await;
                exchange::take(shared, &answer.into_result().ok()?.news).ok()
            });
            block_on(join_all(calls));
        }
        rest(shared, next_at);
    }
}

fn lacks_a_replica(slot: &Slot) -> bool {
    slot.status.load().as_ref().is_some_and(|status| !status.unheard.is_empty())
}
