//! Puts the store's links on the transport.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, fence};

use crossbeam_queue::ArrayQueue;
use oncue::{Buffer, Client, Outcome, Shard, Sink};
use oncue_store::Time;
use oncue_store::link::{CALL_TIMEOUT, CALLS_MAX, Frame, Link, SnapshotPace};

use super::shared::Shared;
use super::turned_away::Bound;
use crate::unique::unique;
use crate::wire::REPLICATE;

/// How a link's calls have ended, since it was last told.
struct Receipts {
    /// Each call's token, and whether its frame was delivered.
    ended: ArrayQueue<(u64, bool)>,
    /// The engine has more to send. Otherwise it is left asleep, which keeps an idle server idle.
    awaited: AtomicBool,
    shared: Arc<Shared>,
}

impl Sink for Receipts {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        let is_delivered = matches!(outcome, Outcome::Response(Ok(_)));
        self.ended.push((token, is_delivered)).expect("a link's window bounds its calls");
        // With the fence in `pump`: either the engine sees this receipt, or we see that it waits.
        fence(SeqCst);
        if !is_delivered || self.awaited.load(SeqCst) {
            self.shared.wake_engine();
        }
    }
}

struct Peer {
    server: u32,
    address: SocketAddr,
    route: Shard,
    link: Link,
    receipts: Arc<Receipts>,
}

/// One link for each server that shares a shard with this one.
pub(super) struct Links {
    own_server: u32,
    client: Client,
    shared: Arc<Shared>,
    peers: Vec<Peer>,
    snapshot_pace: SnapshotPace,
}

impl Links {
    pub(super) fn new(own_server: u32, client: &Client, shared: &Arc<Shared>) -> Self {
        let client = client.with_timeout(CALL_TIMEOUT).with_hedging(false).with_retries(false);
        Self {
            own_server,
            client,
            shared: Arc::clone(shared),
            peers: Vec::new(),
            snapshot_pace: SnapshotPace::default(),
        }
    }

    /// The link to a server, made if need be. There is none to one that the map does not have.
    pub(super) fn to(&mut self, server: u32) -> Option<&mut Link> {
        let known = self.peers.iter().position(|peer| peer.server == server);
        let number = known.or_else(|| self.connect(server))?;
        Some(&mut self.peers[number].link)
    }

    fn connect(&mut self, server: u32) -> Option<usize> {
        let (shared, address) = (Arc::clone(&self.shared), self.address_of(server)?);
        self.peers.push(Peer {
            server,
            address,
            route: self.client.shard(&[address]).ok()?,
            link: Link::new(self.own_server, unique()),
            receipts: Arc::new(Receipts {
                ended: ArrayQueue::new(CALLS_MAX),
                awaited: false.into(),
                shared,
            }),
        });
        Some(self.peers.len() - 1)
    }

    fn address_of(&self, server: u32) -> Option<SocketAddr> {
        Some(self.shared.directory.load().get(&server)?.address)
    }

    /// Drops the links to servers that have a new address, or that are not `is_needed`.
    pub(super) fn prune(&mut self, is_needed: impl Fn(u32) -> bool) {
        let mut peers = std::mem::take(&mut self.peers);
        peers.retain(|it| is_needed(it.server) && self.address_of(it.server) == Some(it.address));
        self.peers = peers;
    }

    /// Sends whatever may go now, and says when to be called again if nothing happens before.
    pub(super) fn pump(&mut self, now: Time) -> Time {
        let mut wake_at = Time::MAX;
        // From a random start, so that snapshots to several servers share their pace.
        let count = self.peers.len();
        let first = rand::random_range(0..count.max(1));
        for number in (first..count).chain(0..first) {
            let Peer { route, link, receipts, .. } = &mut self.peers[number];
            // Before the receipts are read, so that a call that ends in between wakes the engine.
            receipts.awaited.store(link.has_more(), SeqCst);
            fence(SeqCst);
            while let Some((token, is_delivered)) = receipts.ended.pop() {
                link.handle_receipt(token, is_delivered, now);
            }
            self.shared.turned_away.add(Bound::Link, link.take_dropped());
            loop {
                let Frame { bytes, token } = match link.poll_frame(&mut self.snapshot_pace, now) {
                    Ok(frame) => frame,
                    Err(at) => break wake_at = wake_at.min(at),
                };
                let frame = Buffer::from(bytes);
                receipts.awaited.store(link.has_more(), SeqCst);
                self.client.start(route, REPLICATE, frame, receipts.clone(), token);
            }
        }
        wake_at
    }
}
