//! The roll call: a server that starts makes the `exchange` with the others, to learn whether its
//! shards have moved on without it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::thread::park_timeout;
use std::time::Duration;

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::Client;

use super::exchange;
use super::shared::{Input, Shared};
use crate::{ServerEntry, ServerState, admin};

const CALL_TIME: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(50);

/// Blocks until it is over, or the server stops.
///
/// A start with a proof does not wait for etcd, so without etcd the roll is called by the copy of
/// the map. What the others say then might be out of date when etcd is back, so they are asked
/// again.
pub(super) fn call_roll(shared: &Shared, client: &Client, steward_wait: Duration) {
    let client = client.with_timeout(CALL_TIME);
    let is_in_doubt = || shared.is_map_in_doubt.load(Ordering::Acquire);
    let mut roll = Roll::new(is_in_doubt());
    while !shared.is_stopping() {
        if roll.is_by_copy && !is_in_doubt() {
            roll = Roll::new(false);
        }
        // The inbox keeps its order, so the replicas have had the answers by then.
        roll.is_over = roll.is_over
            || roll.call_the_silent(shared, &client, steward_wait)
                && shared.submit(Input::EndRollCall { is_by_copy: roll.is_by_copy }).is_ok();
        if roll.is_over && !roll.is_by_copy {
            return;
        }
        park_timeout(PAUSE);
    }
}

struct Roll {
    is_by_copy: bool,
    started_at: oncue::Time,
    answered: BTreeSet<u32>,
    is_over: bool,
}

impl Roll {
    fn new(is_by_copy: bool) -> Self {
        Self { is_by_copy, started_at: oncue::now(), answered: BTreeSet::new(), is_over: false }
    }

    /// Returns whether the roll call may end. That takes at least `steward_wait`, since servers
    /// that the map does not have cannot be asked, and a steward among them calls within that time.
    /// The map is read anew each time, since an operator ends the wait for a server by draining it.
    fn call_the_silent(
        &mut self,
        shared: &Shared,
        client: &Client,
        steward_wait: Duration,
    ) -> bool {
        let directory = shared.directory.load_full();
        let is_silent =
            |it: &&ServerEntry| it.name != shared.name && !self.answered.contains(&it.id());
        let mut silent: Vec<_> = directory.values().filter(is_silent).collect();
        let own = exchange::own(shared);
        let calls = silent.iter().map(|it| admin::exchange(client, &shared.cluster, it, &own));
        let mut answers = block_on(join_all(calls)).into_iter().map(|it| it.into_result().ok());
        silent.retain(|server| {
            let is_heard =
                answers.next().flatten().is_some_and(|it| exchange::take(shared, &it.news).is_ok());
            self.answered.extend(is_heard.then(|| server.id()));
            !is_heard
        });
        // A shard may have moved to any server that takes shards, however long that stays silent.
        let awaited = silent.iter().filter(|server| server.state.takes_shards());
        let awaited: Vec<_> = awaited.map(|server| server.name.clone()).collect();
        let is_any_leaving = silent.iter().any(|server| server.state != ServerState::Gone);
        let wait = if is_any_leaving { steward_wait * 5 / 2 } else { steward_wait };
        let may_end = awaited.is_empty() && oncue::now() >= self.started_at + wait;
        *shared.silent_witnesses.lock() = awaited;
        may_end
    }
}
