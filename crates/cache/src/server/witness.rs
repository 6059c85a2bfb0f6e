//! The one exchange by which servers learn that a shard has moved on: each side takes what is news
//! to it of the other's rosters and epochs.
//!
//! Even the map's home may have been set back. But a roster or an epoch is a fact, so one witness
//! is enough. A server that starts begins the exchange with every other, and a steward begins it
//! with any server that it finds behind.

use std::sync::atomic::Ordering;
use std::thread::park_timeout;
use std::time::Duration;

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::{Client, Failure};
use oncue_store::Latest;

use super::shared::{Input, Shared};
use crate::{ServerState, admin};

const CALL_TIME: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(50);

/// Gives the replicas what is news to them, and returns what is news to the other side. Both lists
/// are by the shard's id.
pub(super) fn compare(
    shared: &Shared,
    theirs: Vec<(u64, Latest)>,
) -> Result<Vec<(u64, Latest)>, Failure> {
    let mut news = Vec::new();
    for (shard_id, latest) in theirs {
        let Some(slot) = shared.find(shard_id) else { continue };
        let own = shared.slots[slot].latest();
        if latest.is_news_to(own) {
            shared.submit(Input::Latest { slot, latest })?;
        }
        news.extend(own.is_news_to(latest).then_some((shard_id, own)));
    }
    Ok(news)
}

/// Blocks until it is over, or the server stops. That takes at least `steward_wait`, since servers
/// that the map does not have cannot be asked, and a steward among them calls within that time.
pub(super) fn call_roll(shared: &Shared, client: &Client, steward_wait: Duration) {
    // The silent are given up, or one dead server would keep every shard down after a power cut.
    let wait_max = steward_wait * 5 / 2;
    // What the others said before etcd came back might be out of date by then.
    while shared.is_map_in_doubt.load(Ordering::Acquire) && !shared.is_stopping() {
        park_timeout(PAUSE);
    }
    let (client, started_at) = (client.with_timeout(CALL_TIME), oncue::now());
    let directory = shared.directory.load_full();
    let mut silent: Vec<_> = directory.values().filter(|it| it.name != shared.name).collect();
    let own: Vec<_> = shared.held_slots().map(|slot| (slot.id, slot.latest())).collect();
    while !shared.is_stopping() {
        let calls = silent.iter().map(|it| admin::compare(&client, it.address, &own));
        let mut answers = block_on(join_all(calls)).into_iter().map(|it| it.into_result().ok());
        silent.retain(|_| answers.next().flatten().is_none_or(|it| compare(shared, it).is_err()));
        let is_awaited = silent.iter().any(|server| server.state != ServerState::Gone);
        let is_over = oncue::now() >= started_at + if is_awaited { wait_max } else { steward_wait };
        // The inbox keeps its order, so the replicas have had the answers by then.
        if is_over && shared.submit(Input::EndRollCall).is_ok() {
            return;
        }
        park_timeout(PAUSE);
    }
}
