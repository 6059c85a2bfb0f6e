//! The one exchange by which servers learn that a shard has moved on: each side takes what is news
//! to it of the other's rosters and epochs.
//!
//! Even the map's home may have been set back. But a roster or an epoch is a fact, so one witness
//! is enough. A server that starts begins the exchange with every other, and a steward begins it
//! with any server that it finds behind.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::thread::park_timeout;
use std::time::Duration;

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::{Client, Failure};
use oncue_store::Latest;

use super::shared::{Input, Shared};
use crate::{ServerEntry, ServerState, admin};

const CALL_TIME: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(50);

/// Gives the replicas what is news to them, and returns what is news to the other side. Both lists
/// are by the shard's id.
pub(super) fn compare(
    shared: &Shared,
    theirs: Vec<(u64, Latest)>,
) -> Result<Vec<(u64, Latest)>, Failure> {
    let is_foreign = |&(shard_id, latest): &(u64, Latest)| {
        let own = shared.find(shard_id).map(|slot| shared.slot(slot).latest());
        own.is_some_and(|own| own.epoch.is_foreign_to(latest.epoch))
    };
    if theirs.iter().any(is_foreign) {
        return Err(stranger());
    }
    let mut news = Vec::new();
    for (shard_id, latest) in theirs {
        let Some(slot) = shared.find(shard_id) else { continue };
        let own = shared.slot(slot).latest();
        if latest.is_news_to(own) {
            shared.submit(Input::Latest { slot, latest })?;
        }
        news.extend(own.is_news_to(latest).then_some((shard_id, own)));
    }
    Ok(news)
}

/// The answer to one who means another server, cluster or founding. It takes that for silence.
pub(super) fn stranger() -> Failure {
    Failure::Error("this is not the server that your map means; check that map's addresses".into())
}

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
        let own: Vec<_> = shared.held_slots().map(|slot| (slot.id, slot.latest())).collect();
        let calls = silent.iter().map(|it| admin::compare(client, &shared.cluster, it, &own));
        let mut answers = block_on(join_all(calls)).into_iter().map(|it| it.into_result().ok());
        silent.retain(|server| {
            let is_heard = answers.next().flatten().is_some_and(|it| compare(shared, it).is_ok());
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
