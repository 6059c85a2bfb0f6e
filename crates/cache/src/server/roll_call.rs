//! Asking the other servers, after a start, whether this one's shards have moved. Even the map's
//! home may have been set back. But a roster is a fact, so one server that knows a later one is
//! enough.

use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;
use std::thread::park_timeout;
use std::time::Duration;

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::Client;

use super::holdings::Order;
use super::shared::Shared;
use crate::{ServerState, admin};

const CALL_TIME: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(50);

/// Blocks until it is over, or the server stops. That takes at least `steward_wait`, since servers
/// that the map does not have cannot be asked, and a steward among them calls within that time.
pub(super) fn run(
    shared: &Shared,
    client: &Client,
    orders: &Sender<Order>,
    steward_wait: Duration,
) {
    // The silent are given up, or one dead server would keep every shard down after a power cut.
    let wait_max = steward_wait * 5 / 2;
    // What the others said before etcd came back might be out of date by then.
    while shared.is_map_in_doubt.load(Ordering::Acquire) && !shared.is_stopping() {
        park_timeout(PAUSE);
    }
    let (client, started_at) = (client.with_timeout(CALL_TIME), oncue::now());
    let directory = shared.directory.load_full();
    let mut silent: Vec<_> = directory.values().filter(|it| it.name != shared.name).collect();
    let own: Vec<_> = shared.held_slots().map(|slot| (slot.id, slot.roster())).collect();
    let mut later = Vec::new();
    while !shared.is_stopping() {
        let calls = silent.iter().map(|it| admin::compare_rosters(&client, it.address, &own));
        let mut answers = block_on(join_all(calls)).into_iter().map(|it| it.into_result().ok());
        silent.retain(|_| answers.next().flatten().map(|rosters| later.extend(rosters)).is_none());
        let is_awaited = silent.iter().any(|server| server.state != ServerState::Gone);
        if oncue::now() >= started_at + if is_awaited { wait_max } else { steward_wait } {
            drop(orders.send(Order::EndRollCall(later)));
            return shared.wake_engine();
        }
        park_timeout(PAUSE);
    }
}
