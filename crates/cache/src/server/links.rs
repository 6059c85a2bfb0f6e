//! Puts the store's links on the transport.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8};

use oncue::{Buffer, Client, Outcome, Shard, Sink};
use oncue_store::Time;
use oncue_store::link::{CALL_TIMEOUT, Link, SnapshotPace};

use super::shared::Shared;
use crate::wire::REPLICATE;
use crate::{Error, ServerEntry};

/// No call has ended since the link was last told.
const NO_NEWS: u8 = 0;
const DELIVERED: u8 = 1;
const FAILED: u8 = 2;

/// How the last call ended.
struct Receipt {
    state: AtomicU8,
    /// The engine has more to send. Otherwise it is left asleep, which keeps an idle server idle.
    awaited: AtomicBool,
    shared: Arc<Shared>,
}

impl Sink for Receipt {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        let delivered = matches!(outcome, Outcome::Response(Ok(_)));
        self.state.store(if delivered { DELIVERED } else { FAILED }, SeqCst);
        if !delivered || self.awaited.load(SeqCst) {
            self.shared.wake_engine();
        }
    }
}

struct Peer {
    name: String,
    route: Shard,
    link: Link,
    receipt: Arc<Receipt>,
}

pub(super) struct Links {
    client: Client,
    shared: Arc<Shared>,
    peers: Vec<Peer>,
    snapshot_pace: SnapshotPace,
}

impl Links {
    pub(super) fn new(client: &Client, shared: &Arc<Shared>) -> Self {
        let client = client.with_timeout(CALL_TIMEOUT).with_hedging(false).with_retries(false);
        Self {
            client,
            shared: Arc::clone(shared),
            peers: Vec::new(),
            snapshot_pace: SnapshotPace::default(),
        }
    }

    /// The number of the link to `server`, made if need be.
    pub(super) fn connect(&mut self, server: &ServerEntry) -> Result<usize, Error> {
        if let Some(number) = self.peers.iter().position(|peer| peer.name == server.name) {
            return Ok(number);
        }
        let shared = Arc::clone(&self.shared);
        self.peers.push(Peer {
            name: server.name.clone(),
            route: self.client.shard(&[server.address])?,
            link: Link::new(rand::random()),
            receipt: Arc::new(Receipt { state: NO_NEWS.into(), awaited: false.into(), shared }),
        });
        Ok(self.peers.len() - 1)
    }

    pub(super) fn get(&mut self, number: usize) -> &mut Link {
        &mut self.peers[number].link
    }

    /// Sends whatever may go now, and says when to be called again if nothing happens before.
    pub(super) fn pump(&mut self, now: Time) -> Time {
        let mut wake_at = Time::MAX;
        // From a random start, so that snapshots to several servers share their pace.
        let count = self.peers.len();
        let first = rand::random_range(0..count.max(1));
        for number in (first..count).chain(0..first) {
            let Peer { route, link, receipt, .. } = &mut self.peers[number];
            // Before the state is read, so that a call that ends in between wakes the engine.
            receipt.awaited.store(link.has_more(), SeqCst);
            match receipt.state.swap(NO_NEWS, SeqCst) {
                NO_NEWS => {}
                state => link.handle_receipt(state == DELIVERED),
            }
            match link.poll_frame(&mut self.snapshot_pace, now).map(Buffer::from) {
                Err(at) => wake_at = wake_at.min(at),
                Ok(frame) => {
                    receipt.awaited.store(link.has_more(), SeqCst);
                    self.client.batch().start(route, REPLICATE, frame, receipt.clone(), 0);
                }
            }
        }
        wake_at
    }
}
