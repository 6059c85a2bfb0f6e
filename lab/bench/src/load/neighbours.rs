//! What the rest of the fleet does to a slice's server that holds its share of all copies.
//!
//! Other builders write to the shards that it does not lead. Those writes are not its calls, so
//! they are recorded for the checker and not counted. And other servers pull the entries of the
//! shard that it leads, each from an address of its own.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use oncue::{Buffer, Client, Outcome, Shard, Sink};
use oncue_store::copy::{CALL_TIMEOUT, Tap};
use parking_lot::Mutex;
use rand::Rng;

use super::caller::{Caller, Reach, Route};
use super::ledger::Ledger;
use crate::node::{NodeSpec, shard_map};
use crate::plan::{Key, OUTCOME_LIMIT_NS, REPLICAS};

/// How often a holder with few sources pulls, as the server does from its two. In a fleet it has
/// more, and with many pulls less often. The played holders keep this pace, which more than makes
/// up for the sources that the server lacks.
const TICK_NS: u64 = 2_000_000;
/// For the writes. Nobody waits for them, and one that is refused would spare the server.
const TIMEOUT: Duration = Duration::from_millis(500);
/// A session gathers the writes that it is given while one is under way, which a fleet's seldom do.
const WRITERS: usize = 64;

struct Neighbours {
    ledger: Arc<Ledger>,
    writers: Vec<Caller>,
    holders: Vec<Arc<PlayedHolder>>,
}

struct PlayedHolder {
    client: Client,
    server: Shard,
    tap: Mutex<Tap>,
}

/// Plays them on a thread of its own, which ends once their writes have.
/// `holders` has a client for each read copy of a shard.
pub(super) fn play(
    ledger: &Arc<Ledger>,
    node: &NodeSpec,
    writer: Client,
    holders: impl Iterator<Item = Client>,
) -> Result<JoinHandle<()>> {
    let map = shard_map(node);
    let holder = |client: Client| {
        let client = client.with_timeout(CALL_TIMEOUT).with_hedging(false).with_retries(false);
        Ok(Arc::new(PlayedHolder {
            server: client.shard(&node.servers[..1])?,
            client: client.with_top_rank(),
            tap: Tap::new(map.caches.iter().map(|cache| map.shard_id(cache, 0))).into(),
        }))
    };
    let reach = Reach::new(&ledger.plan, node, Some(0))?.with_timeout(TIMEOUT);
    let writers = (0..WRITERS).map(|_| Caller::new(writer.clone(), &reach, ledger));
    let neighbours = Neighbours {
        ledger: ledger.clone(),
        writers: writers.collect::<Result<_>>()?,
        holders: holders.map(holder).collect::<Result<_>>()?,
    };
    let cores = node.spare_cores.clone();
    let run = move || {
        oncue_rig::keep_thread_to(&cores).expect("the node's main thread keeps to them too");
        neighbours.run();
    };
    thread::Builder::new().name("neighbours".into()).spawn(run).context("cannot start a thread")
}

impl Neighbours {
    fn run(&self) {
        let (plan, clock) = (&self.ledger.plan, &self.ledger.clock);
        let (mut writes, mut far) = (plan.writes_elsewhere().peekable(), Vec::new());
        let (open, all_ended) = mpsc::channel();
        clock.wait_for_start();
        for tick_ns in (0..plan.end_ns()).step_by(TICK_NS as usize) {
            while let Some((due_ns, key)) = writes.next_if(|&(due_ns, _)| due_ns < tick_ns) {
                // The server sees its read copies' writes only as it pulls. So those of one pull
                // can be made together, which spares the far servers.
                if key.shard() >= REPLICAS {
                    far.push(key);
                } else {
                    clock.sleep_until(due_ns);
                    self.write(key, open.clone());
                }
            }
            clock.sleep_until(tick_ns);
            far.drain(..).for_each(|key| self.write(key, open.clone()));
            self.holders.iter().for_each(PlayedHolder::pull);
        }
        // These writes have longer than the run's last calls, and one with no outcome in the
        // history counts as wrong.
        drop(open);
        let _ = all_ended.recv_timeout(TIMEOUT + Duration::from_nanos(OUTCOME_LIMIT_NS));
    }

    /// Holds `open` until the write has ended.
    fn write(&self, key: Key, open: mpsc::Sender<()>) {
        let writer = &self.writers[rand::rng().random_range(0..WRITERS)];
        let Route::Cache(session) = &writer.services[key.service()] else {
            unreachable!("only caches have keys")
        };
        session.start_write(key, self.ledger.clock.now_ns(), |_| drop(open));
    }
}

impl PlayedHolder {
    fn pull(self: &Arc<Self>) {
        let Some(request) = self.tap.lock().pull(now()) else { return };
        self.client.start(&self.server, oncue_cache::PULL, request.into(), self.clone(), 0);
    }
}

impl Sink for PlayedHolder {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        self.tap.lock().handle_answer(outcome.into_result().ok().as_deref(), now());
    }
}

fn now() -> oncue_store::Time {
    oncue_store::Time::from_nanos(oncue::now().as_nanos())
}
